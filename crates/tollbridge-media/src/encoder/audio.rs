//! Encodes the sound of a chunk into Opus packets.

use super::EncoderError;
use super::raw::SAMPLES_PER_MS;
use crate::payload::{AUDIO_PACKET_MS, AUDIO_SAMPLE_RATE};

pub(super) const AUDIO_KBPS: usize = 24;
const PACKET_BYTES: usize = AUDIO_KBPS * AUDIO_PACKET_MS as usize / 8;

/// A mono Opus encoder with a constant bit rate.
pub(super) struct AudioEncoder(opus::Encoder);

impl AudioEncoder {
    pub(super) fn new() -> Result<Self, EncoderError> {
        let mut encoder =
            opus::Encoder::new(AUDIO_SAMPLE_RATE, opus::Channels::Mono, opus::Application::Audio)?;
        encoder.set_bitrate(opus::Bitrate::Bits(AUDIO_KBPS as i32 * 1000))?;
        encoder.set_vbr(false)?;
        Ok(Self(encoder))
    }

    /// Returns one packet for each [`AUDIO_PACKET_MS`] of `samples`.
    pub(super) fn encode_samples(&mut self, samples: &[i16]) -> Result<Vec<Vec<u8>>, EncoderError> {
        (samples.chunks(usize::from(AUDIO_PACKET_MS) * SAMPLES_PER_MS))
            .map(|samples| Ok(self.0.encode_vec(samples, PACKET_BYTES)?))
            .collect()
    }
}
