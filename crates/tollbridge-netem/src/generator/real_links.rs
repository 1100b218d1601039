//! The variant whose links are not the token bucket that the estimators assume.

use super::events::{LAST_CHANGE_S, build_selector};
use super::random::{Random, round_decimals};
use crate::Scenario;
use crate::scenario::{Amount, Direction, Event, EventKind, LinkClass, Operation, Range, Select};
use crate::trace::TracePair;

const LOSS_BURST_PACKETS: [f64; 2] = [2.0, 8.0];
const REORDER_SHARE: [f64; 2] = [0.0, 0.02];
const CABLE_BUFFER_BYTES: [f64; 2] = [128_000.0, 512_000.0];
const DSL_BUFFER_BYTES: [f64; 2] = [32_000.0, 128_000.0];
const CELLULAR_BUFFER_BYTES: [f64; 2] = [150_000.0, 1_000_000.0];
const TRACE_COUNT: usize = 4;
/// The share of the viewers that have a bulk flow in one direction.
const CROSS_TRAFFIC_SHARE: [f64; 2] = [0.05, 0.2];

/// Changes the links of the classes by their names, and adds two `cross_traffic` events. Every
/// viewer keeps its class, its delay and its NAT.
pub fn add_real_links(scenario: &mut Scenario, random: &mut Random) {
    let traces: Vec<_> =
        (0..TRACE_COUNT).map(|_| TracePair::generate(random.draw_integer(0..=999_999))).collect();
    for class in &mut scenario.classes {
        class.loss_burst_packets = round_decimals(random.draw_uniform(LOSS_BURST_PACKETS), 1);
        class.reorder = round_decimals(random.draw_uniform(REORDER_SHARE), 3);
        let buffer_bytes = match class.name.as_str() {
            "cable" => CABLE_BUFFER_BYTES,
            "dsl" => DSL_BUFFER_BYTES,
            "4g" | "metered" => {
                replace_rates(class, &traces);
                CELLULAR_BUFFER_BYTES
            }
            _ => continue,
        };
        class.queue_ms = None;
        class.buffer_bytes = Some(random.draw_log_uniform(buffer_bytes) as u32 / 1000 * 1000);
    }
    for direction in [Direction::Up, Direction::Down] {
        let at_s = f64::from(random.draw_integer(30..=80));
        let duration_s = f64::from(random.draw_integer(10..=30)).min(LAST_CHANGE_S - at_s);
        let share = round_decimals(random.draw_uniform(CROSS_TRAFFIC_SHARE), 3);
        let selector = build_selector(Select::Random, Amount::Fraction(share));
        let operation = Operation::CrossTraffic { duration_s, direction };
        scenario.events.push(Event { at_s, kind: EventKind::Apply { selector, operation } });
    }
}

fn replace_rates(class: &mut LinkClass, traces: &[TracePair]) {
    class.traces = traces.to_vec();
    (class.uplink_kbps, class.downlink_kbps) = (Range::default(), Range::default());
    (class.change_interval_s, class.change_factor) = (None, None);
}
