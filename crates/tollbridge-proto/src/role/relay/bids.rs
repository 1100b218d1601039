//! Starts, renews and ends the subscriptions of children.

use super::{Relay, get_address};
use crate::allocation::{Bidder, Child, value};
use crate::connection::Endpoint;
use crate::delivery::StreamState;
use crate::session::SessionId;
use crate::wire::{Bid, Message, StripeSet, TreePath};
use crate::{Instant, Suite};

impl Relay {
    pub(super) fn handle_bids<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
        bids: &[Bid],
        get_path: impl Fn(&Bid) -> Option<TreePath>,
    ) {
        let Some(address) = get_address(endpoint, id) else { return };
        let bidder = Bidder { id, address };
        let stripes: StripeSet = bids.iter().map(|bid| usize::from(bid.demand.stripe)).collect();
        for stripe in (self.allocator.get_stripes(id) - stripes).iter() {
            self.allocator.release_child(id, stripe);
            self.end_subscription(id, stripe as u8);
        }
        let silent = self.check_receiver(endpoint, stream, now, id);
        let subscribable = self.advertiser.get_subscribable_stripes();
        let is_symmetric = self.neighbours.is_behind_symmetric_nat(id);
        let mut has_answered = false;
        for bid in bids {
            let stripe = bid.demand.stripe;
            // Only open peers reach a symmetric NAT. Such a viewer is never the seed of the base
            // layer, and that of an enhancement only while it has a child.
            let is_reached = !is_symmetric || (stripe > 0 && bid.subtree_size > 1);
            let bid = &Bid { is_relay: bid.is_relay && is_reached, ..*bid };
            let is_subscribable = subscribable.contains(stripe.into());
            let previous = self.allocator.renew_child(now, bidder, bid);
            // A late renewal keeps its suspended subscription, which resumes if the queue stands.
            if silent.contains(stripe.into()) {
                continue;
            }
            let path = get_path(bid);
            let is_held = previous.is_some()
                || (path.is_some()
                    && is_subscribable
                    && self.grant_bid(endpoint, stream, now, bidder, bid));
            match (previous.and_then(|child| child.first_chunk), bid.first_chunk) {
                (None, Some(first_chunk)) if is_held => {
                    self.backfill_credit(endpoint, stream, now, id, bid.demand, first_chunk)
                }
                (Some(old), new) if new != Some(old) => self.uploads.cancel_pushes(id, stripe, new),
                _ => {}
            }
            let answer = match path.zip(self.allocator.get_child(id, stripe.into())) {
                // Blocks carry the path, but none flows around a loop.
                Some(_) if bid.max_price.is_none() && is_subscribable && !stream.is_dormant() => {
                    continue;
                }
                Some((path, child)) => Message::Grant { stripe, path, chunks: child.chunks },
                None => Message::Revoke { stripe, is_draining: false },
            };
            endpoint.send_message(now, id, &answer);
            has_answered = true;
        }
        if has_answered {
            self.send_advertisement(endpoint, stream, now, id);
        }
    }

    pub(super) fn revoke_child<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        child: &Child,
    ) {
        endpoint.get_counters_mut().revoked_child_count += 1;
        self.end_subscription(child.id, child.stripe);
        let revocation = Message::Revoke { stripe: child.stripe, is_draining: false };
        endpoint.send_message(now, child.id, &revocation);
        self.send_advertisement(endpoint, stream, now, child.id);
    }

    fn grant_bid<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        bidder: Bidder,
        bid: &Bid,
    ) -> bool {
        // Joins would fill every slot but the seeds', which the next lost base parent would then cost.
        if bid.demand.stripe == 0
            && bid.max_price == Some(value::JOIN_VALUE)
            && self.rush.is_rush(now)
        {
            return false;
        }
        let (price, budget) = (self.price.get_value(), self.budget.get_budget());
        let Some(revoked) = self.allocator.grant_bid(now, bidder, bid, price, budget) else {
            return false;
        };
        for child in &revoked {
            self.revoke_child(endpoint, stream, now, child);
        }
        self.advertiser.add_child(now, bidder.id);
        self.feedback.watch_receiver(now, &endpoint.get_connections()[bidder.id]);
        true
    }

    /// Stops serving a subscription that the allocator has released.
    fn end_subscription(&mut self, id: SessionId, stripe: u8) {
        self.uploads.cancel_pushes(id, stripe, None);
        if self.allocator.get_stripes(id).is_empty() {
            self.advertiser.remove_child(id);
        }
    }
}
