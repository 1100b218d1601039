//! Estimates the downlink from the spacing of packets that waited behind one another.

use super::super::path::Arrival;
use super::Timing;
use crate::{Bitrate, Duration, Instant};

/// A packet was waiting if it was due at the link this long, plus noise, before its predecessor left.
const MIN_WAIT: Duration = Duration::from_millis(2);
/// A sample is complete at this duration or size.
const SAMPLE_DURATION: Duration = Duration::from_millis(40);
const SAMPLE_BYTES: u32 = 30_000;
const MIN_SAMPLE_BYTES: u32 = 4_000;
const SAMPLE_COUNT: usize = 15;
const MIN_SAMPLE_COUNT: usize = 3;
const MAX_SAMPLE_AGE: Duration = Duration::from_millis(1_500);

/// Recent samples of the rate at which the link delivered waiting packets.
#[derive(Debug, Clone, Default)]
pub struct Dispersion {
    bytes: u32,
    duration: Duration,
    next_index: usize,
    samples: [(Instant, Bitrate); SAMPLE_COUNT],
}

impl Dispersion {
    pub fn handle_arrival(&mut self, now: Instant, arrival: &Arrival, timing: Timing) {
        let margin = MIN_WAIT + timing.jitter * 2 + arrival.sender_delay / 4;
        if timing.excess <= timing.gap + margin {
            return;
        }
        self.bytes = self.bytes.saturating_add(arrival.wire_bytes);
        self.duration += timing.gap;
        if self.bytes >= SAMPLE_BYTES
            || (self.duration >= SAMPLE_DURATION && self.bytes >= MIN_SAMPLE_BYTES)
        {
            self.samples[self.next_index] =
                (now, Bitrate::from_transfer(self.bytes.into(), self.duration));
            self.next_index = (self.next_index + 1) % SAMPLE_COUNT;
            (self.bytes, self.duration) = (0, Duration::ZERO);
        }
    }

    /// Returns the median of the recent samples, unless there are too few.
    pub fn compute_estimate(&self, now: Instant) -> Option<Bitrate> {
        let mut rates = self
            .samples
            .map(|(time, rate)| if now - time <= MAX_SAMPLE_AGE { rate } else { Bitrate::ZERO });
        rates.sort_unstable();
        let recent = &rates[rates.partition_point(|&rate| rate == Bitrate::ZERO)..];
        (recent.len() >= MIN_SAMPLE_COUNT).then(|| recent[recent.len() / 2])
    }
}
