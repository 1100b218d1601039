//! A viewer's questions to its primary origin about the tokens of its neighbours.

use std::collections::{BTreeMap, VecDeque};

use super::{MAX_CHECKED_COUNT, TokenUse};
use crate::{Duration, Instant};

/// The interval between two checks of one neighbour.
pub(super) const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REFUSED_COUNT: usize = 256;
/// Twice a viewer's sessions.
const MAX_UNCLAIMED_COUNT: usize = 2_048;
/// The answer at which a claim is requested. At the first, it is usually still being replicated.
const REQUESTING_ANSWER_COUNT: u8 = 2;
/// The answer at which three requests have failed.
const CLOSING_ANSWER_COUNT: u8 = 5;

/// What to do about a neighbour of which the origin has no claim.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum UnclaimedAction {
    Wait,
    RequestClaim,
    Close,
}

/// Checks each neighbour when it connects and then periodically, and remembers the refused ones.
#[derive(Debug, Default)]
pub struct NeighbourChecker {
    /// The neighbours that are due, the next one last.
    pending: Vec<TokenUse>,
    listed_at: Option<Instant>,
    checked_at: Instant,
    /// The least time between two batches, while the origin throttles its viewers.
    min_interval: Duration,
    /// The time that a detached viewer adds to [`CHECK_INTERVAL`].
    round_extension: Duration,
    refused: VecDeque<TokenUse>,
    /// The answers without a claim since the neighbour last sent one, and the time of the last.
    unclaimed: BTreeMap<TokenUse, (u8, Instant)>,
}

impl NeighbourChecker {
    /// During a long round `neighbour` waits for the next, so that new sessions cannot prolong it.
    pub fn add_neighbour(&mut self, neighbour: TokenUse) {
        if self.pending.len() < MAX_CHECKED_COUNT {
            self.pending.push(neighbour);
        }
    }

    pub fn set_min_interval(&mut self, min_interval: Duration) {
        (self.min_interval, self.round_extension) = (min_interval, Duration::ZERO);
    }

    /// Spaces the rounds so that `factor` detached viewers check as often as one other.
    pub fn set_round_factor(&mut self, factor: u32) {
        self.min_interval = Duration::ZERO;
        self.round_extension = CHECK_INTERVAL * factor.into() - CHECK_INTERVAL;
    }

    /// Returns those of `neighbours` to ask about in this tick.
    pub fn poll_check(
        &mut self,
        now: Instant,
        neighbours: impl Iterator<Item = TokenUse>,
    ) -> Option<Vec<TokenUse>> {
        if now < self.checked_at + self.min_interval {
            return None;
        }
        let interval = CHECK_INTERVAL + self.round_extension;
        let is_due = self.listed_at.is_none_or(|listed_at| now - listed_at >= interval);
        if is_due && self.pending.len() < MAX_CHECKED_COUNT {
            self.pending.splice(..0, neighbours);
            self.listed_at = Some(now);
        }
        let batch = self.pending.split_off(self.pending.len().saturating_sub(MAX_CHECKED_COUNT));
        (!batch.is_empty()).then_some(batch).inspect(|_| self.checked_at = now)
    }

    pub fn record_refusal(&mut self, neighbour: TokenUse) {
        self.refused.push_front(neighbour);
        self.refused.truncate(MAX_REFUSED_COUNT);
    }

    /// Records the origin's answer that it has no claim of `neighbour`.
    pub fn record_unclaimed(&mut self, now: Instant, neighbour: TokenUse) -> UnclaimedAction {
        let previous = self.unclaimed.get(&neighbour);
        // The checks that the viewer forwards for others must not shorten the time for a claim.
        if previous.is_some_and(|&(_, time)| now - time < CHECK_INTERVAL / 2) {
            return UnclaimedAction::Wait;
        }
        let previous_count = previous.map_or(0, |&(count, _)| count);
        self.unclaimed.insert(neighbour, (previous_count.saturating_add(1), now));
        if self.unclaimed.len() > MAX_UNCLAIMED_COUNT
            && let Some((&oldest, _)) = self.unclaimed.iter().min_by_key(|(_, (_, time))| *time)
        {
            self.unclaimed.remove(&oldest);
        }
        match previous_count.saturating_add(1) {
            ..REQUESTING_ANSWER_COUNT => UnclaimedAction::Wait,
            REQUESTING_ANSWER_COUNT..CLOSING_ANSWER_COUNT => UnclaimedAction::RequestClaim,
            CLOSING_ANSWER_COUNT.. => UnclaimedAction::Close,
        }
    }

    pub fn is_unclaimed(&self, neighbour: TokenUse) -> bool {
        self.unclaimed.contains_key(&neighbour)
    }

    /// Records that `neighbour` has sent an authentic claim.
    pub fn record_claim(&mut self, neighbour: TokenUse) {
        self.unclaimed.remove(&neighbour);
    }

    /// Returns whether `neighbour` must send its claim before anything else.
    pub fn is_claim_overdue(&self, neighbour: TokenUse) -> bool {
        self.unclaimed.get(&neighbour).is_some_and(|&(count, _)| count >= CLOSING_ANSWER_COUNT)
    }

    pub fn is_refused(&self, neighbour: TokenUse) -> bool {
        self.refused.contains(&neighbour)
    }
}
