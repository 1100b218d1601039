//! Whether a server that has started, or was cut off, has the other servers' revocations.

use std::collections::BTreeSet;

use crate::session::SessionId;
use crate::{Duration, Instant};

/// The longest wait, so that neither an outage nor a long list locks valid viewers out.
const SYNCHRONIZATION_TIMEOUT: Duration = Duration::from_secs(2);

/// Tracks the first sessions with other servers after a time without any.
#[derive(Debug, Default)]
pub struct Synchronization {
    /// The servers that have further revocations.
    pending: BTreeSet<SessionId>,
    deadline: Option<Instant>,
}

impl Synchronization {
    /// `is_first` means that no other session with a server is open.
    pub fn add_session(&mut self, now: Instant, id: SessionId, is_first: bool) {
        if is_first {
            self.deadline = Some(now + SYNCHRONIZATION_TIMEOUT);
        }
        if is_first || self.is_pending(now) {
            self.pending.insert(id);
        }
    }

    /// Records that the server `id` has sent all its revocations, or that its session has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        self.pending.remove(&id);
    }

    /// Returns whether to wait for revocations that this server may lack.
    pub fn is_pending(&self, now: Instant) -> bool {
        !self.pending.is_empty() && Some(now) < self.deadline
    }
}
