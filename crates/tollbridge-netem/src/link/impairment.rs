//! What happens to a packet by chance: loss, jitter and reordering.

use fastrand::Rng;
use tollbridge_proto::Duration;

use super::LinkSettings;

/// A reordered packet is held for up to this long.
const MAX_HOLD_TIME: Duration = Duration::from_millis(10);
/// Random fractions are in units of the inverse of this.
const FRACTION_SCALE: f64 = (1u64 << 32) as f64;

/// The draws for one packet.
#[derive(Debug, Clone, Copy)]
pub struct Fate {
    pub is_lost: bool,
    pub jitter_micros: u32,
    /// A further delay, during which later packets pass this one.
    pub hold_micros: u16,
}

/// Loss is a Markov chain of two states (Gilbert, 1960): its probability depends on whether the
/// previous packet was lost.
#[derive(Debug)]
pub struct Impairments {
    rng: Rng,
    /// The scaled probability of loss after a delivered packet, and after a lost one.
    loss_thresholds: [f64; 2],
    was_lost: bool,
    jitter: Duration,
    reorder: f64,
}

impl Impairments {
    pub fn new(settings: &LinkSettings, seed: u64) -> Self {
        let (loss, repeat) = (settings.loss, 1.0 - 1.0 / settings.loss_burst_packets);
        // Independent losses already have a mean run of `1 / (1 - loss)` packets.
        let probabilities =
            if repeat > loss { [loss * (1.0 - repeat) / (1.0 - loss), repeat] } else { [loss; 2] };
        Self {
            rng: Rng::with_seed(seed),
            loss_thresholds: probabilities.map(|probability| probability * FRACTION_SCALE),
            was_lost: false,
            jitter: settings.jitter,
            reorder: settings.reorder,
        }
    }

    #[inline]
    pub fn draw_fate(&mut self) -> Fate {
        let random_bits = self.rng.u64(..);
        let threshold = self.loss_thresholds[usize::from(self.was_lost)];
        self.was_lost = f64::from(random_bits as u32) < threshold;
        let is_held = self.reorder > 0.0 && self.rng.f64() < self.reorder;
        Fate {
            is_lost: self.was_lost,
            jitter_micros: (((random_bits >> 32) * self.jitter.as_micros()) >> 32) as u32,
            hold_micros: if is_held {
                self.rng.u16(1..=MAX_HOLD_TIME.as_micros() as u16)
            } else {
                0
            },
        }
    }
}
