//! The rate that a viewer may subscribe to: upgrades, trials and their backoff.

use super::super::LinkLoad;
use crate::{Bitrate, Duration, Instant};

/// The share of the estimate that an upgrade may use.
const UPGRADE_SHARE: f64 = 0.97;
/// The share of the rate of an overloaded link that stays subscribed.
const OVERLOAD_SHARE: f64 = 0.99;
/// An unused allowance is withdrawn above this multiple of the estimate.
const WITHDRAWAL_FACTOR: f64 = 1.25;
/// Without an estimate, the next layer is tried once the current one has flowed for this long.
const TRIAL_DELAY: Duration = Duration::from_millis(400);
/// An estimate from short bursts can be too low, so the next layer is tried against it after this long.
const CONTRARY_TRIAL_DELAY: Duration = Duration::from_secs(20);
/// An overload this soon after an upgrade shows that the upgrade was wrong.
const PROBATION: Duration = Duration::from_secs(3);
const MIN_BACKOFF: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_secs(16);

/// The current limit, and when it may rise.
#[derive(Debug, Clone)]
pub struct Limit {
    rate: Bitrate,
    /// Since when the limit has kept the viewer from its next layer.
    blocked_time: Instant,
    /// The last time at which the subscribed rate rose.
    upgrade_time: Option<Instant>,
    subscribed: Bitrate,
    backoff: Duration,
    backoff_end: Instant,
}

impl Limit {
    pub fn new(now: Instant) -> Self {
        Self {
            rate: Bitrate::ZERO,
            blocked_time: now,
            upgrade_time: None,
            subscribed: Bitrate::ZERO,
            backoff: MIN_BACKOFF,
            backoff_end: now,
        }
    }

    pub fn get_rate(&self) -> Bitrate {
        self.rate
    }

    pub fn handle_overload(&mut self, now: Instant, capacity: Bitrate) {
        if now >= self.backoff_end {
            let has_upgrade_failed = self.upgrade_time.is_some_and(|time| now < time + PROBATION);
            self.backoff =
                if has_upgrade_failed { (self.backoff * 2).min(MAX_BACKOFF) } else { MIN_BACKOFF };
        }
        self.rate = self.rate.min(capacity.scale_by(OVERLOAD_SHARE));
        self.backoff_end = now + self.backoff;
        self.blocked_time = now;
    }

    pub fn update(
        &mut self,
        now: Instant,
        load: &LinkLoad,
        estimate: Option<Bitrate>,
        is_congested: bool,
    ) {
        if load.subscribed > std::mem::replace(&mut self.subscribed, load.subscribed) {
            self.upgrade_time = Some(now);
        }
        let Some(next_layer) =
            load.next_layer.filter(|&rate| rate > self.rate && load.subscribed > Bitrate::ZERO)
        else {
            self.blocked_time = now;
            if let Some(estimate) = estimate {
                self.rate = self.rate.min(
                    estimate
                        .scale_by(WITHDRAWAL_FACTOR)
                        .max(load.next_layer.unwrap_or(Bitrate::MAX)),
                );
            }
            return;
        };
        if now < self.backoff_end || is_congested {
            return;
        }
        let blocked_duration = now - self.blocked_time;
        match estimate.map(|estimate| estimate.scale_by(UPGRADE_SHARE)) {
            Some(rate) if rate >= next_layer => self.rate = rate,
            Some(rate)
                if blocked_duration
                    < CONTRARY_TRIAL_DELAY.scale_by(
                        (next_layer.as_bps() as f64 / rate.as_bps().max(1) as f64).powi(2),
                    ) => {}
            _ if blocked_duration >= TRIAL_DELAY => self.rate = next_layer,
            _ => {}
        }
    }
}
