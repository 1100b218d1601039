//! Metrics from the peers' own counters and status samples.

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;
use tollbridge_netem::records::{ClassSample, CountersRow, Histogram, RunRecords};

use super::QualitySeries;
use super::metrics::{divide, get_percentile};
use super::roster::Roster;
use super::series::sum_all;

/// An estimate within this many percent of the true capacity is accurate.
const ESTIMATE_TOLERANCE_PERCENT: u32 = 15;
/// The CPU share of a shorter life is mostly that of starting the process.
const MIN_CPU_UPTIME_S: f64 = 5.0;

/// Metrics beyond those of the reference scorer. Each is `None` without samples.
#[derive(Debug, Clone, Serialize)]
pub struct PeerMetrics {
    /// The mean decodable rate of the viewers whose quality counts.
    pub mean_played_kbps: Option<f64>,
    /// Their mean unrounded fair rate.
    pub mean_fair_kbps: Option<f64>,
    /// Control bytes over all bytes sent.
    pub control_share: Option<f64>,
    /// Probe bytes over all bytes sent.
    pub probe_share: Option<f64>,
    /// Repair bytes over all bytes sent.
    pub repair_share: Option<f64>,
    /// Stripe moves per viewer-minute.
    pub parent_changes_per_minute: Option<f64>,
    /// The same from 30 s into a steady period.
    pub steady_parent_changes_per_minute: Option<f64>,
    /// The metrics of all viewers.
    #[serde(flatten)]
    pub viewers: ClassMetrics,
    /// The metrics of each link class, that of the origins included.
    pub classes: BTreeMap<String, ClassMetrics>,
}

/// The metrics of a set of peers. Estimates count from 2 s after a change of capacity.
#[derive(Debug, Clone, Serialize)]
pub struct ClassMetrics {
    /// The share of estimates within 15 % of the truth, on uplinks in demand.
    pub uplink_estimate_accuracy: Option<f64>,
    /// The median of estimate over truth on those uplinks.
    pub uplink_estimate_ratio_p50: Option<f64>,
    /// The share of estimates within 15 % of the truth, on downlinks below the top layer.
    pub downlink_estimate_accuracy: Option<f64>,
    /// The median of estimate over truth on those downlinks.
    pub downlink_estimate_ratio_p50: Option<f64>,
    /// The 95th percentile of the queueing delay that peers measure on uplinks in demand.
    pub uplink_queue_p95_ms: Option<u32>,
    /// The median depth in the base tree.
    pub tree_depth_p50: Option<u32>,
    /// The largest depth in the base tree.
    pub tree_depth_max: Option<u32>,
    /// The 99th percentile of the time from publication to arrival on a viewer's slowest stripe.
    pub lag_p99_ms: Option<u32>,
    /// CPU time over running time, in cores per process.
    pub cpu_share_mean: Option<f64>,
    /// The 99th percentile of that share over processes.
    pub cpu_share_p99: Option<f64>,
    /// The median over processes of the peak resident memory.
    pub memory_p50_mib: Option<f64>,
    /// The largest peak resident memory.
    pub memory_max_mib: Option<f64>,
}

impl PeerMetrics {
    pub(super) fn compute(records: &RunRecords, roster: &Roster, series: &QualitySeries) -> Self {
        let viewers = roster.peers.iter().filter(|peer| peer.is_viewer);
        let viewer_classes: BTreeSet<_> =
            viewers.map(|peer| &*roster.classes[peer.class_index]).collect();
        let is_viewer = |class: &str| viewer_classes.contains(class);
        let compute_class = |is_included: &dyn Fn(&str) -> bool| {
            let counters = records.counters.iter().filter(|row| {
                let index = roster.get_index::<CountersRow>(row.peer);
                index.is_ok_and(|index| {
                    is_included(&roster.classes[roster.peers[index].class_index])
                })
            });
            ClassMetrics::compute(
                &sum_samples(records, |_, class| is_included(class)),
                counters.collect(),
            )
        };
        let get_parent_changes = |is_included: &dyn Fn(usize) -> bool| {
            let sums =
                sum_samples(records, |second, class| is_included(second) && is_viewer(class));
            divide(sums.parent_change_count as f64 * 60_000.0, sums.interval_ms as f64)
        };
        let all = sum_samples(records, |_, _| true);
        let sent_bytes = all.media_bytes + all.repair_bytes + all.control_bytes + all.probe_bytes;
        let quality = series.sum_seconds(0..usize::MAX);
        let classes =
            roster.classes.iter().map(|name| (name.clone(), compute_class(&|class| class == name)));
        Self {
            mean_played_kbps: divide(quality.played_kbps, quality.get_chunk_count() as f64)
                .map(f64::round),
            mean_fair_kbps: divide(quality.optimum_kbps, quality.get_chunk_count() as f64)
                .map(f64::round),
            control_share: divide(all.control_bytes as f64, sent_bytes as f64),
            probe_share: divide(all.probe_bytes as f64, sent_bytes as f64),
            repair_share: divide(all.repair_bytes as f64, sent_bytes as f64),
            parent_changes_per_minute: get_parent_changes(&|_| true),
            steady_parent_changes_per_minute: get_parent_changes(&|second| {
                series.is_steady(second)
            }),
            viewers: compute_class(&is_viewer),
            classes: classes.collect(),
        }
    }
}

impl ClassMetrics {
    fn compute(sums: &ClassSample, counters: Vec<&CountersRow>) -> Self {
        let get_median_ratio =
            |percents: &Histogram| Some(f64::from(percents.get_percentile(50.0)?) / 100.0);
        let cpu_times = counters.iter().filter(|row| row.uptime_s >= MIN_CPU_UPTIME_S);
        let cpu_times = cpu_times.filter_map(|row| Some((row.cpu_s?, row.uptime_s)));
        let (cpu_s, uptime_s) = cpu_times.clone().fold((0.0, 0.0), |a, b| (a.0 + b.0, a.1 + b.1));
        let memory_mib =
            counters.iter().filter_map(|row| Some(row.peak_memory_kib? as f64 / 1024.0));
        Self {
            uplink_estimate_accuracy: get_accuracy(&sums.uplink_estimate_percent),
            uplink_estimate_ratio_p50: get_median_ratio(&sums.uplink_estimate_percent),
            downlink_estimate_accuracy: get_accuracy(&sums.downlink_estimate_percent),
            downlink_estimate_ratio_p50: get_median_ratio(&sums.downlink_estimate_percent),
            uplink_queue_p95_ms: sums.uplink_queue_ms.get_percentile(95.0),
            tree_depth_p50: sums.base_depth.get_percentile(50.0),
            tree_depth_max: sums.base_depth.get_percentile(100.0),
            lag_p99_ms: sums.lag_ms.get_percentile(99.0),
            cpu_share_mean: divide(cpu_s, uptime_s),
            cpu_share_p99: get_percentile(
                cpu_times.map(|(cpu_s, uptime_s)| cpu_s / uptime_s),
                99.0,
            ),
            memory_p50_mib: get_percentile(memory_mib.clone(), 50.0),
            memory_max_mib: get_percentile(memory_mib, 100.0),
        }
    }
}

/// Returns the sum of the status samples whose second and class `is_included` accepts.
pub(super) fn sum_samples(
    records: &RunRecords,
    is_included: impl Fn(usize, &str) -> bool,
) -> ClassSample {
    let samples = records.status.samples.iter();
    sum_all(
        samples
            .filter(|((second, class), _)| is_included(*second as usize, class))
            .map(|(_, sums)| sums),
    )
}

fn get_accuracy(percents: &Histogram) -> Option<f64> {
    let accurate = percents
        .iter_counts()
        .filter(|(percent, _)| percent.abs_diff(100) <= ESTIMATE_TOLERANCE_PERCENT);
    divide(accurate.map(|(_, count)| count as f64).sum(), percents.get_sample_count() as f64)
}
