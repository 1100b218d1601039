//! The flags that configure the simulated peers.

use std::num::NonZero;

use tollbridge_proto::Mechanisms;
use tollbridge_sim::{CpuCosts, Options};

/// Switches that measure what each part of the protocol gains.
#[derive(Debug, clap::Args)]
pub struct ProtocolArguments {
    /// Mechanisms to turn off in every peer, to measure what they gain
    #[arg(long, value_name = "MECHANISMS", value_delimiter = ',')]
    disable: Vec<Mechanism>,
    /// Let the publisher fit the three middle layer rates to the audience
    #[arg(long)]
    adapt_layer_rates: bool,
    /// Charge the origins processor time
    #[arg(long)]
    charge_origin_cpu: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mechanism {
    Prices,
    Push,
    Pull,
    Window,
}

impl ProtocolArguments {
    /// Returns the options of one simulation on `thread_count` threads.
    pub fn build_options(&self, thread_count: usize) -> Options {
        let is_enabled = |mechanism| !self.disable.contains(&mechanism);
        Options {
            thread_count,
            mechanisms: Mechanisms {
                prices: is_enabled(Mechanism::Prices),
                push: is_enabled(Mechanism::Push),
                pull: is_enabled(Mechanism::Pull),
                window: is_enabled(Mechanism::Window),
            },
            adapt_layer_rates: self.adapt_layer_rates,
            origin_costs: self.charge_origin_cpu.then(CpuCosts::default),
        }
    }
}

/// Returns the value of `--threads`, or the number of cores.
pub fn get_thread_count(threads: Option<NonZero<usize>>) -> usize {
    threads.map_or(Options::default().thread_count, NonZero::get)
}
