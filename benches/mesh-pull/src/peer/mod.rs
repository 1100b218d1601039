//! The mesh-pull state machine. Each submodule adds the methods of one job to [`MeshPeer`].

mod download;
mod membership;
mod scheduler;
mod upload;

use std::collections::VecDeque;
use std::sync::Arc;

use fastrand::Rng;
use tollbridge_proto::link::{Link, LinkLoad, Stamp};
use tollbridge_proto::session::SessionId;
use tollbridge_proto::stream::{
    Block, Layout, MAX_STRIPE_COUNT, Playout, Segment, SegmentStore, get_chunk_at, get_chunk_time,
};
use tollbridge_proto::{
    Bitrate, Duration, Event, Instant, LAYER_COUNT, Locator, PacketBuffer, PeerConfig, Phase, Role,
    SkipReason, Status, StreamClock, Transmit,
};
use tollbridge_sim::{SimulatedPeer, SimulatedSuite};

use self::download::Download;
use self::upload::UploadState;
use crate::adaptation::LayerAdaptation;
use crate::supplier::Supplier;
use crate::tracker::Tracker;
use crate::transport::Transport;
use crate::tuning::{Tuning, get_tuning};
use crate::wire::Message;

/// Chunks that the store keeps beyond either end of the playout delay, for clock error.
const WINDOW_MARGIN: u32 = 2;
/// The size of IP packets over the size of their payload.
const WIRE_FACTOR: f64 = 1.085;

/// The publisher, an origin or a viewer.
pub struct MeshPeer {
    transport: Transport,
    store: SegmentStore<SimulatedSuite>,
    clock: StreamClock,
    playout: Playout,
    events: VecDeque<Event>,
    suppliers: Vec<Supplier>,
    downloads: Vec<Download>,
    adaptation: LayerAdaptation,
    /// The number of layers that the downlink holds.
    downlink_layer_count: usize,
    /// The end of the time that past requests occupy at the request rate.
    request_clock: Instant,
    /// A uniform random number from 0 to 1 for each stripe.
    deferral_factors: [f32; MAX_STRIPE_COUNT],
    upload: UploadState,
    tracker: Tracker,
    /// The oldest chunk that is not yet due.
    first_useful_chunk: u32,
    schedule_at: Instant,
    link_update_at: Instant,
    maintenance_at: Instant,
    rotation_at: Instant,
    playout_at: Instant,
    is_leaving: bool,
    random: Rng,
    tuning: &'static Tuning,
    config: PeerConfig,
}

impl SimulatedPeer for MeshPeer {
    fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        let mut random = Rng::with_seed(u64::from_le_bytes(std::array::from_fn(|i| seed[i])));
        let mut clock = StreamClock::default();
        if let Role::Publisher { stream_time } = config.role {
            clock.record_sample(now, now, stream_time);
        }
        Self {
            transport: Transport::new(&config, seed, now),
            store: SegmentStore::new(config.descriptor.verifying_key),
            clock,
            playout: Playout::new(config.descriptor.playout_delay),
            events: VecDeque::new(),
            suppliers: Vec::new(),
            downloads: Vec::new(),
            adaptation: LayerAdaptation::new(now),
            downlink_layer_count: LAYER_COUNT,
            request_clock: now,
            deferral_factors: std::array::from_fn(|_| random.f32()),
            upload: UploadState::new(),
            tracker: Tracker::default(),
            first_useful_chunk: 0,
            schedule_at: now,
            link_update_at: now,
            maintenance_at: now,
            rotation_at: now,
            playout_at: Instant::NEVER,
            is_leaving: false,
            random,
            tuning: get_tuning(),
            config,
        }
    }

    fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]) {
        let datagram_bytes = datagram.len();
        let result = self.transport.sessions.handle_datagram(now, source, datagram);
        self.process_session_events(now);
        if let Ok(Some((id, plaintext))) = result {
            self.handle_plaintext(now, id, plaintext, datagram_bytes);
        }
    }

    fn handle_timeout(&mut self, now: Instant) {
        if self.transport.sessions.poll_timeout() <= now {
            self.transport.sessions.handle_timeout(now);
            self.process_session_events(now);
        }
        if self.playout_at <= now {
            self.play_due_chunks(now);
        }
        if self.schedule_at > now {
            return;
        }
        self.schedule_at = now + self.tuning.schedule_interval;
        self.advance_window(now);
        if self.link_update_at <= now {
            self.link_update_at = (self.link_update_at + Link::UPDATE_INTERVAL).max(now);
            self.update_link(now);
        }
        if self.maintenance_at <= now {
            self.maintain_membership(now);
        }
        self.reject_expired_uploads(now);
        self.send_due_maps(now);
        self.expire_downloads(now);
        self.schedule_requests(now);
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        let buffer = buffer.get_bytes();
        (self.transport.poll_control(now, buffer))
            .or_else(|| self.poll_padding(now, buffer))
            .or_else(|| self.poll_block(now, buffer))
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    fn poll_timeout(&self) -> Instant {
        let timer = self.schedule_at.min(self.playout_at).min(self.upload.transmit_at);
        timer.min(self.transport.poll_timeout())
    }

    fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) {
        self.advance_window(now);
        for segment in segments {
            self.feed_origins(&segment);
            self.store.insert_segment(now, segment);
        }
    }

    fn get_status(&self, now: Instant) -> Status {
        let link = &self.transport.link;
        let counters = self.transport.counters;
        Status {
            phase: if self.store.get_newest_header().is_some() {
                Phase::Live
            } else {
                Phase::Joining
            },
            stream_time_ms: self.clock.get_time(now).map(Duration::as_millis),
            played_layer_count: self.playout.get_decodable_layer_count(),
            target_layer_count: self.adaptation.get_target_count(),
            uplink_estimate_kbps: link.get_uplink_capacity().as_kbps(),
            downlink_estimate_kbps: link.get_downlink_estimate(now).capacity.as_kbps(),
            uplink_queue_ms: link.get_uplink_queue_delay().as_millis(),
            budget_kbps: link.get_uplink_capacity().as_kbps(),
            granted_kbps: self.upload.sent_rate.as_kbps(),
            backlog_bytes: self.upload.queue.get_backlog_bytes(),
            is_in_demand: now < self.upload.demand_end,
            neighbour_count: self.transport.sessions.get_session_count(),
            child_count: self.upload.consumers.len(),
            counters,
            ..Status::default()
        }
    }

    fn start_drain(&mut self, now: Instant) {
        self.is_leaving = true;
        self.maintain_membership(now);
    }

    fn is_drained(&self) -> bool {
        self.transport.iter_connections().next().is_none()
    }
}

impl MeshPeer {
    fn handle_plaintext(
        &mut self,
        now: Instant,
        id: SessionId,
        plaintext: &[u8],
        datagram_bytes: usize,
    ) -> Option<()> {
        let (stamp, mut rest) = plaintext.split_first_chunk()?;
        let mut messages = std::iter::from_fn(|| {
            let message;
            (message, rest) = postcard::take_from_bytes::<Message>(rest).ok()?;
            Some(message)
        })
        .peekable();
        let stamp = Stamp::from_bytes(*stamp);
        self.transport.measure_packet(now, id, stamp, datagram_bytes, messages.peek())?;
        for message in messages {
            self.transport.get_connection(id)?;
            self.handle_message(now, id, message);
        }
        Some(())
    }

    fn handle_message(&mut self, now: Instant, id: SessionId, message: Message) {
        match message {
            Message::Block { segment, index, block_count, body } => {
                let block = Block {
                    chunk: segment.chunk,
                    stripe: segment.stripe.into(),
                    index: index.into(),
                    block_count: block_count.into(),
                    bytes: body,
                };
                self.handle_block(now, id, segment, block);
            }
            Message::Padding(_) => {}
            Message::Report(report) => self.transport.handle_report(now, id, &report),
            Message::Map { map, backlog_ms } => {
                if let Some(supplier) = self.suppliers.iter_mut().find(|s| s.id == id) {
                    (supplier.map, supplier.map_received_at) = (map, now);
                    supplier.backlog = Duration::from_millis(backlog_ms.into());
                }
            }
            Message::Request(request) => self.handle_request(now, id, request),
            Message::Reject(segment) => self.handle_rejection(now, id, segment),
            Message::Subscribe { uplink_kbps } => self.handle_subscription(now, id, uplink_kbps),
            Message::Choke => self.release_supplier(now, id),
            Message::Unsubscribe => self.upload.remove_consumer(id),
            Message::Announce { uplink_kbps, consumer_count, contact_count } => {
                self.record_uplink(id, uplink_kbps);
                self.tracker.register_viewer(id, uplink_kbps, consumer_count);
                self.send_contacts(now, id, contact_count);
            }
            Message::Contacts(contacts) => self.add_suppliers(now, &contacts),
            Message::Ping { sent_at } => {
                if let Some(stream_time) = self.clock.get_time(now) {
                    let pong = Message::Pong { ping_sent_at: sent_at, stream_time };
                    self.transport.send_message(now, id, &pong);
                }
            }
            Message::Pong { ping_sent_at, stream_time } => {
                let is_first_sample = self.clock.get_time(now).is_none();
                self.clock.record_sample(now, Instant::ZERO + ping_sent_at, stream_time);
                self.advance_window(now);
                if is_first_sample && self.config.role == Role::Origin {
                    self.request_published_chunks(now, id);
                }
            }
            Message::Close => {
                self.transport.remove_connection(id);
                self.forget_neighbour(id);
            }
        }
    }

    fn advance_window(&mut self, now: Instant) {
        let Some(stream_time) = self.clock.get_time(now) else { return };
        let delay = self.config.descriptor.playout_delay;
        self.first_useful_chunk =
            get_chunk_at(stream_time - delay) + u32::from(stream_time >= delay);
        self.store.set_window(
            self.first_useful_chunk.saturating_sub(WINDOW_MARGIN),
            get_chunk_at(stream_time) + WINDOW_MARGIN,
        );
    }

    /// Updates the link estimator, and from it the target layers.
    fn update_link(&mut self, now: Instant) {
        let layout = self.store.get_newest_layout().filter(|_| self.config.role == Role::Viewer);
        let target_count = self.adaptation.get_target_count();
        self.upload.update_sent_rate(self.transport.counters.sent.media);
        let load = LinkLoad {
            granted: self.upload.sent_rate,
            is_in_demand: now < self.upload.demand_end,
            may_relay: self.config.limits.relay && self.select_padding_destination().is_some(),
            subscribed: layout.map_or(Bitrate::ZERO, |layout| get_wire_rate(&layout, target_count)),
            next_layer: (layout.filter(|_| target_count < LAYER_COUNT))
                .map(|layout| get_wire_rate(&layout, target_count + 1)),
            ..LinkLoad::default()
        };
        let link = &mut self.transport.link;
        link.update(now, &load);
        self.upload.padding_count = std::iter::from_fn(|| link.poll_padding(now)).count();
        if let Some(layout) = layout {
            self.adapt_layers(now, layout);
        }
    }

    fn adapt_layers(&mut self, now: Instant, layout: Layout) {
        let limit = self
            .transport
            .link
            .get_downlink_estimate(now)
            .upgrade_limit
            .scale_by(self.tuning.downlink_factor);
        self.downlink_layer_count =
            (1..=LAYER_COUNT).rfind(|&count| get_wire_rate(&layout, count) <= limit).unwrap_or(1);
        self.adaptation.update_target(now, self.downlink_layer_count, &self.store, self.tuning);
        let age = self.config.descriptor.playout_delay.scale_by(self.tuning.abandon_age.into());
        if self.tuning.abandon_age < 1.0 && self.playout.get_next_chunk().is_some() {
            let chunk = get_chunk_at(self.clock.get_time(now).unwrap_or_default() - age);
            self.adaptation.check_top_layer(now, chunk, &self.store, &mut self.random, self.tuning);
        }
    }

    fn play_due_chunks(&mut self, now: Instant) {
        let Some(stream_time) = self.clock.get_time(now) else { return };
        while let Some(event) =
            self.playout.poll_event(&self.store, now, stream_time, SkipReason::Late)
        {
            let counters = &mut self.transport.counters;
            let (chunk, counter) = match event {
                Event::Played(ref played) => (played.chunk, &mut counters.played_chunk_count),
                Event::Skipped { chunk, .. } => (chunk, &mut counters.skipped_chunk_count),
                Event::Ended => break,
            };
            *counter += 1;
            let layer_count = self.playout.get_decodable_layer_count();
            let (store, random) = (&self.store, &mut self.random);
            self.adaptation.record_playout(now, chunk, layer_count, store, random, self.tuning);
            self.events.push_back(event);
        }
        let due_time = self.playout.poll_timeout(&self.store);
        self.playout_at = due_time.map_or(Instant::NEVER, |due| now + (due - stream_time));
    }

    /// Returns the share of the playout delay that has passed since the publication of `chunk`.
    fn get_chunk_age(&self, now: Instant, chunk: u32) -> f32 {
        let elapsed = self.clock.get_time(now).unwrap_or_default() - get_chunk_time(chunk);
        (elapsed.as_secs_f64() / self.config.descriptor.playout_delay.as_secs_f64()).min(1.0) as f32
    }

    /// Returns the measured uplink, or 0 if the viewer does not relay.
    fn get_uplink_kbps(&self) -> u32 {
        let kbps = self.transport.link.get_uplink_capacity().as_kbps();
        kbps.try_into().unwrap_or(u32::MAX) * u32::from(self.config.limits.relay)
    }
}

/// Returns the rate of the IP packets of the lowest `layer_count` layers.
fn get_wire_rate(layout: &Layout, layer_count: usize) -> Bitrate {
    layout.get_cumulative_rate(layer_count).scale_by(WIRE_FACTOR)
}
