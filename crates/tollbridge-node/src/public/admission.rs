//! The public listener's limits on connections and requests.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use governor::{DefaultKeyedRateLimiter, Quota};
use ipnet::IpNet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollbridge_proto::transport::get_client_network;

/// A carrier's NAT puts dozens of fans behind one address, and a browser opens six connections.
pub(super) const MAX_CLIENT_CONNECTION_COUNT: usize = 256;
/// The requests per second of one client address.
pub(super) const CLIENT_REQUEST_RATE: NonZeroU32 = NonZeroU32::new(200).unwrap();
/// About 25 page loads at once.
const CLIENT_REQUEST_BURST: NonZeroU32 = NonZeroU32::new(1_000).unwrap();
const CLEANUP_INTERVAL: Duration = Duration::from_secs(5);

/// The addresses of a reverse proxy or a CDN: one IP address, or a network in CIDR notation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProxyNetwork(IpNet);

impl FromStr for ProxyNetwork {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text.parse().or_else(|_| text.parse::<IpAddr>().map(IpNet::from)).map(Self))
            .map_err(|_| "expected an IP address or a network, such as 192.0.2.0/24")
    }
}

pub(super) struct Admission {
    proxies: Vec<ProxyNetwork>,
    connections: Arc<SlotPool>,
    /// Counts them by the forwarded address too, which a connection does not have yet.
    websockets: Arc<SlotPool>,
    requests: DefaultKeyedRateLimiter<IpAddr>,
}

impl Admission {
    /// Spawns a task in the current runtime that forgets idle clients.
    pub fn start(max_connection_count: usize, proxies: Vec<ProxyNetwork>) -> Arc<Self> {
        let quota = Quota::per_second(CLIENT_REQUEST_RATE).allow_burst(CLIENT_REQUEST_BURST);
        let admission = Arc::new(Self {
            proxies,
            connections: SlotPool::new(max_connection_count, MAX_CLIENT_CONNECTION_COUNT),
            websockets: SlotPool::new(max_connection_count, MAX_CLIENT_CONNECTION_COUNT),
            requests: DefaultKeyedRateLimiter::keyed(quota),
        });
        let shared = admission.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(CLEANUP_INTERVAL).await;
                shared.requests.retain_recent();
            }
        });
        admission
    }

    pub fn is_proxy(&self, ip: IpAddr) -> bool {
        ip.is_loopback() || self.proxies.iter().any(|network| network.0.contains(&ip))
    }

    /// Returns what the limits per client count `ip` under: IPv6 by its /64, and a proxy not at all.
    pub fn get_client_key(&self, ip: IpAddr) -> Option<IpAddr> {
        (!self.is_proxy(ip)).then(|| get_client_network(ip))
    }

    pub fn admit_connection(&self, ip: IpAddr) -> Option<Slot> {
        self.connections.take_slot(self.get_client_key(ip))
    }

    pub fn admit_websocket(&self, ip: IpAddr) -> Option<Slot> {
        self.websockets.take_slot(self.get_client_key(ip))
    }

    pub fn admit_request(&self, ip: IpAddr) -> bool {
        self.get_client_key(ip).is_none_or(|key| self.requests.check_key(&key).is_ok())
    }
}

/// A limit in total and per client.
#[derive(Debug)]
pub(super) struct SlotPool {
    free_slots: Arc<Semaphore>,
    client_limit: usize,
    client_counts: Mutex<HashMap<IpAddr, usize>>,
}

/// Returns to its pool when it is dropped.
#[derive(Debug)]
pub(super) struct Slot {
    pool: Arc<SlotPool>,
    client_key: Option<IpAddr>,
    _permit: OwnedSemaphorePermit,
}

impl SlotPool {
    pub fn new(total_limit: usize, client_limit: usize) -> Arc<Self> {
        let free_slots = Arc::new(Semaphore::new(total_limit));
        Arc::new(Self { free_slots, client_limit, client_counts: Mutex::default() })
    }

    pub fn take_slot(self: &Arc<Self>, client_key: Option<IpAddr>) -> Option<Slot> {
        let permit = self.free_slots.clone().try_acquire_owned().ok()?;
        if let Some(key) = client_key {
            let mut counts = self.lock_counts();
            let count = counts.entry(key).or_default();
            if *count >= self.client_limit {
                return None;
            }
            *count += 1;
        }
        Some(Slot { pool: self.clone(), client_key, _permit: permit })
    }

    fn lock_counts(&self) -> MutexGuard<'_, HashMap<IpAddr, usize>> {
        self.client_counts.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        if let Some(key) = self.client_key
            && let Entry::Occupied(mut count) = self.pool.lock_counts().entry(key)
        {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn pool_limits_each_client_and_the_total_until_slots_are_dropped() {
        let pool = SlotPool::new(3, 2);
        let [first, second] = ["192.0.2.1", "192.0.2.2"].map(|text| Some(parse_ip(text)));
        let slots = [first, first, first, second, second, None].map(|key| pool.take_slot(key));
        assert_eq!(slots.each_ref().map(Option::is_some), [true, true, false, true, false, false]);
        drop(slots);
        assert!(pool.lock_counts().is_empty());
        assert!(pool.take_slot(first).is_some());
    }

    #[tokio::test]
    async fn request_rate_is_limited_per_ipv6_network_and_not_for_a_proxy() {
        let admission = Admission::start(1, vec!["192.0.2.0/24".parse().unwrap()]);
        let count_admitted = |format_ip: &dyn Fn(u16) -> String| {
            (0..5_000).take_while(|&i| admission.admit_request(parse_ip(&format_ip(i)))).count()
        };
        assert!((1_000..5_000).contains(&count_admitted(&|i| format!("2001:db8::{i:x}"))));
        assert!(admission.admit_request(parse_ip("2001:db8:0:1::1")));
        assert_eq!(count_admitted(&|_| "192.0.2.9".into()), 5_000);
    }
}
