//! The congestion window of TCP CUBIC (RFC 9438).

use tollbridge_proto::{Duration, Instant};

const INITIAL_WINDOW: f64 = 10.0;
const MIN_WINDOW: f64 = 2.0;
/// The constants `C`, `β` and `α` of the RFC.
const CUBIC_SCALE: f64 = 0.4;
const DECREASE_FACTOR: f64 = 0.7;
const RENO_INCREASE: f64 = 3.0 * (1.0 - DECREASE_FACTOR) / (1.0 + DECREASE_FACTOR);

/// A congestion window, in packets.
#[derive(Debug)]
pub struct CubicWindow {
    window: f64,
    /// `None` during the first slow start.
    epoch: Option<Epoch>,
    /// After an idle time, slow start returns to this window.
    restart_limit: f64,
}

/// The time since the last reduction of the window.
#[derive(Debug, Clone, Copy)]
struct Epoch {
    start: Instant,
    /// The window before the reduction.
    max_window: f64,
    reno_window: f64,
}

impl Default for CubicWindow {
    fn default() -> Self {
        Self { window: INITIAL_WINDOW, epoch: None, restart_limit: 0.0 }
    }
}

impl CubicWindow {
    /// Returns the number of packets that may be in flight.
    pub fn get_size(&self) -> f64 {
        self.window
    }

    /// Grows the window for one delivered packet.
    pub fn record_acknowledgement(&mut self, now: Instant, round_trip: Duration) {
        match &mut self.epoch {
            Some(epoch) if self.window >= self.restart_limit => {
                epoch.reno_window += RENO_INCREASE / self.window;
                let target = epoch.compute_cubic_window(now + round_trip);
                self.window += (target / self.window - 1.0).clamp(0.0, 0.5);
                self.window = self.window.max(epoch.reno_window);
            }
            _ => self.window += 1.0,
        }
    }

    /// Reduces the window for a lost packet, unless that was sent before the last reduction.
    pub fn record_loss(&mut self, now: Instant, round_trip: Duration) {
        if self.epoch.is_none_or(|epoch| now > epoch.start + round_trip) {
            let max_window = self.window;
            self.window = (max_window * DECREASE_FACTOR).max(MIN_WINDOW);
            self.epoch = Some(Epoch { start: now, max_window, reno_window: self.window });
            self.restart_limit = 0.0;
        }
    }

    /// Halves the window for each of `timeout_count` idle retransmission timeouts (RFC 2861).
    pub fn restart_after_idle(&mut self, timeout_count: u32) {
        self.restart_limit = self.restart_limit.max(self.window);
        let halved = self.window / f64::from(timeout_count).exp2();
        self.window = halved.max(self.window.min(INITIAL_WINDOW));
    }
}

impl Epoch {
    fn compute_cubic_window(&self, time: Instant) -> f64 {
        let plateau_s = (self.max_window * (1.0 - DECREASE_FACTOR) / CUBIC_SCALE).cbrt();
        self.max_window + CUBIC_SCALE * ((time - self.start).as_secs_f64() - plateau_s).powi(3)
    }
}
