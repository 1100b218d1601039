//! How hard the pictures of a chunk are to encode, measured before they are encoded.

use std::sync::Arc;

use tollbridge_media::encoder::Picture;
use tollbridge_media::encoder::codec_parts::ActivityMeter;

/// A chunk has a cut if a picture changes this many times as much as any in the previous chunk.
const CUT_RATIO: f64 = 2.0;

#[derive(Debug, Clone, Copy)]
pub(super) struct Scene {
    /// The mean luma difference between nearby pixels of the most detailed picture, plus 1.
    pub(super) detail: f64,
    pub(super) has_cut: bool,
}

#[derive(Default)]
pub(super) struct SceneMeter {
    meter: ActivityMeter,
    previous_max_change: Option<f64>,
}

impl SceneMeter {
    pub(super) fn measure_chunk(&mut self, pictures: &[Arc<Picture>]) -> Scene {
        let (mut detail, mut max_change) = (1.0_f64, 1.0_f64);
        for picture in pictures {
            let activity = self.meter.measure_picture(picture);
            detail = detail.max(activity.spatial);
            max_change = max_change.max(activity.temporal);
        }
        let previous = self.previous_max_change.replace(max_change);
        Scene { detail, has_cut: previous.is_some_and(|change| max_change > CUT_RATIO * change) }
    }
}
