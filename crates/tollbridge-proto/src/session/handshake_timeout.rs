//! The time after which a handshake fails, which follows the measured round trip.

use std::collections::VecDeque;

use super::packet::InitiationReference;
use super::timers::CONFIRMATION_TIMEOUT;
use crate::{Duration, Instant};

/// The timeout without a recent round trip, and its minimum.
const MIN_TIMEOUT: Duration = Duration::from_millis(1_500);
/// The time for which a round trip counts.
const SAMPLE_RETENTION: Duration = Duration::from_secs(30);
/// The failed handshakes whose late responses still measure a round trip.
const MAX_EXPIRED_COUNT: usize = 16;

/// Twice the last round trip of a probe or a handshake. A queue in the node's own link delays all
/// of its paths, so they share one value.
#[derive(Default)]
pub(super) struct HandshakeTimeout {
    /// When the last round trip was measured, and its value.
    sample: Option<(Instant, Duration)>,
    /// The handshakes that have timed out, each with its start, oldest first.
    expired: VecDeque<(InitiationReference, Instant)>,
}

impl HandshakeTimeout {
    /// Returns the timeout of a handshake that starts at `now`.
    pub fn get_duration(&self, now: Instant) -> Duration {
        let sample = self.sample.filter(|&(measured_at, _)| now - measured_at < SAMPLE_RETENTION);
        sample.map_or(MIN_TIMEOUT, |(_, round_trip)| {
            (round_trip * 2).clamp(MIN_TIMEOUT, CONFIRMATION_TIMEOUT)
        })
    }

    /// Records the answer to a probe or an initiation that left at `sent_at`.
    pub fn record_answer(&mut self, now: Instant, sent_at: Instant) {
        self.sample = Some((now, now - sent_at));
    }

    /// Records that the handshake `reference` has timed out.
    pub fn record_expiry(&mut self, reference: InitiationReference, started_at: Instant) {
        if self.expired.len() == MAX_EXPIRED_COUNT {
            self.expired.pop_front();
        }
        self.expired.push_back((reference, started_at));
    }

    /// Records a response to `reference`, if that handshake has timed out.
    pub fn record_late_response(&mut self, now: Instant, reference: InitiationReference) {
        let index = self.expired.iter().position(|(other, _)| *other == reference);
        if let Some((_, started_at)) = index.and_then(|index| self.expired.remove(index)) {
            self.record_answer(now, started_at);
        }
    }
}
