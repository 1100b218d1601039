//! The rate that an origin's CPU can send, where that is less than its uplink carries.

use crate::link::UplinkBudget;
use crate::{Bitrate, Duration};

/// A shorter overload is a burst, such as a keyframe, and lowers nothing.
const MIN_OVERLOAD_DURATION: Duration = Duration::from_millis(300);
/// The exponential rates, per second, at which the limit falls in an overload and rises after it.
const DECREASE_RATE: f64 = 1.0;
const INCREASE_RATE: f64 = 0.05;
/// The limit stays above this share of the uplink, since an overload may have a cause other than media.
const MIN_UPLINK_SHARE: f64 = 0.1;

/// Searches for the granted rate at which the driver keeps up with its sessions' datagrams.
#[derive(Debug, Default)]
pub struct CpuLimit {
    overload_duration: Duration,
    rate: Option<Bitrate>,
}

impl CpuLimit {
    /// Takes the step for `elapsed`. `uplink` is the rate that the link admits.
    pub fn update_rate(
        &mut self,
        elapsed: Duration,
        is_overloaded: bool,
        (granted, uplink): (Bitrate, Bitrate),
    ) {
        self.overload_duration =
            if is_overloaded { self.overload_duration + elapsed } else { Duration::ZERO };
        let get_factor = |rate_per_s: f64| (rate_per_s * elapsed.as_secs_f64()).exp();
        let rate = match self.overload_duration >= MIN_OVERLOAD_DURATION {
            true => Some(self.rate.unwrap_or(granted).scale_by(get_factor(-DECREASE_RATE))),
            false => self.rate.map(|rate| rate.scale_by(get_factor(INCREASE_RATE))),
        };
        let rate = rate.map(|rate| rate.max(uplink.scale_by(MIN_UPLINK_SHARE)));
        self.rate = rate.filter(|rate| *rate < uplink);
    }

    /// Lowers `budget` to the limit. The children that hold `base_rate` are not shed for it.
    pub fn limit_budget(&self, budget: UplinkBudget, base_rate: Bitrate) -> UplinkBudget {
        let Some(rate) = self.rate else { return budget };
        UplinkBudget {
            admission_limit: budget.admission_limit.min(rate),
            shedding_limit: budget.shedding_limit.min(rate.max(base_rate)),
        }
    }
}
