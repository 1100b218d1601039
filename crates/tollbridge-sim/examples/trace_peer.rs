//! Prints one peer's state at each chunk of a simulation, to explain a failure.
//!
//! `cargo run --release -p tollbridge-sim --example trace_peer -- SCENARIO PEER START_S END_S`

use std::collections::BTreeSet;
use std::error::Error;
use std::io::Write;
use std::net::IpAddr;

use tollbridge_netem::{LinkId, Scenario, TrueState, convert_seconds};
use tollbridge_proto::{CHUNK_DURATION, Instant, Status};
use tollbridge_sim::{Options, Simulation};

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [path, peer, start_s, end_s] = &arguments[..] else {
        return Err("expected the arguments SCENARIO PEER START_S END_S".into());
    };
    let scenario = Scenario::load_file(path.as_ref())?;
    let peer: u32 = peer.parse()?;
    let end = convert_seconds(end_s.parse()?).min(scenario.get_end_time());
    let mut simulation = Simulation::new(&scenario, Options::default())?;
    simulation.run_until(convert_seconds(start_s.parse()?))?;
    let mut stdout = std::io::stdout();
    while simulation.get_time() < end {
        if let Some(state) = simulation.list_states().find(|state| state.peer == peer)
            && let Some(status) = simulation.get_status(state.link)
        {
            writeln!(
                stdout,
                "{:.1} s {} layers {}/{} neighbours {} bids {} refused {}",
                (simulation.get_time() - Instant::ZERO).as_secs_f64(),
                describe_peer(&state, &status),
                status.played_layer_count,
                status.target_layer_count,
                status.neighbour_count,
                status.counters.bid_count,
                status.counters.refused_bid_count,
            )?;
            let ancestors =
                std::iter::successors(find_base_parent(&simulation, &status), |(_, status)| {
                    find_base_parent(&simulation, status)
                });
            // A loop is printed once.
            let mut links = BTreeSet::new();
            for (state, status) in ancestors.take_while(|(state, _)| links.insert(state.link)) {
                writeln!(stdout, "    from {}", describe_peer(&state, &status))?;
            }
        }
        simulation.run_until(simulation.get_time() + CHUNK_DURATION)?;
    }
    Ok(())
}

/// Returns the parent on stripe 0, unless it is the publisher or has exited.
fn find_base_parent(simulation: &Simulation, status: &Status) -> Option<(TrueState, Status)> {
    let stripe = status.stripes.iter().find(|stripe| stripe.stripe == 0)?;
    let IpAddr::V4(ip) = stripe.parent.ip() else { return None };
    let link = LinkId::from_ip(ip)?;
    Some((simulation.get_state(link)?, simulation.get_status(link).unwrap_or_default()))
}

/// Rates are in kbit/s, as estimate/true.
fn describe_peer(state: &TrueState, status: &Status) -> String {
    format!(
        "peer {} {:?} {:?} side {} base age {} ms, up {}/{} granted {} down {}/{}",
        state.peer,
        state.process,
        status.phase,
        state.side,
        status.base_age_ms.map_or("-".to_owned(), |age| age.to_string()),
        status.uplink_estimate_kbps,
        state.uplink.as_kbps(),
        status.granted_kbps,
        status.downlink_estimate_kbps,
        state.downlink.as_kbps(),
    )
}
