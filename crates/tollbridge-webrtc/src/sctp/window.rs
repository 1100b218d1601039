//! A browser's congestion window (RFC 9260, section 7.2), with the constants of Chromium.

use std::collections::VecDeque;

use tollbridge_proto::{Duration, Instant};

use super::packet::{Sack, is_after};

const MTU_BYTES: usize = 1_191;
const INITIAL_WINDOW_BYTES: usize = 10 * MTU_BYTES;
const MIN_THRESHOLD_BYTES: usize = 4 * MTU_BYTES;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(400);
/// The least margin of the timeout over the round trip. It covers a delayed SACK.
const TIMEOUT_MARGIN: Duration = Duration::from_millis(220);
/// A chunk is lost once one this much later is acknowledged.
const REORDERING_COUNT: u32 = 3;
/// A full queue drops further datagrams.
const MAX_BUFFERED_BYTES: usize = 128 << 10;

/// Holds datagrams until the window has room. A lost one is not sent again.
pub struct SendWindow {
    queue: VecDeque<Vec<u8>>,
    buffered_bytes: usize,
    in_flight: VecDeque<SentChunk>,
    in_flight_bytes: usize,
    window_bytes: usize,
    threshold_bytes: usize,
    /// The acknowledged bytes since the window last grew.
    partial_bytes: usize,
    /// The window keeps its size until this TSN is acknowledged.
    recovery_tsn: Option<u32>,
    round_trip: Duration,
    timeout_at: Instant,
}

struct SentChunk {
    tsn: u32,
    byte_count: usize,
    sent_at: Instant,
}

impl SendWindow {
    pub fn new() -> Self {
        Self {
            queue: VecDeque::new(),
            buffered_bytes: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            threshold_bytes: usize::MAX,
            partial_bytes: 0,
            recovery_tsn: None,
            round_trip: Duration::ZERO,
            timeout_at: Instant::NEVER,
        }
    }

    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    pub fn poll_timeout(&self) -> Instant {
        self.timeout_at
    }

    pub fn push_datagram(&mut self, datagram: Vec<u8>) {
        if self.buffered_bytes + datagram.len() <= MAX_BUFFERED_BYTES {
            self.buffered_bytes += datagram.len();
            self.queue.push_back(datagram);
        }
    }

    /// Returns the next datagram if the window has room, and records that it leaves as `tsn`.
    pub fn pop_datagram(&mut self, now: Instant, tsn: u32) -> Option<Vec<u8>> {
        let datagram = self.queue.pop_front_if(|_| self.in_flight_bytes < self.window_bytes)?;
        self.buffered_bytes -= datagram.len();
        self.in_flight_bytes += datagram.len();
        self.in_flight.push_back(SentChunk { tsn, byte_count: datagram.len(), sent_at: now });
        self.timeout_at = self.timeout_at.min(self.compute_deadline(now));
        Some(datagram)
    }

    pub fn handle_sack(&mut self, now: Instant, sack: &Sack<'_>) {
        let (highest_tsn, last_tsn) =
            (sack.get_highest_tsn(), self.in_flight.back().map(|own| own.tsn));
        let is_limited = self.in_flight_bytes + MTU_BYTES >= self.window_bytes;
        let (mut acknowledged_bytes, mut has_loss) = (0, false);
        self.in_flight.retain(|chunk| {
            if sack.contains_tsn(chunk.tsn) {
                acknowledged_bytes += chunk.byte_count;
                self.round_trip = (self.round_trip * 7 + (now - chunk.sent_at)) / 8;
            } else if is_after(chunk.tsn.wrapping_add(REORDERING_COUNT), highest_tsn) {
                return true;
            } else {
                has_loss = true;
            }
            self.in_flight_bytes -= chunk.byte_count;
            false
        });
        self.recovery_tsn.take_if(|tsn| is_after(highest_tsn, *tsn));
        if self.recovery_tsn.is_none() && has_loss {
            self.reduce_threshold();
            (self.window_bytes, self.recovery_tsn) = (self.threshold_bytes, last_tsn);
        } else if self.recovery_tsn.is_none() && is_limited {
            self.grow_window(acknowledged_bytes);
        }
        if self.in_flight.is_empty() {
            self.timeout_at = Instant::NEVER;
        } else if acknowledged_bytes > 0 {
            self.timeout_at = self.compute_deadline(now);
        }
    }

    /// Returns whether the timer has expired, which abandons every chunk in flight.
    pub fn handle_timeout(&mut self, now: Instant) -> bool {
        let has_expired = now >= self.timeout_at;
        if has_expired {
            self.reduce_threshold();
            self.in_flight.clear();
            (self.window_bytes, self.in_flight_bytes) = (MTU_BYTES, 0);
            (self.recovery_tsn, self.timeout_at) = (None, Instant::NEVER);
        }
        has_expired
    }

    fn compute_deadline(&self, now: Instant) -> Instant {
        now + (self.round_trip + self.round_trip.max(TIMEOUT_MARGIN))
            .max(MIN_RETRANSMISSION_TIMEOUT)
    }

    fn reduce_threshold(&mut self) {
        self.threshold_bytes = (self.window_bytes / 2).max(MIN_THRESHOLD_BYTES);
        self.partial_bytes = 0;
    }

    fn grow_window(&mut self, acknowledged_bytes: usize) {
        if self.window_bytes <= self.threshold_bytes {
            self.window_bytes += acknowledged_bytes.min(MTU_BYTES);
            return;
        }
        self.partial_bytes += acknowledged_bytes;
        if self.partial_bytes >= self.window_bytes {
            self.partial_bytes -= self.window_bytes;
            self.window_bytes += MTU_BYTES;
        }
    }
}
