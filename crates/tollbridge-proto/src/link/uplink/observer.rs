//! Turns reported delays into observations, and judges the neighbours that report them.

use super::super::report::DelaySample;
use super::super::{LinkPath, Report, track_median};
use super::log::{Entry, Observation, SendLog};
use super::model::{convert_to_duration, convert_to_millis};
use crate::{Duration, Instant};

/// The noise of a reported delay between two links without jitter.
const MIN_NOISE_MS: f32 = 1.0;
/// The noise that is assumed for a distrusted neighbour, which leaves it no influence.
const DISTRUSTED_NOISE_MS: f32 = 10_000.0;
/// A delay below this many noise scales is no evidence of a queue.
const MIN_QUEUE_NOISE_COUNT: f32 = 1.5;
/// A delay of this plus one noise scale is clear evidence of a queue.
const CLEAR_QUEUE_MS: f32 = 12.0;
/// A residual above this many noise scales contradicts the prediction.
const SURPRISE_NOISE_COUNT: f32 = 3.5;
const MAX_RESIDUAL: Duration = Duration::from_millis(4);
const RESIDUAL_STEP: Duration = Duration::from_micros(100);

/// The statistics of recent reports.
#[derive(Debug, Clone, Default)]
pub struct Observer {
    /// The median distance of a reported delay from its prediction.
    residual: Duration,
    /// The median reported delay.
    pub queue_delay: Duration,
    /// The send time of the newest answered probe.
    pub newest_time: Instant,
    /// The send time of the newest probe that clearly met a queue.
    pub queue_time: Instant,
    /// The path of the last trusted report, if that agreed with the prediction.
    agreeing_path_id: Option<u16>,
}

/// The result of one report.
#[derive(Debug, Clone, Copy)]
pub struct Outcome {
    /// The log indexes of the report's first and last probe.
    pub indexes: [Option<usize>; 2],
    pub is_surprising: bool,
}

impl Observer {
    /// Stores the delays of `report` at their probes in `log`.
    pub fn record_report(
        &mut self,
        log: &mut SendLog,
        path: &mut LinkPath,
        report: &Report,
    ) -> Outcome {
        path.is_thin = report.is_thin;
        let mut is_surprising = false;
        let indexes = [report.first, report.last].map(|sample| {
            let index = log.find_probe(path.id, sample?.sequence)?;
            let entry = &mut log.entries[index];
            is_surprising |=
                self.record_sample(entry, sample?, report.get_jitter(), path.is_distrusted())?;
            Some(index)
        });
        if indexes != [None; 2] {
            let is_trusted = !path.is_distrusted();
            if !is_surprising || self.agreeing_path_id.is_some_and(|id| id != path.id) {
                path.update_trust(is_surprising);
            }
            if is_trusted {
                self.agreeing_path_id = (!is_surprising).then_some(path.id);
            }
        }
        Outcome { indexes, is_surprising }
    }

    /// Returns whether `sample` contradicts the prediction of the probe in `entry`.
    fn record_sample(
        &mut self,
        entry: &mut Entry,
        sample: DelaySample,
        jitter: Duration,
        is_distrusted: bool,
    ) -> Option<bool> {
        let probe = entry.probe.as_mut()?;
        // Subtracting the receiver's jitter would hide this peer's own error, which that contains.
        let upper = sample.get_delay();
        let lower = upper - sample.get_downlink_delay();
        let predicted = convert_to_duration(probe.predicted_ms);
        let residual = (lower - predicted).max(predicted - upper);
        let noise_ms =
            MIN_NOISE_MS + 0.6 * convert_to_millis(jitter) + convert_to_millis(self.residual);
        let lower_ms = convert_to_millis(lower);
        probe.observation = Some(Observation {
            lower_ms: if lower_ms < MIN_QUEUE_NOISE_COUNT * noise_ms + convert_to_millis(jitter) {
                0.0
            } else {
                lower_ms
            },
            upper_ms: convert_to_millis(upper),
            noise_ms: if is_distrusted { DISTRUSTED_NOISE_MS } else { noise_ms },
            is_consumed: false,
        });
        self.newest_time = self.newest_time.max(entry.time);
        if !is_distrusted {
            if lower_ms > CLEAR_QUEUE_MS + noise_ms {
                self.queue_time = self.queue_time.max(entry.time);
            }
            track_median(&mut self.residual, residual.min(MAX_RESIDUAL), RESIDUAL_STEP);
            let step = Duration::from_millis(2) + self.queue_delay / 8;
            track_median(&mut self.queue_delay, lower, step);
        }
        Some(convert_to_millis(residual) > SURPRISE_NOISE_COUNT * noise_ms)
    }
}
