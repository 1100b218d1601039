//! The state of a peer while the broadcast has no feed, and just after its return.

use crate::clock::get_step;
use crate::stream::{ChunkHeader, Timeline};
use crate::{Duration, Instant};

/// A [`BorrowedClock`] that differs by more from an origin's has come from a replayed chunk.
const MAX_BORROWED_CLOCK_ERROR: Duration = Duration::from_secs(2);

/// A dormant peer holds parents and children as if segments arrived on time, and requests nothing.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Dormancy {
    /// The peer has never been dormant.
    #[default]
    Never,
    Dormant,
    /// It has resumed at `resumed_at`. A parent owes it a base segment by `base_due_at`.
    Resumed {
        resumed_at: Instant,
        base_due_at: Option<Instant>,
    },
}

/// The stream time by a signed chunk, for a viewer that no origin has told the clock yet.
///
/// The chunk may be a replay, so this clock serves to relay and to request, and never to play.
#[derive(Debug, Clone, Copy)]
pub struct BorrowedClock {
    pub timeline: Timeline,
    stream_time: Duration,
    read_at: Instant,
}

impl BorrowedClock {
    /// Creates the clock on which the chunk of `header` is `lag` old at `now`.
    pub fn new(now: Instant, header: &ChunkHeader, lag: Duration) -> Self {
        let stream_time = header.publication_time + lag;
        Self { timeline: header.epoch.timeline, stream_time, read_at: now }
    }

    pub fn get_time(&self, now: Instant) -> Duration {
        self.stream_time + (now - self.read_at)
    }

    /// Returns whether it agrees with the clock of `timeline` that reads `stream_time` at `now`.
    pub fn matches_clock(&self, now: Instant, timeline: Timeline, stream_time: Duration) -> bool {
        self.timeline == timeline
            && get_step(self.get_time(now), stream_time) <= MAX_BORROWED_CLOCK_ERROR
    }
}
