//! What a relay offers: which stripes, at what distance, and on which it concentrates.

use super::Peer;
use super::budget::ORIGIN_RESERVE;
use crate::session::SessionId;
use crate::wire::{Advertisement, Message, StripeSet};
use crate::{Bitrate, Duration, Fault, Instant, Suite};

/// A stripe without a new segment for this long is not offered. Heartbeats report it after half
/// of this time, and an origin allows twice this time.
const STALL_LIMIT: Duration = Duration::from_millis(500);
/// A relay concentrates on one more stripe for each time that its budget holds this rate.
const RATE_PER_PREFERRED_STRIPE: Bitrate = Bitrate::from_kbps(10_000);

impl<S: Suite> Peer<S> {
    pub(super) fn send_advertisement(&mut self, deadline: Instant, id: SessionId) {
        let message = Message::Advertisement(self.get_advertisement());
        self.neighbours.send_message(deadline, id, &message);
    }

    /// Returns the advertisement with the spare uplink and the price of this moment.
    fn get_advertisement(&self) -> Advertisement {
        let supply = &self.supply;
        let mut advertisement = supply.advertisement.clone();
        let reserve = if self.is_origin() { ORIGIN_RESERVE } else { 0.0 };
        let budget = supply.budget.admission_limit.scale_by(1.0 - reserve);
        advertisement.budget_kbps = budget.as_kbps() as u32;
        advertisement.spare_kbps = (budget - supply.auction.get_granted()).as_kbps() as u32;
        advertisement.price = supply.price.get_value();
        advertisement.lowest_rank = supply.auction.get_lowest_rank();
        advertisement
    }

    pub(super) fn update_advertisement(&mut self, now: Instant) {
        let mut advertisement = Advertisement::default();
        let offered = self.get_needed_stripes();
        for stripe in offered.iter() {
            if let Some(distance) = self.get_offered_distance(now, stripe) {
                advertisement.set_distance(stripe, distance);
            }
        }
        advertisement.preferred =
            if self.is_origin() { offered } else { self.select_preferred_stripes(now) };
        let base_parent = self.subscriptions[0].parent.as_ref();
        advertisement.base_root = base_parent.and_then(|p| p.path.get_root()).unwrap_or(self.tag);
        advertisement.reachability = self.get_reachability();
        advertisement.unmet_layer = self.target.unmet_layer.map(|layer| layer as u8);
        self.supply.advertisement = advertisement;
    }

    /// Returns the stripes that this peer relays already, and its few first choices.
    fn select_preferred_stripes(&self, now: Instant) -> StripeSet {
        let mut preferred = self.supply.auction.get_relayed_stripes();
        let count =
            1 + self.supply.budget.admission_limit.as_bps() / RATE_PER_PREFERRED_STRIPE.as_bps();
        let mut eligible = self.get_dependable_stripes(now);
        let get_rank = |&stripe: &usize| {
            fastrand::Rng::with_seed(self.supply.preference_seed ^ stripe as u64).u64(..)
        };
        for _ in 0..count {
            let Some(stripe) = eligible.iter().max_by_key(get_rank) else { break };
            eligible.remove(stripe);
            preferred.insert(stripe);
        }
        preferred
    }

    /// Returns this peer's distance from the origins on `stripe`, if it can take a child there.
    pub(super) fn get_offered_distance(&self, now: Instant, stripe: usize) -> Option<Duration> {
        let subscription = &self.subscriptions[stripe];
        let parent = subscription.get_working_parent().filter(|_| self.may_relay())?;
        if self.is_origin() {
            return (now - subscription.verified_at < STALL_LIMIT * 2).then_some(subscription.lag);
        }
        let is_flowing = subscription.is_flowing(now, STALL_LIMIT);
        let is_usable = is_flowing && !parent.path.is_full() && !self.is_lag_excessive(stripe);
        subscription.get_distance().filter(|_| is_usable)
    }

    /// Returns the stripes on which this peer receives nothing.
    pub(super) fn find_stalled_stripes(&self, now: Instant) -> StripeSet {
        let is_stalled = |&stripe: &usize| {
            now - self.subscriptions[stripe].verified_at > STALL_LIMIT / 2
                && !self.has_fault(Fault::Withhold)
        };
        self.supply.auction.get_relayed_stripes().iter().filter(is_stalled).collect()
    }
}
