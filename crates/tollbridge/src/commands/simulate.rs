//! `tollbridge simulate`.

use std::io::IsTerminal;
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::{Duration, Instant};

use anstream::eprintln;
use anyhow::Context;
use tollbridge_netem::{Scenario, convert_seconds};
use tollbridge_node::files::Descriptor;
use tollbridge_sim::Simulation;

use super::simulation_options::{ProtocolArguments, get_thread_count};

const EXAMPLES: &str = "\
Examples:
  tollbridge simulate scenarios/matchday.toml --viewers 1000 --output runs/matchday
  tollbridge simulate scenarios/herd.toml --viewers 1000 --disable prices --output runs/no-prices
  tollbridge check runs/matchday";

/// Run a scenario in virtual time, packet by packet, and write its records
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Directory for the records
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Number of threads; the records do not depend on it [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    #[command(flatten)]
    protocol: ProtocolArguments,
}

/// A scenario file and the values that replace some of its keys.
#[derive(Debug, clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file
    scenario: PathBuf,
    /// Replace the scenario's seed
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    #[command(flatten)]
    overrides: ScenarioOverrides,
}

/// The replacements that apply to scenario files and to generated scenarios.
#[derive(Debug, clap::Args)]
pub struct ScenarioOverrides {
    /// Rescale the scenario to this many viewers
    #[arg(long, value_name = "N")]
    viewers: Option<u32>,
    /// Let --viewers shrink each origin's uplink below 10,000 kbit/s, so that a small audience
    /// keeps the origin uplink per viewer
    #[arg(long, requires = "viewers")]
    no_origin_floor: bool,
    /// Replace the scenario's playout delay
    #[arg(long, value_name = "N")]
    playout_delay_ms: Option<u64>,
    /// Replay the chunk sizes of real video: `builtin`, or a file from `record-sizes`, whose
    /// keyframe interval replaces the scenario's
    #[arg(long, value_name = "SOURCE")]
    chunk_sizes: Option<PathBuf>,
    /// Make this share of each class, from 0 to 1, browsers
    #[arg(long, value_name = "SHARE")]
    browser_share: Option<f64>,
    /// Add a CDN that supplies up to this many layers, from 1 to 5
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=5))]
    cdn_layers: Option<u8>,
}

impl ScenarioArguments {
    /// Reads the file and applies the replacements.
    pub fn load_scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario = read_scenario_file(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        self.overrides.apply_to(scenario)
    }
}

impl ScenarioOverrides {
    /// Returns `scenario` with the replacements.
    pub fn apply_to(&self, mut scenario: Scenario) -> anyhow::Result<Scenario> {
        scenario.playout_delay_ms = self.playout_delay_ms.unwrap_or(scenario.playout_delay_ms);
        Descriptor::validate_playout_delay(scenario.playout_delay_ms)
            .context("invalid --playout-delay-ms")?;
        if let Some(source) = &self.chunk_sizes {
            scenario.set_chunk_sizes(source.clone()).context("invalid --chunk-sizes")?;
        }
        if let Some(share) = self.browser_share {
            scenario.set_browser_share(share).context("invalid --browser-share")?;
        }
        if let Some(layers) = self.cdn_layers {
            scenario.cdn.get_or_insert_default().layers = layers;
        }
        let result = match self.viewers {
            Some(count) if self.no_origin_floor => scenario.rescale_without_origin_floor(count),
            Some(count) => scenario.rescale_viewers(count),
            None => Ok(()),
        };
        result.context("invalid --viewers")?;
        Ok(scenario)
    }
}

/// Reads a scenario, and treats its playout delay as that of a stored stream descriptor.
pub fn read_scenario_file(path: &Path) -> anyhow::Result<Scenario> {
    let mut scenario = Scenario::load_file(path)?;
    scenario.playout_delay_ms = Descriptor::upgrade_playout_delay(scenario.playout_delay_ms)
        .with_context(|| format!("invalid scenario {}", path.display()))?;
    Ok(scenario)
}

/// Runs the scenario, with progress on standard error.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.scenario.load_scenario()?;
    let describe_failure = || format!("cannot simulate {}", arguments.scenario.scenario.display());
    let options = arguments.protocol.build_options(get_thread_count(arguments.threads));
    let mut simulation = Simulation::new(&scenario, options).with_context(describe_failure)?;
    // An unusable directory must fail before the run, not after it.
    std::fs::create_dir_all(&arguments.output)
        .with_context(|| format!("cannot create --output {}", arguments.output.display()))?;

    let report_interval = Duration::from_secs(if std::io::stderr().is_terminal() { 2 } else { 20 });
    let start = Instant::now();
    let mut next_report = report_interval;
    for second in 1..=scenario.get_wait_s() + scenario.duration_s.ceil() as u32 {
        simulation.run_until(convert_seconds(second.into())).with_context(describe_failure)?;
        if start.elapsed() >= next_report || simulation.get_time() == scenario.get_end_time() {
            next_report = start.elapsed() + report_interval;
            print_progress(&simulation, &scenario, start.elapsed());
        }
    }
    simulation.run_to_end()?.write(&arguments.output)?;
    eprintln!("Wrote the records to {}", arguments.output.display());
    Ok(ExitCode::SUCCESS)
}

fn print_progress(simulation: &Simulation, scenario: &Scenario, elapsed: Duration) {
    let million_packets = simulation.count_packets() as f64 / 1e6;
    eprintln!(
        "{}: {:.0} of {:.0} s simulated in {:.1} s, {} peers running, {million_packets:.1} million \
         packets ({:.2} million/s)",
        scenario.name,
        scenario.get_clock().convert_to_seconds(simulation.get_time()),
        scenario.duration_s,
        elapsed.as_secs_f64(),
        simulation.list_states().filter(|state| state.is_running()).count(),
        million_packets / elapsed.as_secs_f64(),
    );
}
