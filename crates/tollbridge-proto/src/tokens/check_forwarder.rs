//! Passes the checks of detached viewers toward an origin, and the answers back.

use std::collections::{BTreeMap, VecDeque};

use super::{MAX_CHECKED_COUNT, TokenMessage, TokenUse};
use crate::session::SessionId;
use crate::{Duration, Instant};

/// A batch that is not full waits this long for further entries.
const BATCH_INTERVAL: Duration = Duration::from_millis(500);
/// The entries of one asker that may wait.
const MAX_PENDING_COUNT: usize = 2 * MAX_CHECKED_COUNT;
/// The forwarded entries whose askers are remembered.
const MAX_FORWARDED_COUNT: usize = 32 * MAX_CHECKED_COUNT;

/// Serves the askers in turn, so that none can displace another's entries.
#[derive(Debug, Default)]
pub struct CheckForwarder {
    pending: BTreeMap<SessionId, VecDeque<TokenUse>>,
    /// The askers that have pending entries, the next one first.
    turns: VecDeque<SessionId>,
    /// Oldest first.
    forwarded: VecDeque<(TokenUse, SessionId)>,
    forwarded_at: Instant,
}

impl CheckForwarder {
    pub fn add_check(&mut self, asker: SessionId, uses: &[TokenUse]) {
        let pending = self.pending.entry(asker).or_insert_with(|| {
            self.turns.push_back(asker);
            VecDeque::new()
        });
        pending.extend(uses);
        pending.truncate(MAX_PENDING_COUNT);
    }

    pub fn remove_asker(&mut self, asker: SessionId) {
        self.pending.remove(&asker);
        self.turns.retain(|&other| other != asker);
        self.forwarded.retain(|&(_, other)| other != asker);
    }

    /// Returns the entries to forward in this tick.
    pub fn poll_check(&mut self, now: Instant) -> Option<Vec<TokenUse>> {
        let pending_count: usize = self.pending.values().map(VecDeque::len).sum();
        if pending_count < MAX_CHECKED_COUNT && now - self.forwarded_at < BATCH_INTERVAL {
            return None;
        }
        let mut batch = Vec::new();
        while batch.len() < MAX_CHECKED_COUNT
            && let Some(asker) = self.turns.pop_front()
        {
            let Some(entry) = self.pending.get_mut(&asker).and_then(VecDeque::pop_front) else {
                self.pending.remove(&asker);
                continue;
            };
            self.turns.push_back(asker);
            self.forwarded.push_back((entry, asker));
            batch.extend(Some(entry).filter(|entry| !batch.contains(entry)));
        }
        self.forwarded.drain(..self.forwarded.len().saturating_sub(MAX_FORWARDED_COUNT));
        (!batch.is_empty()).then_some(batch).inspect(|_| self.forwarded_at = now)
    }

    /// Returns the part of an answer that each asker waits for.
    pub fn split_answer(
        &mut self,
        refused: &[TokenUse],
        unclaimed: &[TokenUse],
    ) -> impl Iterator<Item = (SessionId, TokenMessage)> + use<> {
        let mut answers = BTreeMap::<SessionId, [Vec<TokenUse>; 2]>::new();
        self.forwarded.retain(|(entry, asker)| {
            let index = [refused, unclaimed].iter().position(|uses| uses.contains(entry));
            let uses = index.map(|index| &mut answers.entry(*asker).or_default()[index]);
            if let Some(uses) = uses.filter(|uses| !uses.contains(entry)) {
                uses.push(*entry);
            }
            index.is_none()
        });
        (answers.into_iter()).map(|(id, [refused, unclaimed])| {
            (id, TokenMessage::CheckAnswer { refused, unclaimed })
        })
    }
}
