//! `tollbridge demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use tollbridge_netem::records::PeerRole;
use tollbridge_testbed::demo::{DemoPage, build_scenario, run_demo};
use tollbridge_testbed::swarm::{Feed, HostSet};

const EXAMPLES: &str = "\
Examples:
  tollbridge demo
  tollbridge demo match.mp4
  tollbridge demo --scenario my-audience.toml";

/// Broadcast real video to a few dozen viewers on emulated links, and print pages to open
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// A video file to play in a loop [default: a generated test picture]
    video: Option<PathBuf>,
    /// Take the audience, links and events from this scenario file
    #[arg(long, value_name = "FILE")]
    scenario: Option<PathBuf>,
}

/// Runs the demo until it is interrupted.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if let Some(path) = &arguments.video {
        std::fs::File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    }
    let scenario = match &arguments.scenario {
        Some(path) => super::simulate::read_scenario_file(path)?,
        None => build_scenario(),
    };
    println!(
        "Starting a publisher, {} origins and {} viewers. Open a page in a browser, or add \
         live.webm to a viewer's address for ffplay, mpv or VLC. Ctrl-C stops everything.\n",
        scenario.origins.count, scenario.viewers
    );
    let feed = Feed::Video(arguments.video);
    run_demo(super::swarm::build_config(scenario, feed, HostSet::create_single())?, print_page)?;
    Ok(ExitCode::SUCCESS)
}

fn print_page(DemoPage { peer, address }: &DemoPage) {
    match peer.role {
        PeerRole::Origin => println!("  {:14} http://{address}/", "dashboard"),
        PeerRole::Viewer => println!(
            "  {:14} http://{address}/  ({:.1} Mbit/s down, {:.1} Mbit/s up)",
            format!("{} viewer", peer.class),
            peer.downlink_kbps / 1e3,
            peer.uplink_kbps / 1e3,
        ),
    }
}
