//! Tests the mapping and the filtering of a peer's NAT (RFC 4787).

use std::collections::VecDeque;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

use super::Locator;
use crate::{Duration, Instant};

/// The recent observers that vote on the mapping.
const OBSERVATION_COUNT: usize = 4;
/// A dial-back arrives within this time of its request. The first retry follows then.
const TEST_DURATION: Duration = Duration::from_secs(2);
/// The longest interval between tests. A result that two tests do not confirm expires.
const MAX_TEST_INTERVAL: Duration = Duration::from_secs(120);
/// A NAT's filter stays open for at most this long (RFC 4787, section 4.3, recommends 5 minutes).
const FILTER_LIFETIME: Duration = Duration::from_secs(300);
/// With this many contacts in one filter lifetime, every address counts as contacted.
const CONTACT_CAPACITY: usize = 8_192;

/// What a peer has learned about its NAT.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reachability {
    /// Accepts connections without hole punching.
    Open,
    /// Has one public address, and may need hole punching.
    #[default]
    Cone,
    /// Has another public port for each destination, so it reaches only open peers.
    Symmetric,
}

impl Reachability {
    /// Returns whether two such peers can open a session.
    pub fn can_reach(self, other: Self) -> bool {
        self == Self::Open || other == Self::Open || (self, other) == (Self::Cone, Self::Cone)
    }
}

/// Classifies the NAT of the UDP socket: by the ports that neighbours see, and by whether strangers
/// get through. Other transports show nothing about it.
#[derive(Debug, Default)]
pub struct ReachabilityTester {
    /// The results for IPv4 and for IPv6, whose paths have different NATs and filters.
    families: [FamilyResult; 2],
    /// Hashes of the addresses for which the filter may be open: of this lifetime and the last.
    contacts: [Vec<u32>; 2],
    contacts_started_at: Instant,
    tested_at: Instant,
    test_interval: Duration,
    /// The factor by which a busy origin has lengthened that interval.
    interval_factor: Option<f64>,
    /// The time by which an open result lasts longer, because the peer seldom has an origin to test it.
    lifetime_extension: Duration,
    failed_connection_count: u32,
    /// Whether a neighbour has seen this peer over a transport other than UDP.
    has_signalled_observer: bool,
    /// The result of a transport's own test, for a peer without a UDP socket.
    reported_result: Option<Reachability>,
}

#[derive(Debug, Default)]
struct FamilyResult {
    /// The keys of the newest observers, each with the address at which it saw this peer.
    observations: VecDeque<([u8; 32], SocketAddr)>,
    open_until: Instant,
}

impl ReachabilityTester {
    /// Returns the result for IPv4, which is the more restrictive one, or for IPv6 if no neighbour
    /// has seen this peer over IPv4.
    pub fn get_reachability(&self, now: Instant) -> Reachability {
        if let Some(reachability) = self.reported_result {
            return reachability;
        }
        let FamilyResult { observations, open_until } =
            &self.families[self.get_advertised_family()];
        // A symmetric NAT shows each neighbour another port, so one false report, which
        // leaves two equal observations, is not mistaken for one.
        let ports = || observations.iter().map(|(_, address)| address.port());
        let is_unique = |port| ports().filter(|&other| other == port).count() == 1;
        let is_symmetric = match observations.len() {
            // Without UDP, nothing would correct a wrong guess, which hides the peer from most others.
            0 if self.has_signalled_observer => false,
            // Until a second neighbour has voted, failed connections alternate the guess.
            0 | 1 => self.failed_connection_count % 4 >= 2,
            _ => ports().all(is_unique),
        };
        let is_open = *open_until > Instant::ZERO && now < *open_until + self.lifetime_extension;
        match (is_open, is_symmetric) {
            (true, _) => Reachability::Open,
            (false, true) => Reachability::Symmetric,
            (false, false) => Reachability::Cone,
        }
    }

    /// Records the address at which a new neighbour sees this peer. Only an origin's word shows
    /// that the public address has changed, which makes the results void.
    pub fn record_observation(&mut self, observer: [u8; 32], locator: Locator, is_origin: bool) {
        if locator.needs_signalling() {
            self.has_signalled_observer = true;
            return;
        }
        let address = locator.get_address();
        if get_family(address) < self.get_advertised_family() {
            self.test_interval = Duration::ZERO;
        }
        let FamilyResult { observations, open_until } = &mut self.families[get_family(address)];
        if observations.back().is_some_and(|(_, known)| known.ip() != address.ip()) {
            if !is_origin {
                return;
            }
            observations.clear();
            (*open_until, self.test_interval) = (Instant::ZERO, Duration::ZERO);
        }
        // A second session with one observer reuses the mapping, even behind a symmetric NAT.
        observations.retain(|(other, _)| *other != observer);
        if observations.len() == OBSERVATION_COUNT {
            observations.pop_front();
        }
        observations.push_back((observer, address));
    }

    /// Replaces this tester's result by that of a transport.
    pub fn set_reported_result(&mut self, reachability: Reachability) {
        self.reported_result = Some(reachability);
    }

    pub fn record_failed_connection(&mut self) {
        self.failed_connection_count = self.failed_connection_count.wrapping_add(1);
    }

    /// Records that this peer sends to `locator`, which opens a filter for it.
    pub fn record_contact(&mut self, now: Instant, locator: Locator) {
        if now - self.contacts_started_at > FILTER_LIFETIME {
            self.contacts = [Vec::new(), std::mem::take(&mut self.contacts[0])];
            self.contacts_started_at = now;
        }
        if self.contacts[0].len() < CONTACT_CAPACITY {
            self.contacts[0].push(hash_address(locator.get_address()));
        }
    }

    /// Lengthens the intervals between tests by `factor`, up to the longest one.
    pub fn set_interval_factor(&mut self, factor: f64) {
        self.interval_factor = Some(factor);
    }

    /// Keeps an open result for two more tests, if up to `gap` passes between them.
    pub fn allow_test_gap(&mut self, gap: Duration) {
        self.lifetime_extension = gap * 2;
    }

    /// Returns whether to ask for a dial-back now. The caller must then record each of its open
    /// sessions as a contact.
    pub fn poll_test(&mut self, now: Instant) -> bool {
        let interval = self.test_interval.scale_by(self.interval_factor.unwrap_or(1.0));
        let is_due = now >= self.tested_at + interval.min(MAX_TEST_INTERVAL);
        if is_due {
            self.tested_at = now;
            self.test_interval = (self.test_interval * 2).clamp(TEST_DURATION, MAX_TEST_INTERVAL);
        }
        is_due
    }

    /// Records a session that `locator` initiated.
    pub fn record_inbound_session(&mut self, now: Instant, locator: Locator) {
        if locator.needs_signalling() {
            return;
        }
        let address = locator.get_address();
        let hash = hash_address(address);
        let is_contacted =
            |contacts: &Vec<u32>| contacts.len() == CONTACT_CAPACITY || contacts.contains(&hash);
        if now - self.tested_at < TEST_DURATION && !self.contacts.iter().any(is_contacted) {
            self.families[get_family(address)].open_until = now + MAX_TEST_INTERVAL * 5 / 2;
            if get_family(address) <= self.get_advertised_family() {
                self.test_interval = MAX_TEST_INTERVAL;
            }
        }
        self.record_contact(now, locator);
    }

    fn get_advertised_family(&self) -> usize {
        self.families.iter().position(|family| !family.observations.is_empty()).unwrap_or(0)
    }
}

/// Returns 0 for IPv4 and 1 for IPv6.
fn get_family(address: SocketAddr) -> usize {
    address.ip().to_canonical().is_ipv6().into()
}

/// A collision only discards the evidence of one dial-back.
fn hash_address(address: SocketAddr) -> u32 {
    let mut hasher = DefaultHasher::new();
    // A filter may admit every port of a contacted host. Peers on loopback differ only by port.
    let ip = address.ip().to_canonical();
    (ip, ip.is_loopback().then_some(address.port())).hash(&mut hasher);
    hasher.finish() as u32
}
