//! Turns the layers of consecutive chunks into the timed samples of one H.264 stream.

use super::layer_switch::{LayerSwitch, StoredAnchor};
use super::payload::{Frame, FrameKind, LayerPayload};
use super::syntax::{ParameterSets, RepeatSlice, SliceWriter};
use crate::payload::CHUNK_MS;

/// Ticks per second.
pub(crate) const TIMESCALE: u32 = 90_000;
pub(crate) const CHUNK_TICKS: u32 = TIMESCALE / 1000 * CHUNK_MS as u32;
/// H.264 outputs every frame, so replayed anchors take this much of their chunk's start, after a repeat
/// of the last picture. Chromium discards a frame that is within 1 ms of one that it has queued.
const REPLAY_TICKS: u32 = 135;
/// The duration of that repeat and of each replayed anchor but the last.
const REPLAY_FRAME_TICKS: u32 = 2;
/// The pictures of a chunk in which no layer has any.
const MIN_REPEAT_COUNT: u8 = 5;

/// One frame, as NAL units that each follow their length in four bytes.
pub(crate) struct VideoSample {
    pub(crate) data: Vec<u8>,
    /// The presentation time from the start of the chunk.
    pub(crate) offset_ticks: u32,
    /// The time until the next picture.
    pub(crate) duration_ticks: u32,
    pub(crate) is_keyframe: bool,
}

#[derive(Default)]
pub(crate) struct SampleWriter {
    layer_switch: LayerSwitch,
    slices: SliceWriter,
    /// The rows of the last keyframe, or `None` before the first.
    height: Option<u16>,
    /// The pictures of earlier chunks since that keyframe.
    output_count: u32,
}

impl SampleWriter {
    pub(crate) fn get_height(&self) -> Option<u16> {
        self.height
    }

    /// Holds the last picture until the next keyframe, because a chunk is missing.
    pub(crate) fn record_skip(&mut self) {
        self.layer_switch = LayerSwitch::default();
    }

    /// Returns, in decoding order, the samples that fill one chunk: the highest decodable of
    /// `layers`, or else repeats of the last picture. There are none before the first keyframe.
    /// `number` rises by one with each chunk.
    pub(crate) fn write_chunk(&mut self, number: u32, layers: &[LayerPayload]) -> Vec<VideoSample> {
        self.slices.keyframe_id = number as u8;
        let (payload, replay) = match self.layer_switch.select_layer(layers) {
            Some((layer, replay)) => (Some(&layers[layer]), replay),
            None => (None, Vec::new()),
        };
        let mut samples = Vec::new();
        if let Some(height) = self.height.filter(|_| !replay.is_empty()) {
            let repeat = RepeatSlice::new(height);
            samples = self.write_samples(&[(0, repeat.as_frame(0))], height, REPLAY_FRAME_TICKS);
        }
        if let Some(payload) =
            payload.filter(|payload| payload.has_keyframe() || !replay.is_empty())
        {
            (self.height, self.output_count) = (Some(payload.height), 0);
        }
        let Some(height) = self.height else { return Vec::new() };
        let base_count = layers.first().map_or(0, |base| base.picture_count);
        let picture_count =
            payload.map_or(base_count.max(MIN_REPEAT_COUNT), |payload| payload.picture_count);
        let coded_frames = payload.map_or(&[][..], |payload| &payload.frames);

        // A picture between two coded ones needs no repeat, since the earlier one lasts longer.
        let coded_indexes = coded_frames.iter().map(|frame| frame.picture_index);
        let first_index = coded_indexes.clone().min().unwrap_or(picture_count);
        let end_index = coded_indexes.max().map_or(picture_count, |index| index + 1);
        let has_repeats = first_index > 0 || end_index < picture_count;
        let repeat = has_repeats.then(|| RepeatSlice::new(height));
        let get_repeat = |index| Some(repeat.as_ref()?.as_frame(index));
        let frames = ((0..first_index).filter_map(get_repeat))
            .chain(coded_frames.iter().copied())
            .chain((end_index..picture_count).filter_map(get_repeat));

        let start_ticks = if replay.is_empty() { 0 } else { REPLAY_TICKS };
        let add_offset = |frame: Frame<'_>| {
            let ticks = CHUNK_TICKS * u32::from(frame.picture_index) / u32::from(picture_count);
            ticks.max(start_ticks)
        };
        let replay_offsets = (1..).map(|position| position * REPLAY_FRAME_TICKS);
        let timed_frames: Vec<_> = (replay_offsets.zip(replay.iter().map(StoredAnchor::as_frame)))
            .chain(frames.map(|frame| (add_offset(frame), frame)))
            .collect();
        samples.extend(self.write_samples(&timed_frames, height, CHUNK_TICKS));
        samples
    }

    /// Returns the samples of `timed_frames`, whose last picture lasts until `end_ticks`.
    fn write_samples(
        &mut self,
        timed_frames: &[(u32, Frame)],
        height: u16,
        end_ticks: u32,
    ) -> Vec<VideoSample> {
        let mut offsets: Vec<_> = timed_frames.iter().map(|&(ticks, _)| ticks).collect();
        offsets.sort_unstable();
        let write_sample = |&(offset_ticks, ref frame): &(u32, Frame)| {
            let rank = offsets.partition_point(|&ticks| ticks < offset_ticks);
            let slice = self.slices.write_slice(frame, self.output_count.wrapping_add(rank as u32));
            let is_keyframe = frame.kind == FrameKind::Keyframe;
            // A player that reads one file ignores all but the first initialization segment.
            let sets = is_keyframe.then(|| ParameterSets::new(height));
            let units = sets.iter().flat_map(|sets| [&sets.sequence, &sets.picture]);
            let mut data = Vec::new();
            for unit in units.chain([&slice]) {
                data.extend((unit.len() as u32).to_be_bytes());
                data.extend(unit);
            }
            let duration_ticks = offsets.get(rank + 1).unwrap_or(&end_ticks) - offset_ticks;
            VideoSample { data, offset_ticks, duration_ticks, is_keyframe }
        };
        let samples: Vec<_> = timed_frames.iter().map(write_sample).collect();
        self.output_count = self.output_count.wrapping_add(samples.len() as u32);
        samples
    }
}
