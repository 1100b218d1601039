//! The variant that has every kind of failure of a match in one run.

use super::events::{FAULT_TIMES_S, build_selector};
use crate::Scenario;
use crate::scenario::{Amount, Event, EventKind, Operation, Select};

/// Replaces the join and the three drawn faults. Call it before any other variant adds an event.
pub fn replace_faults(scenario: &mut Scenario) {
    scenario.events.retain(|event| {
        !matches!(event.kind, EventKind::Join { .. }) && !FAULT_TIMES_S.contains(&event.at_s)
    });
    let apply = |select, amount, operation| EventKind::Apply {
        selector: build_selector(select, amount),
        operation,
    };
    let partition = Operation::Partition { duration_s: 10.0, origin_count: 3 };
    let events = [
        (0.0, EventKind::Join { fraction: 0.2, over_s: 10.0 }),
        (15.0, EventKind::Join { fraction: 0.8, over_s: 5.0 }),
        (40.0, apply(Select::MostDescendants, Amount::Count(100), Operation::Crash)),
        (50.0, EventKind::CrashHost { count: 2 }),
        (60.0, apply(Select::Random, Amount::Fraction(0.3), partition)),
        (80.0, apply(Select::Origins, Amount::Count(1), Operation::Crash)),
        (90.0, EventKind::CrashPublisher),
    ];
    scenario.events.extend(events.map(|(at_s, kind)| Event { at_s, kind }));
    scenario.events.sort_by(|first, second| first.at_s.total_cmp(&second.at_s));
}
