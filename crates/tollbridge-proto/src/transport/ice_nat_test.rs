//! Classifies a browser's NAT from what the WebRTC API shows.

use std::collections::VecDeque;
use std::net::{IpAddr, SocketAddr};

use super::Reachability;
use crate::{Duration, Instant};

/// The gatherings whose first mapped address is kept. It exceeds those that run at one time.
const GATHERING_COUNT: usize = 16;
/// A mapping counts as symmetric until gatherings have not confirmed that for this long.
const SYMMETRIC_LIFETIME: Duration = Duration::from_secs(60);
/// The interval between filter tests doubles from the first value to the second.
const MIN_FILTER_INTERVAL: Duration = Duration::from_secs(1);
const MAX_FILTER_INTERVAL: Duration = Duration::from_secs(120);

/// Tests the IPv4 mapping and filter (RFC 4787) of a peer that has ICE in place of a UDP socket.
///
/// The mapping is symmetric if two STUN servers see one socket at different ports. The filter is
/// open if a connectivity check arrives at a new socket that has not sent to its source.
#[derive(Debug, Default)]
pub struct IceNatTest {
    /// The newest gatherings, each with its first mapped address.
    mappings: VecDeque<(u64, SocketAddr)>,
    /// When a gathering last showed two ports.
    symmetric_at: Option<Instant>,
    is_open: bool,
    filter_test_at: Instant,
    filter_interval: Duration,
}

impl IceNatTest {
    /// The time for which a filter test withholds the remote candidates.
    pub const FILTER_TEST_DURATION: Duration = Duration::from_millis(300);

    /// Returns the result, which is [`Reachability::Cone`] without evidence for another.
    pub fn get_reachability(&self) -> Reachability {
        match (self.symmetric_at, self.is_open) {
            (Some(_), _) => Reachability::Symmetric,
            (None, true) => Reachability::Open,
            (None, false) => Reachability::Cone,
        }
    }

    /// Records a server-reflexive candidate of the socket that `gathering_id` names. A new public
    /// address voids the results.
    pub fn record_mapped_address(&mut self, now: Instant, gathering_id: u64, address: SocketAddr) {
        if !address.is_ipv4() {
            return;
        }
        if let Some((_, first)) = self.mappings.iter().find(|(id, _)| *id == gathering_id) {
            if first.ip() == address.ip() && first.port() != address.port() {
                self.symmetric_at = Some(now);
            }
            return;
        }
        if self.get_public_ip() != Some(address.ip()) {
            *self = Self::default();
        }
        self.symmetric_at.take_if(|time| now - *time > SYMMETRIC_LIFETIME);
        if self.mappings.len() == GATHERING_COUNT {
            self.mappings.pop_front();
        }
        self.mappings.push_back((gathering_id, address));
    }

    /// Returns whether a new connection to the viewer at `remote_ip` withholds the remote candidates
    /// from ICE for [`Self::FILTER_TEST_DURATION`]. A viewer behind the same NAT passes no filter.
    pub fn poll_filter_test(&mut self, now: Instant, remote_ip: IpAddr) -> bool {
        let is_due = now >= self.filter_test_at
            && self.get_reachability() == Reachability::Cone
            && remote_ip.is_ipv4()
            && self.get_public_ip().is_some_and(|ip| ip != remote_ip);
        if is_due {
            self.filter_interval =
                (self.filter_interval * 2).clamp(MIN_FILTER_INTERVAL, MAX_FILTER_INTERVAL);
            self.filter_test_at = now + self.filter_interval;
        }
        is_due
    }

    /// Records that a check has arrived at a connection that withholds the remote candidates.
    pub fn record_unsolicited_check(&mut self) {
        self.is_open = true;
    }

    fn get_public_ip(&self) -> Option<IpAddr> {
        self.mappings.back().map(|(_, address)| address.ip())
    }
}
