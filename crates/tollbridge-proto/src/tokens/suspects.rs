//! The neighbours that the origins do not admit, according to an answer that a viewer has relayed.

use super::neighbour_checker::CHECK_INTERVAL;
use super::{MAX_CHECKED_COUNT, TokenUse};
use crate::{Duration, Instant};

/// The replication of a missing claim has ended by then, even in a rush of joins.
const GRACE_PERIOD: Duration = Duration::from_secs(15);
/// A neighbour is no suspect this long after the last answer that named it.
const SUSPECT_LIFETIME: Duration = Duration::from_secs(8);

/// Such an answer is no proof. If it is repeated after a grace period, the viewer asks an origin.
#[derive(Debug, Default)]
pub struct Suspects {
    /// Each with the times of the first and the last answer.
    entries: Vec<(TokenUse, Instant, Instant)>,
    checked_at: Instant,
}

impl Suspects {
    /// Records an answer that names `neighbour`. Returns whether its grace period has passed.
    pub fn record_answer(&mut self, now: Instant, neighbour: TokenUse) -> bool {
        self.entries.retain(|&(.., named_at)| now - named_at < SUSPECT_LIFETIME);
        let index = self.entries.iter().position(|&(other, ..)| other == neighbour);
        let first_named_at = index.map_or(now, |index| self.entries.remove(index).1);
        if self.entries.len() < MAX_CHECKED_COUNT {
            self.entries.push((neighbour, first_named_at, now));
        }
        now - first_named_at >= GRACE_PERIOD
    }

    pub fn is_suspect(&self, now: Instant, neighbour: TokenUse) -> bool {
        self.iter_suspects(now).any(|other| other == neighbour)
    }

    /// Returns the suspects to check in this tick, which is more often than other neighbours.
    pub fn poll_checks(&mut self, now: Instant) -> impl Iterator<Item = TokenUse> {
        let is_due = now - self.checked_at >= CHECK_INTERVAL;
        self.checked_at = if is_due { now } else { self.checked_at };
        self.iter_suspects(now).filter(move |_| is_due)
    }

    fn iter_suspects(&self, now: Instant) -> impl Iterator<Item = TokenUse> {
        let current = self.entries.iter().filter(move |(.., time)| now - *time < SUSPECT_LIFETIME);
        current.map(|&(neighbour, ..)| neighbour)
    }
}
