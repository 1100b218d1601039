//! Turns the measured uplink, the backlog and the user's limits into the rate that children may
//! hold.

use smallvec::SmallVec;

use super::Peer;
use crate::allocation::{Demand, get_layers_wire_rate};
use crate::link::{LinkLoad, UplinkBudget};
use crate::{Bitrate, Duration, Fault, Instant, Suite};

/// The share of an origin's budget that only the base layer and relays may take.
pub(super) const ORIGIN_RESERVE: f64 = 0.03;
/// A bid of a greater weight counts as that of a relay, and may take the reserve.
const MAX_LEAF_WEIGHT: u32 = 2;
/// A relay with no enhancement to shed keeps this share free, so that it sheds no base child.
const BASE_ONLY_RESERVE: f64 = 0.05;
/// A standing backlog reduces the budget by the rate that would drain it in this time.
const BACKLOG_DRAIN_DURATION: Duration = Duration::from_secs(3);
/// A standing backlog up to this long stops admissions, but sheds nobody.
const TOLERATED_BACKLOG: Duration = Duration::from_millis(350);
/// The standing backlog is the minimum over this many ticks, which outlasts a keyframe's burst.
const BACKLOG_TICK_COUNT: usize = 10;
/// Grants may exceed a fallen estimate for this long, in case the fall is noise.
const OVERCOMMIT_DURATION: Duration = Duration::from_millis(1_500);
/// Children that a viewer keeps when its downlink barely holds the base layer.
const THIN_DOWNLINK_CHILD_COUNT: u64 = 4;
/// Children get this share of the user's upload limit, less [`CONTROL_RESERVE`].
const USER_LIMIT_SHARE: f64 = 0.95;
const CONTROL_RESERVE: Bitrate = Bitrate::from_kbps(30);
/// The budget that a peer with [`Fault::FalseCapacity`] claims.
const FALSE_BUDGET: Bitrate = Bitrate::from_kbps(100_000);

/// The recent load of the uplink.
#[derive(Debug, Default)]
pub(super) struct LoadHistory {
    /// When the grants last fitted the estimated capacity.
    within_capacity_at: Instant,
    backlog_bytes: [u64; BACKLOG_TICK_COUNT],
}

impl<S: Suite> Peer<S> {
    pub(super) fn may_relay(&self) -> bool {
        let (limits, sent) = (&self.config.limits, &self.counters.sent);
        let sent_bytes = sent.media + sent.repair + sent.control + sent.probe;
        limits.relay
            && self.drain_deadline.is_none()
            && limits.upload_quota_bytes.is_none_or(|quota| sent_bytes < quota)
    }

    pub(super) fn get_backlog_duration(&self) -> Duration {
        self.link.get_uplink_capacity().get_transfer_time(self.send_queue.get_backlog_bytes())
    }

    pub(super) fn update_link(&mut self, now: Instant) {
        let mut receivers: SmallVec<[_; 16]> = (self.target.stripes.iter())
            .filter_map(|stripe| Some(self.subscriptions[stripe].get_working_parent()?.id))
            .collect();
        // A viewer that finds no parent measures its uplink too: it may win a slot by insertion.
        receivers.extend(
            self.origins
                .primary
                .filter(|_| self.target.is_base_refused)
                .or(self.publisher_selector.get_publisher()),
        );
        let (subscribed, next_layer) = self.get_downlink_load();
        // An outage of the feed leaves no queue and no estimate, which looks like a fast downlink.
        let is_downlink_unmeasured = self.origins.is_in_outage(now);
        let load = LinkLoad {
            granted: self.supply.auction.get_granted(),
            is_in_demand: self.supply.price.has_unmet_demand(),
            // A thin downlink leaves one parent, whose own queue a whole train could fill.
            may_relay: self.may_relay() && !receivers.is_empty() && !self.is_downlink_thin(),
            max_upload: self.config.limits.max_upload.filter(|_| self.supply.leaving.is_empty()),
            subscribed,
            next_layer: next_layer.filter(|_| !is_downlink_unmeasured),
        };
        self.link.update(now, &load);
        self.downlink_queue.update(now, &self.link);
        for &id in receivers.iter().cycle() {
            let Some(wire_bytes) = self.link.poll_padding(now) else { break };
            self.supply.padding.push_back((id, wire_bytes));
        }
    }

    pub(super) fn update_budget(&mut self, now: Instant) {
        let history = &mut self.supply.history.backlog_bytes;
        history.rotate_left(1);
        history[BACKLOG_TICK_COUNT - 1] = self.send_queue.get_backlog_bytes();
        let standing_bytes = history.iter().copied().min().unwrap_or(0);
        let capacity = self.link.get_uplink_capacity();
        let tolerated_bytes = capacity.get_transfer_bytes(TOLERATED_BACKLOG);
        let get_drain_rate = |bytes| Bitrate::from_transfer(bytes, BACKLOG_DRAIN_DURATION);
        let mut measured = self.link.get_uplink_budget();
        if self.supply.auction.get_granted() <= capacity {
            self.supply.history.within_capacity_at = now;
        } else if now - self.supply.history.within_capacity_at > OVERCOMMIT_DURATION {
            measured.shedding_limit = measured.shedding_limit.min(capacity);
        }
        let feedback_limit = self.get_feedback_limit(now);
        measured.admission_limit = measured.admission_limit.min(feedback_limit / 2);
        measured.shedding_limit = measured.shedding_limit.min(feedback_limit);
        self.supply.budget = if self.has_fault(Fault::FalseCapacity) {
            UplinkBudget { admission_limit: FALSE_BUDGET, shedding_limit: FALSE_BUDGET }
        } else if self.may_relay() {
            UplinkBudget {
                admission_limit: (measured.admission_limit - get_drain_rate(standing_bytes))
                    .min(self.get_user_budget()),
                shedding_limit: measured.shedding_limit
                    - get_drain_rate(standing_bytes.saturating_sub(tolerated_bytes)),
            }
        } else {
            UplinkBudget::default()
        };
    }

    /// Returns the rate of children whose feedback fits a downlink that barely holds the base
    /// layer.
    fn get_feedback_limit(&self, now: Instant) -> Bitrate {
        let base_rate = self.layout.map_or(Bitrate::ZERO, |l| get_layers_wire_rate(&l, 1));
        match self.is_downlink_thin() {
            false => Bitrate::MAX,
            // The queue would make every child late too.
            true if self.is_downlink_busy(now) => Bitrate::ZERO,
            true => base_rate * THIN_DOWNLINK_CHILD_COUNT,
        }
    }

    /// Returns the rate that the user's limits leave for children, beside control traffic.
    pub(super) fn get_user_budget(&self) -> Bitrate {
        match self.config.limits.max_upload {
            _ if !self.may_relay() => Bitrate::ZERO,
            Some(rate) => rate.scale_by(USER_LIMIT_SHARE) - CONTROL_RESERVE,
            None => Bitrate::MAX,
        }
    }

    /// Returns the total that may be granted with `demand` included.
    pub(super) fn get_budget_for(&self, demand: &Demand) -> Bitrate {
        let (mechanisms, limit) = (&self.config.mechanisms, self.supply.budget.admission_limit);
        let is_rescue = demand.layer == 0 && !demand.bid.is_voluntary;
        let backlog_bytes = self.send_queue.get_backlog_bytes_through(demand.layer as u8);
        if !mechanisms.admission && self.may_relay() {
            Bitrate::MAX
        } else if backlog_bytes
            > self.link.get_uplink_capacity().get_transfer_bytes(TOLERATED_BACKLOG)
        {
            // The children that were admitted last are still catching up.
            Bitrate::ZERO
        } else if mechanisms.prices && !demand.is_affordable_at(self.supply.price.get_value()) {
            // Idle uplink is kept for bids of higher value, but an exchange may still succeed.
            Bitrate::ZERO
        } else if demand.layer == 0 && self.supply.auction.get_enhancement_rate() == Bitrate::ZERO {
            limit.scale_by(1.0 - BASE_ONLY_RESERVE)
        } else if self.is_origin() && !is_rescue && demand.get_weight() <= MAX_LEAF_WEIGHT {
            limit.scale_by(1.0 - ORIGIN_RESERVE)
        } else {
            limit
        }
    }
}
