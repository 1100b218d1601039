//! Tests of each component, and the builders that the tests of other modules share.

mod round_trip;
mod send_limit;
mod session_timers;
mod table;

use super::{ConnectionTable, PeerKind, RoundTrip};
use crate::session::{PublicKey, SessionId};
use crate::{Duration, Instant};

impl Instant {
    /// Returns the instant `millis` after the start of a test, which is not the zero of the clock.
    pub(crate) const fn from_test_millis(millis: u64) -> Self {
        Self::from_micros((1_000_000 + millis) * 1_000)
    }
}

impl ConnectionTable {
    /// Adds an established connection with a round trip of 50 ms.
    pub(crate) fn insert_established(&mut self, now: Instant, id: SessionId, kind: PeerKind) {
        let key = PublicKey([id.get_index() as u8; 32]);
        self.insert(now, id, key, kind, RoundTrip::new(Duration::from_millis(50)));
        self[id].establish(now, None);
    }
}
