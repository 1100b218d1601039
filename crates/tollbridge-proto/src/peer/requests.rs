//! Answers the requests of neighbours for blocks and segments, within rate limits.

use super::Peer;
use super::dispatch::IDLE_TIMEOUT;
use crate::membership::NeighbourKind;
use crate::relay::Transfer;
use crate::session::SessionId;
use crate::wire::Message;
use crate::{Duration, Fault, Instant, Suite};

/// A whole segment is sent on request only while less than this waits in its layer and below.
const CATCH_UP_BACKLOG_LIMIT: Duration = Duration::from_millis(500);
/// Further actions that a base relay's request costs beyond that limit. They hold a false relay to
/// 8 segments a second.
const EXEMPT_REQUEST_COST: u64 = 4;
/// Further actions that a request costs a neighbour that is not a child.
const NON_CHILD_REQUEST_COST: u64 = 2;
/// Segments for such neighbours may use half of the spare uplink, and displace this share of the
/// enhancement layers. More would be a way around admission control.
const NON_CHILD_SHARE: f64 = 0.025;
/// The further share of the layers above its own that an enhancement segment may displace.
const NON_CHILD_LOWER_LAYER_SHARE: f64 = 0.3;
/// The share of the enhancement layers that a base segment may displace.
const NON_CHILD_BASE_SHARE: f64 = 0.6;
/// Such segments may run ahead of their rate by this much.
const NON_CHILD_BURST_DURATION: Duration = Duration::from_millis(700);

impl<S: Suite> Peer<S> {
    pub(super) fn handle_request(
        &mut self,
        now: Instant,
        id: SessionId,
        stripe: u8,
        chunk: u32,
        blocks: u64,
    ) {
        if self.has_fault(Fault::Withhold) || self.has_fault(Fault::Replay) {
            return;
        }
        let children = self.supply.auction.get_children(stripe.into()).iter();
        let is_expedited =
            children.filter(|child| child.id == id).any(|child| child.demand.is_base_relay());
        // A request from before the grant may wait behind all expedited transfers.
        match self.send_queue.find_transfer(id, stripe, chunk) {
            Some(queued) if queued.is_expedited || !is_expedited => return,
            Some(_) => self
                .send_queue
                .cancel_transfers(|t| (t.id, t.stripe, t.chunk) == (id, stripe, chunk)),
            None => {}
        }
        let segment = self.store.get_segment(chunk, stripe.into());
        let transfer = segment.filter(|_| chunk >= self.first_useful_chunk).map(|segment| {
            let blocks = if blocks == 0 { u64::MAX } else { blocks };
            Transfer { is_expedited, ..Transfer::new(id, segment, blocks, true) }
        });
        match transfer.filter(|transfer| self.is_request_served(now, transfer)) {
            Some(transfer) => self.send_queue.push_transfer(transfer),
            None => self.neighbours.send_message(now, id, &Message::Unavailable { stripe, chunk }),
        }
    }

    /// Children are always served. Others are served as far as that does not delay the children.
    fn is_request_served(&mut self, now: Instant, transfer: &Transfer) -> bool {
        let (id, stripe) = (transfer.id, usize::from(transfer.stripe));
        let backlog = self
            .link
            .get_uplink_capacity()
            .get_transfer_time(self.send_queue.get_backlog_bytes_through(transfer.layer));
        let neighbour = &mut self.neighbours[id];
        neighbour.keep_session_until(now + IDLE_TIMEOUT);
        if neighbour.kind == NeighbourKind::Origin {
            return true;
        }
        // Catching up must not build a backlog that would make every other child late. A base
        // relay is exempt, because its whole subtree would skip the segment.
        let is_whole = transfer.blocks.count_ones() as usize == transfer.segment.get_block_count();
        if is_whole
            && backlog > CATCH_UP_BACKLOG_LIMIT
            && !(transfer.is_expedited && neighbour.charge_actions(now, EXEMPT_REQUEST_COST))
        {
            return false;
        }
        if neighbour.granted.contains(stripe) {
            return true;
        }
        if !neighbour.charge_actions(now, NON_CHILD_REQUEST_COST) || !self.may_relay() {
            return false;
        }
        let is_base = self.get_layer(stripe) == 0;
        let auction = &self.supply.auction;
        let higher_rate = auction.get_rate_above(transfer.layer.into());
        let displaced_rate = if is_base {
            higher_rate.scale_by(NON_CHILD_BASE_SHARE)
        } else {
            auction.get_enhancement_rate().scale_by(NON_CHILD_SHARE)
                + higher_rate.scale_by(NON_CHILD_LOWER_LAYER_SHARE)
        };
        let rate = self.supply.get_spare() / 2 + displaced_rate;
        let time = &mut self.supply.non_child_repair_times[usize::from(!is_base)];
        let end = (*time).max(now) + rate.get_transfer_time(transfer.get_backlog_bytes());
        let is_served = end <= now + NON_CHILD_BURST_DURATION;
        if is_served {
            *time = end;
        }
        is_served
    }

    pub(super) fn handle_advance(&mut self, id: SessionId, stripe: u8, first_chunk: u32) {
        if self.neighbours[id].granted.contains(stripe.into()) {
            self.supply.auction.advance_child(id, stripe.into(), first_chunk);
            self.send_queue.cancel_transfers(|t| {
                t.id == id && t.stripe == stripe && t.chunk < first_chunk && !t.is_repair
            });
        }
    }
}
