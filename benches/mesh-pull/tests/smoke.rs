//! Runs the binary on the smoke scenario, and scores its records with the product's checker.

use std::process::Command;

use tollbridge_netem::records::RunRecords;
use tollbridge_testbed::check::{CheckResult, check_run};

const SCENARIO: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scenarios/smoke.toml");

fn run_smoke_scenario(thread_count: usize) -> anyhow::Result<CheckResult> {
    let directory = tempfile::tempdir()?;
    let status = Command::new(env!("CARGO_BIN_EXE_mesh-pull"))
        .args([SCENARIO, "--viewers", "40", "--threads", &thread_count.to_string(), "--output"])
        .arg(directory.path())
        .status()?;
    anyhow::ensure!(status.success(), "mesh-pull exited with {status}");
    Ok(check_run(&RunRecords::read(directory.path())?)?)
}

#[test]
fn viewers_play_the_published_bytes_with_any_thread_count() {
    let result = run_smoke_scenario(1).unwrap();
    for promise in 1..=3 {
        assert_eq!(result.promises[&promise], Some(true), "promise {promise}");
    }
    let metrics = result.metrics;
    assert!(metrics.quality_efficiency > Some(0.9), "{metrics:?}");
    assert!(metrics.origin_share < Some(0.7), "viewers relay too little: {metrics:?}");
    assert_eq!(run_smoke_scenario(2).unwrap().metrics, metrics);
}
