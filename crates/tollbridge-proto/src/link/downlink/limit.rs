//! The rate that a viewer may subscribe to: upgrades, trials and their backoff.

use super::super::LinkLoad;
use super::dispersion::Estimate;
use crate::{Bitrate, Duration, Instant};

/// The share of the estimate that an upgrade may use.
const UPGRADE_SHARE: f64 = 0.97;
/// The share of the rate of an overloaded link that stays subscribed.
const OVERLOAD_SHARE: f64 = 0.99;
/// An upgrade that has not completed is withdrawn if the estimate falls below this share of it.
const WITHDRAWAL_SHARE: f64 = 0.93;
/// Without an estimate, a higher rate is tried once the current one has flowed for this long.
const TRIAL_DELAY: Duration = Duration::from_millis(400);
/// Until the first overload, a trial may multiply the rate by this.
const INITIAL_TRIAL_FACTOR: u64 = 4;
/// An estimate can be too low, so the next layer is tried against a confirmed one after this long,
/// times the square of the factor by which it falls short.
const CONFIRMED_TRIAL_DELAY: Duration = Duration::from_secs(45);
/// A layer that a confirmed estimate misses by less than this factor is not tried: the queue would
/// fill too slowly to notice, and the viewer is within one layer as it is.
const MIN_TRIAL_SHORTFALL: f64 = 1.15;
/// The trial delay once no estimate has been confirmed for this long.
const UNCONFIRMED_TRIAL_DELAY: Duration = Duration::from_secs(3);
/// A cut is reversed at once if, within this time, the queue drains at this multiple of the rate
/// that caused the cut, and above the subscribed rate.
const REVERSAL_WINDOW: Duration = Duration::from_millis(1_200);
const REVERSAL_FACTOR: f64 = 1.2;
/// An overload this soon after an upgrade shows that the upgrade was wrong.
const PROBATION: Duration = Duration::from_secs(4);
/// Each failed upgrade lowers the usable share of the estimate by this.
const FAILURE_MARGIN: f64 = 0.06;
const MAX_FAILURE_COUNT: u64 = 4;
/// The capacity that a failed upgrade measured confirms an estimate within these multiples of it.
const AGREEMENT_RANGE: std::ops::Range<f64> = 0.85..1.4;
const MIN_BACKOFF: Duration = Duration::from_secs(3);
const MAX_BACKOFF: Duration = Duration::from_secs(10);
/// An upgrade that an estimate supports waits for this fraction of the backoff, until two have
/// failed.
const SUPPORTED_BACKOFF_DIVISOR: u64 = 3;

/// The current limit, and when it may rise.
#[derive(Debug, Clone, Default)]
pub struct Limit {
    rate: Bitrate,
    /// Since when the limit has kept the viewer from its next layer.
    blocked_time: Instant,
    /// The last time at which the subscribed rate rose.
    upgrade_time: Instant,
    subscribed: Bitrate,
    /// Zero until the first overload.
    backoff: Duration,
    overload_time: Instant,
    overload_capacity: Bitrate,
    /// The number of upgrades in a row that ended in an overload.
    failure_count: u64,
    last_cut: Option<Cut>,
    confirmed_time: Instant,
    /// The estimate withdraws nothing before this time.
    trial_end: Instant,
}

/// The state before an overload, and the capacity that it measured.
#[derive(Debug, Clone, Copy)]
struct Cut {
    limit: Bitrate,
    subscribed: Bitrate,
    capacity: Bitrate,
}

impl Limit {
    pub fn get_rate(&self) -> Bitrate {
        self.rate
    }

    pub fn handle_overload(&mut self, now: Instant, capacity: Bitrate) {
        if self.upgrade_time >= self.overload_time {
            let has_failed = now < self.upgrade_time + PROBATION;
            self.failure_count =
                if has_failed { (self.failure_count + 1).min(MAX_FAILURE_COUNT) } else { 0 };
            self.backoff = (MIN_BACKOFF * self.failure_count.max(1)).min(MAX_BACKOFF);
        }
        if self.subscribed <= self.rate && now > self.overload_time + REVERSAL_WINDOW {
            self.last_cut = Some(Cut { limit: self.rate, subscribed: self.subscribed, capacity });
        }
        self.rate = self.rate.min(capacity.scale_by(OVERLOAD_SHARE));
        self.overload_time = now;
        self.overload_capacity = capacity;
        self.blocked_time = now;
    }

    pub fn update(
        &mut self,
        now: Instant,
        load: &LinkLoad,
        estimate: Option<Estimate>,
        is_congested: bool,
    ) {
        if load.subscribed > std::mem::replace(&mut self.subscribed, load.subscribed) {
            self.upgrade_time = now;
        }
        if self.upgrade_time > self.overload_time && now > self.upgrade_time + PROBATION {
            self.failure_count = 0;
        }
        let estimate = estimate.map(|estimate| self.confirm_estimate(now, estimate));
        if let Some(estimate) = estimate {
            self.reverse_wrong_cut(now, estimate.rate);
        }
        match load.next_layer {
            Some(next_layer) if next_layer > self.rate && load.subscribed > Bitrate::ZERO => {
                if !is_congested {
                    self.raise_rate(now, next_layer, estimate);
                }
            }
            next_layer => {
                self.blocked_time = now;
                if let Some((next_layer, estimate)) = next_layer.zip(estimate)
                    && estimate.rate < next_layer.scale_by(WITHDRAWAL_SHARE)
                    && now >= self.trial_end
                {
                    self.rate = self.rate.min(next_layer - Bitrate::from_bps(1));
                }
            }
        }
    }

    /// Also confirms an estimate that agrees with the capacity which a failed upgrade measured.
    fn confirm_estimate(&mut self, now: Instant, mut estimate: Estimate) -> Estimate {
        let ratio = estimate.rate.as_bps() as f64 / self.overload_capacity.as_bps().max(1) as f64;
        estimate.is_confirmed |= self.failure_count > 0 && AGREEMENT_RANGE.contains(&ratio);
        if estimate.is_confirmed {
            self.confirmed_time = now;
        }
        estimate
    }

    fn reverse_wrong_cut(&mut self, now: Instant, rate: Bitrate) {
        let is_wrong = |cut: &mut Cut| {
            rate > cut.subscribed.scale_by(1.0 / UPGRADE_SHARE)
                && rate > cut.capacity.scale_by(REVERSAL_FACTOR)
        };
        if now < self.overload_time + REVERSAL_WINDOW
            && let Some(cut) = self.last_cut.take_if(is_wrong)
        {
            self.rate = cut.limit;
        }
    }

    fn raise_rate(&mut self, now: Instant, next_layer: Bitrate, estimate: Option<Estimate>) {
        let blocked_duration = now - self.blocked_time;
        let recovery_duration = now - self.overload_time;
        let share = UPGRADE_SHARE - FAILURE_MARGIN * self.failure_count as f64;
        match estimate.map(|estimate| (estimate.rate.scale_by(share), estimate.is_confirmed)) {
            Some((rate, _)) if rate >= next_layer => {
                let divisor = if self.failure_count <= 1 { SUPPORTED_BACKOFF_DIVISOR } else { 1 };
                if recovery_duration >= self.backoff / divisor {
                    self.rate = rate;
                }
            }
            Some((rate, is_confirmed)) => {
                let shortfall = next_layer.as_bps() as f64 / rate.as_bps().max(1) as f64;
                let delay = match is_confirmed {
                    true => CONFIRMED_TRIAL_DELAY.scale_by(shortfall.powi(2)),
                    false => UNCONFIRMED_TRIAL_DELAY.max(self.backoff),
                };
                let start = if is_confirmed {
                    self.blocked_time
                } else {
                    self.confirmed_time.max(self.overload_time)
                };
                let is_marginal = is_confirmed && shortfall < MIN_TRIAL_SHORTFALL;
                if now >= start + delay && blocked_duration >= TRIAL_DELAY && !is_marginal {
                    (self.rate, self.trial_end) = (next_layer, now + PROBATION);
                }
            }
            None if blocked_duration < TRIAL_DELAY || recovery_duration < self.backoff => {}
            None if self.backoff == Duration::ZERO => {
                self.rate = next_layer.max(self.subscribed * INITIAL_TRIAL_FACTOR)
            }
            None => self.rate = next_layer,
        }
    }
}
