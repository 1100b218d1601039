//! A viewer's knowledge of why it receives no chunks.

use crate::{Duration, Instant, Phase};

/// Without an answer or a chunk for this long, no origin is reachable. It covers the interval
/// between pings, the timeout of one origin and the handshake with the next.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);

/// Tells a broadcast that has not started from origins that do not answer.
#[derive(Debug)]
pub struct FeedMonitor {
    /// The start, or the last answer or chunk.
    contacted_at: Instant,
    /// Whether the last answer showed no live feed.
    is_feed_absent: bool,
    has_played: bool,
}

impl FeedMonitor {
    /// Creates the state of a viewer that starts at `now`.
    pub fn new(now: Instant) -> Self {
        Self { contacted_at: now, is_feed_absent: false, has_played: false }
    }

    /// Records an origin's answer.
    pub fn record_answer(&mut self, now: Instant, is_feed_live: bool) {
        (self.contacted_at, self.is_feed_absent) = (now, !is_feed_live);
    }

    /// Records that a chunk was played.
    pub fn record_playback(&mut self, now: Instant) {
        (self.contacted_at, self.has_played) = (now, true);
    }

    /// Returns [`Phase::Unreachable`] or [`Phase::Waiting`], if one of them applies.
    pub fn get_phase(&self, now: Instant) -> Option<Phase> {
        if now - self.contacted_at > ANSWER_TIMEOUT {
            Some(Phase::Unreachable)
        } else {
            (self.is_feed_absent && !self.has_played).then_some(Phase::Waiting)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn waiting_needs_an_answer_and_ends_with_a_live_feed_or_the_first_chunk() {
        let to_instant = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut monitor = FeedMonitor::new(to_instant(100));
        assert_eq!(monitor.get_phase(to_instant(101)), None);
        assert_eq!(monitor.get_phase(to_instant(106)), Some(Phase::Unreachable));
        monitor.record_answer(to_instant(107), false);
        assert_eq!(monitor.get_phase(to_instant(108)), Some(Phase::Waiting));
        assert_eq!(monitor.get_phase(to_instant(113)), Some(Phase::Unreachable));
        monitor.record_answer(to_instant(114), true);
        assert_eq!(monitor.get_phase(to_instant(114)), None);
        monitor.record_playback(to_instant(114));
        monitor.record_answer(to_instant(115), false);
        assert_eq!(monitor.get_phase(to_instant(116)), None);
    }
}
