//! Detects a step in the uplink's rate with a generalized likelihood-ratio test.

use smallvec::SmallVec;

use super::log::{InitialQueue, SendLog};
use super::model::Model;
use super::replay::{LANE_COUNT, Lanes, add_costs, replay_log};

/// The new rates that are tried, relative to the old one.
const RATE_FACTORS: Lanes =
    [0.08, 0.16, 0.27, 0.38, 0.48, 0.58, 0.68, 0.77, 0.85, 0.93, 1.0, 1.08, 1.2, 1.45, 2.0, 4.0];
const UNCHANGED_LANE: usize = 10;
/// The numbers of newest observations that a change may precede.
const TESTED_OBSERVATION_COUNTS: [usize; 6] = [3, 5, 8, 12, 18, 28];
/// The gain in log-likelihood that accepts a change.
const MIN_GAIN: f32 = 7.0;
/// The prior cost of a change per unit of logarithmic rate.
const STEP_COST: f32 = 1.5;
/// From this number of reporting paths on, no single path can cause a change.
const QUORUM_PATH_COUNT: usize = 3;
/// An observation with a cost above this does not fit: it is about 3 noise scales off.
const MISFIT_COST: f32 = 2.0;
/// The model is wrong if all but one of the newest observations do not fit: the least number
/// that must misfit, and the largest number that is examined.
const UNEXPLAINED_COUNTS: (usize, usize) = (4, 10);

/// A step in the rate before the log entry at `index`.
#[derive(Debug, Clone, Copy)]
pub struct Change {
    pub index: usize,
    pub initial_queue: InitialQueue,
    pub rate: f32,
    gain: f32,
}

/// The result of the test.
#[derive(Debug, Clone, Copy)]
pub enum Verdict {
    Unchanged,
    Changed(Change),
    /// Neither the model nor a step in its rate explains the observations from this log index on.
    Unexplained(usize),
}

/// An observed entry, scored under the unchanged model.
#[derive(Debug, Clone, Copy)]
struct Score {
    index: usize,
    path_id: u16,
    backlog: f32,
    cost: f32,
}

type Scores = SmallVec<[Score; 64]>;

/// Tests whether a change to at most `max_rate` explains the newest observations much better.
pub fn detect_change(log: &SendLog, model: Model, max_rate: f32) -> Verdict {
    let scores = score_log(log, 0, log.initial_queue, model);
    let mut best: Option<Change> = None;
    let mut previous_count = 0;
    for count in TESTED_OBSERVATION_COUNTS.map(|count| count.min(scores.len())) {
        let tested = &scores[scores.len() - count..];
        if std::mem::replace(&mut previous_count, count) == count || sum_costs(tested) < MIN_GAIN {
            continue;
        }
        for change in fit_changes(log, model, max_rate, tested) {
            if change.gain > best.map_or(MIN_GAIN, |best| best.gain) {
                best = Some(change);
            }
        }
    }
    let newest = &scores[scores.len().saturating_sub(UNEXPLAINED_COUNTS.1)..];
    let misfit_count = newest.iter().filter(|score| score.cost > MISFIT_COST).count();
    match best.filter(|change| has_quorum(log, model, &scores, change)) {
        Some(change) => Verdict::Changed(change),
        None if misfit_count >= UNEXPLAINED_COUNTS.0 && misfit_count + 1 >= newest.len() => {
            Verdict::Unexplained(newest[0].index)
        }
        None => Verdict::Unchanged,
    }
}

fn sum_costs(scores: &[Score]) -> f32 {
    scores.iter().map(|score| score.cost).sum()
}

fn score_log(
    log: &SendLog,
    start_index: usize,
    initial_queue: InitialQueue,
    model: Model,
) -> Scores {
    let mut scores = Scores::new();
    let (inverse_rates, depths) = ([model.rate.recip(); LANE_COUNT], [model.depth; LANE_COUNT]);
    replay_log(
        log,
        start_index,
        initial_queue,
        &[model.rate; LANE_COUNT],
        |index, observation, backlogs| {
            let mut costs = [0.0; LANE_COUNT];
            add_costs(&mut costs, observation, backlogs, &inverse_rates, &depths);
            let path_id = log.entries[index].probe.map_or(0, |probe| probe.path_id);
            scores.push(Score { index, path_id, backlog: backlogs[0], cost: costs[0] });
        },
    );
    scores
}

/// Fits a change at the first of `tested`, once from the modelled queue and once from the observed.
fn fit_changes(
    log: &SendLog,
    model: Model,
    max_rate: f32,
    tested: &[Score],
) -> impl Iterator<Item = Change> {
    let Score { index, backlog, cost, .. } = tested[0];
    let entry = &log.entries[index];
    let bytes = entry.bytes as f32;
    let modelled = (InitialQueue { bytes: backlog - bytes, delay_ms: 0.0 }, 0.0);
    // An observation that sets the queue fits by construction, so its cost is no gain.
    let observed = entry
        .get_observation()
        .filter(|observation| {
            observation.lower_ms > (2.0 * observation.noise_ms).max(0.7 * observation.upper_ms)
        })
        .map(|observation| {
            (
                InitialQueue { bytes: model.depth - bytes, delay_ms: observation.lower_ms },
                cost + 1.0,
            )
        });
    let rates = RATE_FACTORS.map(|factor| (factor * model.rate).min(max_rate));
    let (inverse_rates, depths) = (rates.map(f32::recip), [model.depth; LANE_COUNT]);
    [Some(modelled), observed].into_iter().flatten().map(move |(initial_queue, base_cost)| {
        let mut costs = RATE_FACTORS.map(|factor| base_cost + STEP_COST * factor.ln().abs());
        replay_log(log, index, initial_queue, &rates, |_, observation, backlogs| {
            add_costs(&mut costs, observation, backlogs, &inverse_rates, &depths);
        });
        let lane = (0..LANE_COUNT)
            .min_by(|&a, &b| costs[a].total_cmp(&costs[b]))
            .unwrap_or(UNCHANGED_LANE);
        Change { index, initial_queue, rate: rates[lane], gain: sum_costs(tested) - costs[lane] }
    })
}

/// Returns whether `change` keeps half the required gain without its most favourable path.
fn has_quorum(log: &SendLog, model: Model, scores: &[Score], change: &Change) -> bool {
    let mut path_gains: SmallVec<[(u16, f32); 32]> = SmallVec::new();
    let changed =
        score_log(log, change.index, change.initial_queue, Model { rate: change.rate, ..model });
    let mut changed = changed.iter().rev();
    for score in scores.iter().rev() {
        let gain = changed.next().map_or(0.0, |changed| score.cost - changed.cost);
        match path_gains.iter_mut().find(|(path_id, _)| *path_id == score.path_id) {
            Some((_, path_gain)) => *path_gain += gain,
            None => path_gains.push((score.path_id, gain)),
        }
    }
    let gains = path_gains.iter().map(|&(_, gain)| gain);
    path_gains.len() < QUORUM_PATH_COUNT
        || gains.clone().sum::<f32>() - gains.fold(0.0, f32::max) > MIN_GAIN / 2.0
}
