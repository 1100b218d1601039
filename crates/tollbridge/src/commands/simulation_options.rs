//! The flags that configure the simulated peers.

use std::num::NonZero;

use tollbridge_proto::Mechanisms;
use tollbridge_sim::Options;

/// Switches that measure what each part of the protocol gains.
#[derive(Debug, clap::Args)]
pub struct ProtocolArguments {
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

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mechanism {
    Prices,
    Admission,
    Damping,
    Insertion,
    Standby,
    NeighbourRepair,
}

impl ProtocolArguments {
    /// Returns the options of one simulation on `thread_count` threads.
    pub fn build_options(&self, thread_count: usize) -> Options {
        let defaults = Options::default();
        let is_enabled = |mechanism| !self.disable.contains(&mechanism);
        Options {
            thread_count,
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

/// Returns the value of `--threads`, or the number of cores.
pub fn get_thread_count(threads: Option<NonZero<usize>>) -> usize {
    threads.map_or(Options::default().thread_count, NonZero::get)
}
