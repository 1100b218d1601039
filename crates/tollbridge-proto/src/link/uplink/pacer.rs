//! The gate that keeps a short queue in the uplink while media waits.
//!
//! A queue that is short but not empty keeps the link busy, and makes the reported delays depend
//! on its rate. The rest of the backlog stays in the peer, where priorities apply to it.

use super::super::{LinkLoad, Priority};
use super::model::{Model, convert_to_bytes_per_ms, convert_to_duration, convert_to_millis};
use crate::{Duration, Instant};

/// A closed gate opens when the predicted delay has fallen to this, which covers a late timer.
const RESUME_DELAY_MS: f32 = 14.0;
/// A burst may start up to this predicted delay. The gap to the value above batches wake-ups.
const START_DELAY_MS: f32 = 20.0;
/// A burst may continue up to this predicted delay.
const CONTINUE_DELAY_MS: f32 = 34.0;
/// The extra delay that is allowed per unit of the rate's relative error, to resolve that error.
const EXPLORATION_MS: f32 = 50.0;
const MAX_EXPLORATION_BYTES: f32 = 30_000.0;
/// The delay factor's least value, its reduction per overflow, and its growth per update.
const MIN_DELAY_FACTOR: f32 = 0.3;
const DELAY_FACTOR_REDUCTION: f32 = 0.7;
const DELAY_FACTOR_RECOVERY: f32 = 1.002;
/// A predicted delay above this makes a report informative.
const VISIBLE_DELAY_MS: f32 = 15.0;
/// After this long without a reported queue, a relay in demand collects enhancements into one
/// burst.
const HOLD_INTERVAL: Duration = Duration::from_millis(700);
const MAX_HOLD_MS: f32 = 250.0;
/// While no report arrives, one burst is sent per this interval.
const SILENT_BURST_INTERVAL: Duration = Duration::from_millis(100);
/// No queue is believed to be longer than this.
const MAX_DELAY_MS: f32 = 1_500.0;

/// The modelled backlog of the uplink.
#[derive(Debug, Clone)]
pub struct Pacer {
    model: Model,
    backlog: f32,
    backlog_time: Instant,
    /// The backlog that does not count toward the delay thresholds.
    allowance: f32,
    /// Scales the delay thresholds for a link whose queue is shorter than they are.
    delay_factor: f32,
    /// No enhancement burst starts before this time.
    hold_end: Instant,
    last_media_time: Instant,
    pub is_silent: bool,
}

impl Pacer {
    pub fn new(now: Instant, model: Model) -> Self {
        Self {
            model,
            backlog: 0.0,
            backlog_time: now,
            allowance: 0.0,
            delay_factor: 1.0,
            hold_end: now,

            last_media_time: now,
            is_silent: false,
        }
    }

    /// Replaces the model and its backlog. The errors are relative for the rate and in bytes for
    /// the depth.
    pub fn set_model(
        &mut self,
        now: Instant,
        model: Model,
        backlog: f32,
        rate_error: f32,
        depth_error: f32,
    ) {
        self.model = model;
        self.set_backlog(now, backlog);
        let exploration = (EXPLORATION_MS * model.rate).min(MAX_EXPLORATION_BYTES)
            * rate_error.min(1.0)
            + depth_error.min(MAX_EXPLORATION_BYTES) * (4.0 * rate_error).min(1.0);
        self.allowance = model.depth.max(0.0) + exploration * self.delay_factor;
    }

    /// `queue_time` is the send time of the last packet that was reported to have met a queue.
    pub fn update(&mut self, now: Instant, load: &LinkLoad, queue_time: Instant) {
        self.delay_factor = (self.delay_factor * DELAY_FACTOR_RECOVERY).min(1.0);
        let is_hold_due = now >= queue_time.max(self.hold_end) + HOLD_INTERVAL;
        if load.is_in_demand && is_hold_due && self.delay_factor > DELAY_FACTOR_REDUCTION.powi(2) {
            let burst_bytes = self.allowance + 2.0 * CONTINUE_DELAY_MS * self.model.rate;
            let hold_ms = burst_bytes / convert_to_bytes_per_ms(load.granted).max(1.0);
            self.hold_end = now + convert_to_duration(hold_ms.min(MAX_HOLD_MS));
        }
    }

    /// Shortens the queue that the gate aims for.
    pub fn handle_overflow(&mut self) {
        self.delay_factor = (self.delay_factor * DELAY_FACTOR_REDUCTION).max(MIN_DELAY_FACTOR);
    }

    /// Adds a packet to the backlog, and returns its predicted delay in milliseconds.
    pub fn record_packet(&mut self, now: Instant, bytes: u32, is_media: bool) -> f32 {
        self.set_backlog(now, self.get_backlog(now) + bytes as f32);
        if is_media {
            self.last_media_time = now;
        }
        self.model.predict_delay_ms(self.backlog)
    }

    /// Returns the time until the modelled queue is empty, without any constant delay.
    pub fn get_queue_delay(&self, now: Instant) -> Duration {
        convert_to_duration((self.get_backlog(now) - self.model.depth.max(0.0)) / self.model.rate)
    }

    /// Returns whether `bytes` more would meet a queue.
    pub fn expects_queue(&self, bytes: u32) -> bool {
        self.backlog + bytes as f32
            > self.model.depth + VISIBLE_DELAY_MS * self.delay_factor * self.model.rate
    }

    pub fn get_send_time(
        &self,
        now: Instant,
        priority: Priority,
        is_continuation: bool,
    ) -> Instant {
        if priority == Priority::Control {
            return now;
        }
        let delay_ms = (self.get_backlog(now) - self.allowance) / self.model.rate;
        let max_delay_ms = if is_continuation { CONTINUE_DELAY_MS } else { START_DELAY_MS };
        let mut send_time = now;
        if delay_ms > max_delay_ms * self.delay_factor {
            send_time += convert_to_duration(delay_ms - RESUME_DELAY_MS * self.delay_factor);
        }
        if !is_continuation && priority == Priority::Enhancement {
            send_time = send_time.max(self.hold_end);
        }
        if !is_continuation && self.is_silent {
            send_time = send_time.max(self.last_media_time + SILENT_BURST_INTERVAL);
        }
        send_time
    }

    fn set_backlog(&mut self, now: Instant, backlog: f32) {
        self.backlog = backlog.min(self.model.depth.max(0.0) + MAX_DELAY_MS * self.model.rate);
        self.backlog_time = now;
    }

    pub fn get_backlog(&self, now: Instant) -> f32 {
        self.model.drain(self.backlog, convert_to_millis(now - self.backlog_time))
    }
}
