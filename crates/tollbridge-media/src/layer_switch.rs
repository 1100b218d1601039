//! Chooses the layer that a client's decoder shows, and the frames that let it change layers.

use std::sync::Arc;

use crate::payload::{Dependency, LayerPayload};

/// Bounds the memory of a stream without keyframes. It is 4 s at 30 frames/s.
const MAX_REPLAY_FRAME_COUNT: usize = 120;

/// The frames from a keyframe on that bring a decoder to the current state of one layer.
type Replay = Vec<Arc<[u8]>>;

/// The layer to show for one chunk.
pub(crate) struct Selection {
    pub(crate) layer: usize,
    /// The frames to decode, without showing them, before the layer's own.
    pub(crate) hidden_frames: Replay,
    /// Whether the first frame to decode is a keyframe.
    pub(crate) is_keyframe: bool,
}

#[derive(Default)]
pub(crate) struct LayerSwitch {
    shown_layer: Option<usize>,
    /// One entry for each layer below `shown_layer`, or `None` if that layer lacks a frame.
    replays: Vec<Option<Replay>>,
}

impl LayerSwitch {
    /// Returns the highest of `layers` that is decodable for the whole chunk, which must follow the
    /// previous one. A decoder does not detect a missing reference frame, and would show a corrupt
    /// picture.
    pub(crate) fn select_layer(&mut self, layers: &[LayerPayload]) -> Option<Selection> {
        let mut replays = self.take_initial_replays(layers);
        for (replay, payload) in replays.iter_mut().zip(layers) {
            replay.take_if(|_| payload.frames.len() != usize::from(payload.picture_count.max(1)));
        }
        let previous_layer = self.shown_layer.take();
        let layer = replays.iter().rposition(Option::is_some)?;
        let hidden_frames = replays.drain(layer..).next().flatten()?;
        let append_frames = |(replay, payload): (Option<Replay>, &LayerPayload)| {
            let mut replay = replay?;
            let coded_frames = payload.frames.iter().filter(|frame| !frame.is_empty());
            replay.extend(coded_frames.map(|&frame| Arc::from(frame)));
            (replay.len() <= MAX_REPLAY_FRAME_COUNT).then_some(replay)
        };
        self.replays = replays.into_iter().zip(layers).map(append_frames).collect();
        self.shown_layer = Some(layer);
        let is_keyframe =
            previous_layer != Some(layer) || layers[layer].dependency != Dependency::PreviousChunk;
        Some(Selection { layer, hidden_frames, is_keyframe })
    }

    /// Returns, for each layer, the frames that the decoder lacks before that layer's first frame.
    fn take_initial_replays(&mut self, layers: &[LayerPayload]) -> Vec<Option<Replay>> {
        let mut stored_replays = std::mem::take(&mut self.replays).into_iter();
        let mut lower_replay = None;
        let take_replay = |(layer, payload): (usize, &LayerPayload)| {
            let stored_replay = stored_replays.next().flatten();
            let replay = match payload.dependency {
                Dependency::PreviousChunk if self.shown_layer != Some(layer) => stored_replay,
                Dependency::PreviousChunk | Dependency::None => Some(Replay::new()),
                Dependency::LowerLayer => lower_replay.take(),
            };
            lower_replay = (replay.as_ref().zip(payload.frames.first()))
                .map(|(replay, &frame)| [replay.as_slice(), &[Arc::from(frame)]].concat());
            replay
        };
        layers.iter().enumerate().map(take_replay).collect()
    }
}
