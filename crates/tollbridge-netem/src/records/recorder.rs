//! Turns the lines of one viewer's player interface into records.

use std::collections::VecDeque;
use std::mem;
use std::ops::Range;

use tollbridge_proto::LAYER_COUNT;

use super::{
    BaseGapRow, DeliveryRow, DeliveryRun, LayerChecksum, LayerDigest, Outcome, PlaybackRow, RunInfo,
};

/// A chunk that is delivered later than this after its playout time counts as a skip.
const MAX_LATENESS_S: f64 = 0.3;
/// Shorter intervals between base-layer completions are not recorded.
const MIN_GAP_S: f64 = 0.5;
/// Bounds the error of a viewer's stream clock, which timestamps its completions.
const CLOCK_MARGIN_S: f64 = 1.0;

/// Records what one viewer delivers to its player, without judging it.
#[derive(Debug, Clone)]
pub struct PlayerRecorder {
    chunk_s: f64,
    playout_delay_s: f64,
    chunk_count: usize,
    delivery: DeliveryRow,
    /// When each line with [`Outcome::Late`] was read, in order.
    late_read_times_s: Vec<f64>,
    /// Sorted base-layer completion times that a later line may still precede, after the last
    /// time that none can. Repairs complete chunks out of order.
    completions_s: VecDeque<f64>,
    base_gaps: Vec<BaseGapRow>,
}

/// The rows of one viewer.
#[derive(Debug, Clone)]
pub struct PlayerRecords {
    /// The layers played on time, unless the viewer delivered no chunk of the run.
    pub playback: Option<PlaybackRow>,
    /// The gaps in base-layer completions.
    pub base_gaps: Vec<BaseGapRow>,
    /// The lines exactly as delivered.
    pub delivery: DeliveryRow,
}

impl PlayerRecorder {
    /// Returns a recorder for the viewer `peer` of `run`.
    pub fn new(run: &RunInfo, peer: u32) -> Self {
        Self {
            chunk_s: run.get_chunk_s(),
            playout_delay_s: run.get_due_s(0),
            chunk_count: run.get_chunk_count(),
            delivery: DeliveryRow { peer, ..DeliveryRow::default() },
            late_read_times_s: Vec::new(),
            completions_s: VecDeque::new(),
            base_gaps: Vec::new(),
        }
    }

    /// Records a line that arrived at `now_s` and holds layers of `chunk` with these `digests`.
    ///
    /// `base_received_s` is the time at which the viewer completed the chunk's base layer.
    pub fn record_played(
        &mut self,
        now_s: f64,
        chunk: u32,
        digests: &[LayerDigest],
        base_received_s: f64,
    ) {
        let published_s = f64::from(chunk) * self.chunk_s;
        let layer_count = u8::try_from(digests.len()).unwrap_or(u8::MAX);
        let is_late = self.is_late(now_s, chunk);
        self.late_read_times_s.extend(is_late.then_some(now_s));
        let outcome = if is_late { Outcome::Late } else { Outcome::Played };
        self.append_line(chunk, outcome(layer_count));

        let checksums = &mut self.delivery.checksums;
        let checksum_count = checksums.len().max(digests.len()).min(LAYER_COUNT);
        checksums.resize(checksum_count, LayerChecksum::default());
        for (checksum, &digest) in checksums.iter_mut().zip(digests) {
            checksum.add_digest(chunk, digest);
        }

        let index = self.completions_s.partition_point(|&time_s| time_s <= base_received_s);
        self.completions_s.insert(index, base_received_s);
        // No later chunk can be complete before this one is published.
        self.record_gaps_until(published_s - CLOCK_MARGIN_S);
    }

    /// Records a line that reports `chunk` as skipped.
    pub fn record_skip(&mut self, chunk: u32) {
        self.append_line(chunk, Outcome::Skipped);
    }

    /// Judges the late lines again, given the ascending `suspensions_s` of the process that read them.
    ///
    /// A line that was read at the end of a suspension may have arrived at its start. It stays late
    /// if it was already late then. Skips and base gaps do not depend on the time of reading.
    pub fn exclude_reader_suspensions(&mut self, suspensions_s: &[Range<f64>]) {
        let mut read_times_s = mem::take(&mut self.late_read_times_s).into_iter();
        for run in mem::take(&mut self.delivery.runs) {
            for chunk in run.first_chunk..=run.last_chunk {
                let mut outcome = run.outcome;
                if let Outcome::Late(layer_count) = outcome
                    && let Some(read_s) = read_times_s.next()
                {
                    match self.is_late(get_earliest_arrival_s(read_s, suspensions_s), chunk) {
                        true => self.late_read_times_s.push(read_s),
                        false => outcome = Outcome::Played(layer_count),
                    }
                }
                self.append_line(chunk, outcome);
            }
        }
    }

    /// Returns the rows. `end_s` is the viewer's exit or the end of the run.
    pub fn finish(mut self, end_s: f64) -> PlayerRecords {
        if self.completions_s.back().is_some_and(|&last_s| last_s < end_s) {
            self.completions_s.push_back(end_s);
        }
        self.record_gaps_until(f64::INFINITY);
        let playback = self.delivery.to_playback(self.chunk_count);
        PlayerRecords { playback, base_gaps: self.base_gaps, delivery: self.delivery }
    }

    fn is_late(&self, arrival_s: f64, chunk: u32) -> bool {
        arrival_s > f64::from(chunk) * self.chunk_s + self.playout_delay_s + MAX_LATENESS_S
    }

    fn append_line(&mut self, chunk: u32, outcome: Outcome) {
        let runs = &mut self.delivery.runs;
        match runs.last_mut() {
            Some(run) if run.outcome == outcome && run.last_chunk.checked_add(1) == Some(chunk) => {
                run.last_chunk = chunk;
            }
            _ => runs.push(DeliveryRun { first_chunk: chunk, last_chunk: chunk, outcome }),
        }
    }

    fn record_gaps_until(&mut self, limit_s: f64) {
        while let Some(&end_s) = self.completions_s.get(1).filter(|&&end_s| end_s <= limit_s)
            && let Some(start_s) = self.completions_s.pop_front()
        {
            if end_s - start_s > MIN_GAP_S {
                self.base_gaps.push(BaseGapRow { peer: self.delivery.peer, start_s, end_s });
            }
        }
    }
}

/// A reader has `MAX_LATENESS_S` after a suspension to read the lines that have waited.
fn get_earliest_arrival_s(read_s: f64, suspensions_s: &[Range<f64>]) -> f64 {
    suspensions_s.iter().rfold(read_s, |time_s, suspension| {
        let has_waited = (suspension.start..suspension.end + MAX_LATENESS_S).contains(&time_s);
        if has_waited { suspension.start } else { time_s }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    const DIGESTS: [LayerDigest; 2] = [LayerDigest(1), LayerDigest(2)];

    fn create_recorder() -> PlayerRecorder {
        PlayerRecorder::new(&RunInfo::default(), 7)
    }

    #[test]
    fn late_skipped_and_omitted_chunks_count_as_zero() {
        let mut recorder = create_recorder();
        recorder.record_played(5.29, 10, &DIGESTS, 2.1);
        recorder.record_played(5.51, 11, &DIGESTS, 2.3);
        recorder.record_skip(12);
        recorder.record_played(5.8, 14, &DIGESTS[..1], 2.7);
        recorder.record_played(5.8, 14, &DIGESTS, 2.7);
        let records = recorder.finish(3.0);
        let playback = records.playback.unwrap();
        assert_eq!((playback.first_chunk, playback.layers.as_str()), (10, "20001"));
        let runs: Vec<_> = records.delivery.runs.iter().map(ToString::to_string).collect();
        assert_eq!(runs, ["10-10:2", "11-11:late2", "12-12:skip", "14-14:1", "14-14:2"]);
    }

    #[test]
    fn suspension_of_the_reader_excuses_only_the_lines_that_it_can_have_delayed() {
        // Chunk 10 is due at 5 s. The reader runs for only 10 ms between the first two suspensions.
        let suspensions_s = [5.6..7.0, 7.01..10.0, 20.0..24.0];
        let mut recorder = create_recorder();
        for chunk in 10..30 {
            recorder.record_played(10.1, chunk, &DIGESTS, 2.0);
        }
        recorder.record_skip(30);
        recorder.record_played(10.1, 31, &DIGESTS[..1], 6.3);
        // The viewer withholds this line beyond the end of the suspension.
        recorder.record_played(24.4, 90, &DIGESTS, 18.1);
        recorder.exclude_reader_suspensions(&suspensions_s);
        let records = recorder.finish(18.1);
        let runs: Vec<_> = records.delivery.runs.iter().map(ToString::to_string).collect();
        assert_eq!(runs, ["10-11:late2", "12-29:2", "30-30:skip", "31-31:1", "90-90:late2"]);
        let gaps: Vec<_> = records.base_gaps.iter().map(|gap| (gap.start_s, gap.end_s)).collect();
        assert_eq!(gaps, [(2.0, 6.3), (6.3, 18.1)]);
    }

    #[test]
    fn gaps_follow_the_order_of_completion() {
        let mut recorder = create_recorder();
        for (chunk, base_received_s) in [(0, 0.1), (1, 2.0), (2, 0.5), (3, 0.9), (4, 2.1)] {
            recorder.record_played(3.0, chunk, &DIGESTS, base_received_s);
        }
        let gaps = recorder.finish(6.0).base_gaps;
        let intervals: Vec<_> = gaps.iter().map(|gap| (gap.start_s, gap.end_s)).collect();
        assert_eq!(intervals, [(0.9, 2.0), (2.1, 6.0)]);
    }

    #[test]
    fn playback_is_limited_to_the_chunks_of_the_run() {
        let mut recorder = create_recorder();
        recorder.record_skip(0);
        recorder.record_skip(u32::MAX);
        assert_eq!(recorder.finish(60.0).playback.unwrap().layers.len(), 300);
    }
}
