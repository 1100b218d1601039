//! The publisher: keeps a session with every origin, and pushes each signed segment to all.

use std::collections::VecDeque;
use std::sync::Arc;

use super::core::PeerCore;
use crate::audience::aggregation::PublisherAggregator;
use crate::connection::{ConnectionEvent, PeerKind};
use crate::delivery::Transfer;
use crate::feed::{DeliveryMonitor, FeedAnswer, FeedStatus, SigningElection};
use crate::link::LinkLoad;
use crate::parameters::get_layers_wire_rate;
use crate::session::{Contact, SessionId};
use crate::stream::{Segment, Timeline};
use crate::wire::Message;
use crate::{
    CHUNK_DURATION, Duration, Instant, LAYER_COUNT, SigningState, Status, StreamClock, Suite,
};

/// The publisher redials an origin that has been silent for this long at an outdated address.
const MOVED_ORIGIN_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The value between two layers, which advances the lower one in the queue by [`MAX_PACED_AGE`].
const LAYER_VALUE: u16 = 10_000;
/// A paced feed drops what has waited this long, which would otherwise pass a lower layer.
const MAX_PACED_AGE: Duration = Duration::from_secs(2);

pub struct Publisher {
    pub election: SigningElection,
    delivery: DeliveryMonitor,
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
            delivery: DeliveryMonitor::default(),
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
        self.delivery.record_chunk(now, segments[0].get_chunk());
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
            // A full queue drops the last transfers, which must not always be one origin's.
            let mut ids = list_origins(core);
            let offset = (segment.get_chunk() as usize + segment.get_stripe()) % ids.len().max(1);
            ids.rotate_left(offset);
            for id in ids {
                queue_transfer(core, Transfer::for_push(id, &segment));
            }
        }
    }

    pub fn run_tick<S: Suite>(&mut self, core: &mut PeerCore<S>, now: Instant, _elapsed: Duration) {
        self.update_uplink(core, now);
        let origins = &core.config.descriptor.origins;
        // The random offset lets each address of an origin with several be tried first.
        let offset = core.random.usize(..=origins.len());
        let ids: Vec<_> = (origins.iter().cycle().skip(offset).take(origins.len()))
            .filter_map(|&origin| core.endpoint.connect(now, origin))
            .collect();
        // A silent origin may only be slow, and a new handshake would add to its load. One that has
        // restarted answers with a reset, and any other session expires.
        for id in ids {
            let is_listed = core.endpoint.get_contact(id).is_some_and(|own| origins.contains(&own));
            match core.endpoint.connections.get_mut(id) {
                Some(origin) if !is_listed && origin.get_silence(now) > MOVED_ORIGIN_TIMEOUT => {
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
            ConnectionEvent::Removed { id, .. } => {
                self.election.remove_session(id);
                self.delivery.remove_session(id);
            }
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
            Message::FeedAnswer(answer) => self.handle_answer(core, now, id, &answer),
            Message::Request { demand, chunk, blocks } => {
                match core.store.get_segment(chunk, demand.stripe.into()) {
                    Some(segment) => {
                        let transfer = Transfer::for_request(id, segment, blocks);
                        queue_transfer(core, transfer);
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
        status.feed = Some(self.election.get_summary(now));
        status.audience = *self.aggregator.get_summary();
    }

    fn handle_answer<S: Suite>(
        &mut self,
        core: &mut PeerCore<S>,
        now: Instant,
        id: SessionId,
        answer: &FeedAnswer,
    ) {
        self.election.handle_answer(now, id, answer, &mut core.clock);
        self.delivery.record_answer(now, id, answer);
        if core.apply_clock(now) {
            self.scheduled_segments.clear();
        }
        self.send_statuses(core, now);
    }

    /// Paces the feed while the origins lack parts of it. The pacer keeps the uplink full, so its
    /// estimate follows a recovery.
    fn update_uplink<S: Suite>(&mut self, core: &mut PeerCore<S>, now: Instant) {
        if let Some(layer_count) = self.delivery.update(now) {
            self.election.record_delivery(now, layer_count);
        }
        core.is_paced = self.delivery.is_paced(now);
        let feed_rate = get_layers_wire_rate(&core.get_layout(), LAYER_COUNT);
        let granted = feed_rate.scale_by(list_origins(core).len() as f64);
        let load = LinkLoad {
            granted: granted.min(core.endpoint.link.get_uplink_capacity()),
            ..LinkLoad::default()
        };
        core.endpoint.link.update(now, &load);
        if let Some(deadlines) = core.get_deadlines(now).filter(|_| core.is_paced) {
            core.uploads.cancel_expired_transfers(deadlines.get_first_chunk_within(MAX_PACED_AGE));
        }
    }

    fn send_statuses<S: Suite>(&mut self, core: &mut PeerCore<S>, now: Instant) {
        for id in list_origins(core) {
            if let Some(status) = self.election.poll_status(now, id, &core.clock) {
                let status =
                    FeedStatus { checked_chunk: self.delivery.get_checked_chunk(now), ..status };
                core.endpoint.send_message(now, id, &Message::Feed(Box::new(status)));
            }
        }
    }
}

/// Queues `transfer` behind those of lower layers.
fn queue_transfer<S: Suite>(core: &mut PeerCore<S>, transfer: Transfer) {
    let layer = transfer.segment.get_header().layout.get_layer(transfer.segment.get_stripe());
    let value = LAYER_VALUE * (LAYER_COUNT - layer) as u16;
    core.uploads.push_transfer(transfer, value);
}

fn list_origins<S: Suite>(core: &PeerCore<S>) -> Vec<SessionId> {
    let established = core.endpoint.connections.iter().filter(|origin| origin.is_established());
    established.map(|origin| origin.get_id()).collect()
}
