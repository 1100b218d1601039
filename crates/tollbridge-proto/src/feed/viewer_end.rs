//! Which of the ends that origins announce closes a viewer's broadcast, and at which chunk.

use super::end::EndTable;
use super::{EndReport, Pong, ProcessStart};
use crate::clock::ClockReport;
use crate::stream::{get_chunk_at, get_chunk_time};
use crate::{Duration, Instant};

/// A final last chunk that is this far ahead of the viewer's clock shows that the clock has stopped.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(2);
/// A playout that is this late has been suspended for long enough to miss an end.
const MIN_SUSPENSION: Duration = Duration::from_secs(1);
/// The longest wait for an origin's answer after a suspension.
const RESUMPTION_TIMEOUT: Duration = Duration::from_secs(5);

/// The chunks of a viewer's broadcast, numbered on its own clock.
#[derive(Debug)]
pub struct BroadcastBounds {
    /// The last chunk of the previous broadcast, or `u32::MAX` while that still gets chunks.
    pub earlier_last_chunk: Option<u32>,
    /// The last chunk of the viewer's broadcast, once that is final. The inner `None` is a chunk
    /// that has no number on the viewer's clock.
    pub last_chunk: Option<Option<u32>>,
    /// The last chunk so far, if the broadcast has ended and may still get its buffered input.
    pub open_last_chunk: Option<u32>,
    /// The chunk up to which that input may reach, if its publisher has stated one.
    pub max_last_chunk: Option<u32>,
}

/// The ends that a viewer knows.
#[derive(Debug)]
pub struct ViewerEnd {
    started_at: Instant,
    start: ProcessStart,
    table: EndTable,
    /// The numbers of the ends that came after the viewer's start.
    applicable_numbers: Vec<u64>,
    earlier_last_chunk: Option<u32>,
    /// When the viewer resumed from a suspension whose chunks it has not all reported.
    resumed_at: Option<Instant>,
    /// When the latest answered ping was sent.
    asked_at: Instant,
    /// The last reading of a stream clock in a pong.
    origin_clock: Option<ClockReport>,
    /// A recent reading of the viewer's own wall clock, and when it was taken.
    unix_time: Option<(Instant, Duration)>,
}

impl ViewerEnd {
    /// Creates the state of a viewer that starts at `now`.
    pub fn new(now: Instant) -> Self {
        Self {
            started_at: now,
            start: ProcessStart::default(),
            table: EndTable::default(),
            applicable_numbers: Vec::new(),
            earlier_last_chunk: None,
            resumed_at: None,
            asked_at: now,
            origin_clock: None,
            unix_time: None,
        }
    }

    /// Sets the viewer's wall clock, which can only keep an end from applying after a reboot.
    pub fn set_unix_time(&mut self, now: Instant, unix_time: Duration) {
        self.unix_time = Some((now, unix_time));
    }

    /// Returns whether an origin has announced an end that came after the viewer's start.
    pub fn has_end(&self) -> bool {
        !self.applicable_numbers.is_empty()
    }

    /// Records by how much the next chunk to report is overdue.
    pub fn record_lateness(&mut self, now: Instant, lateness: Duration) {
        self.resumed_at = (lateness >= MIN_SUSPENSION).then(|| self.resumed_at.unwrap_or(now));
    }

    /// Returns whether no origin has told yet if the broadcast ended during a suspension.
    pub fn is_awaiting_origin(&self, now: Instant) -> bool {
        self.resumed_at.is_some_and(|at| self.asked_at < at && now - at < RESUMPTION_TIMEOUT)
    }

    /// Handles an origin's `pong`. `clock` is the viewer's stream clock at `now`.
    pub fn handle_pong(
        &mut self,
        now: Instant,
        pong: &Pong,
        clock: Option<ClockReport>,
    ) -> BroadcastBounds {
        let sent_at = Instant::ZERO + pong.ping_sent_at;
        let (known_clock, known_number) = (self.origin_clock, self.table.get_max_number());
        self.origin_clock = pong.clock.or(known_clock);
        self.asked_at = self.asked_at.max(sent_at);
        let uptime = sent_at - self.started_at;
        let (earlier_start, earlier_table) = (self.start.clone(), self.table.clone());
        if let Some(report) = &pong.clock {
            self.start.record_clock(uptime, report);
        }
        let reports: Vec<_> = pong.ends.iter().map(|(end, _)| *end).collect();
        let new_ends = self.table.merge_reports(now, sent_at, &reports);
        let unix_time =
            self.unix_time.map_or(Duration::ZERO, |(read_at, time)| time + (now - read_at));
        let is_applicable =
            |end: &EndReport| self.start.is_before(uptime, &end.complete_age(unix_time));
        let applicable_ends = new_ends.iter().filter(|end| {
            let earlier = (!earlier_table.has_end(end)).then_some(&earlier_start);
            !end.is_before_new_process(now - self.started_at)
                && self.start.is_confirmed_before(earlier, uptime, &end.complete_age(unix_time))
        });
        self.applicable_numbers.extend(applicable_ends.map(|end| end.number));
        let known_ends = self.table.list_reports(now);
        self.applicable_numbers.retain(|&number| known_ends.iter().any(|end| end.number == number));

        // The viewer may have left the timeline of an end before that became final.
        let live_chunk = clock.map(|clock| get_chunk_at(clock.stream_time));
        let mut bounds = BroadcastBounds {
            earlier_last_chunk: self.earlier_last_chunk.min(live_chunk),
            last_chunk: None,
            open_last_chunk: None,
            max_last_chunk: None,
        };
        // The origins may have discarded this viewer's end. The oldest that they still have is then
        // that of a later broadcast, whose publisher has started since the previous pong.
        let is_of_later_broadcast = |end: &EndReport| {
            self.applicable_numbers.contains(&end.number)
                && end.previous_number > known_number
                && known_ends.iter().all(|other| other.number != end.previous_number)
                && known_clock.is_some_and(|clock| {
                    Some(clock.timeline) == end.timeline
                        && clock.stream_time + end.uptime < end.stream_time
                })
        };
        if known_ends.iter().any(is_of_later_broadcast) {
            bounds.last_chunk = Some(None);
        }
        for known in known_ends.into_iter().rev() {
            let announced = pong.ends.iter().find(|(end, _)| end.number == known.number);
            if self.applicable_numbers.contains(&known.number) {
                // Of two simultaneous ends, the origin may have kept the other one.
                let other = pong.ends.iter().find(|(end, _)| is_applicable(end));
                // A publisher that has not signed its last chunk may be signing behind an outage.
                let is_open = |(end, is_closed): &&(EndReport, bool)| {
                    !is_closed
                        || (end.max_last_chunk.is_some()
                            && convert_last_chunk(end, clock).is_some())
                };
                let closed = announced.or(other).filter(|entry| !is_open(entry));
                let last_chunk = closed.map(|(end, _)| convert_last_chunk(end, clock));
                bounds.last_chunk = bounds.last_chunk.into_iter().chain(last_chunk).min();
                if let Some((end, _)) = announced.or(other).filter(is_open)
                    && let Some(last_chunk) = convert_last_chunk(end, clock)
                    && bounds.open_last_chunk.is_none()
                {
                    bounds.open_last_chunk = Some(last_chunk);
                    bounds.max_last_chunk = (end.max_last_chunk)
                        .map(|max| last_chunk.saturating_add(max.saturating_sub(end.last_chunk)));
                }
            } else if clock.is_some_and(|clock| Some(clock.timeline) == known.timeline) {
                let (end, is_final) = announced.copied().unwrap_or((known, true));
                bounds.earlier_last_chunk = Some(if is_final { end.last_chunk } else { u32::MAX });
            }
        }
        self.earlier_last_chunk = bounds.earlier_last_chunk;
        bounds
    }
}

/// Returns the number that the last chunk of `end` has on `clock`, if the two can be compared.
fn convert_last_chunk(end: &EndReport, clock: Option<ClockReport>) -> Option<u32> {
    let (clock, signed_time) = (clock?, get_chunk_time(end.last_chunk));
    let time = match end.timeline == Some(clock.timeline) {
        true => signed_time,
        false => clock.stream_time + (signed_time - end.stream_time) - end.age?,
    };
    (time <= clock.stream_time + MAX_CLOCK_LAG).then(|| get_chunk_at(time))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StreamClock;
    use crate::stream::Timeline;
    use crate::throttle::Throttle;

    #[test]
    fn new_viewer_accepts_an_end_that_precedes_the_arrival_of_its_delayed_ping() {
        let get_instant = |ms| Instant::ZERO + Duration::from_millis(ms);
        let start_time = Duration::from_secs(100);
        let clock = StreamClock::start_timeline(Instant::ZERO, Timeline(1), start_time);
        let mut viewer_end = ViewerEnd::new(Instant::ZERO);
        let mut handle_pong = |sent_ms, received_ms, ends| {
            let (now, clock) =
                (get_instant(received_ms), clock.get_report(get_instant(received_ms)));
            let pong = Pong {
                ping_sent_at: Duration::from_millis(sent_ms),
                clock,
                unix_time: None,
                is_feed_stalled: true,
                has_ended: false,
                ends,
                signer: None,
                playlist: None,
                other_feeds: Vec::new(),
                newest_chunk: 0,
                keyframe_mask: 0,
                throttle: Throttle::NONE,
                sampling_interval: None,
            };
            viewer_end.handle_pong(now, &pong, clock).last_chunk
        };
        assert_eq!(handle_pong(50, 70, Vec::new()), None);
        let end = EndReport {
            number: 1,
            timeline: Some(Timeline(1)),
            stream_time: start_time + Duration::from_millis(800),
            last_chunk: 490,
            age: Some(Duration::from_millis(3_100)),
            ..EndReport::default()
        };
        assert_eq!(handle_pong(900, 3_900, vec![(end, true)]), Some(Some(490)));
    }
}
