//! The end of a broadcast, as publishers and origins pass it on.
//!
//! An end applies to every publisher and viewer that started before it. Ages on monotonic clocks
//! decide that, so it holds across timelines, epochs and wall clocks.

use serde::{Deserialize, Serialize};

use crate::clock::DRIFT_BOUND;
use crate::{Duration, Instant};

/// Ends that are closer in time count as one. The errors of their ages would otherwise let each
/// replace the other for ever.
const MIN_END_INTERVAL: Duration = Duration::from_millis(250);

/// An end in a message.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct EndReport {
    /// A random identifier. A node judges each end once, so a clock that stops cannot revive one.
    pub id: u32,
    /// The time since the end. It is never too low, so no later broadcast is ended.
    pub age: Duration,
}

impl EndReport {
    /// Returns the report after `elapsed` has passed on a clock that may drift.
    #[must_use]
    pub fn add_elapsed_time(self, elapsed: Duration) -> Self {
        Self { age: self.age + elapsed.scale_by(1.0 + DRIFT_BOUND), ..self }
    }
}

/// The latest end that a node knows.
#[derive(Debug, Default)]
pub struct LatestEnd(Option<(Instant, EndReport)>);

impl LatestEnd {
    /// Returns the end with its age at `now`.
    pub fn get_report(&self, now: Instant) -> Option<EndReport> {
        self.0.map(|(made_at, report)| report.add_elapsed_time(now - made_at))
    }

    /// Handles a `report` that was made no earlier than `made_at`. Returns whether it is of another
    /// and later end, which replaces the known one.
    pub fn record_report(&mut self, now: Instant, made_at: Instant, report: EndReport) -> bool {
        let is_later = (self.get_report(now)).is_none_or(|known| {
            known.id != report.id && report.age + (now - made_at) + MIN_END_INTERVAL < known.age
        });
        if is_later {
            self.0 = Some((made_at, report));
        }
        is_later
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_another_and_later_end_replaces_the_known_one() {
        let (mut end, now) = (LatestEnd::default(), Instant::ZERO + Duration::from_secs(10));
        for (id, age_s, transit_s, expected) in [
            (1, 86_400, 0, true),
            (1, 5, 0, false),
            (2, 86_399, 2, false),
            (2, 5, 2, true),
            (1, 86_400, 0, false),
            (3, 7, 0, false),
        ] {
            let report = EndReport { id, age: Duration::from_secs(age_s) };
            let made_at = now - Duration::from_secs(transit_s);
            assert_eq!(end.record_report(now, made_at, report), expected, "{report:?}");
        }
        assert_eq!(end.get_report(now).map(|end| (end.id, end.age.as_millis())), Some((2, 7_000)));
    }
}
