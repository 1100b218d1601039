//! Lets a viewer of a large audience play without an origin. Its neighbours pass on the clock and the
//! state of the feed. See `journal/leaving-the-origin.md`.

use super::Viewer;
use super::membership::lacks_several_layers;
use crate::audience::SamplingInterval;
use crate::connection::{Connection, DORMANT_SILENCE_ALLOWANCE, Endpoint, PeerKind};
use crate::delivery::{BaseLayer, RecoveryState, StreamState};
use crate::membership::{Detachment, DetachmentInput, OriginSummaries, RelayedState};
use crate::parameters::{BASE_LATE_TIMEOUT, BASE_MISS_TIMEOUT};
use crate::session::SessionId;
use crate::stream::get_chunk_time;
use crate::wire::{Message, OriginSummary, Pong, Reachability, RelayedReading};
use crate::{Bitrate, Duration, Instant, PeerConfig, Role, Suite};

/// The interval between a detached viewer's pings to a neighbour. Two clocks drift by 2 ms in it.
const NEIGHBOUR_PING_INTERVAL: Duration = Duration::from_secs(10);
/// The neighbours that share a viewer's pings, so that no single one sets its clock.
const ROUTE_CHOICE_COUNT: usize = 3;
/// Added to the age of a stall at each hop, so that its report expires even in a loop.
const HOP_AGE: Duration = Duration::from_millis(500);

/// A viewer's exchange with its neighbours about the origins.
pub struct OriginRelay {
    may_detach: bool,
    detachment: Detachment,
    summaries: OriginSummaries,
    /// The viewer's own, from the last tick. `None` while no origin has announced a sample.
    summary: Option<OriginSummary>,
    /// When an origin last answered that the feed has stalled, unless one has since had the feed.
    stalled_at: Option<Instant>,
    pinged_at: Instant,
    /// The receiver of the last ping, until it has answered.
    pinged_id: Option<SessionId>,
    random: fastrand::Rng,
}

impl OriginRelay {
    /// It takes no number from `random`, so a small audience makes the same choices without it.
    pub fn new(config: &PeerConfig, random: &fastrand::Rng) -> Self {
        let mut random = fastrand::Rng::with_seed(!random.get_seed());
        Self {
            may_detach: config.mechanisms.detachment && config.role == Role::Viewer,
            detachment: Detachment::new(random.fork()),
            summaries: OriginSummaries::default(),
            summary: None,
            stalled_at: None,
            pinged_at: Instant::ZERO,
            pinged_id: None,
            random,
        }
    }

    pub fn is_detached(&self) -> bool {
        self.detachment.is_detached()
    }

    /// See [`Detachment::has_detached`].
    pub fn has_detached(&self) -> bool {
        self.detachment.has_detached()
    }

    /// Returns whether the viewer knows the state of the feed without an origin's answer.
    pub fn replaces_origin(&self, base: BaseLayer) -> bool {
        self.is_detached() || (self.has_detached() && !base.is_silent())
    }

    pub fn get_sampling_interval(&self) -> SamplingInterval {
        self.detachment.get_sampling_interval()
    }

    /// See [`Detachment::request_visit`].
    pub fn request_visit(&mut self) {
        self.detachment.request_visit();
    }

    pub fn remove_neighbour(&mut self, id: SessionId) {
        self.summaries.remove_neighbour(id);
    }

    /// Returns the neighbour to send a token check to. One that `is_forwarded` takes a
    /// shortest route, so it cannot circle.
    pub fn select_route(&mut self, now: Instant, is_forwarded: bool) -> Option<SessionId> {
        match is_forwarded {
            true => self.summaries.select_route(now, 1, &mut self.random),
            false => self.summaries.select_old_route(now, &mut self.random),
        }
    }

    /// Handles a ping, its answer or a summary from the neighbour `id`.
    pub fn handle_message<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &mut StreamState<S>,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
    ) {
        match message {
            Message::Ping { sent_at: ping_sent_at } => {
                if let Some(reading) = stream.get_clock().get_relayed_reading(now) {
                    endpoint.send_message(now, id, &Message::RelayedPong { ping_sent_at, reading });
                }
            }
            Message::RelayedPong { ping_sent_at, reading }
                if Instant::ZERO + ping_sent_at == self.pinged_at && self.pinged_id == Some(id) =>
            {
                self.pinged_id = None;
                self.record_reading(stream, now, &reading);
            }
            Message::OriginSummary(summary) => self.summaries.set_summary(now, id, summary),
            _ => {}
        }
    }

    fn record_reading<S: Suite>(
        &mut self,
        stream: &mut StreamState<S>,
        now: Instant,
        reading: &RelayedReading,
    ) {
        // No chunk precedes its publication, and one that is half a horizon old can still be repaired.
        let published_at = get_chunk_time(get_newest_chunk(stream));
        let signed_times = published_at..=published_at + stream.get_horizon() / 2;
        let clock = stream.get_clock_mut();
        if !clock.record_relayed_reading(now, self.pinged_at, reading, signed_times) {
            self.request_visit();
        }
    }

    fn send_due_ping<S: Suite>(&mut self, endpoint: &mut Endpoint<S>, now: Instant) {
        if self.has_detached()
            && now - self.pinged_at >= NEIGHBOUR_PING_INTERVAL
            && let Some(id) = self.summaries.select_route(now, ROUTE_CHOICE_COUNT, &mut self.random)
        {
            (self.pinged_at, self.pinged_id) = (now, Some(id));
            endpoint.send_message(now, id, &Message::Ping { sent_at: now - Instant::ZERO });
        }
    }
}

impl Viewer {
    /// Ends a detachment. It must precede the choice of the primary origin.
    pub(super) fn record_origin_answer<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        now: Instant,
        pong: &Pong,
    ) {
        let own = &mut self.origin_relay;
        let interval = pong.sampling_interval.filter(|_| own.may_detach);
        let interval = interval.unwrap_or(own.get_sampling_interval());
        own.detachment.record_answer(now, (&endpoint.get_local_key()).into(), interval);
        own.stalled_at = pong.is_feed_stalled.then_some(now);
        if interval > SamplingInterval::ALL {
            own.summary.get_or_insert_default();
        }
        self.membership.apply_detachment(&own.detachment, false);
    }

    /// Detaches or returns, and renews the summary for the neighbours.
    pub(super) fn update_detachment<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) {
        let Some(previous) = self.origin_relay.summary else { return };
        let input = self.build_detachment_input(endpoint, stream, now);
        let own = &mut self.origin_relay;
        own.detachment.update_state(now, &input);
        let has_relayed_stall = input.is_feed_stalled && own.has_detached();
        self.membership.apply_detachment(&own.detachment, has_relayed_stall);
        if own.is_detached() {
            self.playback.record_relayed_contact(now);
        }
        own.send_due_ping(endpoint, now);
        let summary = self.build_origin_summary(stream, now, &input);
        self.origin_relay.summary = Some(summary);
        let get_events = |own: OriginSummary| (own.stall_age_ms.is_some(), own.has_ended);
        if get_events(summary) != get_events(previous) {
            let neighbours = endpoint.get_connections().iter().filter(|own| own.is_responsive());
            for id in neighbours.map(Connection::get_id).collect::<Vec<_>>() {
                self.send_origin_summary(endpoint, now, id);
            }
        }
    }

    /// Queues the viewer's summary, if the audience is large and `id` is a viewer.
    pub(super) fn send_origin_summary<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        deadline: Instant,
        id: SessionId,
    ) {
        if let Some(summary) = self.origin_relay.summary
            && endpoint.get_connections()[id].get_kind() == PeerKind::Viewer
        {
            endpoint.send_message(deadline, id, &Message::OriginSummary(summary));
        }
    }

    fn build_detachment_input<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) -> DetachmentInput {
        // The true age, which `get_base_layer` hides from a dormant viewer.
        let (base, allowance) = match stream.is_dormant() {
            true => (
                BaseLayer::new(stream.get_base_age(now), stream.get_horizon()),
                DORMANT_SILENCE_ALLOWANCE,
            ),
            false => (stream.get_base_layer(now), Duration::ZERO),
        };
        let relayed = self.origin_relay.summaries.compute_state(now, get_newest_chunk(stream));
        let is_last_chunk_held =
            stream.get_store().get_newest_header().is_some_and(|header| header.is_last);
        let is_base_missing = !is_last_chunk_held
            && (base.state >= RecoveryState::Missed || self.receiver.lacks_base_parent(now));
        let is_origin = |id: &SessionId| {
            (endpoint.get_connections().get(*id))
                .is_some_and(|parent| parent.get_kind() == PeerKind::Origin)
        };
        DetachmentInput {
            needs_origin: !self.playback.has_started()
                || self.playback.has_announced_end()
                || self.receiver.list_parents().iter().any(is_origin),
            is_scarce_relay: self.is_scarce_relay(endpoint, now),
            is_base_missing,
            is_feed_stalled: is_base_missing
                && base.is_interrupted()
                && relayed.stalled_at.is_some_and(|time| now - time < base.age + HOP_AGE),
            is_isolated: is_base_missing
                && (endpoint.get_silence(now) > BASE_LATE_TIMEOUT + allowance
                    || self.has_lost_most_parents(endpoint, now)),
            lacks_layers: lacks_several_layers(endpoint, stream, &self.receiver, now),
            // After the last chunk, the neighbours exit.
            relayed: match is_last_chunk_held {
                true => RelayedState { route_count: usize::MAX, ..relayed },
                false => relayed,
            },
        }
    }

    /// See [`DetachmentInput::is_scarce_relay`].
    fn is_scarce_relay<S: Suite>(&self, endpoint: &Endpoint<S>, now: Instant) -> bool {
        let mut ids = endpoint.get_connections().iter().map(Connection::get_id);
        self.membership.get_reachability(now) == Reachability::Open
            && self.relay.get_uplink_sample().budget > Bitrate::ZERO
            && ids.any(|id| self.relay.neighbours.is_behind_symmetric_nat(id))
    }

    /// Returns whether three quarters of several parents have fallen silent, as in a partition.
    fn has_lost_most_parents<S: Suite>(&self, endpoint: &Endpoint<S>, now: Instant) -> bool {
        let mut parents = self.receiver.list_parents();
        parents.sort_unstable();
        parents.dedup();
        let connections = parents.iter().filter_map(|&id| endpoint.get_connections().get(id));
        let silent_count =
            connections.filter(|parent| parent.get_silence(now) > BASE_MISS_TIMEOUT).count();
        silent_count > 1 && 4 * silent_count >= 3 * parents.len()
    }

    fn build_origin_summary<S: Suite>(
        &self,
        stream: &StreamState<S>,
        now: Instant,
        input: &DetachmentInput,
    ) -> OriginSummary {
        let (distance, stall_age) = match self.membership.get_primary_origin() {
            Some(_) => {
                let stalled_at = self.origin_relay.stalled_at.filter(|_| input.is_base_missing);
                (0, stalled_at.map(|time| now - time))
            }
            None => {
                let stalled_at = input.relayed.stalled_at.filter(|_| input.is_feed_stalled);
                (input.relayed.distance, stalled_at.map(|time| now - time + HOP_AGE))
            }
        };
        OriginSummary {
            distance,
            newest_chunk: get_newest_chunk(stream),
            stall_age_ms: stall_age.and_then(|age| age.as_millis().try_into().ok()),
            sampling_interval: self.origin_relay.get_sampling_interval(),
            has_ended: self.playback.has_announced_end(),
        }
    }
}

fn get_newest_chunk<S: Suite>(stream: &StreamState<S>) -> u32 {
    stream.get_store().get_newest_header().map_or(0, |header| header.chunk)
}
