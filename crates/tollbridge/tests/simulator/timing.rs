//! What inexact arrival times and delay in the core cost, against the same audiences without them.

use tollbridge_gate::{Checks, SEEDS, check_seeds_and_summary};
use tollbridge_netem::Scenario;

use crate::gates::{evaluate_run, get_metric, load_scenario, write_scenario};

const MAX_TIMESTAMP_LOSS: f64 = 0.01;
const MAX_EPISODE_LOSS: f64 = 0.04;

#[test]
fn late_reads_and_episodes_of_delay_cost_little_efficiency() {
    let delayed = load_scenario("delay-variation");
    let punctual = Scenario { delay_episodes: Vec::new(), ..delayed.clone() };
    let measure_losses = |seed, checks: &mut Checks| {
        let [reference, with_late_reads, with_episodes] = [
            (&punctual, ""),
            (&punctual, "--read-interval-ms 16 --timestamp-noise-ms 5"),
            (&delayed, ""),
        ]
        .map(|(scenario, arguments)| {
            let file = write_scenario(scenario);
            let path = file.path().display();
            let arguments = format!("{path} --viewers 100 --no-origin-floor {arguments}");
            get_metric(&evaluate_run(&arguments, seed, checks), "quality_efficiency")
        });
        [reference - with_late_reads, reference - with_episodes]
    };
    check_seeds_and_summary(&SEEDS, measure_losses, |losses, checks| {
        let compute_mean =
            |index: usize| losses.iter().map(|loss| loss[index]).sum::<f64>() / losses.len() as f64;
        checks.check_value("mean loss to late reads", compute_mean(0), ..=MAX_TIMESTAMP_LOSS);
        checks.check_value("mean loss to episodes", compute_mean(1), ..=MAX_EPISODE_LOSS);
    });
}
