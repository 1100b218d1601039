//! Protects the base layer of a viewer whose own uplink or downlink has collapsed.
//!
//! The queue of such a link fills at once, and a large relay's control traffic alone would keep it
//! full. So the viewer stops relaying, and stops the traffic with its former children too.

use super::Peer;
use crate::allocation::get_layers_wire_rate;
use crate::link::UplinkBudget;
use crate::membership::{NeighbourKind, View};
use crate::session::InboundPolicy;
use crate::wire::{Advertisement, Message};
use crate::{Bitrate, Duration, Instant, Suite};

/// Base chunks that the parent omits after a downlink collapse. In a full queue each would lose
/// some blocks, and delay the first segment that fits.
const OMITTED_CHUNK_COUNT: u32 = 3;
/// By this time without the base layer, a viewer with a working uplink has had a pong.
const BLOCKED_UPLINK_DELAY: Duration = Duration::from_millis(650);
/// A pong is overdue by this much beyond the fastest round trip and the downlink's queue.
const PONG_MARGIN: Duration = Duration::from_millis(150);
/// An uplink with a longer queue is blocked.
const BLOCKED_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// An uplink stays blocked this long after the base layer returns, unless a pong is prompt.
const BLOCKED_UPLINK_HOLD: Duration = Duration::from_secs(3);
/// Behind a longer downlink queue, every answer adds to the problem.
const CONSTRAINED_QUEUE_DELAY: Duration = Duration::from_millis(600);
/// A thin downlink with a queue delivers blocks at least this often.
const MAX_QUEUED_BLOCK_GAP: Duration = Duration::from_millis(80);
/// Blocks that complete no base segment for this long are no reason to wait: anyone can send them.
const MAX_QUEUED_SEGMENT_GAP: Duration = Duration::from_millis(1_300);

#[derive(Debug, Default)]
pub(super) struct CollapseState {
    /// After a downlink collapse, the first chunk that a parent is to push.
    resume_chunk: u32,
    /// After a downlink collapse, until when offers of this viewer circulate.
    refusing_until: Instant,
    /// When the first ping left since the last pong from any origin.
    pub awaiting_pong_since: Option<Instant>,
    /// Until when the uplink is kept for this viewer's own rescue.
    blocked_until: Instant,
    /// When the last block of the base layer arrived, useful or not.
    pub base_block_at: Instant,
    /// When a neighbour last answered a bid or a request before its timeout.
    pub answered_at: Instant,
}

impl<S: Suite> Peer<S> {
    /// Detects a collapse of either link, and decides how handshakes are answered.
    pub(super) fn update_collapse_state(&mut self, now: Instant) {
        self.detect_blocked_uplink(now);
        // The measurement that released the layers may have been too high to count as thin.
        if self.is_downlink_thin()
            && self.is_downlink_constrained()
            && now >= self.collapse.refusing_until
        {
            self.relieve_collapsed_downlink(now);
        }
        self.update_inbound_policy(now);
    }

    fn update_inbound_policy(&mut self, now: Instant) {
        let policy = if self.is_media_paused(now) || self.is_uplink_blocked(now) {
            InboundPolicy::Ignore
        } else if self.is_downlink_collapse_recent(now) {
            InboundPolicy::Refuse
        } else {
            InboundPolicy::Accept
        };
        self.sessions.set_inbound_policy(policy);
    }

    /// Returns whether the downlink has just collapsed, and no prompt pong has arrived since.
    fn is_downlink_collapse_recent(&self, now: Instant) -> bool {
        now < self.collapse.refusing_until && self.downlink_queue.is_suspected()
    }

    /// Returns the first chunk that the downlink's queue has room for.
    pub(super) fn get_resume_chunk(&self, now: Instant) -> u32 {
        if self.is_downlink_collapse_recent(now) { self.collapse.resume_chunk } else { 0 }
    }

    /// Returns whether the downlink's queue is so long that the viewer asks for as little as it can.
    pub(super) fn is_downlink_constrained(&self) -> bool {
        self.downlink_queue.get_delay() > CONSTRAINED_QUEUE_DELAY
    }

    /// Returns whether this viewer's downlink barely holds the base layer.
    pub(super) fn is_downlink_thin(&self) -> bool {
        self.downlink_queue.is_suspected() && self.is_downlink_estimate_thin()
    }

    fn is_downlink_estimate_thin(&self) -> bool {
        let base_rate = self.layout.map_or(Bitrate::ZERO, |l| get_layers_wire_rate(&l, 1));
        self.is_viewer() && self.link.get_downlink_capacity() < base_rate * 3 / 2
    }

    /// Returns whether base blocks occupy a thin downlink, so that an answer may wait behind them.
    /// Asking elsewhere would add a second copy to that queue.
    pub(super) fn are_answers_queued(&self, now: Instant) -> bool {
        self.target.playing_count <= 1
            && now - self.collapse.base_block_at < MAX_QUEUED_BLOCK_GAP
            && now - self.subscriptions[0].verified_at < MAX_QUEUED_SEGMENT_GAP
            && self.is_downlink_estimate_thin()
    }

    /// Ends every session to a viewer other than a parent or a standby, withdraws the
    /// advertisement, and makes room in the queue for a whole base segment.
    pub(super) fn relieve_collapsed_downlink(&mut self, now: Instant) {
        self.supply.budget = UplinkBudget::default();
        self.supply.advertisement = Advertisement::default();
        self.collapse.refusing_until = now + View::OFFER_LIFETIME;
        self.collapse.resume_chunk = self.get_live_chunk(now).saturating_add(OMITTED_CHUNK_COUNT);
        self.update_inbound_policy(now);
        // Each of these bids may have been granted, and the link has room for one base stripe.
        self.withdraw_bids(now, 0);
        self.withdraw_expired_bids(now);
        for id in self.neighbours.iter().map(|neighbour| neighbour.id).collect::<Vec<_>>() {
            let neighbour = &self.neighbours[id];
            let is_kept = neighbour.kind != NeighbourKind::Viewer
                || !(neighbour.subscribed | neighbour.bidding).is_empty()
                || self.discovery.standbys.contains(&id);
            if !is_kept {
                self.close_neighbour(now, id);
            } else if neighbour.is_connected {
                self.send_advertisement(now, id);
            }
        }
        if let Some(parent) = self.subscriptions[0].get_parent_id() {
            let first_chunk = self.collapse.resume_chunk;
            self.neighbours.send_message(now, parent, &Message::Advance { stripe: 0, first_chunk });
        }
    }

    /// Returns whether the uplink is kept for this viewer's own rescue, so that it answers nobody.
    pub(super) fn is_uplink_blocked(&self, now: Instant) -> bool {
        now < self.collapse.blocked_until
    }

    /// Returns whether this viewer sends no block, because it has lost the base layer and its pings
    /// may be waiting behind media.
    pub(super) fn is_media_paused(&self, now: Instant) -> bool {
        self.is_pong_overdue(now, PONG_MARGIN) && self.is_base_lost(now)
    }

    fn is_pong_overdue(&self, now: Instant, margin: Duration) -> bool {
        let is_overdue =
            |since: Instant| self.downlink_queue.get_unexplained_delay(now - since) > margin;
        self.collapse.awaiting_pong_since.is_some_and(is_overdue)
    }

    /// Returns whether pushed segments arrive but no answer does. This shows a full uplink even at
    /// a leaf, which gets few reports.
    fn is_only_receiving(&self, now: Instant) -> bool {
        self.is_pong_overdue(now, BLOCKED_QUEUE_DELAY)
            && now - self.collapse.answered_at > BLOCKED_UPLINK_DELAY
            && self.subscriptions.iter().any(|s| now - s.verified_at < BLOCKED_QUEUE_DELAY)
    }

    fn is_base_lost(&self, now: Instant) -> bool {
        self.is_viewer()
            && self.subscriptions[0].had_parent
            && now - self.subscriptions[0].verified_at > BLOCKED_UPLINK_DELAY
            && !self.origins.is_feed_stalled
    }

    /// Blocks the uplink if this viewer has lost the base layer while its own requests do not get
    /// through.
    fn detect_blocked_uplink(&mut self, now: Instant) {
        let has_collapsed = self.link.was_uplink_silent(now)
            || self.link.get_uplink_queue_delay() > BLOCKED_QUEUE_DELAY
            || self.is_only_receiving(now);
        let is_unanswered = has_collapsed && self.origins.primary.is_none();
        if self.is_base_lost(now) && (is_unanswered || self.is_uplink_blocked(now)) {
            self.collapse.blocked_until = now + BLOCKED_UPLINK_HOLD;
        }
    }

    /// Resumes media at a pong, and unblocks the uplink if `round_trip` shows a drained queue.
    pub(super) fn unblock_drained_uplink(&mut self, round_trip: Duration) {
        self.collapse.awaiting_pong_since = None;
        if self.downlink_queue.get_unexplained_delay(round_trip) < BLOCKED_QUEUE_DELAY {
            self.collapse.blocked_until = Instant::ZERO;
        }
    }

    /// Stops all sending to children without telling them, which would take uplink too.
    pub(super) fn drop_all_children(&mut self) {
        self.supply.budget = UplinkBudget::default();
        self.supply.padding.clear();
        self.send_queue.cancel_transfers(|_| true);
        while let Some(child) = self.supply.auction.shed_child(Bitrate::ZERO) {
            self.release_child(child.id, child.demand.get_stripe());
        }
    }
}
