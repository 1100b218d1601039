//! Max-min fair rates from the true link capacities.

use std::iter::Peekable;
use std::slice;

use tollbridge_netem::records::{
    RunRecords, TimelineRow, convert_to_payload_kbps, count_layers_within,
};
use tollbridge_proto::LAYER_COUNT;

use super::roster::Roster;

const MIN_DOWNLINK_KBPS: f64 = 400.0;
const MIN_UPLINK_KBPS: f64 = 50.0;
const NAT_KIND_COUNT: usize = 3;

/// The payload rate of each number of layers, from 0.
pub(super) type Rates = [f64; LAYER_COUNT + 1];
/// Viewers by the number of layers that their downlinks hold.
type CapCounts = [f64; LAYER_COUNT + 1];

/// Returns the cumulative rates of `chunk`.
pub(super) fn get_rates(records: &RunRecords, chunk: usize) -> Rates {
    let layer_kbps = records.get_layer_kbps(chunk);
    std::array::from_fn(|count| count.checked_sub(1).map_or(0.0, |layer| layer_kbps[layer]))
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct TrueState {
    pub is_running: bool,
    nat_index: usize,
    side_index: usize,
    /// The payload rate that the peer's uplink can carry, or 0 if it does not relay.
    supply_kbps: f64,
    pub downlink_kbps: f64,
    /// Whether both directions of the link are fast enough for a live path.
    has_usable_link: bool,
}

/// One side of a partition, by NAT kind.
#[derive(Debug, Clone, Default)]
struct Side {
    has_origin: bool,
    cap_counts: [CapCounts; NAT_KIND_COUNT],
    supplies: [f64; NAT_KIND_COUNT],
}

/// The true state of every peer, replayed from the timeline.
pub(super) struct Network<'a> {
    roster: &'a Roster<'a>,
    changes: Peekable<slice::Iter<'a, (usize, &'a TimelineRow)>>,
    pub states: Vec<TrueState>,
    pub last_change_s: f64,
}

impl<'a> Network<'a> {
    pub fn new(roster: &'a Roster<'a>) -> Self {
        let states = vec![TrueState::default(); roster.peers.len()];
        Self { roster, changes: roster.changes.iter().peekable(), states, last_change_s: 0.0 }
    }

    pub fn advance_to(&mut self, time_s: f64) {
        while let Some(&(index, row)) = self.changes.next_if(|(_, row)| row.time_s <= time_s) {
            let supply_kbps = convert_to_payload_kbps(row.uplink_kbps);
            self.last_change_s = row.time_s;
            self.states[index] = TrueState {
                is_running: row.is_running(),
                nat_index: row.nat as usize,
                side_index: self.roster.sides.partition_point(|&side| side < row.side),
                supply_kbps: if row.is_relaying() { supply_kbps } else { 0.0 },
                downlink_kbps: row.downlink_kbps,
                has_usable_link: row.downlink_kbps >= MIN_DOWNLINK_KBPS
                    && row.uplink_kbps >= MIN_UPLINK_KBPS,
            };
        }
    }

    /// Returns each peer's unrounded fair payload rate, or 0 if it has no live path.
    pub fn compute_fair_rates(&self, rates: &Rates) -> Vec<f64> {
        let mut fair_rates = self.compute_supplied_rates(rates, |_| true);
        fair_rates.iter_mut().filter(|rate| **rate < rates[1]).for_each(|rate| *rate = 0.0);
        fair_rates
    }

    /// Returns the max-min rates, also those below the base layer, of the peers whose index
    /// `is_reachable`.
    pub fn compute_supplied_rates(
        &self,
        rates: &Rates,
        is_reachable: impl Fn(usize) -> bool,
    ) -> Vec<f64> {
        let [_, layer_kbps @ ..] = rates;
        let mut sides = vec![Side::default(); self.roster.sides.len()];
        let mut fair_rates = vec![0.0; self.states.len()];
        let peers = self.states.iter().zip(&self.roster.peers).zip(&mut fair_rates);
        for (index, ((state, peer), fair_rate)) in peers.enumerate() {
            if !state.is_running || !is_reachable(index) {
                continue;
            }
            let side = &mut sides[state.side_index];
            side.has_origin |= !peer.is_viewer;
            side.supplies[state.nat_index] += state.supply_kbps;
            if peer.is_viewer && state.has_usable_link {
                let cap = count_layers_within(layer_kbps, state.downlink_kbps);
                side.cap_counts[state.nat_index][cap] += 1.0;
                *fair_rate = rates[cap];
            }
        }
        let levels: Vec<_> = sides.iter().map(|side| side.find_levels(rates)).collect();
        for (state, fair_rate) in self.states.iter().zip(&mut fair_rates) {
            *fair_rate = fair_rate.min(levels[state.side_index][state.nat_index]);
        }
        fair_rates
    }
}

impl Side {
    /// Returns the max-min level per NAT kind.
    ///
    /// Each kind reaches all the supply that the kinds before it reach, so the levels are filled by
    /// prefix: the prefix with the lowest common level is fixed first.
    fn find_levels(&self, rates: &Rates) -> [f64; NAT_KIND_COUNT] {
        let mut levels = [0.0; NAT_KIND_COUNT];
        let mut start = 0;
        while self.has_origin && start < NAT_KIND_COUNT {
            let mut cap_counts = CapCounts::default();
            let mut supply_kbps = 0.0;
            let (mut level, mut end) = (f64::INFINITY, start + 1);
            for kind in start..NAT_KIND_COUNT {
                cap_counts =
                    std::array::from_fn(|cap| cap_counts[cap] + self.cap_counts[kind][cap]);
                supply_kbps += self.supplies[NAT_KIND_COUNT - 1 - kind];
                let candidate = find_level(&cap_counts, rates, supply_kbps);
                if candidate <= level {
                    (level, end) = (candidate, kind + 1);
                }
            }
            levels[start..end].fill(level);
            start = end;
        }
        levels
    }
}

/// Returns the common rate at which viewers, each limited to its cap, use `supply_kbps`.
fn find_level(cap_counts: &CapCounts, rates: &Rates, mut supply_kbps: f64) -> f64 {
    for layer_count in 1..=LAYER_COUNT {
        let viewer_count: f64 = cap_counts[layer_count..].iter().sum();
        let demand_kbps = viewer_count * (rates[layer_count] - rates[layer_count - 1]);
        if demand_kbps > supply_kbps {
            return rates[layer_count - 1] + supply_kbps / viewer_count;
        }
        supply_kbps -= demand_kbps;
    }
    rates[LAYER_COUNT]
}
