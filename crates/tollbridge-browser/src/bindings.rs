//! The interface to `web/peer/worker.js`.

use std::net::SocketAddr;

use serde::Serialize;
use tollbridge_media::chunk_line::{PayloadEncoding, format_played_line, format_skip_line};
use tollbridge_proto::http::MAX_BODY_BYTES;
use tollbridge_proto::http_client::{ClientCommand, ClientResponse};
use tollbridge_proto::transport::{Carrier, Reachability};
use tollbridge_proto::{Bitrate, Duration, Event, Instant, SkipReason, Status};
use wasm_bindgen::prelude::*;

use crate::connection_table::ConnectionCounts;
use crate::driver::{Driver, StartOptions};
use crate::host::{ConnectionId, Host};
use crate::media_output::MediaOutput;
use crate::preroll::Preroll;
use crate::rtp::AudioDirection;
use crate::sharing_selector::Sharing;

/// The least interval between two timeouts. Browsers impose it on nested timers anyway.
const TIMER_TICK: Duration = Duration::from_millis(4);

#[wasm_bindgen]
extern "C" {
    /// The object `host` of `worker.js`.
    #[derive(Clone)]
    pub type WorkerHost;

    #[wasm_bindgen(method, js_name = createPeerConnection)]
    fn create_peer_connection(
        this: &WorkerHost,
        id: u32,
        stun_urls: Vec<String>,
        audio_direction: Option<&str>,
    );
    #[wasm_bindgen(method, js_name = setAnswer)]
    fn set_answer(this: &WorkerHost, id: u32, sdp: &str);
    #[wasm_bindgen(method, js_name = addCandidates)]
    fn add_candidates(this: &WorkerHost, id: u32, candidates: Vec<String>);
    #[wasm_bindgen(method, js_name = closeConnection)]
    fn close_connection(this: &WorkerHost, id: u32);
    #[wasm_bindgen(method, catch, js_name = sendMessage)]
    fn send_message(this: &WorkerHost, id: u32, payload: &[u8]) -> Result<(), JsValue>;
    #[wasm_bindgen(method, js_name = sendRtp)]
    fn send_rtp(this: &WorkerHost, id: u32, payload: &[u8]);
    #[wasm_bindgen(method, js_name = getBufferedBytes)]
    fn get_buffered_bytes(this: &WorkerHost, id: u32) -> usize;
    #[wasm_bindgen(method, js_name = requestListener)]
    fn request_listener(this: &WorkerHost, url: &str);
    #[wasm_bindgen(method, js_name = sendRequest)]
    fn send_request(
        this: &WorkerHost,
        id: u32,
        url: &str,
        authorization: Option<String>,
        max_bytes: usize,
    );
    #[wasm_bindgen(method, js_name = abortRequest)]
    fn abort_request(this: &WorkerHost, id: u32);
    #[wasm_bindgen(method, js_name = writeMedia)]
    fn write_media(this: &WorkerHost, bytes: Vec<u8>);
    #[wasm_bindgen(method, js_name = endMedia)]
    fn end_media(this: &WorkerHost, is_video: bool);
    #[wasm_bindgen(method, js_name = reportChunk)]
    fn report_chunk(this: &WorkerHost, line: &str);

    #[wasm_bindgen(js_namespace = performance, js_name = now)]
    fn read_clock_ms() -> f64;
    #[wasm_bindgen(js_namespace = Date, js_name = now)]
    fn read_unix_time_ms() -> f64;
}

impl Host for WorkerHost {
    fn create_peer_connection(
        &self,
        id: ConnectionId,
        stun_addresses: &[SocketAddr],
        audio: Option<AudioDirection>,
    ) {
        let urls = stun_addresses.iter().map(|address| format!("stun:{address}"));
        self.create_peer_connection(id, urls.collect(), audio.map(|own| own.get_sdp_names().0));
    }

    fn set_answer(&self, id: ConnectionId, sdp: &str) {
        self.set_answer(id, sdp);
    }

    fn add_candidates(&self, id: ConnectionId, candidates: Vec<String>) {
        self.add_candidates(id, candidates);
    }

    fn close_connection(&self, id: ConnectionId) {
        self.close_connection(id);
    }

    fn send_payload(&self, id: ConnectionId, carrier: Carrier, payload: &[u8]) {
        match carrier {
            // A channel throws while it closes or when its buffer is full, and the payload is lost.
            Carrier::Channel => _ = self.send_message(id, payload),
            Carrier::Rtp => self.send_rtp(id, payload),
        }
    }

    fn get_buffered_bytes(&self, id: ConnectionId) -> usize {
        self.get_buffered_bytes(id)
    }
}

fn read_clock() -> Instant {
    Instant::from_micros((read_clock_ms() * 1e3) as u64) + CLOCK_OFFSET
}

/// The peer takes [`Instant::ZERO`] for the distant past, and a Worker's clock starts at 0.
const CLOCK_OFFSET: Duration = Duration::from_secs(3_600);

/// A native viewer's `GET /status`, with the state of the transports.
#[derive(Serialize)]
struct StatusBody {
    playout_delay_ms: u32,
    ingest_delay_ms: Option<u16>,
    skip_reason: Option<SkipReason>,
    sharing: Sharing,
    transport: &'static str,
    connections: ConnectionCounts,
    cpu_upload_limit_kbps: Option<u64>,
    nat: &'static str,
    #[serde(flatten)]
    status: Status,
}

/// One viewer. After each call, arm a timer for [`poll_timeout`](Self::poll_timeout).
#[wasm_bindgen]
pub struct BrowserViewer {
    host: WorkerHost,
    driver: Driver<WorkerHost>,
    media: MediaOutput,
    preroll: Preroll,
    playout_delay_ms: u32,
    reports_chunks: bool,
    skip_reason: Option<SkipReason>,
    has_ended: bool,
    /// Whether an event has been handled since the last timeout.
    has_input: bool,
    woke_at: Instant,
}

#[wasm_bindgen]
impl BrowserViewer {
    /// Creates a viewer from the JSON of the page's start message.
    #[wasm_bindgen(constructor)]
    pub fn new(host: WorkerHost, protocol_version: u32, options: &str) -> Result<Self, JsError> {
        let options = StartOptions::parse(protocol_version, options)?;
        let playout_delay_ms = options.listener.manifest.playout_delay_ms;
        Ok(Self {
            driver: Driver::new(host.clone(), &options, read_clock())?,
            host,
            media: MediaOutput::default(),
            preroll: Preroll::new(Duration::from_millis(playout_delay_ms.into())),
            playout_delay_ms,
            reports_chunks: options.reports_chunks,
            skip_reason: None,
            has_ended: false,
            has_input: true,
            woke_at: Instant::ZERO,
        })
    }

    /// Handles the JSON of a manifest that the host was asked for.
    #[wasm_bindgen(js_name = addManifest)]
    pub fn add_manifest(&mut self, manifest: &str) -> Result<(), JsError> {
        self.driver.add_manifest(read_clock(), &serde_json::from_str(manifest)?);
        Ok(())
    }

    /// Replaces the listeners that the page names.
    #[wasm_bindgen(js_name = setOriginUrls)]
    pub fn set_origin_urls(&mut self, urls: Vec<String>) {
        self.driver.set_page_urls(read_clock(), urls);
    }

    /// Replaces the viewer token.
    #[wasm_bindgen(js_name = setToken)]
    pub fn set_token(&mut self, token: &str) -> Result<(), JsError> {
        self.has_input = true;
        self.driver.peer.set_token(read_clock(), token.parse()?);
        Ok(())
    }

    /// Handles the response to the request `id`. A `status` of 0 stands for a failed connection.
    #[wasm_bindgen(js_name = handleResponse)]
    pub fn handle_response(&mut self, id: u32, status: u16, body: &[u8]) {
        self.has_input = true;
        let response = (status != 0).then_some(ClientResponse { status, body });
        self.driver.handle_response(read_clock(), id, response);
    }

    /// Replaces the preferences with those in the JSON text `preferences`.
    #[wasm_bindgen(js_name = setPreferences)]
    pub fn set_preferences(&mut self, preferences: &str) -> Result<(), JsError> {
        self.driver.selector.set_preferences(serde_json::from_str(preferences)?);
        self.handle_timeout();
        Ok(())
    }

    /// Handles the local description of the WebRTC connection `id`.
    #[wasm_bindgen(js_name = handleOffer)]
    pub fn handle_offer(&mut self, id: u32, sdp: &str) {
        self.has_input = true;
        self.driver.handle_offer(read_clock(), id, sdp);
    }

    /// Handles the first candidate pair of the WebRTC connection `id`.
    #[wasm_bindgen(js_name = handleCandidatePair)]
    pub fn handle_candidate_pair(&mut self, id: u32) {
        self.has_input = true;
        self.driver.connections.handle_candidate_pair(id);
    }

    /// Handles the opening of the connection `id`.
    #[wasm_bindgen(js_name = handleOpen)]
    pub fn handle_open(&mut self, id: u32) {
        self.has_input = true;
        self.driver.handle_open(read_clock(), id);
    }

    /// Handles the end or the failure of the connection `id`.
    #[wasm_bindgen(js_name = handleClose)]
    pub fn handle_close(&mut self, id: u32) {
        self.has_input = true;
        self.driver.handle_close(read_clock(), id);
    }

    /// Handles one message or RTP payload of the connection `id`.
    #[wasm_bindgen(js_name = handlePayload)]
    pub fn handle_payload(&mut self, id: u32, is_rtp: bool, mut payload: Vec<u8>) {
        self.has_input = true;
        let carrier = if is_rtp { Carrier::Rtp } else { Carrier::Channel };
        self.driver.handle_payload(read_clock(), id, carrier, &mut payload);
    }

    /// Returns when the next timeout is due, on the clock of `performance.now()`.
    #[wasm_bindgen(js_name = pollTimeout)]
    pub fn poll_timeout(&self) -> f64 {
        let due_at = match self.has_input {
            true => Instant::ZERO,
            false => self.driver.peer.poll_timeout().min(self.preroll.poll_timeout()),
        };
        (due_at.max(self.woke_at + TIMER_TICK) - CLOCK_OFFSET).as_micros() as f64 / 1e3
    }

    /// Runs the timers, sends what the pacer allows, and reports the chunks that are due.
    #[wasm_bindgen(js_name = handleTimeout)]
    pub fn handle_timeout(&mut self) {
        (self.woke_at, self.has_input) = (read_clock(), false);
        let unix_time = Duration::from_millis(read_unix_time_ms() as u64);
        self.driver.peer.set_unix_time(self.woke_at, unix_time);
        self.driver.handle_timeout(self.woke_at);
        for url in self.driver.poll_due_listeners(self.woke_at) {
            self.host.request_listener(&url);
        }
        while let Some(command) = self.driver.poll_request(self.woke_at) {
            match command {
                ClientCommand::Send { id, url, authorization } => {
                    self.host.send_request(id, &url, authorization, MAX_BODY_BYTES)
                }
                ClientCommand::Abort { id } => self.host.abort_request(id),
            }
        }
        while self.driver.send_datagram(read_clock()) {}
        while let Some(event) = self.driver.peer.poll_event() {
            self.report_event(event);
        }
        // One write lets the player seek to the live position before it shows a picture.
        let segments = self.preroll.poll_segments(self.woke_at, &self.driver.peer);
        if !segments.is_empty() {
            let bytes = segments.iter().flat_map(|segment| {
                self.media.push_chunk(segment.get_chunk(), std::slice::from_ref(segment), 1)
            });
            let bytes = bytes.collect();
            self.write_media(bytes);
        }
        self.driver.cpu_limiter.record_timeout(self.woke_at, read_clock());
    }

    /// Starts a new WebM stream at the latest keyframe.
    #[wasm_bindgen(js_name = openMedia)]
    pub fn open_media(&mut self) {
        let bytes = self.media.open_stream();
        self.write_media(bytes);
    }

    /// Stops the WebM stream.
    #[wasm_bindgen(js_name = closeMedia)]
    pub fn close_media(&mut self) {
        self.media.close_stream();
    }

    /// Returns the status as JSON.
    #[wasm_bindgen(js_name = getStatus)]
    pub fn get_status(&self) -> Result<String, JsError> {
        let (now, connections) = (read_clock(), self.driver.connections.count_connections());
        let status = self.driver.get_status(now);
        let has_overlay = connections.open > 0
            && !(status.stripes.is_empty()
                && status.played_layer_count > 0
                && self.driver.is_http_working(now));
        Ok(serde_json::to_string(&StatusBody {
            playout_delay_ms: self.playout_delay_ms,
            ingest_delay_ms: self.media.get_ingest_delay_ms(),
            skip_reason: self.skip_reason,
            sharing: self.driver.selector.get_sharing(),
            transport: if has_overlay { "webrtc" } else { "http" },
            connections,
            cpu_upload_limit_kbps: self.driver.cpu_limiter.get_max_upload().map(Bitrate::as_kbps),
            nat: match self.driver.connections.nat_test.get_reachability() {
                Reachability::Open => "open",
                Reachability::Cone => "cone",
                Reachability::Symmetric => "symmetric",
            },
            status,
        })?)
    }
}

impl BrowserViewer {
    fn report_event(&mut self, event: Event) {
        match event {
            Event::Played(played) => {
                self.skip_reason = None;
                if self.reports_chunks {
                    self.host.report_chunk(&format_played_line(&played, PayloadEncoding::Sha256));
                }
                let bytes =
                    self.media.push_chunk(played.chunk, &played.segments, played.layer_count);
                self.write_media(bytes);
            }
            Event::Skipped { chunk, reason } => {
                self.skip_reason = Some(reason);
                if self.reports_chunks {
                    self.host.report_chunk(&format_skip_line(chunk, reason));
                }
            }
            Event::Ended => {
                self.has_ended = true;
                self.driver.peer.start_drain(read_clock());
                self.write_media(Vec::new());
            }
        }
    }

    /// Passes `bytes` to the player, and ends the stream if nothing can follow.
    fn write_media(&mut self, bytes: Vec<u8>) {
        if !bytes.is_empty() {
            self.host.write_media(bytes);
        }
        let is_video = self.media.is_video() != Some(false);
        if (self.has_ended || !is_video) && self.media.close_stream() {
            self.host.end_media(is_video);
        }
    }
}
