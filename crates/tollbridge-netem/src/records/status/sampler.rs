//! Turns one peer's status snapshots into sums and traces.

use tollbridge_proto::{Counters, LAYER_COUNT, Status, TrafficBytes};

use super::{ClassSample, LayerState, StatusSeries};
use crate::records::{CountersRow, PeerRole, TimelineRow, TraceRow, count_layers_within};

/// Estimates are compared with the truth from this long after a change of capacity.
const SETTLING_TIME_S: f64 = 2.0;
/// A viewer's quality counts from this long after its start.
const QUALITY_GRACE_S: f64 = 10.0;

/// What the operating system reports for a peer's process.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct ProcessUsage {
    /// User and system CPU time since the start.
    pub cpu_s: f64,
    /// Resident memory.
    pub memory_kib: u64,
}

/// Samples one peer. It learns the true capacities from the peer's timeline rows.
#[derive(Debug, Clone)]
pub struct StatusSampler {
    state: TimelineRow,
    start_s: f64,
    uplink_change_s: f64,
    downlink_change_s: f64,
    last_sample_s: f64,
    counters: Counters,
    peak_usage: Option<ProcessUsage>,
}

impl StatusSampler {
    /// Returns a sampler for the peer whose first timeline row is `row`.
    pub fn new(row: &TimelineRow) -> Self {
        Self {
            state: row.clone(),
            start_s: row.time_s,
            uplink_change_s: row.time_s,
            downlink_change_s: row.time_s,
            last_sample_s: row.time_s,
            counters: Counters::default(),
            peak_usage: None,
        }
    }

    /// Takes the peer's next timeline row.
    pub fn handle_change(&mut self, row: &TimelineRow) {
        if row.uplink_kbps != self.state.uplink_kbps {
            self.uplink_change_s = row.time_s;
        }
        if row.downlink_kbps != self.state.downlink_kbps {
            self.downlink_change_s = row.time_s;
        }
        self.state = row.clone();
    }

    /// Adds the `status` at `now_s` to `series`.
    ///
    /// Call it at one interval for all running peers, from 1 s to a few seconds, and once more at a
    /// peer's exit where that is possible. `usage` is `None` in a simulation.
    pub fn record_status(
        &mut self,
        series: &mut StatusSeries,
        now_s: f64,
        status: &Status,
        usage: Option<ProcessUsage>,
    ) {
        let is_viewer = self.state.role == PeerRole::Viewer;
        // A hash keeps the choice independent of how peers are assigned to classes and hosts.
        let hash = fastrand::Rng::with_seed(self.state.peer.into()).u32(..);
        if !is_viewer || hash.is_multiple_of(series.trace_stride) {
            series.traces.push(self.build_trace(now_s, status));
        }
        // The series starts at the publication of chunk 0.
        let sums = if now_s < 0.0 {
            &mut ClassSample::default()
        } else {
            series.samples.entry((now_s as u32, self.state.class.clone())).or_default()
        };
        self.add_increases(sums, now_s, &status.counters);
        if self.state.is_relaying() {
            self.add_uplink(sums, now_s, status);
        }
        if is_viewer && self.state.is_running() {
            self.add_reception(sums, now_s, status);
        }
        if let Some(usage) = usage {
            sums.memory_kib += usage.memory_kib;
            let memory_kib = usage.memory_kib.max(self.peak_usage.unwrap_or_default().memory_kib);
            self.peak_usage = Some(ProcessUsage { memory_kib, ..usage });
        }
        self.last_sample_s = now_s;
        self.counters = status.counters;
    }

    /// Returns the peer's totals at its last sample.
    pub fn get_counters(&self) -> CountersRow {
        let counters = &self.counters;
        CountersRow {
            peer: self.state.peer,
            uptime_s: self.last_sample_s - self.start_s,
            media_bytes: counters.sent.media,
            repair_bytes: counters.sent.repair,
            control_bytes: counters.sent.control,
            probe_bytes: counters.sent.probe,
            received_bytes: counters.received_bytes,
            parent_change_count: counters.parent_change_count,
            base_parent_change_count: counters.base_parent_change_count,
            bid_count: counters.bid_count,
            refused_bid_count: counters.refused_bid_count,
            revoked_child_count: counters.revoked_child_count,
            unused_block_count: counters.unused_block_count,
            corrupt_segment_count: counters.corrupt_segment_count,
            dropped_datagram_count: counters.dropped_datagram_count,
            cpu_s: self.peak_usage.map(|usage| usage.cpu_s),
            peak_memory_kib: self.peak_usage.map(|usage| usage.memory_kib),
        }
    }

    fn add_increases(&self, sums: &mut ClassSample, now_s: f64, counters: &Counters) {
        let get_increase = |get_total: fn(&Counters) -> u64| {
            get_total(counters).saturating_sub(get_total(&self.counters))
        };
        sums.sample_count += 1;
        sums.interval_ms += ((now_s - self.last_sample_s) * 1e3).round() as u64;
        sums.media_bytes += get_increase(|counters| counters.sent.media);
        sums.repair_bytes += get_increase(|counters| counters.sent.repair);
        sums.control_bytes += get_increase(|counters| counters.sent.control);
        sums.probe_bytes += get_increase(|counters| counters.sent.probe);
        sums.parent_change_count += get_increase(|counters| counters.parent_change_count);
        sums.base_parent_change_count += get_increase(|counters| counters.base_parent_change_count);
    }

    fn add_uplink(&self, sums: &mut ClassSample, now_s: f64, status: &Status) {
        if status.is_in_demand && now_s - self.uplink_change_s >= SETTLING_TIME_S {
            let percent = get_percent(status.uplink_estimate_kbps, self.state.uplink_kbps);
            sums.uplink_estimate_percent.add_sample(percent);
            sums.uplink_queue_ms.add_sample(quantize_delay(status.uplink_queue_ms));
        }
        let uplinks = if status.is_in_demand {
            &mut sums.uplinks_in_demand
        } else {
            &mut sums.uplinks_not_in_demand
        };
        let capacity_kbps = u64::from(self.state.uplink_kbps as u32);
        let estimate_kbps = status.uplink_estimate_kbps.min(capacity_kbps);
        let budget_kbps = status.budget_kbps.min(estimate_kbps);
        uplinks.sample_count += 1;
        uplinks.capacity_kbps += capacity_kbps;
        uplinks.estimate_kbps += estimate_kbps;
        uplinks.budget_kbps += budget_kbps;
        uplinks.granted_kbps += status.granted_kbps.min(budget_kbps);
        uplinks.overgranted_kbps += status.granted_kbps.saturating_sub(capacity_kbps);
        uplinks.price += u64::from(status.price);
    }

    fn add_reception(&self, sums: &mut ClassSample, now_s: f64, status: &Status) {
        if let Some(depth) = get_base_depth(status) {
            sums.base_depth.add_sample(depth as u32);
        }
        if let Some(lag_ms) = status.stripes.iter().map(|stripe| stripe.lag_ms).max() {
            sums.lag_ms.add_sample(quantize_delay(lag_ms));
        }
        if status.layer_kbps[0] == 0 {
            return;
        }
        let layer_kbps = status.layer_kbps.map(f64::from);
        let state = LayerState {
            downlink: count_layers_within(&layer_kbps, self.state.downlink_kbps),
            estimate: count_layers_within(&layer_kbps, status.downlink_estimate_kbps as f64),
            target: status.target_layer_count,
            played: status.played_layer_count,
        };
        if now_s - self.start_s.max(0.0) > QUALITY_GRACE_S {
            sums.layer_states.add_sample(state.to_code());
        }
        if state.downlink < LAYER_COUNT && now_s - self.downlink_change_s >= SETTLING_TIME_S {
            let percent = get_percent(status.downlink_estimate_kbps, self.state.downlink_kbps);
            sums.downlink_estimate_percent.add_sample(percent);
        }
    }

    fn build_trace(&self, now_s: f64, status: &Status) -> TraceRow {
        let sum_bytes = |sent: TrafficBytes| sent.media + sent.repair + sent.control + sent.probe;
        let sent_bytes =
            sum_bytes(status.counters.sent).saturating_sub(sum_bytes(self.counters.sent));
        TraceRow {
            time_s: now_s,
            peer: self.state.peer,
            uplink_kbps: (self.state.uplink_kbps as u32).into(),
            uplink_estimate_kbps: status.uplink_estimate_kbps,
            budget_kbps: status.budget_kbps,
            granted_kbps: status.granted_kbps,
            sent_kbps: (sent_bytes as f64 / 125.0 / (now_s - self.last_sample_s).max(1e-3)) as u64,
            is_in_demand: status.is_in_demand,
            price: status.price,
            uplink_queue_ms: status.uplink_queue_ms,
            downlink_kbps: (self.state.downlink_kbps as u32).into(),
            downlink_estimate_kbps: status.downlink_estimate_kbps,
            played_layer_count: status.played_layer_count,
            target_layer_count: status.target_layer_count,
            child_count: status.child_count,
            base_depth: get_base_depth(status),
        }
    }
}

fn get_base_depth(status: &Status) -> Option<usize> {
    status.stripes.iter().filter(|stripe| stripe.layer == 0).map(|stripe| stripe.depth).max()
}

/// Returns `estimate_kbps` in percent of `capacity_kbps`, at most 200.
fn get_percent(estimate_kbps: u64, capacity_kbps: f64) -> u32 {
    ((estimate_kbps as f64 * 100.0 / capacity_kbps).round() as u32).min(200)
}

/// Rounds up to 5 ms below 200 ms and to 50 ms above, and limits the result to 10 s.
fn quantize_delay(delay_ms: u64) -> u32 {
    let delay_ms = delay_ms.min(10_000) as u32;
    delay_ms.next_multiple_of(if delay_ms < 200 { 5 } else { 50 })
}
