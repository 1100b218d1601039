//! A layered mesh-pull protocol that runs on the Tollbridge simulator, for comparison.
//!
//! It shares the product's sessions, segments, playout, link estimator and pacer, so a run differs
//! from `tollbridge simulate` only in membership and scheduling. `README.md` describes both.

mod adaptation;
mod buffer_map;
mod peer;
mod supplier;
mod tracker;
mod transport;
mod tuning;
mod upload_queue;
mod wire;

use std::num::NonZero;
use std::path::PathBuf;

use anyhow::Context;
use clap::Parser;
use tollbridge_netem::Scenario;
use tollbridge_sim::{Options, Simulation};

use crate::peer::MeshPeer;
use crate::tuning::Tuning;

/// Run a scenario with layered mesh-pull peers, and write records for `tollbridge check`
#[derive(Debug, Parser)]
struct Arguments {
    /// The scenario file
    scenario: PathBuf,
    /// Directory for the records
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// Rescale the scenario to this many viewers
    #[arg(long, value_name = "N")]
    viewers: Option<u32>,
    /// Replace the scenario's seed
    #[arg(long, value_name = "S")]
    seed: Option<u64>,
    /// Replace the scenario's playout delay
    #[arg(long, value_name = "N")]
    playout_delay_ms: Option<u64>,
    /// Number of threads; the records do not depend on it [default: all cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    #[command(flatten, next_help_heading = "Tuning")]
    tuning: Tuning,
}

fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let mut scenario = Scenario::load_file(&arguments.scenario)?;
    if let Some(viewer_count) = arguments.viewers {
        scenario.rescale_viewers(viewer_count).context("invalid --viewers")?;
    }
    scenario.seed = arguments.seed.unwrap_or(scenario.seed);
    scenario.playout_delay_ms = arguments.playout_delay_ms.unwrap_or(scenario.playout_delay_ms);
    let mut options = Options::default();
    options.thread_count = arguments.threads.map_or(options.thread_count, NonZero::get);
    tuning::install_tuning(arguments.tuning);

    let simulation = Simulation::<MeshPeer>::with_peer_type(&scenario, options)?;
    std::fs::create_dir_all(&arguments.output)
        .with_context(|| format!("cannot create --output {}", arguments.output.display()))?;
    simulation.run_to_end()?.write(&arguments.output)?;
    Ok(())
}
