//! Scores a run and checks the four promises, from its records alone.
//!
//! The metrics equal those of the reference scorer, `tools/score_run.py`. `docs/metrics.md`
//! defines them.

mod all_viewers;
mod cdn;
mod fair_share;
mod faults;
mod gaps;
mod groups;
mod hosts;
mod integrity;
mod loss;
mod metrics;
mod origins;
mod peer_metrics;
mod phases;
mod replay;
mod roster;
mod series;
mod stalls;
mod steady;
mod text;
mod verdict;

use std::collections::BTreeMap;

use serde::Serialize;
use tollbridge_netem::records::RunRecords;

pub use all_viewers::AllViewerMetrics;
pub use cdn::CdnMetrics;
pub use faults::{FaultImpact, RateDip};
pub use groups::{SymmetricNatMetrics, WaitingMetrics};
pub use hosts::{HostHealth, assess_hosts};
pub use loss::{LossBreakdown, QualityLoss, UplinkUse};
pub use metrics::Metrics;
pub use origins::OriginLoad;
pub use peer_metrics::{ClassMetrics, PeerMetrics};
pub use phases::{FaultPhase, JoinPhases, PhaseDurations, Phases};
pub use series::{QualitySeries, QualitySums};
pub use verdict::{Offender, Verdict, Violation};

pub(crate) use series::sum_all;
pub(crate) use text::{PROMISE_TITLES, Table};

use roster::Roster;
use steady::SteadyWindow;

/// The records contradict each other or are too large.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    /// No peer ever started.
    #[error("timeline.csv: no rows")]
    EmptyTimeline,
    /// A row names a peer that never started.
    #[error("{file_name}, field peer: {peer} is not in timeline.csv")]
    UnknownPeer {
        /// The file that holds the row.
        file_name: &'static str,
        /// The peer's number.
        peer: u32,
    },
    /// A playback row holds something other than layer counts.
    #[error("playback.csv, field layers: peer {peer} has a character other than 0 to 5")]
    InvalidLayers {
        /// The peer's number.
        peer: u32,
    },
    /// The tables by chunk and peer would not fit in memory.
    #[error("{peer_count} peers times {chunk_count} chunks exceed the limit of 4,000,000,000")]
    TooLarge {
        /// Number of peers in the timeline.
        peer_count: usize,
        /// Number of chunks in the run.
        chunk_count: usize,
    },
}

/// Everything that the checker finds. It serializes to the output of `tollbridge check --json`,
/// and displays as the output without `--json`.
#[derive(Debug, Clone, Serialize)]
pub struct CheckResult {
    /// The reference scorer's metrics.
    #[serde(flatten)]
    pub metrics: Metrics,
    /// `steady_violator_count` with the chunks of frozen hosts counted too.
    pub steady_violator_count_without_allowance: Option<usize>,
    /// The metrics that also cover the viewers that are not eligible.
    #[serde(flatten)]
    pub all_viewers: AllViewerMetrics,
    /// The viewers that waited for the first chunk, if there are any.
    pub waiting: Option<WaitingMetrics>,
    /// The viewers behind symmetric NATs, if there are any.
    pub symmetric_nats: Option<SymmetricNatMetrics>,
    /// Whether each promise holds, by its number; `None` if the records hold no evidence for it.
    pub promises: BTreeMap<u8, Option<bool>>,
    /// The reason for each entry of `promises`.
    pub verdicts: BTreeMap<u8, Verdict>,
    /// The metrics from the peers' own counters.
    #[serde(flatten)]
    pub peer_metrics: PeerMetrics,
    /// The times to the fair layer.
    pub phases: Phases,
    /// The use of the CDN, if the run has one.
    pub cdn: Option<CdnMetrics>,
    /// The health of a swarm's hosts.
    pub hosts: Option<HostHealth>,
    /// The load of the origins' processors.
    pub origins: Option<OriginLoad>,
    /// Where quality was lost during the whole run.
    pub loss: LossBreakdown,
    /// Where quality was lost in the scored part of the steady periods.
    pub steady_loss: Option<LossBreakdown>,
    /// Quality by second and link class.
    #[serde(skip)]
    pub series: QualitySeries,
}

impl CheckResult {
    /// Returns whether any promise is broken.
    pub fn has_broken_promise(&self) -> bool {
        self.promises.values().any(|&holds| holds == Some(false))
    }
}

/// Scores `records` and checks the promises.
pub fn check_run(records: &RunRecords) -> Result<CheckResult, CheckError> {
    check_and_inspect_run(records, |_, _| ()).map(|(result, ())| result)
}

/// Like [`check_run`], and also returns the effect of each fault, for a report.
pub fn check_run_with_faults(
    records: &RunRecords,
) -> Result<(CheckResult, Vec<FaultImpact>), CheckError> {
    check_and_inspect_run(records, |roster, replay| faults::assess_faults(records, roster, replay))
}

fn check_and_inspect_run<T>(
    records: &RunRecords,
    inspect: impl FnOnce(&Roster, &replay::Replay) -> T,
) -> Result<(CheckResult, T), CheckError> {
    let roster = Roster::new(records)?;
    let mut replay = replay::replay_run(records, &roster)?;
    let gaps = gaps::find_longest_gaps(records, &roster, &mut replay)?;
    let base_violations = gaps::find_violations(&records.run, &roster, &replay, &gaps);
    let metrics = Metrics::compute(records, &roster, &replay, &gaps, base_violations.len())?;
    let integrity_violations = integrity::find_violations(records, &roster, &replay)?;
    let verdicts = BTreeMap::from([
        (1, verdict::judge_integrity(records, integrity_violations.as_deref(), 1)),
        (2, verdict::judge_integrity(records, integrity_violations.as_deref(), 2)),
        (3, verdict::judge_base_layer(records, &base_violations)),
        (4, verdict::judge_steady_periods(records, &roster, &replay)),
    ]);
    let all_viewers = AllViewerMetrics::compute(&replay);
    let waiting = WaitingMetrics::compute(&records.run, &roster, &replay);
    let symmetric_nats = SymmetricNatMetrics::compute(&roster, &replay);
    let inspection = inspect(&roster, &replay);
    let phases = Phases::compute(&records.run, &roster, &replay);
    let cdn = CdnMetrics::compute(records, &roster, &replay);
    let series = replay.series;
    let is_steady = |second| series.is_steady(second);
    let result = CheckResult {
        metrics,
        steady_violator_count_without_allowance: (replay.steady_windows.iter())
            .map(SteadyWindow::count_violators_without_allowance)
            .reduce(|a, b| a + b),
        all_viewers,
        waiting,
        symmetric_nats,
        promises: verdicts.iter().map(|(&number, verdict)| (number, verdict.holds)).collect(),
        verdicts,
        peer_metrics: PeerMetrics::compute(records, &roster, &series),
        phases,
        cdn,
        hosts: assess_hosts(&records.hosts),
        origins: OriginLoad::compute(&records.origin_loads),
        loss: LossBreakdown::compute(records, &series, |_| true),
        steady_loss: (!series.steady_seconds.is_empty())
            .then(|| LossBreakdown::compute(records, &series, is_steady)),
        series,
    };
    Ok((result, inspection))
}
