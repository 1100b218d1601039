//! The supplier's side: buffer maps, admission of requests, and paced transmission.

use tollbridge_proto::link::{Link, PacketKind, Priority};
use tollbridge_proto::session::SessionId;
use tollbridge_proto::stream::{BlockMask, MAX_STRIPE_COUNT, Segment};
use tollbridge_proto::{Bitrate, Duration, Instant, Role, Transmit};

use super::MeshPeer;
use crate::buffer_map::BufferMap;
use crate::transport::get_packet_bytes;
use crate::upload_queue::{Upload, UploadQueue};
use crate::wire::{Message, Request, SegmentId};

/// A consumer gets a map at least this often, as a sign of life.
const MAX_MAP_INTERVAL: Duration = Duration::from_millis(900);
/// Time after a rejection for which the uplink counts as the bottleneck.
const DEMAND_DURATION: Duration = Duration::from_secs(1);
/// A repair completes a segment with a few blocks, so it precedes whole segments.
const REPAIR_RANK: f32 = -100.0;
/// Chunks whose copies are counted, which exceeds any useful playout delay.
const COUNTED_CHUNK_COUNT: usize = 128;
const SENT_RATE_GAIN: f64 = 0.1;

/// A neighbour that receives buffer maps.
pub struct Consumer {
    pub id: SessionId,
    map_sent_at: Instant,
    map_due_at: Instant,
    /// The `map_version` of the last map that it was sent.
    map_version: u32,
}

pub struct UploadState {
    pub consumers: Vec<Consumer>,
    pub queue: UploadQueue,
    /// Increments with each segment that is stored.
    pub map_version: u32,
    /// When the pacer lets the next block leave.
    pub transmit_at: Instant,
    pub demand_end: Instant,
    pub sent_rate: Bitrate,
    pub padding_count: usize,
    sent_bytes: u64,
    /// A ring by chunk: the chunk number, and the accepted requests for each stripe.
    copy_counts: Vec<(u32, [u8; MAX_STRIPE_COUNT])>,
}

impl UploadState {
    pub fn new() -> Self {
        Self {
            consumers: Vec::new(),
            queue: UploadQueue::default(),
            map_version: 0,
            transmit_at: Instant::NEVER,
            demand_end: Instant::ZERO,
            sent_rate: Bitrate::ZERO,
            padding_count: 0,
            sent_bytes: 0,
            copy_counts: vec![Default::default(); COUNTED_CHUNK_COUNT],
        }
    }

    /// Returns whether `id` is a consumer, after adding it if there are fewer than `limit`.
    pub fn try_add_consumer(&mut self, now: Instant, id: SessionId, limit: usize) -> bool {
        if self.consumers.iter().any(|consumer| consumer.id == id) {
            return true;
        }
        let has_room = self.consumers.len() < limit;
        if has_room {
            let map_sent_at = now - MAX_MAP_INTERVAL;
            self.consumers.push(Consumer { id, map_sent_at, map_due_at: now, map_version: 0 });
        }
        has_room
    }

    pub fn set_consumers(&mut self, now: Instant, ids: &[SessionId]) {
        self.consumers.retain(|consumer| ids.contains(&consumer.id));
        for &id in ids {
            self.try_add_consumer(now, id, ids.len());
        }
    }

    pub fn remove_consumer(&mut self, id: SessionId) {
        self.consumers.retain(|consumer| consumer.id != id);
        self.queue.remove_consumer(id);
    }

    /// Smooths the media rate, given the total `sent_bytes` after one link update interval.
    pub fn update_sent_rate(&mut self, sent_bytes: u64) {
        let new_bytes = sent_bytes - std::mem::replace(&mut self.sent_bytes, sent_bytes);
        let rate = Bitrate::from_transfer(new_bytes, Link::UPDATE_INTERVAL);
        self.sent_rate =
            self.sent_rate.scale_by(1.0 - SENT_RATE_GAIN) + rate.scale_by(SENT_RATE_GAIN);
    }

    fn get_copy_count(&mut self, segment: SegmentId) -> &mut u8 {
        let entry = &mut self.copy_counts[segment.chunk as usize % COUNTED_CHUNK_COUNT];
        if entry.0 != segment.chunk {
            *entry = (segment.chunk, Default::default());
        }
        &mut entry.1[usize::from(segment.stripe)]
    }
}

impl MeshPeer {
    pub(super) fn send_due_maps(&mut self, now: Instant) {
        let mut message = None;
        for index in 0..self.upload.consumers.len() {
            let consumer = &self.upload.consumers[index];
            if now >= consumer.map_due_at
                && (consumer.map_version != self.upload.map_version
                    || now - consumer.map_sent_at >= MAX_MAP_INTERVAL)
            {
                let message = message.get_or_insert_with(|| self.build_map());
                self.send_map(now, index, message);
            }
        }
    }

    /// Adds a map to a packet that is about to leave for `id`, if the map has changed.
    fn piggyback_map(&mut self, now: Instant, id: SessionId) {
        let version = self.upload.map_version;
        let mut consumers = self.upload.consumers.iter();
        if let Some(index) = consumers.position(|c| c.id == id && c.map_version != version) {
            self.send_map(now, index, &self.build_map());
        }
    }

    fn send_map(&mut self, now: Instant, consumer_index: usize, message: &Message) {
        let consumer = &mut self.upload.consumers[consumer_index];
        let connection = self.transport.get_connection(consumer.id);
        let is_strong = self.config.role == Role::Origin
            || connection
                .is_some_and(|connection| connection.uplink_kbps >= self.tuning.strong_kbps);
        let interval =
            if is_strong { self.tuning.strong_map_interval } else { self.tuning.map_interval };
        // The random factor keeps consumers from learning of a segment at the same moment.
        consumer.map_due_at = now + interval.scale_by(0.75 + self.random.f64() / 2.0);
        (consumer.map_sent_at, consumer.map_version) = (now, self.upload.map_version);
        self.transport.send_message(now, consumer.id, message);
    }

    fn build_map(&self) -> Message<'static> {
        let chunks = self.first_useful_chunk..self.store.get_window().end;
        let masks = chunks.map(|chunk| self.store.get_complete_mask(chunk));
        let capacity = self.transport.link.get_uplink_capacity();
        let backlog = capacity.get_transfer_time(self.upload.queue.get_backlog_bytes());
        Message::Map {
            map: BufferMap::from_masks(self.first_useful_chunk, masks),
            backlog_ms: backlog.as_millis().try_into().unwrap_or(u16::MAX),
        }
    }

    pub(super) fn handle_request(&mut self, now: Instant, id: SessionId, request: Request) {
        if self.admit_request(now, id, request).is_none() {
            self.reject_request(now, id, request.segment);
        }
    }

    fn admit_request(&mut self, now: Instant, id: SessionId, request: Request) -> Option<()> {
        let SegmentId { chunk, stripe } = request.segment;
        let segment = self.store.get_segment(chunk, stripe.into())?;
        let tuning = self.tuning;
        let mut upload = build_upload(id, segment, request.blocks);
        upload.expires_at = now + tuning.max_queue_delay;
        let is_repair = request.blocks != 0;
        if !is_repair {
            let copy_weight = match self.config.role {
                Role::Origin => tuning.origin_copy_weight,
                _ => tuning.service_copy_weight,
            };
            let age = self.get_chunk_age(now, chunk);
            let copy_count = *self.upload.get_copy_count(request.segment);
            let uplink_kbps = self.transport.get_connection(id)?.uplink_kbps;
            upload.rank = tuning.compute_service_rank(
                segment.get_layer(),
                age,
                request.is_trial,
                uplink_kbps,
            ) + copy_weight * (1.0 + f32::from(copy_count)).log2() * (1.0 - age);
        }
        let capacity = self.transport.link.get_uplink_capacity();
        // Later requests of a lower rank take the rest of the queueing time.
        let max_bytes = capacity.get_transfer_bytes(tuning.max_queue_delay / 2);
        self.upload.queue.try_insert(upload, max_bytes).then_some(())?;
        let copy_count = self.upload.get_copy_count(request.segment);
        *copy_count = copy_count.saturating_add(u8::from(!is_repair));
        Some(())
    }

    pub(super) fn reject_expired_uploads(&mut self, now: Instant) {
        for upload in self.upload.queue.remove_expired(now) {
            let copy_count = self.upload.get_copy_count(upload.segment);
            *copy_count = copy_count.saturating_sub(1);
            self.reject_request(now, upload.consumer, upload.segment);
        }
    }

    fn reject_request(&mut self, now: Instant, id: SessionId, segment: SegmentId) {
        self.upload.demand_end = now + DEMAND_DURATION;
        self.transport.send_message(now, id, &Message::Reject(segment));
        self.piggyback_map(now, id);
    }

    /// At the publisher, pushes `segment` to every origin.
    pub(super) fn feed_origins(&mut self, segment: &Segment) {
        for origin in self.transport.iter_connections() {
            self.upload.queue.try_insert(build_upload(origin.id, segment, 0), u64::MAX);
        }
    }

    /// Appends the next block, if the pacer allows one at `now`.
    pub(super) fn poll_block(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        loop {
            let is_first = self.upload.queue.current.is_none();
            self.upload.transmit_at = match self.upload.queue.peek_upload() {
                None => Instant::NEVER,
                Some(_) if matches!(self.config.role, Role::Publisher { .. }) => now,
                Some(upload) => {
                    let is_base = upload.segment.stripe == 0;
                    let priority = if is_base { Priority::Base } else { Priority::Enhancement };
                    self.transport.link.get_send_time(now, priority, !is_first)
                }
            };
            if self.upload.transmit_at > now {
                return None;
            }
            let mut upload = self.upload.queue.pop_upload()?;
            let index = upload.blocks.trailing_zeros() as usize;
            upload.blocks &= upload.blocks - 1;
            let is_last = upload.blocks == 0;
            if is_last {
                self.piggyback_map(now, upload.consumer);
            }
            let SegmentId { chunk, stripe } = upload.segment;
            let Some(segment) = self.store.get_segment(chunk, stripe.into()) else { continue };
            self.upload.queue.current = (!is_last).then_some(upload);
            let message = Message::Block {
                segment: upload.segment,
                index: index as u8,
                block_count: segment.get_block_count() as u8,
                body: segment.get_block(index),
            };
            let content = Some((&message, segment.get_elided_bytes(index)));
            let kind = PacketKind::Media { is_first, is_last };
            let transmit = self.transport.write_packet(now, upload.consumer, content, kind, buffer);
            if transmit.is_some() {
                return transmit;
            }
        }
    }

    pub(super) fn poll_padding(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        self.upload.padding_count = self.upload.padding_count.checked_sub(1)?;
        let id = self.select_padding_destination()?;
        self.transport.write_padding(now, id, buffer)
    }

    /// Returns a neighbour whose downlink does not limit a measurement of this peer's uplink.
    pub(super) fn select_padding_destination(&self) -> Option<SessionId> {
        let origins = self.suppliers.iter().filter(|supplier| supplier.is_origin);
        (origins.map(|origin| origin.id).chain(self.find_publisher()))
            .find(|&id| self.transport.sessions.is_established(id))
    }
}

/// Returns an upload of the `requested` blocks of `segment`, with the rank of a repair.
fn build_upload(consumer: SessionId, segment: &Segment, requested: BlockMask) -> Upload {
    let blocks = segment.select_blocks(if requested == 0 { BlockMask::MAX } else { requested });
    let block_count = segment.get_block_count();
    let segment_bytes = get_packet_bytes(segment.get_wire_bytes(), block_count);
    Upload {
        consumer,
        segment: SegmentId { chunk: segment.get_chunk(), stripe: segment.get_stripe() as u8 },
        blocks,
        wire_bytes: segment_bytes * u64::from(blocks.count_ones()) / block_count as u64,
        rank: REPAIR_RANK,
        expires_at: Instant::NEVER,
    }
}
