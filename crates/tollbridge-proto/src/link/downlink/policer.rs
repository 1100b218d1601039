//! Detects a policer, which drops the excess and queues nothing.
//!
//! Its token bucket is empty at each loss, so the rate that arrives between two losses is its own.

use super::super::path::Arrival;
use super::loss::{LossDetector, LossSample};
use crate::{Bitrate, Duration, Instant};

/// A sample runs from a loss to the first loss after this time.
const SAMPLE_DURATION: Duration = Duration::from_millis(500);
/// An overloaded policer drops packets of every chunk, so a longer time without loss ends a sample.
const MAX_LOSS_INTERVAL: Duration = Duration::from_millis(300);
/// The loss on most paths that shows an overload, beyond 1.5 times the background loss.
const MIN_OVERLOAD_LOSS: f64 = 0.15;
/// The weight of one sample in the background loss, and the time without a sample that resets it.
const BACKGROUND_GAIN: f64 = 0.2;
const BACKGROUND_TIMEOUT: Duration = Duration::from_secs(3);
/// No repair within the playout delay makes up for a higher loss.
const MAX_BACKGROUND_LOSS: f64 = 0.4;

/// Distinguishes a policer's losses from those that do not depend on the load.
#[derive(Debug, Clone, Default)]
pub struct PolicerDetector {
    /// The packets since the first loss of the current sample.
    sample: Option<LossDetector>,
    lost_at: Instant,
    /// The smoothed loss of consecutive samples. Loss that outlasts a lower load is not caused by it.
    background_loss: f64,
    sampled_at: Instant,
}

impl PolicerDetector {
    /// Discards the current sample, whose losses have another cause.
    pub fn cancel_sample(&mut self) {
        self.sample = None;
    }

    /// Repairs make up for background loss, so none explains an incomplete chunk.
    pub fn handle_shortfall(&mut self) {
        self.background_loss = 0.0;
    }

    /// Returns the policer's rate if this arrival completes a sample that shows an overload.
    pub fn handle_arrival(&mut self, now: Instant, arrival: &Arrival) -> Option<Bitrate> {
        if now > self.lost_at + MAX_LOSS_INTERVAL {
            self.cancel_sample();
        }
        if let Some(sample) = &mut self.sample {
            // A policer drops the end of a burst, which a control packet may be the first to show.
            let is_media = arrival.is_media || arrival.lost_count > 0;
            sample.handle_arrival(now, &Arrival { is_media, ..*arrival });
        }
        if arrival.lost_count == 0 {
            return None;
        }
        self.lost_at = now;
        let detector = self.sample.get_or_insert_with(|| LossDetector::new(now));
        let sample = detector.take_sample(now, SAMPLE_DURATION)?;
        self.detect_overload(now, sample).then_some(sample.received_rate)
    }

    fn detect_overload(&mut self, now: Instant, sample: LossSample) -> bool {
        if now > std::mem::replace(&mut self.sampled_at, now) + BACKGROUND_TIMEOUT {
            self.background_loss = 0.0;
        }
        // The second term is about two standard errors of the loss.
        let tolerance = 1.5 * self.background_loss + 0.8 / f64::from(sample.packet_count).sqrt();
        if sample.lost_share < MAX_BACKGROUND_LOSS {
            self.background_loss += BACKGROUND_GAIN * (sample.lost_share - self.background_loss);
        }
        sample.lost_share > MIN_OVERLOAD_LOSS + tolerance
    }
}
