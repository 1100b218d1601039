//! The WebM stream for the page's player.

use tollbridge_media::{WebmMuxer, is_video_payload, read_ingest_delay_ms};
use tollbridge_proto::PlayedChunk;
use tollbridge_proto::stream::join_layer;

/// The chunks that are kept for the start of a stream, which covers a keyframe interval of 2 s.
const MAX_RETAINED_CHUNK_COUNT: usize = 11;

/// Muxes played chunks while the player has a stream open.
#[derive(Default)]
pub struct MediaOutput {
    /// The latest keyframe and the chunks after it, unless one of them was skipped.
    retained: Vec<PlayedChunk>,
    muxer: Option<WebmMuxer>,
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
        let muxer = self.muxer.insert(WebmMuxer::default());
        self.retained.iter().flat_map(|played| mux_chunk(muxer, played)).collect()
    }

    /// Returns whether a stream was open.
    pub fn close_stream(&mut self) -> bool {
        self.muxer.take().is_some()
    }

    /// Returns the bytes that `played` adds to the open stream.
    pub fn push_chunk(&mut self, played: PlayedChunk) -> Vec<u8> {
        let base_payload = join_layer(&played.segments, 0);
        if !base_payload.is_empty() {
            self.is_video = Some(is_video_payload(&base_payload));
            self.ingest_delay_ms = read_ingest_delay_ms(&base_payload);
        }
        let bytes = self.muxer.as_mut().map_or_else(Vec::new, |muxer| mux_chunk(muxer, &played));
        let is_keyframe = played.segments[0].get_header().is_keyframe();
        let is_continuation = self.retained.len() < MAX_RETAINED_CHUNK_COUNT
            && self.retained.last().is_some_and(|last| last.chunk + 1 == played.chunk);
        if is_keyframe || !is_continuation {
            self.retained.clear();
        }
        if is_keyframe || is_continuation {
            self.retained.push(played);
        }
        bytes
    }
}

fn mux_chunk(muxer: &mut WebmMuxer, played: &PlayedChunk) -> Vec<u8> {
    let layers: Vec<_> =
        (0..played.layer_count).map(|layer| join_layer(&played.segments, layer)).collect();
    // The muxer treats a chunk that it refuses as a skip.
    muxer.push_chunk(played.chunk, &layers).unwrap_or_default()
}
