//! The uplink that a transport's acknowledgements take for the blocks that a viewer receives.

use crate::{Bitrate, MAX_DATAGRAM_BYTES};

/// The weight of one block in the mean.
const GAIN: f32 = 1.0 / 256.0;
/// The share of the uplink that acknowledgements may take. Reports, requests and connectivity checks
/// need the rest of a narrow one.
const MAX_UPLINK_SHARE: f32 = 0.65;

/// The mean bytes that are returned for each received block.
#[derive(Debug, Default)]
pub struct AcknowledgementLoad {
    mean_bytes: f32,
}

impl AcknowledgementLoad {
    pub fn record_block(&mut self, acknowledgement_bytes: usize) {
        self.mean_bytes += GAIN * (acknowledgement_bytes as f32 - self.mean_bytes);
    }

    /// Returns the highest rate of blocks whose acknowledgements fit `uplink`, unless they take less
    /// than a byte per block.
    pub fn get_max_rate(&self, uplink: Bitrate) -> Option<Bitrate> {
        let factor = MAX_UPLINK_SHARE * MAX_DATAGRAM_BYTES as f32 / self.mean_bytes;
        (self.mean_bytes >= 1.0).then(|| uplink.scale_by(factor.into()))
    }
}
