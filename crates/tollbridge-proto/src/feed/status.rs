//! The messages between a publisher and an origin.

use serde::{Deserialize, Serialize};

use super::{EndReport, Rank};
use crate::clock::ClockReport;
use crate::stream::Epoch;
use crate::{Duration, Instant};

/// A status or an answer counts for this long after the message that it echoes was sent.
pub(super) const MAX_ROUND_TRIP: Duration = Duration::from_millis(1_500);

/// What a publisher sends to every origin once per chunk.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedStatus {
    /// The publisher's monotonic clock.
    pub sent_at: Duration,
    /// The `sent_at` of the origin's last answer, plus the time for which the publisher held it.
    pub echo: Option<Duration>,
    /// The time since the publisher started.
    pub uptime: Duration,
    /// The publisher's stream clock.
    pub clock: Option<ClockReport>,
    /// The last epoch that it signed.
    pub epoch: Option<(Epoch, EpochState)>,
    /// What a standby must exceed to take over from it.
    pub rank: Rank,
    /// The latest end that it knows.
    pub end: Option<EndReport>,
    /// Whether an end applies to it.
    pub participation: Participation,
    /// A chunk that the origin should hold by now.
    pub checked_chunk: Option<u32>,
}

/// An origin's answer to a [`FeedStatus`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedAnswer {
    /// The origin's monotonic clock.
    pub sent_at: Duration,
    /// The `sent_at` of the status.
    pub echo: Duration,
    /// The origin's stream clock, once it has one.
    pub clock: Option<ClockReport>,
    /// The stream time of viewers that have outlasted the servers, if it is not the publisher's.
    pub audience_time: Option<Duration>,
    /// The last epoch that the origin followed.
    pub epoch: Option<(Epoch, EpochState)>,
    /// The rank of that epoch's publisher.
    pub rank: Rank,
    /// The latest end that the origin knows.
    pub end: Option<EndReport>,
    /// Whether that end applies to the publisher.
    pub has_ended: bool,
    /// The complete layers of the checked chunk, if the origin followed the publisher at the time.
    pub complete_layer_count: Option<u8>,
}

/// Whether an epoch produces chunks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochState {
    /// Its newest chunk is younger than `EPOCH_TIMEOUT`.
    Live,
    /// Its newest chunk is older.
    Silent,
    /// Its broadcast has ended.
    Ended,
}

/// A publisher's relation to the end of a broadcast.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Participation {
    /// It started after every end that it knows.
    Active,
    /// It has made the end with this identifier, and may sign its buffered input.
    Ending(u32),
    /// Another publisher has ended its broadcast.
    Ended,
}

/// Returns the earliest local time at which a message with `echo` can have been sent.
pub(super) fn get_earliest_send_time(now: Instant, echo: Duration) -> Instant {
    (Instant::ZERO + echo).min(now)
}
