//! The publisher: keeps a session with every origin, and pushes each signed segment to all.

use std::collections::VecDeque;
use std::sync::Arc;

use super::core::PeerCore;
use crate::audience::aggregation::PublisherAggregator;
use crate::connection::{ConnectionEvent, PeerKind};
use crate::delivery::Transfer;
use crate::feed::SigningElection;
use crate::link::LinkLoad;
use crate::session::{Contact, SessionId};
use crate::stream::{Segment, Timeline};
use crate::wire::Message;
use crate::{CHUNK_DURATION, Duration, Instant, SigningState, Status, StreamClock, Suite};

/// The publisher redials an origin that has been silent for this long.
const FEED_TIMEOUT: Duration = Duration::from_millis(1_500);

pub struct Publisher {
    election: SigningElection,
    aggregator: PublisherAggregator,
    /// The segments that are not yet sent, by release time. The stripes of a chunk leave evenly
    /// spread over its period, so that they do not reach a viewer's downlink as one burst.
    scheduled_segments: VecDeque<(Instant, Arc<Segment>)>,
}

impl Publisher {
    pub fn new<S: Suite>(core: &mut PeerCore<S>, now: Instant, stream_time: Duration) -> Self {
        core.clock = StreamClock::start_timeline(now, Timeline(core.random.u32(..)), stream_time);
        Self {
            election: SigningElection::new(
                now,
                &core.config.descriptor.origins,
                core.random.u64(..),
            ),
            aggregator: PublisherAggregator::default(),
            scheduled_segments: VecDeque::new(),
        }
    }

    pub fn set_origins(&mut self, origins: &[Contact]) {
        self.election.set_origins(origins);
    }

    pub fn get_signing_state<S: Suite>(&self, core: &PeerCore<S>, now: Instant) -> SigningState {
        self.election.get_signing_state(now, &core.clock)
    }

    pub fn has_receivers(&self) -> bool {
        !self.scheduled_segments.is_empty()
    }

    pub fn publish_chunk<S: Suite>(
        &mut self,
        core: &mut PeerCore<S>,
        now: Instant,
        segments: Vec<Arc<Segment>>,
    ) -> bool {
        if !segments
            .first()
            .is_some_and(|base| self.election.admit_chunk(now, base.get_header(), &core.clock))
        {
            return false;
        }
        core.clock.record_chunk(now);
        self.send_statuses(core, now);
        core.advance_window(now);
        let spacing = CHUNK_DURATION / segments.len() as u64;
        for (index, segment) in (0..).zip(segments) {
            let release_at = now + spacing * index;
            let position =
                self.scheduled_segments.partition_point(|(other, _)| *other <= release_at);
            self.scheduled_segments.insert(position, (release_at, segment));
        }
        self.handle_timeout(core, now);
        true
    }

    pub fn poll_timeout(&self) -> Instant {
        self.scheduled_segments.front().map_or(Instant::NEVER, |(release_at, _)| *release_at)
    }

    pub fn handle_timeout<S: Suite>(&mut self, core: &mut PeerCore<S>, now: Instant) {
        while let Some((_, segment)) = self.scheduled_segments.pop_front_if(|(at, _)| *at <= now) {
            core.store.insert_segment(now, Arc::clone(&segment));
            core.record_segment(now, &segment);
            for id in list_origins(core) {
                core.uploads.push_transfer(Transfer::for_push(id, &segment), 0);
            }
        }
    }

    pub fn run_tick<S: Suite>(&mut self, core: &mut PeerCore<S>, now: Instant, _elapsed: Duration) {
        core.endpoint.link.update(now, &LinkLoad::default());
        let origins = &core.config.descriptor.origins;
        // The random offset lets each address of an origin with several be tried first.
        let offset = core.random.usize(..=origins.len());
        let ids: Vec<_> = (origins.iter().cycle().skip(offset).take(origins.len()))
            .filter_map(|&origin| core.endpoint.connect(now, origin))
            .collect();
        for id in ids {
            match core.endpoint.connections.get_mut(id) {
                Some(origin) if origin.get_silence(now) > FEED_TIMEOUT => {
                    core.endpoint.remove_connection(id)
                }
                Some(origin) => origin.renew_lease(now),
                None => {}
            }
        }
        self.send_statuses(core, now);
        let is_open = |id| core.endpoint.connections.get(id).is_some();
        if let Some(total) = self.aggregator.poll_total(now, core.count_origins(), is_open) {
            for id in list_origins(core) {
                core.endpoint.send_message(now, id, &Message::Audience(Box::new(total)));
            }
        }
    }

    pub fn handle_connection_event<S: Suite>(
        &mut self,
        core: &mut PeerCore<S>,
        now: Instant,
        event: ConnectionEvent,
    ) {
        match event {
            ConnectionEvent::Established { id, .. } => {
                match core.endpoint.connections.get(id).map(|c| c.get_kind()) {
                    Some(PeerKind::Origin) => self.send_statuses(core, now),
                    _ => core.endpoint.remove_connection(id),
                }
            }
            ConnectionEvent::Removed { id, .. } => self.election.remove_session(id),
        }
    }

    pub fn handle_message<S: Suite>(
        &mut self,
        core: &mut PeerCore<S>,
        now: Instant,
        id: SessionId,
        message: Message<'_>,
    ) {
        match message {
            Message::Feed(status) => {
                self.election.handle_status(now, id, &status, &mut core.clock);
                if core.apply_clock(now) {
                    self.scheduled_segments.clear();
                }
                self.send_statuses(core, now);
            }
            Message::Request { demand, chunk, blocks } => {
                match core.store.get_segment(chunk, demand.stripe.into()) {
                    Some(segment) => {
                        core.uploads.push_transfer(Transfer::for_request(id, segment, blocks), 0)
                    }
                    None => {
                        let decline =
                            Message::Decline { stripe: demand.stripe, chunk, is_held: false };
                        core.endpoint.send_message(now, id, &decline);
                    }
                }
            }
            Message::Audience(summary) => self.aggregator.handle_share(now, id, &summary),
            _ => {}
        }
    }

    pub fn complete_status<S: Suite>(&self, _: &PeerCore<S>, now: Instant, status: &mut Status) {
        status.phase = self.election.get_phase(now);
        status.audience = *self.aggregator.get_summary();
    }

    fn send_statuses<S: Suite>(&mut self, core: &mut PeerCore<S>, now: Instant) {
        for id in list_origins(core) {
            if let Some(status) = self.election.poll_status(now, id, &core.clock) {
                core.endpoint.send_message(now, id, &Message::Feed(status));
            }
        }
    }
}

fn list_origins<S: Suite>(core: &PeerCore<S>) -> Vec<SessionId> {
    let established = core.endpoint.connections.iter().filter(|origin| origin.is_established());
    established.map(|origin| origin.get_id()).collect()
}
