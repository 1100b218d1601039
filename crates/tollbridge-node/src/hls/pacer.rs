//! Holds all HLS responses together to the rate that the overlay leaves.

use tollbridge_proto::{Bitrate, Duration, Egress, Instant};

/// A segment is refused if it would wait longer than it plays.
pub(super) const MAX_SEGMENT_DELAY: Duration = Duration::from_secs(2);
/// The same for a playlist, and for a segment of the lowest rendition behind those of higher ones.
pub(super) const MAX_PRIORITY_DELAY: Duration = Duration::from_secs(10);
/// Below this allowance no rendition plays, and one segment would occupy the queue for long.
const MIN_ALLOWANCE: Bitrate = Bitrate::from_kbps(1_000);
/// An origin measures its uplink only as far as there is demand. It does so up to this allowance
/// before the first request, which would otherwise be refused.
const STANDBY_ALLOWANCE: Bitrate = Bitrate::from_kbps(20_000);
/// The time constant of the measured rate.
pub(crate) const SMOOTHING_TIME: Duration = Duration::from_secs(4);

/// Admits responses and times their parts, each by the time at which its bytes are paid for.
#[derive(Default)]
pub(super) struct Pacer {
    allowance: Bitrate,
    admitted_until: Instant,
    /// The same for the segments of the lowest rendition alone.
    prioritized_until: Instant,
    sent_until: Instant,
    refused_at: Option<Instant>,
    sent_byte_count: u64,
    /// The time and `sent_byte_count` at the last measurement.
    measurement: (Instant, u64),
    /// The bytes that were scheduled before the last measurement for a time after it.
    backlog_bytes: u64,
    rate: Bitrate,
}

impl Pacer {
    pub fn set_allowance(&mut self, allowance: Bitrate) {
        self.allowance = allowance;
    }

    /// Returns whether any rendition can play within the allowance.
    pub fn is_available(&self) -> bool {
        self.allowance >= MIN_ALLOWANCE
    }

    pub fn get_sent_byte_count(&self) -> u64 {
        self.sent_byte_count
    }

    /// Returns whether a response of `byte_count` can start within `max_delay`, and reserves its time.
    pub fn admit_response(&mut self, now: Instant, byte_count: usize, max_delay: Duration) -> bool {
        let starts_at = self.admitted_until.max(self.sent_until).max(now);
        let is_admitted = self.is_available() && starts_at - now <= max_delay;
        match is_admitted {
            true => self.admitted_until = starts_at + self.get_transfer_time(byte_count),
            false => self.refused_at = Some(now),
        }
        is_admitted
    }

    /// Returns whether a segment of the lowest rendition would be admitted without the higher ones.
    fn take_priority(&mut self, now: Instant, byte_count: usize) -> bool {
        let starts_at = self.prioritized_until.max(now);
        let has_priority = self.is_available() && starts_at - now <= MAX_SEGMENT_DELAY;
        if has_priority {
            self.prioritized_until = starts_at + self.get_transfer_time(byte_count);
        }
        has_priority
    }

    /// Admits a segment as [`Self::admit_response`] does. One of the lowest rendition goes first.
    pub fn admit_segment(&mut self, now: Instant, byte_count: usize, is_lowest: bool) -> bool {
        let has_priority = is_lowest && self.take_priority(now, byte_count);
        let max_delay = if has_priority { MAX_PRIORITY_DELAY } else { MAX_SEGMENT_DELAY };
        self.admit_response(now, byte_count, max_delay)
    }

    /// Returns the time of `byte_count` admitted bytes that will not be sent.
    pub fn cancel_bytes(&mut self, byte_count: usize) {
        self.admitted_until = self.admitted_until - self.get_transfer_time(byte_count);
    }

    /// Returns the delay before the next `byte_count` bytes of an admitted response, or `None` if the
    /// overlay has taken the uplink back and the response must end.
    pub fn schedule_part(&mut self, now: Instant, byte_count: usize) -> Option<Duration> {
        self.is_available().then(|| {
            let send_at = self.sent_until.max(now);
            self.sent_until = send_at + self.get_transfer_time(byte_count);
            self.sent_byte_count += byte_count as u64;
            send_at - now
        })
    }

    pub fn measure_egress(&mut self, now: Instant) -> Egress {
        let (measured_at, byte_count) =
            std::mem::replace(&mut self.measurement, (now, self.sent_byte_count));
        let retained_bytes = self.rate.get_transfer_bytes(SMOOTHING_TIME - (now - measured_at));
        let new_bytes = add_packet_headers(self.sent_byte_count - byte_count);
        self.rate = Bitrate::from_transfer(retained_bytes + new_bytes, SMOOTHING_TIME);
        let (elapsed, due_bytes) = (now - measured_at, self.backlog_bytes + new_bytes);
        let sent_bytes = due_bytes.min(self.allowance.get_transfer_bytes(elapsed));
        self.backlog_bytes = if self.sent_until > now { due_bytes - sent_bytes } else { 0 };
        let has_refused = self.refused_at.is_some_and(|time| now - time < SMOOTHING_TIME);
        Egress {
            rate: self.rate.min(self.allowance),
            current_rate: Bitrate::from_transfer(sent_bytes, elapsed).min(self.allowance),
            is_in_demand: has_refused || self.allowance < (self.rate * 2).max(STANDBY_ALLOWANCE),
        }
    }

    fn get_transfer_time(&self, byte_count: usize) -> Duration {
        self.allowance.get_transfer_time(add_packet_headers(byte_count as u64))
    }
}

/// IPv6 and TCP with timestamps add 72 bytes to each 1,428.
pub(crate) fn add_packet_headers(byte_count: u64) -> u64 {
    byte_count + byte_count / 20
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn demand_for_a_higher_rendition_leaves_the_lowest_its_segments() {
        let (mut pacer, mut now) = (Pacer::default(), Instant::ZERO);
        pacer.set_allowance(Bitrate::from_kbps(4_000));
        let mut higher_count = 0;
        for _ in 0..100 {
            higher_count += (0..5).filter(|_| pacer.admit_segment(now, 900_000, false)).count();
            for _ in 0..3 {
                assert!(pacer.admit_segment(now, 200_000, true), "the lowest rendition is refused");
            }
            now += Duration::from_secs(2);
        }
        assert!((35..=45).contains(&higher_count), "{higher_count}");
    }

    #[test]
    fn cancelled_responses_leave_room_for_others() {
        const SEGMENT_BYTES: usize = 600_000;
        let (mut pacer, now) = (Pacer::default(), Instant::ZERO + Duration::from_secs(100));
        pacer.set_allowance(Bitrate::from_kbps(2_000));
        for _ in 0..10 {
            assert!(pacer.admit_response(now, SEGMENT_BYTES, MAX_SEGMENT_DELAY));
            assert!(!pacer.admit_response(now, SEGMENT_BYTES, MAX_SEGMENT_DELAY));
            pacer.cancel_bytes(SEGMENT_BYTES);
        }
    }
}
