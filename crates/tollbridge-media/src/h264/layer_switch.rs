//! Chooses the layer that a client's decoder shows, and the frames that let it change layers.

use super::payload::{Frame, FrameKind, LayerPayload};

/// Bounds the memory of a stream without keyframes. It is 4 s with two anchors in a chunk.
const MAX_REPLAY_FRAME_COUNT: usize = 40;

/// An anchor of an earlier chunk.
pub(super) struct StoredAnchor {
    kind: FrameKind,
    qp: u8,
    data: Vec<u8>,
}

impl StoredAnchor {
    pub(super) fn as_frame(&self) -> Frame<'_> {
        Frame { kind: self.kind, picture_index: 0, qp: self.qp, data: &self.data }
    }
}

/// The anchors from a keyframe on, which bring a decoder to the current state of one layer.
pub(super) type Replay = Vec<StoredAnchor>;

#[derive(Default)]
pub(super) struct LayerSwitch {
    shown_layer: Option<usize>,
    /// One entry for each layer below `shown_layer`, or `None` if that layer lacks an anchor.
    replays: Vec<Option<Replay>>,
}

impl LayerSwitch {
    /// Returns the highest of `layers` that is decodable, and the anchors to decode before its
    /// frames. The chunk must follow the previous one.
    pub(super) fn select_layer(&mut self, layers: &[LayerPayload]) -> Option<(usize, Replay)> {
        let previous_layer = self.shown_layer.take();
        let mut stored_replays = std::mem::take(&mut self.replays).into_iter();
        let take_replay = |(layer, payload): (usize, &LayerPayload)| {
            let stored_replay = stored_replays.next().flatten();
            let is_ready = payload.has_keyframe() || previous_layer == Some(layer);
            let replay = if is_ready { Some(Replay::new()) } else { stored_replay };
            replay.filter(|_| payload.picture_count > 0)
        };
        let mut replays: Vec<_> = layers.iter().enumerate().map(take_replay).collect();
        let layer = replays.iter().rposition(Option::is_some)?;
        let replay = replays.drain(layer..).next().flatten()?;
        let append_anchors = |(lower, (replay, payload)): (_, (Option<Replay>, &LayerPayload))| {
            // The anchors of the shown layer have not been stored.
            let mut replay =
                replay.filter(|_| payload.has_keyframe() || previous_layer != Some(lower))?;
            replay.extend(payload.frames.iter().filter(|frame| frame.kind.is_anchor()).map(
                |frame| StoredAnchor { kind: frame.kind, qp: frame.qp, data: frame.data.to_vec() },
            ));
            (replay.len() <= MAX_REPLAY_FRAME_COUNT).then_some(replay)
        };
        self.replays = replays.into_iter().zip(layers).enumerate().map(append_anchors).collect();
        self.shown_layer = Some(layer);
        Some((layer, replay))
    }
}
