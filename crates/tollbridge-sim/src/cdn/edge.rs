//! What the CDN answers.

use std::collections::VecDeque;

use parking_lot::RwLock;
use tollbridge_netem::RunClock;
use tollbridge_netem::scenario::{Cdn, CdnFault, CdnFaultMode};
use tollbridge_proto::http::{
    Catalog, HttpFailure, Lookup, ResourceName, SegmentRange, count_wire_bytes,
};
use tollbridge_proto::stream::get_chunk_at;
use tollbridge_proto::{Duration, Instant, Peer};

use crate::SimulatedSuite;
use crate::engine::Clock;

/// The edge copies an origin's catalog at the multiples of this time, when no node runs.
pub const SNAPSHOT_INTERVAL: Duration = Duration::from_millis(100);
/// A request that no cache can answer also travels to an origin and back.
const ORIGIN_ROUND_TRIP: Duration = Duration::from_millis(30);
/// The time for which the cache keeps a mutable resource.
const CACHE_DURATION: Duration = Duration::from_secs(1);

struct Snapshot {
    time: Instant,
    /// The clock of the origin, on which the catalog counts.
    clock: Clock,
    catalog: Catalog<SimulatedSuite>,
}

/// A response as the edge starts to send it.
pub struct Response {
    pub result: Result<Vec<u8>, HttpFailure>,
    /// The size of the body, with its elided payload.
    pub body_bytes: usize,
    pub delay: Duration,
}

pub struct Edge {
    faults: Vec<CdnFault>,
    run_clock: RunClock,
    /// The oldest first.
    snapshots: RwLock<VecDeque<Snapshot>>,
}

impl Edge {
    pub fn new(cdn: &Cdn, run_clock: RunClock) -> Self {
        Self { faults: cdn.faults.clone(), run_clock, snapshots: RwLock::default() }
    }

    /// Copies the catalog of `origin`, whose clock is `clock`.
    pub fn take_snapshot(&self, time: Instant, origin: &Peer<SimulatedSuite>, clock: Clock) {
        let Some(mut catalog) = origin.create_catalog() else { return };
        origin.update_catalog(clock.convert_to_local(time), &mut catalog);
        let mut snapshots = self.snapshots.write();
        let max_age = Duration::from_secs_f64(Cdn::MAX_FAULT_DELAY_MS / 1e3) + CACHE_DURATION;
        snapshots.retain(|snapshot| time - snapshot.time <= max_age);
        snapshots.push_back(Snapshot { time, clock, catalog });
    }

    /// Returns the fault that hits a request which arrives at `now`.
    pub fn draw_fault(&self, now: Instant, random: &mut fastrand::Rng) -> Option<CdnFault> {
        let time_s = self.run_clock.convert_to_seconds(now);
        self.faults.iter().copied().find(|fault| {
            (fault.at_s..fault.at_s + fault.duration_s).contains(&time_s)
                && random.f64() < fault.share
        })
    }

    /// Returns the response to `name` under `fault`, or when to ask again.
    pub fn answer_request(
        &self,
        now: Instant,
        name: ResourceName,
        fault: Option<CdnFault>,
        random: &mut fastrand::Rng,
    ) -> Result<Response, Instant> {
        let mode = fault.map(|fault| fault.mode);
        let fault_delay = Duration::from_secs_f64(fault.map_or(0.0, |fault| fault.delay_ms) / 1e3);
        let (time, name) = match mode {
            Some(CdnFaultMode::Stale) => (now - fault_delay, find_earlier_name(name, fault_delay)),
            _ => (now, name),
        };
        let mut result = match (mode, self.look_up(time, &name)) {
            (Some(CdnFaultMode::Silent), _) => return Err(Instant::NEVER),
            (Some(CdnFaultMode::Error), _) | (_, None) => Err(HttpFailure::Failed),
            (_, Some(Lookup::Ready(body))) => Ok(body),
            (_, Some(Lookup::Absent)) => Err(HttpFailure::NotFound),
            (_, Some(Lookup::Pending { until })) => {
                let next_snapshot = round_down(now, SNAPSHOT_INTERVAL) + SNAPSHOT_INTERVAL;
                let until = (until + (now - time)).max(now + Duration::from_millis(1));
                return Err(until.min(next_snapshot));
            }
        };
        let body_bytes =
            result.as_ref().map_or(0, |body| count_wire_bytes::<SimulatedSuite>(&name, body));
        if let (Some(CdnFaultMode::Corrupt), Ok(body @ [_, ..])) = (mode, result.as_deref_mut()) {
            body[random.usize(..body.len())] ^= 1;
        }
        let is_uncached = result.is_err() || matches!(name, ResourceName::Clock { .. });
        let delay = match mode {
            Some(CdnFaultMode::Slow) => fault_delay,
            _ if is_uncached => ORIGIN_ROUND_TRIP,
            _ => Duration::ZERO,
        };
        Ok(Response { result, body_bytes, delay })
    }

    /// Returns the answer at `now`, unless no origin has run yet. The names that a whole audience
    /// shares are as old as the cache allows.
    fn look_up(&self, now: Instant, name: &ResourceName) -> Option<Lookup> {
        let time = match name {
            ResourceName::Start | ResourceName::State { chunk: 0 } => {
                round_down(now, CACHE_DURATION)
            }
            _ => now,
        };
        let snapshots = self.snapshots.read();
        let Snapshot { clock, catalog, .. } = snapshots.iter().rfind(|entry| entry.time <= time)?;
        Some(match catalog.look_up(clock.convert_to_local(time), name) {
            Lookup::Pending { until } => Lookup::Pending { until: clock.convert_to_true(until) },
            other => other,
        })
    }
}

/// Returns the name that a viewer has requested `age` earlier.
fn find_earlier_name(name: ResourceName, age: Duration) -> ResourceName {
    let chunk_count = get_chunk_at(age).next_multiple_of(4);
    match name {
        ResourceName::Segments(range) => {
            let first_chunk = range.first_chunk.saturating_sub(chunk_count);
            ResourceName::Segments(SegmentRange { first_chunk, ..range })
        }
        ResourceName::Clock { nonce } => ResourceName::Clock { nonce: nonce.wrapping_sub(1) },
        ResourceName::Start | ResourceName::State { .. } => name,
    }
}

fn round_down(time: Instant, interval: Duration) -> Instant {
    Instant::from_micros(time.as_micros() - time.as_micros() % interval.as_micros())
}
