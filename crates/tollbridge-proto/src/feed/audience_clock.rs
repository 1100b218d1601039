//! The stream time of the viewers that have outlasted every origin and publisher.

use std::collections::{BTreeSet, VecDeque};
use std::net::IpAddr;

use crate::clock::{MAX_AGREEING_STEP, get_step};
use crate::stream::get_chunk_time;
use crate::transport::get_client_network;
use crate::{Duration, Instant};

/// The most recent hosts whose readings count.
const MAX_READING_COUNT: usize = 63;
/// A viewer without a feed repeats its reading at least twice in this time.
const READING_LIFETIME: Duration = Duration::from_secs(5);
/// A reading must leave this many chunk numbers, 13 years of them, for the broadcast.
const MAX_CHUNK: u32 = 1 << 31;

/// An origin's readings of its viewers' clocks.
///
/// They cannot be verified, so they only choose the first number of a new timeline. A host counts
/// once, however many keys it uses.
#[derive(Debug, Default)]
pub struct AudienceClock {
    readings: VecDeque<Reading>,
}

#[derive(Debug)]
struct Reading {
    host: IpAddr,
    received_at: Instant,
    stream_time: Duration,
}

impl AudienceClock {
    /// Records that the clock of a viewer at `address` reads `stream_time`.
    pub fn record_reading(&mut self, now: Instant, address: IpAddr, stream_time: Duration) {
        let host = get_client_network(address);
        if stream_time < get_chunk_time(MAX_CHUNK) {
            self.readings.retain(|reading| reading.host != host);
            self.readings.truncate(MAX_READING_COUNT - 1);
            self.readings.push_front(Reading { host, received_at: now, stream_time });
        }
    }

    /// Returns the viewers' median time, if most of the origin's `viewers` have sent one and none
    /// agrees with a publisher's `stream_time`. Those that follow the publisher's clock send none.
    pub fn get_correction(
        &self,
        now: Instant,
        stream_time: Duration,
        viewers: impl Iterator<Item = IpAddr>,
    ) -> Option<Duration> {
        let mut times: Vec<_> = (self.readings.iter())
            .take_while(|reading| now - reading.received_at < READING_LIFETIME)
            .map(|reading| reading.stream_time + (now - reading.received_at))
            .collect();
        times.sort_unstable();
        let agrees = |&time: &Duration| get_step(time, stream_time) < MAX_AGREEING_STEP;
        let mut hosts = BTreeSet::new();
        let viewer_hosts = viewers.filter(|&address| hosts.insert(get_client_network(address)));
        let is_majority =
            2 * times.len() > viewer_hosts.take(MAX_READING_COUNT.min(2 * times.len())).count();
        times.get(times.len() / 2).copied().filter(|_| is_majority && !times.iter().any(agrees))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn get_address(index: u16) -> IpAddr {
        std::net::Ipv4Addr::from_bits(index.into()).into()
    }

    #[test]
    fn median_of_distinct_recent_viewers_corrects_a_clock_that_none_agrees_with() {
        let mut clock = AudienceClock::default();
        for (index, time_s) in [(0, 900), (1, 900), (2, 5), (2, 5), (2, 5), (3, u64::MAX >> 20)] {
            clock.record_reading(Instant::ZERO, get_address(index), Duration::from_secs(time_s));
        }
        for (now_s, time_s, expected_s) in
            [(2, 0, Some(902)), (2, 902, None), (2, 7, None), (5, 0, None)]
        {
            let now = Instant::ZERO + Duration::from_secs(now_s);
            let correction =
                clock.get_correction(now, Duration::from_secs(time_s), (0..5).map(get_address));
            assert_eq!(correction, expected_s.map(Duration::from_secs), "{time_s} s at {now_s} s");
        }
    }

    /// Known issue: a reading is not verified, so most of an origin's viewer hosts can choose the
    /// first chunk number of a new timeline.
    #[test]
    #[should_panic(expected = "a time that no publisher has signed was accepted")]
    fn invented_readings_correct_nothing() {
        let mut clock = AudienceClock::default();
        for address in (0..32).map(get_address) {
            clock.record_reading(Instant::ZERO, address, Duration::from_secs(123_456));
        }
        let correction =
            clock.get_correction(Instant::ZERO, Duration::ZERO, (0..4_000).map(get_address));
        assert_eq!(correction, None, "a time that no publisher has signed was accepted");
    }

    #[test]
    fn sessions_of_one_host_count_once() {
        let mut clock = AudienceClock::default();
        for index in 0..32 {
            let address = IpAddr::from([0x2001, 0xdb8, 0, 0, 0, 0, 0, index]);
            clock.record_reading(Instant::ZERO, address, Duration::from_secs(900));
        }
        assert_eq!(
            clock.get_correction(Instant::ZERO, Duration::ZERO, (0..3).map(get_address)),
            None
        );
    }

    #[test]
    fn minority_of_the_viewers_corrects_nothing() {
        let (mut clock, time) = (AudienceClock::default(), Duration::from_secs(900));
        for (reading_count, viewer_count, expected) in
            [(1, 1, true), (1, 2, false), (31, 4_000, false), (32, 4_000, true)]
        {
            (0..reading_count)
                .for_each(|index| clock.record_reading(Instant::ZERO, get_address(index), time));
            let correction = clock.get_correction(
                Instant::ZERO,
                Duration::ZERO,
                (0..viewer_count).map(get_address),
            );
            assert_eq!(correction.is_some(), expected, "{reading_count} of {viewer_count}");
        }
    }
}
