//! The peer state machine: three roles, which own their components and wire them together.

mod cdn_urls;
mod egress;
mod http;
mod load;
mod monitoring;
mod origin;
mod origin_feed;
mod origin_mesh;
mod publisher;
mod relay;
mod tokens;
mod transport;
mod update_client;
mod updates;
mod viewer;

use std::sync::Arc;

pub use self::egress::{Egress, FileAllowance, MediaAllowance};
pub use self::monitoring::MAX_SERVER_REPORTS_BYTES;
use self::monitoring::ServerReportQueue;
use self::origin::Origin;
use self::publisher::Publisher;
use self::tokens::Tokens;
pub use self::update_client::UpdateClient;
use self::updates::Updates;
use self::viewer::Viewer;
use crate::allocation::HANDOVER_DURATION;
use crate::connection::{ConnectionEvent, Endpoint};
use crate::delivery::StreamState;
use crate::feed::EndLedger;
use crate::link::Link;
use crate::session::Contact;
use crate::stream::{HashDomain, Segment};
use crate::wire::Message;
use crate::{
    Bitrate, Duration, Event, Instant, Locator, PacketBuffer, PeerConfig, Phase, RequestError,
    Role, SigningState, SourceState, Status, Suite, Transmit, ViewerLimits,
};

/// The publisher, an origin or a viewer.
///
/// After any number of `handle_*` calls, call [`poll_transmit`](Self::poll_transmit) and
/// [`poll_event`](Self::poll_event) until each returns `None`, then arm a timer for
/// [`poll_timeout`](Self::poll_timeout).
pub struct Peer<S: Suite> {
    endpoint: Endpoint<S>,
    stream: StreamState<S>,
    role: RoleState,
    tokens: Tokens,
    updates: Updates,
    limits: ViewerLimits,
    /// When a drain ends at the latest.
    drain_deadline: Option<Instant>,
    ticked_at: Instant,
    server_reports: ServerReportQueue,
    cdn_urls: cdn_urls::CdnUrls,
}

enum RoleState {
    Publisher(Box<Publisher>),
    Origin(Box<Origin>),
    Viewer(Box<Viewer>),
}

/// The WebAssembly module, which every page downloads, omits the publisher's and the origin's code.
const HAS_SERVER_ROLES: bool = !cfg!(target_arch = "wasm32");

/// Evaluates `$call` with `$role` bound to the peer's role, whichever it is.
macro_rules! dispatch {
    ($state:expr, $role:ident => $call:expr) => {
        match $state {
            RoleState::Publisher(_) | RoleState::Origin(_) if !HAS_SERVER_ROLES => unreachable!(),
            RoleState::Publisher($role) => $call,
            RoleState::Origin($role) => $call,
            RoleState::Viewer($role) => $call,
        }
    };
}

impl<S: Suite> Peer<S> {
    /// Creates a peer. Outside a simulator, `seed` must come from the operating system.
    pub fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        let endpoint = Endpoint::new(&config, seed, now);
        let descriptor = &config.descriptor;
        let mut stream = StreamState::new(descriptor.verifying_key, descriptor.playout_delay);
        // Neighbours can observe these choices, so they must not reveal the sessions' seed.
        let digest = S::compute_hash(HashDomain::Seed, &[&seed]);
        let random = fastrand::Rng::with_seed(u128::from_le_bytes(digest) as u64);
        assert!(HAS_SERVER_ROLES || config.role == Role::Viewer, "WebAssembly runs only a viewer");
        let role = match config.role {
            Role::Publisher { stream_time } => {
                let (origins, clock) =
                    (endpoint.get_directory().get_origins(), stream.get_clock_mut());
                RoleState::Publisher(Box::new(Publisher::new(
                    now,
                    origins,
                    clock,
                    stream_time,
                    random,
                )))
            }
            Role::Origin => RoleState::Origin(Box::new(Origin::new(&config, random))),
            Role::Viewer | Role::Relay => {
                let key = endpoint.get_local_key();
                RoleState::Viewer(Box::new(Viewer::new::<S>(&config, &key, now, seed, random)))
            }
        };
        Self {
            endpoint,
            stream,
            role,
            tokens: Tokens::new::<S>(&config),
            updates: Updates::new::<S>(&config),
            limits: config.limits,
            drain_deadline: None,
            ticked_at: now - Link::UPDATE_INTERVAL,
            server_reports: ServerReportQueue::default(),
            cdn_urls: cdn_urls::CdnUrls::default(),
        }
    }

    /// Processes a datagram that arrived at `now`, and decrypts it in place.
    pub fn handle_datagram(
        &mut self,
        now: Instant,
        source: impl Into<Locator>,
        datagram: &mut [u8],
    ) {
        let packet = self.endpoint.receive_datagram(now, source.into(), datagram);
        self.process_connection_events(now);
        while let Some(answer) = self.endpoint.poll_probe_answer() {
            match &mut self.role {
                RoleState::Publisher(publisher) => {
                    publisher.dialer.handle_probe_answer(&mut self.endpoint, now, answer.contact)
                }
                RoleState::Origin(origin) => {
                    origin.mesh.dialer.handle_probe_answer(&mut self.endpoint, now, answer.contact)
                }
                RoleState::Viewer(viewer) => {
                    viewer.handle_probe_answer(&mut self.endpoint, now, answer)
                }
            }
            self.process_connection_events(now);
        }
        if let Some(id) = self.endpoint.take_challenger()
            && let RoleState::Viewer(viewer) = &mut self.role
        {
            viewer.handle_challenge(&mut self.endpoint, &self.stream, now, id);
        }
        let Some(mut packet) = packet else { return };
        if let RoleState::Origin(origin) = &mut self.role {
            origin.record_packet(&self.endpoint, packet.id);
        }
        while let Some(message) = self.endpoint.read_message(now, &mut packet) {
            if let Message::ServerReports(payload) = message {
                let sender = self.endpoint.get_connections()[packet.id].get_kind();
                self.server_reports.push_payload(now, sender, payload);
                continue;
            }
            if !self.filter_update(now, packet.id, &message)
                || !self.tokens.filter_message(&mut self.endpoint, now, packet.id, &message)
            {
                continue;
            }
            self.exchange_cdn_urls(now, packet.id, &message);
            dispatch!(&mut self.role, role => role.handle_message(&mut self.endpoint, &mut self.stream,  now, packet.id, message));
        }
        self.announce_update(now, packet.id);
        self.tokens.finish_packet(&mut self.endpoint, now);
        self.process_connection_events(now);
    }

    /// Runs the timers that are due at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.endpoint.handle_timeout(now);
        self.process_connection_events(now);
        if self.ticked_at + Link::UPDATE_INTERVAL <= now {
            let elapsed = now - std::mem::replace(&mut self.ticked_at, now);
            self.run_tick(now, elapsed);
        }
        dispatch!(&mut self.role, role => role.handle_timeout(&mut self.endpoint, &mut self.stream,  now));
        self.process_connection_events(now);
    }

    /// Appends the next datagram to `buffer`, if the pacer allows one at `now`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        dispatch!(&mut self.role, role => role.poll_transmit(&mut self.endpoint, now, buffer))
    }

    /// Returns the verified base segment with which playback will start, until that is due. A player
    /// can show its first picture meanwhile.
    pub fn find_start_segment(&self) -> Option<&std::sync::Arc<crate::stream::Segment>> {
        let RoleState::Viewer(viewer) = &self.role else { return None };
        self.stream.get_store().get_segment(viewer.find_start_chunk(&self.stream)?, 0)
    }

    /// Returns the next output for the player.
    pub fn poll_event(&mut self) -> Option<Event> {
        match &mut self.role {
            RoleState::Viewer(viewer) => viewer.poll_event(),
            RoleState::Publisher(_) | RoleState::Origin(_) => None,
        }
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Instant {
        let role_timeout = dispatch!(&self.role, role => role.poll_timeout());
        role_timeout.min(self.endpoint.poll_timeout()).min(self.ticked_at + Link::UPDATE_INTERVAL)
    }

    /// Returns the next timeout that must not wait for the read interval of a driver that batches
    /// its wake-ups. At a viewer, those are the periodic tick and the refill of a busy uplink.
    pub fn poll_urgent_timeout(&self) -> Instant {
        let RoleState::Viewer(viewer) = &self.role else { return self.poll_timeout() };
        let transmit_at = viewer.get_transmit_time().max(self.endpoint.get_limit_refill_time());
        transmit_at.min(self.ticked_at + Link::UPDATE_INTERVAL)
    }

    /// At the publisher, sends the signed segments of one chunk to the origins. Returns false, and
    /// sends nothing, unless the [signing state](Self::get_signing_state) permits the chunk.
    pub fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) -> bool {
        let RoleState::Publisher(publisher) = &mut self.role else { return false };
        publisher.publish_chunk(&mut self.endpoint, &mut self.stream, now, segments)
    }

    /// At a publisher, returns whether it may sign its next chunk, in which epoch, and the stream
    /// time by which to number it.
    pub fn get_signing_state(&self, now: Instant) -> Option<SigningState> {
        let RoleState::Publisher(publisher) = &self.role else { return None };
        Some(publisher.get_signing_state(&self.stream, now))
    }

    /// At a publisher, sets the `name` by which origins recognize it after a restart.
    pub fn set_publisher_name(&mut self, name: &str) {
        if let RoleState::Publisher(publisher) = &mut self.role {
            publisher.election.set_name(name);
        }
    }

    /// At a publisher, records what its source has yielded. Call it once per chunk interval.
    pub fn record_source(&mut self, now: Instant, source: SourceState) {
        if let RoleState::Publisher(publisher) = &mut self.role {
            publisher.election.record_source(now, source);
        }
    }

    /// At a publisher, ends the broadcast. It may still sign its buffered input. The
    /// [signing state](Self::get_signing_state) tells when an origin has stored the end.
    pub fn request_end(&mut self, now: Instant) -> Result<(), RequestError> {
        let RoleState::Publisher(publisher) = &mut self.role else {
            return Err(RequestError::NotPublisher);
        };
        publisher.election.request_end(now, self.stream.get_clock())
    }

    /// At an origin, returns the ends of broadcasts, which the caller restores and stores.
    pub fn get_end_ledger_mut(&mut self) -> Option<&mut EndLedger> {
        let RoleState::Origin(origin) = &mut self.role else { return None };
        Some(origin.get_end_ledger_mut())
    }

    /// Makes this publisher take over, and keep the stream while no other is healthier.
    pub fn request_takeover(&mut self, now: Instant) -> Result<(), RequestError> {
        let RoleState::Publisher(publisher) = &mut self.role else {
            return Err(RequestError::NotPublisher);
        };
        publisher.election.request_takeover(now)?;
        publisher.send_statuses(&mut self.endpoint, &self.stream, now);
        Ok(())
    }

    /// Returns whether the requested takeover is complete, or why it will not be.
    pub fn check_takeover(&self, now: Instant) -> Result<bool, RequestError> {
        let RoleState::Publisher(publisher) = &self.role else {
            return Err(RequestError::NotPublisher);
        };
        publisher.election.check_takeover(now)
    }

    /// Replaces the user's limits. A lower upload limit applies at once, or at a peer with children
    /// after their handover. `is_servers_only` always applies at once.
    pub fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {
        self.limits = limits;
        let has_children = dispatch!(&self.role, role => role.has_receivers());
        let delay = if has_children { HANDOVER_DURATION } else { Duration::ZERO };
        self.endpoint.set_max_upload(now, limits.max_upload, delay);
        match &mut self.role {
            RoleState::Publisher(_) => {}
            RoleState::Origin(origin) => origin.set_limits(limits),
            RoleState::Viewer(viewer) => {
                viewer.set_limits(limits);
                viewer.set_servers_only(
                    &mut self.endpoint,
                    &self.stream,
                    now,
                    limits.is_servers_only,
                );
            }
        }
        self.process_connection_events(now);
    }

    /// Replaces the origins of the descriptor. A handshake with a removed address is abandoned; an
    /// established session stays until a new address answers, or its origin no longer does.
    pub fn set_origins(&mut self, now: Instant, origins: Vec<Contact>) {
        self.endpoint.set_origins(origins);
        if let RoleState::Publisher(publisher) = &mut self.role {
            publisher.set_origins(self.endpoint.get_directory().get_origins());
        }
        self.process_connection_events(now);
    }

    /// Sets the host's wall clock. A viewer's may be wrong, so its tokens expire by an origin's.
    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) {
        if let Tokens::Viewer(tokens) = &mut self.tokens {
            tokens.record_wall_clock(unix_time);
        }
        match &mut self.role {
            RoleState::Publisher(publisher) => publisher.election.set_unix_time(unix_time),
            RoleState::Origin(origin) => origin.set_unix_time(now, unix_time),
            RoleState::Viewer(viewer) => return viewer.playback.set_unix_time(now, unix_time),
        }
        self.endpoint.set_unix_time(now, unix_time);
    }

    /// Makes the peer grant `budget` to children in place of its measured uplink, for a testbed.
    #[doc(hidden)]
    pub fn set_fixed_budget(&mut self, budget: Option<Bitrate>) {
        self.endpoint.set_fixed_budget(budget);
    }

    /// Starts to hand children over. Keep driving the peer until it [is drained](Self::is_drained).
    pub fn start_drain(&mut self, now: Instant) {
        self.drain_deadline.get_or_insert(now + HANDOVER_DURATION);
        match &mut self.role {
            RoleState::Publisher(_) => {}
            RoleState::Origin(origin) => origin.start_drain(),
            RoleState::Viewer(viewer) => viewer.start_drain(),
        }
    }

    /// Returns whether the drain is complete, which takes at most 3 s.
    pub fn is_drained(&self) -> bool {
        self.drain_deadline.is_some() && self.endpoint.get_connections().get_count() == 0
    }

    /// Returns the time since the publication of chunk 0, once the clock is synchronized.
    pub fn get_stream_time(&self, now: Instant) -> Option<Duration> {
        self.stream.get_clock().get_time(now)
    }

    /// Returns whether viewers can no longer correct the stream clock, for a testbed.
    #[doc(hidden)]
    pub fn is_timeline_settled(&self, now: Instant) -> bool {
        self.stream.get_clock().get_report(now).is_some_and(|report| report.is_settled)
    }

    /// Returns a snapshot of the peer.
    pub fn get_status(&self, now: Instant) -> Status {
        let mut status = Status::default();
        self.endpoint.complete_status(now, &mut status);
        self.stream.complete_status(now, &mut status);
        status.quota_used_bytes =
            self.limits.get_quota_used_bytes(status.counters.sent.get_total());
        dispatch!(&self.role, role => role.complete_status(&self.endpoint, &self.stream,  now, &mut status));
        if self.drain_deadline.is_some() && status.phase != Phase::Ended {
            status.phase = Phase::Draining;
        }
        self.tokens.complete_status(&mut status);
        status.update_number = self.updates.exchange.get_number();
        status
    }

    fn run_tick(&mut self, now: Instant, elapsed: Duration) {
        dispatch!(&mut self.role, role => role.advance_window(&mut self.stream,  now));
        self.run_token_tick(now);
        self.run_update_tick(now);
        // Viewers that are no children learn of an end only by their next ping.
        let is_idle = !dispatch!(&self.role, role => role.has_receivers())
            && !self.get_end_ledger_mut().is_some_and(|ends| ends.has_recent_end(now));
        if self.drain_deadline.is_some_and(|deadline| now >= deadline || is_idle) {
            self.endpoint.close_connections(now, |_| true);
        } else {
            dispatch!(&mut self.role, role => role.run_tick(&mut self.endpoint, &mut self.stream,  now, elapsed));
            self.endpoint.close_expired_connections(now);
        }
        self.process_connection_events(now);
    }

    fn process_connection_events(&mut self, now: Instant) {
        while let Some(event) = self.endpoint.poll_event() {
            if let ConnectionEvent::Removed { id, .. } = event {
                self.stream.remove_source(id);
                self.cdn_urls.remove_session(id);
                self.updates.exchange.remove_session(id);
            }
            self.tokens.handle_connection_event(&mut self.endpoint, now, event);
            dispatch!(&mut self.role, role => role.handle_connection_event(&mut self.endpoint, &self.stream,  now, event));
        }
    }
}
