//! The price update: a projected subgradient step on one uplink constraint.

use super::demand::{LAYER_VALUE, PLAYING_VALUE};
use crate::{Bitrate, Duration, LAYER_COUNT};

/// Values are multiples of [`PLAYING_VALUE`], up to that of the base layer.
const VALUE_CLASS_COUNT: usize = LAYER_COUNT * (LAYER_VALUE / PLAYING_VALUE) as usize + 2;
/// Time constant with which unmet demand is forgotten.
const DEMAND_MEMORY: Duration = Duration::from_millis(1_000);
/// Less recent demand than this counts as none.
const MIN_UNMET_KBPS: f32 = 20.0;
/// A longer step, as after a pause, counts as this many seconds.
const MAX_STEP_S: f64 = 0.15;
/// Price change per second and per kbit/s of excess demand.
const STEP_SIZE: f32 = 0.2;
/// Bound on the price change per second, which keeps one step below [`TOLERANCE`].
const MAX_SLOPE: f32 = 250.0;
/// Price decrease per second that brings a full relay without excess demand back to zero.
const DECAY_SLOPE: f32 = 40.0;
/// The price oscillates around the marginal value by less than this.
const TOLERANCE: u16 = 40;

/// The multiplier of a relay's uplink constraint, in the units of a bid's value.
///
/// It settles at the value above which unmet demand equals spare uplink.
#[derive(Debug, Default)]
pub struct Price {
    value: f32,
    /// Recent demand that found no uplink here or at a neighbour, by value class.
    unmet_kbps: [f32; VALUE_CLASS_COUNT],
}

impl Price {
    /// Returns whether a bid of `value` pays `price`.
    pub fn is_affordable(price: u16, value: u16) -> bool {
        price <= value + TOLERANCE
    }

    pub fn get_value(&self) -> u16 {
        self.value as u16
    }

    /// Records `rate` of demand at `value` that was refused, revoked or reported as unmet.
    pub fn add_unmet_demand(&mut self, value: u16, rate: Bitrate) {
        self.unmet_kbps[usize::from(value / PLAYING_VALUE)] += rate.as_kbps() as f32;
    }

    /// Returns whether any demand went unmet in the last few seconds.
    pub fn has_unmet_demand(&self) -> bool {
        self.unmet_kbps.iter().sum::<f32>() > MIN_UNMET_KBPS
    }

    /// Takes one step of length `elapsed`.
    pub fn update(&mut self, elapsed: Duration, spare: Bitrate) {
        let seconds = elapsed.as_secs_f64().min(MAX_STEP_S) as f32;
        let first_class = usize::from(self.get_value() / PLAYING_VALUE) + 1;
        let excess_kbps =
            self.unmet_kbps.iter().skip(first_class).sum::<f32>() - spare.as_kbps() as f32;
        let slope = (STEP_SIZE * excess_kbps - DECAY_SLOPE).clamp(-MAX_SLOPE, MAX_SLOPE);
        self.value = (self.value + slope * seconds).max(0.0);
        let retained = 1.0 - seconds / DEMAND_MEMORY.as_secs_f64() as f32;
        for kbps in &mut self.unmet_kbps {
            // Rounding down ends the decay at zero, not in subnormal numbers, which are slow.
            *kbps = (*kbps * retained).floor();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    fn run_steps(price: &mut Price, unmet: &[(u16, u64)], spare_kbps: u64) {
        for _ in 0..100 {
            for &(value, kbps) in unmet {
                price.add_unmet_demand(value, Bitrate::from_kbps(kbps));
            }
            price.update(STEP, Bitrate::from_kbps(spare_kbps));
        }
    }

    #[test]
    fn price_settles_at_the_marginal_value() {
        let mut price = Price::default();
        // The memory multiplies each rate by about 9: spare uplink covers the demand at 400 only.
        run_steps(&mut price, &[(400, 30), (200, 150)], 600);
        assert!(Price::is_affordable(price.get_value(), 200));
        assert!(!Price::is_affordable(price.get_value(), 100));
    }

    #[test]
    fn spare_uplink_returns_the_price_to_zero() {
        let mut price = Price::default();
        run_steps(&mut price, &[(550, 300)], 0);
        assert!(price.get_value() >= 540);
        run_steps(&mut price, &[], 600);
        assert_eq!(price.get_value(), 0);
        assert!(!price.has_unmet_demand());
    }
}
