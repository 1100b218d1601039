//! The results of an evaluation, in the form of its JSON output.

use std::collections::BTreeMap;

use serde::Serialize;
use serde_json::Value;
use tollbridge_netem::Scenario;
use tollbridge_testbed::check::{CheckResult, Verdict};

/// A metric that is summarized over the runs.
pub struct Column {
    /// The key in the output of `tollbridge check --json`, with a slash after each enclosing key.
    pub key: &'static str,
    pub title: &'static str,
    pub decimal_count: usize,
    select_worse: fn(f64, f64) -> f64,
}

pub const COLUMNS: [Column; 27] = [
    Column::new("quality_efficiency", "quality", 4, f64::min),
    Column::new("steady_efficiency", "steady", 4, f64::min),
    Column::new("cdn/cdn_share", "cdn", 4, f64::max),
    Column::new("cdn/cdn_over_shortfall", "cdn/short", 3, f64::max),
    Column::new("cdn/paid_efficiency", "paid", 4, f64::min),
    Column::new("mean_fair_kbps", "fair", 0, f64::min),
    Column::new("mean_played_kbps", "played", 0, f64::min),
    Column::new("base_gap_violation_count", "p3", 0, f64::max),
    Column::new("steady_violator_count", "p4", 0, f64::max),
    Column::new("base_skip_ratio", "skips", 6, f64::max),
    Column::new("base_gap_max_s", "gap", 2, f64::max),
    Column::new("first_picture_p95_s", "start", 2, f64::max),
    Column::new("phases/join/fair_layer/p50_s", "ramp50", 1, f64::max),
    Column::new("phases/join/fair_layer/p90_s", "ramp90", 1, f64::max),
    Column::new("phases/dip/p50_s", "dip50", 1, f64::max),
    Column::new("phases/dip/p90_s", "dip90", 1, f64::max),
    Column::new("waiting/first_picture_p99_s", "kick-off", 2, f64::max),
    Column::new("symmetric_nats/quality_efficiency", "nat", 3, f64::min),
    Column::new("symmetric_nats/supplied_no_picture_ratio", "nat-skips", 6, f64::max),
    Column::new("layer_switches_per_minute", "switch", 2, f64::max),
    Column::new("parent_changes_per_minute", "moves", 1, f64::max),
    Column::new("steady_parent_changes_per_minute", "s-moves", 1, f64::max),
    Column::new("origin_share", "origin", 4, f64::max),
    Column::new("wire_overhead", "overhead", 4, f64::max),
    Column::new("control_share", "control", 4, f64::max),
    Column::new("probe_share", "probe", 4, f64::max),
    Column::new("origins/cpu_headroom", "headroom", 2, f64::min),
];

impl Column {
    const fn new(
        key: &'static str,
        title: &'static str,
        decimal_count: usize,
        select_worse: fn(f64, f64) -> f64,
    ) -> Self {
        Self { key, title, decimal_count, select_worse }
    }
}

/// The result of one scenario on one seed.
#[derive(Debug, Clone, Serialize)]
pub struct RunReport {
    pub scenario: String,
    pub seed: u64,
    /// One sentence for each broken promise, or the reason why the run did not finish.
    pub broken_gates: Vec<String>,
    /// The output of `tollbridge check --json`, or null if the run did not finish.
    pub check: Value,
}

impl RunReport {
    pub fn new(scenario: &Scenario, result: anyhow::Result<CheckResult>) -> Self {
        let describe_result = |result: CheckResult| {
            let verdicts =
                result.verdicts.iter().filter(|(_, verdict)| verdict.holds == Some(false));
            Ok((verdicts.map(describe_verdict).collect(), serde_json::to_value(&result)?))
        };
        let (broken_gates, check) = result
            .and_then(describe_result)
            .unwrap_or_else(|error| (vec![format!("no result: {error:#}")], Value::Null));
        Self { scenario: scenario.name.clone(), seed: scenario.seed, broken_gates, check }
    }

    pub fn get_metric(&self, key: &str) -> Option<f64> {
        self.check.pointer(&format!("/{key}"))?.as_f64()
    }
}

fn describe_verdict((promise, verdict): (&u8, &Verdict)) -> String {
    let first_offender = verdict.offenders.first().map_or_else(String::new, |offender| {
        format!(" First: peer {} at {} s: {}.", offender.peer, offender.time_s, offender.violation)
    });
    format!("promise {promise}: {}{first_offender}", verdict.reason)
}

/// Values by [`Column::key`]. A metric that no run has is absent.
pub type Summary = BTreeMap<&'static str, f64>;

/// The results of all runs.
#[derive(Debug, Serialize)]
pub struct Report {
    /// Number of runs with a broken gate.
    pub failed_run_count: usize,
    pub mean: Summary,
    pub worst: Summary,
    pub runs: Vec<RunReport>,
}

impl Report {
    pub fn new(runs: Vec<RunReport>) -> Self {
        let (mut mean, mut worst) = (Summary::new(), Summary::new());
        for column in &COLUMNS {
            let values: Vec<_> = runs.iter().filter_map(|run| run.get_metric(column.key)).collect();
            if let Some(value) = values.iter().copied().reduce(column.select_worse) {
                worst.insert(column.key, value);
                mean.insert(column.key, values.iter().sum::<f64>() / values.len() as f64);
            }
        }
        let failed_run_count = runs.iter().filter(|run| !run.broken_gates.is_empty()).count();
        Self { failed_run_count, mean, worst, runs }
    }
}
