//! The public listener's limits on connections and requests.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::IpAddr;
use std::num::NonZeroU32;
use std::str::FromStr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use governor::{DefaultDirectRateLimiter, DefaultKeyedRateLimiter, Quota};
use ipnet::IpNet;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tollbridge_proto::transport::get_client_network;

/// The connections of one browser. An address gets more only while it holds fewer than are free.
const MIN_CLIENT_CONNECTION_COUNT: usize = 6;
/// The requests per second that every client address gets.
pub(super) const CLIENT_REQUEST_RATE: NonZeroU32 = NonZeroU32::new(200).unwrap();
/// About 25 page loads at once.
const CLIENT_REQUEST_BURST: NonZeroU32 = NonZeroU32::new(1_000).unwrap();
/// The further requests per second for files and media, which all addresses share. A stadium or a
/// carrier's NAT has thousands of fans behind one address.
const SHARED_REQUEST_RATE: NonZeroU32 = NonZeroU32::new(10_000).unwrap();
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
    requests: DefaultKeyedRateLimiter<IpAddr>,
    shared_requests: DefaultDirectRateLimiter,
}

impl Admission {
    /// Spawns a task in the current runtime that forgets idle clients.
    pub fn start(max_connection_count: usize, proxies: Vec<ProxyNetwork>) -> Arc<Self> {
        let quota = Quota::per_second(CLIENT_REQUEST_RATE).allow_burst(CLIENT_REQUEST_BURST);
        let admission = Arc::new(Self {
            proxies,
            connections: SlotPool::new(max_connection_count),
            requests: DefaultKeyedRateLimiter::keyed(quota),
            shared_requests: DefaultDirectRateLimiter::direct(Quota::per_second(
                SHARED_REQUEST_RATE,
            )),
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

    /// Admits a request within the rate of its client, or with `may_share` within the shared rate.
    pub fn admit_request(&self, ip: IpAddr, may_share: bool) -> bool {
        self.get_client_key(ip).is_none_or(|key| self.requests.check_key(&key).is_ok())
            || (may_share && self.shared_requests.check().is_ok())
    }
}

/// A limit in total, of which a client holds no more than is free. One client can thus take half of
/// the pool, and `n` clients leave `1 / (n + 1)` of it.
#[derive(Debug)]
pub(super) struct SlotPool {
    free_slots: Arc<Semaphore>,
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
    pub fn new(total_limit: usize) -> Arc<Self> {
        let free_slots = Arc::new(Semaphore::new(total_limit));
        Arc::new(Self { free_slots, client_counts: Mutex::default() })
    }

    pub fn take_slot(self: &Arc<Self>, client_key: Option<IpAddr>) -> Option<Slot> {
        let permit = self.free_slots.clone().try_acquire_owned().ok()?;
        if let Some(key) = client_key {
            let mut counts = self.lock_counts();
            let count = counts.entry(key).or_default();
            let free_count = self.free_slots.available_permits();
            if *count >= free_count.max(MIN_CLIENT_CONNECTION_COUNT) {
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
        let pool = SlotPool::new(7);
        let [first, second] = ["192.0.2.1", "192.0.2.2"].map(|text| Some(parse_ip(text)));
        let keys = [[first; 7].as_slice(), &[second, second, None]].concat();
        let slots: Vec<_> = keys.into_iter().map(|key| pool.take_slot(key)).collect();
        let is_admitted: Vec<_> = slots.iter().map(Option::is_some).collect();
        assert_eq!(is_admitted, [[true; 6].as_slice(), &[false, true, false, false]].concat());
        drop(slots);
        assert!(pool.lock_counts().is_empty());
        assert!(pool.take_slot(first).is_some());
    }

    #[test]
    fn one_address_takes_half_of_the_pool_and_forty_leave_room_for_another() {
        let pool = SlotPool::new(8_192);
        let take_slot = |host: u8| pool.take_slot(Some(IpAddr::from([192, 0, 2, host])));
        let slots: Vec<_> = std::iter::from_fn(|| take_slot(0)).collect();
        assert_eq!(slots.len(), 4_096);
        drop(slots);
        let _slots: Vec<_> = (0..8_192).flat_map(|_| (0..40).filter_map(take_slot)).collect();
        let slots: Vec<_> = std::iter::from_fn(|| take_slot(40)).collect();
        assert!(slots.len() >= 90, "{}", slots.len());
    }

    #[tokio::test]
    async fn address_that_exhausts_the_shared_rate_leaves_another_its_own() {
        let admission = Admission::start(1, Vec::new());
        let count_admitted = |text| {
            (0..100_000).take_while(|_| admission.admit_request(parse_ip(text), true)).count()
        };
        assert!((11_000..100_000).contains(&count_admitted("192.0.2.1")));
        assert!(count_admitted("192.0.2.2") >= 1_000);
    }

    #[tokio::test]
    async fn request_rate_is_limited_per_ipv6_network_and_not_for_a_proxy() {
        let admission = Admission::start(1, vec!["192.0.2.0/24".parse().unwrap()]);
        let count_admitted = |format_ip: &dyn Fn(u16) -> String| {
            (0..5_000)
                .take_while(|&i| admission.admit_request(parse_ip(&format_ip(i)), false))
                .count()
        };
        assert!((1_000..5_000).contains(&count_admitted(&|i| format!("2001:db8::{i:x}"))));
        assert!(admission.admit_request(parse_ip("2001:db8:0:1::1"), false));
        assert_eq!(count_admitted(&|_| "192.0.2.9".into()), 5_000);
    }
}
