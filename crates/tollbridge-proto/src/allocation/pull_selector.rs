//! The stripes that a leaf requests from its neighbours' remainders, in place of a subscription.
//!
//! Uplink is granted in whole stripes, so each relay has a remainder of up to one stripe. Together,
//! the remainders of a viewer's neighbours are one more supplier, whose price is zero.

use super::{Need, Supplier, value};
use crate::Duration;
use crate::parameters::COMMON_AGE_SHARE;
use crate::stream::MAX_STRIPE_COUNT;
use crate::wire::StripeSet;

/// The share of the horizon by which a pulled segment arrives.
const PULL_LAG_SHARE: f64 = 0.45;
/// The weight of one sample in the idle uplink.
const IDLE_GAIN: f32 = 0.25;
/// The idle uplink, in stripes, at which a viewer starts to pull its first stripe. It exceeds one,
/// because other viewers see the same uplink. Each further stripe needs one more.
const START_IDLE_STRIPE_COUNT: f32 = 2.0;

/// The pulled stripes, and the idle uplink that supports them.
#[derive(Debug, Default)]
pub struct PullSelector {
    pulled: StripeSet,
    /// For each stripe, the smoothed idle uplink of its holders, in multiples of the stripe's rate.
    idle_stripe_counts: [f32; MAX_STRIPE_COUNT],
}

impl PullSelector {
    pub fn is_pulled(&self, stripe: usize) -> bool {
        self.pulled.contains(stripe)
    }

    /// Samples the idle uplink for `need`, and may start to pull it. `max_cost` is the cost below
    /// which its working parent is worth leaving. A falling sample ends no pull, since the viewer's
    /// own requests lower it.
    pub fn update_stripe(
        &mut self,
        need: &Need,
        suppliers: &[Supplier<'_>],
        horizon: Duration,
        max_cost: Option<f32>,
    ) {
        let age = horizon.scale_by(COMMON_AGE_SHARE);
        let sample: f32 = suppliers.iter().map(|supplier| supplier.get_idle_share(need, age)).sum();
        let idle_count = &mut self.idle_stripe_counts[need.stripe];
        *idle_count += IDLE_GAIN * (sample - *idle_count);
        let cost = value::compute_delay_cost(horizon.scale_by(PULL_LAG_SHARE), horizon, 1.0);
        if *idle_count >= START_IDLE_STRIPE_COUNT + self.pulled.len() as f32
            && need.stripe > 0
            && !need.is_relay()
            && max_cost.is_some_and(|max_cost| cost < max_cost)
        {
            self.pulled.insert(need.stripe);
        }
    }

    /// Stops pulling the stripes outside `stripes`, and resets their idle uplink.
    pub fn retain_stripes(&mut self, stripes: StripeSet) {
        for stripe in (self.pulled - stripes).iter() {
            self.pulled.remove(stripe);
            self.idle_stripe_counts[stripe] = 0.0;
        }
    }
}
