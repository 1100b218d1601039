//! Detects long episodes of delay that leave the capacity unchanged.
//!
//! A fading radio stalls too, and its delay then drains or grows. In a *plateau*, the delay of a
//! stall lasts while the link delivers all that enters it, and then ends by itself.

use super::super::path::Arrival;
use super::episode::{HISTORY_DURATION, MAX_PUNCTUAL_DELAY};
use crate::{Duration, Instant};

/// The least stall that begins a plateau. On a slow link, one packet and its jitter cause a shorter
/// gap, and the peer's own queue drains so slowly that its delay seems constant.
const MIN_PLATEAU_STALL: Duration = Duration::from_millis(70);
/// The least time for which the delay of a plateau outlasts its stall.
const MIN_DURATION: Duration = Duration::from_millis(550);
/// Packets that stay late for this long show a standing queue.
const MAX_DURATION: Duration = Duration::from_secs(4);
/// The share of a stall's delay that every later packet of its plateau has.
const MIN_RETAINED_SHARE: f64 = 0.75;
/// The packets of one chunk raise the delay above a plateau for at most this long.
const MAX_RISE_DURATION: Duration = Duration::from_millis(250);

/// The current run of late packets, and the last plateau.
#[derive(Debug, Clone, Default)]
pub struct PlateauDetector {
    punctual_at: Instant,
    /// The end and the delay of the first stall since then.
    stall: Option<(Instant, Duration)>,
    /// When a packet last had that delay, unless the delay has fallen or has stayed above it.
    constant_at: Option<Instant>,
    is_plateau: bool,
    /// Whether the link has proved to be the bottleneck since the last punctual packet.
    is_overloaded: bool,
    expires_at: Instant,
}

impl PlateauDetector {
    /// Records a packet that arrived `gap` after the previous one. `preserves_gaps` says that the
    /// gaps between the late packets have passed through their delay.
    pub fn handle_arrival(
        &mut self,
        now: Instant,
        arrival: &Arrival,
        gap: Duration,
        preserves_gaps: bool,
    ) {
        let (excess, late_duration) =
            (arrival.delay - arrival.sender_delay, now - self.punctual_at);
        if excess < MAX_PUNCTUAL_DELAY {
            if self.is_plateau && late_duration <= MAX_DURATION {
                self.expires_at = now + HISTORY_DURATION;
            }
            *self = Self { punctual_at: now, expires_at: self.expires_at, ..Self::default() };
            return;
        }
        self.is_overloaded |= late_duration - gap > MAX_DURATION;
        if self.stall.is_none() && gap.min(excess) >= MIN_PLATEAU_STALL {
            (self.stall, self.constant_at) = (Some((now, gap.min(excess))), Some(now));
        }
        if let Some((started_at, stall_delay)) = self.stall {
            let has_fallen = arrival.delay < stall_delay.scale_by(MIN_RETAINED_SHARE);
            let is_constant = excess < stall_delay + MAX_PUNCTUAL_DELAY;
            self.constant_at = (self.constant_at)
                .filter(|&time| !has_fallen && now - time <= MAX_RISE_DURATION)
                .map(|time| if is_constant { now } else { time });
            self.is_plateau |=
                now - started_at >= MIN_DURATION && (preserves_gaps || self.constant_at.is_some());
        }
    }

    /// Makes the current delay count as a queue.
    pub fn handle_overload(&mut self) {
        self.is_overloaded = true;
    }

    /// Forgets all plateaus, since the link builds queues that leave no time to wait for their end.
    pub fn clear_history(&mut self) {
        (self.expires_at, self.punctual_at) = Default::default();
    }

    /// Returns whether a plateau has ended recently, so that delay alone shows no queue.
    pub fn is_expected(&self, now: Instant) -> bool {
        now < self.expires_at && !self.is_overloaded
    }
}
