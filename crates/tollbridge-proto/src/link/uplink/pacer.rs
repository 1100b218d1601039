//! The gate that keeps a short queue in the uplink while media waits.
//!
//! A queue that is short but not empty keeps the link busy, and makes the reported delays depend
//! on its rate. The rest of the backlog stays in the peer, where priorities apply to it.

use super::model::{Model, convert_to_duration, convert_to_millis};
use crate::Instant;

/// A closed gate opens when the predicted delay has fallen to this.
const RESUME_DELAY_MS: f32 = 14.0;
/// A burst may start up to this predicted delay. The gap to the value above batches wake-ups.
const START_DELAY_MS: f32 = 20.0;
/// A burst may continue up to this predicted delay.
const CONTINUE_DELAY_MS: f32 = 34.0;

/// The modelled backlog of the uplink.
#[derive(Debug, Clone)]
pub struct Pacer {
    model: Model,
    backlog: f32,
    backlog_time: Instant,
    /// Scales the delay thresholds for a link whose queue is shorter than they are.
    delay_factor: f32,
}

impl Pacer {
    pub fn new(now: Instant, model: Model) -> Self {
        Self { model, backlog: 0.0, backlog_time: now, delay_factor: 1.0 }
    }

    pub fn set_state(&mut self, now: Instant, model: Model, backlog: f32, delay_factor: f32) {
        *self = Self { model, backlog, backlog_time: now, delay_factor };
    }

    /// Adds a packet to the backlog, and returns its predicted delay in milliseconds.
    pub fn record_packet(&mut self, now: Instant, bytes: u32) -> f32 {
        self.backlog = self.get_backlog(now) + bytes as f32;
        self.backlog_time = now;
        self.model.predict_delay_ms(self.backlog)
    }

    pub fn get_send_time(&self, now: Instant, is_continuation: bool) -> Instant {
        let depth = self.model.depth.max(0.0);
        let delay_ms = (self.get_backlog(now) - depth) / self.model.rate;
        let max_delay_ms = if is_continuation { CONTINUE_DELAY_MS } else { START_DELAY_MS };
        if delay_ms <= max_delay_ms * self.delay_factor {
            return now;
        }
        now + convert_to_duration(delay_ms - RESUME_DELAY_MS * self.delay_factor)
    }

    fn get_backlog(&self, now: Instant) -> f32 {
        self.model.drain(self.backlog, convert_to_millis(now - self.backlog_time))
    }
}
