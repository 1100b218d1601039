//! Detects that this origin alone lacks the feed, so that a CDN can change to another.
//!
//! If no origin has the feed, the playlist of gaps stays available: players stop at an error.

use tollbridge_proto::{Duration, Instant};

/// The feed is interrupted once the newest chunk is this old. By then the other origins have noticed
/// an outage that affects them too.
pub(super) const MIN_FEED_AGE: Duration = Duration::from_millis(1_200);
/// The answers to the probes of this time count.
pub(super) const ANSWER_WINDOW: Duration = Duration::from_secs(2);
const PROBE_INTERVAL: Duration = Duration::from_millis(400);
/// Probes during the feed show whether other origins run. It is shorter than [`ANSWER_WINDOW`].
const LIVENESS_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// With [`MIN_FEED_AGE`] it ends before the first gap is listed. It also covers the time by which a
/// returning feed reaches another origin first.
const ISOLATION_DELAY: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct IsolationDetector {
    probe_at: Instant,
    /// When this origin last had the feed.
    feed_at: Instant,
    /// When the probes last had a result.
    answered_at: Option<Instant>,
    /// Since when this origin lacks the feed without evidence that the others do.
    suspected_at: Option<Instant>,
    is_isolated: bool,
}

impl IsolationDetector {
    pub fn is_isolated(&self) -> bool {
        self.is_isolated
    }

    /// Returns whether to probe the other origins now.
    pub fn poll_probe(&mut self, now: Instant, is_interrupted: bool) -> bool {
        let is_due = now >= self.probe_at;
        if is_due {
            self.probe_at =
                now + if is_interrupted { PROBE_INTERVAL } else { LIVENESS_PROBE_INTERVAL };
        }
        is_due
    }

    /// Records whether all other origins lack the feed, or `None` if none has answered. That shows
    /// a partition only if one answered until the feed was lost. Otherwise they are not running.
    pub fn record_probe(&mut self, now: Instant, is_interrupted: bool, is_global: Option<bool>) {
        if is_global.is_some() {
            self.answered_at = Some(now);
        }
        if is_interrupted {
            let is_last_origin =
                self.answered_at.is_none_or(|at| at + ANSWER_WINDOW < self.feed_at);
            self.record_outage(now, is_global.unwrap_or(is_last_origin));
        }
    }

    /// Records that this origin lacks the feed, and whether the others are known to lack it too.
    fn record_outage(&mut self, now: Instant, is_global: bool) {
        self.suspected_at = (!is_global).then(|| self.suspected_at.unwrap_or(now));
        self.is_isolated = (self.suspected_at)
            .is_some_and(|since| self.is_isolated || now - since >= ISOLATION_DELAY);
    }

    /// Records that this origin has the feed. It stays isolated while `has_recent_gap`, since a CDN
    /// returns at once, and live players would load that gap.
    pub fn record_feed(&mut self, now: Instant, has_recent_gap: bool) {
        self.feed_at = now;
        self.suspected_at = None;
        self.is_isolated &= has_recent_gap;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lasting_local_outage_isolates_until_its_gaps_have_passed() {
        let mut detector = IsolationDetector::default();
        let outages = [false, true, true, true, false, false, false];
        for (second, is_global) in (0..).zip(outages) {
            detector.record_outage(Instant::ZERO + Duration::from_secs(second), is_global);
            assert_eq!(detector.is_isolated(), second == 6, "{second}");
        }
        for has_recent_gap in [true, false] {
            detector.record_feed(Instant::ZERO + Duration::from_secs(7), has_recent_gap);
            assert_eq!(detector.is_isolated(), has_recent_gap);
        }
    }

    #[test]
    fn unanswered_probes_isolate_only_if_the_answers_ended_with_the_feed() {
        for (answer_count, expected) in [(0, false), (5, false), (10, true)] {
            let mut detector = IsolationDetector::default();
            for second in 0..20 {
                let (now, is_interrupted) =
                    (Instant::ZERO + Duration::from_secs(second), second > 10);
                if !is_interrupted {
                    detector.record_feed(now, false);
                }
                detector.record_probe(
                    now,
                    is_interrupted,
                    (second < answer_count).then_some(false),
                );
            }
            assert_eq!(detector.is_isolated(), expected, "{answer_count}");
        }
    }
}
