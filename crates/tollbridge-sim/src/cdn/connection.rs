//! The sender of one TCP connection that multiplexes responses, as HTTP/2 does.
//!
//! Its times are those at which its packets reach the viewer's downlink.

use std::collections::VecDeque;

use tollbridge_netem::CubicWindow;
use tollbridge_proto::http::RequestId;
use tollbridge_proto::{Duration, Instant};

/// The IP and TCP headers with timestamps, and the payload of a full packet.
pub const HEADER_BYTES: usize = 52;
const MAX_PAYLOAD_BYTES: usize = 1_448;
/// What Linux adds to the round trip for its retransmission timeout.
const MIN_TIMEOUT_MARGIN: Duration = Duration::from_millis(200);

/// One transmission of a part of a response.
#[derive(Debug, Clone, Copy)]
pub struct Transmission {
    /// Unlike a sequence number, it is new for a retransmission.
    pub number: u64,
    pub id: RequestId,
    pub payload_bytes: usize,
    sent_at: Instant,
}

pub struct Connection {
    window: CubicWindow,
    /// The unsent bytes of each response. They take turns.
    backlog: VecDeque<(RequestId, usize)>,
    lost: VecDeque<Transmission>,
    in_flight: VecDeque<Transmission>,
    /// When the sender learns of each arrival.
    acknowledgements: VecDeque<(Instant, u64)>,
    next_number: u64,
    /// The window has limited the packets before this one, so their delivery raises it.
    limited_until_number: u64,
    round_trip: Duration,
    /// The last transmission or acknowledgement.
    active_at: Instant,
    probe_count: u32,
}

impl Connection {
    pub fn new(now: Instant, round_trip: Duration) -> Self {
        Self {
            window: CubicWindow::default(),
            backlog: VecDeque::new(),
            lost: VecDeque::new(),
            in_flight: VecDeque::new(),
            acknowledgements: VecDeque::new(),
            next_number: 0,
            limited_until_number: 0,
            round_trip,
            active_at: now,
            probe_count: 0,
        }
    }

    pub fn push_response(&mut self, now: Instant, id: RequestId, bytes: usize) {
        if self.in_flight.is_empty() {
            let timeout = self.round_trip + MIN_TIMEOUT_MARGIN;
            let timeout_count = (now - self.active_at).as_micros() / timeout.as_micros();
            self.window.restart_after_idle(timeout_count as u32);
        }
        self.backlog.push_back((id, bytes));
    }

    /// Drops the unsent bytes of a response.
    pub fn cancel_response(&mut self, id: RequestId) {
        self.backlog.retain(|(other, _)| *other != id);
    }

    /// Returns the transmission `number`, unless it already counts as lost. The sender learns of its
    /// arrival at `acknowledged_at`.
    pub fn record_arrival(
        &mut self,
        number: u64,
        acknowledged_at: Instant,
    ) -> Option<Transmission> {
        let index = self.in_flight.binary_search_by_key(&number, |sent| sent.number).ok()?;
        let last = self.acknowledgements.back().copied();
        // A reordered packet is sent again, so that its bytes count once.
        if last.is_some_and(|(_, last_number)| number <= last_number) {
            return None;
        }
        let time = last.map_or(acknowledged_at, |(time, _)| time.max(acknowledged_at));
        self.acknowledgements.push_back((time, number));
        Some(self.in_flight[index])
    }

    pub fn poll_timeout(&self) -> Instant {
        let acknowledged_at = self.acknowledgements.front().map(|&(time, _)| time);
        acknowledged_at.unwrap_or(Instant::NEVER).min(self.get_probe_time())
    }

    /// Returns the next packet to send at `now`.
    pub fn poll_transmission(&mut self, now: Instant) -> Option<Transmission> {
        while let Some((_, number)) = self.acknowledgements.pop_front_if(|(time, _)| *time <= now) {
            self.handle_acknowledgement(now, number);
        }
        let (id, payload_bytes) = if self.get_probe_time() <= now {
            // The acknowledgement of a tail loss probe (RFC 8985) shows what was lost before it.
            self.probe_count += 1;
            (self.in_flight.back()?.id, 0)
        } else if (self.in_flight.len() + 1) as f64 <= self.window.get_size() {
            self.take_payload()?
        } else {
            self.limited_until_number = self.next_number;
            return None;
        };
        let transmission =
            Transmission { number: self.next_number, id, payload_bytes, sent_at: now };
        (self.next_number, self.active_at) = (self.next_number + 1, now);
        self.in_flight.push_back(transmission);
        Some(transmission)
    }

    fn take_payload(&mut self) -> Option<(RequestId, usize)> {
        if let Some(lost) = self.lost.pop_front() {
            return Some((lost.id, lost.payload_bytes));
        }
        let (id, bytes) = self.backlog.pop_front()?;
        if bytes > MAX_PAYLOAD_BYTES {
            self.backlog.push_back((id, bytes - MAX_PAYLOAD_BYTES));
        }
        Some((id, bytes.min(MAX_PAYLOAD_BYTES)))
    }

    fn handle_acknowledgement(&mut self, now: Instant, number: u64) {
        (self.active_at, self.probe_count) = (now, 0);
        while let Some(sent) = self.in_flight.pop_front_if(|sent| sent.number <= number) {
            if sent.number < number {
                self.window.record_loss(now, now - sent.sent_at);
                self.lost.extend(Some(sent).filter(|sent| sent.payload_bytes > 0));
                continue;
            }
            self.round_trip = (self.round_trip * 7 + (now - sent.sent_at)) / 8;
            if number < self.limited_until_number {
                self.window.record_acknowledgement(now, self.round_trip);
            }
        }
    }

    fn get_probe_time(&self) -> Instant {
        match self.in_flight.is_empty() {
            true => Instant::NEVER,
            false => self.active_at + self.round_trip * (2 << self.probe_count.min(6)),
        }
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_netem::{Link, LinkSettings};
    use tollbridge_proto::Bitrate;

    use super::*;

    const REQUEST_INTERVAL: Duration = Duration::from_millis(400);

    /// Returns the milliseconds from each of 60 consecutive requests to the end of its response.
    fn measure_durations(
        (round_trip_ms, mbps, loss): (u64, u64, f64),
        bytes: usize,
        seed: u64,
    ) -> Vec<u64> {
        let (round_trip, nominal_rate) =
            (Duration::from_millis(round_trip_ms), Bitrate::from_kbps(mbps * 1_000));
        let queue_time = Duration::from_millis(250);
        let settings = LinkSettings { nominal_rate, queue_time, loss, ..LinkSettings::default() };
        let mut link = Link::new(settings, nominal_rate, seed);
        let mut connection = Connection::new(Instant::ZERO, round_trip);
        let mut sent_at = Instant::ZERO;
        let measure_duration = |index| {
            let (mut now, mut missing_bytes) = (sent_at + round_trip, bytes);
            // The acknowledgements of the previous response have arrived meanwhile.
            while connection.poll_timeout() <= now && !connection.acknowledgements.is_empty() {
                connection.poll_transmission(connection.poll_timeout());
            }
            connection.push_response(now, RequestId(index), bytes);
            loop {
                while let Some((_, number)) = link.poll_packet(now) {
                    let arrived = connection.record_arrival(number, now + round_trip);
                    missing_bytes -= arrived.map_or(0, |arrived| arrived.payload_bytes);
                }
                while let Some(sent) = connection.poll_transmission(now) {
                    link.push_packet(now, HEADER_BYTES + sent.payload_bytes, sent.number);
                }
                if missing_bytes == 0 {
                    let duration = now - sent_at;
                    sent_at += duration.max(REQUEST_INTERVAL);
                    return duration.as_millis();
                }
                now = link.get_next_exit().min(connection.poll_timeout());
            }
        };
        (0..60).map(measure_duration).collect()
    }

    /// The references are of nginx on Linux with CUBIC. See `journal/http-holder.md`.
    #[test]
    fn durations_are_within_a_quarter_of_nginx() {
        for (path, bytes, expected_first_ms, expected_mean_ms) in [
            ((40, 20, 0.0), 15_000, 82, 82),
            ((40, 20, 0.0), 210_000, 210, 143),
            ((40, 6, 0.0), 210_000, 356, 334),
            ((100, 20, 0.0), 15_000, 202, 107),
            ((100, 20, 0.0), 210_000, 450, 201),
            ((70, 20, 0.005), 210_000, 372, 637),
        ] {
            let runs: Vec<_> = (0..8).map(|seed| measure_durations(path, bytes, seed)).collect();
            let first_ms = runs.iter().map(|run| run[0]).sum::<u64>() / 8;
            let mean_ms = runs.iter().flat_map(|run| &run[1..]).sum::<u64>() / (8 * 59);
            for (actual, expected) in [(first_ms, expected_first_ms), (mean_ms, expected_mean_ms)] {
                assert!(
                    actual.abs_diff(expected) <= expected / 4,
                    "{path:?}, {bytes} bytes: {actual} ms"
                );
            }
        }
    }
}
