//! When the segments of a stripe are expected, and when they are requested instead.

use crate::allocation::Need;
use crate::parameters::{COMMON_AGE_SHARE, Deadlines};
use crate::session::SessionId;
use crate::wire::ChunkMask;
use crate::{CHUNK_DURATION, Duration};

/// The share of its remaining time for which a pushed segment may be late. A relay waits less than
/// a leaf, down to the base layer's share, so that it recovers a segment before its children ask.
const LEAF_WAIT_SHARE: f64 = 0.45;
const BASE_WAIT_SHARE: f64 = 0.15;
/// The share of the horizon after which a segment is requested, whatever its parent reports.
const MAX_OVERDUE_SHARE: f64 = 0.7;
/// The same for a hedged base segment, which leaves time for a second holder.
const MAX_HEDGED_OVERDUE_SHARE: f64 = 0.55;
/// The same for a hedged enhancement. Earlier duplicates load the relays until more segments are late.
const MAX_HEDGED_ENHANCEMENT_OVERDUE_SHARE: f64 = 0.6;

/// A parent's segments may be this much later than its advertisement predicts, for the queue that
/// a keyframe leaves in its uplink.
const MAX_EXCESS_LAG: Duration = Duration::from_micros(2 * CHUNK_DURATION.as_micros());

/// How the segments of one stripe are expected to arrive.
#[derive(Debug, Clone, Copy)]
pub struct StripePlan {
    pub need: Need,
    /// Earlier chunks are of no use.
    pub first_chunk: u32,
    pub parent: Option<SessionId>,
    /// The chunks that the parent owes. Secondary parents push the others.
    pub parent_chunks: ChunkMask,
    /// The parent pushes from this chunk on, and its segments are overdue at this age.
    pub push: Option<(u32, Duration)>,
    /// The age at which any other segment is requested.
    pub request_age: Duration,
    /// Whether suppliers other than the parent are asked.
    pub may_pull: bool,
    /// Whether a late segment is worth duplicate requests, because higher layers depend on it.
    pub is_hedged: bool,
    /// Whether a pushed segment is overdue as soon as a later one of its stripe is complete. Varying
    /// delay raises the overdue age, which then leaves no time for a request.
    pub detects_sequence_gaps: bool,
}

impl StripePlan {
    /// Returns the age at which a pushed segment of `need` is requested elsewhere. A parent is held
    /// to the `promised_lag` of its advertisement. One that reports a stall is recovering its
    /// segments itself, and gets longer.
    pub fn compute_overdue_age(
        need: &Need,
        deadlines: &Deadlines,
        promised_lag: Option<Duration>,
        is_parent_stalled: bool,
        is_hedged: bool,
    ) -> Duration {
        let lag = promised_lag.map_or(need.lag, |lag| need.lag.min(lag + MAX_EXCESS_LAG));
        let (wait_share, stall_share) = match need.stripe {
            0 => (BASE_WAIT_SHARE, COMMON_AGE_SHARE),
            _ => (LEAF_WAIT_SHARE / f64::from(need.subtree_size).sqrt(), 1.5 * COMMON_AGE_SHARE),
        };
        let wait = (deadlines.get_horizon() - lag).scale_by(wait_share.max(BASE_WAIT_SHARE));
        let min_age = deadlines.scale_horizon(if is_parent_stalled { stall_share } else { 0.0 });
        let max_share = match (is_hedged, need.stripe) {
            (true, 0) => MAX_HEDGED_OVERDUE_SHARE,
            (true, _) => MAX_HEDGED_ENHANCEMENT_OVERDUE_SHARE,
            (false, _) => MAX_OVERDUE_SHARE,
        };
        (lag + wait).max(min_age).min(deadlines.scale_horizon(max_share))
    }

    /// Returns the age at which a segment of `need` that nobody pushes is requested.
    pub fn compute_request_age(need: &Need, deadlines: &Deadlines) -> Duration {
        let is_urgent = need.stripe == 0 || need.subtree_size > 1;
        deadlines.scale_horizon(if is_urgent { 0.0 } else { COMMON_AGE_SHARE })
    }
}
