//! Decides which transfers outside the subscriptions a relay takes on.

use std::net::IpAddr;

use super::Transfer;
use super::network_debts::NetworkDebts;
use crate::allocation::value;
use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant};

/// A neighbour's own debt is repaid with at least one part in this many of the budget.
const BUDGET_SHARE_DIVISOR: u64 = 16;
/// A subscription with credit repays repairs with one part in this many of its rate.
const REPAIR_SHARE_DIVISOR: u64 = 4;
/// Any neighbour may take the base layer at this multiple of its rate, so that it can catch up.
const BASE_RATE_FACTOR: u64 = 2;

/// When a neighbour's transfers will be paid for.
#[derive(Debug, Clone, Copy, Default)]
struct Debt {
    /// All transfers, at the neighbour's share of the uplink.
    repaid_at: Instant,
    /// Those of the base layer, at [`BASE_RATE_FACTOR`] times its rate.
    base_repaid_at: Instant,
}

/// The relay's uplink at the time of a request.
#[derive(Debug, Clone, Copy)]
pub struct UplinkState {
    pub budget: Bitrate,
    /// The debt of all neighbours together.
    pub debt: Duration,
    /// The value of the least valuable child.
    pub lowest_value: Option<u16>,
    /// The rate of one base subscription.
    pub base_rate: Bitrate,
    pub horizon: Duration,
}

/// What the receiver of a transfer holds at the relay.
#[derive(Debug, Clone, Copy, Default)]
pub struct Requester {
    /// Whether it holds the stripe of the transfer.
    pub is_child: bool,
    /// The rate of its subscriptions with credit.
    pub pushed_rate: Bitrate,
    /// The rate of its subscriptions without credit, whose segments it requests.
    pub paused_rate: Bitrate,
    pub address: Option<IpAddr>,
}

/// Admits a transfer only within two limits: on the uplink's debt, which depends on the transfer's
/// value, and on the receiver's own debt, which counts the transfers that delay children. A
/// network that has exceeded its share of the base transfers gets a lower limit of the first kind.
#[derive(Debug, Default)]
pub struct RequestAdmission {
    debts: SessionMap<Debt>,
    network_debts: NetworkDebts,
}

impl RequestAdmission {
    /// Returns whether the relay answers a request of `value` with `transfer`, and if so charges it.
    pub fn admit_request(
        &mut self,
        now: Instant,
        uplink: &UplinkState,
        requester: &Requester,
        transfer: &Transfer,
        value: u16,
    ) -> bool {
        let value_limit = value::get_debt_limit(value, uplink.lowest_value, uplink.horizon);
        let repair_limit = value_limit.max(value::get_repair_debt_limit(uplink.horizon));
        // A child pays for its stripe, and a few blocks save a whole segment.
        let limit = match (requester.is_child, transfer.is_partial()) {
            (true, true) => repair_limit * 2,
            // The first pushes to a new child wait behind the backlogs of the earlier ones.
            (true, false) if self.is_first_base_transfer(now, uplink, transfer) => repair_limit * 2,
            (true, false) | (false, true) => repair_limit,
            (false, false) => value_limit,
        };
        let segment_time =
            uplink.budget.get_transfer_time(transfer.segment.get_wire_bytes() as u64);
        // The slowest uplinks may be the only holders of a base keyframe.
        let max_segment_time =
            uplink.horizon / if transfer.segment.get_stripe() == 0 { 2 } else { 4 };
        (requester.is_child || segment_time < max_segment_time)
            && uplink.debt < limit
            && self.charge_transfer(now, uplink, requester, transfer)
    }

    /// Returns whether the relay pushes a held segment that a new credit covers, and if so charges it.
    pub fn admit_backfill(
        &mut self,
        now: Instant,
        uplink: &UplinkState,
        requester: &Requester,
        transfer: &Transfer,
    ) -> bool {
        uplink.debt < value::get_repair_debt_limit(uplink.horizon) * 2
            && self.charge_transfer(now, uplink, requester, transfer)
    }

    pub fn remove_requester(&mut self, id: SessionId) {
        self.debts.remove(id);
    }

    /// Returns whether `transfer` is the first of the base layer that its receiver is charged for
    /// within the horizon.
    fn is_first_base_transfer(
        &self,
        now: Instant,
        uplink: &UplinkState,
        transfer: &Transfer,
    ) -> bool {
        let repaid_at = self.debts.get(transfer.id).copied().unwrap_or_default().base_repaid_at;
        transfer.segment.get_stripe() == 0 && now - repaid_at >= uplink.horizon
    }

    /// Adds `transfer` to its receiver's debt, unless repaying that debt takes a horizon already.
    /// The debt of enhancements never declines the base layer.
    fn charge_transfer(
        &mut self,
        now: Instant,
        uplink: &UplinkState,
        requester: &Requester,
        transfer: &Transfer,
    ) -> bool {
        // Up to the debt that any request may cause, the transfer takes only idle uplink.
        if uplink.debt < value::get_debt_limit(0, None, uplink.horizon) {
            return true;
        }
        let share = uplink.base_rate.max(uplink.budget / BUDGET_SHARE_DIVISOR);
        let rate = share + requester.paused_rate + requester.pushed_rate / REPAIR_SHARE_DIVISOR;
        let (debt, is_base) = (self.debts.get_mut(transfer.id), transfer.segment.get_stripe() == 0);
        let is_within_limit = |repaid_at: Instant| repaid_at - now < uplink.horizon;
        let is_overloaded = uplink.debt > value::get_repair_debt_limit(uplink.horizon);
        let address = requester.address.filter(|_| is_base);
        if is_overloaded
            && address.is_some_and(|ip| self.network_debts.get_debt(now, ip) >= uplink.horizon)
        {
            return false;
        }
        let is_admitted = if is_base && is_overloaded && !transfer.is_partial() {
            // The backlogs of the first requesters must leave room for the later ones' first segments.
            debt.base_repaid_at - now <= CHUNK_DURATION / BASE_RATE_FACTOR
        } else {
            is_within_limit(debt.repaid_at) || (is_base && is_within_limit(debt.base_repaid_at))
        };
        let charge_bytes = |repaid_at: &mut Instant, rate: Bitrate| {
            // A transfer that only the other limit admits must not add up to an unbounded debt.
            let start = (*repaid_at).clamp(now, now + uplink.horizon * 2);
            *repaid_at = start + rate.get_transfer_time(transfer.get_wire_bytes());
        };
        if is_admitted {
            charge_bytes(&mut debt.repaid_at, rate);
        }
        if is_admitted && is_base {
            charge_bytes(&mut debt.base_repaid_at, uplink.base_rate * BASE_RATE_FACTOR);
        }
        if let Some(address) = address.filter(|_| is_admitted) {
            let rate = share + uplink.base_rate * BASE_RATE_FACTOR;
            let duration = rate.get_transfer_time(transfer.get_wire_bytes());
            self.network_debts.add_debt(now, address, duration, uplink.horizon * 2);
        }
        is_admitted
    }
}
