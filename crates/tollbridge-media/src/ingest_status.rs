//! What a publisher knows about its input and its encoder.

use serde::{Deserialize, Serialize};

/// A snapshot of a publisher's input and encoder. The counts are totals since the publisher started.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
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
    /// The picture height of the top layer, or 0 before the first chunk. Pictures are 16:9.
    pub output_height: u32,
    /// The pictures per second of the top layer, or 0 before the first chunk.
    pub output_frame_rate: u32,
    /// Whether a lack of CPU time has lowered `output_height` or `output_frame_rate`.
    pub is_output_reduced: bool,
    /// Smoothed encoding time over media time. Above 1, the encoder cannot keep up.
    pub encoder_load: f64,
    /// The pictures that were repeated because the feed had no new one in time.
    pub missing_picture_count: u64,
    /// The pictures that a layer repeated because the encoder was behind the clock.
    pub late_picture_count: u64,
    /// The pictures that a layer repeated or omitted to hold its rate.
    pub rate_limited_picture_count: u64,
    /// The time from the arrival of a chunk's last picture to the chunk's publication time.
    pub delay_ms: u16,
}

/// A lasting defect of a feed, which fails the publisher's health check.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum FeedFault {
    /// The feed has or had an audio track, which yields no samples.
    #[error("the sound is lost: the audio track has stopped or cannot be decoded")]
    SoundLost,
    /// The sound has become silent, or the audio track of a live feed has always been.
    #[error("the sound is lost: the audio track has become silent")]
    SoundSilent,
    /// Packet loss, decode errors or dropouts of picture or sound recur.
    #[error("the feed is damaged: it has repeated packet loss, decode errors or dropouts")]
    Damaged,
    /// A live feed repeats one image.
    #[error("the picture is frozen: the encoder repeats one still image")]
    PictureStill,
}
