//! Whether a server that has started, or was cut off, may lack the revocation of a token.
//!
//! A long list takes many round trips, so the server meanwhile queries each token that is in use.

use std::collections::BTreeMap;

use crate::session::{SessionId, TokenId};
use crate::{Duration, Instant};

/// The longest wait for an answer, so that no outage locks valid viewers out.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A server that has further revocations.
#[derive(Debug)]
struct Source {
    /// Whether admissions wait for its answers. Only the first sessions after a time without any do.
    is_awaited: bool,
    /// The time of its last update.
    updated_at: Instant,
    /// The queried tokens, each with the time of its query until that is answered.
    queries: BTreeMap<TokenId, Option<Instant>>,
}

/// Tracks the servers whose revocations have not all arrived.
#[derive(Debug, Default)]
pub struct Synchronization {
    sources: BTreeMap<SessionId, Source>,
    /// Sessions that open before this time are awaited.
    deadline: Instant,
}

impl Synchronization {
    /// `is_first` means that no other session with a server is open.
    pub fn add_session(&mut self, now: Instant, id: SessionId, is_first: bool) {
        if is_first {
            self.deadline = now + SYNCHRONIZATION_TIMEOUT;
        }
        let is_awaited = now < self.deadline;
        self.sources.insert(id, Source { is_awaited, updated_at: now, queries: BTreeMap::new() });
    }

    /// Records that the server `id` has sent all its revocations, or that its session has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        self.sources.remove(&id);
    }

    /// Records that the server `id` is still sending revocations.
    pub fn record_update(&mut self, now: Instant, id: SessionId) {
        self.sources.entry(id).and_modify(|source| source.updated_at = now);
    }

    /// Records that the server `id` has answered the query for `token`.
    pub fn record_answer(&mut self, id: SessionId, token: TokenId) {
        self.sources.entry(id).and_modify(|source| _ = source.queries.insert(token, None));
    }

    /// Calls `send_query` for each server that was not asked about `token` yet. Returns whether its
    /// admission must wait for an answer.
    pub fn query_token(
        &mut self,
        now: Instant,
        token: TokenId,
        mut send_query: impl FnMut(SessionId),
    ) -> bool {
        let mut is_pending = false;
        for (&id, source) in &mut self.sources {
            let queried_at = source.queries.entry(token).or_insert_with(|| {
                send_query(id);
                Some(now)
            });
            is_pending |= source.is_awaited
                && queried_at.is_some_and(|time| {
                    now - time.min(source.updated_at) < SYNCHRONIZATION_TIMEOUT
                });
        }
        is_pending
    }
}
