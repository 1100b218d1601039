//! A viewer's knowledge of why it receives no chunks.

use super::Pong;
use crate::session::OriginRefusal;
use crate::{CHUNK_DURATION, Duration, Instant, Phase};

/// Without an answer for this long, no origin is reachable. It covers the interval
/// between pings, the timeout of one origin and the handshake with the next.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(5);
/// A viewer that has played no chunk for this long has skipped one.
const PLAYBACK_TIMEOUT: Duration = Duration::from_micros(2 * CHUNK_DURATION.as_micros());

/// Tells a broadcast that has not started from an interrupted one, and from origins that do not
/// answer.
#[derive(Debug)]
pub struct FeedMonitor {
    /// The start, or the last answer.
    contacted_at: Instant,
    /// Whether the last answer showed no live feed.
    is_feed_absent: bool,
    /// Whether an origin has held a chunk of a broadcast that has not ended since. It outlasts the
    /// answer of a restarted origin, which holds none.
    has_begun: bool,
    /// When the last chunk was played.
    played_at: Option<Instant>,
    has_skipped: bool,
    /// Whether the last answer showed an end.
    has_ended: bool,
    /// When an answer last showed an outage before the last chunk.
    stalled_at: Option<Instant>,
    /// The latest retry time in the refusals since the last answer.
    retry_at: Option<Instant>,
    /// The time that a throttle adds between two answers.
    ping_extension: Duration,
}

impl FeedMonitor {
    /// Creates the state of a viewer that starts at `now`.
    pub fn new(now: Instant) -> Self {
        Self {
            contacted_at: now,
            is_feed_absent: false,
            has_begun: false,
            played_at: None,
            has_skipped: false,
            has_ended: false,
            stalled_at: None,
            retry_at: None,
            ping_extension: Duration::ZERO,
        }
    }

    /// Records an origin's answer.
    pub fn record_answer(&mut self, now: Instant, pong: &Pong) {
        (self.contacted_at, self.is_feed_absent) = (now, pong.is_feed_stalled || pong.has_ended);
        self.has_begun = !pong.has_ended && (self.has_begun || pong.newest_chunk > 0);
        self.has_ended = pong.has_ended;
        (self.retry_at, self.ping_extension) = (None, pong.throttle.get_ping_extension());
        let is_complete =
            pong.has_ended && pong.ends.first().is_none_or(|(end, _)| end.max_last_chunk.is_none());
        self.stalled_at = (pong.is_feed_stalled && !is_complete).then_some(now).or(self.stalled_at);
    }

    /// Records that the viewer needs no origin, and that its neighbours reach one.
    pub fn record_relayed_contact(&mut self, now: Instant) {
        self.contacted_at = now;
    }

    /// Records that an origin has no capacity for the viewer's session.
    pub fn record_refusal(&mut self, refusal: &OriginRefusal) {
        self.retry_at = self.retry_at.max(Some(refusal.retry_at));
    }

    /// Returns whether origins are reachable, and have told the viewer to wait.
    pub fn is_refused(&self, now: Instant) -> bool {
        self.retry_at.is_some_and(|retry_at| now < retry_at + ANSWER_TIMEOUT)
    }

    /// Returns whether the feed has ended, and had no outage within `playout_delay`. Every chunk
    /// that is still due then exists.
    pub fn has_complete_ending(&self, now: Instant, playout_delay: Duration) -> bool {
        self.has_ended && self.stalled_at.is_none_or(|time| now - time >= playout_delay)
    }

    /// Records that a chunk was skipped, so that the viewer has joined a broadcast.
    pub fn record_skip(&mut self) {
        self.has_skipped = true;
    }

    /// Records that a chunk was played.
    pub fn record_playback(&mut self, now: Instant) {
        self.played_at = Some(now);
    }

    /// Returns [`Phase::Unreachable`], [`Phase::NoCapacity`] or, before the first chunk plays,
    /// [`Phase::Waiting`] or [`Phase::Stalled`], if one of them applies.
    pub fn get_phase(&self, now: Instant) -> Option<Phase> {
        let is_playing = self.played_at.is_some_and(|played_at| now - played_at < PLAYBACK_TIMEOUT);
        if now - self.contacted_at > ANSWER_TIMEOUT + self.ping_extension && !is_playing {
            Some(if self.is_refused(now) { Phase::NoCapacity } else { Phase::Unreachable })
        } else {
            let phase =
                if self.has_begun || self.has_skipped { Phase::Stalled } else { Phase::Waiting };
            (self.is_feed_absent && self.played_at.is_none()).then_some(phase)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::throttle::Throttle;

    const EMPTY_PONG: Pong = Pong {
        ping_sent_at: Duration::ZERO,
        clock: None,
        unix_time: None,
        is_feed_stalled: true,
        has_ended: false,
        ends: Vec::new(),
        signer: None,
        playlist: None,
        other_feeds: Vec::new(),
        newest_chunk: 0,
        keyframe_mask: 0,
        throttle: Throttle::NONE,
        sampling_interval: None,
    };

    #[test]
    fn viewer_that_starts_in_an_outage_is_stalled_until_the_broadcast_ends() {
        let mut monitor = FeedMonitor::new(Instant::ZERO);
        for (newest_chunk, has_ended, expected) in [
            (0, false, Phase::Waiting),
            (900, false, Phase::Stalled),
            (0, false, Phase::Stalled),
            (950, true, Phase::Waiting),
        ] {
            monitor.record_answer(Instant::ZERO, &Pong { newest_chunk, has_ended, ..EMPTY_PONG });
            assert_eq!(monitor.get_phase(Instant::ZERO), Some(expected), "{newest_chunk}");
        }
    }

    #[test]
    fn viewer_that_only_skips_does_not_wait_or_blame_the_feed_at_the_end() {
        let (playout_delay, now) = (Duration::from_secs(3), Instant::from_test_millis(10_000));
        for (outage_age_s, expected) in [(1, false), (5, true)] {
            let mut monitor = FeedMonitor::new(Instant::ZERO);
            monitor.record_answer(now - Duration::from_secs(outage_age_s), &EMPTY_PONG);
            monitor.record_skip();
            monitor.record_answer(now, &Pong { newest_chunk: 50, has_ended: true, ..EMPTY_PONG });
            assert_eq!(monitor.get_phase(now), Some(Phase::Stalled));
            assert_eq!(
                monitor.has_complete_ending(now, playout_delay),
                expected,
                "{outage_age_s} s"
            );
        }
    }

    #[test]
    fn waiting_needs_an_answer_and_ends_with_a_live_feed_or_the_first_chunk() {
        let to_instant = |seconds| Instant::ZERO + Duration::from_secs(seconds);
        let mut monitor = FeedMonitor::new(to_instant(100));
        assert_eq!(monitor.get_phase(to_instant(101)), None);
        assert_eq!(monitor.get_phase(to_instant(106)), Some(Phase::Unreachable));
        monitor.record_answer(to_instant(107), &EMPTY_PONG);
        assert_eq!(monitor.get_phase(to_instant(108)), Some(Phase::Waiting));
        assert_eq!(monitor.get_phase(to_instant(113)), Some(Phase::Unreachable));
        monitor.record_answer(to_instant(114), &Pong { is_feed_stalled: false, ..EMPTY_PONG });
        assert_eq!(monitor.get_phase(to_instant(114)), None);
        monitor.record_playback(to_instant(114));
        monitor.record_answer(to_instant(115), &EMPTY_PONG);
        assert_eq!(monitor.get_phase(to_instant(116)), None);
    }
}
