//! Gives a browser's [`IceNatTest`] what the WebRTC API shows, without the scenario's truth.

use std::net::{Ipv4Addr, SocketAddrV4};

use rustc_hash::FxHashMap;
use tollbridge_netem::MAPPING_TIMEOUT;
use tollbridge_proto::transport::IceNatTest;
use tollbridge_proto::{Duration, Instant};

/// The page replaces its spare connections this often, and each new one gathers its candidates.
const GATHERING_INTERVAL: Duration = Duration::from_secs(25);

#[derive(Default)]
pub struct NatTest {
    pub classifier: IceNatTest,
    gathering_at: Instant,
    /// When each former neighbour was last sent a packet. The model has one port, whose filter may
    /// still be open for them, where a real connection has a new one.
    contacts: FxHashMap<Ipv4Addr, Instant>,
}

impl NatTest {
    /// Returns whether a spare connection sends its STUN requests now.
    pub fn poll_gathering(&mut self, now: Instant) -> bool {
        let is_due = now >= self.gathering_at;
        if is_due {
            self.gathering_at = now + GATHERING_INTERVAL;
            self.contacts.retain(|_, sent_at| now - *sent_at < MAPPING_TIMEOUT);
        }
        is_due
    }

    /// Records that a dial has taken a spare connection, which the page replaces at once.
    pub fn record_dial(&mut self, now: Instant) {
        self.gathering_at = now;
    }

    /// Records that the browser has sent to `address` until `now`.
    pub fn record_contact(&mut self, now: Instant, address: SocketAddrV4) {
        self.contacts.insert(*address.ip(), now);
    }

    /// Returns whether a new connection to `address` withholds its remote candidate.
    pub fn poll_filter_test(&mut self, now: Instant, address: SocketAddrV4) -> bool {
        self.contacts.get(address.ip()).is_none_or(|sent_at| now - *sent_at >= MAPPING_TIMEOUT)
            && self.classifier.poll_filter_test(now, (*address.ip()).into())
    }
}
