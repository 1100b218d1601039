//! Encodes the pictures of one layer within its rate.

use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender};
use std::time::Instant;

use super::activity::{Activity, ActivityMeter};
use super::core_limit::CoreLimit;
use super::rate_control::{PictureContext, RateControl, RatePolicy, WINDOW_CHUNK_COUNT};
use super::scaler::ScaledPictures;
use super::vpx::{Reference, VpxEncoder};
use super::{EncoderError, Picture, ladder};
use crate::payload::Dependency;

/// How to encode one layer of one chunk.
#[derive(Debug, Clone, Copy)]
pub(super) struct LayerPlan {
    /// The nominal bytes of VP9 data.
    pub(super) budget_bytes: usize,
    pub(super) is_switch_point: bool,
    /// Which of the next chunks start with a switch point.
    pub(super) upcoming_keyframes: [bool; WINDOW_CHUNK_COUNT - 1],
    /// The layer has every picture whose index is a multiple of this value.
    pub(super) picture_step: usize,
    /// The largest height. It is read only at a switch point.
    pub(super) max_height: u32,
    /// libvpx's speeds for inter frames and for keyframes.
    pub(super) speed: u8,
    pub(super) keyframe_speed: u8,
    /// Pictures that have not been started by this time are replaced by repeats.
    pub(super) deadline: Option<Instant>,
}

/// Passes the decoded first picture of a switch point up through adjacent layers of one height. A
/// layer that discards that frame only drops its sender.
#[derive(Default)]
pub(super) struct ReferenceChannels {
    pub(super) from_lower: Option<Receiver<Picture>>,
    pub(super) to_upper: Option<Sender<Picture>>,
}

/// The video of one layer of one chunk, as in [`crate::payload::LayerPayload`].
#[derive(Default)]
pub(super) struct EncodedLayer {
    pub(super) dependency: Dependency,
    pub(super) picture_count: usize,
    pub(super) frames: Vec<Vec<u8>>,
}

pub(super) struct LayerEncoder {
    core_count: usize,
    core_limit: Arc<CoreLimit>,
    codec: Option<VpxEncoder>,
    height: u32,
    rate_control: RateControl,
    meter: ActivityMeter,
    /// The activity of each picture of the current chunk.
    activities: Vec<Activity>,
    /// Whether no frame has been discarded since the last switch point.
    is_intact: bool,
}

impl LayerEncoder {
    pub(super) fn new(policy: RatePolicy, core_count: usize, core_limit: Arc<CoreLimit>) -> Self {
        Self {
            core_count,
            core_limit,
            codec: None,
            height: u32::MAX,
            rate_control: RateControl::new(policy),
            meter: ActivityMeter::default(),
            activities: Vec::new(),
            is_intact: false,
        }
    }

    pub(super) fn is_intact(&self) -> bool {
        self.is_intact
    }

    pub(super) fn get_height(&self) -> u32 {
        self.height
    }

    /// Analyses a chunk. At a switch point, the layer gets the largest height that its rate sustains.
    pub(super) fn start_chunk(&mut self, pictures: &[Arc<Picture>], plan: &LayerPlan) {
        self.rate_control.start_chunk(plan.budget_bytes);
        let pictures = pictures.iter().step_by(plan.picture_step);
        self.activities = pictures.map(|picture| self.meter.measure_picture(picture)).collect();
        if plan.is_switch_point && !self.activities.is_empty() {
            let (context, current_height) = (self.build_context(0, plan), self.height);
            for height in ladder::list_layer_heights(plan.max_height) {
                self.height = height;
                if self.rate_control.can_sustain_height(&context, height, current_height) {
                    break;
                }
            }
        }
    }

    /// Encodes the started chunk. A frame that is too large is encoded again, more coarsely. If it
    /// is still beyond the rate limit, it is discarded, and the layer has no further frame until its
    /// next switch point.
    pub(super) fn encode_chunk(
        &mut self,
        pictures: &ScaledPictures,
        plan: &LayerPlan,
        mut channels: ReferenceChannels,
    ) -> Result<EncodedLayer, EncoderError> {
        let picture_count = self.activities.len();
        let mut layer = EncodedLayer { picture_count, ..EncodedLayer::default() };
        self.is_intact |= plan.is_switch_point && picture_count > 0;
        if !self.is_intact {
            return Ok(layer);
        }
        let thread_count = ladder::get_thread_count(self.height, self.core_count);
        let mut codec = match self.codec.take().filter(|codec| codec.get_height() == self.height) {
            Some(codec) => codec,
            None => VpxEncoder::new(self.height, thread_count)?,
        };
        for index in 0..picture_count {
            let context = self.build_context(index, plan);
            if !context.is_keyframe && plan.deadline.is_some_and(|time| Instant::now() >= time) {
                layer.frames.push(Vec::new());
                continue;
            }
            let picture = pictures.get_picture(index * plan.picture_step, self.height);
            let lower_picture = channels.from_lower.take().and_then(|lower| lower.recv().ok());
            let (dependency, reference) = match &lower_picture {
                Some(lower_picture) => (Dependency::LowerLayer, Reference::Picture(lower_picture)),
                None if context.is_keyframe => (Dependency::None, Reference::None),
                None => (layer.dependency, Reference::EarlierFrames),
            };
            let is_intra = matches!(reference, Reference::None);
            codec.set_speed(if is_intra { plan.keyframe_speed } else { plan.speed })?;
            let permit = self.core_limit.acquire_cores(thread_count);
            let mut quantizer = self.rate_control.choose_quantizer(&context, self.height);
            // An attempt overwrites the encoder's reference.
            let previous_picture = matches!(reference, Reference::EarlierFrames)
                .then(|| codec.read_reconstruction())
                .transpose()?;
            let mut frame = codec.encode_picture(picture, quantizer, reference)?;
            while let Some(retry_quantizer) =
                self.rate_control.choose_retry_quantizer(&context, quantizer, frame.len())
            {
                quantizer = retry_quantizer;
                let reference = previous_picture.as_ref().map_or(reference, Reference::Picture);
                frame = codec.encode_picture(picture, quantizer, reference)?;
            }
            drop(permit);
            tracing::trace!(plan.budget_bytes, self.height, index, quantizer, bytes = frame.len());
            self.rate_control.record_frame(&context, self.height, quantizer, frame.len());
            if frame.len() > self.rate_control.get_allowance() {
                self.is_intact = false;
                break;
            }
            self.rate_control.spend_bytes(frame.len());
            layer.dependency = dependency;
            layer.frames.push(frame);
            if let Some(upper) = channels.to_upper.take() {
                // The receiver is gone only if its layer has failed, which that layer reports.
                let _ = upper.send(codec.read_reconstruction()?);
            }
        }
        self.codec = Some(codec);
        Ok(layer)
    }

    fn build_context(&self, index: usize, plan: &LayerPlan) -> PictureContext {
        PictureContext {
            activity: self.activities[index],
            is_keyframe: plan.is_switch_point && index == 0,
            picture_count: self.activities.len(),
            remaining_picture_count: self.activities.len() - index - 1,
            upcoming_keyframes: plan.upcoming_keyframes,
        }
    }
}
