//! Bounds the requests to a neighbour that declines them or does not answer.

use smallvec::SmallVec;

use crate::session::SessionId;
use crate::{CHUNK_DURATION, Duration, Instant};

/// The pause after a second failure in a row. One failure may be a lost packet, and causes none.
const MIN_BACKOFF: Duration = Duration::from_millis(50);
/// The pause doubles up to this, which still leaves several requests within a playout delay.
const MAX_BACKOFF: Duration = Duration::from_micros(4 * CHUNK_DURATION.as_micros());

#[derive(Debug, Clone, Copy)]
struct Entry {
    id: SessionId,
    /// A neighbour without uplink for enhancements may still serve the base layer.
    is_base: bool,
    backoff: Duration,
    retry_at: Instant,
}

/// The neighbours whose last requests have failed.
#[derive(Debug, Default)]
pub struct RequestBackoff {
    entries: SmallVec<[Entry; 4]>,
}

impl RequestBackoff {
    /// Returns whether `id` must get no request for `stripe`.
    pub fn is_backed_off(&self, now: Instant, id: SessionId, stripe: usize) -> bool {
        self.find_index(id, stripe).is_some_and(|index| now < self.entries[index].retry_at)
    }

    /// Records that a request to `id` for `stripe` has timed out, or was declined for lack of uplink.
    /// `jitter` lies between 0 and 1.
    pub fn record_failure(&mut self, now: Instant, id: SessionId, stripe: usize, jitter: f64) {
        self.entries.retain(|entry| now < entry.retry_at + MAX_BACKOFF);
        match self.find_index(id, stripe).map(|index| &mut self.entries[index]) {
            // Requests that were in flight together count once.
            Some(entry) if now < entry.retry_at => {}
            Some(entry) => {
                entry.backoff = (entry.backoff * 2).clamp(MIN_BACKOFF, MAX_BACKOFF);
                entry.retry_at = now + entry.backoff.scale_by(0.5 + jitter / 2.0);
            }
            None => {
                let is_base = stripe == 0;
                self.entries.push(Entry { id, is_base, backoff: Duration::ZERO, retry_at: now });
            }
        }
    }

    /// Records that `id` has answered a request for `stripe` with a block.
    pub fn record_success(&mut self, id: SessionId, stripe: usize) {
        if let Some(index) = self.find_index(id, stripe) {
            self.entries.swap_remove(index);
        }
    }

    pub fn remove_neighbour(&mut self, id: SessionId) {
        self.entries.retain(|entry| entry.id != id);
    }

    fn find_index(&self, id: SessionId, stripe: usize) -> Option<usize> {
        self.entries.iter().position(|entry| (entry.id, entry.is_base) == (id, stripe == 0))
    }
}
