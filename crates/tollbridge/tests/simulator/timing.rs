//! What inexact arrival times and delay in the core cost, against the same audiences without them.

use serde_json::Value;
use tollbridge_netem::Scenario;

use crate::support::run_tollbridge;

const MAX_TIMESTAMP_LOSS: f64 = 0.01;
const MAX_EPISODE_LOSS: f64 = 0.04;

/// Returns the mean efficiency of `scenario` on seeds 1 to 8, with the further `arguments`.
fn measure_efficiency(scenario: &Scenario, arguments: &str) -> f64 {
    let file = tempfile::NamedTempFile::new().expect("a temporary file can be created");
    std::fs::write(&file, scenario.format_text().expect("the scenario is valid"))
        .expect("the file is writable");
    let output = run_tollbridge(&format!(
        "evaluate {} --count 8 --threads 8 --viewers 100 --no-origin-floor --json {arguments}",
        file.path().display()
    ));
    let report: Value = serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr)));
    report["mean"]["quality_efficiency"].as_f64().expect("the report has a mean efficiency")
}

#[test]
fn late_reads_and_episodes_of_delay_cost_little_efficiency() {
    let text = include_str!("../../../../scenarios/delay-variation.toml");
    let delayed = Scenario::parse_text(text).expect("the scenario is valid");
    let punctual = Scenario { delay_episodes: Vec::new(), ..delayed.clone() };
    let reference = measure_efficiency(&punctual, "");
    for (scenario, arguments, max_loss) in [
        (&punctual, "--read-interval-ms 16 --timestamp-noise-ms 5", MAX_TIMESTAMP_LOSS),
        (&delayed, "", MAX_EPISODE_LOSS),
    ] {
        let efficiency = measure_efficiency(scenario, arguments);
        let line =
            format!("efficiency is {efficiency}, expected {reference} less {max_loss} at most");
        println!("{line}");
        assert!(efficiency >= reference - max_loss, "{line}");
    }
}
