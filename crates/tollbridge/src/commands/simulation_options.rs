//! The flags that configure the simulated peers.

use std::num::NonZero;

use clap::builder::RangedU64ValueParser;
use tollbridge_proto::{Duration, Mechanisms};
use tollbridge_sim::{CpuCosts, Options, ReadTiming};

/// Switches that measure what each part of the protocol gains.
#[derive(Debug, clap::Args)]
pub struct ProtocolArguments {
    /// Mechanisms to turn off in every peer, to measure what they gain
    #[arg(long, value_name = "MECHANISMS", value_delimiter = ',')]
    disable: Vec<Mechanism>,
    /// Let the publisher fit the three middle layer rates to the audience
    #[arg(long)]
    adapt_layer_rates: bool,
    /// Let the origins' work take no time, to measure what their CPU costs the audience
    #[arg(long)]
    unlimited_origin_cpu: bool,
    /// Let viewers read their sockets only at their urgent timeouts and at this interval, up to 1000
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = build_millis_parser())]
    read_interval_ms: u64,
    /// Make each arrival timestamp of a viewer late by a random time of up to N, at most 1000
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = build_millis_parser())]
    timestamp_noise_ms: u64,
    /// Give viewers the time of the read in place of each datagram's arrival timestamp
    #[arg(long, requires = "read_interval_ms")]
    no_timestamps: bool,
    /// Repeat the same links and faults with other random choices of the peers
    #[arg(long, value_name = "N", default_value_t = 0)]
    replicate: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Mechanism {
    Prices,
    Push,
    Pull,
    Window,
    Masks,
    Detachment,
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
                masks: is_enabled(Mechanism::Masks),
                detachment: is_enabled(Mechanism::Detachment),
            },
            adapt_layer_rates: self.adapt_layer_rates,
            origin_costs: (!self.unlimited_origin_cpu).then(CpuCosts::default),
            read_timing: ReadTiming {
                interval: Duration::from_millis(self.read_interval_ms),
                timestamp_noise: Duration::from_millis(self.timestamp_noise_ms),
                lacks_timestamps: self.no_timestamps,
            },
            replicate: self.replicate,
        }
    }
}

fn build_millis_parser() -> RangedU64ValueParser {
    RangedU64ValueParser::new().range(..=1000)
}

/// Returns the value of `--threads`, or the number of cores.
pub fn get_thread_count(threads: Option<NonZero<usize>>) -> usize {
    threads.map_or(Options::default().thread_count, NonZero::get)
}
