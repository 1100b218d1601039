//! The state of a viewer's base layer.

use crate::parameters::{BASE_LATE_TIMEOUT, BASE_MISS_TIMEOUT, BASE_SILENCE_TIMEOUT};
use crate::{CHUNK_DURATION, Duration};

/// How long the base layer has been missing. Each state implies the measures of those before it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum RecoveryState {
    /// Segments arrive.
    Flowing,
    /// One segment is missing. Behind a closed window, pushes stop and the viewer pulls.
    Missed,
    /// The viewer checks that its origin answers and has the feed.
    Late,
    /// The viewer bids for and requests nothing else.
    Silent,
    /// The gap has exceeded the horizon.
    Stopped,
    /// No segment has arrived yet.
    Joining,
}

/// The base layer at one moment.
#[derive(Debug, Clone, Copy)]
pub struct BaseLayer {
    pub state: RecoveryState,
    /// The time since the last segment, or the maximum before the first.
    pub age: Duration,
}

impl BaseLayer {
    pub fn new(age: Duration, horizon: Duration) -> Self {
        let state = match age {
            Duration::MAX => RecoveryState::Joining,
            _ if age >= horizon => RecoveryState::Stopped,
            _ if age > BASE_SILENCE_TIMEOUT => RecoveryState::Silent,
            _ if age > BASE_LATE_TIMEOUT => RecoveryState::Late,
            _ if age >= BASE_MISS_TIMEOUT => RecoveryState::Missed,
            _ => RecoveryState::Flowing,
        };
        Self { state, age }
    }

    pub fn is_silent(self) -> bool {
        self.state >= RecoveryState::Silent
    }

    /// Returns whether segments have arrived before, and one is missing.
    pub fn is_interrupted(self) -> bool {
        (RecoveryState::Missed..RecoveryState::Joining).contains(&self.state)
    }

    /// Returns whether a segment is missing, and the next may still arrive within the horizon.
    pub fn is_recovering(self) -> bool {
        (RecoveryState::Missed..RecoveryState::Stopped).contains(&self.state)
    }

    /// Returns whether the failure that has stopped the base layer may also have hit a neighbour
    /// that has been silent for `silence`.
    pub fn is_neighbour_suspect(self, silence: Duration) -> bool {
        self.is_silent() && silence >= self.get_suspect_silence()
    }

    /// Returns the time since the first missing segment was due.
    pub fn get_suspect_silence(self) -> Duration {
        self.age - CHUNK_DURATION
    }
}
