//! Passes arriving blocks and answers to the components that wait for them.

use super::{Arrival, Command, Commands, Receiver, SegmentAge};
use crate::delivery::StreamState;
use crate::link::DownlinkEstimate;
use crate::session::SessionId;
use crate::stream::{MAX_BLOCK_BYTES, Segment};
use crate::wire::{Advertisement, Block, ChunkMask, TreePath};
use crate::{CHUNK_DURATION, Duration, Instant, Suite};

/// A block that the viewer has a use for, and the relation of its sender to its segment.
#[derive(Debug, Clone, Copy)]
pub struct AdmittedBlock {
    arrival: Arrival,
    /// Whether the sender is the parent or the secondary parent that owes the segment.
    is_owed: bool,
    /// Whether the sender supplies the stripe, or has been asked for the segment.
    is_expected: bool,
}

impl Receiver {
    /// Decides whether `block` is worth storing. If the store then accepts it, call
    /// [`Self::record_block`], and if it completes a segment, also [`Self::record_segment`].
    pub fn admit_block<S: Suite>(
        &mut self,
        arrival: Arrival,
        block: &Block<'_>,
        stream: &StreamState<S>,
        downlink: &DownlinkEstimate,
        commands: &mut Commands,
    ) -> Option<AdmittedBlock> {
        let (now, id) = (arrival.now, arrival.sender);
        let (chunk, stripe) = (block.chunk, usize::from(block.stripe));
        let is_from_parent = self.subscriptions.parents.is_parent(stripe, id);
        let secondary_parent = self.subscriptions.find_secondary_parent(stripe, chunk);
        let is_owed = secondary_parent.map_or(is_from_parent, |secondary| secondary == id);
        self.subscriptions.record_block(now, stripe, id);
        if let Some(deadlines) = stream.get_deadlines(now) {
            self.flow.record_arrival(deadlines.get_age(chunk), arrival.queue_delay);
        }
        let is_expected = self.subscriptions.is_stripe_supplier(stripe, id)
            || self.downloads.is_source(id, chunk, stripe);
        if !is_expected && arrival.idle_time > CHUNK_DURATION {
            // The message that released the stripe may have been lost.
            self.send_bids(now, id, downlink.capacity, commands);
        }
        if !is_expected && !self.subscriptions.get_received_stripes().contains(stripe) {
            return None;
        }
        if is_from_parent && block.index == 0 {
            self.subscriptions.set_path(now, stripe, &block.path);
        }
        if (self.flow.count_deliverable_layers(downlink, &stream.get_layout()))
            .is_some_and(|count| count < self.subscriptions.count_pushed_layers())
        {
            self.request_round(now);
        }
        Some(AdmittedBlock { arrival, is_owed, is_expected })
    }

    /// Records that the store has accepted `block`.
    pub fn record_block(
        &mut self,
        admitted: &AdmittedBlock,
        block: &Block<'_>,
        commands: &mut Commands,
    ) {
        // A dormant viewer repairs nothing.
        if !admitted.is_expected || self.dormant_trees.is_some() {
            return;
        }
        let Arrival { now, sender: id, min_round_trip, .. } = admitted.arrival;
        let (chunk, stripe) = (block.chunk, usize::from(block.stripe));
        self.flow.record_expected_block();
        let remaining_bytes =
            u64::from(block.block_count - block.index - 1) * MAX_BLOCK_BYTES as u64;
        let progress = (admitted.is_owed, remaining_bytes);
        let answer = self.downloads.record_block(now, id, (chunk, stripe), progress);
        if admitted.arrival.has_window {
            self.downloads.allow_window_stall(id, chunk, stripe);
        }
        if let Some(round_trip) = answer.round_trip {
            // A block that was already on its way resembles an answer within any short time.
            commands.push(Command::RecordAnswer { id, round_trip: round_trip.max(min_round_trip) });
        }
        if answer.is_parent_late {
            self.subscriptions.record_delivery(stripe, chunk, false);
            let first_chunk = self.downloads.get_first_owed_chunk(chunk, stripe);
            self.subscriptions.advance_credit(stripe, chunk, first_chunk);
            self.request_round(now);
        }
    }

    /// Records that `admitted` has completed the verified `segment`.
    pub fn record_segment<S: Suite>(
        &mut self,
        admitted: &AdmittedBlock,
        segment: &Segment,
        stream: &StreamState<S>,
    ) -> SegmentAge {
        let (now, chunk, stripe) =
            (admitted.arrival.now, segment.get_chunk(), segment.get_stripe());
        let window_bytes = self.downloads.record_segment(now, chunk, stripe);
        self.flow.record_completion(window_bytes);
        let is_pushed = admitted.is_owed && window_bytes == 0;
        if is_pushed {
            self.subscriptions.record_push(stripe, chunk);
        }
        if segment.get_header().is_keyframe() {
            self.subscriptions.layers.record_keyframe(chunk);
        }
        let has_parent = self.get_parent(stripe).is_some();
        let is_pulled_base = stripe == 0 && !has_parent && self.shortage.lacks_base_parent(now);
        let age = stream.get_deadlines(now).map(|deadlines| deadlines.get_age(chunk));
        SegmentAge {
            typical: age.filter(|_| is_pushed || !(has_parent || is_pulled_base)),
            pulled_base: age.filter(|_| is_pulled_base),
        }
    }

    /// Handles the answer of `id` to a bid for `stripe`, or the new `path` of a parent.
    /// `advertisement` is the neighbour's, and the viewer's packets take `uplink_delay`.
    pub fn handle_grant(
        &mut self,
        now: Instant,
        (id, advertisement): (SessionId, Option<&Advertisement>),
        (stripe, chunks, path): (usize, ChunkMask, &TreePath),
        uplink_delay: Duration,
        commands: &mut Commands,
    ) {
        self.request_round(now);
        self.subscriptions.handle_secondary_grant(stripe, id, chunks);
        let attachment = self.subscriptions.parents.handle_grant(now, id, stripe, path);
        if self.subscriptions.parents.is_parent(stripe, id) {
            let is_new = self.get_path(stripe) != path;
            self.subscriptions.set_path(now, stripe, path);
            if is_new {
                commands.push(Command::ForwardPath { stripe, path: self.get_child_path(stripe) });
            }
        }
        let Some(attachment) = attachment else { return };
        if attachment.is_parent_change && self.get_received_stripes().contains(stripe) {
            commands.push(Command::CountParentChange { stripe });
        }
        let parent_lag = advertisement.and_then(|parent| parent.get_lag(stripe));
        let hop = attachment.round_trip - uplink_delay + CHUNK_DURATION / 2;
        commands.push(Command::ResetLag { stripe, lag: parent_lag.unwrap_or_default() + hop });
        commands.push(Command::RecordAnswer { id, round_trip: attachment.round_trip });
    }

    /// Handles the refusal of a bid for `stripe`, or the end of its subscription at `id`.
    pub fn handle_revocation(
        &mut self,
        now: Instant,
        id: SessionId,
        (stripe, is_draining): (usize, bool),
        commands: &mut Commands,
    ) {
        self.request_round(now);
        self.subscriptions.remove_secondary_parent(now, id, Some(stripe));
        if stripe == 0 {
            self.subscriptions.remove_backup(id);
        }
        let parents = &mut self.subscriptions.parents;
        if let Some(round_trip) = parents.handle_revocation(now, id, stripe, is_draining) {
            commands.extend([Command::CountRefusedBid, Command::RecordAnswer { id, round_trip }]);
        }
    }

    /// Handles a request that `id` has declined. `is_held` proves that the segment exists.
    pub fn handle_decline(
        &mut self,
        now: Instant,
        id: SessionId,
        (chunk, stripe): (u32, usize),
        is_held: bool,
        commands: &mut Commands,
    ) {
        self.request_round(now);
        let answer = self.downloads.record_decline(now, id, (chunk, stripe), is_held);
        if answer.is_parent_late && !self.subscriptions.parents.is_parent(stripe, id) {
            self.subscriptions.record_delivery(stripe, chunk, false);
        }
        if let Some(round_trip) = answer.round_trip {
            commands.push(Command::RecordAnswer { id, round_trip });
        }
    }
}
