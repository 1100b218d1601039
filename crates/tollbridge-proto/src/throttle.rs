//! The factor by which a busy origin lengthens its viewers' intervals between control messages.
//!
//! An origin cannot shed that load alone: reading a datagram costs half as much as answering it, and
//! a missing answer causes a retry. See `journal/overload-retries.md`.

use serde::{Deserialize, Serialize};

use crate::Duration;

/// The interval between pings to a primary origin that answers.
pub const PING_INTERVAL: Duration = Duration::from_secs(2);
/// No throttle makes it longer, so that the origin's counts and the news of an end stay current.
const MAX_PING_INTERVAL: Duration = Duration::from_secs(4);
/// The most that a throttle adds to the silence between two pings.
pub const MAX_PING_EXTENSION: Duration =
    Duration::from_micros(MAX_PING_INTERVAL.as_micros() - PING_INTERVAL.as_micros());
/// The steps of a [`Throttle`] that double its factor.
const STEPS_PER_DOUBLING: f64 = 8.0;
/// The binary logarithm of the greatest factor.
const MAX_DOUBLING_COUNT: f64 = 6.0;
/// The share of the event loop's time up to which viewers are not throttled. The rest absorbs bursts.
const TARGET_LOAD: f64 = 0.8;
/// The load that stands for an event loop whose sessions wait, and whose demand is thus unknown.
const OVERLOADED_LOAD: f64 = 1.6;
/// Doublings per second and unit of excess load.
const INTEGRAL_GAIN: f64 = 2.0;
/// Doublings per unit of excess load. Viewers learn the factor up to 4 s late, so the integral alone
/// would oscillate.
const PROPORTIONAL_GAIN: f64 = 2.5;
/// The tick after a pause of the process counts for at most this long.
const MAX_STEP_DURATION: Duration = Duration::from_millis(250);

/// A factor from 1 to 64 on the intervals of a viewer's messages to origins.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Throttle(u8);

impl Throttle {
    /// The factor 1.
    pub const NONE: Self = Self(0);

    /// Returns the throttle that is nearest to `factor`.
    pub fn from_factor(factor: f64) -> Self {
        Self((factor.log2().min(MAX_DOUBLING_COUNT) * STEPS_PER_DOUBLING).round() as u8)
    }

    /// Returns the factor for messages that the base layer does not need.
    pub fn get_factor(self) -> f64 {
        (f64::from(self.0) / STEPS_PER_DOUBLING).min(MAX_DOUBLING_COUNT).exp2()
    }

    /// Returns the throttle for messages that the base layer needs: the square root of this one.
    #[must_use]
    pub fn to_urgent(self) -> Self {
        Self::from_factor(self.get_factor().sqrt())
    }

    /// Returns `interval` times the factor.
    pub fn scale_interval(self, interval: Duration) -> Duration {
        interval + self.get_extension(interval)
    }

    /// Returns the time that the factor adds to `interval`.
    pub fn get_extension(self, interval: Duration) -> Duration {
        interval.scale_by(self.get_factor() - 1.0)
    }

    /// Returns `interval` between two pings times the factor, up to [`MAX_PING_INTERVAL`].
    pub(crate) fn scale_ping_interval(self, interval: Duration) -> Duration {
        self.scale_interval(interval).min(MAX_PING_INTERVAL.max(interval))
    }

    /// Returns the time that the factor adds to the silence of a session between two pings.
    pub(crate) fn get_ping_extension(self) -> Duration {
        self.scale_ping_interval(PING_INTERVAL) - PING_INTERVAL
    }
}

/// A PI controller that finds the least throttle which keeps an origin's event loop at [`TARGET_LOAD`].
#[derive(Debug, Default)]
pub struct ThrottleController {
    /// The integral term, in doublings.
    integral: f64,
    throttle: Throttle,
}

impl ThrottleController {
    /// Takes the step for `elapsed`. `load` is the smoothed share of the time for which the event loop works.
    pub fn update_throttle(&mut self, elapsed: Duration, load: f64, is_overloaded: bool) {
        let demand = if is_overloaded && load > TARGET_LOAD { OVERLOADED_LOAD } else { load };
        let step_s = elapsed.min(MAX_STEP_DURATION).as_secs_f64();
        self.integral += INTEGRAL_GAIN * (demand - TARGET_LOAD) * step_s;
        self.integral = self.integral.clamp(0.0, MAX_DOUBLING_COUNT);
        let doubling_count = self.integral + PROPORTIONAL_GAIN * (load - TARGET_LOAD);
        self.throttle = Throttle::from_factor(doubling_count.exp2());
    }

    /// Returns whether the load exceeds the target even at the greatest factor.
    pub fn is_exhausted(&self) -> bool {
        self.integral >= MAX_DOUBLING_COUNT
    }

    pub fn get_throttle(&self) -> Throttle {
        self.throttle
    }
}

#[cfg(test)]
mod tests;
