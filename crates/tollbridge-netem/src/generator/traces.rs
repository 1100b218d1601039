//! Draws the traces of a moving LTE link: fading, scheduling gaps, outages and bursts.
//!
//! The ranges follow the statistics of recorded links. `journal/real-links.md` compares the two.

use std::f64::consts::TAU;

use super::random::Random;
use crate::trace::{OPPORTUNITY_BYTES, Trace};

const DURATION_MS: usize = 200_000;
/// The mean rates of the uplink and of the downlink, drawn log-uniformly.
const MEAN_KBPS: [[f64; 2]; 2] = [[1_800.0, 12_000.0], [4_000.0, 15_000.0]];
/// The logarithm of the rate is the sum of a fast and a slow autoregressive process.
const FADING_STEP_MS: usize = 100;
const FADING_TIME_MS: [[f64; 2]; 2] = [[1_000.0, 3_000.0], [5_000.0, 30_000.0]];
const FADING_DEVIATION: [f64; 2] = [0.45, 0.75];
/// Gaps in which the cell serves others. Their lengths have a Pareto distribution.
const GAPS_PER_MINUTE: [f64; 2] = [40.0, 250.0];
const GAP_SHAPE: [f64; 2] = [1.3, 2.0];
const GAP_MS: [f64; 2] = [20.0, 1_500.0];
/// Outages of both directions, as at a failed handover. Their lengths are drawn log-uniformly.
const OUTAGES_PER_MINUTE: [f64; 2] = [0.3, 1.5];
const OUTAGE_MS: [f64; 2] = [500.0, 2_500.0];
/// The mean number of opportunities in a millisecond that has any, at a low rate.
const BURST_LENGTH: [f64; 2] = [1.2, 3.0];

/// Returns the traces of the uplink and of the downlink for `seed`. Each lasts 200 s.
pub fn generate_traces(seed: u32) -> [Trace; 2] {
    let mut random = Random::new(&[seed, 0, 1]);
    let mut availability = vec![1.0; DURATION_MS];
    let outages_per_minute = random.draw_uniform(OUTAGES_PER_MINUTE);
    insert_gaps(&mut availability, outages_per_minute, &mut random, |random| {
        random.draw_log_uniform(OUTAGE_MS)
    });
    MEAN_KBPS.map(|mean_kbps| {
        let mut weights = availability.clone();
        apply_fading(&mut weights, &mut random);
        let (gaps_per_minute, shape) =
            (random.draw_uniform(GAPS_PER_MINUTE), random.draw_uniform(GAP_SHAPE));
        insert_gaps(&mut weights, gaps_per_minute, &mut random, |random| {
            (GAP_MS[0] * (random.draw_exponential() / shape).exp()).min(GAP_MS[1])
        });
        let mean_kbps = random.draw_log_uniform(mean_kbps);
        draw_opportunities(&weights, mean_kbps, &mut random)
    })
}

/// Zeroes `weights` during gaps that start as a Poisson process.
fn insert_gaps(
    weights: &mut [f64],
    gaps_per_minute: f64,
    random: &mut Random,
    draw_length_ms: impl Fn(&mut Random) -> f64,
) {
    let mut end = 0;
    while let start = end + (random.draw_exponential() * 60_000.0 / gaps_per_minute) as usize
        && start < weights.len()
    {
        end = (start + draw_length_ms(random) as usize).min(weights.len());
        weights[start..end].fill(0.0);
    }
}

fn apply_fading(weights: &mut [f64], random: &mut Random) {
    let deviation = random.draw_uniform(FADING_DEVIATION);
    let draw_noise = |random: &mut Random| {
        deviation * (2.0 * random.draw_exponential()).sqrt() * (TAU * random.draw_unit()).cos()
    };
    for time_ms in FADING_TIME_MS {
        let correlation = (-(FADING_STEP_MS as f64) / random.draw_uniform(time_ms)).exp();
        let mut level = draw_noise(random);
        for step in weights.chunks_mut(FADING_STEP_MS) {
            level = correlation * level + (1.0 - correlation.powi(2)).sqrt() * draw_noise(random);
            let factor = level.exp();
            step.iter_mut().for_each(|weight| *weight *= factor);
        }
    }
}

/// Draws bursts of geometric length, at a rate in proportion to each millisecond's weight.
fn draw_opportunities(weights: &[f64], mean_kbps: f64, random: &mut Random) -> Trace {
    let total_count = mean_kbps * weights.len() as f64 / (8 * OPPORTUNITY_BYTES) as f64;
    let count_per_weight = total_count / weights.iter().sum::<f64>();
    let min_burst_length = random.draw_uniform(BURST_LENGTH);
    let mut times = Vec::new();
    for (time_ms, weight) in (0..).zip(weights) {
        let mean_count = weight * count_per_weight;
        let burst_length = min_burst_length.max(mean_count);
        let mut probability = mean_count / burst_length;
        while random.draw_unit() < probability {
            times.push(time_ms);
            probability = 1.0 - 1.0 / burst_length;
        }
    }
    times.push(weights.len() as u32);
    Trace::new(times).expect("the times increase up to a positive one")
}
