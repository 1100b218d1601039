//! Encodes the sound of a chunk into a mono and a stereo stream of Opus packets.
//!
//! One decoder may change between the two at any chunk. Both use only Opus's transform codec, with
//! the same framing, so the overlap of two packets cross-fades them. The first packet of a chunk does
//! not predict from earlier ones. Nor does the last, since its pitch filter would act on the next one.

use opusic_c::{Application, Bitrate, Channels, Encoder, ErrorCode, SampleRate};
use tollbridge_proto::LAYER_COUNT;

use super::EncoderError;
use super::downmix::Downmixer;
use super::raw::SAMPLES_PER_MS;
use crate::ingest_protocol::StereoSample;
use crate::payload::{AUDIO_PACKET_MS, AUDIO_SAMPLE_RATE};

const MONO_KBPS: usize = 24;
const STEREO_KBPS: usize = 96;
const STEREO_LAYER: usize = 2;
/// A layer with a lower rate carries no sound, which would leave too little for its pictures.
const MIN_STEREO_LAYER_KBPS: u32 = 200;
const SAMPLE_RATE: SampleRate = SampleRate::Hz48000;
const _: () = assert!(SAMPLE_RATE as u32 == AUDIO_SAMPLE_RATE);

type Packets = Vec<Vec<u8>>;

/// Returns the rate of the sound in each layer. Stereo is in the first layer from [`STEREO_LAYER`]
/// on that has room for it.
pub(super) fn get_audio_kbps(layer_kbps: [u32; LAYER_COUNT]) -> [usize; LAYER_COUNT] {
    let stereo_layer = (STEREO_LAYER..LAYER_COUNT)
        .find(|&layer| layer_kbps[layer] - layer_kbps[layer - 1] >= MIN_STEREO_LAYER_KBPS);
    std::array::from_fn(|layer| match layer {
        0 => MONO_KBPS,
        _ if Some(layer) == stereo_layer => STEREO_KBPS,
        _ => 0,
    })
}

pub(super) struct AudioEncoder {
    downmixer: Downmixer,
    mono: PacketEncoder,
    stereo: PacketEncoder,
}

impl AudioEncoder {
    pub(super) fn new() -> Result<Self, EncoderError> {
        Ok(Self {
            downmixer: Downmixer::default(),
            mono: PacketEncoder::new(Channels::Mono, MONO_KBPS).map_err(convert_error)?,
            stereo: PacketEncoder::new(Channels::Stereo, STEREO_KBPS).map_err(convert_error)?,
        })
    }

    /// Returns the packets of each layer for one chunk.
    pub(super) fn encode_chunk(
        &mut self,
        samples: &[StereoSample],
        layer_kbps: [u32; LAYER_COUNT],
    ) -> Result<Vec<Packets>, EncoderError> {
        let encode_layer = |kbps| match kbps {
            MONO_KBPS => self.mono.encode_chunk(&self.downmixer.mix_chunk(samples)),
            STEREO_KBPS => self.stereo.encode_chunk(samples.as_flattened()),
            _ => Ok(Packets::new()),
        };
        let layers = get_audio_kbps(layer_kbps).into_iter().map(encode_layer);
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
    fn new(channels: Channels, kbps: usize) -> Result<Self, ErrorCode> {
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
