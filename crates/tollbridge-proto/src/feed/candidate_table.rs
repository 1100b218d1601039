//! What an origin knows about all of its publishers, and tells each about the others.

use super::status::MAX_ROUND_TRIP;
use super::{FeedStatus, Rank};
use crate::session::SessionId;
use crate::{Duration, Instant};

/// A publisher without a status or a chunk of its source for this long is not waited for. It is
/// below `EPOCH_TIMEOUT`, so that a failed publisher delays no takeover.
pub(super) const READINESS_TIMEOUT: Duration = Duration::from_millis(550);

/// The publishers whose broadcast continues, and the operator's latest selection.
#[derive(Debug, Default)]
pub(super) struct CandidateTable {
    candidates: Vec<Candidate>,
    max_selection: u64,
}

#[derive(Debug)]
struct Candidate {
    id: SessionId,
    status_at: Instant,
    /// `None` unless it could start an epoch.
    rank: Option<Rank>,
}

impl CandidateTable {
    /// Records the `status` of the publisher `id`, which could start an epoch if `is_ready`.
    pub fn record_status(
        &mut self,
        now: Instant,
        id: SessionId,
        status: &FeedStatus,
        is_ready: bool,
    ) {
        self.candidates.retain(|other| other.id != id && now - other.status_at < MAX_ROUND_TRIP);
        self.candidates.push(Candidate {
            id,
            status_at: now,
            rank: is_ready.then_some(status.rank),
        });
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.candidates.retain(|other| other.id != id);
    }

    pub fn record_selection(&mut self, number: u64) {
        self.max_selection = self.max_selection.max(number);
    }

    pub fn get_max_selection(&self) -> u64 {
        self.max_selection
    }

    /// Returns the publishers other than `id` that have sent a status recently.
    pub fn iter_others(&self, now: Instant, id: SessionId) -> impl Iterator<Item = SessionId> {
        self.iter_recent(now, id, MAX_ROUND_TRIP).map(|other| other.id)
    }

    /// Returns the best rank of a publisher other than `id` that could start an epoch.
    pub fn find_best_rank(&self, now: Instant, id: SessionId) -> Option<Rank> {
        let ranks = self.iter_recent(now, id, READINESS_TIMEOUT).filter_map(|other| other.rank);
        (ranks.map(|rank| rank.expire_selection(self.max_selection)))
            .reduce(|best, rank| if rank.is_above(&best) { rank } else { best })
    }

    fn iter_recent(
        &self,
        now: Instant,
        id: SessionId,
        max_age: Duration,
    ) -> impl Iterator<Item = &Candidate> {
        self.candidates
            .iter()
            .filter(move |other| other.id != id && now - other.status_at < max_age)
    }
}
