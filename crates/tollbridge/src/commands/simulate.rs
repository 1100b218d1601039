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
use tollbridge_proto::Mechanisms;
use tollbridge_sim::{Options, Simulation};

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
    /// Mechanisms to turn off in every peer, to measure what they gain
    #[arg(long, value_name = "MECHANISMS", value_delimiter = ',')]
    disable: Vec<Mechanism>,
    /// Number of stripes in the base layer
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..=2))]
    base_stripes: Option<u8>,
    /// Let the publisher fit the three middle layer rates to the audience
    #[arg(long)]
    adapt_layer_rates: bool,
}

/// A scenario file and the values that replace some of its keys.
#[derive(Debug, clap::Args)]
pub struct ScenarioArguments {
    /// The scenario file
    scenario: PathBuf,
    /// Rescale the scenario to this many viewers
    #[arg(long, value_name = "N")]
    viewers: Option<u32>,
    /// Replace the scenario's seed
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Replace the scenario's playout delay
    #[arg(long, value_name = "N")]
    playout_delay_ms: Option<u64>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mechanism {
    Prices,
    Admission,
    Damping,
    Insertion,
    Standby,
    NeighbourRepair,
}

impl ScenarioArguments {
    /// Reads the file and applies the replacements.
    pub fn load_scenario(&self) -> anyhow::Result<Scenario> {
        let mut scenario = read_scenario_file(&self.scenario)?;
        scenario.seed = self.seed.unwrap_or(scenario.seed);
        scenario.playout_delay_ms = self.playout_delay_ms.unwrap_or(scenario.playout_delay_ms);
        Descriptor::validate_playout_delay(scenario.playout_delay_ms)
            .context("invalid --playout-delay-ms")?;
        if let Some(viewer_count) = self.viewers {
            scenario.rescale_viewers(viewer_count).context("invalid --viewers")?;
        }
        Ok(scenario)
    }
}

impl Arguments {
    fn build_options(&self) -> Options {
        let defaults = Options::default();
        let is_enabled = |mechanism| !self.disable.contains(&mechanism);
        Options {
            thread_count: self.threads.map_or(defaults.thread_count, NonZero::get),
            mechanisms: Mechanisms {
                prices: is_enabled(Mechanism::Prices),
                admission: is_enabled(Mechanism::Admission),
                damping: is_enabled(Mechanism::Damping),
                insertion: is_enabled(Mechanism::Insertion),
                standby: is_enabled(Mechanism::Standby),
                neighbour_repair: is_enabled(Mechanism::NeighbourRepair),
            },
            base_stripe_count: self.base_stripes.map_or(defaults.base_stripe_count, usize::from),
            adapt_layer_rates: self.adapt_layer_rates,
        }
    }
}

/// Reads a scenario whose playout delay is one that a stream descriptor allows.
pub fn read_scenario_file(path: &Path) -> anyhow::Result<Scenario> {
    let scenario = Scenario::load_file(path)?;
    Descriptor::validate_playout_delay(scenario.playout_delay_ms)
        .with_context(|| format!("invalid scenario {}", path.display()))?;
    Ok(scenario)
}

/// Runs the scenario, with progress on standard error.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.scenario.load_scenario()?;
    let describe_failure = || format!("cannot simulate {}", arguments.scenario.scenario.display());
    let mut simulation =
        Simulation::new(&scenario, arguments.build_options()).with_context(describe_failure)?;
    // An unusable directory must fail before the run, not after it.
    std::fs::create_dir_all(&arguments.output)
        .with_context(|| format!("cannot create --output {}", arguments.output.display()))?;

    let report_interval = Duration::from_secs(if std::io::stderr().is_terminal() { 2 } else { 20 });
    let start = Instant::now();
    let mut next_report = report_interval;
    for second in 1..=scenario.duration_s.ceil() as u32 {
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
        simulation.get_time().as_micros() as f64 / 1e6,
        scenario.duration_s,
        elapsed.as_secs_f64(),
        simulation.list_states().filter(|state| state.is_running()).count(),
        million_packets / elapsed.as_secs_f64(),
    );
}
