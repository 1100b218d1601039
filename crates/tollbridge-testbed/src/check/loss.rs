//! Where quality is lost: on the viewers' side by cause, and on the relays' side by use of uplink.

use std::collections::BTreeMap;

use serde::Serialize;
use tollbridge_netem::records::{ClassSample, LayerState, RunRecords, UplinkSums};

use super::fair_share::get_rates;
use super::metrics::divide;
use super::peer_metrics::sum_samples;
use super::series::sum_all;
use super::{QualitySeries, QualitySums};

/// The key of the sum over all link classes.
const TOTAL_KEY: &str = "(all)";

/// The losses of one period, by link class and, under `(all)`, in total.
#[derive(Debug, Clone, Serialize)]
pub struct LossBreakdown {
    /// Played rate over the unrounded fair rate, which exposes idle uplink.
    pub played_ratio: Option<f64>,
    /// Played rate capped at the fair layer over the fair layer, which exposes stealing.
    pub capped_ratio: Option<f64>,
    /// The parts of `1 - played_ratio`.
    pub quality: BTreeMap<String, QualityLoss>,
    /// The wire cost of all fair rates over the true uplink. Near 1, uplink is scarce, and each
    /// share in `uplink` that is not payload costs as much efficiency.
    pub fair_demand_share: Option<f64>,
    /// The payload played over the true uplink. The rest of `media` is headers and waste.
    pub payload_share: Option<f64>,
    /// The parts of the true uplink of the origins and relays.
    pub uplink: BTreeMap<String, UplinkUse>,
}

/// Losses as shares of the whole audience's unrounded fair rate.
///
/// `downlink_estimate`, `not_requested` and `not_delivered` divide the exact loss below the fair
/// layer in the proportions that the status samples show.
#[derive(Debug, Clone, Serialize)]
pub struct QualityLoss {
    /// The sum of the other fields.
    pub total: f64,
    /// Chunks that were skipped or late.
    pub skipped: f64,
    /// Layers that were played, but broken since the last keyframe.
    pub undecodable: f64,
    /// Fair layers that do not fit the viewer's downlink estimate.
    pub downlink_estimate: f64,
    /// Fair layers that fit the estimate, for which the viewer does not bid.
    pub not_requested: f64,
    /// Fair layers that the viewer bids for or receives, and does not play.
    pub not_delivered: f64,
    /// Loss below the fair layer for which there are no status samples.
    pub unattributed: f64,
    /// The fair rate above the fair layer, less what was played above it. It can be negative.
    pub rounding: f64,
}

/// Uses as shares of the true uplink of all origins and relays.
#[derive(Debug, Clone, Serialize)]
pub struct UplinkUse {
    /// The true uplink: the sum of the other fields.
    pub total: f64,
    /// Capacity above the estimate, on uplinks in demand.
    pub underestimated: f64,
    /// Capacity above the estimate, on the other uplinks.
    pub unmeasured: f64,
    /// The estimate above the budget.
    pub headroom: f64,
    /// Budget that is not granted, on uplinks in demand.
    pub fragmented: f64,
    /// Budget that is not granted, on the other uplinks.
    pub idle: f64,
    /// Grants above the rate sent. It is negative if more is sent than granted.
    pub granted_unsent: f64,
    /// Control messages and probes.
    pub control: f64,
    /// Blocks sent on request.
    pub repair: f64,
    /// Blocks pushed to children.
    pub media: f64,
}

impl LossBreakdown {
    pub(super) fn compute(
        records: &RunRecords,
        series: &QualitySeries,
        is_included: impl Fn(usize) -> bool,
    ) -> Self {
        let seconds =
            || series.seconds.iter().enumerate().filter(|(second, _)| is_included(*second));
        let total: QualitySums = sum_all(seconds().flat_map(|(_, classes)| classes));
        let (mut losses, mut uses) = (Vec::new(), Vec::new());
        for (index, class) in series.classes.iter().enumerate() {
            let quality: QualitySums = sum_all(seconds().map(|(_, classes)| &classes[index]));
            let samples = sum_samples(records, |second, name| is_included(second) && name == class);
            let by_second = seconds().map(|(second, classes)| (second, &classes[index]));
            losses.push((class, split_loss(&quality, weigh_causes(records, class, by_second))));
            uses.push((class, split_uplink(&samples, quality.running_s)));
        }
        let capacity_kbit: f64 = uses.iter().flat_map(|(_, parts)| parts).sum();
        Self {
            played_ratio: divide(total.played_kbps, total.optimum_kbps),
            capped_ratio: divide(total.capped_kbps, total.fair_kbps),
            quality: build_table(losses, total.optimum_kbps, QualityLoss::from_shares),
            fair_demand_share: divide(total.fair_cost_kbit, capacity_kbit),
            payload_share: divide(total.payload_kbit, capacity_kbit),
            uplink: build_table(uses, capacity_kbit, UplinkUse::from_shares),
        }
    }
}

impl QualityLoss {
    fn from_shares(total: f64, shares: [f64; 7]) -> Self {
        let [
            skipped,
            undecodable,
            downlink_estimate,
            not_requested,
            not_delivered,
            unattributed,
            rounding,
        ] = shares;
        Self {
            total,
            skipped,
            undecodable,
            downlink_estimate,
            not_requested,
            not_delivered,
            unattributed,
            rounding,
        }
    }
}

impl UplinkUse {
    fn from_shares(total: f64, shares: [f64; 9]) -> Self {
        let [
            underestimated,
            unmeasured,
            headroom,
            fragmented,
            idle,
            granted_unsent,
            control,
            repair,
            media,
        ] = shares;
        Self {
            total,
            underestimated,
            unmeasured,
            headroom,
            fragmented,
            idle,
            granted_unsent,
            control,
            repair,
            media,
        }
    }
}

/// Divides each part by `denominator`, drops the rows of zeros, and adds the total row.
fn build_table<const N: usize, Row>(
    mut rows: Vec<(&String, [f64; N])>,
    denominator: f64,
    build_row: fn(f64, [f64; N]) -> Row,
) -> BTreeMap<String, Row> {
    rows.retain(|(_, parts)| parts.iter().any(|&part| part != 0.0));
    let totals = std::array::from_fn(|index| rows.iter().map(|(_, parts)| parts[index]).sum());
    let rows =
        rows.iter().map(|(class, parts)| (class.as_str(), *parts)).chain([(TOTAL_KEY, totals)]);
    rows.filter_map(|(class, parts)| {
        let total = divide(parts.iter().sum(), denominator)?;
        let shares = parts.map(|part| divide(part, denominator).unwrap_or_default());
        Some((class.to_owned(), build_row(total, shares)))
    })
    .collect()
}

/// Returns the sampled rate below the fair layer that the downlink estimate, the lack of a bid and
/// the lack of delivery each account for.
fn weigh_causes<'a>(
    records: &RunRecords,
    class: &str,
    seconds: impl Iterator<Item = (usize, &'a QualitySums)>,
) -> [f64; 3] {
    let mut weights = [0.0; 3];
    for (second, quality) in seconds {
        let Some(samples) = records.status.samples.get(&(second as u32, class.into())) else {
            continue;
        };
        let rates = get_rates(records, second * 1_000 / records.run.chunk_ms as usize);
        let states = samples
            .layer_states
            .iter_counts()
            .map(|(code, count)| (LayerState::from_code(code), count));
        for (state, count) in states.filter(|(state, _)| state.played > 0) {
            let mut ceiling = state.downlink.min(quality.max_fair_layer_count).max(state.played);
            for (weight, limit) in weights.iter_mut().zip([state.estimate, state.target, 0]) {
                let floor = limit.clamp(state.played, ceiling);
                *weight += (rates[ceiling] - rates[floor]) * count as f64;
                ceiling = floor;
            }
        }
    }
    weights
}

/// Returns the parts of a [`QualityLoss`] in kbit/s.
fn split_loss(quality: &QualitySums, weights: [f64; 3]) -> [f64; 7] {
    let capped_loss = quality.fair_kbps - quality.capped_kbps;
    let below_fair = capped_loss - quality.skipped_kbps - quality.undecodable_kbps;
    let total_weight: f64 = weights.iter().sum();
    let [downlink_estimate, not_requested, not_delivered] =
        weights.map(|weight| below_fair * weight / total_weight.max(f64::MIN_POSITIVE));
    [
        quality.skipped_kbps,
        quality.undecodable_kbps,
        downlink_estimate,
        not_requested,
        not_delivered,
        if total_weight > 0.0 { 0.0 } else { below_fair },
        quality.optimum_kbps - quality.played_kbps - capped_loss,
    ]
}

/// Returns the parts of an [`UplinkUse`] in kbit, scaled from the samples to `running_s`.
fn split_uplink(samples: &ClassSample, running_s: f64) -> [f64; 9] {
    let integrate = |kbps: u64| kbps as f64 * running_s / samples.sample_count.max(1) as f64;
    let scale_bytes =
        |bytes: u64| bytes as f64 * 8.0 * running_s / samples.interval_ms.max(1) as f64;
    let split_levels = |sums: &UplinkSums| {
        let [capacity, estimate, budget, granted] =
            [sums.capacity_kbps, sums.estimate_kbps, sums.budget_kbps, sums.granted_kbps]
                .map(integrate);
        [capacity - estimate, estimate - budget, budget - granted, granted]
    };
    let [underestimated, busy_headroom, fragmented, busy_granted] =
        split_levels(&samples.uplinks_in_demand);
    let [unmeasured, other_headroom, idle, other_granted] =
        split_levels(&samples.uplinks_not_in_demand);
    let [control, repair, media] =
        [samples.control_bytes + samples.probe_bytes, samples.repair_bytes, samples.media_bytes]
            .map(scale_bytes);
    let granted_unsent = busy_granted + other_granted - control - repair - media;
    let headroom = busy_headroom + other_headroom;
    [underestimated, unmeasured, headroom, fragmented, idle, granted_unsent, control, repair, media]
}
