//! `tollbridge demo`.

use std::path::PathBuf;
use std::process::ExitCode;

use anstream::println;
use anyhow::Context;
use clap::builder::BoolishValueParser;
use tollbridge_media::VideoCodec;
use tollbridge_netem::records::PeerRole;
use tollbridge_testbed::demo::{DemoPage, build_scenario, run_demo};
use tollbridge_testbed::swarm::{Feed, HostSet, SwarmConfig};

use crate::video_options::CodecOption;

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
    /// Whether the three middle layer rates follow the audience
    #[arg(long, value_name = "BOOL", default_value_t = true, action = clap::ArgAction::Set)]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    adapt_rates: bool,
    #[command(flatten)]
    codec: CodecOption,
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
    let codec = arguments.codec.codec;
    let stream_name = if codec == VideoCodec::H264 { "live.mp4" } else { "live.webm" };
    println!(
        "Starting a publisher, {} origins and {} viewers. Open a page in a browser, or add \
         {stream_name} to a viewer's address for ffplay, mpv or VLC. Ctrl-C stops everything.\n",
        scenario.origins.count, scenario.viewers
    );
    let feed = Feed::Video(arguments.video, codec);
    let config = SwarmConfig {
        adapts_layer_rates: arguments.adapt_rates,
        ..super::swarm::build_config(scenario, feed, HostSet::create_single())?
    };
    run_demo(config, print_page)?;
    Ok(ExitCode::SUCCESS)
}

fn print_page(page: &DemoPage) {
    let (peer, address) = match page {
        DemoPage::Peer { peer, address } => (peer, address),
        DemoPage::Watch(address) => {
            return println!(
                "  {:14} http://{address}/watch  (each tab joins as a peer)",
                "browser peer"
            );
        }
    };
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
