//! The checker and the reference scorer give the same metrics.

use std::collections::BTreeMap;
use std::path::Path;
use std::process::Command;

use fastrand::Rng;
use serde_json::{Value, json};
use tollbridge_netem::Scenario;
use tollbridge_netem::generator::{Variants, generate_scenario};
use tollbridge_netem::records::{
    HostStallRow, NatKind, PeerState, RunInfo, RunRecords, TimelineRow, TrafficRow,
};
use tollbridge_sim::{Options, Simulation};
use tollbridge_testbed::check::{Metrics, check_run};

use crate::fixtures::{Line, create_origin_row, create_records, create_viewer_row, record_lines};

/// No peer changes after this time, so that the run ends with a steady period.
const LAST_CHANGE_S: f64 = 45.0;

/// Scores `directory` with both programs, requires equal results, and returns them.
pub fn assert_agreement(directory: &Path) -> Metrics {
    let expected = run_reference("score_run", directory);
    let records = RunRecords::read(directory).expect("the records are valid");
    let metrics = check_run(&records).expect("the records are consistent").metrics;
    assert_eq!(convert_numbers(json!(metrics)), convert_numbers(expected));
    metrics
}

/// Returns the output of the script `tools/MODULE.py` for the run in `directory`.
pub fn run_reference(module: &str, directory: &Path) -> Value {
    let output = Command::new("python3")
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
        .args(["-m", &format!("tools.{module}")])
        .arg(directory)
        .output()
        .expect("python3 runs");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    serde_json::from_slice(&output.stdout).expect("the output is JSON")
}

/// The reference prints some whole numbers as integers, so every number becomes an `f64`.
fn convert_numbers(metrics: Value) -> BTreeMap<String, Value> {
    let mut fields: BTreeMap<String, Value> =
        serde_json::from_value(metrics).expect("the metrics are an object");
    for value in fields.values_mut().filter(|value| value.is_number()) {
        *value = json!(value.as_f64());
    }
    fields
}

/// Returns a run with NATs, partitions, pauses, exits, changing links and erratic playback.
pub fn generate_run(seed: u64) -> RunRecords {
    let mut rng = Rng::with_seed(seed);
    let mut records = create_records(RunInfo {
        duration_s: 90.0 + rng.f64(),
        playout_delay_ms: [2_000, 3_000, 2_500, 6_000][seed as usize % 4],
        keyframe_interval_s: [1.0, 2.0, 0.5][seed as usize % 3],
        layer_kbps: [250.0 + 100.0 * rng.f64(), 700.0, 1_500.0, 2_600.0, 5_000.0],
        ..RunInfo::default()
    });
    let uplink_scale = [900.0, 2_000.0, 6_000.0][rng.usize(..3)];
    for peer in 0..2 {
        let row = TimelineRow { uplink_kbps: uplink_scale * 5.0, ..create_origin_row(peer) };
        let side = peer * u32::from(rng.bool());
        records.timeline.extend([row.clone(), TimelineRow { time_s: 20.0, side, ..row }]);
        records.traffic.push(TrafficRow { peer, sent_bytes: rng.u64(..100_000_000) });
    }
    // Peer numbers have gaps, as they do in a run on several hosts.
    for peer in (2..400).step_by(2) {
        let rows = generate_changes(&mut rng, peer, uplink_scale);
        let exit = rows.last().filter(|row| row.state == PeerState::Stopped);
        let (start_s, end_s) =
            (rows[0].time_s, exit.map_or(records.run.duration_s, |row| row.time_s));
        let lines = generate_lines(&mut rng, &records.run, start_s, end_s);
        record_lines(&mut records, peer, &lines, end_s);
        records.timeline.extend(rows);
        records.traffic.push(TrafficRow { peer, sent_bytes: rng.u64(..30_000_000) });
    }
    records
}

fn generate_changes(rng: &mut Rng, peer: u32, uplink_scale: f64) -> Vec<TimelineRow> {
    use PeerState::{Corrupt, Paused, Running, Stopped};
    let mut row = TimelineRow {
        time_s: 20.0 * rng.f64(),
        class: ["cable", "dsl", "4g"][rng.usize(..3)].into(),
        nat: [NatKind::Open, NatKind::Cone, NatKind::Cone, NatKind::Symmetric, NatKind::Symmetric]
            [rng.usize(..5)],
        relay: rng.f64() < 0.9,
        ..create_viewer_row(peer)
    };
    let mut rows = Vec::new();
    while row.time_s < LAST_CHANGE_S {
        row.uplink_kbps = 2.0 * uplink_scale * rng.f64();
        row.downlink_kbps = 300.0 * 50_f64.powf(rng.f64());
        rows.push(row.clone());
        if row.state == Stopped {
            break;
        }
        row.time_s += 15.0 * rng.f64();
        row.side = u32::from(rng.f64() < 0.2);
        row.state = [Stopped, Paused, Corrupt].get(rng.usize(..20)).copied().unwrap_or(Running);
    }
    rows
}

fn generate_lines(rng: &mut Rng, run: &RunInfo, start_s: f64, end_s: f64) -> Vec<Line> {
    let first_due_s = if rng.f64() < 0.03 { end_s } else { start_s + 3.0 * rng.f64() };
    let chunks = (0..run.get_chunk_count() as u32)
        .filter(|&chunk| (first_due_s..end_s).contains(&run.get_due_s(chunk)));
    let mut layer_count = 1;
    let lines = chunks.map(|chunk| {
        if rng.f64() < if layer_count == 0 { 0.15 } else { 0.01 } {
            layer_count = rng.usize(..=5);
        }
        let lateness_s = if rng.f64() < 0.002 { 0.5 } else { 0.0 };
        Line { lateness_s, base_lag_s: 0.6 * rng.f64(), ..Line::new(chunk, layer_count) }
    });
    lines.collect()
}

#[test]
fn metrics_equal_the_reference_on_generated_runs() {
    for seed in 0..12 {
        let directory = tempfile::tempdir().unwrap();
        generate_run(seed).write(directory.path()).unwrap();
        let metrics = assert_agreement(directory.path());
        assert!(metrics.steady_efficiency.is_some() && metrics.base_gap_violation_count > 0);
    }
}

#[test]
fn metrics_equal_the_reference_with_frozen_hosts() {
    let validities = [(1, 20, 0.5), (2, 400, 0.5), (3, 400, 8.0), (4, 3, 60.0)].map(
        |(seed, stall_count, max_length_s)| {
            let (mut records, mut rng) = (generate_run(seed), Rng::with_seed(seed));
            records.host_stalls.extend((0..stall_count).map(|_| {
                let start_s = 100.0 * rng.f64() - 5.0;
                let end_s = start_s + max_length_s * rng.f64();
                HostStallRow { peer: 2 * rng.u32(1..200), start_s, end_s }
            }));
            let directory = tempfile::tempdir().unwrap();
            records.write(directory.path()).unwrap();
            assert_agreement(directory.path()).is_steady_valid
        },
    );
    assert!(validities.contains(&true) && validities.contains(&false), "{validities:?}");
}

#[test]
fn metrics_equal_the_reference_on_a_simulation() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/matchday.toml");
    let mut scenario = Scenario::load_file(path.as_ref()).unwrap();
    scenario.rescale_viewers(30).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let simulation = Simulation::new(&scenario, Options::default()).unwrap();
    simulation.run_to_end().unwrap().write(directory.path()).unwrap();
    assert!(assert_agreement(directory.path()).steady_efficiency.is_some());
}

#[test]
fn metrics_equal_the_reference_with_real_links_and_recorded_sizes() {
    let mut scenario =
        generate_scenario(1, Variants { has_real_links: true, ..Variants::default() });
    scenario.rescale_viewers(30).unwrap();
    scenario.set_chunk_sizes("builtin".into()).unwrap();
    let simulation = Simulation::new(&scenario, Options::default()).unwrap();
    let mut records = simulation.run_to_end().unwrap();
    assert!(records.timeline.iter().any(|row| row.uplink_kbps < 50.0), "an uplink has an outage");
    assert_ne!(records.run.layer_kbps, scenario.layer_kbps.map(f64::from));
    let directory = tempfile::tempdir().unwrap();
    records.write(directory.path()).unwrap();
    assert!(assert_agreement(directory.path()).steady_efficiency.is_some());
    assert_eq!(check_run(&records).unwrap().promises[&1], Some(true));
}

#[test]
fn metrics_equal_the_reference_without_viewers() {
    let directory = tempfile::tempdir().unwrap();
    let mut records = create_records(RunInfo::default());
    records.timeline.push(create_origin_row(0));
    records.write(directory.path()).unwrap();
    assert_eq!(assert_agreement(directory.path()).quality_efficiency, None);
}

#[test]
fn losses_sum_to_the_lost_share() {
    let result = check_run(&generate_run(1)).unwrap();
    let loss = result.loss;
    let lost_share = 1.0 - loss.played_ratio.unwrap();
    let class_sum: f64 =
        ["4g", "cable", "dsl"].iter().map(|&class| loss.quality[class].total).sum();
    assert!((loss.quality["(all)"].total - lost_share).abs() < 1e-5);
    assert!((class_sum - lost_share).abs() < 1e-5);
    assert_eq!(
        result.metrics.quality_efficiency,
        loss.played_ratio.zip(loss.capped_ratio).map(|(a, b)| a.min(b))
    );
}

#[test]
fn metrics_equal_the_reference_with_a_late_feed() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/rushes/kick-off.toml");
    let mut scenario = Scenario::load_file(path.as_ref()).unwrap();
    scenario.rescale_viewers(30).unwrap();
    let directory = tempfile::tempdir().unwrap();
    let simulation = Simulation::new(&scenario, Options::default()).unwrap();
    simulation.run_to_end().unwrap().write(directory.path()).unwrap();
    assert!(assert_agreement(directory.path()).quality_efficiency > Some(0.5));
    let records = RunRecords::read(directory.path()).unwrap();
    assert_eq!((records.timeline[0].time_s, records.published[0].chunk), (-20.0, 0));
    let result = check_run(&records).unwrap();
    assert!(!result.has_broken_promise());
    assert_eq!(result.waiting.unwrap().viewer_count, 30);
}
