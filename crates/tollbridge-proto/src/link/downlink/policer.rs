//! Limits the subscriptions behind a policer, which drops the excess and queues nothing.
//!
//! Its token bucket is empty at each loss, so the rate that arrives between two losses is its own.

use super::super::LinkLoad;
use super::super::path::Arrival;
use super::loss::{LossDetector, LossSample};
use crate::{Bitrate, Duration, Instant};

/// A sample runs from a loss to the first loss after this time.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// An overloaded policer drops packets of every chunk, so a longer time without loss ends a sample.
const MAX_LOSS_INTERVAL: Duration = Duration::from_millis(300);
/// The loss on most paths that shows an overload, beyond 1.5 times the background loss.
const MIN_OVERLOAD_LOSS: f64 = 0.15;
/// The weight of one sample in the background loss, and the time without a sample that resets it.
const BACKGROUND_GAIN: f64 = 0.2;
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// No repair within the playout delay makes up for a higher loss.
const MAX_BACKGROUND_LOSS: f64 = 0.4;
/// The share of the measured rate that is left beside control packets and repairs.
const SUBSCRIBED_SHARE: f64 = 0.92;
/// The slowest supported downlink. A lower sample shows a sender's limit.
const MIN_RATE: Bitrate = Bitrate::from_kbps(400);
/// The time from an overload to a trial of the next layer, and between trials. A token bucket hides
/// an overload for seconds.
const TRIAL_INTERVAL: Duration = Duration::from_secs(4);
/// The time from a failed trial to the next, which leaves room for four trials in promise 4's 30 s.
const FAILED_TRIAL_INTERVAL: Duration = Duration::from_secs(12);
/// An overload within this time after a trial shows that it has failed.
const TRIAL_DURATION: Duration = Duration::from_secs(15);
/// The limit ends at this multiple of the subscribed rate.
const MAX_LOAD_FACTOR: u64 = 3;

/// Measures a policer from its losses. The limit rises at each deadline, whatever the estimates say.
#[derive(Debug, Clone, Default)]
pub struct PolicerLimit {
    rate: Option<Bitrate>,
    /// The limit after the last overload.
    measured_rate: Bitrate,
    next_trial_at: Instant,
    trial_end: Instant,
    /// The packets since the first loss of the current sample.
    sample: Option<LossDetector>,
    lost_at: Instant,
    /// The smoothed loss of consecutive samples. Loss that outlasts a lower load is not caused by it.
    background_loss: f64,
    sampled_at: Instant,
}

impl PolicerLimit {
    pub fn get_rate(&self) -> Option<Bitrate> {
        self.rate
    }

    /// Discards the current sample, whose losses have another cause.
    pub fn cancel_sample(&mut self) {
        self.sample = None;
    }

    pub fn handle_arrival(&mut self, now: Instant, arrival: &Arrival, subscribed: Bitrate) {
        if now > self.lost_at + MAX_LOSS_INTERVAL {
            self.cancel_sample();
        }
        if let Some(sample) = &mut self.sample {
            // A policer drops the end of a burst, which a control packet may be the first to show.
            let is_media = arrival.is_media || arrival.lost_count > 0;
            sample.handle_arrival(now, &Arrival { is_media, ..*arrival });
        }
        if arrival.lost_count > 0 {
            self.lost_at = now;
            let detector = self.sample.get_or_insert_with(|| LossDetector::new(now));
            if let Some(sample) = detector.take_sample(now, SAMPLE_DURATION) {
                self.apply_sample(now, sample, subscribed);
            }
        }
    }

    /// Raises the limit when a trial is due, and removes it once it is far above the load.
    pub fn update(&mut self, now: Instant, load: &LinkLoad) {
        // Repairs make up for background loss, so none explains an incomplete chunk.
        if load.has_shortfall {
            self.background_loss = 0.0;
        }
        if let Some(rate) = self.rate.filter(|_| now >= self.next_trial_at) {
            let doubled = Some(rate * 2).filter(|_| rate < load.subscribed * MAX_LOAD_FACTOR);
            self.rate = load.next_layer.filter(|&next_rate| next_rate > rate).or(doubled);
            (self.next_trial_at, self.trial_end) = (now + TRIAL_INTERVAL, now + TRIAL_DURATION);
        }
    }

    fn apply_sample(&mut self, now: Instant, sample: LossSample, subscribed: Bitrate) {
        let mut rate = sample.received_rate.scale_by(SUBSCRIBED_SHARE).max(MIN_RATE);
        if now > std::mem::replace(&mut self.sampled_at, now) + BACKGROUND_TIMEOUT {
            self.background_loss = 0.0;
        }
        // The second term is about two standard errors of the loss.
        let tolerance = 1.5 * self.background_loss + 0.8 / f64::from(sample.packet_count).sqrt();
        if sample.lost_share < MAX_BACKGROUND_LOSS {
            self.background_loss += BACKGROUND_GAIN * (sample.lost_share - self.background_loss);
        }
        if rate >= subscribed || sample.lost_share <= MIN_OVERLOAD_LOSS + tolerance {
            return;
        }
        let is_trial = now < self.trial_end;
        // One sample is too noisy to take a layer that arrived before the trial.
        if is_trial && self.measured_rate < subscribed {
            rate = rate.max(self.measured_rate);
        }
        (self.rate, self.measured_rate) = (Some(rate), rate);
        self.next_trial_at = now + if is_trial { FAILED_TRIAL_INTERVAL } else { TRIAL_INTERVAL };
    }
}
