//! What a publisher knows about its input.

use serde::Serialize;

/// A snapshot of a publisher's input. The counts are totals since the publisher started.
#[derive(Debug, Clone, Default, PartialEq, Serialize)]
pub struct IngestStatus {
    /// The container of the current or last feed, such as `mpegts`.
    pub container: Option<String>,
    /// The number of the MPEG-TS program that plays.
    pub program: Option<u16>,
    /// The codec and the format of the video track.
    pub video: Option<String>,
    /// The codec and the format of the audio track.
    pub audio: Option<String>,
    /// The rate of the input over the last 2 s.
    pub rate_kbps: u64,
    /// The bytes of input.
    pub received_byte_count: u64,
    /// The packets of the playing tracks that were missing or marked as corrupt.
    pub lost_packet_count: u64,
    /// The video frames that could not be decoded, or only with errors.
    pub video_error_count: u64,
    /// The same for audio frames.
    pub audio_error_count: u64,
    /// The times that the ingest process crashed or fell behind.
    pub restart_count: u64,
    /// The peak of the published sound in the last second, from -96 to 0, or `None` without a feed.
    pub audio_level_dbfs: Option<f64>,
    /// Why the feed is unfit to broadcast, although it has new pictures.
    pub fault: Option<FeedFault>,
}

/// A lasting defect of a feed, which fails the publisher's health check.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum FeedFault {
    /// The feed has or had an audio track, which yields no samples.
    #[error("the sound is lost: the audio track has stopped or cannot be decoded")]
    SoundLost,
    /// The audio track was audible, and is now silent.
    #[error("the sound is lost: the audio track has become silent")]
    SoundSilent,
    /// Packet loss or decode errors recur.
    #[error("the feed is damaged: it has repeated packet loss or decode errors")]
    Damaged,
}
