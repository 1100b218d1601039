//! The relay servers that `add_relays` events start.

use std::ops::Range;

use super::{EventKind, Scenario};
use crate::LinkId;

/// The relay servers of one scenario, at most.
pub(super) const MAX_RELAY_COUNT: u32 = 1_000;

impl Scenario {
    /// Returns the numbers of the relay servers' links, which follow those of the joining viewers.
    pub fn get_relay_links(&self) -> Range<u32> {
        let first_link = self.origins.count + self.viewers;
        let counts = self.events.iter().map(|event| match event.kind {
            EventKind::AddRelays { count, .. } => count,
            _ => 0,
        });
        first_link..counts.fold(first_link, u32::saturating_add)
    }

    /// Returns the link, the start in seconds and the uplink in kbit/s of each relay server.
    pub(crate) fn iter_relays(&self) -> impl Iterator<Item = (LinkId, f64, f64)> {
        let relays = self.events.iter().flat_map(|event| match event.kind {
            EventKind::AddRelays { count, uplink_kbps } => {
                let uplink_kbps = uplink_kbps.unwrap_or(self.origins.uplink_kbps);
                std::iter::repeat_n((event.at_s, uplink_kbps), count as usize)
            }
            _ => std::iter::repeat_n((0.0, 0.0), 0),
        });
        (self.get_relay_links().zip(relays)).map(|(link, (at_s, kbps))| (LinkId(link), at_s, kbps))
    }
}
