//! The rate to which an upgrade may raise a viewer's subscriptions.

use super::super::LinkLoad;
use super::dispersion::Estimate;
use crate::{Bitrate, Duration, Instant};

/// The share of the capacity that an upgrade may use.
const UPGRADE_SHARE: f64 = 0.97;
/// The share for `MARGIN_DURATION` after congestion, so that the estimate's noise cannot repeat an
/// upgrade that has failed.
const CONGESTED_UPGRADE_SHARE: f64 = 0.85;
const MARGIN_DURATION: Duration = Duration::from_secs(20);
/// Until a capacity is confirmed, a trial may multiply the subscribed rate by this.
const INITIAL_TRIAL_FACTOR: u64 = 4;
/// The time from the last confirmation to a trial of the next layer: without an estimate, with one
/// above `AGREEMENT_FACTOR` times the confirmed capacity, and with any other.
const UNMEASURED_TRIAL_DELAY: Duration = Duration::from_secs(1);
const CHANGED_TRIAL_DELAY: Duration = Duration::from_secs(3);
const UNCHANGED_TRIAL_DELAY: Duration = Duration::from_secs(15);
const AGREEMENT_FACTOR: f64 = 1.3;
/// Confirmations postpone a trial for at most this time without congestion, which leaves time for
/// the upgrade within promise 4's 30 s.
const MAX_TRIAL_DELAY: Duration = Duration::from_secs(26);
/// The same for an estimate that agrees with the rate of the last overload, where a trial is likely to fail.
const MAX_OVERLOADED_TRIAL_DELAY: Duration = Duration::from_secs(120);

/// Limits upgrades only: a layer is dropped when its chunks are late, whatever the estimate.
#[derive(Debug, Clone, Default)]
pub struct UpgradeLimit {
    rate: Bitrate,
    /// When a queue last showed that the capacity is the downlink's, and that capacity.
    confirmation: Option<(Instant, Bitrate)>,
    margin_end: Instant,
    /// The rate of the next layer, and since when the link has had no congestion below it.
    pending_upgrade: Option<(Bitrate, Instant)>,
    /// The capacity at the last congestion.
    overloaded_capacity: Bitrate,
}

impl UpgradeLimit {
    pub fn get_rate(&self) -> Bitrate {
        self.rate
    }

    pub fn update(
        &mut self,
        now: Instant,
        load: &LinkLoad,
        (capacity, estimate): (Bitrate, Option<Estimate>),
        is_congested: bool,
    ) {
        if is_congested {
            (self.margin_end, self.overloaded_capacity) = (now + MARGIN_DURATION, capacity);
        }
        if is_congested || estimate.is_some_and(|estimate| estimate.is_confirmed) {
            self.confirmation = Some((now, capacity));
        }
        let (measured_rate, trial_rate) = match self.confirmation {
            None => (
                estimate.map_or(Bitrate::ZERO, |estimate| estimate.rate),
                load.next_layer.map(|rate| rate.max(load.subscribed * INITIAL_TRIAL_FACTOR)),
            ),
            Some((confirmed_at, confirmed_capacity)) => {
                let trial_delay = match estimate {
                    None => UNMEASURED_TRIAL_DELAY,
                    Some(_) if capacity > confirmed_capacity.scale_by(AGREEMENT_FACTOR) => {
                        CHANGED_TRIAL_DELAY
                    }
                    Some(_) => UNCHANGED_TRIAL_DELAY,
                };
                (capacity, load.next_layer.filter(|_| now >= confirmed_at + trial_delay))
            }
        };
        self.pending_upgrade = load.next_layer.map(|rate| {
            self.pending_upgrade
                .filter(|&(pending, _)| pending == rate && !is_congested)
                .unwrap_or((rate, now))
        });
        let (low, high) =
            (capacity.min(self.overloaded_capacity), capacity.max(self.overloaded_capacity));
        let max_delay = match high <= low.scale_by(AGREEMENT_FACTOR) {
            true => MAX_OVERLOADED_TRIAL_DELAY,
            false => MAX_TRIAL_DELAY,
        };
        let overdue = self.pending_upgrade.filter(|&(_, since)| now >= since + max_delay);
        let trial_rate = trial_rate.or(overdue.map(|(rate, _)| rate));
        let share = if now < self.margin_end { CONGESTED_UPGRADE_SHARE } else { UPGRADE_SHARE };
        self.rate = measured_rate.scale_by(share).max(trial_rate.unwrap_or_default());
    }
}
