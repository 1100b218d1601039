//! Replays the send log at many rates at once, and scores the reported delays against each.

use std::array;

use super::log::{InitialQueue, Observation, SendLog};
use super::model::convert_to_millis;

/// The number of rates in one replay.
pub const LANE_COUNT: usize = 16;
/// One value for each replayed rate. Loops over it compile to vector instructions.
pub type Lanes = [f32; LANE_COUNT];

/// Noise that grows with the delay: baseline and timing errors, and the grid's resolution.
const RELATIVE_NOISE: f32 = 0.04;
/// Stalls and other queues only add delay, so an excess is more likely than a deficit.
const EXCESS_NOISE_FACTOR: f32 = 1.3;
/// The degrees of freedom of the Student's t distribution of the residuals.
const DEGREES_OF_FREEDOM: f32 = 3.0;
/// The distribution's exponent of 2, less a quarter because a report's two delays correlate.
const COST_WEIGHT: f32 = 1.5;
/// The largest cost of one observation is `COST_WEIGHT * ln(MAX_ODDS)`, which bounds a false one.
const MAX_ODDS: f32 = 100.0;

/// Calls `visit` with the index, observation and backlogs of each observed entry from
/// `start_index`.
pub fn replay_log(
    log: &SendLog,
    start_index: usize,
    initial_queue: InitialQueue,
    rates: &Lanes,
    mut visit: impl FnMut(usize, Observation, &Lanes),
) {
    let mut backlogs = rates.map(|rate| initial_queue.bytes + initial_queue.delay_ms * rate);
    let mut previous_time = None;
    for (index, entry) in (start_index..).zip(log.entries.range(start_index..)) {
        let elapsed = entry.time - previous_time.replace(entry.time).unwrap_or(entry.time);
        let (elapsed_ms, bytes) = (convert_to_millis(elapsed), entry.bytes as f32);
        for (backlog, rate) in backlogs.iter_mut().zip(rates) {
            *backlog = clamp_below(*backlog - rate * elapsed_ms) + bytes;
        }
        if let Some(observation) = entry.get_observation() {
            visit(index, observation, &backlogs);
        }
    }
}

/// Adds the negative log-likelihood of `observation` under each lane's model to `costs`.
pub fn add_costs(
    costs: &mut Lanes,
    observation: Observation,
    backlogs: &Lanes,
    inverse_rates: &Lanes,
    depths: &Lanes,
) {
    let noise_ms = observation.noise_ms + RELATIVE_NOISE * observation.lower_ms;
    let deficit_scale = 1.0 / (noise_ms * DEGREES_OF_FREEDOM.sqrt());
    let excess_scale = deficit_scale / EXCESS_NOISE_FACTOR;
    *costs = array::from_fn(|lane| {
        let predicted_ms = clamp_below((backlogs[lane] - depths[lane]) * inverse_rates[lane]);
        let residual = clamp_below(observation.lower_ms - predicted_ms) * excess_scale
            + clamp_below(predicted_ms - observation.upper_ms) * deficit_scale;
        let odds = MAX_ODDS - clamp_below(MAX_ODDS - 1.0 - residual * residual);
        costs[lane] + COST_WEIGHT * approximate_ln(odds)
    });
}

/// Returns `value.max(0.0)` in one instruction, without the handling of NaN.
fn clamp_below(value: f32) -> f32 {
    if value > 0.0 { value } else { 0.0 }
}

/// Returns the natural logarithm of `value`, interpolated linearly between powers of two.
fn approximate_ln(value: f32) -> f32 {
    const LN_PER_BIT: f32 = std::f32::consts::LN_2 / (1 << (f32::MANTISSA_DIGITS - 1)) as f32;
    (value.to_bits() as i32 - 1f32.to_bits() as i32) as f32 * LN_PER_BIT
}
