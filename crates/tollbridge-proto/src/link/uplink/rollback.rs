//! Restores the estimate from before an episode of delay, once that delay has ended.
//!
//! An episode resembles a drop of the rate, and the lower estimate leaves too little traffic to
//! refute it. If the rate has really dropped, the delay returns at once, and is then believed.

use super::estimator::Estimator;
use crate::{Duration, Instant};

/// A report with less excess over its prediction confirms the estimate.
const MAX_PUNCTUAL_EXCESS_MS: f32 = 10.0;
/// A report with more excess starts an episode.
const MIN_EPISODE_EXCESS_MS: f32 = 40.0;
/// An estimate is restored at most this long after a report has confirmed it.
const MAX_CHECKPOINT_AGE: Duration = Duration::from_millis(2_500);
/// No episode starts for this long after a rollback.
const VERIFICATION_DURATION: Duration = Duration::from_millis(1_500);
/// An estimate with a larger relative error is not restored.
const MAX_RATE_ERROR: f32 = 0.15;
/// An estimate that has kept this share of its rate stays.
const MIN_RETAINED_SHARE: f32 = 0.75;

/// The last confirmed estimate, and the episode since then.
#[derive(Debug, Clone, Default)]
pub struct Rollback {
    checkpoint: Option<(Instant, Estimator)>,
    has_episode: bool,
    verification_end: Instant,
}

impl Rollback {
    /// Records a report whose delay exceeds its prediction by `excess_ms`, before `estimator` has
    /// fitted it. Returns the estimate to restore, if the report ends an episode that lowered it.
    pub fn record_report(
        &mut self,
        now: Instant,
        excess_ms: f32,
        estimator: &Estimator,
    ) -> Option<Estimator> {
        self.checkpoint.take_if(|(time, _)| now - *time > MAX_CHECKPOINT_AGE);
        self.has_episode |= excess_ms > MIN_EPISODE_EXCESS_MS && now >= self.verification_end;
        self.has_episode &= self.checkpoint.is_some();
        if excess_ms >= MAX_PUNCTUAL_EXCESS_MS {
            return None;
        }
        if !self.has_episode {
            if estimator.get_rate_error() < MAX_RATE_ERROR {
                self.checkpoint = Some((now, estimator.clone()));
            }
            return None;
        }
        let (_, restored) = self.checkpoint.take_if(|(_, saved)| {
            estimator.get_model().rate < saved.get_model().rate * MIN_RETAINED_SHARE
        })?;
        self.verification_end = now + VERIFICATION_DURATION;
        Some(restored)
    }
}

#[cfg(test)]
mod tests {
    use super::super::log::{InitialQueue, SendLog};
    use super::*;

    /// Records `(time_ms, excess_ms, estimated_rate)` in turn, and returns the restored rates.
    fn list_restored_rates(reports: &[(u64, f32, f32)]) -> Vec<f32> {
        let mut rollback = Rollback::default();
        let record_report = |&(time_ms, excess_ms, rate): &(u64, f32, f32)| {
            let now = Instant::from_test_millis(time_ms);
            let mut estimator = Estimator::new(now);
            estimator.restart(now, &mut SendLog::default(), 0, InitialQueue::default(), rate);
            estimator.handle_overflow();
            Some(rollback.record_report(now, excess_ms, &estimator)?.get_model().rate.round())
        };
        reports.iter().filter_map(record_report).collect()
    }

    #[test]
    fn end_of_an_episode_restores_the_rate_and_a_returning_delay_is_believed() {
        let episode = [(0, 0.0, 900.0), (100, 200.0, 900.0), (600, 0.0, 300.0)];
        assert_eq!(list_restored_rates(&episode), [900.0]);
        let repetition = [(650, 0.0, 900.0), (800, 200.0, 900.0), (1_400, 0.0, 300.0)];
        assert_eq!(list_restored_rates(&[episode, repetition].concat()), [900.0]);
    }

    #[test]
    fn lasting_delay_small_drop_or_drop_without_an_episode_restores_nothing() {
        for (excess_ms, end_ms, rate) in
            [(200.0, 3_000, 300.0), (200.0, 600, 800.0), (20.0, 600, 300.0)]
        {
            let reports = [(0, 0.0, 900.0), (100, excess_ms, 900.0), (end_ms, 0.0, rate)];
            assert!(list_restored_rates(&reports).is_empty(), "{reports:?}");
        }
    }
}
