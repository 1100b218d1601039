//! Prints the accuracy of the link estimators in each case of the test `link_measurement`.
//!
//! `cargo run --release -p tollbridge-netem --example link_accuracy`

#[path = "../tests/link_measurement/cases.rs"]
mod cases;
#[path = "../tests/link_measurement/classes.rs"]
mod classes;
#[path = "../tests/link_measurement/network.rs"]
mod network;
#[path = "../tests/link_measurement/relay.rs"]
mod relay;
#[path = "../tests/link_measurement/statistics.rs"]
mod statistics;
#[path = "../tests/link_measurement/viewer.rs"]
mod viewer;

use std::io::{self, Write};

const FIRST_SEED: u64 = 1_000;
const MAX_SEED_COUNT: u64 = 40;
const RELAY_HEADER: &str = "estimate p5/p50/p95 | in 15% | budget | used | queue p95 | start | drop | rise | shed/min | reports/s | pad kB | overflow";
const VIEWER_HEADER: &str = "estimate p5/p50/p95 | efficiency | queue p95/p99 | start p50/p90 | drop p50/p90 | switches/min | expected";

fn main() -> io::Result<()> {
    let mut stdout = io::stdout();
    writeln!(stdout, "{:20} | {RELAY_HEADER}", "uplink")?;
    for (name, case) in cases::list_relay_cases() {
        // Fast uplinks take long to run, and get fewer seeds.
        let seed_count = (400_000 / case.class.uplink_kbps.1).clamp(2, MAX_SEED_COUNT);
        writeln!(stdout, "{name:20} | {}", case.run(FIRST_SEED..FIRST_SEED + seed_count))?;
    }
    writeln!(stdout, "{:20} | {VIEWER_HEADER}", "downlink")?;
    for (name, case) in cases::list_viewer_cases() {
        writeln!(stdout, "{name:20} | {}", case.run(FIRST_SEED..FIRST_SEED + MAX_SEED_COUNT))?;
    }
    Ok(())
}
