//! Learns the type of a peer's NAT from its ordinary sessions.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use crate::wire::{PeerTag, Reachability};

/// Number of recent observations that vote on the mapping.
const OBSERVATION_COUNT: usize = 4;
/// Number of recently contacted hosts that are remembered.
const CONTACTED_COUNT: usize = 64;
/// Unsolicited sessions that show an open peer. One could follow a forgotten contact.
const OPEN_EVIDENCE_COUNT: u8 = 2;
/// Failed connections after which a peer with one observation assumes a symmetric NAT.
const SYMMETRIC_EVIDENCE_COUNT: u8 = 2;

/// Classifies a NAT by its mapping and filtering behaviour (RFC 4787).
#[derive(Debug, Default)]
pub struct NatDetector {
    /// The newest observers, each with the address at which it saw this peer.
    observations: VecDeque<(PeerTag, SocketAddr)>,
    contacted: VecDeque<IpAddr>,
    unsolicited_count: u8,
    failed_connection_count: u8,
}

impl NatDetector {
    pub fn get_reachability(&self) -> Reachability {
        // A symmetric NAT shows each neighbour another port, so one false report, which
        // leaves two equal observations, is not mistaken for one.
        let ports = || self.iter_observed_ports();
        let is_unique = |port| ports().filter(|&other| other == port).count() == 1;
        // Until a second neighbour has voted, failed connections are the only evidence.
        let is_symmetric = match ports().count() {
            0 | 1 => self.failed_connection_count >= SYMMETRIC_EVIDENCE_COUNT,
            _ => ports().all(is_unique),
        };
        if is_symmetric {
            Reachability::Symmetric
        } else if self.unsolicited_count >= OPEN_EVIDENCE_COUNT {
            Reachability::Open
        } else {
            Reachability::Cone
        }
    }

    /// Returns the ports that neighbours have seen since the public IP address last changed.
    fn iter_observed_ports(&self) -> impl Iterator<Item = u16> {
        let newest_ip = self.observations.back().map(|(_, address)| address.ip());
        let addresses = self.observations.iter().map(|(_, address)| address);
        addresses.filter(move |address| Some(address.ip()) == newest_ip).map(SocketAddr::port)
    }

    /// Records the address at which a new neighbour sees this peer.
    pub fn record_observation(&mut self, observer: PeerTag, address: SocketAddr) {
        // A second session with one observer reuses the mapping, even behind a symmetric NAT.
        self.observations.retain(|(other, _)| *other != observer);
        push_bounded(&mut self.observations, (observer, address), OBSERVATION_COUNT);
    }

    /// Records a connection that timed out. Returns whether another observation is needed.
    pub fn record_failed_connection(&mut self) -> bool {
        let needs_observation = self.iter_observed_ports().count() < 2;
        self.failed_connection_count =
            if needs_observation { self.failed_connection_count.saturating_add(1) } else { 0 };
        needs_observation
    }

    /// Records that this peer sent to `address` first, which opens a filter for it.
    pub fn record_contact(&mut self, address: SocketAddr) {
        push_bounded(&mut self.contacted, address.ip(), CONTACTED_COUNT);
    }

    /// Records a session that `address` initiated.
    pub fn record_inbound_session(&mut self, address: SocketAddr) {
        if !self.contacted.contains(&address.ip()) {
            self.unsolicited_count = self.unsolicited_count.saturating_add(1);
        }
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, capacity: usize) {
    if queue.len() == capacity {
        queue.pop_front();
    }
    queue.push_back(value);
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::session::PublicKey;

    fn classify_observations(addresses: &[&str]) -> Reachability {
        let mut detector = NatDetector::default();
        for (index, address) in (0..).zip(addresses) {
            detector.record_observation((&PublicKey([index; 32])).into(), address.parse().unwrap());
        }
        detector.get_reachability()
    }

    #[test]
    fn a_port_per_neighbour_is_symmetric() {
        let addresses = ["192.0.2.1:2000", "192.0.2.1:2001"];
        assert_eq!(classify_observations(&addresses), Reachability::Symmetric);
    }

    #[test]
    fn one_false_observation_is_outvoted() {
        let addresses = ["192.0.2.1:2000", "192.0.2.1:2000", "192.0.2.1:2001"];
        assert_eq!(classify_observations(&addresses), Reachability::Cone);
    }

    #[test]
    fn only_unsolicited_sessions_show_an_open_peer() {
        let mut detector = NatDetector::default();
        detector.record_observation(PeerTag::default(), "192.0.2.1:2000".parse().unwrap());
        let punched = "198.51.100.1:2000".parse().unwrap();
        detector.record_contact(punched);
        for _ in 0..3 {
            detector.record_inbound_session(punched);
        }
        assert_eq!(detector.get_reachability(), Reachability::Cone);
        for address in ["198.51.100.2:2000", "198.51.100.3:2000"] {
            detector.record_inbound_session(address.parse().unwrap());
        }
        assert_eq!(detector.get_reachability(), Reachability::Open);
    }
}
