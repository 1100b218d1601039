//! Limits an origin's media to CPU-intensive sessions, so that it keeps time to introduce them to
//! other suppliers.

use super::Relay;
use crate::connection::Endpoint;
use crate::delivery::StreamState;
use crate::parameters::NEIGHBOUR_SAMPLE_COUNT;
use crate::session::SessionId;
use crate::wire::{Advertisement, Bid, Message, StripeSet};
use crate::{Duration, Instant, Suite};

/// Base bids are granted at any load for up to one part in this many of the budget. Otherwise the
/// control traffic of viewers without a supplier could keep the stream from all of them.
const MIN_BASE_SHARE_DIVISOR: u64 = 20;

impl Relay {
    /// Adds `busy_time` of the driver's thread.
    pub fn record_busy_time(&mut self, busy_time: Duration) {
        self.cpu_load.record_busy_time(busy_time);
    }

    /// Returns whether the load permits an answer to a request of `id` for `stripe`.
    pub(super) fn is_request_permitted<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
        stripe: u8,
    ) -> bool {
        self.get_permitted_stripes(endpoint, now, id)
            .is_none_or(|stripes| stripes.contains(stripe.into()))
    }

    /// Returns whether the load permits a new subscription of `id`.
    pub(super) fn is_bid_permitted<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
        bid: &Bid,
    ) -> bool {
        self.is_request_permitted(endpoint, now, id, bid.demand.stripe)
            || self.get_seed_stripes(bid.is_relay).contains(bid.demand.stripe.into())
    }

    /// Withdraws the stripes that `id` would be refused.
    pub(super) fn restrict_advertisement<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
        advertisement: &mut Advertisement,
    ) {
        if let Some(stripes) = self.get_permitted_stripes(endpoint, now, id) {
            advertisement.retain_stripes(stripes | self.get_seed_stripes(true));
        }
    }

    /// Updates the load. An excess costs the least valuable subscriptions, and each stripe's best
    /// relay last. Base children are only asked to move, and only if CPU-intensive.
    pub(super) fn update_cpu_load<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        elapsed: Duration,
    ) {
        if !self.is_origin {
            return;
        }
        let mut random = fastrand::Rng::with_seed(now.as_micros());
        let sample = (endpoint.get_connections().sample(&mut random, NEIGHBOUR_SAMPLE_COUNT))
            .map(|connection| endpoint.is_cpu_intensive_session(connection.get_id()));
        let Some(excess_share) = self.cpu_load.update_load(elapsed, sample) else { return };
        let mut children = Vec::new();
        for stripe in 0..stream.get_layout().get_stripe_count() {
            let relays = self.allocator.iter_children(stripe).filter(|child| child.is_relay);
            let seed = relays.max_by_key(|child| child.value).map(|child| child.id);
            let candidates = (self.allocator.iter_children(stripe))
                .filter(|child| stripe > 0 || endpoint.is_cpu_intensive_session(child.id));
            children.extend(candidates.map(|&child| (Some(child.id) == seed, child)));
        }
        children.sort_by_key(|&(is_seed, child)| (is_seed, child.value));
        children.truncate((children.len() as f64 * excess_share).ceil() as usize);
        for (_, child) in children {
            if child.stripe == 0 {
                endpoint.send_message(
                    now,
                    child.id,
                    &Message::Revoke { stripe: 0, is_draining: true },
                );
            } else {
                self.allocator.release_child(child.id, child.stripe.into());
                self.revoke_child(endpoint, stream, now, &child);
            }
        }
    }

    /// Returns the only stripes that `id` may request, if the load restricts it.
    fn get_permitted_stripes<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
    ) -> Option<StripeSet> {
        let age = now - endpoint.get_connections().get(id)?.get_opened_at();
        (!self.cpu_load.admits_enhancements(age) && endpoint.is_cpu_intensive_session(id)).then(
            || {
                self.allocator.get_stripes(id)
                    | StripeSet::from_count(self.cpu_load.admits_base(age).into())
            },
        )
    }

    /// Returns the further stripes that a restricted session may bid for.
    fn get_seed_stripes(&self, is_relay: bool) -> StripeSet {
        match is_relay && self.cpu_load.has_headroom() {
            true => self.allocator.get_unseeded_stripes(),
            false => {
                let min_base_rate = self.budget.get_budget() / MIN_BASE_SHARE_DIVISOR;
                StripeSet::from_count((self.allocator.get_base_rate() < min_base_rate).into())
            }
        }
    }
}
