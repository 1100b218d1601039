//! The WebM or MP4 stream for the page's player.

use std::sync::Arc;

use tollbridge_media::{StreamMuxer, is_video_payload, read_ingest_delay_ms};
use tollbridge_proto::stream::{Segment, join_layer};

/// The chunks that are kept for the start of a stream, which covers a keyframe interval of 2 s.
const MAX_RETAINED_CHUNK_COUNT: usize = 11;

struct Chunk {
    number: u32,
    layers: Vec<Vec<u8>>,
}

/// Muxes played chunks while the player has a stream open.
#[derive(Default)]
pub struct MediaOutput {
    /// The latest keyframe and the chunks after it, unless one of them was skipped.
    retained: Vec<Chunk>,
    last_number: Option<u32>,
    muxer: Option<StreamMuxer>,
    is_video: Option<bool>,
    ingest_delay_ms: Option<u16>,
}

impl MediaOutput {
    /// Returns whether the broadcast carries video, once a chunk has shown that.
    pub fn is_video(&self) -> Option<bool> {
        self.is_video
    }

    /// Returns the ingest delay in the last video chunk.
    pub fn get_ingest_delay_ms(&self) -> Option<u16> {
        self.ingest_delay_ms
    }

    /// Starts a new stream at the latest keyframe, and returns its first bytes.
    pub fn open_stream(&mut self) -> Vec<u8> {
        let muxer = self.muxer.insert(StreamMuxer::default());
        self.retained.iter().flat_map(|chunk| mux_chunk(muxer, chunk)).collect()
    }

    /// Returns whether a stream was open.
    pub fn close_stream(&mut self) -> bool {
        self.muxer.take().is_some()
    }

    /// Returns the bytes that the chunk `number` adds to the open stream: none if it is not newer
    /// than the last one, as when the first chunk was pushed ahead of its playout.
    pub fn push_chunk(
        &mut self,
        number: u32,
        segments: &[Arc<Segment>],
        layer_count: usize,
    ) -> Vec<u8> {
        if self.last_number >= Some(number) {
            return Vec::new();
        }
        self.last_number = Some(number);
        let layers = (0..layer_count).map(|layer| join_layer(segments, layer)).collect();
        let chunk = Chunk { number, layers };
        if let Some(payload) = chunk.layers.first().filter(|payload| !payload.is_empty()) {
            self.is_video = Some(is_video_payload(payload));
            self.ingest_delay_ms = read_ingest_delay_ms(payload);
        }
        let bytes = self.muxer.as_mut().map_or_else(Vec::new, |muxer| mux_chunk(muxer, &chunk));
        let is_keyframe = segments[0].get_header().is_keyframe();
        let is_continuation = self.retained.len() < MAX_RETAINED_CHUNK_COUNT
            && self.retained.last().is_some_and(|last| last.number + 1 == number);
        if is_keyframe || !is_continuation {
            self.retained.clear();
        }
        if is_keyframe || is_continuation {
            self.retained.push(chunk);
        }
        bytes
    }
}

fn mux_chunk(muxer: &mut StreamMuxer, chunk: &Chunk) -> Vec<u8> {
    // The muxer treats a chunk that it refuses as a skip.
    muxer.push_chunk(chunk.number, &chunk.layers).unwrap_or_default()
}
