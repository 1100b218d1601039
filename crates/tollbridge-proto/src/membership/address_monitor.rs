//! Notices that the viewer's public address has changed.
//!
//! A neighbour's NAT drops packets from the new address, and its own packets go to the old one. A
//! child can then release nothing, while the pushes to it still fill its downlink.

use smallvec::SmallVec;

use crate::link::Link;
use crate::parameters::HEARTBEAT_INTERVAL;
use crate::session::SessionId;
use crate::{Duration, Instant, Locator};

/// Compares each origin's reports within one session and address family, since two origins may see
/// different addresses.
#[derive(Debug, Default)]
pub struct AddressMonitor {
    locators: SmallVec<[(SessionId, Locator); 2]>,
    changed_at: Option<Instant>,
}

impl AddressMonitor {
    /// Records that the origin `id` sees the viewer at `locator`.
    pub fn record_observation(&mut self, now: Instant, id: SessionId, locator: Locator) {
        let is_same_path = |other, known: Locator| other == id && known.is_same_family(locator);
        if self
            .locators
            .iter()
            .any(|&(other, known)| is_same_path(other, known) && known != locator)
        {
            self.changed_at.get_or_insert(now);
        }
        self.locators.retain(|&mut (other, known)| !is_same_path(other, known));
        self.locators.push((id, locator));
    }

    pub fn remove_origin(&mut self, id: SessionId) {
        self.locators.retain(|(other, _)| *other != id);
    }

    /// Once per change, returns the silence that shows a neighbour to be unreachable. By then, every
    /// parent and child that has followed the viewer has sent a packet.
    pub fn poll_max_silence(&mut self, now: Instant) -> Option<Duration> {
        let max_silence = HEARTBEAT_INTERVAL + Link::UPDATE_INTERVAL;
        self.changed_at.take_if(|time| now - *time >= max_silence).map(|time| now - time)
    }
}
