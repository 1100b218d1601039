//! What a viewer knows of one supplier: its buffer map, request window and response time.

use tollbridge_proto::session::SessionId;
use tollbridge_proto::{Duration, Instant};

use crate::buffer_map::BufferMap;
use crate::tuning::Tuning;

const INITIAL_WINDOW: f32 = 2.0;
const INITIAL_RESPONSE_TIME: Duration = Duration::from_millis(200);
const RESPONSE_TIME_GAIN: f64 = 0.25;

#[derive(Debug)]
pub struct Supplier {
    pub id: SessionId,
    /// An origin is also a tracker, holds every segment, and is not rotated.
    pub is_origin: bool,
    pub added_at: Instant,
    pub map: BufferMap,
    pub map_received_at: Instant,
    /// The drain time of the supplier's queue when it sent `map`.
    pub backlog: Duration,
    /// Smoothed time from a request to the complete segment.
    pub response_time: Duration,
    /// Segments received, with exponential decay.
    pub productivity: f32,
    pub outstanding_count: u8,
    window: f32,
    rejected_rank: f32,
    backoff_end: Instant,
}

impl Supplier {
    pub fn new(now: Instant, id: SessionId, is_origin: bool) -> Self {
        Self {
            id,
            is_origin,
            added_at: now,
            map: BufferMap::default(),
            map_received_at: now,
            backlog: Duration::ZERO,
            response_time: INITIAL_RESPONSE_TIME,
            productivity: 0.0,
            outstanding_count: 0,
            window: INITIAL_WINDOW,
            rejected_rank: 0.0,
            backoff_end: now,
        }
    }

    /// Returns whether the window and the last rejection allow a request of service rank `rank`.
    pub fn can_request(&self, now: Instant, rank: f32, tuning: &Tuning) -> bool {
        f32::from(self.outstanding_count) + 1.0 <= self.window.max(tuning.min_window)
            && (now >= self.backoff_end || rank < self.rejected_rank - 0.5)
    }

    /// Increases the window additively.
    pub fn record_delivery(&mut self, response_time: Duration, tuning: &Tuning) {
        self.response_time = self.response_time.scale_by(1.0 - RESPONSE_TIME_GAIN)
            + response_time.scale_by(RESPONSE_TIME_GAIN);
        self.productivity += 1.0;
        self.window = (self.window + 1.0 / self.window).min(tuning.max_window).max(1.0);
    }

    /// Decreases the window multiplicatively, after a rejection or a timeout.
    pub fn record_failure(&mut self, now: Instant, rank: f32, tuning: &Tuning) {
        self.window = (self.window * 0.6).max(1.0);
        self.rejected_rank = rank;
        self.backoff_end = now + tuning.rejection_backoff;
    }
}
