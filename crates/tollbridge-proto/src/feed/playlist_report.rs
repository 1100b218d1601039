//! What origins tell each other about their HLS playlists.

use serde::{Deserialize, Serialize};

use crate::Duration;
use crate::stream::Timeline;

/// The newest segments of an origin's playlist.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlaylistReport {
    /// The clock on which the chunks are numbered.
    pub timeline: Timeline,
    /// The last chunk of the newest segment.
    pub last_chunk: u32,
    /// The last chunk of the newest segment that is no gap.
    pub last_media_chunk: u32,
    /// Bit `i` is set if the segment `i` before that one is no gap.
    pub media_mask: u64,
    /// The chunk intervals since that segment. Unlike the numbers, it compares across timelines.
    pub idle_chunk_count: u32,
    /// The discontinuity sequence number of the newest segment.
    pub discontinuity_sequence: u32,
}

/// The latest pong of another origin, of any age.
#[derive(Debug, Clone, Copy)]
pub struct OriginReport {
    /// The time since its ping.
    pub age: Duration,
    /// Whether `age` is that of an origin that still answers.
    pub is_current: bool,
    /// Whether it closed its session while it still answered, as it does at its exit.
    pub has_exited: bool,
    /// Whether the origin had stopped receiving chunks.
    pub is_feed_stalled: bool,
    /// Absent if the origin had no playlist to serve.
    pub playlist: Option<PlaylistReport>,
}

/// What an origin knows about the others.
#[derive(Debug, Clone, Default)]
pub struct MeshReport {
    /// The origins that the followed publisher reached at its latest status, this one included.
    pub fed_origin_count: usize,
    /// Every other origin that has ever answered.
    pub origins: Vec<OriginReport>,
    /// The time since the last packet of any session over UDP, a viewer's included.
    pub udp_silence: Duration,
}
