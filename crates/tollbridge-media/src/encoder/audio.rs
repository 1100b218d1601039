//! Encodes the sound of a chunk into a mono and a stereo stream of Opus packets.
//!
//! One decoder may change between the two at any chunk. Both use only Opus's transform codec, with
//! the same framing, so the overlap of two packets cross-fades them. The first packet of a chunk does
//! not predict from earlier ones. Nor does the last, since its pitch filter would act on the next one.

use opusic_c::{Application, Bitrate, Channels, Encoder, ErrorCode, SampleRate};
use tollbridge_proto::LAYER_COUNT;

use super::EncoderError;
use super::downmix::Downmixer;
use super::plan::{ChunkFormat, Sound};
use super::raw::SAMPLES_PER_MS;
use crate::ingest_protocol::StereoSample;
use crate::payload::{AUDIO_PACKET_MS, AUDIO_SAMPLE_RATE};

const SAMPLE_RATE: SampleRate = SampleRate::Hz48000;
const _: () = assert!(SAMPLE_RATE as u32 == AUDIO_SAMPLE_RATE);

type Packets = Vec<Vec<u8>>;

pub(super) struct AudioEncoder {
    downmixer: Downmixer,
    mono: PacketEncoder,
    stereo: PacketEncoder,
}

impl AudioEncoder {
    pub(super) fn new() -> Result<Self, EncoderError> {
        Ok(Self {
            downmixer: Downmixer::default(),
            mono: PacketEncoder::new(Channels::Mono, Sound::Mono).map_err(convert_error)?,
            stereo: PacketEncoder::new(Channels::Stereo, Sound::Stereo).map_err(convert_error)?,
        })
    }

    /// Returns the packets of each layer for one chunk.
    pub(super) fn encode_chunk(
        &mut self,
        samples: &[StereoSample],
        format: &ChunkFormat,
    ) -> Result<Vec<Packets>, EncoderError> {
        let encode_layer = |layer| match format.get_sound(layer) {
            Some(Sound::Mono) => self.mono.encode_chunk(&self.downmixer.mix_chunk(samples)),
            Some(Sound::Stereo) => self.stereo.encode_chunk(samples.as_flattened()),
            None => Ok(Packets::new()),
        };
        let layers = (0..LAYER_COUNT).map(encode_layer);
        layers.collect::<Result<_, _>>().map_err(convert_error)
    }
}

/// An Opus encoder with a constant bit rate.
struct PacketEncoder {
    encoder: Encoder,
    channel_count: usize,
    packet_bytes: usize,
}

impl PacketEncoder {
    fn new(channels: Channels, sound: Sound) -> Result<Self, ErrorCode> {
        let kbps = sound.get_kbps();
        let mut encoder = Encoder::new(channels, SAMPLE_RATE, Application::LowDelay)?;
        encoder.set_bitrate(Bitrate::Value(kbps as u32 * 1000))?;
        encoder.set_vbr(false)?;
        let packet_bytes = kbps * usize::from(AUDIO_PACKET_MS) / 8;
        Ok(Self { encoder, channel_count: channels as usize, packet_bytes })
    }

    /// Returns one packet for each [`AUDIO_PACKET_MS`] of the interleaved `samples`.
    fn encode_chunk(&mut self, samples: &[i16]) -> Result<Packets, ErrorCode> {
        // The binding takes the bits of signed samples as `u16`.
        let samples: Vec<_> = samples.iter().map(|sample| sample.cast_unsigned()).collect();
        let packet_length = usize::from(AUDIO_PACKET_MS) * SAMPLES_PER_MS * self.channel_count;
        let last_index = samples.len() / packet_length - 1;
        let encode_packet = |(index, samples)| {
            self.encoder.set_prediction_disabled(index == 0 || index == last_index)?;
            let mut packet = vec![0; self.packet_bytes];
            let length = self.encoder.encode_to_slice(samples, &mut packet)?;
            packet.truncate(length);
            Ok(packet)
        };
        samples.chunks(packet_length).enumerate().map(encode_packet).collect()
    }
}

fn convert_error(code: ErrorCode) -> EncoderError {
    EncoderError::Audio(code.message())
}
