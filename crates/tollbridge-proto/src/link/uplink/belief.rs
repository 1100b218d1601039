//! A Gaussian distribution over the uplink's logarithmic rate and bucket depth, and its update.

use std::array;

use super::log::SendLog;
use super::model::Model;
use super::replay::{LANE_COUNT, Lanes, add_costs, replay_log};

/// The number of depths that are tried with each rate.
const ROW_COUNT: usize = 7;
/// The distance between grid points, in standard deviations.
const LANE_STEP: f32 = 0.42;
const ROW_STEP: f32 = 1.0;
const MAX_REFINEMENT_COUNT: usize = 4;
/// The largest constant delay that a negative depth may stand for.
const MAX_OFFSET_MS: f32 = 10.0;

/// The distribution, factored into that of the rate and that of the depth at a given rate.
#[derive(Debug, Clone, Copy)]
pub struct Belief {
    /// The mean of the logarithm of the rate in bytes per millisecond.
    pub log_rate: f32,
    pub log_rate_deviation: f32,
    /// The mean depth in bytes at the mean rate.
    pub depth: f32,
    /// The change of the mean depth per unit of logarithmic rate.
    pub depth_slope: f32,
    /// The standard deviation of the depth at a given rate.
    pub depth_deviation: f32,
}

/// The points at which a posterior is evaluated.
struct Grid {
    log_rates: Lanes,
    depths: [Lanes; ROW_COUNT],
}

impl Belief {
    pub fn get_mean(&self) -> Model {
        Model { rate: self.log_rate.exp(), depth: self.depth }
    }

    /// Returns the distribution after independent noise of the given variances is added.
    pub fn add_noise(self, log_rate_variance: f32, depth_variance: f32) -> Self {
        let old_variance = self.log_rate_deviation.powi(2);
        let new_variance = old_variance + log_rate_variance;
        let depth_slope = self.depth_slope * old_variance / new_variance;
        let freed_variance = self.depth_slope * depth_slope * log_rate_variance;
        Self {
            log_rate_deviation: new_variance.sqrt(),
            depth_slope,
            depth_deviation: (self.depth_deviation.powi(2) + freed_variance + depth_variance)
                .sqrt(),
            ..self
        }
    }

    /// Returns the posterior of this prior after the unconsumed observations of `log`.
    ///
    /// The posterior is integrated on a grid that starts at `guess` and follows the result.
    pub fn compute_posterior(&self, log: &SendLog, mut guess: Self) -> Self {
        for _ in 0..MAX_REFINEMENT_COUNT {
            let posterior = self.integrate(log, &guess);
            let rate_ratio = posterior.log_rate_deviation / guess.log_rate_deviation;
            let is_resolved = (0.5..1.25).contains(&rate_ratio)
                && (0.6..1.25).contains(&(posterior.depth_deviation / guess.depth_deviation))
                && guess.compute_cost(posterior.log_rate, posterior.depth) < 1.0;
            guess = posterior;
            if is_resolved {
                break;
            }
        }
        guess
    }

    /// Returns the negative logarithm of the density, up to a constant.
    fn compute_cost(&self, log_rate: f32, depth: f32) -> f32 {
        let rate_offset = log_rate - self.log_rate;
        let depth_offset = depth - self.depth - self.depth_slope * rate_offset;
        0.5 * ((rate_offset / self.log_rate_deviation).powi(2)
            + (depth_offset / self.depth_deviation).powi(2))
    }

    fn build_grid(&self) -> Grid {
        let center = |index: usize, count: usize| index as f32 - (count - 1) as f32 / 2.0;
        let rate_offsets: Lanes =
            array::from_fn(|lane| center(lane, LANE_COUNT) * LANE_STEP * self.log_rate_deviation);
        let depths = array::from_fn(|row| {
            let depth = self.depth + center(row, ROW_COUNT) * ROW_STEP * self.depth_deviation;
            rate_offsets.map(|offset| depth + self.depth_slope * offset)
        });
        Grid { log_rates: rate_offsets.map(|offset| self.log_rate + offset), depths }
    }

    fn integrate(&self, log: &SendLog, guess: &Self) -> Self {
        let grid = guess.build_grid();
        let rates = grid.log_rates.map(f32::exp);
        let inverse_rates = rates.map(f32::recip);
        let mut costs = grid.depths.map(|depths| {
            array::from_fn(|lane| {
                let excess_ms = (-depths[lane] * inverse_rates[lane] - MAX_OFFSET_MS).max(0.0);
                self.compute_cost(grid.log_rates[lane], depths[lane]) + excess_ms
            })
        });
        replay_log(log, 0, log.initial_queue, &rates, |_, observation, backlogs| {
            if !observation.is_consumed {
                for (row_costs, depths) in costs.iter_mut().zip(&grid.depths) {
                    add_costs(row_costs, observation, backlogs, &inverse_rates, depths);
                }
            }
        });
        guess.match_moments(&grid, &costs)
    }

    /// Returns the Gaussian with the moments of the weights `exp(-costs)` on this belief's grid.
    fn match_moments(&self, grid: &Grid, costs: &[Lanes; ROW_COUNT]) -> Self {
        const NEGLIGIBLE_COST: f32 = 9.0;
        let least_cost = costs.as_flattened().iter().copied().fold(f32::INFINITY, f32::min);
        let mut sums = [0.0; 6];
        for (row_costs, depths) in costs.iter().zip(&grid.depths) {
            for lane in
                (0..LANE_COUNT).filter(|&lane| row_costs[lane] - least_cost < NEGLIGIBLE_COST)
            {
                let weight = (least_cost - row_costs[lane]).exp();
                let x = grid.log_rates[lane] - self.log_rate;
                let y = depths[lane] - self.depth - self.depth_slope * x;
                for (sum, term) in sums.iter_mut().zip([1.0, x, y, x * x, x * y, y * y]) {
                    *sum += weight * term;
                }
            }
        }
        let [_, x, y, xx, xy, yy] = sums.map(|sum| sum / sums[0]);
        // A posterior that falls between grid points is at least as wide as half their distance.
        let rate_variance = (xx - x * x).max((0.7 * LANE_STEP * self.log_rate_deviation).powi(2));
        let slope = (xy - x * y) / rate_variance;
        let depth_variance = yy - y * y - slope * slope * rate_variance;
        Self {
            log_rate: self.log_rate + x,
            log_rate_deviation: rate_variance.sqrt(),
            depth: self.depth + self.depth_slope * x + y,
            depth_slope: self.depth_slope + slope,
            depth_deviation: depth_variance
                .max((0.45 * ROW_STEP * self.depth_deviation).powi(2))
                .sqrt(),
        }
    }
}
