//! Encodes the sound of a chunk into a mono and a stereo stream of AAC-LC frames.
//!
//! The mono mix is coded as a pair of equal channels, so both streams have one configuration. They
//! also have the same frame boundaries, and one decoder may change between them at any frame, whose
//! overlap with the previous one cross-fades them.

use std::collections::VecDeque;
use std::{array, mem};

use ffmpeg_next::format::{Sample, sample};
use ffmpeg_next::{ChannelLayout, Error, Packet, codec, encoder, frame};
use tollbridge_media::encoder::codec_parts::{ChunkFormat, Downmixer, Sound};
use tollbridge_media::h264::AUDIO_FRAME_SAMPLE_COUNT;
use tollbridge_media::ingest_protocol::StereoSample;
use tollbridge_media::payload::AUDIO_SAMPLE_RATE;
use tollbridge_proto::LAYER_COUNT;

use crate::libav::{build_options, convert_receive_result};

const SAMPLE_FORMAT: Sample = Sample::F32(sample::Type::Planar);
/// The encoder returns a frame once it has this many later samples. As much silence precedes the
/// first chunk, so that it has as many frames as any other.
const DELAY_SAMPLE_COUNT: usize = 2 * AUDIO_FRAME_SAMPLE_COUNT;
/// The encoder would choose the bandwidth of two separate channels at half the rate, 2.4 kHz.
const MONO_BANDWIDTH_HZ: &str = "7000";

/// The sound of one layer of one chunk, as in [`tollbridge_media::h264::LayerPayload`].
#[derive(Default)]
pub(super) struct EncodedSound {
    pub(super) offset: i16,
    pub(super) frames: Vec<Vec<u8>>,
}

pub(super) struct AudioEncoder {
    mono: StreamEncoder,
    stereo: StreamEncoder,
}

impl AudioEncoder {
    pub(super) fn new() -> Result<Self, Error> {
        let (mono, stereo) = (StreamEncoder::new(Sound::Mono)?, StreamEncoder::new(Sound::Stereo)?);
        Ok(Self { mono, stereo })
    }

    /// Returns the sound of each layer for one chunk. Both streams take every chunk, which keeps
    /// their frames aligned.
    pub(super) fn encode_chunk(
        &mut self,
        samples: &[StereoSample],
        format: &ChunkFormat,
    ) -> Result<[EncodedSound; LAYER_COUNT], Error> {
        let (mut mono, mut stereo) =
            (self.mono.encode_chunk(samples)?, self.stereo.encode_chunk(samples)?);
        Ok(array::from_fn(|layer| match format.get_sound(layer) {
            Some(Sound::Mono) => mem::take(&mut mono),
            Some(Sound::Stereo) => mem::take(&mut stereo),
            None => EncodedSound::default(),
        }))
    }
}

struct StreamEncoder {
    encoder: encoder::Audio,
    downmixer: Option<Downmixer>,
    /// The samples that do not fill a frame yet.
    queue: VecDeque<StereoSample>,
    /// The positions of the first queued sample and of the next chunk, from the first chunk.
    queue_position: i64,
    chunk_position: i64,
}

impl StreamEncoder {
    fn new(sound: Sound) -> Result<Self, Error> {
        let codec = encoder::find_by_name("aac").ok_or(Error::EncoderNotFound)?;
        let mut encoder = codec::Context::new_with_codec(codec).encoder().audio()?;
        encoder.set_rate(AUDIO_SAMPLE_RATE as i32);
        encoder.set_format(SAMPLE_FORMAT);
        encoder.set_time_base((1, AUDIO_SAMPLE_RATE as i32));
        let rate = format!("{}k", sound.get_kbps());
        let mut options = vec![
            ("ch_layout", "stereo"),
            ("b", &rate),
            // It omits the library's name.
            ("flags", "+bitexact"),
            // The default coder exceeds 24 kbit/s by half, and distorts a tone to 8 dB of SNR.
            ("aac_coder", "fast"),
            // Intensity stereo would invert one channel of the mono mix.
            ("aac_is", "0"),
        ];
        if sound == Sound::Mono {
            options.extend([("aac_ms", "1"), ("cutoff", MONO_BANDWIDTH_HZ)]);
        }
        Ok(Self {
            encoder: encoder.open_with(build_options(&options))?,
            downmixer: (sound == Sound::Mono).then(Downmixer::default),
            queue: [[0; 2]; DELAY_SAMPLE_COUNT].into(),
            queue_position: -(DELAY_SAMPLE_COUNT as i64),
            chunk_position: 0,
        })
    }

    /// Returns the frames that the next chunk's `samples` complete.
    fn encode_chunk(&mut self, samples: &[StereoSample]) -> Result<EncodedSound, Error> {
        match &mut self.downmixer {
            Some(downmixer) => {
                self.queue.extend(downmixer.mix_chunk(samples).into_iter().map(|value| [value; 2]));
            }
            None => self.queue.extend(samples),
        }
        let (mut sound, mut packet) = (EncodedSound::default(), Packet::empty());
        while self.queue.len() >= AUDIO_FRAME_SAMPLE_COUNT {
            let frame = self.take_frame();
            self.encoder.send_frame(&frame)?;
            while convert_receive_result(self.encoder.receive_packet(&mut packet))? {
                let position = packet.pts().ok_or(Error::InvalidData)?;
                if position < -(DELAY_SAMPLE_COUNT as i64) {
                    continue;
                }
                if sound.frames.is_empty() {
                    sound.offset = (position - self.chunk_position) as i16;
                }
                sound.frames.push(packet.data().unwrap_or_default().to_vec());
            }
        }
        self.chunk_position += samples.len() as i64;
        Ok(sound)
    }

    fn take_frame(&mut self) -> frame::Audio {
        let mut frame =
            frame::Audio::new(SAMPLE_FORMAT, AUDIO_FRAME_SAMPLE_COUNT, ChannelLayout::STEREO);
        frame.set_rate(AUDIO_SAMPLE_RATE);
        frame.set_pts(Some(self.queue_position));
        for channel in 0..2 {
            for (value, sample) in frame.plane_mut::<f32>(channel).iter_mut().zip(&self.queue) {
                *value = f32::from(sample[channel]) / 32_768.0;
            }
        }
        self.queue.drain(..AUDIO_FRAME_SAMPLE_COUNT);
        self.queue_position += AUDIO_FRAME_SAMPLE_COUNT as i64;
        frame
    }
}
