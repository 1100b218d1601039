//! Which host runs which link.

use serde::{Deserialize, Serialize};

use crate::{LinkId, Scenario};

/// Assigns links to hosts in turn. The last hosts may be reserved for the origins and relay servers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    host_count: u32,
    origin_host_count: u32,
    origin_count: u32,
    /// The first link of a relay server, and the one after the last.
    relay_links: (u32, u32),
    first_spare_number: u32,
}

impl Placement {
    /// Places `scenario` on `host_count` hosts, of which the last `origin_host_count` run all
    /// origins and no viewer. It must be less than `host_count`; at 0, origins share viewers'
    /// hosts.
    pub fn new(scenario: &Scenario, host_count: u32, origin_host_count: u32) -> Self {
        assert!(origin_host_count < host_count, "no host is left for viewers");
        let origin_count = scenario.origins.count;
        let std::ops::Range { start, end } = scenario.get_relay_links();
        let first_spare_number = end.next_multiple_of(host_count);
        Self {
            host_count,
            origin_host_count,
            origin_count,
            relay_links: (start, end),
            first_spare_number,
        }
    }

    /// Returns the number of hosts that run viewers. They have the lowest indices.
    pub fn get_viewer_host_count(&self) -> u32 {
        self.host_count - self.origin_host_count
    }

    /// Returns the index of the host that runs `link`. The publishers run on the last host.
    pub fn get_host_index(&self, link: LinkId) -> u32 {
        self.locate_link(link).0
    }

    /// Returns a small number that no other link on the same host has; 0 for the publisher.
    pub fn get_local_index(&self, link: LinkId) -> u32 {
        self.locate_link(link).1
    }

    /// Returns the first number for replacements and restarts, a multiple of the host count. From
    /// it on, each host takes the numbers of its own residue class.
    pub(crate) fn get_first_spare_number(&self) -> u32 {
        self.first_spare_number
    }

    fn locate_link(&self, link: LinkId) -> (u32, u32) {
        let (number, viewer_host_count) = (link.0, self.get_viewer_host_count());
        let offset = LinkId::PUBLISHER_COUNT;
        let server_index = match (self.relay_links.0..self.relay_links.1).contains(&number) {
            true => Some(self.origin_count + number - self.relay_links.0),
            false => Some(number).filter(|&number| number < self.origin_count),
        };
        if let Some(index) = link.get_publisher_index() {
            (self.host_count - 1, index)
        } else if let Some(index) = server_index.filter(|_| self.origin_host_count > 0) {
            let count = self.origin_host_count;
            (viewer_host_count + index % count, offset + index / count)
        } else if let Some(spare_index) = number.checked_sub(self.first_spare_number) {
            let used_count = self.first_spare_number.div_ceil(viewer_host_count);
            (number % self.host_count, offset + used_count + spare_index / self.host_count)
        } else {
            (number % viewer_host_count, offset + number / viewer_host_count)
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use tollbridge_proto::Instant;

    use super::*;
    use crate::{ActionKind, Driver, Host};

    #[test]
    fn origin_hosts_run_only_origins_and_no_peer_or_port_is_used_twice() {
        let text = include_str!("../../../scenarios/relay-loss.toml");
        let mut scenario = Scenario::parse_text(text).unwrap();
        scenario.rescale_viewers(500).unwrap();
        let (host_count, origin_host_count) = (7, 3);
        let placement = Placement::new(&scenario, host_count, origin_host_count);
        let (mut peers, mut links) =
            (BTreeSet::new(), BTreeSet::from([LinkId::PUBLISHER, LinkId::STANDBY]));
        for index in 0..host_count {
            let host = Host { index, count: host_count };
            let mut driver = Driver::with_origin_hosts(&scenario, host, origin_host_count);
            let actions = driver.advance_to(Instant::NEVER, |_, _| 0).unwrap();
            for action in actions.iter().filter(|action| action.kind == ActionKind::Start) {
                assert_eq!(placement.get_host_index(action.state.link), index);
                assert_eq!(action.state.link.0 < scenario.origins.count, index >= 4);
                assert!(peers.insert(action.state.peer));
                links.insert(action.state.link);
            }
        }
        assert!(links.len() > 512, "churn adds links");
        let locations: BTreeSet<_> =
            links.iter().map(|&link| placement.locate_link(link)).collect();
        assert_eq!(locations.len(), links.len());
    }
}
