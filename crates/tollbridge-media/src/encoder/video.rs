//! Encodes the five layers of a chunk in parallel.

use std::collections::BTreeSet;
use std::sync::{Arc, mpsc};
use std::{array, panic, thread};

use tollbridge_proto::LAYER_COUNT;

use super::core_limit::CoreLimit;
use super::layer::{EncodedLayer, LayerEncoder, LayerPlan, ReferenceChannels};
use super::rate_control::RatePolicy;
use super::scaler::ScaledPictures;
use super::{EncoderError, Picture};

pub(super) struct VideoEncoder([LayerEncoder; LAYER_COUNT]);

impl VideoEncoder {
    pub(super) fn new(core_count: usize) -> Self {
        let get_policy =
            |layer| if layer == 0 { RatePolicy::BASE } else { RatePolicy::ENHANCEMENT };
        let limit = Arc::new(CoreLimit::new(core_count));
        Self(array::from_fn(|layer| {
            LayerEncoder::new(get_policy(layer), core_count, Arc::clone(&limit))
        }))
    }

    /// Returns whether the base layer can continue only with a keyframe.
    pub(super) fn is_keyframe_due(&self) -> bool {
        !self.0[0].is_intact()
    }

    /// Returns one entry per layer.
    pub(super) fn encode_pictures(
        &mut self,
        pictures: &[Arc<Picture>],
        plans: &[LayerPlan; LAYER_COUNT],
    ) -> Result<Vec<EncodedLayer>, EncoderError> {
        for (encoder, plan) in self.0.iter_mut().zip(plans) {
            encoder.start_chunk(pictures, plan);
        }
        let heights = self.0.each_ref().map(LayerEncoder::get_height);
        let mut channels: [ReferenceChannels; LAYER_COUNT] = Default::default();
        for layer in 1..LAYER_COUNT {
            if plans[layer].is_switch_point && heights[layer] == heights[layer - 1] {
                let (sender, receiver) = mpsc::channel();
                channels[layer - 1].to_upper = Some(sender);
                channels[layer].from_lower = Some(receiver);
            }
        }
        let pictures = &ScaledPictures::new(pictures, &heights);
        let scaled_tracks: BTreeSet<_> = (heights.into_iter().zip(plans))
            .map(|(height, plan)| (height, plan.picture_step))
            .collect();
        thread::scope(|scope| {
            for (height, picture_step) in scaled_tracks {
                scope.spawn(move || pictures.scale_ahead(height, picture_step));
            }
            let threads: Vec<_> = (self.0.iter_mut().zip(plans).zip(channels))
                .map(|((encoder, plan), channels)| {
                    scope.spawn(move || encoder.encode_chunk(pictures, plan, channels))
                })
                .collect();
            (threads.into_iter())
                .map(|thread| thread.join().unwrap_or_else(|cause| panic::resume_unwind(cause)))
                .collect()
        })
    }
}
