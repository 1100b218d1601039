//! A sender that always has data, under the congestion control of TCP CUBIC (RFC 9438).

use std::collections::VecDeque;

use tollbridge_proto::{Duration, Instant};

use super::CubicWindow;

/// The size of each of the flow's IP packets.
pub const PACKET_BYTES: u16 = 1500;
/// The round trip outside the queue: both directions of an access link, and a nearby server.
const BASE_ROUND_TRIP: Duration = Duration::from_millis(30);

/// The flow loses packets only at a full queue.
#[derive(Debug)]
pub struct BulkFlow {
    window: CubicWindow,
    in_flight_count: u32,
    /// When the sender learns of each departed or dropped packet, and whether it was dropped.
    feedback: VecDeque<(Instant, bool)>,
}

impl BulkFlow {
    pub fn new() -> Self {
        Self { window: CubicWindow::default(), in_flight_count: 0, feedback: VecDeque::new() }
    }

    /// Returns whether the window allows another packet, and counts it if so.
    pub fn take_packet(&mut self) -> bool {
        let is_allowed = f64::from(self.in_flight_count + 1) <= self.window.get_size();
        self.in_flight_count += u32::from(is_allowed);
        is_allowed
    }

    /// Records that a packet has left the queue at `now`, or was dropped by it.
    pub fn record_outcome(&mut self, now: Instant, is_dropped: bool) {
        self.feedback.push_back((now + BASE_ROUND_TRIP, is_dropped));
    }

    /// Returns when [`handle_feedback`](Self::handle_feedback) is next due.
    pub fn get_next_feedback(&self) -> Instant {
        self.feedback.front().map_or(Instant::NEVER, |&(time, _)| time)
    }

    pub fn handle_feedback(&mut self) {
        let Some((now, is_dropped)) = self.feedback.pop_front() else { return };
        self.in_flight_count -= 1;
        match is_dropped {
            true => self.window.record_loss(now, BASE_ROUND_TRIP),
            false => self.window.record_acknowledgement(now, BASE_ROUND_TRIP),
        }
    }
}
