//! Detects that no supplier has uplink for the viewer's base layer.

use crate::delivery::{BaseLayer, RecoveryState};
use crate::parameters::BASE_SILENCE_TIMEOUT;
use crate::{Duration, Instant};

/// Tells a shortage of uplink from a passing failure.
#[derive(Debug, Default)]
pub struct ShortageDetector {
    base_parent_lost_at: Option<Instant>,
    /// When the viewer last had no origin with the feed.
    outage_at: Option<Instant>,
    is_refused: bool,
    /// When the viewer last found no base parent, while its origin advertised no uplink for it.
    shortage_at: Option<Instant>,
    /// Whether the viewer has lacked capacity and has had no picture since it joined.
    is_awaiting_capacity: bool,
}

impl ShortageDetector {
    /// Returns whether the viewer has had neither a base parent nor a picture for a whole horizon
    /// with the feed.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Returns whether the base layer has had no working parent for longer than a change takes.
    pub fn lacks_base_parent(&self, now: Instant) -> bool {
        self.get_orphan_duration(now) > BASE_SILENCE_TIMEOUT
    }

    /// Returns whether no supplier grants or sends the base layer, for a recent lack of uplink.
    pub fn lacks_capacity(&self, now: Instant, base: BaseLayer, horizon: Duration) -> bool {
        self.is_unserved(now, base, horizon) && self.has_shortage(now, horizon)
    }

    /// Returns whether no supplier grants or sends the base layer.
    fn is_unserved(&self, now: Instant, base: BaseLayer, horizon: Duration) -> bool {
        base.state == RecoveryState::Stopped
            || self.is_awaiting_capacity
            || self.get_orphan_duration(now) > horizon / 2
    }

    /// Returns whether a shortage has been recorded within `horizon`.
    fn has_shortage(&self, now: Instant, horizon: Duration) -> bool {
        self.shortage_at.is_some_and(|shortage_at| now - shortage_at < horizon)
    }

    /// Records that the viewer finds no base parent, and that its origin has the feed and no uplink
    /// for it. That starts a shortage only if the viewer is unserved, and not if `is_origin_new`: an
    /// outage explains the skips of that time, and an origin that has just restarted refuses until it
    /// has measured its uplink.
    pub fn record_refusal(
        &mut self,
        now: Instant,
        base: BaseLayer,
        horizon: Duration,
        is_origin_new: bool,
    ) {
        if self.has_shortage(now, horizon)
            || (self.is_unserved(now, base, horizon) && !is_origin_new)
        {
            self.shortage_at = Some(now);
        }
    }

    /// Returns after what time to replace the primary origin, which may be full and know no relay
    /// while another origin has spare uplink.
    pub fn get_max_origin_duration(
        &self,
        now: Instant,
        base: BaseLayer,
        horizon: Duration,
    ) -> Option<Duration> {
        let duration = if self.is_refused { horizon } else { BASE_SILENCE_TIMEOUT };
        (base.is_silent() && self.lacks_base_parent(now)).then_some(duration)
    }

    pub fn record_base_parent(&mut self, now: Instant, has_working_parent: bool) {
        let lost_at = self.base_parent_lost_at.unwrap_or(now);
        self.base_parent_lost_at = (!has_working_parent).then_some(lost_at);
    }

    pub fn record_playout(&mut self, now: Instant, horizon: Duration, has_picture: bool) {
        let has_had_feed = self.outage_at.is_none_or(|outage_at| now - outage_at > horizon);
        self.is_refused = !has_picture && self.get_orphan_duration(now) > horizon && has_had_feed;
    }

    /// Records that no origin with the feed answers. That time shows no shortage of uplink.
    pub fn record_outage(&mut self, now: Instant) {
        self.outage_at = Some(now);
    }

    /// Records whether the viewer lacks capacity before its first picture. That state lasts while
    /// requests deliver single segments.
    pub fn set_awaiting_capacity(&mut self, is_awaiting_capacity: bool) {
        self.is_awaiting_capacity = is_awaiting_capacity;
    }

    /// Forgets the base parent, when the viewer drops all of its subscriptions.
    pub fn reset_parent_state(&mut self) {
        (self.base_parent_lost_at, self.is_refused) = (None, false);
    }

    fn get_orphan_duration(&self, now: Instant) -> Duration {
        self.base_parent_lost_at.map_or(Duration::ZERO, |lost_at| now - lost_at)
    }
}
