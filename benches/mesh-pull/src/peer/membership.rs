//! The directed mesh: trackers, suppliers, consumers and their rotation.

use tollbridge_proto::session::{Contact, SessionEvent, SessionId};
use tollbridge_proto::{Duration, Instant, LAYER_COUNT, Role};

use super::MeshPeer;
use crate::supplier::Supplier;
use crate::wire::Message;

const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(500);
/// With one tracker per viewer, each origin's viewers would form a separate mesh.
const TRACKER_COUNT: usize = 2;
/// The most contacts that fit one datagram.
const MAX_CONTACT_COUNT: usize = 24;
/// A supplier sends at least one map a second, so this much silence means that it is gone.
const SUPPLIER_TIMEOUT: Duration = Duration::from_millis(2_200);
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(6);
/// A new supplier is not rotated out before this time.
const EVALUATION_DURATION: Duration = Duration::from_secs(3);
const PRODUCTIVITY_DECAY: f32 = 0.8;
/// Time that a periodic message may wait for a packet to the same neighbour.
const PIGGYBACK_DELAY: Duration = Duration::from_millis(400);

impl MeshPeer {
    pub(super) fn process_session_events(&mut self, now: Instant) {
        while let Some(event) = self.transport.sessions.poll_event() {
            let id = event.get_id();
            match event {
                SessionEvent::Established { .. } => self.handle_established(now, id),
                SessionEvent::Moved { .. } | SessionEvent::AlternateProved { .. } => {}
                SessionEvent::Replaced { .. } => {
                    self.forget_neighbour(id);
                    self.handle_established(now, id);
                }
                _ => {
                    self.transport.remove_connection(id);
                    self.forget_neighbour(id);
                }
            }
        }
    }

    fn handle_established(&mut self, now: Instant, id: SessionId) {
        self.transport.insert_connection(now, id);
        let supplier = self.suppliers.iter().find(|supplier| supplier.id == id);
        match (self.config.role, supplier.map(|supplier| supplier.is_origin)) {
            (Role::Viewer, Some(true)) => {
                self.send_ping(now, id);
                self.send_announcement(now, id, self.get_supplier_target().div_ceil(TRACKER_COUNT));
            }
            (Role::Viewer, Some(false)) => self.send_subscription(now, id),
            // The first packet confirms the handshake to the responder.
            (Role::Publisher { .. }, _) => self.send_ping(now, id),
            (Role::Origin, _) if self.find_publisher() == Some(id) => self.send_ping(now, id),
            _ => {}
        }
    }

    pub(super) fn maintain_membership(&mut self, now: Instant) {
        self.maintenance_at = now + MAINTENANCE_INTERVAL;
        let expired: Vec<_> = (self.transport.iter_connections())
            .filter(|c| self.is_leaving || now - c.received_at > CONNECTION_TIMEOUT)
            .map(|connection| connection.id)
            .collect();
        for id in expired {
            self.transport.close_connection(now, id);
            self.forget_neighbour(id);
        }
        match self.config.role {
            _ if self.is_leaving => {}
            Role::Publisher { .. } => {
                for &origin in &self.config.descriptor.origins {
                    self.transport.sessions.connect(now, origin);
                }
            }
            Role::Origin => {
                if let Some(id) = self.find_publisher() {
                    self.send_ping(now, id);
                }
                let seed_count = u64::from(self.get_uplink_kbps()) / self.tuning.seed_kbps;
                self.upload
                    .set_consumers(now, &self.tracker.list_strongest(seed_count.max(2) as usize));
            }
            Role::Viewer | Role::Relay => {
                self.choke_excess_consumers(now);
                self.rotate_suppliers(now);
                self.maintain_trackers(now);
            }
        }
    }

    /// Releases silent suppliers and the least productive one, and renews the other subscriptions.
    fn rotate_suppliers(&mut self, now: Instant) {
        let mut released = Vec::new();
        for supplier in &mut self.suppliers {
            supplier.productivity *= PRODUCTIVITY_DECAY;
            let connection = self.transport.get_connection(supplier.id);
            let received_at = connection.map_or(supplier.added_at, |c| c.received_at);
            let timeout = if supplier.is_origin { CONNECTION_TIMEOUT } else { SUPPLIER_TIMEOUT };
            if now - received_at.max(supplier.added_at) > timeout {
                released.push(supplier.id);
            }
        }
        if now >= self.rotation_at && self.count_missing_suppliers() <= 1 {
            self.rotation_at = now + self.tuning.rotation_interval;
            let least_productive = (self.suppliers.iter())
                .filter(|s| !s.is_origin && now - s.added_at >= EVALUATION_DURATION)
                .min_by(|left, right| left.productivity.total_cmp(&right.productivity));
            released.extend(least_productive.map(|supplier| supplier.id));
        }
        for id in released {
            self.release_supplier(now, id);
        }
        for index in 0..self.suppliers.len() {
            let Supplier { id, is_origin, added_at, .. } = self.suppliers[index];
            if !is_origin && is_periodic_turn(now, added_at, 4) {
                self.send_subscription(now + PIGGYBACK_DELAY, id);
            }
        }
    }

    fn maintain_trackers(&mut self, now: Instant) {
        let mut trackers: Vec<_> =
            self.suppliers.iter().filter(|s| s.is_origin).map(|s| (s.id, s.added_at)).collect();
        let mut origins = self.config.descriptor.origins.clone();
        origins.retain(|origin| self.transport.sessions.find(&origin.key).is_none());
        self.random.shuffle(&mut origins);
        for &origin in origins.iter().take(TRACKER_COUNT.saturating_sub(trackers.len())) {
            if let Some(id) = self.transport.sessions.connect(now, origin) {
                self.suppliers.push(Supplier::new(now, id, true));
            }
        }
        self.random.shuffle(&mut trackers);
        let mut contact_count = self.count_missing_suppliers();
        for (id, added_at) in trackers {
            if contact_count > 0 || is_periodic_turn(now, added_at, 2) {
                self.send_announcement(now, id, std::mem::take(&mut contact_count));
            }
            if self.clock.get_time(now).is_none() || is_periodic_turn(now, added_at, 4) {
                self.send_ping(now, id);
            }
        }
    }

    /// Returns the number of suppliers to keep. A slow downlink needs fewer.
    fn get_supplier_target(&self) -> usize {
        let layer_count = if self.playout.get_next_chunk().is_some() {
            self.downlink_layer_count
        } else {
            LAYER_COUNT
        };
        (usize::from(self.tuning.supplier_count) * (layer_count + 1)).div_ceil(LAYER_COUNT + 1)
    }

    fn count_missing_suppliers(&self) -> usize {
        let supplier_count = self.suppliers.iter().filter(|supplier| !supplier.is_origin).count();
        self.get_supplier_target().saturating_sub(supplier_count)
    }

    pub(super) fn add_suppliers(&mut self, now: Instant, contacts: &[Contact]) {
        for &contact in contacts {
            if self.count_missing_suppliers() > 0
                && !self.is_leaving
                && let Some(id) = self.transport.sessions.connect(now, contact)
                && self.suppliers.iter().all(|supplier| supplier.id != id)
                && (self.transport.get_connection(id).is_some()
                    || !self.transport.sessions.is_established(id))
            {
                self.suppliers.push(Supplier::new(now, id, false));
                self.send_subscription(now, id);
            }
        }
    }

    pub(super) fn release_supplier(&mut self, now: Instant, id: SessionId) {
        self.transport.counters.parent_change_count += 1;
        if self.upload.consumers.iter().any(|consumer| consumer.id == id) {
            self.transport.send_message(now, id, &Message::Unsubscribe);
            self.remove_supplier(id);
        } else {
            self.transport.close_connection(now, id);
            self.forget_neighbour(id);
        }
    }

    pub(super) fn handle_subscription(&mut self, now: Instant, id: SessionId, uplink_kbps: u32) {
        self.record_uplink(id, uplink_kbps);
        if !self.upload.try_add_consumer(now, id, self.get_consumer_limit()) {
            self.transport.send_message(now, id, &Message::Choke);
        }
    }

    fn choke_excess_consumers(&mut self, now: Instant) {
        // The margin keeps the noise of the uplink estimate from changing the mesh.
        while self.upload.consumers.len() > self.get_consumer_limit() * 5 / 4 {
            let index = self.random.usize(..self.upload.consumers.len());
            let consumer = self.upload.consumers.swap_remove(index);
            self.transport.send_message(now, consumer.id, &Message::Choke);
        }
    }

    fn get_consumer_limit(&self) -> usize {
        u64::from(self.get_uplink_kbps()).div_ceil(self.tuning.consumer_kbps.get()) as usize
    }

    pub(super) fn record_uplink(&mut self, id: SessionId, uplink_kbps: u32) {
        if let Some(connection) = self.transport.get_connection(id) {
            connection.uplink_kbps = uplink_kbps;
        }
    }

    /// At an origin, introduces up to `count` suppliers to the viewer `id`.
    pub(super) fn send_contacts(&mut self, now: Instant, id: SessionId, count: u8) {
        let mut selected = vec![id];
        for _ in 0..usize::from(count).min(MAX_CONTACT_COUNT) {
            selected.extend(self.tracker.select_supplier(&mut self.random, &selected));
        }
        if selected.len() > 1 {
            let sessions = &self.transport.sessions;
            let contacts =
                selected[1..].iter().filter_map(|&id| sessions.get_contact(id)).collect();
            self.transport.send_message(now, id, &Message::Contacts(contacts));
        }
    }

    pub(super) fn find_publisher(&self) -> Option<SessionId> {
        self.transport.sessions.find(&self.config.descriptor.feed_key)
    }

    /// Removes every reference to `id` outside the transport.
    pub(super) fn forget_neighbour(&mut self, id: SessionId) {
        self.remove_supplier(id);
        self.upload.remove_consumer(id);
        self.tracker.remove_viewer(id);
        self.store.remove_source(id.get_index() as u32);
    }

    fn remove_supplier(&mut self, id: SessionId) {
        self.suppliers.retain(|supplier| supplier.id != id);
        self.downloads.retain(|download| download.supplier != id);
    }

    fn send_subscription(&mut self, deadline: Instant, id: SessionId) {
        let message = Message::Subscribe { uplink_kbps: self.get_uplink_kbps() };
        self.transport.send_message(deadline, id, &message);
    }

    fn send_announcement(&mut self, now: Instant, id: SessionId, contact_count: usize) {
        let message = Message::Announce {
            uplink_kbps: self.get_uplink_kbps(),
            consumer_count: self.upload.consumers.len() as u16,
            contact_count: contact_count as u8,
        };
        self.transport.send_message(now, id, &message);
    }

    fn send_ping(&mut self, now: Instant, id: SessionId) {
        self.transport.send_message(now, id, &Message::Ping { sent_at: now - Instant::ZERO });
    }
}

/// Returns true at every `period`-th maintenance after `start`.
fn is_periodic_turn(now: Instant, start: Instant, period: u64) -> bool {
    ((now - start).as_micros() / MAINTENANCE_INTERVAL.as_micros()) % period == 1
}
