//! A viewer's questions to its primary origin about the tokens of its neighbours.

use std::collections::VecDeque;

use super::{MAX_CHECKED_COUNT, TokenUse};
use crate::{Duration, Instant};

/// The interval between two checks of one neighbour.
const CHECK_INTERVAL: Duration = Duration::from_secs(2);
const MAX_REFUSED_COUNT: usize = 256;

/// Checks each neighbour when it connects and then periodically, and remembers the refused ones.
#[derive(Debug, Default)]
pub struct NeighbourChecker {
    /// The neighbours that are due, the next one last.
    pending: Vec<TokenUse>,
    listed_at: Option<Instant>,
    refused: VecDeque<TokenUse>,
}

impl NeighbourChecker {
    /// During a long round `neighbour` waits for the next, so that new sessions cannot prolong it.
    pub fn add_neighbour(&mut self, neighbour: TokenUse) {
        if self.pending.len() < MAX_CHECKED_COUNT {
            self.pending.push(neighbour);
        }
    }

    /// Returns those of `neighbours` to ask about in this tick.
    pub fn poll_check(
        &mut self,
        now: Instant,
        neighbours: impl Iterator<Item = TokenUse>,
    ) -> Option<Vec<TokenUse>> {
        let is_due = self.listed_at.is_none_or(|listed_at| now - listed_at >= CHECK_INTERVAL);
        if is_due && self.pending.len() < MAX_CHECKED_COUNT {
            self.pending.splice(..0, neighbours);
            self.listed_at = Some(now);
        }
        let batch = self.pending.split_off(self.pending.len().saturating_sub(MAX_CHECKED_COUNT));
        (!batch.is_empty()).then_some(batch)
    }

    pub fn record_refusal(&mut self, neighbour: TokenUse) {
        self.refused.push_front(neighbour);
        self.refused.truncate(MAX_REFUSED_COUNT);
    }

    pub fn is_refused(&self, neighbour: TokenUse) -> bool {
        self.refused.contains(&neighbour)
    }
}
