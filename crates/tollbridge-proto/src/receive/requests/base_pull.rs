//! The requests of a viewer that finds no base parent.
//!
//! Uplink is granted in whole stripes, so such a viewer is left with uplinks and remainders below
//! one stripe. Each takes several chunk periods for a segment, so it needs many of them at a time.

use crate::allocation::Supplier;
use crate::{Bitrate, Duration};

/// The segments that an accepted request may wait for: the started one, and older chunks.
const QUEUED_SEGMENT_COUNT: u64 = 3;
/// A holder paces its answer, so the downlink gets at most what it sends in this time at once.
const BURST_DURATION: Duration = Duration::from_millis(50);

/// The state of a viewer that requests every base segment.
#[derive(Debug, Clone, Copy, Default)]
pub struct BasePull {
    /// Whether segments arrive, so that a neighbour's silence between advertisements suggests no crash.
    pub is_flowing: bool,
    /// Whether the newest chunk is requested first. Slow holders never let a viewer without a picture
    /// catch up with a backlog, and only a new segment leaves time to pass it on.
    pub is_newest_first: bool,
}

/// Returns the time for which a request for a segment of `rate` may wait in the queue of `holder`.
pub fn compute_queue_time(holder: &Supplier<'_>, rate: Bitrate, horizon: Duration) -> Duration {
    holder.get_segment_time(rate).min(horizon) * QUEUED_SEGMENT_COUNT
}

/// Returns the most that an answer of `holder` takes of the receive window.
pub fn compute_burst_bytes(holder: &Supplier<'_>) -> u64 {
    Bitrate::from_kbps(holder.advertisement.budget_kbps.into()).get_transfer_bytes(BURST_DURATION)
}
