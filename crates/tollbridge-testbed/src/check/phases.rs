//! How long viewers take to reach their fair layer, after their start and after a loss of layers.
//!
//! The joins and the faults equal those of the reference, `tools/phase_times.py`.

use serde::Serialize;
use tollbridge_netem::records::{EventMarker, RunInfo};

use super::metrics::{get_percentile, round_to};
use super::replay::Replay;
use super::roster::Roster;

/// A viewer has reached a layer once it has held it for this long.
const HOLD_S: f64 = 2.0;
/// The join of a viewer counts if it has a live path for this long.
const MIN_OBSERVED_S: f64 = 30.0;
/// A loss of layers is attributed to a fault until this long after the fault's playout.
const FAULT_EFFECT_S: f64 = 5.0;
const NON_FAULT_ACTIONS: [&str; 3] = ["join", "churn", "steady"];

/// The distribution of one duration. A percentile is `None` if it falls on an unfinished phase.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct PhaseDurations {
    /// The phases that have started.
    pub count: usize,
    /// Those that have not finished by the end of the run.
    pub never_count: usize,
    /// The median.
    pub p50_s: Option<f64>,
    /// The 90th percentile.
    pub p90_s: Option<f64>,
    /// The 99th percentile.
    pub p99_s: Option<f64>,
    /// The maximum.
    pub max_s: Option<f64>,
}

/// The time from the start of a viewer's process to each phase.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct JoinPhases {
    /// The first decodable chunk.
    pub first_picture: PhaseDurations,
    /// At most one layer below the fair layer, for 2 s.
    pub within_one_layer: PhaseDurations,
    /// The fair layer, for 2 s.
    pub fair_layer: PhaseDurations,
}

/// The time from one fault until the viewers that lost layers have them back.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct FaultPhase {
    /// The fault's time.
    pub at_s: f64,
    /// The fault's action in the scenario.
    pub action: String,
    /// One duration for each viewer that lost layers.
    #[serde(flatten)]
    pub durations: PhaseDurations,
}

/// The phases of a run.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct Phases {
    /// Covers the viewers that start once a chunk is due.
    pub join: JoinPhases,
    /// Every fall below both a viewer's earlier layer and its fair one, whatever its cause.
    pub dip: PhaseDurations,
    /// In the order of the scenario's events.
    pub faults: Vec<FaultPhase>,
}

impl Phases {
    pub(super) fn compute(run: &RunInfo, roster: &Roster, replay: &Replay) -> Self {
        let (step_s, delay_s) = (run.get_chunk_s(), f64::from(run.playout_delay_ms) / 1e3);
        let faults: Vec<_> = (run.events.iter())
            .filter(|event| event.at_s > 0.0 && !NON_FAULT_ACTIONS.contains(&event.action.as_str()))
            .collect();
        let (mut joins_s, mut dips_s) = ([const { Vec::new() }; 3], Vec::new());
        let mut recoveries_s = vec![Vec::new(); faults.len()];
        for (index, peer) in roster.peers.iter().enumerate().filter(|(_, peer)| peer.is_viewer) {
            let history = History { step_s, steps: replay.list_layer_counts(index) };
            if peer.start_s >= delay_s && history.is_observed() {
                for (durations_s, time_s) in joins_s.iter_mut().zip(history.measure_join()) {
                    durations_s.push(time_s - peer.start_s);
                }
            }
            dips_s.extend(history.measure_dips());
            for (durations_s, fault) in recoveries_s.iter_mut().zip(&faults) {
                durations_s.extend(history.measure_recovery(fault.at_s, delay_s));
            }
        }
        let [first_picture, within_one_layer, fair_layer] = joins_s.map(summarize_durations);
        let summarize_fault = |(fault, durations_s): (&EventMarker, _)| FaultPhase {
            at_s: fault.at_s,
            action: fault.action.clone(),
            durations: summarize_durations(durations_s),
        };
        Self {
            join: JoinPhases { first_picture, within_one_layer, fair_layer },
            dip: summarize_durations(dips_s),
            faults: faults.into_iter().zip(recoveries_s).map(summarize_fault).collect(),
        }
    }

    /// Returns a name and the durations of each phase that has started.
    pub(super) fn iter_durations(&self) -> impl Iterator<Item = (String, &PhaseDurations)> {
        let JoinPhases { first_picture, within_one_layer, fair_layer } = &self.join;
        let phases = [
            ("start to first picture", first_picture),
            ("start to within one layer", within_one_layer),
            ("start to fair layer", fair_layer),
            ("dip", &self.dip),
        ];
        let faults = (self.faults.iter())
            .map(|fault| (format!("{} at {:.1} s", fault.action, fault.at_s), &fault.durations));
        (phases.into_iter().map(|(name, durations)| (name.to_owned(), durations)))
            .chain(faults)
            .filter(|(_, durations)| durations.count > 0)
    }
}

/// The layers of the chunk that is due at one step.
#[derive(Debug, Clone, Copy)]
pub(super) struct LayerCounts {
    pub decodable: u8,
    /// The lower of the fair counts at publication and at playout, or 0 without a live path.
    pub fair: u8,
}

/// One viewer's layers at each step. An unfinished phase has an infinite duration.
struct History {
    step_s: f64,
    steps: Vec<LayerCounts>,
}

impl History {
    fn is_observed(&self) -> bool {
        let eligible_count = self.steps.iter().filter(|counts| counts.fair > 0).count();
        eligible_count as f64 * self.step_s >= MIN_OBSERVED_S
    }

    /// Returns the time of each of the [`JoinPhases`].
    fn measure_join(&self) -> [f64; 3] {
        let hold_steps = self.count_steps(HOLD_S);
        [(u8::MAX, 1), (1, hold_steps), (0, hold_steps)].map(|(max_deficit, length)| {
            self.convert_to_seconds(self.find_run(0, length, |counts| {
                counts.fair > 0
                    && counts.decodable >= counts.fair.saturating_sub(max_deficit).max(1)
            }))
        })
    }

    fn measure_dips(&self) -> impl Iterator<Item = f64> {
        let mut next_step = 0;
        std::iter::from_fn(move || {
            let start = (next_step..self.steps.len())
                .find(|&step| is_below(&self.steps[step], self.get_earlier_count(step)))?;
            let length = self.find_recovery(start, self.get_earlier_count(start));
            next_step = length.map_or(self.steps.len(), |length| start + length);
            Some(self.convert_to_seconds(length))
        })
    }

    /// Returns the time from `at_s` until the viewer has its layers back, if it loses any.
    fn measure_recovery(&self, at_s: f64, delay_s: f64) -> Option<f64> {
        let fault_step = self.count_steps(at_s);
        let mut effect_steps =
            self.steps.get(fault_step..)?.iter().take(self.count_steps(delay_s + FAULT_EFFECT_S));
        let earlier_count = self.get_earlier_count(fault_step);
        let offset = effect_steps.position(|counts| is_below(counts, earlier_count))?;
        let length = self.find_recovery(fault_step + offset, earlier_count);
        Some(self.convert_to_seconds(length.map(|length| offset + length)))
    }

    /// Returns the layers that the viewer has held just before `step`.
    fn get_earlier_count(&self, step: usize) -> u8 {
        let steps = &self.steps[step.saturating_sub(self.count_steps(HOLD_S))..step];
        steps.iter().map(|counts| counts.decodable).min().unwrap_or(0)
    }

    /// Returns the steps from `start` until the viewer holds `earlier_count` or its fair layers.
    fn find_recovery(&self, start: usize, earlier_count: u8) -> Option<usize> {
        self.find_run(start, self.count_steps(HOLD_S), |counts| !is_below(counts, earlier_count))
    }

    /// Returns the steps from `start` to the first `length` consecutive ones that `is_met` accepts.
    fn find_run(
        &self,
        start: usize,
        length: usize,
        is_met: impl Fn(&LayerCounts) -> bool,
    ) -> Option<usize> {
        self.steps[start..].windows(length).position(|steps| steps.iter().all(&is_met))
    }

    fn count_steps(&self, duration_s: f64) -> usize {
        (duration_s / self.step_s).round_ties_even() as usize
    }

    fn convert_to_seconds(&self, step_count: Option<usize>) -> f64 {
        step_count.map_or(f64::INFINITY, |count| count as f64 * self.step_s)
    }
}

fn is_below(counts: &LayerCounts, earlier_count: u8) -> bool {
    counts.decodable < earlier_count.min(counts.fair)
}

fn summarize_durations(durations_s: Vec<f64>) -> PhaseDurations {
    let [p50_s, p90_s, p99_s, max_s] = [50.0, 90.0, 99.0, 100.0].map(|percent| {
        let rounded_s = durations_s.iter().map(|&duration_s| round_to(duration_s, 1));
        get_percentile(rounded_s, percent).filter(|duration_s| duration_s.is_finite())
    });
    let never_count = durations_s.iter().filter(|duration_s| duration_s.is_infinite()).count();
    PhaseDurations { count: durations_s.len(), never_count, p50_s, p90_s, p99_s, max_s }
}
