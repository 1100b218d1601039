//! The utilization of an origin's event loop, where CPU-intensive sessions cause most of it.

use crate::Duration;

/// The time constant of the load.
const SMOOTHING_TIME: Duration = Duration::from_millis(200);
/// A CPU-intensive session costs about ten times as much as another, so this share of the sessions
/// causes half of the load.
const MIN_INTENSIVE_SHARE: f64 = 0.1;
/// Above this load, only the base layer and the first relay of a stripe are admitted.
const BUSY_LOAD: f64 = 0.35;
/// The time above this load is kept for joins and introductions.
const MAX_ADMISSION_LOAD: f64 = 0.5;
/// A session that still asks at this age has found no other supplier. It gets the base layer up to
/// [`MAX_LOAD`].
const BASE_FALLBACK_AGE: Duration = Duration::from_secs(2);
/// The same for the enhancements, and their load limit.
const ENHANCEMENT_FALLBACK_AGE: Duration = Duration::from_secs(8);
const MAX_ENHANCEMENT_LOAD: f64 = 0.7;
/// Children are shed above this load.
const MAX_LOAD: f64 = 0.8;
/// The time for which the load exceeds [`MAX_LOAD`] before each step of shedding.
const SHEDDING_INTERVAL: Duration = Duration::from_millis(300);

/// The smoothed share of the time for which the driver's thread works.
#[derive(Debug, Default)]
pub struct CpuLoad {
    /// The work since the last update.
    busy_time: Duration,
    load: f64,
    /// The smoothed share of the sessions that are CPU-intensive.
    intensive_share: f64,
    excess_duration: Duration,
}

impl CpuLoad {
    pub fn record_busy_time(&mut self, busy_time: Duration) {
        self.busy_time += busy_time;
    }

    /// Takes the step for `elapsed`. `sample` says of some sessions whether they are CPU-intensive.
    /// Returns the share of their subscriptions to shed now, if any.
    pub fn update_load(
        &mut self,
        elapsed: Duration,
        sample: impl Iterator<Item = bool>,
    ) -> Option<f64> {
        let (count, intensive_count) = sample.fold((0.0, 0.0), |(count, sum), is_intensive| {
            (count + 1.0, sum + f64::from(is_intensive))
        });
        let window_s = (SMOOTHING_TIME + elapsed).as_secs_f64();
        let weight = elapsed.as_secs_f64() / window_s;
        self.intensive_share +=
            weight * (intensive_count / f64::max(count, 1.0) - self.intensive_share);
        let busy_s = std::mem::take(&mut self.busy_time).as_secs_f64();
        self.load = (self.load * (1.0 - weight) + busy_s / window_s).min(1.0);
        self.excess_duration = match self.is_busy() && self.load > MAX_LOAD {
            true => self.excess_duration + elapsed,
            false => Duration::ZERO,
        };
        (self.excess_duration >= SHEDDING_INTERVAL).then(|| {
            self.excess_duration = Duration::ZERO;
            1.0 - MAX_LOAD / self.load
        })
    }

    /// Returns whether the media of CPU-intensive sessions is restricted.
    fn is_busy(&self) -> bool {
        self.load > BUSY_LOAD && self.intensive_share > MIN_INTENSIVE_SHARE
    }

    /// Returns whether a CPU-intensive session of `session_age` may take any enhancement.
    pub fn admits_enhancements(&self, session_age: Duration) -> bool {
        !self.is_busy()
            || (session_age > ENHANCEMENT_FALLBACK_AGE && self.load < MAX_ENHANCEMENT_LOAD)
    }

    /// Returns whether a busy origin gives the base layer to such a session.
    pub fn admits_base(&self, session_age: Duration) -> bool {
        self.has_headroom() || (session_age > BASE_FALLBACK_AGE && self.load < MAX_LOAD)
    }

    /// Returns whether a busy origin still admits the base layer and first relays.
    pub fn has_headroom(&self) -> bool {
        self.load < MAX_ADMISSION_LOAD
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_restricts_in_steps_and_only_with_enough_intensive_sessions() {
        for (busy_ms, intensive_count, expected) in [
            (20, 80, (false, true, false)),
            (45, 80, (true, true, false)),
            (70, 80, (true, false, false)),
            (95, 80, (true, false, true)),
            (95, 5, (false, false, false)),
        ] {
            let (mut load, mut has_shed) = (CpuLoad::default(), false);
            for _ in 0..20 {
                load.record_busy_time(Duration::from_millis(busy_ms));
                let sample = (0..100).map(|index| index < intensive_count);
                has_shed |= load.update_load(Duration::from_millis(100), sample).is_some();
            }
            assert_eq!((load.is_busy(), load.has_headroom(), has_shed), expected, "{busy_ms} ms");
        }
    }

    #[test]
    fn session_without_another_supplier_is_served_while_the_load_permits() {
        for (load, age_s, expected) in [
            (0.6, 1, (false, false)),
            (0.6, 3, (true, false)),
            (0.6, 9, (true, true)),
            (0.75, 9, (true, false)),
            (0.9, 9, (false, false)),
        ] {
            let cpu_load = CpuLoad { load, intensive_share: 0.2, ..CpuLoad::default() };
            let age = Duration::from_secs(age_s);
            let admitted = (cpu_load.admits_base(age), cpu_load.admits_enhancements(age));
            assert_eq!(admitted, expected, "load {load}, age {age_s} s");
        }
    }
}
