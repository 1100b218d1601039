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
