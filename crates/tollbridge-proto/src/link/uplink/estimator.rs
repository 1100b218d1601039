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
/// Observations are refitted for this long before they become part of the prior.
const BLOCK_DURATION: Duration = Duration::from_millis(700);

/// The estimate of the uplink's rate and bucket depth.
#[derive(Debug, Clone)]
pub struct Estimator {
    /// The belief from the consumed observations.
    prior: Belief,
    posterior: Belief,
    block_start: Instant,
}

impl Estimator {
    pub fn new(now: Instant) -> Self {
        Self { prior: INITIAL_BELIEF, posterior: INITIAL_BELIEF, block_start: now }
    }

    pub fn get_model(&self) -> Model {
        self.posterior.get_mean()
    }

    /// Returns the relative standard error of the rate.
    pub fn get_rate_error(&self) -> f32 {
        self.posterior.log_rate_deviation
    }

    /// Fits the model to `log`, which loses the entries before a detected change.
    pub fn fit_log(&mut self, now: Instant, log: &mut SendLog) {
        self.update_posterior(log);
        if let Some(change) = detect_change(log, self.get_model()) {
            self.restart(now, log, change.index, change.initial_queue, change.rate);
            self.update_posterior(log);
        }
        if now >= self.block_start + BLOCK_DURATION {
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
