//! The steps of a `crash_publisher` event, for the simulator and the swarm alike.

use std::collections::VecDeque;

use tollbridge_proto::Instant;

use crate::Scenario;
use crate::scenario::EventKind;

/// Something that a runner does to a publisher. No publisher is in the timeline.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TakeoverStep {
    /// Start a second publisher on [`LinkId::STANDBY`](crate::LinkId::STANDBY).
    StartStandby,
    /// End the first one without notice.
    CrashPublisher,
}

/// The steps that are still to be taken.
#[derive(Debug, Default)]
pub struct TakeoverPlan(VecDeque<(Instant, TakeoverStep)>);

impl TakeoverPlan {
    /// Creates the plan of `scenario`. The standby starts halfway to the crash, so that it does not
    /// compete for the first epoch.
    pub fn new(scenario: &Scenario) -> Self {
        let clock = scenario.get_clock();
        let events = scenario.events.iter().filter(|event| event.kind == EventKind::CrashPublisher);
        let steps = events.flat_map(|event| {
            [
                (clock.convert_to_instant(event.at_s / 2.0), TakeoverStep::StartStandby),
                (clock.convert_to_instant(event.at_s), TakeoverStep::CrashPublisher),
            ]
        });
        Self(steps.collect())
    }

    /// Returns the next step, if it is due at `now`.
    pub fn poll_step(&mut self, now: Instant) -> Option<TakeoverStep> {
        self.0.pop_front_if(|(time, _)| *time <= now).map(|(_, step)| step)
    }
}
