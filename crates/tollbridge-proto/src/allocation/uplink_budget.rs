//! How much uplink a relay grants, given its measured link, its debt and the user's limits.

use super::value;
use crate::link::UplinkBudget;
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant};

/// A relay that exits, or whose user lowers a limit, serves the affected children this much longer.
pub const HANDOVER_DURATION: Duration = Duration::from_secs(2);
/// The interval at which a handover repeats its request to move, which may be lost.
const NOTICE_INTERVAL: Duration = CHUNK_DURATION;

/// The state of the uplink at one tick.
#[derive(Debug, Clone, Copy)]
pub struct BudgetInput {
    /// The link's limits, which include `max_upload`.
    pub measured: UplinkBudget,
    pub debt: Duration,
    /// At an origin, the value of the child that the next grant would displace.
    pub origin_marginal_value: Option<u16>,
    /// At an origin, its base subscriptions.
    pub origin_base_load: Option<BaseLoad>,
    pub horizon: Duration,
    /// Whether the link has room for any child. Without it, there is no handover either.
    pub is_enabled: bool,
    /// Whether the user lets the peer take children.
    pub is_allowed: bool,
    pub max_upload: Option<Bitrate>,
    pub max_layer_count: usize,
    /// The unused part of the upload quota.
    pub remaining_quota_bytes: Option<u64>,
}

/// The base subscriptions of a relay.
#[derive(Debug, Clone, Copy)]
pub struct BaseLoad {
    pub child_count: u32,
    /// The rate of one subscription.
    pub rate: Bitrate,
}

#[derive(Debug, Clone, Copy)]
struct Handover {
    ends_at: Instant,
    notice_at: Instant,
    /// The shedding limit under the previous `max_upload`, or zero if that has not fallen.
    previous_limit: Bitrate,
}

/// Derives the limits of admission and shedding, and times the handover after a lower limit.
#[derive(Debug, Default)]
pub struct BudgetController {
    budget: Bitrate,
    /// The rate that children may keep after any handover.
    retention_limit: Bitrate,
    shedding_limit: Bitrate,
    was_allowed: bool,
    max_upload: Bitrate,
    max_layer_count: usize,
    handover: Option<Handover>,
}

impl BudgetController {
    /// Returns the rate up to which bids are granted.
    pub fn get_budget(&self) -> Bitrate {
        self.budget
    }

    /// Returns the rate beyond which children are revoked at once.
    pub fn get_shedding_limit(&self) -> Bitrate {
        self.shedding_limit
    }

    pub fn update_limits(&mut self, now: Instant, input: &BudgetInput) {
        let max_upload = input.max_upload.unwrap_or(Bitrate::MAX);
        let has_lower_rate = max_upload < std::mem::replace(&mut self.max_upload, max_upload);
        let was_allowed = std::mem::replace(&mut self.was_allowed, input.is_allowed);
        let has_fewer_layers = input.max_layer_count
            < std::mem::replace(&mut self.max_layer_count, input.max_layer_count);
        if was_allowed && (has_lower_rate || has_fewer_layers || !input.is_allowed) {
            self.handover = Some(Handover {
                ends_at: now + HANDOVER_DURATION,
                notice_at: now,
                previous_limit: if has_lower_rate { self.shedding_limit } else { Bitrate::ZERO },
            });
        }
        self.handover.take_if(|handover| now >= handover.ends_at || !input.is_enabled);

        let base_limit = compute_base_limit(input);
        let link_limit =
            base_limit.max(input.measured.shedding_limit - compute_repayment_rate(input, Some(0)));
        (self.budget, self.retention_limit) = match input.is_enabled && input.is_allowed {
            true => {
                let budget = input.measured.admission_limit - compute_repayment_rate(input, None);
                (budget.max(base_limit), link_limit)
            }
            false => (Bitrate::ZERO, Bitrate::ZERO),
        };
        self.shedding_limit = (self.handover)
            .map_or(self.retention_limit, |handover| link_limit.max(handover.previous_limit));
        if let Some(remaining_bytes) = input.remaining_quota_bytes.filter(|_| input.is_allowed) {
            self.limit_to_quota(now, remaining_bytes);
        }
    }

    /// During a handover, periodically returns the rate beyond which children are asked to move.
    pub fn poll_handover(&mut self, now: Instant) -> Option<Bitrate> {
        let handover = self.handover.as_mut().filter(|handover| now >= handover.notice_at)?;
        handover.notice_at = now + NOTICE_INTERVAL;
        Some(self.retention_limit)
    }

    /// Hands over the children that `remaining_bytes` cannot serve for a whole handover, and sheds
    /// those that it cannot serve for half of one, which covers the burst of a keyframe.
    fn limit_to_quota(&mut self, now: Instant, remaining_bytes: u64) {
        if remaining_bytes < self.retention_limit.get_transfer_bytes(HANDOVER_DURATION) {
            let rate = Bitrate::from_transfer(remaining_bytes, HANDOVER_DURATION);
            let handover = Handover {
                ends_at: now + HANDOVER_DURATION,
                notice_at: now,
                previous_limit: Bitrate::ZERO,
            };
            self.handover.get_or_insert(handover);
            (self.budget, self.retention_limit) = (self.budget.min(rate), rate);
            self.shedding_limit = self.shedding_limit.min(rate * 2);
        }
    }
}

/// Returns the rate at which a queue is expected to drain.
pub fn estimate_capacity(measured: UplinkBudget) -> Bitrate {
    (measured.admission_limit + measured.shedding_limit) / 2
}

/// Returns the rate of an origin's base children and one more, as far as its link carries them. Their
/// backlogs cause a debt of under half the horizon, which only the enhancements pay. The last slot
/// may extend beyond the admission limit, up to the shedding limit.
fn compute_base_limit(input: &BudgetInput) -> Bitrate {
    let Some(BaseLoad { child_count, rate }) = input.origin_base_load else { return Bitrate::ZERO };
    let UplinkBudget { admission_limit, shedding_limit } = input.measured;
    let capacity = shedding_limit - compute_excess_debt_rate(input, input.horizon / 2);
    let slot_count =
        admission_limit.as_bps().div_ceil(rate.as_bps()).min(capacity.as_bps() / rate.as_bps());
    rate * slot_count.min(u64::from(child_count) + 1)
}

/// Returns the rate that pays, within the horizon, the debt beyond what requests may cause at a
/// relay whose least valuable child has `lowest_value`.
fn compute_repayment_rate(input: &BudgetInput, lowest_value: Option<u16>) -> Bitrate {
    // An origin refuses the base layer only for a debt at which it would also shed children.
    let is_last_resort = input.origin_marginal_value.is_some_and(value::exceeds_enhancements);
    let lowest_value = if is_last_resort { Some(0) } else { lowest_value };
    let limit = value::get_debt_limit(2 * value::LAYER_VALUE, lowest_value, input.horizon) * 3 / 2;
    compute_excess_debt_rate(input, limit)
}

/// Returns the rate that pays the debt beyond `limit` within the horizon.
fn compute_excess_debt_rate(input: &BudgetInput, limit: Duration) -> Bitrate {
    let excess_bytes = estimate_capacity(input.measured).get_transfer_bytes(input.debt - limit);
    Bitrate::from_transfer(excess_bytes, input.horizon)
}
