//! Whether a server that has started, or was cut off, has the other servers' revocations.

use std::collections::BTreeMap;

use super::LedgerUpdate;
use crate::session::SessionId;
use crate::{Duration, Instant};

/// A server whose updates stop for this long is not waited for, so that no outage locks viewers out.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(2);

/// Tracks the first sessions with other servers after a time without any.
#[derive(Debug, Default)]
pub struct Synchronization {
    /// For each server with further revocations, the last sequence number and its arrival time.
    pending: BTreeMap<SessionId, (u32, Instant)>,
}

impl Synchronization {
    /// `is_first` means that no other session with a server is open.
    pub fn add_session(&mut self, now: Instant, id: SessionId, is_first: bool) {
        if is_first || self.is_pending(now) {
            self.pending.insert(id, (0, now));
        }
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.pending.remove(&id);
    }

    pub fn record_update(&mut self, now: Instant, id: SessionId, update: &LedgerUpdate) {
        if !update.has_more_revocations {
            self.pending.remove(&id);
        } else if let Some(progress) = self.pending.get_mut(&id)
            && progress.0 < update.sequence
        {
            *progress = (update.sequence, now);
        }
    }

    /// Returns whether a server is still sending revocations that this one may lack.
    pub fn is_pending(&self, now: Instant) -> bool {
        self.pending.values().any(|(_, arrived_at)| now - *arrived_at < PROGRESS_TIMEOUT)
    }
}
