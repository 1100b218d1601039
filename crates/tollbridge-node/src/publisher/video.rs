//! The video encoder as a source of chunks.

use tollbridge_media::encoder::{Encoder, EncoderConfig, EncoderError, Output};
use tollbridge_proto::stream::{ChunkHeader, Layout, get_chunk_time};

use super::{ChunkSource, Schedule, SourceError, SourceOutput};
use crate::read_clock;

/// Starts an encoder, which is a [`ChunkSource`], that follows `schedule`.
pub fn start_encoder(config: EncoderConfig, schedule: Schedule) -> Result<Encoder, EncoderError> {
    let (std_now, now) = (std::time::Instant::now(), read_clock());
    let [ahead, behind]: [std::time::Duration; 2] =
        [schedule.first_chunk_at - now, now - schedule.first_chunk_at].map(Into::into);
    Encoder::start(config, schedule.first_chunk, std_now + ahead - behind)
}

impl ChunkSource for Encoder {
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
        Ok(match Encoder::wait_for_output(self)? {
            Output::Chunk(encoded) => {
                let header = ChunkHeader {
                    chunk: encoded.chunk,
                    publication_time: get_chunk_time(encoded.chunk),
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
        Ok(self.set_layer_kbps(layout.get_cumulative_kbps())?)
    }
}
