//! Drives the peer over the browser's connections.

use serde::Deserialize;
use tollbridge_proto::http::HttpSource;
use tollbridge_proto::http_client::{ClientCommand, ClientResponse, HttpClient};
use tollbridge_proto::session::{ParseTokenError, SecretKey, WIRE_VERSION};
use tollbridge_proto::stream::MAX_BLOCK_BYTES;
use tollbridge_proto::transport::{Carrier, CpuLimiter, Ticket, TransportProperties};
use tollbridge_proto::{
    Duration, Instant, Locator, Mechanisms, Peer, PeerConfig, Role, StandardSuite, Status,
    StreamManifest, ViewerLimits,
};

use crate::address_families::select_addresses;
use crate::connection_table::{ConnectionTable, Route};
use crate::host::{ConnectionId, Host};
use crate::origin_directory::{Listener, OriginDirectory};
use crate::rtp::RtpSupport;
use crate::sdp::{iter_mapped_addresses, parse_offer};
use crate::sharing_selector::{Preferences, SharingSelector};

/// A Worker reads its clock when a message's task runs, and not when the packet arrives.
const TIMESTAMP_PRECISION: Duration = Duration::from_millis(2);
/// HTTP counts as working for this long after the peer has accepted a response.
const HTTP_SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// What the page passes to a new viewer.
#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct StartOptions {
    /// The first listener that has answered.
    pub listener: Listener,
    pub origin_urls: Vec<String>,
    pub token: Option<String>,
    pub preferences: Preferences,
    pub rtp: RtpSupport,
    pub reports_chunks: bool,
    pub secret_key: [u8; 32],
    pub seed: [u8; 32],
    pub ufrag_seed: [u8; 8],
}

impl StartOptions {
    /// Checks `protocol_version` first, since the manifest of another may have other fields.
    pub fn parse(protocol_version: u32, json: &str) -> Result<Self, StartError> {
        match protocol_version == u32::from(WIRE_VERSION) {
            true => Ok(serde_json::from_str(json)?),
            false => Err(StartError::UnsupportedVersion(protocol_version)),
        }
    }
}

/// Why a viewer cannot start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "the origin has protocol version {0}, and this copy of the player has version {WIRE_VERSION}; \
         load the player of the origins' release"
    )]
    UnsupportedVersion(u32),
    #[error("stream.json is invalid: {0}")]
    InvalidManifest(#[from] serde_json::Error),
    #[error(transparent)]
    InvalidToken(#[from] ParseTokenError),
}

pub struct Driver<H> {
    pub peer: Peer<StandardSuite>,
    pub connections: ConnectionTable<H>,
    pub selector: SharingSelector,
    pub cpu_limiter: CpuLimiter,
    directory: OriginDirectory,
    http: HttpClient,
    http_answered_at: Instant,
    /// The selector's results that the peer runs with.
    limits: ViewerLimits,
    buffer: Vec<u8>,
}

impl<H: Host> Driver<H> {
    pub fn new(host: H, options: &StartOptions, now: Instant) -> Result<Self, StartError> {
        let manifest = &options.listener.manifest;
        let directory = OriginDirectory::new(now, &options.listener, &options.origin_urls);
        let selector = SharingSelector::new(options.preferences);
        let config = PeerConfig {
            role: Role::Viewer,
            descriptor: directory.build_descriptor(),
            secret_key: SecretKey(options.secret_key),
            token: options.token.as_deref().map(str::parse).transpose()?,
            limits: selector.get_limits(),
            mechanisms: Mechanisms::default(),
        };
        let mut driver = Self {
            peer: Peer::new(config, options.seed, now),
            connections: ConnectionTable::new(host, options.rtp, options.ufrag_seed),
            limits: selector.get_limits(),
            selector,
            cpu_limiter: CpuLimiter::new(now),
            directory,
            http: HttpClient::new(manifest.token_key.is_some(), true, options.ufrag_seed[0]),
            http_answered_at: Instant::ZERO,
            buffer: Vec::new(),
        };
        let transport = TransportProperties {
            timestamp_precision: TIMESTAMP_PRECISION,
            ..TransportProperties::WEBRTC
        };
        driver.peer.set_transports(&[transport]);
        driver.apply_directory(now);
        Ok(driver)
    }

    pub fn add_manifest(&mut self, now: Instant, manifest: &StreamManifest) {
        self.directory.add_manifest(manifest);
        self.apply_directory(now);
    }

    /// Replaces the listeners that the page names.
    pub fn set_page_urls(&mut self, now: Instant, urls: Vec<String>) {
        self.directory.set_page_urls(urls);
        self.apply_directory(now);
    }

    /// Returns the listeners whose manifest is needed: all, or one while HTTP works.
    pub fn poll_due_listeners(&mut self, now: Instant) -> Vec<String> {
        let is_http_working = self.is_http_working(now);
        if self.peer.is_drained() || !self.directory.poll_refresh(now, is_http_working) {
            return Vec::new();
        }
        let urls = self.http.iter_listener_urls();
        urls.take(if is_http_working { 1 } else { usize::MAX }).cloned().collect()
    }

    pub fn poll_request(&mut self, now: Instant) -> Option<ClientCommand> {
        self.http.poll_command(now, &mut self.peer)
    }

    pub fn handle_response(&mut self, now: Instant, id: u32, response: Option<ClientResponse<'_>>) {
        if self.http.handle_response(now, &mut self.peer, id, response) {
            self.http_answered_at = now;
        }
    }

    pub fn get_status(&self, now: Instant) -> Status {
        let mut status = self.peer.get_status(now);
        self.http.complete_status(&mut status);
        status
    }

    pub fn is_http_working(&self, now: Instant) -> bool {
        now - self.http_answered_at < HTTP_SILENCE_TIMEOUT
    }

    /// Handles the local description of `id`, which is reported again with each new candidate.
    pub fn handle_offer(&mut self, now: Instant, id: ConnectionId, sdp: &str) {
        let Some(mut ticket) = parse_offer(sdp) else { return };
        for (local_port, address) in iter_mapped_addresses(sdp) {
            self.selector.record_stun_answer();
            let socket_id = u64::from(id) << u16::BITS | u64::from(local_port);
            self.connections.nat_test.record_mapped_address(now, socket_id, address);
        }
        ticket.candidates.retain(|address| self.peer.is_address_allowed(*address));
        ticket.candidates = select_addresses(&ticket.candidates, Ticket::MAX_CANDIDATE_COUNT / 2);
        self.connections.handle_local_ticket(now, id, ticket);
    }

    pub fn handle_open(&mut self, now: Instant, id: ConnectionId) {
        self.handle_arrival(now, id);
    }

    /// Handles one message or RTP payload.
    pub fn handle_payload(
        &mut self,
        now: Instant,
        id: ConnectionId,
        carrier: Carrier,
        payload: &mut [u8],
    ) {
        if let Some(offset) = self.connections.handle_payload(id, carrier, payload) {
            self.handle_datagram(now, id, &mut payload[offset..]);
        }
    }

    pub fn handle_datagram(&mut self, now: Instant, id: ConnectionId, datagram: &mut [u8]) {
        let Some(source) = self.handle_arrival(now, id) else { return };
        // A session that is bound to its connection adds no header and no tag to a block.
        if datagram.len() > MAX_BLOCK_BYTES {
            self.selector.record_block(now);
        }
        if self.is_origin(source) {
            self.directory.record_datagram();
        }
        self.peer.handle_datagram(now, source, datagram);
        if let Some(update) = self.peer.poll_update() {
            self.directory.apply_update(update.get_content());
            self.apply_directory(now);
        }
        while let Some(signal) = self.peer.poll_signal() {
            let is_viewer = !self.is_origin(signal.source);
            let ticket = Ticket::decode(&signal.payload).filter(|_| is_viewer);
            let Some(mut ticket) = ticket else { continue };
            if ticket.is_ice_lite && ticket.candidates.is_empty() {
                ticket.candidates.push(signal.source.get_address());
            }
            ticket.candidates.retain(|address| self.peer.is_address_allowed(*address));
            self.connections.handle_remote_ticket(now, signal.source, ticket);
            self.report_connection(signal.source);
        }
    }

    pub fn handle_close(&mut self, now: Instant, id: ConnectionId) {
        let locator = self.connections.handle_close(now, id);
        self.end_sessions(now, locator.as_slice());
    }

    /// Runs the timers that are due, and passes the transports' state to the peer.
    pub fn handle_timeout(&mut self, now: Instant) {
        self.selector.handle_timeout(now);
        self.apply_selection(now);
        let is_active = !self.peer.is_drained();
        let mut addresses = self.directory.list_stun_addresses();
        if !(is_active && self.selector.needs_stun()) {
            addresses.clear();
        }
        self.connections.set_stun_addresses(addresses);
        self.peer.set_reachability(self.connections.nat_test.get_reachability());
        let mut closed = self.connections.handle_timeout(now);
        while let Some(obsolete) = self.peer.poll_obsolete_connection() {
            closed.extend(self.connections.close_connections(|locator, _| locator == obsolete));
        }
        self.end_sessions(now, &closed);
        for (locator, buffered_bytes) in self.connections.poll_buffered_bytes() {
            self.peer.set_buffered_bytes(locator, buffered_bytes);
        }
        if self.peer.poll_timeout() <= now {
            self.peer.handle_timeout(now);
        }
        self.send_signals(now);
    }

    /// Sends the peer's next datagram, and returns whether it had one.
    pub fn send_datagram(&mut self, now: Instant) -> bool {
        self.buffer.clear();
        let Some(transmit) = self.peer.poll_transmit(now, &mut self.buffer) else { return false };
        self.cpu_limiter.record_sent_bytes(transmit.wire_bytes);
        self.dial_locator(now, transmit.destination);
        self.connections.send_datagram(now, transmit.destination, &self.buffer);
        self.report_connection(transmit.destination);
        true
    }

    /// Records that `id` is open or has delivered a datagram, and returns its locator.
    fn handle_arrival(&mut self, now: Instant, id: ConnectionId) -> Option<Locator> {
        let locator = self.connections.handle_arrival(now, id)?;
        self.report_connection(locator);
        if self.is_origin(locator) {
            self.selector.record_answer();
            self.directory.record_arrival(locator.get_address());
        }
        Some(locator)
    }

    /// Tells the peer of any change in the connection to `locator`. Call it before the peer handles or
    /// sends another datagram.
    fn report_connection(&mut self, locator: Locator) {
        let Some(connection) = self.connections.get_connection_mut(locator) else {
            return self.peer.set_connection_properties(locator, None);
        };
        let properties = connection.get_properties();
        match connection.reported_properties.replace(properties) {
            Some(reported) if reported == properties => return,
            Some(_) => {}
            None => self.peer.set_connection_properties(locator, None),
        }
        self.peer.set_connection_properties(locator, properties);
    }

    fn is_origin(&self, locator: Locator) -> bool {
        self.directory.find_origin(locator.get_address()).is_some()
    }

    fn dial_locator(&mut self, now: Instant, locator: Locator) {
        if self.connections.needs_dial(now, locator) {
            let route = self.directory.find_route(locator);
            if matches!(route, Route::Origin(_)) {
                self.selector.record_dial(now);
                self.directory.record_dial(now);
            }
            let is_relay = self.peer.iter_relay_locators().any(|relay| relay == locator);
            let route = if is_relay { self.directory.get_relay_route() } else { route };
            self.connections.dial_locator(now, locator, route);
            self.send_signals(now);
        }
    }

    fn send_signals(&mut self, now: Instant) {
        for (destination, ticket) in self.connections.poll_signals(now) {
            // Without an introducer, the signal counts as lost, and the connection times out.
            let _ = self.peer.send_signal(now, destination, &ticket.encode());
        }
    }

    fn end_sessions(&mut self, now: Instant, closed: &[Locator]) {
        for &locator in closed {
            self.report_connection(locator);
            self.peer.set_buffered_bytes(locator, 0);
            self.peer.remove_sessions(now, |own| own == locator);
        }
    }

    fn apply_selection(&mut self, now: Instant) {
        let max_upload = self.cpu_limiter.get_max_upload();
        let limits = ViewerLimits { max_upload, ..self.selector.get_limits() };
        if std::mem::replace(&mut self.limits, limits) != limits {
            self.peer.set_limits(now, limits);
            // An open connection would go on sending ICE checks.
            if limits.is_servers_only {
                let origins = self.peer.get_origins();
                let closed = self.connections.close_connections(|locator, own| {
                    !own.is_to_origin
                        || origins
                            .iter()
                            .all(|origin| origin.locator.get_address() != locator.get_address())
                });
                self.end_sessions(now, &closed);
            }
        }
    }

    fn apply_directory(&mut self, now: Instant) {
        self.peer.restore_update(now, self.directory.get_update_number(), None);
        self.peer.set_origins(now, self.directory.build_descriptor().origins);
        let listener_urls = self.directory.iter_listener_urls();
        self.http.set_base_urls(&mut self.peer, HttpSource::Origin, listener_urls);
        self.http.set_base_urls(&mut self.peer, HttpSource::Cdn, self.directory.get_cdn_urls());
    }
}
