//! Compares commits on the gate's workloads, and maintains the baseline.

mod measurement;

use std::collections::BTreeMap;

use clap::Parser;
use tollbridge_gate::baseline::{Results, Sample, Series, get_baseline_path, read_all_baselines};
use tollbridge_gate::calibration::{combine_rates, estimate_false_alarm_rate};
use tollbridge_gate::comparison::Difference;
use tollbridge_gate::verdict::{compute_violator_bound, sum_violators};

use measurement::{Selection, measure_commit};

/// Compare commits on the simulated workloads, and maintain their baseline
#[derive(Debug, Parser)]
enum Command {
    /// Run the workloads on two commits, and print each check's paired difference
    Compare {
        /// The commit without the change
        old_commit: String,
        /// The commit with it
        new_commit: String,
        #[command(flatten)]
        selection: Selection,
        /// Seeds in place of each workload's own, separated by commas
        #[arg(long, value_name = "LIST", value_delimiter = ',')]
        seeds: Vec<u64>,
        /// Replace the baseline of each check on which NEW_COMMIT has significantly fewer violators than that baseline
        #[arg(long, conflicts_with = "seeds")]
        tighten: bool,
    },
    /// Run the workloads on one commit, and replace their baselines, even by looser ones
    Record {
        /// The commit to measure
        commit: String,
        #[command(flatten)]
        selection: Selection,
    },
    /// Print the baseline's violations with their bounds, and the rate of false alarms
    Summary,
}

fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Compare { old_commit, new_commit, selection, seeds, tighten } => {
            let old = measure_commit(&old_commit, &selection, &seeds)?;
            let new = measure_commit(&new_commit, &selection, &seeds)?;
            print_differences(&old, &new);
            let mut tightened = new.iter().filter(|_| tighten);
            tightened.try_for_each(|(workload, results)| tighten_baseline(workload, results))
        }
        Command::Record { commit, selection } => (measure_commit(&commit, &selection, &[])?.iter())
            .try_for_each(|(workload, results)| results.write_file(&get_baseline_path(workload))),
        Command::Summary => print_summary(),
    }
}

fn get_violator_count(sample: &Sample) -> f64 {
    sample.violator_count as f64
}

fn print_differences(old: &BTreeMap<String, Results>, new: &BTreeMap<String, Results>) {
    println!("Means per run of the old commit, and the change with its standard error.");
    println!("{:^37}{:^37}", "violators", "excess of the worst value");
    for (workload, results) in new {
        let Some(old) = old.get(workload) else { continue };
        println!("{workload}");
        for (check, new) in &results.0 {
            let Some(old) = old.0.get(check) else { continue };
            let violators = Difference::compute(old, new, get_violator_count);
            let excess = Difference::compute(old, new, |sample| sample.excess.into());
            println!("{}{}{check}", format_difference(violators), format_difference(excess));
        }
    }
}

fn format_difference(difference: Difference) -> String {
    let Difference { old_mean, change, error } = difference;
    let verdict = match (difference.is_significant(), change > 0.0) {
        (false, _) => "",
        (true, false) => "better",
        (true, true) => "WORSE",
    };
    format!("{old_mean:9.3} {change:+9.3} ± {error:<7.3} {verdict:<7}")
}

/// A check that improves by chance keeps its baseline, which would otherwise become too tight.
fn tighten_baseline(workload: &str, results: &Results) -> anyhow::Result<()> {
    let path = get_baseline_path(workload);
    let mut baseline = Results::read_file(&path)?;
    let replicate_counts = (results.count_replicates(), baseline.count_replicates());
    let mut is_changed = false;
    for (check, old) in &mut baseline.0 {
        let Some(new) = results.0.get(check) else { continue };
        let difference = Difference::compute(old, new, get_violator_count);
        if difference.change < 0.0 && difference.is_significant() {
            let (count, expected_count) = replicate_counts;
            anyhow::ensure!(
                count >= expected_count,
                "--replicates is {count}, and the baseline of {workload} has {expected_count}"
            );
            println!("tightened {workload}: {check}");
            (*old, is_changed) = (new.clone(), true);
        }
    }
    if is_changed { baseline.write_file(&path) } else { Ok(()) }
}

fn print_summary() -> anyhow::Result<()> {
    let baselines = read_all_baselines()?;
    let mut rates = Vec::new();
    for (workload, baseline) in &baselines {
        let (old_count, new_count) = (baseline.count_replicates(), baseline.count_ci_replicates());
        let rate = estimate_false_alarm_rate(baseline);
        println!("{workload}: {old_count} replicates, {new_count} in CI, false alarms {rate:.3}");
        baseline.0.iter().for_each(|(check, series)| print_violations(check, series, new_count));
        rates.push(rate);
    }
    println!("False alarms of the suite: {:.3}", combine_rates(rates.into_iter()));
    Ok(())
}

fn print_violations(check: &str, series: &Series, ci_replicate_count: usize) {
    let samples: Vec<Sample> = series.values().flatten().copied().collect();
    let failed_count = samples.iter().filter(|sample| sample.violator_count > 0).count();
    if failed_count > 0 {
        let strata = series.values().map(|samples| (&samples[..], ci_replicate_count));
        println!(
            "    {check}: {} violators in {failed_count} of {} runs; CI allows at most {}",
            sum_violators(&samples),
            samples.len(),
            compute_violator_bound(strata),
        );
    }
}
