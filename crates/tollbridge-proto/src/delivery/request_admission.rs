//! Decides which transfers outside the subscriptions a relay takes on.

use super::Transfer;
use crate::allocation::value;
use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

/// A neighbour's own debt is repaid with at least one part in this many of the budget.
const BUDGET_SHARE_DIVISOR: u64 = 16;
/// A subscription with credit repays repairs with one part in this many of its rate.
const REPAIR_SHARE_DIVISOR: u64 = 4;

/// The relay's uplink at the time of a request.
#[derive(Debug, Clone, Copy)]
pub struct UplinkState {
    pub budget: Bitrate,
    /// The part of the budget that is not granted.
    pub spare: Bitrate,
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
}

/// Admits a transfer only within two limits: on the uplink's debt, which depends on the transfer's
/// value, and on the receiver's own debt, which keeps one neighbour from using up the former.
#[derive(Debug, Default)]
pub struct RequestAdmission {
    /// When each neighbour's share of the uplink will have paid for its transfers.
    repaid_at: SessionMap<Instant>,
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
            (true, false) | (false, true) => repair_limit,
            (false, false) => value_limit,
        };
        let segment_time =
            uplink.budget.get_transfer_time(transfer.segment.get_wire_bytes() as u64);
        (requester.is_child || segment_time < uplink.horizon / 4)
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
        self.repaid_at.remove(id);
    }

    /// Adds `transfer` to its receiver's debt, unless repaying that debt takes a horizon already.
    fn charge_transfer(
        &mut self,
        now: Instant,
        uplink: &UplinkState,
        requester: &Requester,
        transfer: &Transfer,
    ) -> bool {
        // Any neighbour may take the base layer's rate, which a bid would win from the children too.
        let share = uplink.spare.max(uplink.base_rate).max(uplink.budget / BUDGET_SHARE_DIVISOR);
        let rate = share + requester.paused_rate + requester.pushed_rate / REPAIR_SHARE_DIVISOR;
        let repaid_at = self.repaid_at.get_mut(transfer.id);
        let is_admitted = *repaid_at - now < uplink.horizon;
        if is_admitted {
            *repaid_at = now.max(*repaid_at) + rate.get_transfer_time(transfer.get_wire_bytes());
        }
        is_admitted
    }
}
