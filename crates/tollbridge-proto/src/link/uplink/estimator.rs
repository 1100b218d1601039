//! Tracks the uplink's model: a Bayesian filter between changes, and a restart at each change.

use super::belief::Belief;
use super::change::detect_change;
use super::log::{InitialQueue, SendLog};
use super::model::{Model, convert_to_millis};
use crate::{Duration, Instant};

/// 2 Mbit/s within a factor of 3, and a bucket of up to a few tens of kilobytes.
const INITIAL_BELIEF: Belief = Belief {
    log_rate: 5.5,
    log_rate_deviation: 1.1,
    depth: 4_000.0,
    depth_slope: 0.0,
    depth_deviation: 14_000.0,
};
/// 64 kbit/s and 40 Gbit/s.
const LOG_RATE_RANGE: (f32, f32) = (2.1, 15.4);
/// The random walk of the logarithmic rate, per square root of a second.
const RATE_DRIFT: f32 = 0.015;
/// The same for the depth: a part in bytes and a part in time at the current rate.
const DEPTH_DRIFT_BYTES: f32 = 150.0;
const DEPTH_DRIFT_MS: f32 = 0.3;
/// The deviation of the logarithmic rate just after a change.
const CHANGE_DEVIATION: f32 = 0.35;
/// After this long without a fit, the rate may have changed unseen, at this rate of random walk.
const MAX_OBSERVATION_GAP: Duration = Duration::from_secs(2);
const UNOBSERVED_DRIFT: f32 = 0.12;
/// The least deviation of a rate that only has lower bounds.
const UNBOUNDED_DEVIATION: f32 = 0.6;
/// Observations are refitted for this long before they become part of the prior.
const BLOCK_DURATION: Duration = Duration::from_millis(700);

/// The estimate of the uplink's rate and bucket depth.
#[derive(Debug, Clone)]
pub struct Estimator {
    /// The belief from the consumed observations.
    prior: Belief,
    posterior: Belief,
    block_start: Instant,
    fit_time: Instant,
    restart_time: Instant,
}

impl Estimator {
    pub fn new(now: Instant) -> Self {
        Self {
            prior: INITIAL_BELIEF,
            posterior: INITIAL_BELIEF,
            block_start: now,
            fit_time: now,
            restart_time: now,
        }
    }

    pub fn get_model(&self) -> Model {
        self.posterior.get_mean()
    }

    /// Returns the relative standard error of the rate.
    pub fn get_rate_error(&self) -> f32 {
        self.posterior.log_rate_deviation
    }

    /// Returns the standard error of the depth, in bytes.
    pub fn get_depth_error(&self) -> f32 {
        self.posterior.depth_deviation
    }

    pub fn get_fit_time(&self) -> Instant {
        self.fit_time
    }

    pub fn get_restart_time(&self) -> Instant {
        self.restart_time
    }

    /// Fits the model to `log`, which loses the entries before a detected change.
    pub fn fit_log(&mut self, now: Instant, log: &mut SendLog) {
        let gap = now - std::mem::replace(&mut self.fit_time, now);
        if gap > MAX_OBSERVATION_GAP {
            let deviation =
                (UNOBSERVED_DRIFT * (gap.as_secs_f64() as f32).sqrt()).min(CHANGE_DEVIATION);
            self.prior = self.prior.add_noise(
                (deviation.powi(2) - self.prior.log_rate_deviation.powi(2)).max(0.0),
                0.0,
            );
            self.posterior = self.prior;
        }
        self.update_posterior(log);
        if let Some(change) = detect_change(log, self.get_model()) {
            self.restart(now, log, change.index, change.initial_queue, change.rate);
            self.update_posterior(log);
        }
        let has_risen =
            self.posterior.log_rate > self.prior.log_rate + 0.5 * self.prior.log_rate_deviation;
        if has_risen && !log.has_saturated_observation() {
            self.start_block(now, log);
            self.widen_upward();
        } else if now >= self.block_start + BLOCK_DURATION {
            self.start_block(now, log);
        }
    }

    /// Forgets the rate and the entries before `index`, and starts again from about `rate`.
    pub fn restart(
        &mut self,
        now: Instant,
        log: &mut SendLog,
        index: usize,
        initial_queue: InitialQueue,
        rate: f32,
    ) {
        log.truncate_front(index, initial_queue);
        set_consumed(log, false);
        let depth_deviation = self.prior.add_noise(1.0, 0.0).depth_deviation;
        self.prior = Belief {
            log_rate: rate.ln().clamp(LOG_RATE_RANGE.0, LOG_RATE_RANGE.1),
            log_rate_deviation: CHANGE_DEVIATION.max(self.prior.log_rate_deviation),
            depth: self.prior.depth,
            depth_slope: 0.0,
            depth_deviation: depth_deviation.hypot(1_000.0),
        };
        self.posterior = self.prior;
        self.block_start = now;
        self.restart_time = now;
    }

    /// Restores the upper tail that a Gaussian loses when lower bounds alone push it upward.
    fn widen_upward(&mut self) {
        let deviation = self.prior.log_rate_deviation;
        let widened = (2.0 * deviation).min(UNBOUNDED_DEVIATION).max(deviation);
        self.prior = self.prior.add_noise(widened.powi(2) - deviation.powi(2), 0.0);
        self.prior.log_rate += widened - deviation;
        self.posterior = self.prior;
    }

    fn update_posterior(&mut self, log: &SendLog) {
        self.posterior = self.prior.compute_posterior(log, self.posterior);
        self.posterior.log_rate = self.posterior.log_rate.clamp(LOG_RATE_RANGE.0, LOG_RATE_RANGE.1);
    }

    fn start_block(&mut self, now: Instant, log: &mut SendLog) {
        let elapsed_s = convert_to_millis(now - self.block_start) / 1e3;
        let depth_drift = DEPTH_DRIFT_BYTES + DEPTH_DRIFT_MS * self.get_model().rate;
        self.prior = self
            .posterior
            .add_noise(RATE_DRIFT.powi(2) * elapsed_s, depth_drift.powi(2) * elapsed_s);
        self.posterior = self.prior;
        self.block_start = now;
        set_consumed(log, true);
    }
}

fn set_consumed(log: &mut SendLog, is_consumed: bool) {
    let probes = log.entries.iter_mut().filter_map(|entry| entry.probe.as_mut());
    for observation in probes.filter_map(|probe| probe.observation.as_mut()) {
        observation.is_consumed = is_consumed;
    }
}
