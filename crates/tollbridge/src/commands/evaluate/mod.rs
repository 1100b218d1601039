//! `tollbridge evaluate`.

mod report;
mod table;

use std::num::NonZero;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Context, anyhow};
use tollbridge_netem::Scenario;
use tollbridge_node::files::{PUBLIC_FILE_MODE, replace_file};
use tollbridge_sim::{Options, Simulation};
use tollbridge_testbed::check::{CheckResult, check_run};

use super::generate::VariantArguments;
use super::simulate::{ScenarioOverrides, read_scenario_file};
use super::simulation_options::{ProtocolArguments, get_thread_count};
use crate::output::print_line;
use report::{Report, RunReport};
use table::Table;

const EXAMPLES: &str = "\
Exit status: 0 if no run breaks a gate, 1 if one does, 2 if the evaluation cannot start.

Examples:
  tollbridge evaluate --first-seed 1 --count 48 --viewers 1000
  tollbridge evaluate --count 8 --viewers 200 --no-origin-floor --distant --disable prices
  tollbridge evaluate scenarios/regressions/*.toml --count 3 --output runs/regressions
  tollbridge evaluate --count 8 --viewers 400 --json | jq .mean.quality_efficiency";

/// Simulate and check many seeds, and print the mean, the worst and every broken gate
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Scenario files, each of which runs on every seed [default: the generated scenarios]
    #[arg(value_name = "SCENARIO", conflicts_with = "VariantArguments")]
    scenarios: Vec<PathBuf>,
    /// Number of seeds
    #[arg(long, value_name = "N", default_value = "1")]
    count: NonZero<u16>,
    /// The first seed; the others follow consecutively
    #[arg(long, value_name = "S", default_value_t = 1)]
    first_seed: u32,
    #[command(flatten)]
    variants: VariantArguments,
    #[command(flatten)]
    overrides: ScenarioOverrides,
    #[command(flatten)]
    protocol: ProtocolArguments,
    /// Number of threads for all runs; the results do not depend on it [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Keep each run's records and scenario.toml in DIR/NUMBER-NAME
    #[arg(long, value_name = "DIR")]
    output: Option<PathBuf>,
    /// Print one JSON object instead of text
    #[arg(long)]
    json: bool,
}

impl Arguments {
    /// Returns the scenario of every run.
    fn build_scenarios(&self) -> anyhow::Result<Vec<Scenario>> {
        let last_seed = (self.first_seed.checked_add(u32::from(self.count.get()) - 1))
            .with_context(|| format!("--first-seed and --count exceed seed {}", u32::MAX))?;
        let seeds = self.first_seed..=last_seed;
        let mut scenarios = Vec::new();
        for path in &self.scenarios {
            let scenario = read_scenario_file(path)?;
            scenarios.extend(
                seeds.clone().map(|seed| Scenario { seed: seed.into(), ..scenario.clone() }),
            );
        }
        if self.scenarios.is_empty() {
            scenarios.extend(seeds.map(|seed| self.variants.generate_scenario(seed)));
        }
        scenarios.into_iter().map(|scenario| self.overrides.apply_to(scenario)).collect()
    }
}

/// Prints each run's line as soon as the runs before it have ended, and then the summary.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenarios = arguments.build_scenarios()?;
    let directories = (scenarios.iter().enumerate())
        .map(|(index, scenario)| {
            let parent = arguments.output.as_deref();
            parent.map(|parent| create_run_directory(parent, index, scenario)).transpose()
        })
        .collect::<anyhow::Result<Vec<_>>>()?;
    let thread_count = get_thread_count(arguments.threads);
    let worker_count = thread_count.min(scenarios.len());
    let options = arguments.protocol.build_options(thread_count / worker_count);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(worker_count).build()?;
    let table = (!arguments.json).then(|| Table::new(&scenarios));
    let slots = vec![OnceLock::new(); scenarios.len()];
    let has_output_failed = &AtomicBool::new(false);
    pool.in_place_scope_fifo(|scope| {
        for ((scenario, directory), slot) in scenarios.iter().zip(&directories).zip(&slots) {
            scope.spawn_fifo(move |_| {
                if !has_output_failed.load(Ordering::Relaxed) {
                    slot.get_or_init(|| evaluate_run(scenario, options, directory.as_deref()));
                }
            });
        }
        let Some(table) = &table else { return Ok(()) };
        print_line(table.format_header())
            .and_then(|()| {
                slots.iter().try_for_each(|slot| print_line(table.format_run(slot.wait())))
            })
            .inspect_err(|_| has_output_failed.store(true, Ordering::Relaxed))
    })?;
    let report = Report::new(slots.into_iter().filter_map(OnceLock::into_inner).collect());
    print_line(match table {
        Some(table) => table.format_summary(&report),
        None => serde_json::to_string_pretty(&report)?,
    })?;
    Ok(if report.failed_run_count == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Creates the directory of run `index` with its `scenario.toml`. Two files may have one `name`,
/// which may hold any character.
fn create_run_directory(
    parent: &Path,
    index: usize,
    scenario: &Scenario,
) -> anyhow::Result<PathBuf> {
    let name = scenario.name.replace(|character: char| !character.is_alphanumeric(), "-");
    let directory = parent.join(format!("{:02}-{name}", index + 1));
    std::fs::create_dir_all(&directory)
        .with_context(|| format!("cannot create --output {}", directory.display()))?;
    replace_file(&directory.join("scenario.toml"), &scenario.format_text()?, PUBLIC_FILE_MODE)?;
    Ok(directory)
}

/// A run that cannot finish is reported as a failure, and does not stop the others.
fn evaluate_run(scenario: &Scenario, options: Options, directory: Option<&Path>) -> RunReport {
    let simulate_and_check = || -> anyhow::Result<CheckResult> {
        let mut records = Simulation::new(scenario, options)?.run_to_end()?;
        if let Some(directory) = directory {
            records.write(directory)?;
        }
        Ok(check_run(&records)?)
    };
    let result = catch_unwind(AssertUnwindSafe(simulate_and_check));
    RunReport::new(scenario, result.unwrap_or_else(|_| Err(anyhow!("the run panicked"))))
}
