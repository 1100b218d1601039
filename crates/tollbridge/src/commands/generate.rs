//! `tollbridge generate`.

use std::process::ExitCode;

use tollbridge_netem::Scenario;
use tollbridge_netem::generator::{Variants, WebAudience, generate_scenario};

use super::simulate::ScenarioOverrides;
use crate::output::write_output;

const EXAMPLES: &str = "\
Examples:
  tollbridge generate 13 > generated-13.toml
  tollbridge generate 13 --distant --viewers 200 --no-origin-floor > small.toml";

/// Print a random scenario that depends only on the seed and the options
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// Determines the layer rates, the link classes, the NATs and the faults
    seed: u32,
    #[command(flatten)]
    variants: VariantArguments,
    #[command(flatten)]
    overrides: ScenarioOverrides,
}

/// The additions to the standard distribution.
#[derive(Debug, clap::Args)]
pub struct VariantArguments {
    /// Add viewers with a one-way delay of 100 to 160 ms
    #[arg(long)]
    distant: bool,
    /// Make up to 5 % of the viewers misbehave
    #[arg(long)]
    misbehaving: bool,
    /// Lower the uplink supply to about twice the base layer's rate per viewer
    #[arg(long)]
    near_base: bool,
    /// Add cellular traces, buffers of fixed size, burst loss, reordering and cross traffic
    #[arg(long)]
    real_links: bool,
    /// Replace the join and the faults by a rush, a crash of the largest relays, the loss of two
    /// hosts, a partition, the loss of an origin and a publisher takeover
    #[arg(long)]
    match_faults: bool,
    /// Have 200,000 viewers: half wait for the first chunk, and the others join at 3,000 a second
    #[arg(long)]
    derby: bool,
    /// Make 90 % of each class browsers, a fifth as often open as native viewers, and let no 4G
    /// viewer relay
    #[arg(long)]
    web_audience: bool,
    /// The share of those browsers, from 0 to 1, that use only the data channel
    #[arg(long, value_name = "SHARE", requires = "web_audience", value_parser = parse_share,
        default_value_t = WebAudience::STANDARD.sctp_share)]
    sctp_share: f64,
    /// The share of those browsers, from 0 to 1, whose users decline to share; adds the origins that
    /// they need
    #[arg(long, value_name = "SHARE", requires = "web_audience", value_parser = parse_share,
        default_value_t = WebAudience::STANDARD.declining_share)]
    declining_share: f64,
}

impl VariantArguments {
    /// Returns the scenario of `seed` with the chosen additions.
    pub fn generate_scenario(&self, seed: u32) -> Scenario {
        let variants = Variants {
            has_distant_viewers: self.distant,
            has_misbehaving_peers: self.misbehaving,
            has_near_base_scarcity: self.near_base,
            has_real_links: self.real_links,
            has_match_faults: self.match_faults,
            is_derby: self.derby,
            web_audience: self.web_audience.then_some(WebAudience {
                sctp_share: self.sctp_share,
                declining_share: self.declining_share,
            }),
        };
        generate_scenario(seed, variants)
    }
}

fn parse_share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|share| (0.0..=1.0).contains(share));
    share.ok_or("expected a number from 0 to 1")
}

/// Prints the scenario file.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.variants.generate_scenario(arguments.seed);
    let text = arguments.overrides.apply_to(scenario)?.format_text()?;
    write_output(|output| output.write_all(text.as_bytes()))?;
    Ok(ExitCode::SUCCESS)
}
