//! Wires the components of [`crate::feed`] to the sessions between publishers and origins.

use super::Peer;
use crate::allocation::{Parent, Subscription};
use crate::feed::FeedStatus;
use crate::membership::NeighbourKind;
use crate::relay::Repairs;
use crate::session::SessionId;
use crate::stream::MAX_STRIPE_COUNT;
use crate::wire::{Message, TreePath};
use crate::{Instant, SigningState, Suite};

impl<S: Suite> Peer<S> {
    /// At a publisher, returns whether it may sign its next chunk, in which epoch, and the stream
    /// time by which to number it.
    pub fn get_signing_state(&self, now: Instant) -> Option<SigningState> {
        Some(self.election.as_ref()?.get_signing_state(now, &self.clock))
    }

    /// At a publisher, sends the statuses that are due.
    pub(super) fn send_feed_statuses(&mut self, now: Instant) {
        let Some(election) = &mut self.election else { return };
        let statuses: Vec<_> = (self.neighbours.iter().filter(|origin| origin.is_connected))
            .filter_map(|origin| {
                Some((origin.id, election.poll_status(now, origin.id, &self.clock)?))
            })
            .collect();
        for (id, status) in statuses {
            self.neighbours.send_message(now, id, &Message::Feed(status));
        }
    }

    pub(super) fn handle_feed_status(&mut self, now: Instant, id: SessionId, status: &FeedStatus) {
        if let Some(election) = &mut self.election {
            election.handle_status(now, id, status, &mut self.clock);
            self.apply_clock(now);
            self.send_feed_statuses(now);
        } else if self.is_origin() && self.neighbours[id].kind == NeighbourKind::Publisher {
            let newest_header = self.store.get_newest_header();
            let answer = self.publisher_selector.handle_status(
                now,
                id,
                status,
                &mut self.clock,
                newest_header,
            );
            self.neighbours[id].keep_session_until(now + super::dispatch::IDLE_TIMEOUT);
            self.neighbours.send_message(now, id, &Message::Feed(answer));
            self.apply_clock(now);
            if self.publisher_selector.get_publisher() == Some(id) {
                self.attach_feed(now, id);
            }
        }
    }

    /// Moves the window after a clock report. After a jump, drops what holds a chunk number.
    pub(super) fn apply_clock(&mut self, now: Instant) {
        if self.clock.take_jump() {
            self.store.clear_segments();
            self.playout.restart_at_keyframe();
            self.staggered.clear();
            self.send_queue.cancel_transfers(|_| true);
            self.repairs = Repairs::default();
            self.first_live_chunk = 0;
            self.reset_layer_target(now);
            for stripe in 0..MAX_STRIPE_COUNT {
                self.revoke_stripe(now, stripe);
                self.detach_parent(stripe);
                self.subscriptions[stripe] = Subscription::default();
            }
        }
        self.store.set_timeline(self.clock.get_timeline());
        self.advance_window(now);
    }

    /// Makes the publisher `id` the parent of every stripe at an origin.
    fn attach_feed(&mut self, now: Instant, id: SessionId) {
        for stripe in 0..MAX_STRIPE_COUNT {
            if self.subscriptions[stripe].get_parent_id() != Some(id) {
                self.detach_parent(stripe);
                self.neighbours[id].subscribed.insert(stripe);
                self.subscriptions[stripe].parent = Some(Parent::new(now, id, TreePath::default()));
            }
        }
    }
}
