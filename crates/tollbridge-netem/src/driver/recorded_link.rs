//! The capacities that the timeline states for a link that follows a trace.

use tollbridge_proto::{Bitrate, Duration, Instant};

use crate::Scenario;
use crate::scenario::EventKind;
use crate::trace::TraceCursor;

/// The timeline has the mean of each interval of this length.
const MEAN_INTERVAL: Duration = Duration::from_secs(1);

/// The traces of one viewer's uplink and downlink.
#[derive(Debug)]
pub struct RecordedLink {
    cursors: [TraceCursor; 2],
    /// The means of the current interval. `None` in a steady period, when the link leaves its traces.
    rates: Option<[Bitrate; 2]>,
}

impl RecordedLink {
    pub fn new(cursors: [TraceCursor; 2]) -> Self {
        Self { cursors, rates: None }
    }

    pub fn get_rates(&self) -> Option<[Bitrate; 2]> {
        self.rates
    }

    /// Moves to the interval from `start` to `end`.
    pub fn start_interval(&mut self, start: Instant, end: Instant, is_steady: bool) {
        let compute_rate = |cursor: &TraceCursor| cursor.compute_mean_rate(start, end);
        self.rates = (!is_steady).then(|| self.cursors.each_ref().map(compute_rate));
    }
}

/// Returns the next whole second after `start`, or an earlier start or end of a steady period.
pub fn get_interval_end(scenario: &Scenario, start: Instant) -> Instant {
    let next_second = (start.as_micros() + 1).next_multiple_of(MEAN_INTERVAL.as_micros());
    let steady_limits = scenario.events.iter().filter_map(|event| match event.kind {
        EventKind::Steady { duration_s } => Some([event.at_s, event.at_s + duration_s]),
        _ => None,
    });
    let clock = scenario.get_clock();
    (steady_limits.flatten().map(|time_s| clock.convert_to_instant(time_s)))
        .filter(|&time| time > start)
        .fold(Instant::from_micros(next_second), Instant::min)
}
