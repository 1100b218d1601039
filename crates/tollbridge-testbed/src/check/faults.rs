//! What each fault of the scenario did to the viewers who were watching.
//!
//! Times are those of publication. The screens show the same a playout delay later.

use std::collections::BTreeSet;
use std::ops::Range;

use tollbridge_netem::records::{EventMarker, PeerState, RunRecords, convert_to_link_kbps};

use super::fair_share::get_rates;
use super::replay::Replay;
use super::roster::Roster;

/// Chunks that were published this long before a fault may still be in transit.
const TRANSIT_S: usize = 1;
/// A viewer's baseline is its lowest layer count in this time before those chunks, or since its
/// picture returned if that is later.
const BASELINE_S: usize = 5;
/// A drop counts until this long after the fault's end, or until a later fault starts.
const AFTERMATH_S: f64 = 10.0;
/// A swarm records a peer's change up to this long after its scheduled time.
const RECORDING_DELAY_S: f64 = 0.2;
/// The hit viewers have recovered once their mean rate is at this share of its earlier value.
const RECOVERED_SHARE: f64 = 0.95;

/// The mean played rate of a group of viewers.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct RateDip {
    /// The rate before the fault.
    pub before_kbps: f64,
    /// The rate in the worst second.
    pub lowest_kbps: f64,
    /// Time from the fault to the first later second at 95 % of `before_kbps`, if there is one.
    pub recovery_s: Option<f64>,
}

/// The effect of one fault, and of whatever else happened at the same time.
#[derive(Debug, Clone, PartialEq)]
pub struct FaultImpact {
    /// The fault's index in the run's events.
    pub event_index: usize,
    /// Peers that stopped, paused, misbehaved or were partitioned during the fault, by class index.
    pub failed_counts: Vec<usize>,
    /// Viewers that had a picture just before the fault, and ran after it.
    pub viewer_count: usize,
    /// Of those, the viewers that fell below their baseline, by class index.
    /// A drop that a viewer's own downlink explains counts only if the fault changes links.
    pub hit_counts: Vec<usize>,
    /// Of those, the viewers that lost the picture.
    pub no_picture_count: usize,
    /// The longest total time for which one of them had no picture.
    pub max_no_picture_s: f64,
    /// The rate of the viewers of `viewer_count`.
    pub audience_dip: Option<RateDip>,
    /// The rate of the viewers of `hit_counts`.
    pub hit_dip: Option<RateDip>,
}

/// Returns the impact of each event other than a join or a steady period.
pub(super) fn assess_faults(
    records: &RunRecords,
    roster: &Roster,
    replay: &Replay,
) -> Vec<FaultImpact> {
    let is_fault = |event: &EventMarker| {
        !matches!(event.action.as_str(), "join" | "steady")
            && (0.0..records.run.duration_s).contains(&event.at_s)
    };
    let faults = || records.run.events.iter().enumerate().filter(|(_, event)| is_fault(event));
    let impacts = faults().map(|(event_index, event)| {
        let end_s = event.at_s + event.duration_s;
        let later_starts_s = faults().map(|(_, other)| other.at_s.floor() - TRANSIT_S as f64);
        let window_end_s = later_starts_s
            .filter(|&start_s| start_s > event.at_s + 1.0)
            .fold(end_s + AFTERMATH_S, f64::min)
            .max(end_s)
            .min(records.run.duration_s);
        let seconds = (event.at_s as usize).saturating_sub(TRANSIT_S)..window_end_s as usize;
        FaultWindow { records, replay, event, seconds }.assess_impact(roster, event_index)
    });
    impacts.collect()
}

struct FaultWindow<'a> {
    records: &'a RunRecords,
    replay: &'a Replay,
    event: &'a EventMarker,
    /// The seconds in which a drop is attributed to `event`.
    seconds: Range<usize>,
}

impl FaultWindow<'_> {
    fn assess_impact(&self, roster: &Roster, event_index: usize) -> FaultImpact {
        let (mut viewers, mut hit_viewers, mut outages) = (Vec::new(), Vec::new(), Vec::new());
        for (index, link_limit) in self.list_link_limits(roster).into_iter().enumerate() {
            let get_layer_count = |chunk| self.replay.get_decodable_count(chunk, index);
            let baseline = (self.get_chunks(self.get_baseline_seconds()).rev())
                .map_while(|chunk| get_layer_count(chunk).filter(|&count| count > 0))
                .min();
            let chunks = self.get_chunks(self.seconds.clone());
            if let Some((baseline, lowest)) = baseline.zip(chunks.filter_map(get_layer_count).min())
            {
                viewers.push(index);
                hit_viewers.extend((lowest < baseline.min(link_limit)).then_some(index));
                outages.extend(
                    (lowest == 0 && link_limit > 0).then(|| self.count_outage_chunks(index)),
                );
            }
        }
        let count_by_class = |indices: &[usize]| {
            let mut counts = vec![0; roster.classes.len()];
            indices.iter().for_each(|&index| counts[roster.peers[index].class_index] += 1);
            counts
        };
        FaultImpact {
            event_index,
            failed_counts: count_by_class(&self.list_failed_peers(roster)),
            viewer_count: viewers.len(),
            hit_counts: count_by_class(&hit_viewers),
            no_picture_count: outages.len(),
            max_no_picture_s: outages.into_iter().max().unwrap_or(0) as f64
                * self.records.run.get_chunk_s(),
            audience_dip: self.measure_dip(&viewers),
            hit_dip: self.measure_dip(&hit_viewers),
        }
    }

    /// Counts the chunks without a picture at the peer `index`. An outage that lasts beyond the
    /// window counts until it ends.
    fn count_outage_chunks(&self, index: usize) -> usize {
        let lacks_picture =
            |&chunk: &usize| self.replay.get_decodable_count(chunk, index) == Some(0);
        let chunks = self.get_chunks(self.seconds.clone());
        let last_chunk = chunks.end - 1;
        (chunks.start..last_chunk).filter(lacks_picture).count()
            + (last_chunk..).take_while(lacks_picture).count()
    }

    /// Returns for each peer the layers that its downlink holds from the baseline to the end of
    /// the window. Mobile downlinks vary without any fault.
    fn list_link_limits(&self, roster: &Roster) -> Vec<usize> {
        let mut limits = vec![usize::MAX; roster.peers.len()];
        if matches!(self.event.action.as_str(), "scale_link" | "set_link" | "cross_traffic") {
            return limits;
        }
        let rates = get_rates(self.records, self.get_chunks(self.seconds.clone()).start);
        let (start_s, end_s) = (self.get_baseline_seconds().start as f64, self.seconds.end as f64);
        for &(index, row) in roster.changes.iter().take_while(|(_, row)| row.time_s <= end_s) {
            let fits = |kbps: &&f64| convert_to_link_kbps(**kbps) <= row.downlink_kbps;
            let count = rates[1..].iter().filter(fits).count();
            limits[index] = if row.time_s <= start_s { count } else { count.min(limits[index]) };
        }
        limits
    }

    fn list_failed_peers(&self, roster: &Roster) -> Vec<usize> {
        let times_s = self.event.at_s..self.event.at_s + self.event.duration_s + RECORDING_DELAY_S;
        let mut is_healthy = vec![false; roster.peers.len()];
        let mut failed = BTreeSet::new();
        for &(index, row) in &roster.changes {
            let was_healthy = is_healthy[index];
            is_healthy[index] = row.state == PeerState::Running && row.side == 0;
            if was_healthy && !is_healthy[index] && times_s.contains(&row.time_s) {
                failed.insert(index);
            }
        }
        failed.into_iter().collect()
    }

    fn measure_dip(&self, viewers: &[usize]) -> Option<RateDip> {
        let get_rate = |second| Some((second, self.get_mean_kbps(viewers, second..second + 1)?));
        let before_kbps = self.get_mean_kbps(viewers, self.get_baseline_seconds())?;
        let (lowest_second, lowest_kbps) =
            self.seconds.clone().filter_map(get_rate).min_by(|a, b| a.1.total_cmp(&b.1))?;
        let recovery_s = (lowest_second..self.records.run.duration_s as usize)
            .filter_map(get_rate)
            .find(|&(_, kbps)| kbps >= RECOVERED_SHARE * before_kbps)
            .map(|(second, _)| (second as f64 - self.event.at_s).max(0.0));
        Some(RateDip { before_kbps, lowest_kbps, recovery_s })
    }

    /// Returns `None` if none of `viewers` ran in `seconds`.
    fn get_mean_kbps(&self, viewers: &[usize], seconds: Range<usize>) -> Option<f64> {
        let (mut total_kbps, mut sample_count) = (0.0, 0.0);
        for chunk in self.get_chunks(seconds) {
            let rates = get_rates(self.records, chunk);
            for count in
                viewers.iter().filter_map(|&index| self.replay.get_decodable_count(chunk, index))
            {
                total_kbps += rates[count];
                sample_count += 1.0;
            }
        }
        (sample_count > 0.0).then(|| total_kbps / sample_count)
    }

    fn get_baseline_seconds(&self) -> Range<usize> {
        self.seconds.start.saturating_sub(BASELINE_S)..self.seconds.start
    }

    fn get_chunks(&self, seconds: Range<usize>) -> Range<usize> {
        let get_chunk = |second: usize| second * 1_000 / self.records.run.chunk_ms as usize;
        get_chunk(seconds.start)..get_chunk(seconds.end)
    }
}
