//! The message between a publisher and an origin.

use serde::{Deserialize, Serialize};

use crate::clock::ClockReport;
use crate::stream::Epoch;
use crate::{Duration, Instant};

/// A publisher sends this periodically, and an origin answers each one with its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct FeedStatus {
    /// The sender's monotonic clock.
    pub sent_at: Duration,
    /// The `sent_at` of the receiver's last status, plus the time for which the sender held it.
    pub echo: Option<Duration>,
    /// The sender's stream clock. An origin has none until it follows a publisher.
    pub clock: Option<ClockReport>,
    /// From a publisher, the last epoch that it signed; from an origin, the last that it followed.
    pub epoch: Option<(Epoch, EpochState)>,
}

/// Whether an epoch produces chunks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum EpochState {
    /// Its newest chunk is younger than `EPOCH_TIMEOUT`.
    Live,
    /// Its newest chunk is older.
    Silent,
    /// Its newest chunk ends the broadcast.
    Ended,
}

impl FeedStatus {
    /// Returns the earliest local time at which a status that arrived at `now` can have been sent.
    pub(super) fn get_earliest_send_time(&self, now: Instant) -> Option<Instant> {
        self.echo.map(|echo| (Instant::ZERO + echo).min(now))
    }
}
