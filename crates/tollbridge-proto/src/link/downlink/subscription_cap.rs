//! Caps the subscriptions after an overload that the downlink's estimate does not show.

use super::super::LinkLoad;
use crate::{Bitrate, Duration, Instant};

/// The share of the overloading rate that is left beside control packets and repairs.
const SUBSCRIBED_SHARE: f64 = 0.92;
/// The slowest supported downlink.
const MIN_RATE: Bitrate = Bitrate::from_kbps(400);
/// The time from an overload to a trial of the next layer, and between trials. A token bucket or a
/// deep queue hides an overload for seconds.
const TRIAL_INTERVAL: Duration = Duration::from_secs(4);
/// The time from a failed trial to the next, which leaves room for four trials in promise 4's 30 s.
const FAILED_TRIAL_INTERVAL: Duration = Duration::from_secs(12);
/// An overload within this time after a trial shows that it has failed.
const TRIAL_DURATION: Duration = Duration::from_secs(15);
/// The cap ends at this multiple of the subscribed rate.
const MAX_LOAD_FACTOR: u64 = 3;
/// A long queue takes one layer per interval.
const DROP_INTERVAL: Duration = Duration::from_millis(500);

/// The cap rises at each deadline, whatever the estimates say.
#[derive(Debug, Clone, Default)]
pub struct SubscriptionCap {
    rate: Option<Bitrate>,
    /// The cap after the last overload, and the time of that overload.
    lowered_rate: Bitrate,
    lowered_at: Instant,
    next_trial_at: Instant,
    trial_end: Instant,
    has_failed: bool,
}

impl SubscriptionCap {
    pub fn get_rate(&self) -> Option<Bitrate> {
        self.rate
    }

    /// Returns whether a cap applies whose last overload followed a trial.
    pub fn has_failed_trial(&self) -> bool {
        self.has_failed && self.rate.is_some()
    }

    /// Raises the cap when a trial is due, and removes it once it is far above the load.
    pub fn update(&mut self, now: Instant, load: &LinkLoad) {
        if let Some(rate) = self.rate.filter(|_| now >= self.next_trial_at) {
            let doubled = Some(rate * 2).filter(|_| rate < load.subscribed * MAX_LOAD_FACTOR);
            self.rate = load.next_layer.filter(|&next_rate| next_rate > rate).or(doubled);
            (self.next_trial_at, self.trial_end) = (now + TRIAL_INTERVAL, now + TRIAL_DURATION);
        }
    }

    /// Takes the layers that do not fit a policer of `policed_rate`.
    pub fn handle_policer(&mut self, now: Instant, policed_rate: Bitrate, subscribed: Bitrate) {
        let rate = compute_cap(policed_rate);
        // One sample is too noisy to take a layer that arrived before the trial.
        let is_trial = now < self.trial_end && self.lowered_rate < subscribed;
        if rate < subscribed {
            self.lower_rate(now, if is_trial { rate.max(self.lowered_rate) } else { rate });
        }
    }

    /// Takes the top layer, and postpones the next trial.
    pub fn handle_long_queue(&mut self, now: Instant, subscribed: Bitrate) {
        if now >= self.lowered_at + DROP_INTERVAL {
            self.lower_rate(now, compute_cap(subscribed));
        }
    }

    fn lower_rate(&mut self, now: Instant, rate: Bitrate) {
        (self.rate, self.lowered_rate, self.lowered_at) = (Some(rate), rate, now);
        self.has_failed = now < self.trial_end;
        self.next_trial_at =
            now + if self.has_failed { FAILED_TRIAL_INTERVAL } else { TRIAL_INTERVAL };
    }
}

fn compute_cap(overloading_rate: Bitrate) -> Bitrate {
    overloading_rate.scale_by(SUBSCRIBED_SHARE).max(MIN_RATE)
}
