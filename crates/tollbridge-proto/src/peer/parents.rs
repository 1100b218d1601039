//! The child's side of a subscription: attaching, renewing, and noticing that a parent fails.

use super::Peer;
use super::dispatch::IDLE_TIMEOUT;
use crate::allocation::Parent;
use crate::membership::NeighbourKind;
use crate::session::SessionId;
use crate::wire::{Claim, Message, StripeSet, TreePath};
use crate::{Duration, Fault, Instant, Suite};

/// A base parent sends a block or a heartbeat at least twice in this time.
const BASE_SILENCE_LIMIT: Duration = Duration::from_millis(650);
/// The same for the parent of an enhancement stripe.
const SILENCE_LIMIT: Duration = Duration::from_millis(850);
/// A parent that is silent for this long is gone.
const PARENT_TIMEOUT: Duration = Duration::from_millis(2_500);
/// A parent that delivers nothing for this long is left, even without a replacement.
const STALL_TIMEOUT: Duration = Duration::from_millis(2_800);
/// A viewer without a base segment from any source for this long waits for no parent.
const BASE_OUTAGE_LIMIT: Duration = Duration::from_millis(1_300);
/// The time that a new parent then gets to deliver.
const FIRST_DELIVERY_LIMIT: Duration = Duration::from_millis(450);
/// A parent that is alive and claims a working upstream must deliver within this time.
const DELIVERY_LIMIT: Duration = Duration::from_millis(1_100);
/// Added to each limit while a base segment is arriving, which takes that long on a thin downlink.
const TRANSFER_GRACE: Duration = Duration::from_millis(400);
/// A child waits this long for a stalled parent to reattach.
const STALL_HOLD: Duration = Duration::from_millis(1_400);
/// Added to the wait per hop, so that the peers nearest to the fault move first.
const STALL_HOLD_PER_HOP: Duration = Duration::from_millis(100);
/// The wait while neighbours supply the missing segments.
const REPAIRED_STALL_HOLD: Duration = Duration::from_millis(2_500);
/// A viewer that an origin still refuses after searching this long concludes that uplink is short.
const BASE_REFUSAL_DELAY: Duration = Duration::from_millis(1_500);
/// After any refusal by a full origin, the primary origin changes within one to two times this
/// delay.
const REFUSED_PRIMARY_DURATION: Duration = Duration::from_secs(5);
/// A new parent gets its first renewal within this time.
const FIRST_RENEWAL_DELAY: Duration = Duration::from_millis(500);
/// Times that a release is repeated while the downlink is congested.
const RELEASE_REPEAT_COUNT: u8 = 2;
/// A lag above this share of the playout delay is excessive.
const MAX_LAG_SHARE: f64 = 0.6;
/// A parent that was left for missing what it granted is avoided for this long.
const FAILURE_EXCLUSION: Duration = Duration::from_secs(20);
/// Time for which a neighbour that refused or revoked a stripe gets no bid for it.
pub(super) const REFUSAL_BACKOFF: Duration = Duration::from_millis(1_000);

impl<S: Suite> Peer<S> {
    /// Returns whether this peer's own downlink, not a parent, explains what is missing.
    pub(super) fn is_downlink_busy(&self, now: Instant) -> bool {
        self.downlink_queue.is_busy(now, &self.link)
    }

    /// Returns the delay that this peer's own link adds to a round trip.
    pub(super) fn get_own_queue_delay(&self) -> Duration {
        self.link.get_uplink_queue_delay() + self.downlink_queue.get_delay()
    }

    /// Returns whether `stripe` arrives so late that a repair or another hop might miss playout.
    pub(super) fn is_lag_excessive(&self, stripe: usize) -> bool {
        self.subscriptions[stripe].lag
            > self.config.descriptor.playout_delay.scale_by(MAX_LAG_SHARE)
    }

    pub(super) fn check_parents(&mut self, now: Instant) {
        let queue_delay = self.downlink_queue.get_delay();
        for stripe in self.target.stripes.iter() {
            let Some(parent) = &self.subscriptions[stripe].parent else { continue };
            let id = parent.id;
            if now - self.neighbours[id].received_at > PARENT_TIMEOUT + queue_delay {
                self.close_neighbour(now, id);
                self.detach_parent(stripe);
                continue;
            }
            // Stalled peers can attach to each other, and no block would show them the loop.
            if now - parent.delivered_at > STALL_TIMEOUT + queue_delay * 2
                && !self.origins.is_feed_stalled
            {
                self.leave_parent(now, stripe);
                continue;
            }
            let is_failing = self.is_parent_failing(now, stripe, parent);
            if is_failing && !parent.is_failing {
                let neighbour = &self.neighbours[id];
                let silence_ms = (now - neighbour.received_at).as_millis();
                let is_stalled = neighbour.stalled.contains(stripe);
                let parent = self.get_address(id);
                tracing::debug!(stripe, ?parent, silence_ms, is_stalled, "parent fails");
            }
            if let Some(parent) = &mut self.subscriptions[stripe].parent {
                parent.is_failing = is_failing;
            }
        }
    }

    fn is_parent_failing(&self, now: Instant, stripe: usize, parent: &Parent) -> bool {
        let neighbour = &self.neighbours[parent.id];
        let undelivered = now - parent.delivered_at;
        if parent.is_draining {
            return true;
        }
        if self.is_downlink_busy(now) {
            // Another parent's packets would wait in the same queue.
            let queue_delay = self.downlink_queue.get_delay();
            let is_overdue =
                undelivered > PARENT_TIMEOUT + queue_delay && !self.origins.is_feed_stalled;
            return is_overdue || now - neighbour.received_at > SILENCE_LIMIT + queue_delay;
        }
        let is_base = self.get_layer(stripe) == 0;
        let silence_limit = if is_base { BASE_SILENCE_LIMIT } else { SILENCE_LIMIT };
        if now - neighbour.received_at > silence_limit {
            return true;
        }
        let outage = now - self.subscriptions[stripe].verified_at;
        let is_receiving = self
            .repairs
            .iter_repairs()
            .any(|r| r.stripe == stripe && r.source == Some(parent.id) && r.has_progress);
        let grace = if is_base && is_receiving { TRANSFER_GRACE } else { Duration::ZERO };
        let limit = match neighbour.stalled.contains(stripe) {
            // Without a feed every parent stalls, and another would be no better.
            _ if self.origins.is_feed_stalled => Duration::MAX,
            _ if is_base && outage > BASE_OUTAGE_LIMIT + grace => FIRST_DELIVERY_LIMIT,
            true if outage < BASE_SILENCE_LIMIT => REPAIRED_STALL_HOLD,
            true => STALL_HOLD + STALL_HOLD_PER_HOP * parent.path.get_depth() as u64,
            false => DELIVERY_LIMIT,
        };
        undelivered > limit + grace
    }

    /// Applies the path in a block from the parent, and leaves the parent if it closes a loop.
    pub(super) fn update_path(&mut self, now: Instant, stripe: usize, path: &TreePath) {
        let Some(parent) = &mut self.subscriptions[stripe].parent else { return };
        let id = parent.id;
        self.neighbours[id].stalled.remove(stripe);
        if path.contains(self.tag) {
            self.neighbours[id].record_refusal(now, stripe, REFUSAL_BACKOFF);
            self.leave_parent(now, stripe);
        } else if parent.path != *path {
            parent.path.clone_from(path);
        }
    }

    /// Returns the stripes for which a grant from `id` is accepted: those of the open bids, and
    /// those of the expired base bids while the search lasts.
    fn get_awaited_stripes(&self, id: SessionId) -> StripeSet {
        let neighbour = &self.neighbours[id];
        let is_late_rescue = |&stripe: &usize| {
            self.get_layer(stripe) == 0
                && self.subscriptions[stripe].searching_since.is_some()
                && self.ticked_at >= neighbour.excluded_until
        };
        neighbour.bidding | neighbour.expired_bids.iter().filter(is_late_rescue).collect()
    }

    pub(super) fn handle_grant(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        path: TreePath,
        newest_chunk: u32,
    ) {
        if !self.get_awaited_stripes(id).contains(stripe) {
            return self.send_renewal(now, id);
        }
        if self.neighbours[id].bidding.contains(stripe) {
            self.collapse.answered_at = now;
        }
        // The neighbour has answered, so only the base bids that are still awaited stay on record.
        let other_stripes = self.get_awaited_stripes(id).iter().filter(|&other| other != stripe);
        self.neighbours[id].expired_bids =
            self.neighbours[id].expired_bids & other_stripes.collect();
        self.remove_bid(id, stripe);
        if path.contains(self.tag) {
            self.neighbours[id].record_refusal(now, stripe, REFUSAL_BACKOFF);
            return self.send_renewal(now, id);
        }
        let depth = path.get_depth();
        tracing::debug!(stripe, parent = ?self.get_address(id), depth, "granted");
        self.withdraw_bids(now, stripe);
        if stripe == 0 && self.is_downlink_thin() {
            self.withdraw_expired_bids(now);
        }
        // A draining parent still sends the newest chunk, so a request would only duplicate it.
        let is_handover = self.subscriptions[stripe].parent.as_ref().is_some_and(|p| p.is_draining);
        let newest_chunk = newest_chunk.saturating_sub(is_handover.into());
        if let Some(old) = self.subscriptions[stripe].parent.as_ref() {
            let old_id = old.id;
            let is_at_fault =
                old.is_failing && !old.is_draining && now - old.delivered_at > BASE_SILENCE_LIMIT;
            let neighbour = &self.neighbours[old_id];
            if is_at_fault && !neighbour.stalled.contains(stripe) {
                self.exclude_neighbour(now, old_id, FAILURE_EXCLUSION);
            }
            self.leave_parent(now, stripe);
        }
        let is_base = self.get_layer(stripe) == 0;
        let neighbour = &mut self.neighbours[id];
        neighbour.subscribed.insert(stripe);
        neighbour.stalled.remove(stripe);
        neighbour.renew_at = neighbour.renew_at.min(now + FIRST_RENEWAL_DELAY);
        let subscription = &mut self.subscriptions[stripe];
        self.counters.parent_change_count += u64::from(subscription.had_parent);
        self.counters.base_parent_change_count += u64::from(subscription.had_parent && is_base);
        let distance = neighbour.advertisement.get_distance(stripe).unwrap_or_default();
        subscription.attach_parent(Parent::new(now, id, path), distance, newest_chunk);
        if is_base && std::mem::take(&mut self.target.is_base_refused) {
            self.target.readmitted_at = now;
            // Uplink is so short that the relay has no room for catching up.
            if now - subscription.verified_at > STALL_TIMEOUT {
                subscription.first_missing_chunk = newest_chunk;
            }
        }
        self.complete_upgrade(now);
        self.find_missing_segments(now);
    }

    pub(super) fn handle_refusal(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        is_full: bool,
    ) {
        if !self.neighbours[id].bidding.contains(stripe) {
            return;
        }
        tracing::debug!(stripe, supplier = ?self.get_address(id), is_full, "refused");
        self.counters.refused_bid_count += 1;
        self.collapse.answered_at = now;
        self.remove_bid(id, stripe);
        self.neighbours[id].record_refusal(now, stripe, REFUSAL_BACKOFF);
        if self.neighbours[id].kind == NeighbourKind::Origin && is_full {
            let subscription = &self.subscriptions[stripe];
            let is_overdue =
                subscription.searching_since.is_some_and(|since| now - since > BASE_REFUSAL_DELAY);
            self.target.is_base_refused |=
                self.get_layer(stripe) == 0 && subscription.parent.is_none() && is_overdue;
            // Another origin may have room, so the primary origin changes sooner.
            let expires_at = now + self.randomize_delay(REFUSED_PRIMARY_DURATION);
            self.origins.primary_expires_at = self.origins.primary_expires_at.min(expires_at);
        }
        self.search_parent(now, stripe);
    }

    pub(super) fn handle_revocation(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: usize,
        is_draining: bool,
    ) {
        if !self.neighbours[id].subscribed.contains(stripe) || !self.is_viewer() {
            return;
        }
        tracing::debug!(stripe, parent = ?self.get_address(id), is_draining, "revoked");
        let neighbour = &mut self.neighbours[id];
        neighbour.record_refusal(now, stripe, REFUSAL_BACKOFF);
        neighbour.advertisement.spare_kbps = 0;
        neighbour.keep_session_until(now + IDLE_TIMEOUT);
        match &mut self.subscriptions[stripe].parent {
            Some(parent) if is_draining => (parent.is_draining, parent.is_failing) = (true, true),
            _ => self.detach_parent(stripe),
        }
        self.search_parent(now, stripe);
    }

    /// Forgets the parent of `stripe` without telling it.
    pub(super) fn detach_parent(&mut self, stripe: usize) {
        if let Some(parent) = self.subscriptions[stripe].parent.take() {
            self.neighbours[parent.id].subscribed.remove(stripe);
        }
    }

    /// Ends the subscription to the parent of `stripe`.
    pub(super) fn leave_parent(&mut self, now: Instant, stripe: usize) {
        if let Some(id) = self.subscriptions[stripe].get_parent_id() {
            self.detach_parent(stripe);
            self.send_renewal(now, id);
            // If the release were lost, the stripe would go on filling a congested downlink.
            if self.is_downlink_busy(now) {
                self.neighbours[id].release_repeat_count = RELEASE_REPEAT_COUNT;
                self.neighbours[id].renew_at = now;
            }
        }
    }

    pub(super) fn remove_bid(&mut self, id: SessionId, stripe: usize) {
        self.subscriptions[stripe].bids.retain(|bid| bid.id != id);
        self.neighbours[id].bidding.remove(stripe);
    }

    /// Withdraws the unanswered bids for `stripe`.
    pub(super) fn withdraw_bids(&mut self, now: Instant, stripe: usize) {
        while let Some(id) = self.subscriptions[stripe].bids.last().map(|bid| bid.id) {
            self.remove_bid(id, stripe);
            self.neighbours[id].expired_bids.remove(stripe);
            self.send_renewal(now, id);
        }
    }

    /// Withdraws the bids that have timed out, and may still be granted.
    pub(super) fn withdraw_expired_bids(&mut self, now: Instant) {
        let expired = self.neighbours.iter().filter(|neighbour| !neighbour.expired_bids.is_empty());
        for id in expired.map(|neighbour| neighbour.id).collect::<Vec<_>>() {
            self.neighbours[id].expired_bids = StripeSet::EMPTY;
            self.send_renewal(now, id);
        }
    }

    /// Keeps `id` from becoming a parent for `duration`, even in a later session.
    pub(super) fn exclude_neighbour(&mut self, now: Instant, id: SessionId, duration: Duration) {
        let neighbour = &mut self.neighbours[id];
        // An origin is the last resort of the base layer, so it is never ruled out.
        if neighbour.kind == NeighbourKind::Viewer {
            neighbour.excluded_until = neighbour.excluded_until.max(now + duration);
            self.discovery.view.exclude_peer(neighbour.key, now + duration);
        }
    }

    pub(super) fn get_claim(&self, stripe: usize) -> Claim {
        let is_playing = if self.get_layer(stripe) == 0 {
            self.subscriptions[stripe].had_parent
        } else {
            self.get_playing_stripes().contains(stripe)
        };
        let subtree_size = if self.has_fault(Fault::FalseSubtree) {
            u16::MAX
        } else {
            self.supply.auction.get_subtree_size(stripe)
        };
        Claim { stripe: stripe as u8, is_playing, subtree_size }
    }

    /// Tells `id` by `deadline` all that this peer holds or bids for there.
    pub(super) fn send_renewal(&mut self, deadline: Instant, id: SessionId) {
        let stripes = self.neighbours[id].subscribed | self.get_awaited_stripes(id);
        let claims = stripes.iter().map(|stripe| self.get_claim(stripe)).collect();
        self.neighbours.send_message(deadline, id, &Message::Renew(claims));
    }
}
