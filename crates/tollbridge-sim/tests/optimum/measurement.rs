//! Runs a static scenario, and measures what the viewers play and which prices they report.

use std::ops::Range;

use tollbridge_gate::get_replicate;
use tollbridge_netem::records::{PeerRole, RunRecords, TimelineRow};
use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_sim::{Options, Simulation};

use crate::solver::{LayerRates, Node, compute_increments};

pub struct Measurement {
    /// Every origin and viewer, by peer number.
    pub nodes: Vec<Node>,
    /// Each viewer's peer number and mean `Status::price`. An origin's price has a floor, which the
    /// linear program lacks.
    pub viewer_prices: Vec<(usize, f64)>,
    /// The mean played rates.
    pub rates: LayerRates,
}

/// Rates and prices are means over `scored_seconds`.
pub fn measure_scenario(scenario: &Scenario, scored_seconds: Range<u32>) -> Measurement {
    let options = Options { thread_count: 1, replicate: get_replicate(), ..Options::default() };
    let mut simulation = Simulation::new(scenario, options).expect("the scenario is valid");
    // Without churn, a peer's number is that of its link.
    let viewers = scenario.origins.count..scenario.origins.count + scenario.viewers;
    let mut viewer_prices: Vec<_> = viewers.map(|peer| (peer as usize, 0.0)).collect();
    for second in scored_seconds.clone() {
        simulation.run_until(convert_seconds(second.into())).expect("no event can fail");
        for (peer, price) in &mut viewer_prices {
            let status = simulation.get_status(LinkId(*peer as u32)).expect("every viewer runs");
            *price += f64::from(status.price) / scored_seconds.len() as f64;
        }
    }
    let records = simulation.run_to_end().expect("no event can fail");
    let peers = records.timeline.iter().map(|row| row.peer as usize);
    assert!(peers.eq(0..records.timeline.len()), "expected one timeline row per peer");
    let nodes = records.timeline.iter().map(build_node).collect();
    Measurement { nodes, viewer_prices, rates: compute_played_rates(&records, scored_seconds) }
}

fn build_node(row: &TimelineRow) -> Node {
    Node {
        nat: row.nat,
        uplink_kbps: if row.is_relaying() { row.uplink_kbps } else { 0.0 },
        downlink_kbps: if row.role == PeerRole::Viewer { row.downlink_kbps } else { 0.0 },
    }
}

/// As in the metrics, a layer counts only if it is unbroken since a keyframe.
fn compute_played_rates(records: &RunRecords, scored_seconds: Range<u32>) -> LayerRates {
    let count_chunks = |time_s: f64| (time_s / records.run.get_chunk_s()).round() as usize;
    let chunks = count_chunks(scored_seconds.start.into())..count_chunks(scored_seconds.end.into());
    let keyframe_chunk_count = count_chunks(records.run.keyframe_interval_s);
    let increments = compute_increments(&records.run.layer_kbps);
    let mut rates = LayerRates::default();
    for row in &records.playback {
        let mut layer_count = 0;
        for (chunk, digit) in (row.first_chunk as usize..).zip(row.layers.bytes()) {
            let limit = if chunk % keyframe_chunk_count == 0 { usize::MAX } else { layer_count };
            layer_count = usize::from(digit - b'0').min(limit);
            if chunks.contains(&chunk) {
                for (kbps, increment) in rates.0.iter_mut().zip(increments).take(layer_count) {
                    *kbps += increment;
                }
            }
        }
    }
    // One division of the sums keeps the rate of a layer without skipped chunks exact.
    LayerRates(rates.0.map(|kbps| kbps / chunks.len() as f64))
}
