//! Turns the capacity estimate into the rates that admission control works with.

use super::super::{Link, LinkLoad, UplinkBudget};
use super::model::{convert_to_bitrate, convert_to_bytes_per_ms, convert_to_millis};
use crate::Instant;

/// The share of an exactly known capacity that is admitted. Repairs and keyframes use the rest.
const ADMITTED_SHARE: f32 = 0.97;
/// Admission assumes a rate this many standard errors below the estimate.
const ADMISSION_ERROR_COUNT: f32 = 1.0;
/// The share of the estimate above which children are shed while the pacer's backlog clears.
const TOLERATED_SHARE: f32 = 1.04;
/// The same once the backlog has persisted for `PERSISTENT_UPDATE_COUNT` updates.
const BACKLOGGED_SHARE: f32 = 0.98;
const PERSISTENT_UPDATE_COUNT: u32 = 10;
const PERSISTENT_BACKLOG_MS: f32 = 100.0;
/// The weight of one update in the mean control rate.
const CONTROL_GAIN: f32 = 0.03;

/// The state behind the budget.
#[derive(Debug, Clone, Default)]
pub struct BudgetPolicy {
    /// Bytes per millisecond.
    control_rate: f32,
    control_bytes: u32,
    update_time: Instant,
    backlogged_update_count: u32,
    max_rate: Option<f32>,
}

impl BudgetPolicy {
    pub fn record_control_packet(&mut self, bytes: u32) {
        self.control_bytes = self.control_bytes.saturating_add(bytes);
    }

    pub fn update(&mut self, now: Instant, load: &LinkLoad, rate: f32) {
        let elapsed =
            (now - std::mem::replace(&mut self.update_time, now)).max(Link::UPDATE_INTERVAL);
        let control_rate =
            std::mem::take(&mut self.control_bytes) as f32 / convert_to_millis(elapsed);
        self.control_rate += CONTROL_GAIN * (control_rate - self.control_rate);
        let is_backlogged = load.backlog_bytes as f32 > PERSISTENT_BACKLOG_MS * rate;
        self.backlogged_update_count =
            if is_backlogged { self.backlogged_update_count.saturating_add(1) } else { 0 };
        self.max_rate = load.max_upload.map(convert_to_bytes_per_ms);
    }

    pub fn compute_budget(&self, rate: f32, rate_error: f32) -> UplinkBudget {
        let admitted_share = ADMITTED_SHARE * (-ADMISSION_ERROR_COUNT * rate_error).exp();
        let shedding_share = if self.backlogged_update_count >= PERSISTENT_UPDATE_COUNT {
            BACKLOGGED_SHARE
        } else {
            TOLERATED_SHARE + rate_error
        };
        let max_rate = self.max_rate.unwrap_or(f32::INFINITY);
        UplinkBudget {
            admission_limit: convert_to_bitrate(
                (rate * admitted_share).min(max_rate * ADMITTED_SHARE) - self.control_rate,
            ),
            shedding_limit: convert_to_bitrate(
                (rate * shedding_share).min(max_rate) - self.control_rate,
            ),
        }
    }
}
