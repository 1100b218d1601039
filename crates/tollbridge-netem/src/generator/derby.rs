//! The variant with five times the audience, half of which waits for the first chunk.

use crate::Scenario;
use crate::scenario::{Event, EventKind};

pub const VIEWER_COUNT: u32 = 200_000;
const WAITING_SHARE: f64 = 0.5;
/// The waiting viewers join between these times.
const WAITING_JOINS_S: [f64; 2] = [-50.0, -20.0];
const LATE_JOINS_START_S: f64 = 20.0;
const LATE_JOINS_PER_SECOND: f64 = 3_000.0;
/// The faults and the steady period follow the late joins.
const EVENT_DELAY_S: f64 = 55.0;

/// Replaces the joins, lengthens the churn and delays the other events. Call it after every other
/// variant that adds an event.
pub fn reschedule_events(scenario: &mut Scenario) {
    scenario.duration_s += EVENT_DELAY_S;
    scenario.events.retain(|event| !matches!(event.kind, EventKind::Join { .. }));
    for event in &mut scenario.events {
        match &mut event.kind {
            EventKind::Churn { duration_s, .. } => *duration_s += EVENT_DELAY_S,
            _ => event.at_s += EVENT_DELAY_S,
        }
    }
    let ([start_s, end_s], late_share) = (WAITING_JOINS_S, 1.0 - WAITING_SHARE);
    let late_duration_s = f64::from(VIEWER_COUNT) * late_share / LATE_JOINS_PER_SECOND;
    let joins = [
        (start_s, EventKind::Join { fraction: WAITING_SHARE, over_s: end_s - start_s }),
        (LATE_JOINS_START_S, EventKind::Join { fraction: late_share, over_s: late_duration_s }),
    ];
    scenario.events.splice(..0, joins.map(|(at_s, kind)| Event { at_s, kind }));
}
