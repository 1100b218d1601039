//! The periodic work of a peer: estimates, heartbeats, renewals and timeouts.

use std::ops::Range;

use super::Peer;
use crate::membership::{Neighbour, NeighbourKind};
use crate::session::SessionId;
use crate::stream::get_chunk_at;
use crate::wire::Message;
use crate::{Duration, Instant, Suite};

/// After a pause this long, the neighbours have dropped the peer, so it joins afresh.
const PAUSE_LIMIT: Duration = Duration::from_millis(2_500);
/// Chunks that the window extends beyond the stream clock, for the error of that clock.
const WINDOW_LEAD_CHUNK_COUNT: u32 = 8;
/// Chunks that the window keeps after they are due.
const WINDOW_TAIL_CHUNK_COUNT: u32 = 3;
/// A base child that has been sent nothing for this long gets a heartbeat.
const BASE_HEARTBEAT_INTERVAL: Duration = Duration::from_millis(240);
/// The same for other children, whose segments wait longer in the pacer.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(350);
/// While its newest base segment has such an age, a parent tells even the children that get other
/// packets from it, and therefore no heartbeats.
const STALL_NOTICE_AGES: Range<Duration> = Duration::from_millis(600)..Duration::from_millis(800);
/// Interval between the renewals and advertisements that a parent gets.
const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// The same for any other neighbour.
const ADVERTISEMENT_INTERVAL: Duration = Duration::from_secs(2);
/// Periodic messages wait this long for a report or a block to carry them, which saves a packet.
const PIGGYBACK_DELAY: Duration = Duration::from_millis(400);
/// A child that has missed three renewals is gone.
pub(super) const CHILD_TIMEOUT: Duration = Duration::from_millis(3_500);
/// Any other neighbour is dropped after this much silence.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(15);

impl<S: Suite> Peer<S> {
    pub(super) fn run_tick(&mut self, now: Instant) {
        let elapsed = now - self.ticked_at;
        self.ticked_at = now;
        if elapsed > PAUSE_LIMIT && self.is_viewer() {
            self.rejoin_stream(now);
        }
        self.advance_window(now);
        self.update_supply(now, elapsed);
        let is_handed_over = |deadline| now >= deadline || self.is_idle();
        if self.drain_deadline.is_some_and(is_handed_over) {
            return self.close_all_neighbours(now);
        }
        self.maintain_origins(now);
        if self.is_viewer() && !self.playout.is_ended() {
            self.check_parents(now);
            self.update_layer_target(now);
            self.search_parents(now);
            self.maintain_view(now);
        }
        self.find_missing_segments(now);
        self.update_audience(now);
        self.maintain_neighbours(now);
    }

    /// Returns the chunk that is being published, or 0 before the stream clock is known.
    pub(super) fn get_live_chunk(&self, now: Instant) -> u32 {
        self.clock.get_time(now).map_or(0, get_chunk_at)
    }

    /// Moves the store to the chunks between playout and publication.
    pub(super) fn advance_window(&mut self, now: Instant) {
        let Some(stream_time) = self.clock.get_time(now) else { return };
        let delay = self.config.descriptor.playout_delay;
        let first_useful_chunk = if stream_time < delay {
            0
        } else {
            get_chunk_at(stream_time - delay).saturating_add(1)
        };
        if first_useful_chunk != self.first_useful_chunk {
            self.first_useful_chunk = first_useful_chunk;
            self.send_queue.cancel_transfers(|transfer| transfer.chunk < first_useful_chunk);
        }
        self.store.set_window(
            first_useful_chunk.saturating_sub(WINDOW_TAIL_CHUNK_COUNT),
            get_chunk_at(stream_time).saturating_add(WINDOW_LEAD_CHUNK_COUNT),
        );
    }

    fn is_idle(&self) -> bool {
        !self.supply.has_children()
            && self.staggered.is_empty()
            && self.send_queue.peek_transfer().is_none()
    }

    fn close_all_neighbours(&mut self, now: Instant) {
        for id in self.neighbours.iter().map(|neighbour| neighbour.id).collect::<Vec<_>>() {
            self.close_neighbour(now, id);
        }
    }

    fn rejoin_stream(&mut self, now: Instant) {
        self.close_all_neighbours(now);
        self.origins.primary = None;
        self.reset_layer_target(now);
    }

    fn maintain_neighbours(&mut self, now: Instant) {
        let mut stalled = None;
        let is_stall_new = STALL_NOTICE_AGES.contains(&(now - self.subscriptions[0].verified_at));
        for index in 0..self.neighbours.get_slot_count() {
            let Some(neighbour) = self.neighbours.get_slot(index).filter(|n| n.is_connected) else {
                continue;
            };
            let (id, granted) = (neighbour.id, neighbour.granted);
            let silence_timeout = if granted.is_empty() { SILENCE_TIMEOUT } else { CHILD_TIMEOUT };
            if now - neighbour.received_at > silence_timeout {
                self.close_neighbour(now, id);
                continue;
            }
            let interval =
                if granted.contains(0) { BASE_HEARTBEAT_INTERVAL } else { HEARTBEAT_INTERVAL };
            let needs_heartbeat = (!granted.is_empty() && now - neighbour.sent_at >= interval)
                || (granted.contains(0) && is_stall_new);
            let needs_renewal = now >= neighbour.renew_at;
            if now >= neighbour.needed_until && !self.is_needed(neighbour) {
                self.close_neighbour(now, id);
                continue;
            }
            if needs_heartbeat {
                let stalled = *stalled.get_or_insert_with(|| self.find_stalled_stripes(now));
                self.neighbours.send_message(
                    now,
                    id,
                    &Message::Heartbeat { stalled: stalled & granted },
                );
            }
            if needs_renewal {
                self.send_periodic_messages(now, id);
            }
        }
    }

    fn is_needed(&self, neighbour: &Neighbour) -> bool {
        !(neighbour.granted | neighbour.subscribed | neighbour.bidding).is_empty()
            || self.is_publisher()
            || self.origins.primary == Some(neighbour.id)
            || self.discovery.standbys.contains(&neighbour.id)
    }

    /// Sends `id` what keeps its soft state alive, and schedules the next time.
    fn send_periodic_messages(&mut self, now: Instant, id: SessionId) {
        let neighbour = &mut self.neighbours[id];
        if neighbour.release_repeat_count > 0 {
            neighbour.release_repeat_count -= 1;
            return self.send_renewal(now, id);
        }
        let is_parent =
            !neighbour.subscribed.is_empty() && neighbour.kind != NeighbourKind::Publisher;
        let is_child = !neighbour.granted.is_empty();
        let deadline = now + PIGGYBACK_DELAY;
        let is_standby = self.discovery.standbys.contains(&id);
        if is_parent || is_standby {
            self.send_renewal(deadline, id);
        }
        if is_parent || is_child {
            self.send_advertisement(deadline, id);
        }
        let interval = if is_parent { RENEWAL_INTERVAL } else { ADVERTISEMENT_INTERVAL };
        self.neighbours[id].renew_at = now + interval;
    }
}
