//! Encodes the sound of a chunk into Opus packets.

use opusic_c::{Application, Bitrate, Channels, Encoder, ErrorCode, SampleRate};

use super::EncoderError;
use super::raw::SAMPLES_PER_MS;
use crate::payload::{AUDIO_PACKET_MS, AUDIO_SAMPLE_RATE};

pub(super) const AUDIO_KBPS: usize = 24;
const PACKET_BYTES: usize = AUDIO_KBPS * AUDIO_PACKET_MS as usize / 8;
const SAMPLE_RATE: SampleRate = SampleRate::Hz48000;
const _: () = assert!(SAMPLE_RATE as u32 == AUDIO_SAMPLE_RATE);

/// A mono Opus encoder with a constant bit rate.
pub(super) struct AudioEncoder(Encoder);

impl AudioEncoder {
    pub(super) fn new() -> Result<Self, EncoderError> {
        let mut encoder =
            Encoder::new(Channels::Mono, SAMPLE_RATE, Application::Audio).map_err(convert_error)?;
        encoder.set_bitrate(Bitrate::Value(AUDIO_KBPS as u32 * 1000)).map_err(convert_error)?;
        encoder.set_vbr(false).map_err(convert_error)?;
        Ok(Self(encoder))
    }

    /// Returns one packet for each [`AUDIO_PACKET_MS`] of `samples`.
    pub(super) fn encode_samples(&mut self, samples: &[i16]) -> Result<Vec<Vec<u8>>, EncoderError> {
        // The binding takes the bits of signed samples as `u16`.
        let samples: Vec<_> = samples.iter().map(|sample| sample.cast_unsigned()).collect();
        let encode_packet = |samples| {
            let mut packet = [0; PACKET_BYTES];
            let length = self.0.encode_to_slice(samples, &mut packet).map_err(convert_error)?;
            Ok(packet[..length].to_vec())
        };
        samples.chunks(usize::from(AUDIO_PACKET_MS) * SAMPLES_PER_MS).map(encode_packet).collect()
    }
}

fn convert_error(code: ErrorCode) -> EncoderError {
    EncoderError::Audio(code.message())
}
