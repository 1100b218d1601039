//! The origins' processes at outdated addresses that nobody uses any more.

use std::collections::BTreeMap;

use crate::session::SessionId;
use crate::{Duration, Instant};

/// A replaced process is idle after this long without a client. It exceeds the interval between an
/// HLS player's requests.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// An idle process gets only the base layer, so a viewer with a cached DNS record can still start there.
#[derive(Debug, Default)]
pub struct IdleOrigins {
    unused_since: BTreeMap<SessionId, Instant>,
}

impl IdleOrigins {
    /// Records an answer of `id`. `is_unused` means that it has a successor and no client.
    pub fn record_answer(&mut self, now: Instant, id: SessionId, is_unused: bool) {
        if is_unused {
            self.unused_since.entry(id).or_insert(now);
        } else {
            self.remove_session(id);
        }
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.unused_since.remove(&id);
    }

    pub fn is_idle(&self, now: Instant, id: SessionId) -> bool {
        self.unused_since.get(&id).is_some_and(|&since| now - since >= IDLE_TIMEOUT)
    }
}
