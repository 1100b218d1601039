//! The time that a neighbour takes to answer, and the timeout that follows from it.

use crate::Duration;

/// Covers the timers of both peers and one segment ahead in the neighbour's pacer.
const MIN_MARGIN: Duration = Duration::from_millis(100);

/// A smoothed round trip and its deviation, with the gains of RFC 6298, section 2.
#[derive(Debug, Clone, Copy)]
pub struct RoundTrip {
    smoothed: Duration,
    deviation: Duration,
    minimum: Duration,
}

impl RoundTrip {
    /// Starts from the duration of a handshake, which takes at least one round trip.
    pub fn new(first_sample: Duration) -> Self {
        Self { smoothed: first_sample, deviation: first_sample / 8, minimum: first_sample }
    }

    pub fn record_sample(&mut self, sample: Duration) {
        self.minimum = self.minimum.min(sample);
        let error = (sample - self.smoothed) + (self.smoothed - sample);
        self.deviation = (self.deviation * 3 + error) / 4;
        // Queues only add delay, so a short sample is more informative than a long one.
        let weight = if sample < self.smoothed { 4 } else { 1 };
        self.smoothed = (self.smoothed * (8 - weight) + sample * weight) / 8;
    }

    pub fn get_smoothed(&self) -> Duration {
        self.smoothed
    }

    /// Returns the shortest sample, which contains the least of any queue.
    pub fn get_minimum(&self) -> Duration {
        self.minimum
    }

    /// Returns the time after which an answer is overdue. It precedes the timeout, so that a probe
    /// can test the peer's own link first.
    pub fn get_overdue_time(&self) -> Duration {
        self.get_timeout() - MIN_MARGIN / 2
    }

    /// Returns the time after which an answer counts as lost.
    pub fn get_timeout(&self) -> Duration {
        self.smoothed + self.deviation * 2 + MIN_MARGIN
    }
}

#[cfg(test)]
mod tests;
