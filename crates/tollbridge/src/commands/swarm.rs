//! `tollbridge swarm`.

use std::io::{IsTerminal, Write};
use std::net::{IpAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use tollbridge_netem::Scenario;
use tollbridge_netem::records::{CountersRow, RunRecords};
use tollbridge_proto::Duration;
use tollbridge_testbed::check::{OriginLoad, assess_hosts};
use tollbridge_testbed::swarm::{
    DEFAULT_BASE_PORT, DEFAULT_TICK, Feed, HostSet, SwarmConfig, SwarmOutcome, run_swarm,
};

use super::simulate::ScenarioArguments;

const EXAMPLES: &str = "\
Exit status: 0 after a complete run, 1 if it was interrupted or a peer failed (the records are
written all the same), 2 if it could not run.

Examples:
  tollbridge swarm scenarios/smoke.toml --output runs/smoke
  tollbridge swarm scenarios/matchday.toml --viewers 500 --output runs/matchday
  tollbridge swarm scenarios/matchday.toml --viewers 1000 --output runs/host-1 \\
      --hosts alpha,beta,gamma --host-index 1 --start-time 1800000000";
/// Failures beyond this number are only counted.
const MAX_PRINTED_FAILURE_COUNT: usize = 10;

/// Prints a line on standard error. A terminal that has hung up must not cost the run its records.
macro_rules! print_message {
    ($($argument:tt)*) => {{
        let _ = writeln!(anstream::stderr(), $($argument)*);
    }};
}

/// Run a scenario in real time, with one process per peer, and write its records
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    scenario: ScenarioArguments,
    /// Directory for this host's records
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
    /// The first UDP port on each host; each link takes one more
    #[arg(long, value_name = "PORT", default_value_t = DEFAULT_BASE_PORT)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    base_port: u16,
    /// The interval at which a peer reads its socket; a longer one fits more viewers on a host
    #[arg(long, value_name = "N", default_value_t = DEFAULT_TICK.as_millis())]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=50))]
    tick_ms: u64,
    /// Let the publisher fit the three middle layer rates to the audience
    #[arg(long)]
    adapt_layer_rates: bool,
    #[command(flatten)]
    hosts: HostArguments,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "Several hosts")]
struct HostArguments {
    /// The names or addresses of all hosts, in the same order on each
    #[arg(long, value_name = "HOSTS", value_delimiter = ',', requires_all = ["host_index", "start_time"])]
    hosts: Vec<String>,
    /// This host's index in --hosts, from 0
    #[arg(long, value_name = "N", requires = "hosts")]
    host_index: Option<u32>,
    /// When the run starts, in seconds since 1970; the same on each host
    #[arg(long, value_name = "SECONDS", requires = "hosts")]
    start_time: Option<u64>,
    /// Reserve the last N hosts for the origins; by default origins share hosts with viewers
    #[arg(long, value_name = "N", requires = "hosts")]
    origin_hosts: Option<u32>,
}

impl HostArguments {
    fn build_host_set(&self) -> anyhow::Result<HostSet> {
        let (Some(own_index), Some(start_time)) = (self.host_index, self.start_time) else {
            return Ok(HostSet::create_single());
        };
        let addresses = self.hosts.iter().map(|name| {
            resolve_host(name.trim()).with_context(|| format!("--hosts: cannot resolve {name:?}"))
        });
        Ok(HostSet {
            addresses: addresses.collect::<Result<_, _>>()?,
            own_index,
            origin_host_count: self.origin_hosts.unwrap_or(0),
            start_time: Duration::from_secs(start_time),
        })
    }
}

/// Runs this host's share of the scenario, with progress on standard error.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let scenario = arguments.scenario.load_scenario()?;
    let config = SwarmConfig {
        adapts_layer_rates: arguments.adapt_layer_rates,
        base_port: arguments.base_port,
        tick: Duration::from_millis(arguments.tick_ms),
        ..build_config(scenario, Feed::Synthetic, arguments.hosts.build_host_set()?)?
    };
    // An unusable directory must fail before the run, not after it.
    RunRecords::prepare_directory(&arguments.output).context("cannot write to --output")?;

    let report_interval_s = if std::io::stderr().is_terminal() { 1 } else { 5 };
    let mut outcome = run_swarm(config, |progress| {
        if (progress.host.time_s.floor().abs() as u64).is_multiple_of(report_interval_s) {
            print_message!("{progress}");
        }
    })?;
    outcome.records.write(&arguments.output)?;
    print_costs(&outcome);
    if let Some(cause) = &outcome.watchdog_error {
        print_message!(
            "warning: freezes of this host are not recorded, because no watchdog ran: {cause}"
        );
    }
    print_message!("Wrote the records to {}", arguments.output.display());
    for failure in outcome.failures.iter().take(MAX_PRINTED_FAILURE_COUNT) {
        print_message!("error: {failure}");
    }
    if outcome.failures.len() > MAX_PRINTED_FAILURE_COUNT {
        print_message!("error: {} failures in all", outcome.failures.len());
    }
    if outcome.is_interrupted {
        print_message!("error: interrupted after {:.1} s", outcome.records.run.duration_s);
    }
    let is_complete = outcome.failures.is_empty() && !outcome.is_interrupted;
    Ok(if is_complete { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// Returns the default settings, with this program as each peer's.
pub fn build_config(scenario: Scenario, feed: Feed, hosts: HostSet) -> anyhow::Result<SwarmConfig> {
    // Under a scenario's faults, thousands of peers would warn of the same thing.
    let log_level = std::env::var_os("TOLLBRIDGE_LOG_LEVEL").unwrap_or_else(|| "error".into());
    Ok(SwarmConfig {
        scenario,
        feed,
        adapts_layer_rates: false,
        hosts,
        base_port: DEFAULT_BASE_PORT,
        tick: DEFAULT_TICK,
        peer_program: std::env::current_exe().context("cannot find this program's file")?,
        peer_arguments: vec!["swarm-peer".into(), "--log-level".into(), log_level],
        watchdog_arguments: vec!["swarm-watchdog".into()],
    })
}

fn resolve_host(name: &str) -> anyhow::Result<IpAddr> {
    // The least address is the same on every host, whatever order its resolver returns.
    (name, 0).to_socket_addrs()?.map(|address| address.ip()).min().context("no address")
}

fn print_costs(SwarmOutcome { records, max_action_lateness, .. }: &SwarmOutcome) {
    let sum_over_peers =
        |get: fn(&CountersRow) -> f64| records.counters.iter().map(get).sum::<f64>();
    let Some(health) = assess_hosts(&records.hosts) else { return };
    print_message!(
        "Per process: {:.2} % of a core, {:.1} MiB at its peak",
        sum_over_peers(|row| row.cpu_s.unwrap_or(0.0)) / sum_over_peers(|row| row.uptime_s) * 100.0,
        sum_over_peers(|row| row.peak_memory_kib.unwrap_or(0) as f64 / 1024.0)
            / records.counters.len() as f64,
    );
    print_message!(
        "Host: CPU {:.0} % at p95, emulator lateness {} ms at p99, {} packets dropped, \
         events up to {} ms late",
        health.cpu_share_p95.unwrap_or(0.0) * 100.0,
        health.lateness_p99_ms.unwrap_or(0.0),
        health.socket_drop_count,
        max_action_lateness.as_millis(),
    );
    if health.is_host_limited {
        print_message!("warning: this host, not the links, was the limit; run fewer viewers on it");
    }
    let Some(load) = OriginLoad::compute(&records.origin_loads) else { return };
    print_message!(
        "Origins: event loop {:.0} % at p50 and {:.0} % at most, handshake workers {:.0} % at most, \
         input up to {} ms late, {} packets dropped",
        load.loop_cpu_share_p50 * 100.0,
        load.loop_cpu_share_max * 100.0,
        load.worker_cpu_share_max * 100.0,
        load.datagram_wait_max_ms,
        load.dropped_datagram_count,
    );
    if let Some(warning) = load.format_warning() {
        print_message!("warning: {warning}");
    }
}
