//! Which local address each remote peer sends to.
//!
//! On a socket that is bound to all addresses, the kernel picks a datagram's source by its route.
//! A firewall or NAT in front of the peer drops a reply from any address but the one it sent to.

use std::net::{IpAddr, SocketAddr};

use foldhash::HashMap;
use tollbridge_proto::session::SessionLimits;
use tollbridge_proto::{Duration, Instant};

/// Entries in one generation: enough for all sessions of an origin.
const GENERATION_CAPACITY: usize = SessionLimits::ORIGIN.capacity;

/// A cache of two generations. An entry lasts until two generations have begun after its last
/// update. A generation ends when it is full or `generation_duration` old.
#[derive(Debug)]
pub(super) struct ReplyAddresses {
    current: HashMap<SocketAddr, IpAddr>,
    previous: HashMap<SocketAddr, IpAddr>,
    generation_duration: Duration,
    generation_end: Instant,
    generation_capacity: usize,
}

impl ReplyAddresses {
    pub fn new(generation_duration: Duration) -> Self {
        let (current, previous) = Default::default();
        let (generation_end, generation_capacity) = (Instant::ZERO, GENERATION_CAPACITY);
        Self { current, previous, generation_duration, generation_end, generation_capacity }
    }

    /// Returns an empty cache for one in `part_count` of the peers.
    pub fn create_part(&self, part_count: usize) -> Self {
        let generation_capacity = self.generation_capacity / part_count;
        Self { generation_capacity, ..Self::new(self.generation_duration) }
    }

    pub fn record_arrival(&mut self, now: Instant, remote: SocketAddr, local_ip: IpAddr) {
        self.expire_entries(now);
        if self.current.len() >= self.generation_capacity {
            self.start_generation(now);
        }
        self.current.insert(remote, local_ip);
    }

    pub fn get_local_ip(&mut self, now: Instant, remote: SocketAddr) -> Option<IpAddr> {
        self.expire_entries(now);
        self.current.get(&remote).or_else(|| self.previous.get(&remote)).copied()
    }

    pub fn remove_entry(&mut self, remote: SocketAddr) {
        self.current.remove(&remote);
        self.previous.remove(&remote);
    }

    fn expire_entries(&mut self, now: Instant) {
        if now >= self.generation_end + self.generation_duration {
            self.current.clear();
        }
        if now >= self.generation_end {
            self.start_generation(now);
        }
    }

    fn start_generation(&mut self, now: Instant) {
        self.previous = std::mem::take(&mut self.current);
        self.generation_end = now + self.generation_duration;
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv6Addr;

    use super::*;

    const DURATION: Duration = Duration::from_secs(1);
    const REMOTE: SocketAddr = SocketAddr::new(IpAddr::V6(Ipv6Addr::LOCALHOST), 1);

    #[test]
    fn latest_arrival_applies_until_it_expires() {
        let mut addresses = ReplyAddresses::new(DURATION);
        let start = Instant::ZERO + DURATION * 10;
        addresses.record_arrival(start, REMOTE, build_ip(1));
        addresses.record_arrival(start + DURATION, REMOTE, build_ip(2));
        assert_eq!(addresses.get_local_ip(start + DURATION, REMOTE), Some(build_ip(2)));
        assert_eq!(addresses.get_local_ip(start + DURATION * 2, REMOTE), Some(build_ip(2)));
        assert_eq!(addresses.get_local_ip(start + DURATION * 3, REMOTE), None);
        addresses.record_arrival(start + DURATION * 3, REMOTE, build_ip(3));
        assert_eq!(addresses.get_local_ip(start + DURATION * 9, REMOTE), None);
    }

    #[test]
    fn many_sources_take_bounded_memory_and_evict_no_active_peer() {
        let mut addresses = ReplyAddresses::new(DURATION);
        for index in 0..5 * GENERATION_CAPACITY {
            if index % (GENERATION_CAPACITY / 2) == 0 {
                addresses.record_arrival(Instant::ZERO, REMOTE, build_ip(1));
            }
            addresses.record_arrival(Instant::ZERO, (build_ip(index), 2).into(), build_ip(2));
            assert_eq!(addresses.get_local_ip(Instant::ZERO, REMOTE), Some(build_ip(1)));
            assert!(addresses.current.len() + addresses.previous.len() <= 2 * GENERATION_CAPACITY);
        }
    }

    fn build_ip(index: usize) -> IpAddr {
        Ipv6Addr::from_bits(index as u128).into()
    }
}
