//! A sender that always has data, under the congestion control of TCP CUBIC (RFC 9438).

use std::collections::VecDeque;

use tollbridge_proto::{Duration, Instant};

/// The size of each of the flow's IP packets.
pub const PACKET_BYTES: u16 = 1500;
/// The round trip outside the queue: both directions of an access link, and a nearby server.
const BASE_ROUND_TRIP: Duration = Duration::from_millis(30);
const INITIAL_WINDOW: f64 = 10.0;
const MIN_WINDOW: f64 = 2.0;
/// The constants `C`, `β` and `α` of the RFC.
const CUBIC_SCALE: f64 = 0.4;
const DECREASE_FACTOR: f64 = 0.7;
const RENO_INCREASE: f64 = 3.0 * (1.0 - DECREASE_FACTOR) / (1.0 + DECREASE_FACTOR);

/// Windows are in packets. The flow loses packets only at a full queue.
#[derive(Debug)]
pub struct BulkFlow {
    window: f64,
    in_flight_count: u32,
    /// When the sender learns of each departed or dropped packet, and whether it was dropped.
    feedback: VecDeque<(Instant, bool)>,
    /// `None` during slow start.
    epoch: Option<Epoch>,
}

/// The time since the last reduction of the window.
#[derive(Debug, Clone, Copy)]
struct Epoch {
    start: Instant,
    /// The window before the reduction.
    max_window: f64,
    reno_window: f64,
}

impl BulkFlow {
    pub fn new() -> Self {
        Self { window: INITIAL_WINDOW, in_flight_count: 0, feedback: VecDeque::new(), epoch: None }
    }

    /// Returns whether the window allows another packet, and counts it if so.
    pub fn take_packet(&mut self) -> bool {
        let is_allowed = f64::from(self.in_flight_count + 1) <= self.window;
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
        match (&mut self.epoch, is_dropped) {
            // The packet was sent before the last reduction.
            (Some(epoch), true) if now <= epoch.start + BASE_ROUND_TRIP => {}
            (_, true) => {
                let max_window = self.window;
                self.window = (max_window * DECREASE_FACTOR).max(MIN_WINDOW);
                self.epoch = Some(Epoch { start: now, max_window, reno_window: self.window });
            }
            (None, false) => self.window += 1.0,
            (Some(epoch), false) => {
                epoch.reno_window += RENO_INCREASE / self.window;
                let target = epoch.compute_cubic_window(now + BASE_ROUND_TRIP);
                self.window += (target / self.window - 1.0).clamp(0.0, 0.5);
                self.window = self.window.max(epoch.reno_window);
            }
        }
    }
}

impl Epoch {
    fn compute_cubic_window(&self, time: Instant) -> f64 {
        let plateau_s = (self.max_window * (1.0 - DECREASE_FACTOR) / CUBIC_SCALE).cbrt();
        self.max_window + CUBIC_SCALE * ((time - self.start).as_secs_f64() - plateau_s).powi(3)
    }
}
