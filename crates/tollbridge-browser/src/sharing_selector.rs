//! Whether the page relays, by its preferences and by whether UDP works.

use serde::{Deserialize, Serialize};
use tollbridge_proto::{Duration, Instant, LAYER_COUNT, ViewerLimits};

/// UDP counts as blocked if nothing has ever arrived over it this long after the first dial.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(800);
/// The same after UDP has worked. Sessions survive a shorter outage.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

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
pub struct SharingSelector {
    preferences: Preferences,
    has_udp_worked: bool,
    is_udp_blocked: bool,
    /// The first dial of an origin since an origin has answered.
    unanswered_since: Option<Instant>,
    block_received_at: Instant,
}

impl SharingSelector {
    pub fn new(preferences: Preferences) -> Self {
        Self {
            preferences,
            has_udp_worked: false,
            is_udp_blocked: false,
            unanswered_since: None,
            block_received_at: Instant::ZERO,
        }
    }

    pub fn set_preferences(&mut self, preferences: Preferences) {
        self.preferences = preferences;
    }

    pub fn get_sharing(&self) -> Sharing {
        match self.preferences {
            Preferences { is_sharing_enabled: false, .. } => Sharing::Off,
            _ if self.is_udp_blocked => Sharing::Unavailable,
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

    /// Returns whether to send STUN requests: for the tickets to viewers, and as the first UDP test.
    pub fn needs_stun(&self) -> bool {
        !self.is_udp_blocked && (self.preferences.is_sharing_enabled || !self.has_udp_worked)
    }

    /// Records that a WebRTC connection to an origin is being opened.
    pub fn record_dial(&mut self, now: Instant) {
        self.unanswered_since.get_or_insert(now);
    }

    /// Records an answer to STUN, which takes one round trip where a connection takes five.
    pub fn record_stun_answer(&mut self) {
        self.has_udp_worked = true;
    }

    /// Records a datagram with a full block. While other viewers deliver those, a page relays without
    /// an origin.
    pub fn record_block(&mut self, now: Instant) {
        self.block_received_at = now;
    }

    /// Records that a connection to an origin has opened or delivered a datagram.
    pub fn record_answer(&mut self) {
        (self.has_udp_worked, self.is_udp_blocked) = (true, false);
        self.unanswered_since = None;
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        let timeout = if self.has_udp_worked { ANSWER_TIMEOUT } else { FIRST_ANSWER_TIMEOUT };
        self.is_udp_blocked = (self.unanswered_since)
            .is_some_and(|since| now - since.max(self.block_received_at) >= timeout);
    }
}
