//! Steps through a run one chunk time at a time, and compares playback with the fair rates.

use std::collections::VecDeque;

use tollbridge_netem::records::{PlaybackRow, RunRecords, convert_to_link_kbps};
use tollbridge_proto::LAYER_COUNT;

use super::fair_share::{Network, Rates, get_rates};
use super::groups::GroupSums;
use super::phases::LayerCounts;
use super::roster::Roster;
use super::series::sum_all;
use super::stalls::Stalls;
use super::steady::{self, Exceptions, Miss, StallSummary, SteadyWindow};
use super::{CheckError, QualitySeries, QualitySums};

pub(super) const SKIP_GRACE_S: f64 = 5.0;
pub(super) const QUALITY_GRACE_S: f64 = 10.0;
const SKIP_WINDOW_S: f64 = 10.0;

/// Bits of [`Replay::flags`].
pub(super) const ELIGIBLE: u8 = 1;
pub(super) const RUNNING: u8 = 2;
const SKIPPED: u8 = 4;
/// The higher bits hold the number of decodable layers of the chunk that is due.
const LAYER_COUNT_SHIFT: u8 = 3;

/// The running totals of one peer.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct ViewerTotals {
    /// Chunks for which skips count.
    pub counted_count: u32,
    /// Of those, the chunks without a picture.
    pub no_picture_count: u32,
    /// The most skips in any 10 s, and the end of the first such interval.
    pub peak_skip_count: u32,
    pub peak_skip_s: f64,
    pub first_picture_at_s: Option<f64>,
    /// Whether a chunk was due after the viewer had run for 5 s, eligible or not.
    pub has_due_chunk: bool,
    recent_skip_count: u32,
    pub running_s: f64,
    pub eligible_s: f64,
    pub decodable_layer_count: u8,
}

/// The result of stepping through a run. Step `n` is the time at which chunk `n` is published.
#[derive(Debug, Default)]
pub(super) struct Replay {
    pub delay_steps: usize,
    pub viewers: Vec<ViewerTotals>,
    /// By step, then by peer.
    pub flags: Vec<Vec<u8>>,
    /// The number of layers within the fair rate, by step and then by peer.
    fair_layer_counts: Vec<Vec<u8>>,
    pub series: QualitySeries,
    pub groups: GroupSums,
    /// The windows that are long enough to be scored.
    pub steady_windows: Vec<SteadyWindow>,
    pub stall_summary: StallSummary,
    pub eligible_count: u64,
    pub running_viewer_count: u64,
    pub miss_count: u64,
    pub switch_count: u64,
    /// Played payload of the chunks that are due after the last step, and so in no second of
    /// `series`. A swarm's viewers play a few of them before they are stopped.
    pub payload_after_end_kbit: f64,
}

/// The chunk that is due at one step. The slices are by peer.
pub(super) struct DueChunk<'a> {
    now_s: f64,
    pub published_s: f64,
    is_keyframe: bool,
    pub rates: Rates,
    pub played: &'a [u8],
    /// The fair rates at the chunk's publication.
    pub fair_rates: &'a [f64],
    /// The step whose skips leave the 10 s window.
    expired_step: Option<usize>,
}

pub(super) fn replay_run(records: &RunRecords, roster: &Roster) -> Result<Replay, CheckError> {
    let run = &records.run;
    let chunk_s = run.get_chunk_s();
    let count_steps = |ratio: f64| ratio.round_ties_even() as usize;
    let delay_steps = count_steps(f64::from(run.playout_delay_ms) / f64::from(run.chunk_ms));
    let keyframe_steps = count_steps(run.keyframe_interval_s / chunk_s).max(1);
    let played = load_playback(records, roster)?;
    let stalls = Stalls::new(records, roster)?;
    let mut network = Network::new(roster);
    // The publisher is not in the timeline, but its crash ends a steady period too.
    let crashes = run.events.iter().filter(|event| event.action == "crash_publisher");
    let mut fair_history = VecDeque::new();
    let viewers = vec![ViewerTotals::default(); roster.peers.len()];
    let mut replay = Replay { delay_steps, viewers, ..Replay::default() };
    replay.series.classes = roster.classes.clone();

    for step in 0..played.len() {
        let now_s = step as f64 * chunk_s;
        let rates = get_rates(records, step);
        network.advance_to(now_s);
        let fair_rates = network.compute_fair_rates(&rates);
        let mut sums = replay.track_eligibility(roster, &network, &fair_rates, chunk_s);
        let count_layers = |&kbps: &f64| count_fair_layers(&rates, kbps) as u8;
        replay.fair_layer_counts.push(fair_rates.iter().map(count_layers).collect());
        fair_history.push_back(fair_rates);
        if let Some(chunk) = step.checked_sub(delay_steps)
            && let Some(fair_rates) = fair_history.pop_front()
        {
            let due = DueChunk {
                now_s,
                published_s: chunk as f64 * chunk_s,
                is_keyframe: chunk % keyframe_steps == 0,
                rates: get_rates(records, chunk),
                played: &played[chunk],
                fair_rates: &fair_rates,
                expired_step: step.checked_sub(count_steps(SKIP_WINDOW_S / chunk_s)),
            };
            for (peer, &layer_count) in roster.peers.iter().zip(due.played) {
                sums[peer.class_index].payload_kbit +=
                    due.rates[usize::from(layer_count)] * chunk_s;
            }
            let exceptions = Exceptions {
                misses: replay.score_chunk(roster, &due, &mut sums),
                stalled_peers: replay.list_stalled_viewers(&stalls, step),
            };
            replay.count_skips(roster, &due, step, &mut sums);
            replay.groups.add_chunk(roster, &replay.viewers, &due);
            let windows = &mut replay.steady_windows;
            let last_change_s = (crashes.clone().map(|event| event.at_s))
                .filter(|&at_s| at_s <= now_s)
                .fold(network.last_change_s, f64::max);
            steady::add_chunk(windows, last_change_s, now_s, &sum_all(&sums), &exceptions);
        }
        replay.add_to_series(step * run.chunk_ms as usize / 1_000, &sums);
    }
    for (chunk, by_peer) in played.iter().enumerate().skip(played.len().saturating_sub(delay_steps))
    {
        let rates = get_rates(records, chunk);
        let total_kbps: f64 =
            by_peer.iter().map(|&layer_count| rates[usize::from(layer_count)]).sum();
        replay.payload_after_end_kbit += total_kbps * chunk_s;
    }
    replay.stall_summary = steady::summarize_stalls(&replay.steady_windows, chunk_s);
    replay.steady_windows.retain(|window| window.is_scored(chunk_s));
    replay.series.steady_seconds =
        replay.steady_windows.iter().map(SteadyWindow::get_scored_seconds).collect();
    Ok(replay)
}

pub(super) fn count_fair_layers(rates: &Rates, fair_kbps: f64) -> usize {
    rates[1..].iter().filter(|&&kbps| kbps <= fair_kbps).count()
}

/// Returns the number of layers played, by chunk and peer. An unreported chunk counts as 0.
fn load_playback(records: &RunRecords, roster: &Roster) -> Result<Vec<Vec<u8>>, CheckError> {
    let mut played = vec![vec![0; roster.peers.len()]; records.run.get_chunk_count()];
    for row in &records.playback {
        let index = roster.get_index::<PlaybackRow>(row.peer)?;
        let layer_counts = row.layers.bytes().map(|digit| digit.wrapping_sub(b'0'));
        if layer_counts.clone().any(|layer_count| usize::from(layer_count) > LAYER_COUNT) {
            return Err(CheckError::InvalidLayers { peer: row.peer });
        }
        for (by_peer, count) in played.iter_mut().skip(row.first_chunk as usize).zip(layer_counts) {
            by_peer[index] = count;
        }
    }
    Ok(played)
}

impl Replay {
    /// Returns the decodable layers of `chunk` at the peer `index`, if it ran when `chunk` was due.
    pub fn get_decodable_count(&self, chunk: usize, index: usize) -> Option<usize> {
        let flags = self.flags.get(chunk + self.delay_steps)?[index];
        (flags & RUNNING != 0).then_some(usize::from(flags >> LAYER_COUNT_SHIFT))
    }

    /// Returns the layers of the chunk that is due at each step, at the peer `index`.
    pub fn list_layer_counts(&self, index: usize) -> Vec<LayerCounts> {
        let get_fair_count = |step: usize| self.fair_layer_counts[step][index];
        let get_counts = |step: usize| LayerCounts {
            decodable: self.flags[step][index] >> LAYER_COUNT_SHIFT,
            fair: match step.checked_sub(self.delay_steps).map(get_fair_count) {
                None => 0,
                Some(0) => get_fair_count(step),
                Some(count) => count.min(get_fair_count(step)),
            },
        };
        (0..self.flags.len()).map(get_counts).collect()
    }

    /// Appends the flags of a new step, and returns that step's first sums by class.
    fn track_eligibility(
        &mut self,
        roster: &Roster,
        network: &Network,
        fair_rates: &[f64],
        chunk_s: f64,
    ) -> Vec<QualitySums> {
        let mut sums = vec![QualitySums::default(); roster.classes.len()];
        let mut flags = vec![0; roster.peers.len()];
        for (index, peer) in roster.peers.iter().enumerate() {
            let (viewer, sums) = (&mut self.viewers[index], &mut sums[peer.class_index]);
            if network.states[index].is_running {
                flags[index] |= RUNNING;
                sums.running_s += chunk_s;
                self.running_viewer_count += u64::from(peer.is_viewer);
                viewer.running_s += chunk_s;
            } else {
                viewer.running_s = 0.0;
            }
            if fair_rates[index] > 0.0 {
                flags[index] |= ELIGIBLE;
                sums.fair_cost_kbit += convert_to_link_kbps(fair_rates[index]) * chunk_s;
                self.eligible_count += 1;
                viewer.eligible_s += chunk_s;
            } else {
                viewer.eligible_s = 0.0;
            }
        }
        self.flags.push(flags);
        sums
    }

    /// Adds the quality of `due` to `sums`, and returns the viewers far below their fair layer.
    fn score_chunk(
        &mut self,
        roster: &Roster,
        due: &DueChunk,
        sums: &mut [QualitySums],
    ) -> Vec<Miss> {
        let mut misses = Vec::new();
        for (peer_index, viewer) in self.viewers.iter_mut().enumerate() {
            let (played, previous) = (due.played[peer_index], viewer.decodable_layer_count);
            let decodable = if due.is_keyframe { played } else { played.min(previous) };
            viewer.decodable_layer_count = decodable;
            if decodable > 0 && viewer.first_picture_at_s.is_none() {
                viewer.first_picture_at_s = Some(due.now_s);
            }
            if viewer.eligible_s <= QUALITY_GRACE_S {
                continue;
            }
            let sums = &mut sums[roster.peers[peer_index].class_index];
            let (layer_count, optimum_kbps) = (usize::from(decodable), due.fair_rates[peer_index]);
            let fair_layer_count = sums.add_quality(&due.rates, (played, decodable), optimum_kbps);
            self.switch_count += u64::from(decodable != previous);
            if layer_count < fair_layer_count.saturating_sub(1).max(1) {
                misses.push(Miss { peer_index, time_s: due.now_s, layer_count, fair_layer_count });
            }
        }
        self.miss_count += misses.len() as u64;
        misses
    }

    /// Returns the viewers whose quality counts at `step`, and whose host froze.
    fn list_stalled_viewers(&self, stalls: &Stalls, step: usize) -> Vec<usize> {
        let is_counted = |&index: &usize| self.viewers[index].eligible_s > QUALITY_GRACE_S;
        let indices = (0..self.viewers.len()).filter(is_counted);
        indices.filter(|&index| stalls.is_stalled(index, step)).collect()
    }

    fn count_skips(
        &mut self,
        roster: &Roster,
        due: &DueChunk,
        step: usize,
        sums: &mut [QualitySums],
    ) {
        for (index, viewer) in self.viewers.iter_mut().enumerate() {
            let peer = &roster.peers[index];
            self.flags[step][index] |= viewer.decodable_layer_count << LAYER_COUNT_SHIFT;
            if peer.is_viewer && viewer.running_s > SKIP_GRACE_S {
                viewer.has_due_chunk = true;
                let sums = &mut sums[peer.class_index];
                sums.due_count += 1;
                sums.no_picture_count += u64::from(viewer.decodable_layer_count == 0);
            }
            if viewer.eligible_s > SKIP_GRACE_S {
                viewer.counted_count += 1;
                if viewer.decodable_layer_count == 0 {
                    viewer.no_picture_count += 1;
                    sums[peer.class_index].skip_count += 1;
                }
                if due.played[index] == 0 {
                    self.flags[step][index] |= SKIPPED;
                    viewer.recent_skip_count += 1;
                }
            }
            if due.expired_step.is_some_and(|expired| self.flags[expired][index] & SKIPPED != 0) {
                viewer.recent_skip_count -= 1;
            }
            if viewer.recent_skip_count > viewer.peak_skip_count {
                (viewer.peak_skip_count, viewer.peak_skip_s) =
                    (viewer.recent_skip_count, due.now_s);
            }
        }
    }

    fn add_to_series(&mut self, second: usize, sums: &[QualitySums]) {
        let seconds = &mut self.series.seconds;
        seconds.resize(second + 1, vec![QualitySums::default(); sums.len()]);
        for (total, sums) in seconds[second].iter_mut().zip(sums) {
            *total += sums;
        }
    }
}
