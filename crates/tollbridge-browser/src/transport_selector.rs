//! The choice between WebRTC and the WebSocket.

use serde::{Deserialize, Serialize};
use tollbridge_proto::transport::{TransportId, TransportProperties};
use tollbridge_proto::{Duration, Instant, LAYER_COUNT, ViewerLimits};

use crate::mtu_prober::MtuProber;

/// UDP counts as blocked if nothing has ever arrived over it this long after the first dial.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(800);
/// The same after UDP has worked. Sessions survive a shorter outage, and a fallback would end them.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// The interval between tests of UDP while the WebSocket delivers.
const TEST_INTERVAL: Duration = Duration::from_secs(15);
/// A WebSocket that is silent for this long does not deliver, so UDP is tested without a pause.
const MAX_WEBSOCKET_SILENCE: Duration = Duration::from_secs(3);

/// What the user and the browser allow.
#[derive(Debug, Clone, Copy, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Preferences {
    /// Without it, the viewer talks only to the operator's servers.
    pub is_sharing_enabled: bool,
    pub is_metered: bool,
    /// The viewer stops relaying once it has sent this many bytes since its start.
    pub upload_quota_bytes: Option<u64>,
    pub max_layer_count: Option<usize>,
}

/// Whether the viewer relays, or why it does not.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Sharing {
    On,
    Off,
    Metered,
    Unavailable,
}

#[derive(Debug)]
pub struct TransportSelector {
    pub mtu_prober: MtuProber,
    preferences: Preferences,
    has_udp_worked: bool,
    is_udp_blocked: bool,
    /// The first dial of an origin over WebRTC since an origin has answered over it.
    unanswered_since: Option<Instant>,
    /// The newest verified chunk, and when it arrived.
    newest_chunk: (Option<u32>, Instant),
    tested_at: Instant,
    websocket_received_at: Option<Instant>,
}

impl TransportSelector {
    pub fn new(preferences: Preferences) -> Self {
        Self {
            mtu_prober: MtuProber::default(),
            preferences,
            has_udp_worked: false,
            is_udp_blocked: false,
            unanswered_since: None,
            newest_chunk: (None, Instant::ZERO),
            tested_at: Instant::ZERO,
            websocket_received_at: None,
        }
    }

    pub fn set_preferences(&mut self, preferences: Preferences) {
        self.preferences = preferences;
    }

    pub fn get_sharing(&self) -> Sharing {
        match self.preferences {
            Preferences { is_sharing_enabled: false, .. } => Sharing::Off,
            _ if self.needs_websocket() => Sharing::Unavailable,
            Preferences { is_metered: true, .. } => Sharing::Metered,
            _ => Sharing::On,
        }
    }

    pub fn get_limits(&self) -> ViewerLimits {
        let sharing = self.get_sharing();
        let max_layer_count = self.preferences.max_layer_count.unwrap_or(LAYER_COUNT);
        ViewerLimits {
            relay: sharing == Sharing::On,
            is_servers_only: sharing == Sharing::Off,
            upload_quota_bytes: self.preferences.upload_quota_bytes,
            max_layer_count: max_layer_count.clamp(1, LAYER_COUNT),
            ..ViewerLimits::default()
        }
    }

    pub fn get_transport(&self) -> TransportProperties {
        match self.needs_websocket() {
            true => TransportProperties::WEBSOCKET,
            false => TransportProperties::WEBRTC,
        }
    }

    pub fn needs_websocket(&self) -> bool {
        self.is_udp_blocked || self.mtu_prober.is_path_too_small()
    }

    /// Returns whether to send STUN requests: for the tickets to viewers, and as the first UDP test.
    pub fn needs_stun(&self) -> bool {
        !self.needs_websocket() && (self.preferences.is_sharing_enabled || !self.has_udp_worked)
    }

    /// Records that a WebRTC connection to an origin is being opened.
    pub fn record_dial(&mut self, now: Instant) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Records an answer to STUN, which takes one round trip where a connection takes five.
    pub fn record_stun_answer(&mut self) {
        self.has_udp_worked = true;
    }

    /// Records the number of the newest verified chunk. While other viewers deliver new ones, a page
    /// stays on WebRTC without an origin.
    pub fn record_newest_chunk(&mut self, now: Instant, chunk: Option<u32>) {
        if chunk != self.newest_chunk.0 {
            self.newest_chunk = (chunk, now);
        }
    }

    /// Records that a connection of `transport` to an origin has opened or delivered a datagram.
    pub fn record_arrival(&mut self, now: Instant, transport: TransportId) {
        match transport {
            TransportId::WEBSOCKET => self.websocket_received_at = Some(now),
            _ => {
                (self.has_udp_worked, self.is_udp_blocked) = (true, false);
                self.unanswered_since = None;
            }
        }
    }

    /// Applies the timeouts, and returns whether to test UDP with a connection to an origin.
    pub fn poll_udp_test(&mut self, now: Instant) -> bool {
        let timeout = if self.has_udp_worked { ANSWER_TIMEOUT } else { FIRST_ANSWER_TIMEOUT };
        self.is_udp_blocked |= (self.unanswered_since)
            .is_some_and(|since| now - since.max(self.newest_chunk.1) >= timeout);
        let is_delivering =
            self.websocket_received_at.is_some_and(|time| now - time < MAX_WEBSOCKET_SILENCE);
        let is_due =
            self.needs_websocket() && (!is_delivering || now - self.tested_at >= TEST_INTERVAL);
        if is_due {
            self.tested_at = now;
        }
        is_due
    }
}
