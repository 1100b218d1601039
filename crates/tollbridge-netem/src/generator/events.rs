//! The events of a generated scenario: a join, churn, three faults and a steady period.

use super::random::{Random, round_decimals};
use crate::scenario::Amount::{Count, Fraction};
use crate::scenario::{Amount, Event, EventKind, Operation, Select, Selector};

pub const STEADY_START_S: f64 = 100.0;
pub const STEADY_DURATION_S: f64 = 50.0;
/// Churn and misbehaviour end by this time.
pub const LAST_CHANGE_S: f64 = STEADY_START_S - 1.0;
const CHURN_START_S: f64 = 10.0;
pub const FAULT_TIMES_S: [f64; 3] = [35.0, 55.0, 75.0];

pub fn draw_events(random: &mut Random) -> Vec<Event> {
    let churn = EventKind::Churn {
        duration_s: LAST_CHANGE_S - CHURN_START_S,
        fraction_per_minute: round_decimals(random.draw_uniform([0.03, 0.1]), 3),
        crash_share: 0.5,
    };
    let join = EventKind::Join { fraction: 1.0, over_s: random.draw_integer(10..=30).into() };
    let faults = FAULT_TIMES_S.map(|at_s| (at_s, draw_fault(random)));
    let steady = (STEADY_START_S, EventKind::Steady { duration_s: STEADY_DURATION_S });
    let events = [(0.0, join), (CHURN_START_S, churn)].into_iter().chain(faults).chain([steady]);
    events.map(|(at_s, kind)| Event { at_s, kind }).collect()
}

/// Returns a selector over all classes, whose operations start at once.
pub fn build_selector(select: Select, amount: Amount) -> Selector {
    Selector { select, amount, class: None, over_s: 0.0 }
}

/// Draws the values of all nine kinds of fault, and then chooses one kind.
fn draw_fault(random: &mut Random) -> EventKind {
    let share = round_decimals(random.draw_uniform([0.05, 0.4]), 2);
    let count = Count(random.draw_integer(40..=400));
    let select_random = |share_factor: f64, class: Option<&str>, over_s| Selector {
        select: Select::Random,
        amount: Fraction(round_decimals(share * share_factor, 2)),
        class: class.map(str::to_owned),
        over_s,
    };
    let faults = [
        (build_selector(Select::MostDescendants, count), Operation::Crash),
        (
            build_selector(Select::Busiest, count),
            Operation::Pause { duration_s: random.choose_item([1.0, 2.0, 8.0]) },
        ),
        (build_selector(Select::LargestUplink, count), Operation::Restart { duration_s: 2.0 }),
        (select_random(0.5, None, 10.0), Operation::Leave),
        (select_random(1.0, Some("4g"), 10.0), Operation::Rebind),
        (build_selector(Select::Origins, Count(random.draw_integer(1..=2))), Operation::Crash),
        (
            select_random(1.0, None, 0.0),
            Operation::Partition {
                duration_s: random.draw_integer(4..=15).into(),
                origin_count: random.draw_integer(2..=4),
            },
        ),
        (
            select_random(2.0, Some(random.choose_item(["fiber", "cable"])), 0.0),
            Operation::ScaleLink {
                duration_s: random.draw_integer(5..=15).into(),
                uplink_factor: 0.3,
                downlink_factor: 1.0,
            },
        ),
        (
            select_random(0.25, Some("dsl"), 5.0),
            Operation::SetLink { duration_s: 15.0, uplink_kbps: None, downlink_kbps: Some(400.0) },
        ),
    ];
    let (selector, operation) = random.choose_item(faults);
    EventKind::Apply { selector, operation }
}
