//! The video encoder as a source of chunks.

use tollbridge_media::IngestStatus;
use tollbridge_media::encoder::{Encoder, EncoderConfig, EncoderError, Output};
use tollbridge_proto::CHUNK_DURATION;
use tollbridge_proto::stream::{ChunkHeader, Epoch, Layout, get_chunk_time};

use super::{ChunkSource, Schedule, SourceError, SourceOutput};
use crate::read_clock;

/// An encoder whose chunks are renumbered to follow a [`Schedule`].
///
/// The encoder keeps the timing with which it started, so under a later schedule each chunk gets
/// the number whose publication time is nearest.
pub struct VideoSource {
    encoder: Encoder,
    /// The encoder's first chunk, and when it is due on the encoder's clock.
    first_chunk: (u32, std::time::Instant),
    /// Added, modulo 2^32, to the encoder's chunk numbers.
    chunk_offset: u32,
}

/// Starts an encoder that follows `schedule`.
pub fn start_encoder(
    config: EncoderConfig,
    schedule: Schedule,
) -> Result<VideoSource, EncoderError> {
    let first_chunk = (schedule.first_chunk, get_first_chunk_time(schedule));
    let encoder = Encoder::start(config, first_chunk.0, first_chunk.1)?;
    Ok(VideoSource { encoder, first_chunk, chunk_offset: 0 })
}

/// Converts to the encoder's clock, which stops while the host is suspended.
fn get_first_chunk_time(schedule: Schedule) -> std::time::Instant {
    let (std_now, now) = (std::time::Instant::now(), read_clock());
    let [ahead, behind]: [std::time::Duration; 2] =
        [schedule.first_chunk_at - now, now - schedule.first_chunk_at].map(Into::into);
    std_now + ahead - behind
}

impl ChunkSource for VideoSource {
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
        Ok(match self.encoder.wait_for_output()? {
            Output::Chunk(encoded) => {
                let chunk = encoded.chunk.wrapping_add(self.chunk_offset);
                let header = ChunkHeader {
                    chunk,
                    epoch: Epoch::default(),
                    publication_time: get_chunk_time(chunk),
                    layout: Layout::new(encoded.layer_kbps)?,
                    switch_mask: encoded.switch_mask,
                    is_last: false,
                };
                SourceOutput::Chunk(header, Box::new(encoded.payloads))
            }
            Output::NoFeed => SourceOutput::Idle,
            Output::End => SourceOutput::End,
        })
    }

    fn set_layout(&mut self, layout: Layout) -> Result<(), SourceError> {
        Ok(self.encoder.set_layer_kbps(layout.get_cumulative_kbps())?)
    }

    fn set_schedule(&mut self, schedule: Schedule) {
        let (first_chunk, first_chunk_time) = self.first_chunk;
        let elapsed = get_first_chunk_time(schedule).saturating_duration_since(first_chunk_time);
        let elapsed_count = elapsed.div_duration_f64(CHUNK_DURATION.into()).round() as u32;
        self.chunk_offset = schedule.first_chunk.wrapping_sub(first_chunk + elapsed_count);
        // HLS segments start at multiples of the stream's numbers.
        self.encoder.set_keyframe_offset(self.chunk_offset);
    }

    fn request_keyframe(&mut self) {
        self.encoder.request_keyframe();
    }

    fn request_end(&mut self) {
        self.encoder.end_feed();
    }

    fn is_picture_frozen(&self) -> bool {
        self.encoder.get_status().is_picture_frozen
    }

    fn get_ingest_status(&self) -> Option<IngestStatus> {
        Some(self.encoder.get_status().ingest)
    }
}
