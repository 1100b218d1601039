//! `tollbridge search`.

mod failure;

use std::num::NonZero;
use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use rayon::prelude::*;
use tollbridge_netem::Scenario;
use tollbridge_node::files::{PUBLIC_FILE_MODE, replace_file};
use tollbridge_sim::Options;
use tollbridge_sim::search::{
    MIN_DOWNLINK_KBPS, MIN_UPLINK_KBPS, generate_schedule, run_with_invariants,
};
use tollbridge_testbed::check::check_run;

use super::simulation_options::ProtocolArguments;
use failure::{Failure, describe_verdict};

const EXAMPLES: &str = "\
Examples:
  tollbridge search --count 1000 --output runs/search
  tollbridge search --first-seed 417 --count 1 --output runs/search
  tollbridge simulate runs/search/schedule-417.toml --output runs/417";

/// Promise 4 needs a steady period, which the schedules lack.
const CHECKED_PROMISES: std::ops::RangeInclusive<u8> = 1..=3;

/// Simulate random fault schedules on small overlays, and report broken promises and invariants
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Directory for the scenario files of the schedules that fail
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Number of schedules
    #[arg(long, value_name = "N", default_value = "100")]
    count: NonZero<u32>,
    /// Seed of the first schedule; the others follow consecutively
    #[arg(long, value_name = "S", default_value_t = 0)]
    first_seed: u32,
    /// Add a fault that cuts links to 400 kbit/s down and 200 kbit/s up during another fault
    #[arg(long)]
    minimum_links: bool,
    #[command(flatten)]
    protocol: ProtocolArguments,
    /// Number of schedules to run at once [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
}

/// Prints each failure as it is found. The exit status is 1 if there is any.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    std::fs::create_dir_all(&arguments.output)
        .with_context(|| format!("cannot create --output {}", arguments.output.display()))?;
    let thread_count = arguments.threads.map_or(0, NonZero::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(thread_count).build()?;
    let first_seed = u64::from(arguments.first_seed);
    let seeds = first_seed..first_seed + u64::from(arguments.count.get());
    let failures = pool.install(|| {
        let results = seeds.par_bridge().map(|seed| run_schedule(seed, &arguments));
        results.filter_map(Result::transpose).collect::<anyhow::Result<Vec<bool>>>()
    })?;
    println!("{} of {} schedules failed", failures.len(), arguments.count);
    if failures.is_empty() {
        return Ok(ExitCode::SUCCESS);
    }
    println!(
        "{} of them with links of at least {MIN_DOWNLINK_KBPS} kbit/s down and {MIN_UPLINK_KBPS} up",
        failures.iter().filter(|&&is_within_range| is_within_range).count()
    );
    Ok(ExitCode::FAILURE)
}

/// Saves and reports a schedule that fails, and returns whether any of its failures is within the
/// range of links. Returns `None` for a schedule that passes.
fn run_schedule(seed: u64, arguments: &Arguments) -> anyhow::Result<Option<bool>> {
    let text = generate_schedule(seed, arguments.minimum_links);
    let options = arguments.protocol.build_options(1);
    let failures = std::panic::catch_unwind(|| list_failures(&text, options))
        .unwrap_or_else(|_| Ok(vec![Failure::new("the run panicked".to_owned())]))
        .with_context(|| format!("cannot run schedule {seed}"))?;
    if failures.is_empty() {
        return Ok(None);
    }
    let path = arguments.output.join(format!("schedule-{seed}.toml"));
    replace_file(&path, &text, PUBLIC_FILE_MODE)?;
    let lines: Vec<_> = failures.iter().map(|failure| failure.description.as_str()).collect();
    println!("{}:\n  {}", path.display(), lines.join("\n  "));
    Ok(Some(failures.iter().any(|failure| failure.is_within_range)))
}

fn list_failures(text: &str, options: Options) -> anyhow::Result<Vec<Failure>> {
    let (records, breaches) = run_with_invariants(&Scenario::parse_text(text)?, options)?;
    let mut failures = Vec::new();
    if let Some(first) = breaches.first() {
        failures.push(Failure::new(format!("{} breaches of invariants; {first}", breaches.len())));
    }
    for (&promise, verdict) in check_run(&records)?.verdicts.range(CHECKED_PROMISES) {
        failures.extend(describe_verdict(promise, verdict, &records));
    }
    Ok(failures)
}
