//! The stream clock, estimated from round trips to an origin or the publisher.

mod relayed;

use serde::{Deserialize, Serialize};

pub use self::relayed::RelayedReading;
use crate::parameters::EPOCH_TIMEOUT;
use crate::stream::Timeline;
use crate::{Duration, Instant};

/// Growth of the error bound per elapsed time: two clocks that drift by 100 ppm each.
pub const DRIFT_BOUND: f64 = 200e-6;

/// The largest step to another timeline across which chunk numbers still run on.
const MAX_CONTINUOUS_STEP: Duration = Duration::from_secs(2);
/// A viewer agrees with an unsettled timeline within this step. If another viewer has it replaced,
/// the step back is still continuous.
pub const MAX_AGREEING_STEP: Duration = Duration::from_secs(1);
/// A timeline runs until it has had no chunk for this long, which outlasts a takeover.
const RUNNING_TIMEOUT: Duration = Duration::from_secs(5);
/// Timelines whose ages differ by less are equally old. It exceeds the error of a reading.
const AGE_TOLERANCE: Duration = Duration::from_secs(1);
/// A reading with a longer round trip is too vague to tell whether its timeline continues another.
const MAX_SWITCH_ROUND_TRIP: Duration = Duration::from_millis(1_500);
/// A greater step back waits for [`REWIND_DELAY`]. Its correction would make a chunk overdue.
const MAX_IMMEDIATE_REWIND: Duration = Duration::from_millis(200);
/// The time in which a resumed server learns from another that its clock is behind.
const REWIND_DELAY: Duration = Duration::from_secs(2);

/// The offset from the caller's monotonic clock to the stream clock.
///
/// Each ping confines the offset to an interval as wide as its round trip. The estimate is the
/// middle of the intersection of all intervals, so a slow ping cannot spoil a fast one.
///
/// An origin that was cut off may hold a clock that has drifted, or that of an earlier broadcast.
/// Of clocks that disagree, the older counts while it runs, and otherwise the one on which a chunk
/// arrived most recently.
#[derive(Debug, Default)]
pub struct StreamClock {
    bounds: Option<OffsetBounds>,
    /// The part of `bounds` that other viewers' readings have left since the last sample.
    relayed_bounds: Option<OffsetBounds>,
    timeline: Option<Timeline>,
    /// An instant, and the age of the newest known chunk at that instant.
    feed_age: Option<(Instant, Duration)>,
    /// The stream time of the timeline's first chunk.
    start_time: Option<Duration>,
    is_settled: bool,
    has_jumped: bool,
    /// Whether a clock was discarded, so that the next one is a jump.
    is_discarded: bool,
    /// Since when every origin with a feed has been behind this clock.
    ahead_since: Option<Instant>,
}

/// A reading of a peer's stream clock.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockReport {
    /// Identifies the clock.
    pub timeline: Timeline,
    /// The time on that clock.
    pub stream_time: Duration,
    /// The time since the newest chunk arrived.
    pub feed_age: Duration,
    /// The time since the timeline's first chunk.
    pub age: Duration,
    /// Whether the viewers have had time to object. Until then, a publisher replaces the timeline
    /// if their clocks disagree with it.
    pub is_settled: bool,
}

impl ClockReport {
    /// Returns whether this timeline still runs, and has precedence over that of `other`: it alone
    /// is settled, or else it started earlier.
    pub(crate) fn is_senior_to(&self, other: &Self) -> bool {
        let has_precedence = match self.is_settled == other.is_settled {
            true => self.age > other.age + AGE_TOLERANCE,
            false => self.is_settled,
        };
        self.timeline != other.timeline && self.feed_age < RUNNING_TIMEOUT && has_precedence
    }

    /// Returns whether `other`, which is no older reading of this timeline, is more than `max_step`
    /// behind. Its host has then missed a pause.
    pub(crate) fn is_ahead_of(&self, other: &Self, max_step: Duration) -> bool {
        let max_lead = max_step + self.feed_age.scale_by(DRIFT_BOUND);
        self.timeline == other.timeline && self.stream_time > other.stream_time + max_lead
    }

    /// Returns the reading as that of a timeline which no longer runs.
    pub(crate) fn mark_stopped(self) -> Self {
        Self { feed_age: self.feed_age.max(RUNNING_TIMEOUT), ..self }
    }

    /// Returns whether this reading and its newest chunk show that `own` has missed a pause, which
    /// the feed age of `own` then omits too.
    fn shows_missed_pause(&self, own: &Self) -> bool {
        self.is_ahead_of(own, MAX_AGREEING_STEP)
            && self.stream_time - self.feed_age + EPOCH_TIMEOUT >= own.stream_time - own.feed_age
    }

    fn is_fresher_than(&self, other: &Self) -> bool {
        self.feed_age + EPOCH_TIMEOUT < other.feed_age
    }
}

#[derive(Debug, Clone, Copy)]
struct OffsetBounds {
    min_micros: i64,
    max_micros: i64,
    measured_at: Instant,
}

impl OffsetBounds {
    /// Returns the bounds of a clock that read from `min_time` to `max_time` between `sent_at` and `now`.
    fn from_sample(now: Instant, sent_at: Instant, [min_time, max_time]: [Duration; 2]) -> Self {
        let get_offset = |time: Duration, local: Instant| {
            time.as_micros().wrapping_sub(local.as_micros()) as i64
        };
        Self {
            min_micros: get_offset(min_time, now),
            max_micros: get_offset(max_time, sent_at),
            measured_at: now,
        }
    }

    /// Returns the bounds after the drift until `now`.
    fn widen_until(self, now: Instant) -> Self {
        let drift = (now - self.measured_at).scale_by(DRIFT_BOUND).as_micros() as i64;
        Self {
            min_micros: self.min_micros.saturating_sub(drift),
            max_micros: self.max_micros.saturating_add(drift),
            measured_at: now,
        }
    }

    /// Returns the intersection with the `earlier` bounds, unless it is empty.
    fn intersect_with(self, earlier: Self) -> Option<Self> {
        let earlier = earlier.widen_until(self.measured_at);
        let min_micros = self.min_micros.max(earlier.min_micros);
        let max_micros = self.max_micros.min(earlier.max_micros);
        (min_micros <= max_micros).then_some(Self { min_micros, max_micros, ..self })
    }

    fn estimate_time(self, now: Instant) -> Duration {
        let offset = self.min_micros.midpoint(self.max_micros);
        Duration::from_micros(now.as_micros().saturating_add_signed(offset))
    }
}

impl StreamClock {
    /// Creates the clock of a new `timeline`, which reads `stream_time` at `now`. Any clock on
    /// which a chunk has arrived replaces it.
    pub fn start_timeline(now: Instant, timeline: Timeline, stream_time: Duration) -> Self {
        let mut clock = Self { timeline: Some(timeline), ..Self::default() };
        clock.record_sample(now, now, stream_time);
        clock
    }

    /// Returns the timeline, once a report has been accepted.
    pub fn get_timeline(&self) -> Option<Timeline> {
        self.timeline
    }

    /// Returns the reading to send to another peer.
    pub fn get_report(&self, now: Instant) -> Option<ClockReport> {
        let (timeline, stream_time) = self.timeline.zip(self.get_time(now))?;
        let age = stream_time - self.start_time.unwrap_or(stream_time);
        let (feed_age, is_settled) = (self.get_feed_age(now), self.is_settled);
        Some(ClockReport { timeline, stream_time, feed_age, age, is_settled })
    }

    /// Returns the time since the newest chunk arrived, here or at a peer that reported it.
    pub fn get_feed_age(&self, now: Instant) -> Duration {
        self.feed_age.map_or(Duration::MAX, |(known_at, age)| age + (now - known_at))
    }

    /// Records that the base segment of a new chunk arrived or was published at `now`.
    pub fn record_chunk(&mut self, now: Instant) {
        self.feed_age = Some((now, Duration::ZERO));
        self.start_time = self.start_time.or(self.get_time(now));
    }

    /// Handles a `report` that an origin made between `sent_at` and `now`. Returns false if it was
    /// ignored in favour of a clock with a more recent chunk, or to avoid a jump.
    ///
    /// Chunk numbers jump only to a settled timeline that is senior, or that replaces one which no
    /// longer runs. They jump back on one timeline only if every server has missed a pause, or if
    /// the origins have drifted apart without a feed.
    pub fn record_report(&mut self, now: Instant, sent_at: Instant, report: &ClockReport) -> bool {
        let has_feed = report.feed_age < EPOCH_TIMEOUT;
        let earlier = self.get_report(sent_at);
        let is_ahead = |max_step| earlier.is_some_and(|own| own.is_ahead_of(report, max_step));
        if is_ahead(MAX_AGREEING_STEP)
            && (!has_feed || now - *self.ahead_since.get_or_insert(now) < REWIND_DELAY)
        {
            return false;
        }
        self.has_jumped |= is_ahead(MAX_CONTINUOUS_STEP);
        if has_feed
            && self.is_long_rewind(now, sent_at, report)
            && now - *self.ahead_since.get_or_insert(now) < REWIND_DELAY
        {
            // After a short pause, only the time in the origin's answer is wrong.
            return true;
        }
        self.ahead_since.take_if(|_| has_feed);
        let is_accepted = self.get_report(now).is_none_or(|own| {
            if own.timeline == report.timeline {
                return !own.is_fresher_than(report) || report.shows_missed_pause(&own);
            }
            let round_trip = now - sent_at;
            let step = get_step(own.stream_time, report.stream_time + round_trip / 2);
            let is_acceptable = match report.is_settled {
                false => step < MAX_AGREEING_STEP,
                true => {
                    step <= MAX_CONTINUOUS_STEP
                        || report.is_senior_to(&own)
                        || own.feed_age >= RUNNING_TIMEOUT
                }
            };
            report.is_fresher_than(&own) && round_trip < MAX_SWITCH_ROUND_TRIP && is_acceptable
        });
        if is_accepted {
            // `is_ahead` tolerates the drift of days without a feed, which is a step all the same.
            self.has_jumped |= earlier.is_some_and(|own| {
                own.timeline == report.timeline
                    && own.stream_time > report.stream_time + MAX_CONTINUOUS_STEP
            });
            self.follow_report(now, sent_at, report);
        }
        is_accepted
    }

    /// Returns whether this timeline runs, and a `report` made between `sent_at` and `now` is below its
    /// bounds and would set it back by more than [`MAX_IMMEDIATE_REWIND`].
    fn is_long_rewind(&self, now: Instant, sent_at: Instant, report: &ClockReport) -> bool {
        let Some((bounds, time)) = self.bounds.zip(self.get_time(now)) else { return false };
        let min_time_us = sent_at.as_micros().saturating_add_signed(bounds.min_micros);
        self.timeline == Some(report.timeline)
            && self.get_feed_age(now) < RUNNING_TIMEOUT
            && report.stream_time.as_micros() < min_time_us
            && time > report.stream_time + (now - sent_at) / 2 + MAX_IMMEDIATE_REWIND
    }

    /// At a publisher or an origin, moves to the timeline of a `report` made between `sent_at` and
    /// `now`, if that is senior to this clock at `compared_at`, or fresher and not junior.
    pub fn adopt_preferred_timeline(
        &mut self,
        now: Instant,
        sent_at: Instant,
        compared_at: Instant,
        report: &ClockReport,
    ) {
        let is_preferred = match self.get_report(compared_at) {
            None => report.feed_age != Duration::MAX,
            Some(own) if own.timeline == report.timeline || own.is_senior_to(report) => false,
            Some(own) => report.is_senior_to(&own) || report.is_fresher_than(&own),
        };
        if is_preferred {
            self.follow_report(now, sent_at, report);
        }
    }

    /// Forgets a clock that is known to be wrong.
    pub fn discard_timeline(&mut self) {
        *self = Self { is_discarded: true, ..Self::default() };
    }

    /// Records that the timeline no longer runs, until its next chunk.
    pub fn mark_stopped(&mut self, now: Instant) {
        self.feed_age = Some((now, self.get_feed_age(now).max(RUNNING_TIMEOUT)));
    }

    /// Records that the timeline is final.
    pub fn settle_timeline(&mut self) {
        self.is_settled = true;
    }

    /// Replaces an unsettled timeline by a settled `timeline`, which read `stream_time` between
    /// `sent_at` and `now`.
    pub fn restore_timeline(
        &mut self,
        now: Instant,
        sent_at: Instant,
        timeline: Timeline,
        stream_time: Duration,
    ) {
        let age = Duration::ZERO;
        let report =
            ClockReport { timeline, stream_time, feed_age: Duration::ZERO, age, is_settled: true };
        self.follow_report(now, sent_at, &report);
    }

    /// Takes the timeline and the time from `report` unconditionally.
    pub fn follow_report(&mut self, now: Instant, sent_at: Instant, report: &ClockReport) {
        let is_other = self.timeline.replace(report.timeline) != Some(report.timeline);
        let previous = self.get_time(now).filter(|_| is_other);
        if is_other {
            *self = Self {
                timeline: self.timeline,
                has_jumped: self.has_jumped || self.is_discarded,
                ..Self::default()
            };
        }
        self.is_settled |= report.is_settled;
        self.record_sample(now, sent_at, report.stream_time);
        self.feed_age = Some((now, self.get_feed_age(now).min(report.feed_age)));
        if report.feed_age != Duration::MAX {
            self.start_time = Some(report.stream_time - report.age);
        }
        if let Some((previous, current)) = previous.zip(self.get_time(now)) {
            self.has_jumped |= get_step(previous, current) > MAX_CONTINUOUS_STEP;
        }
    }

    /// Returns whether the clock has jumped to another timeline since the last call. The caller
    /// must then drop all state that holds a chunk number.
    pub fn take_jump(&mut self) -> bool {
        std::mem::take(&mut self.has_jumped)
    }

    /// Returns the stream time at `now`, once a ping has been answered.
    pub fn get_time(&self, now: Instant) -> Option<Duration> {
        Some(self.relayed_bounds.or(self.bounds)?.estimate_time(now))
    }

    /// Records that the stream clock read `stream_time` between `sent_at` and `now`.
    pub fn record_sample(&mut self, now: Instant, sent_at: Instant, stream_time: Duration) {
        let sample = OffsetBounds::from_sample(now, sent_at, [stream_time; 2]);
        // Disjoint intervals mean that one clock jumped, so the new sample stands alone.
        let bounds = self.bounds.and_then(|previous| sample.intersect_with(previous));
        (self.bounds, self.relayed_bounds) = (Some(bounds.unwrap_or(sample)), None);
    }
}

/// Returns the difference between two readings, in either direction.
pub fn get_step(first: Duration, second: Duration) -> Duration {
    first.max(second) - first.min(second)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_ping(clock: &mut StreamClock, sent_ms: u64, received_ms: u64, stream_ms: u64) {
        let to_instant = |millis| Instant::ZERO + Duration::from_millis(millis);
        let stream_time = Duration::from_millis(stream_ms);
        clock.record_sample(to_instant(received_ms), to_instant(sent_ms), stream_time);
    }

    fn get_offset_ms(clock: &StreamClock) -> u64 {
        clock.get_time(Instant::ZERO).unwrap().as_millis()
    }

    #[test]
    fn queueing_delay_does_not_move_the_clock() {
        let mut clock = StreamClock::default();
        record_ping(&mut clock, 0, 40, 5_020);
        record_ping(&mut clock, 1_000, 2_540, 6_020);
        assert!(get_offset_ms(&clock).abs_diff(5_000) <= 1);
    }

    #[test]
    fn a_jump_is_followed_at_once() {
        let mut clock = StreamClock::default();
        record_ping(&mut clock, 0, 40, 5_020);
        record_ping(&mut clock, 1_000, 1_040, 301_020);
        assert_eq!(get_offset_ms(&clock), 300_000);
    }

    #[test]
    fn drift_is_followed() {
        let mut clock = StreamClock::default();
        for second in (0..7_200).step_by(4) {
            let sent_ms = second * 1_000;
            record_ping(&mut clock, sent_ms, sent_ms + 40, 5_020 + sent_ms + second / 10);
        }
        assert!(get_offset_ms(&clock).abs_diff(5_720) <= 20);
    }

    /// Reports, at second `now_s`, a clock that is `offset_s` ahead of the local one.
    fn record_report(
        clock: &mut StreamClock,
        now_s: u64,
        timeline: u32,
        offset_s: u64,
        feed_age_s: u64,
    ) -> bool {
        let now = Instant::ZERO + Duration::from_secs(now_s);
        let report = ClockReport {
            timeline: Timeline(timeline),
            stream_time: Duration::from_secs(now_s + offset_s),
            feed_age: Duration::from_secs(feed_age_s),
            age: Duration::from_secs(now_s + offset_s),
            is_settled: true,
        };
        clock.record_report(now, now, &report)
    }

    #[test]
    fn most_recently_fed_timeline_wins_in_either_order() {
        for order in [[(1, 500, 86_400), (2, 90, 30)], [(2, 90, 30), (1, 500, 86_400)]] {
            let mut clock = StreamClock::start_timeline(Instant::ZERO, Timeline(9), Duration::ZERO);
            for (timeline, offset_s, feed_age_s) in order {
                record_report(&mut clock, 1, timeline, offset_s, feed_age_s);
            }
            assert_eq!((clock.get_timeline(), get_offset_ms(&clock)), (Some(Timeline(2)), 90_000));
            assert!(clock.take_jump() && !clock.take_jump());
        }
    }

    #[test]
    fn clock_with_arriving_chunks_ignores_other_timelines_and_stale_origins() {
        let mut clock = StreamClock::default();
        assert!(record_report(&mut clock, 1, 1, 90, 0));
        clock.record_chunk(Instant::ZERO + Duration::from_secs(10));
        assert!(!record_report(&mut clock, 10, 2, 500, 0));
        assert!(!record_report(&mut clock, 10, 1, 98, 86_400));
        assert_eq!((get_offset_ms(&clock), clock.take_jump()), (90_000, false));
    }

    #[test]
    fn step_back_to_an_origin_that_has_drifted_without_a_feed_is_a_jump() {
        const WEEK_S: u64 = 604_800;
        for (offset_s, expected) in [(WEEK_S - 18, true), (WEEK_S - 1, false), (WEEK_S + 18, false)]
        {
            let mut clock = StreamClock::default();
            assert!(record_report(&mut clock, 1, 1, WEEK_S, WEEK_S));
            assert!(record_report(&mut clock, 2, 1, offset_s, 0));
            assert_eq!((get_offset_ms(&clock), clock.take_jump()), (offset_s * 1_000, expected));
        }
    }

    #[test]
    fn reading_that_has_missed_a_short_pause_counts_only_after_2_s() {
        let mut clock = StreamClock::default();
        // Each step is the time, the origin's offset and the expected one, in ms.
        for (now_ms, offset_ms, expected_ms) in [
            (0, 9_000, 9_000),
            (1_000, 8_500, 9_000),
            (1_200, 9_000, 9_000),
            (3_500, 8_500, 9_000),
            (5_000, 8_500, 9_000),
            (5_500, 8_500, 8_500),
            (5_600, 8_400, 8_400),
        ] {
            let now = Instant::ZERO + Duration::from_millis(now_ms);
            let stream_time = Duration::from_millis(now_ms + offset_ms);
            let report = ClockReport { stream_time, ..create_report(1, 5, 0) };
            assert!(clock.record_report(now, now, &report));
            assert_eq!(get_offset_ms(&clock), expected_ms, "at {now_ms} ms");
        }
        // The answer to a ping that has waited during the pause is only just below the bounds.
        let [sent_at, now] = [6_000, 6_600].map(|ms| Instant::ZERO + Duration::from_millis(ms));
        let stream_time = Duration::from_millis(6_000 + 8_350);
        clock.record_report(now, sent_at, &ClockReport { stream_time, ..create_report(1, 5, 0) });
        assert_eq!(get_offset_ms(&clock), 8_400);
    }

    /// Returns a report of a clock that reads 1,000 s times its `timeline`.
    fn create_report(timeline: u32, age_s: u64, feed_age_s: u64) -> ClockReport {
        ClockReport {
            timeline: Timeline(timeline),
            stream_time: Duration::from_secs(1_000 * u64::from(timeline)),
            feed_age: Duration::from_secs(feed_age_s),
            age: Duration::from_secs(age_s),
            is_settled: age_s >= 2,
        }
    }

    #[test]
    fn running_timeline_outlives_a_newer_one_at_servers_and_viewers() {
        // Each timeline is an age and a feed age, in seconds.
        for (own, other, is_taken_by_server, is_taken_by_viewer) in [
            ((60, 4), (30, 0), false, false),
            ((60, 5), (30, 0), true, true),
            ((60, 9), (1, 0), true, false),
            ((30, 0), (60, 4), true, false),
            ((30, 1), (60, 0), true, true),
            ((30, 0), (60, 5), false, false),
            ((30, 0), (31, 0), false, false),
        ] {
            let (now, report) = (Instant::ZERO, create_report(2, other.0, other.1));
            let [mut server, mut viewer] = [(); 2].map(|()| {
                let mut clock = StreamClock::default();
                clock.follow_report(now, now, &create_report(1, own.0, own.1));
                clock
            });
            server.adopt_preferred_timeline(now, now, now, &report);
            viewer.record_report(now, now, &report);
            let jumps = [server.take_jump(), viewer.take_jump()];
            assert_eq!(jumps, [is_taken_by_server, is_taken_by_viewer], "{own:?} to {other:?}");
        }
    }

    #[test]
    fn new_timeline_with_the_same_time_is_no_jump() {
        let mut clock = StreamClock::default();
        record_report(&mut clock, 1, 1, 90, 0);
        assert!(record_report(&mut clock, 60, 2, 91, 0));
        assert_eq!((clock.get_timeline(), clock.take_jump()), (Some(Timeline(2)), false));
    }
}
