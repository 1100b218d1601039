//! Turns the capacity estimate into the rates that admission control works with.

use super::super::{Link, LinkLoad, UplinkBudget};
use super::model::{convert_to_bitrate, convert_to_bytes_per_ms, convert_to_millis};
use crate::{Bitrate, Duration, Instant};

/// The share of an exactly known capacity that is admitted. Repairs and keyframes use the rest.
const ADMITTED_SHARE: f32 = 0.995;
/// Admission assumes a rate this many standard errors below the estimate.
const ADMISSION_ERROR_COUNT: f32 = 0.3;
/// A larger error than this counts less with each update in demand, by this factor, down to this
/// value. Light traffic fits a deep bucket at any rate, so only admitting more can resolve it.
pub const MAX_LASTING_ERROR: f32 = 0.25;
const EXCESS_ERROR_DECAY: f32 = 0.9;
/// An error counts in full for this number of updates in demand, in which a padding train is due.
const RESOLVING_UPDATE_COUNT: u8 = 20;
/// Children are shed only for a drop that lasts this number of updates. The pacer acts at once.
const CONFIRMING_UPDATE_COUNT: usize = 4;
/// A silence sheds nobody for this long, which outlasts a freeze of the host or a Wi-Fi scan.
/// Then the shedding limit halves once per `SILENT_HALVING_MS`, at most `MAX_HALVING_COUNT` times.
const SILENCE_GRACE: Duration = Duration::from_millis(300);
const SILENT_HALVING_MS: f32 = 100.0;
const MAX_HALVING_COUNT: f32 = 5.0;
/// The weight of one update in the mean control rate.
const CONTROL_GAIN: f32 = 0.03;

/// The state behind the budget. Rates are in bytes per millisecond.
#[derive(Debug, Clone, Default)]
pub struct BudgetPolicy {
    control_bytes: u32,
    control_rate: f32,
    update_time: Instant,
    recent_rates: [f32; CONFIRMING_UPDATE_COUNT],
    max_rate: Option<f32>,
    /// The updates in demand since the error was last within `MAX_LASTING_ERROR`.
    unresolved_update_count: u8,
}

impl BudgetPolicy {
    pub fn record_control_packet(&mut self, bytes: u32) {
        self.control_bytes = self.control_bytes.saturating_add(bytes);
    }

    pub fn update(&mut self, now: Instant, load: &LinkLoad, rate: f32, rate_error: f32) {
        let elapsed =
            (now - std::mem::replace(&mut self.update_time, now)).max(Link::UPDATE_INTERVAL);
        let control_rate =
            std::mem::take(&mut self.control_bytes) as f32 / convert_to_millis(elapsed);
        self.control_rate += CONTROL_GAIN * (control_rate - self.control_rate);
        self.recent_rates.rotate_right(1);
        self.recent_rates[0] = rate;
        self.max_rate = load.max_upload.map(convert_to_bytes_per_ms);
        self.unresolved_update_count = match rate_error > MAX_LASTING_ERROR {
            true => self.unresolved_update_count.saturating_add(load.is_in_demand.into()),
            false => 0,
        };
    }

    /// Returns the highest rate of the last few updates.
    pub fn get_recent_rate(&self) -> f32 {
        self.recent_rates.into_iter().fold(0.0, f32::max)
    }

    /// Returns the budget for `rate`. `silence` is the time for which reports have been overdue.
    pub fn compute_budget(
        &self,
        rate: f32,
        rate_error: f32,
        silence: Option<Duration>,
    ) -> UplinkBudget {
        let max_rate = self.max_rate.unwrap_or(f32::INFINITY);
        let decay_count = self.unresolved_update_count.saturating_sub(RESOLVING_UPDATE_COUNT);
        let excess_share = EXCESS_ERROR_DECAY.powi(decay_count.into());
        let rate_error =
            rate_error - (rate_error - MAX_LASTING_ERROR).max(0.0) * (1.0 - excess_share);
        // A large error counts more than once, since a slot that is lost again interrupts a subtree.
        let error_count = ADMISSION_ERROR_COUNT + (1.2 * rate_error).min(1.44);
        let admitted_rate =
            ADMITTED_SHARE * (rate * (-error_count * rate_error).exp()).min(max_rate);
        let halving_count =
            convert_to_millis(silence.unwrap_or_default() - SILENCE_GRACE) / SILENT_HALVING_MS;
        let tolerated_rate =
            self.get_recent_rate().max(rate) / halving_count.min(MAX_HALVING_COUNT).exp2();
        UplinkBudget {
            admission_limit: match silence {
                Some(_) => Bitrate::ZERO,
                None => convert_to_bitrate(admitted_rate - self.control_rate),
            },
            shedding_limit: convert_to_bitrate(tolerated_rate.min(max_rate) - self.control_rate),
        }
    }
}
