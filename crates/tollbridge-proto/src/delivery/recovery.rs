//! The state of a viewer's base layer, and what the viewer gives up while it lacks that layer.

use super::receive_window::MIN_WINDOW_BYTES;
use crate::parameters::{BASE_LATE_TIMEOUT, BASE_MISS_TIMEOUT, BASE_SILENCE_TIMEOUT};
use crate::{Bitrate, CHUNK_DURATION, Duration, Instant};

/// The share of its rate at which the base layer is requested while no answer arrives. More would
/// refill a collapsed downlink with segments out of order.
const RETRY_RATE_SHARE: f64 = 0.3;
/// The share of a collapsed downlink's longest queue that base requests fill under varying delay.
const PIPELINE_QUEUE_SHARE: f64 = 0.4;
/// The time for which plateaus of delay are expected after a collapse has hidden them.
const PLATEAU_HISTORY_DURATION: Duration = Duration::from_secs(60);

/// How long the base layer has been missing. Each state implies the measures of those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecoveryState {
    /// Segments arrive.
    Flowing,
    /// One segment is missing. Behind a closed window, pushes stop and the viewer pulls.
    Missed,
    /// The viewer checks that its origin answers and has the feed.
    Late,
    /// The viewer bids for and requests nothing else.
    Silent,
    /// The gap has exceeded the horizon.
    Stopped,
    /// No segment has arrived yet.
    Joining,
}

/// The base layer at one moment.
#[derive(Debug, Clone, Copy)]
pub struct BaseLayer {
    pub state: RecoveryState,
    /// The time since the last segment, or the maximum before the first.
    pub age: Duration,
}

impl BaseLayer {
    pub fn new(age: Duration, horizon: Duration) -> Self {
        let state = match age {
            Duration::MAX => RecoveryState::Joining,
            _ if age >= horizon => RecoveryState::Stopped,
            _ if age > BASE_SILENCE_TIMEOUT => RecoveryState::Silent,
            _ if age > BASE_LATE_TIMEOUT => RecoveryState::Late,
            _ if age >= BASE_MISS_TIMEOUT => RecoveryState::Missed,
            _ => RecoveryState::Flowing,
        };
        Self { state, age }
    }

    pub fn is_silent(self) -> bool {
        self.state >= RecoveryState::Silent
    }

    /// Returns whether segments have arrived before, and one is missing.
    pub fn is_interrupted(self) -> bool {
        (RecoveryState::Missed..RecoveryState::Joining).contains(&self.state)
    }

    /// Returns whether a segment is missing, and the next may still arrive within the horizon.
    pub fn is_recovering(self) -> bool {
        (RecoveryState::Missed..RecoveryState::Stopped).contains(&self.state)
    }

    /// Returns the bytes of this layer that may be requested and unanswered while nobody pushes it.
    ///
    /// The limit grows with the gap and with `answer_lag`. A full queue drops answers, and shows
    /// that only when it has drained, so further requests must not wait for the earlier ones.
    pub fn compute_window_bytes(
        self,
        rate: Bitrate,
        answer_lag: Duration,
        is_window_closed: bool,
    ) -> u64 {
        let gap = if self.is_recovering() { self.age - BASE_MISS_TIMEOUT } else { Duration::ZERO };
        let min_bytes = if is_window_closed { 0 } else { MIN_WINDOW_BYTES };
        min_bytes + rate.scale_by(RETRY_RATE_SHARE).get_transfer_bytes(gap.max(answer_lag))
    }

    /// Returns whether the failure that has stopped the base layer may also have hit a neighbour
    /// that has been silent for `silence`.
    pub fn is_neighbour_suspect(self, silence: Duration) -> bool {
        self.is_silent() && silence >= self.get_suspect_silence()
    }

    /// Returns the time since the first missing segment was due.
    pub fn get_suspect_silence(self) -> Duration {
        self.age - CHUNK_DURATION
    }
}

/// Tells a shortage of uplink, or a collapse of the viewer's own downlink, from a passing failure.
#[derive(Debug, Default)]
pub struct Recovery {
    base_parent_lost_at: Option<Instant>,
    is_refused: bool,
    /// When the viewer last found no base parent, while its origin advertised no uplink for it.
    shortage_at: Option<Instant>,
    /// Whether the viewer has lacked capacity and has had no picture since it joined.
    is_awaiting_capacity: bool,
    is_base_only: bool,
    plateaus_expire_at: Instant,
    /// The longest queue of the current collapse, if plateaus of delay have preceded it.
    max_queue_delay: Duration,
}

impl Recovery {
    /// Returns whether the viewer has had neither a base parent nor a picture for a whole horizon.
    pub fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Returns whether the downlink has room for the base layer, and none for neighbours' control
    /// traffic.
    pub fn is_base_only(&self) -> bool {
        self.is_base_only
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
    pub fn is_unserved(&self, now: Instant, base: BaseLayer, horizon: Duration) -> bool {
        base.state == RecoveryState::Stopped
            || self.is_awaiting_capacity
            || self.get_orphan_duration(now) > horizon / 2
    }

    /// Returns whether a shortage has been recorded within `horizon`.
    pub fn has_shortage(&self, now: Instant, horizon: Duration) -> bool {
        self.shortage_at.is_some_and(|shortage_at| now - shortage_at < horizon)
    }

    /// Records that the viewer finds no base parent, and that its origin has no uplink for it.
    pub fn record_shortage(&mut self, now: Instant) {
        self.shortage_at = Some(now);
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
        self.is_refused = !has_picture && self.get_orphan_duration(now) > horizon;
    }

    /// Records whether the viewer lacks capacity before its first picture. That state lasts while
    /// requests deliver single segments.
    pub fn set_awaiting_capacity(&mut self, is_awaiting_capacity: bool) {
        self.is_awaiting_capacity = is_awaiting_capacity;
    }

    /// Records whether the downlink's estimate `is_slow`, and returns whether the downlink has just
    /// collapsed. One slow parent lowers the estimate too, so a queue must confirm it.
    pub fn record_downlink(&mut self, is_slow: bool, has_queue: bool) -> bool {
        let was_base_only = self.is_base_only;
        self.is_base_only = is_slow && (was_base_only || has_queue);
        self.is_base_only && !was_base_only
    }

    /// Records the downlink's `queue_delay`, and whether plateaus of delay recur.
    pub fn record_delay(&mut self, now: Instant, queue_delay: Duration, has_plateaus: bool) {
        if has_plateaus {
            self.plateaus_expire_at = now + PLATEAU_HISTORY_DURATION;
        }
        let is_needed = self.is_base_only && now < self.plateaus_expire_at;
        self.max_queue_delay =
            if is_needed { self.max_queue_delay.max(queue_delay) } else { Duration::ZERO };
    }

    /// Returns the duration of the base layer that a collapsed downlink may have on request. The link
    /// cannot make up for a plateau in which it idles, and its queue has proved to hold that much.
    pub fn get_pipeline_duration(&self) -> Duration {
        self.max_queue_delay.scale_by(PIPELINE_QUEUE_SHARE)
    }

    /// Forgets the base parent, when the viewer drops all of its subscriptions.
    pub fn reset_parent_state(&mut self) {
        (self.base_parent_lost_at, self.is_refused) = (None, false);
    }

    fn get_orphan_duration(&self, now: Instant) -> Duration {
        self.base_parent_lost_at.map_or(Duration::ZERO, |lost_at| now - lost_at)
    }
}
