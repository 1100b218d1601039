//! Two groups of viewers that the metrics of the whole audience hide.

use serde::Serialize;
use tollbridge_netem::records::RunInfo;

use super::QualitySums;
use super::metrics::{divide, get_percentile, round_to};
use super::replay::{DueChunk, QUALITY_GRACE_S, Replay, SKIP_GRACE_S, ViewerTotals};
use super::roster::Roster;

/// The fair rate, as a multiple of the base layer's, above which symmetric NATs have enough supply.
const SUPPLIED_RATE_FACTOR: f64 = 1.25;

/// The viewers that started before the publication of chunk 0.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct WaitingMetrics {
    /// Those that ran when chunk 0 was due.
    pub viewer_count: usize,
    /// The median time from then to the first picture.
    pub first_picture_p50_s: Option<f64>,
    /// The 99th percentile of that time.
    pub first_picture_p99_s: Option<f64>,
    /// The longest such time.
    pub first_picture_max_s: Option<f64>,
    /// The efficiency over the chunks of the first 10 s, which `quality_efficiency` mostly omits.
    pub early_efficiency: Option<f64>,
}

/// The viewers behind symmetric NATs.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct SymmetricNatMetrics {
    /// Viewer processes, replacements included.
    pub viewer_count: usize,
    /// Their `quality_efficiency`.
    pub quality_efficiency: Option<f64>,
    /// Their `no_picture_ratio`.
    pub no_picture_ratio: Option<f64>,
    /// The same over the chunks for which their common fair rate exceeded 1.25 base layers.
    pub supplied_no_picture_ratio: Option<f64>,
}

/// The sums of both groups during a replay.
#[derive(Debug, Default)]
pub(super) struct GroupSums {
    waiting: QualitySums,
    symmetric: QualitySums,
    supplied_symmetric: QualitySums,
}

impl GroupSums {
    /// Adds `due`, whose decodable layers `viewers` have.
    pub fn add_chunk(&mut self, roster: &Roster, viewers: &[ViewerTotals], due: &DueChunk) {
        let (mut symmetric, mut common_kbps) = (QualitySums::default(), 0.0_f64);
        for (index, (peer, viewer)) in roster.peers.iter().zip(viewers).enumerate() {
            let layer_counts = (due.played[index], viewer.decodable_layer_count);
            let optimum_kbps = due.fair_rates[index];
            if peer.is_waiting() && due.published_s < QUALITY_GRACE_S && viewer.eligible_s > 0.0 {
                self.waiting.add_quality(&due.rates, layer_counts, optimum_kbps);
            }
            if !peer.is_behind_symmetric_nat {
                continue;
            }
            common_kbps = common_kbps.max(optimum_kbps);
            if viewer.eligible_s > QUALITY_GRACE_S {
                symmetric.add_quality(&due.rates, layer_counts, optimum_kbps);
            }
            if viewer.running_s > SKIP_GRACE_S {
                symmetric.due_count += 1;
                symmetric.no_picture_count += u64::from(viewer.decodable_layer_count == 0);
            }
        }
        self.symmetric += &symmetric;
        if common_kbps > SUPPLIED_RATE_FACTOR * due.rates[1] {
            self.supplied_symmetric += &symmetric;
        }
    }
}

impl WaitingMetrics {
    /// Returns `None` if no viewer has waited.
    pub(super) fn compute(run: &RunInfo, roster: &Roster, replay: &Replay) -> Option<Self> {
        let first_due_s = replay.delay_steps as f64 * run.get_chunk_s();
        let peers = roster.peers.iter().zip(&replay.viewers).enumerate();
        let waits_s: Vec<_> = peers
            .filter(|&(index, (peer, _))| {
                peer.is_waiting() && replay.get_decodable_count(0, index).is_some()
            })
            .map(|(_, (_, viewer))| {
                viewer.first_picture_at_s.unwrap_or(run.duration_s) - first_due_s
            })
            .collect();
        let get_wait_s = |percent| get_percentile(waits_s.iter().copied(), percent);
        (!waits_s.is_empty()).then(|| Self {
            viewer_count: waits_s.len(),
            first_picture_p50_s: get_wait_s(50.0),
            first_picture_p99_s: get_wait_s(99.0),
            first_picture_max_s: get_wait_s(100.0),
            early_efficiency: get_rounded_efficiency(&replay.groups.waiting),
        })
    }
}

impl SymmetricNatMetrics {
    /// Returns `None` if no viewer is behind a symmetric NAT.
    pub(super) fn compute(roster: &Roster, replay: &Replay) -> Option<Self> {
        let GroupSums { symmetric, supplied_symmetric, .. } = &replay.groups;
        let compute_ratio =
            |sums: &QualitySums| divide(sums.no_picture_count as f64, sums.due_count as f64);
        let viewer_count = roster.peers.iter().filter(|peer| peer.is_behind_symmetric_nat).count();
        (viewer_count > 0).then(|| Self {
            viewer_count,
            quality_efficiency: get_rounded_efficiency(symmetric),
            no_picture_ratio: compute_ratio(symmetric),
            supplied_no_picture_ratio: compute_ratio(supplied_symmetric),
        })
    }
}

fn get_rounded_efficiency(sums: &QualitySums) -> Option<f64> {
    sums.get_efficiency().map(|value| round_to(value, 6))
}
