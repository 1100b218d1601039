//! A dual-stack peer's address in the family that its session does not use.
//!
//! The session does not move there. The address only serves introductions to peers of that family.

use super::guard::COOKIE_EPOCH;
use super::packet::Control;
use super::{SessionEvent, SessionId, Sessions};
use crate::{Duration, Instant, Locator, Suite};

/// The interval between claims, which keeps a NAT's mapping open.
pub const ALTERNATE_CLAIM_INTERVAL: Duration = Duration::from_secs(10);
/// A proved address counts for this long. It covers one lost claim.
const ALTERNATE_LIFETIME: Duration = Duration::from_secs(25);

impl<S: Suite> Sessions<S> {
    /// Starts to prove to `id` the local address that reaches its other address, `destination`.
    pub fn claim_alternate_address(&mut self, id: SessionId, destination: Locator) {
        self.table[id].state.alternate_destination = Some(destination);
        self.send_control_to(id, destination, Control::AlternateClaim(0));
    }

    /// Returns the address of the other family that `id` has recently proved.
    pub fn get_alternate_locator(&self, now: Instant, id: SessionId) -> Option<Locator> {
        let session = self.table.get(id)?;
        let (locator, proved_at) = session.state.alternate_locator?;
        let is_valid =
            now - proved_at < ALTERNATE_LIFETIME && !locator.is_same_family(session.locator);
        is_valid.then_some(locator)
    }

    pub(super) fn handle_alternate_claim(
        &mut self,
        now: Instant,
        id: SessionId,
        source: Locator,
        value: u64,
    ) {
        if source.is_same_family(self.table[id].locator) {
            return;
        }
        let challenges = [now, now - COOKIE_EPOCH].map(|time| {
            (u128::from_be_bytes(self.guard.compute_cookie(time, source)) >> 64) as u64
        });
        if value == 0 {
            self.send_control_to(id, source, Control::AlternateChallenge(challenges[0]));
        } else if challenges.contains(&value) {
            let state = &mut self.table[id].state;
            state.alternate_locator = Some((source, now));
            state.event_count += 1;
            self.events.push_back(SessionEvent::AlternateProved { id });
        }
    }

    /// Answers one challenge per claim, so that no remote peer chooses a destination.
    pub(super) fn answer_alternate_challenge(&mut self, id: SessionId, value: u64) {
        if let Some(destination) = self.table[id].state.alternate_destination.take() {
            self.send_control_to(id, destination, Control::AlternateClaim(value));
        }
    }
}
