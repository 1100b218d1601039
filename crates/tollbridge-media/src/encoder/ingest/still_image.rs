//! Detects an encoder that keeps sending its last picture after it has lost its input.

use crate::encoder::Picture;
use crate::encoder::activity::sample_luma_grid;
use crate::payload::CHUNK_MS;

const STILL_CHUNK_COUNT: u32 = 10_000 / CHUNK_MS as u32;
/// A picture has changed if this many samples differ by more than coding noise does.
const MIN_CHANGED_SAMPLE_COUNT: usize = 2;
const MAX_NOISE_LEVEL: u8 = 12;

#[derive(Default)]
pub(super) struct StillImageDetector {
    /// The samples of the last picture that had changed, so that slow motion accumulates.
    reference_samples: Vec<u8>,
    still_chunk_count: u32,
}

impl StillImageDetector {
    /// Takes one picture of each chunk.
    pub(super) fn record_picture(&mut self, picture: &Picture) {
        let samples = sample_luma_grid(picture, 0);
        let pairs = samples.iter().zip(&self.reference_samples);
        let same_count = pairs.filter(|(new, old)| new.abs_diff(**old) <= MAX_NOISE_LEVEL).count();
        self.still_chunk_count += 1;
        if samples.len() - same_count >= MIN_CHANGED_SAMPLE_COUNT {
            (self.reference_samples, self.still_chunk_count) = (samples, 0);
        }
    }

    /// Returns whether the pictures have been the same for 10 s.
    pub(super) fn is_still(&self) -> bool {
        self.still_chunk_count >= STILL_CHUNK_COUNT
    }
}
