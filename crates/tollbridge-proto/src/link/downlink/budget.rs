//! The rate that a viewer's layers may take of its downlink, and the one timer that probes for more.
//!
//! The budget follows the estimate, and grows exponentially while the downlink shows no bottleneck.
//! A rate that has overloaded the link needs headroom in the estimate, or the timer.

use super::super::LinkLoad;
use super::dispersion::Estimate;
use crate::{Bitrate, Duration, Instant};

/// The share of a measured rate that the layers may take, beside control packets and repairs.
const USABLE_SHARE: f64 = 0.97;
/// The same for a rate that arrived in an overload, which includes more repairs.
const OVERLOADED_SHARE: f64 = 0.92;
/// The slowest supported downlink.
const MIN_RATE: Bitrate = Bitrate::from_kbps(400);
/// Without a bottleneck, the budget is this multiple of the layers' rate, and a cap ends there.
const GROWTH_FACTOR: u64 = 4;
/// A capacity of this multiple of the layers' rate has room for their keyframes and repairs.
const HEADROOM_FACTOR: f64 = 1.2;
/// The time for which evidence lasts. It spans a keyframe, between which few packets queue.
const EVIDENCE_DURATION: Duration = Duration::from_millis(2_200);
/// The time after an upgrade in which an overload counts against it. A token bucket or a deep queue
/// hides one for seconds.
const PROBE_DURATION: Duration = Duration::from_secs(12);
/// The time to a probe while no estimate would show a faster link. It doubles with each of two failures.
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(3_500);
/// The time to a probe against an estimate, which leaves time for the upgrade within promise 4's 30 s.
/// It doubles with each of two further failures, and twice if a failure confirms the estimate.
const MEASURED_PROBE_INTERVAL: Duration = Duration::from_secs(25);
/// An overload takes one layer per interval.
const DROP_INTERVAL: Duration = Duration::from_millis(500);

/// What the estimator knows at one update.
#[derive(Debug, Clone, Copy)]
pub struct Measurement {
    pub capacity: Bitrate,
    /// Present if `capacity` is measured, and not assumed.
    pub estimate: Option<Estimate>,
    pub is_congested: bool,
    /// Whether a queue stands on a link that several viewers share.
    pub has_shared_queue: bool,
}

/// The last upgrade, while it is recent.
#[derive(Debug, Clone, Copy)]
struct Probe {
    previous_rate: Bitrate,
    ends_at: Instant,
}

#[derive(Debug, Clone, Default)]
pub struct RateBudget {
    upgrade_limit: Bitrate,
    /// The limit on the layers that the viewer already has, after an overload that no pause ends.
    cap: Option<Bitrate>,
    lowered_at: Instant,
    /// [`LinkLoad::received`] at the last update.
    rate: Bitrate,
    probe: Option<Probe>,
    /// The rate that has last overloaded the link, and its consecutive failures.
    failure: Option<(Bitrate, u32)>,
    /// The start of the probe timer.
    changed_at: Instant,
    /// When a queue last showed that the capacity is the downlink's.
    confirmed_at: Option<Instant>,
    /// The ends of the evidence of an overload, and of too little headroom.
    overloaded_until: Instant,
    marginal_until: Instant,
}

impl RateBudget {
    pub fn get_upgrade_limit(&self) -> Bitrate {
        self.cap.unwrap_or(self.upgrade_limit)
    }

    pub fn get_cap(&self) -> Option<Bitrate> {
        self.cap
    }

    /// Returns whether a cap applies that a probe has confirmed.
    pub fn has_failed_probe(&self) -> bool {
        self.cap.is_some() && self.failure.is_some_and(|(_, count)| count > 1)
    }

    pub fn update(&mut self, now: Instant, load: &LinkLoad, measurement: Measurement) {
        let Measurement { capacity, estimate, is_congested, has_shared_queue } = measurement;
        if is_congested || estimate.is_some_and(|estimate| estimate.is_confirmed) {
            self.confirmed_at = Some(now);
        }
        // Samples without a confirmation extend an earlier one.
        let duration = if estimate.is_some() { PROBE_DURATION } else { EVIDENCE_DURATION };
        let is_bottleneck = self.confirmed_at.is_some_and(|time| now < time + duration);
        if is_congested || has_shared_queue || load.subscribed < load.received {
            self.overloaded_until = now + EVIDENCE_DURATION;
        }
        // The present rate fills the link, so a probe would teach nothing.
        if is_congested {
            self.changed_at = now;
        }
        self.follow_rate(now, load.received);
        let Some(next_rate) = load.next_layer.or(self.cap.map(|cap| cap * 2)) else {
            self.upgrade_limit = capacity.scale_by(USABLE_SHARE);
            return;
        };
        if self.failure.is_some_and(|(rate, _)| capacity < rate.scale_by(HEADROOM_FACTOR)) {
            self.marginal_until = now + EVIDENCE_DURATION;
        }
        let estimated_limit = match is_bottleneck {
            true => capacity.scale_by(USABLE_SHARE),
            false => (estimate.map_or(Bitrate::ZERO, |own| own.rate.scale_by(USABLE_SHARE)))
                .max(next_rate.max(self.rate * GROWTH_FACTOR)),
        };
        let limit = match self.failure.filter(|_| now < self.marginal_until) {
            Some((failed_rate, _)) => estimated_limit.min(failed_rate.scale_by(USABLE_SHARE)),
            None => estimated_limit,
        };
        // A cap shows that the estimate overrates the link, not that it underrates it.
        let is_measured = is_bottleneck && (self.cap.is_none() || estimated_limit < next_rate);
        let interval = self.get_probe_interval(next_rate, is_measured.then_some(estimated_limit));
        let is_due = !has_shared_queue && now >= self.changed_at + interval;
        self.upgrade_limit = if is_due { limit.max(next_rate) } else { limit };
        if let Some(cap) = self.cap.filter(|_| is_due) {
            let raised = if next_rate > cap { next_rate } else { cap * 2 };
            self.cap = Some(raised).filter(|_| cap < self.rate * GROWTH_FACTOR);
            self.changed_at = now;
        }
    }

    /// Takes the layers that do not fit `delivered_rate`, beyond which the link drops packets.
    pub fn handle_loss(&mut self, now: Instant, delivered_rate: Bitrate) {
        let cap = delivered_rate.scale_by(OVERLOADED_SHARE);
        if cap < self.rate {
            // One sample is too noisy to take a layer that arrived before the probe.
            let probe = self.probe.filter(|_| self.cap.is_some());
            self.lower_cap(now, cap.max(probe.map_or(Bitrate::ZERO, |own| own.previous_rate)));
        }
    }

    /// Takes one layer, unless the last has just been taken.
    pub fn drop_top_layer(&mut self, now: Instant) {
        if now >= self.lowered_at + DROP_INTERVAL {
            self.lower_cap(now, self.rate.scale_by(OVERLOADED_SHARE));
        }
    }

    fn lower_cap(&mut self, now: Instant, cap: Bitrate) {
        (self.cap, self.lowered_at) = (Some(cap.max(MIN_RATE)), now);
        (self.changed_at, self.overloaded_until) = (now, now + EVIDENCE_DURATION);
    }

    /// Starts a probe when the layers' `rate` rises, and records a failure when it falls in an overload.
    fn follow_rate(&mut self, now: Instant, rate: Bitrate) {
        let previous_rate = std::mem::replace(&mut self.rate, rate);
        if rate > previous_rate {
            let ends_at = now + PROBE_DURATION;
            (self.probe, self.changed_at) = (Some(Probe { previous_rate, ends_at }), now);
        } else if rate < previous_rate {
            self.probe = None;
            if now < self.overloaded_until {
                let repeated = self.failure.filter(|&(failed, _)| failed == previous_rate);
                self.failure = Some((previous_rate, repeated.map_or(0, |(_, count)| count) + 1));
                (self.changed_at, self.marginal_until) = (now, now + EVIDENCE_DURATION);
            }
        } else if self.probe.take_if(|probe| now >= probe.ends_at).is_some() {
            self.failure.take_if(|(failed_rate, _)| *failed_rate <= rate);
        }
    }

    /// Returns the time from the last change to a probe of `next_rate`, given the `measured_limit` of a bottleneck.
    fn get_probe_interval(&self, next_rate: Bitrate, measured_limit: Option<Bitrate>) -> Duration {
        let failure = self.failure.filter(|&(failed_rate, _)| failed_rate == next_rate);
        let failure_count = failure.map_or(0, |(_, count)| count);
        let Some(limit) = measured_limit else {
            // Viewers on one link fail together, and must not probe together.
            let seed = (self.changed_at - Instant::ZERO).as_micros();
            let interval = MIN_PROBE_INTERVAL * (1 << failure_count.min(2));
            return interval.scale_by(1.0 - fastrand::Rng::with_seed(seed).f64() / 2.0);
        };
        let is_confirmed = self.failure.is_some() && limit < next_rate;
        MEASURED_PROBE_INTERVAL
            * if is_confirmed || failure_count > 2 { 4 } else { failure_count.max(1).into() }
    }
}
