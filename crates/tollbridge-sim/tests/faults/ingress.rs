//! Impairments in front of a peer that no scenario describes: a policer, a downlink that several
//! viewers share, and a lasting change of a route's delay.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use tollbridge_netem::LinkId;
use tollbridge_proto::{Bitrate, Duration, Instant, Locator};

use crate::logged_peer::get_link;

/// A token bucket in front of a drop-tail queue.
#[derive(Debug)]
pub struct Shaper {
    rate: Bitrate,
    burst_bytes: u64,
    max_delay: Duration,
    /// The uptime at which the bucket is full again.
    full_at: Duration,
}

impl Shaper {
    /// With a `max_delay` of zero, it is a policer. Peers that share it must have started together.
    pub fn new(rate: Bitrate, burst_bytes: u64, max_delay: Duration) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { rate, burst_bytes, max_delay, full_at: Duration::ZERO }))
    }

    /// Returns the delay of a packet of `wire_bytes`, unless it is dropped.
    fn enqueue_packet(&mut self, uptime: Duration, wire_bytes: u64) -> Option<Duration> {
        let full_at = self.full_at.max(uptime) + self.rate.get_transfer_time(wire_bytes);
        let delay = full_at - uptime - self.rate.get_transfer_time(self.burst_bytes);
        (delay <= self.max_delay).then(|| {
            self.full_at = full_at;
            delay
        })
    }
}

/// Drops and delays the datagrams that a peer's access link has delivered.
#[derive(Debug, Default)]
pub struct Ingress {
    pub shaper: Option<Arc<Mutex<Shaper>>>,
    /// The extra one-way delay, by source.
    pub route_delays: BTreeMap<LinkId, Duration>,
    /// The datagrams by their release time and their order of arrival.
    datagrams: BTreeMap<(Instant, u64), (Locator, Vec<u8>)>,
    datagram_count: u64,
}

impl Ingress {
    pub fn push_datagram(
        &mut self,
        now: Instant,
        uptime: Duration,
        source: Locator,
        datagram: &[u8],
        wire_bytes: usize,
    ) {
        let queue_delay = self.shaper.as_ref().map_or(Some(Duration::ZERO), |shaper| {
            shaper.lock().unwrap().enqueue_packet(uptime, wire_bytes as u64)
        });
        let Some(queue_delay) = queue_delay else { return };
        let route_delay = self.route_delays.get(&get_link(source.get_address())).copied();
        let release_at = now + queue_delay + route_delay.unwrap_or_default();
        self.datagram_count += 1;
        self.datagrams.insert((release_at, self.datagram_count), (source, datagram.to_vec()));
    }

    pub fn poll_datagram(&mut self, now: Instant) -> Option<(Locator, Vec<u8>)> {
        self.datagrams
            .first_entry()
            .filter(|entry| entry.key().0 <= now)
            .map(|entry| entry.remove())
    }

    pub fn poll_timeout(&self) -> Instant {
        self.datagrams.keys().next().map_or(Instant::NEVER, |&(release_at, _)| release_at)
    }
}
