//! The greedy choice of the three middle layer rates. `journal/layer-rates.md` has the evidence.

use super::{AudienceSummary, RATE_BUCKET_COUNT, RATE_BUCKET_KBPS, sum_counts};
use crate::stream::Layout;
use crate::{Duration, Instant, LAYER_COUNT};

/// Shortest time from the start to the first change, and between changes.
const MIN_CHANGE_INTERVAL: Duration = Duration::from_secs(60);
/// How long a gain must last before it is taken.
const CONFIRMATION_TIME: Duration = Duration::from_secs(10);
/// Smallest relative gain in played rate that justifies rebuilding the enhancement trees.
const MIN_GAIN: f64 = 0.05;
/// Uplink that one kbit/s of payload takes, with headers, manifests and repairs.
const WIRE_COST: f64 = 1.10;
/// A layer must add this many kbit/s, so that its own frame and packet headers stay a small share.
const MIN_STEP_KBPS: u32 = 100;
/// A layer must multiply the cumulative rate by at least this, so that it is a visible step.
const MIN_STEP_RATIO: f64 = 1.2;
/// A layer may multiply the cumulative rate by at most this, so that a viewer that is within one
/// layer of its fair layer has at least a third of that layer's rate.
const MAX_STEP_RATIO: f64 = 3.0;

/// Fits the layout to the audience. The base rate and the top rate never change.
#[derive(Debug, Clone)]
pub struct LayerRateController {
    layout: Layout,
    changed_at: Instant,
    /// Since when a layout with a sufficient gain has existed at every call.
    gain_since: Option<Instant>,
}

impl LayerRateController {
    /// Creates a controller for a broadcast that starts at `now` with `layout`.
    pub fn new(layout: Layout, now: Instant) -> Self {
        Self { layout, changed_at: now, gain_since: None }
    }

    /// Restarts the interval at a publisher that does not sign. Returns `live_layout`, that of the
    /// broadcast, if it has other middle rates for the same base and top rates, and adopts it.
    pub fn follow_layout(&mut self, now: Instant, live_layout: Option<Layout>) -> Option<Layout> {
        let get_limits =
            |layout: &Layout| [1, LAYER_COUNT].map(|count| layout.get_cumulative_rate(count));
        let adopted = live_layout.filter(|layout| {
            *layout != self.layout && get_limits(layout) == get_limits(&self.layout)
        });
        *self = Self::new(adopted.unwrap_or(self.layout), now);
        adopted
    }

    /// Returns a layout to apply at the next keyframe, at most once a minute.
    ///
    /// Call it every few seconds or at each keyframe, with the sum of the origins' summaries.
    pub fn propose_layout(&mut self, now: Instant, audience: &AudienceSummary) -> Option<Layout> {
        let rates = AttainableRates::new(audience);
        let current_total = rates.sum_played_kbps(&self.layout.get_cumulative_kbps());
        // Viewers on different layers use up a scarce uplink under any layout, so the uplink only
        // bounds the gain.
        let budget_kbps = audience.viewer_budget_kbps.saturating_add(audience.origin_budget_kbps);
        let candidate = rates.choose_layout(&self.layout).filter(|layout| {
            let total = rates.sum_played_kbps(&layout.get_cumulative_kbps());
            total.min(budget_kbps as f64 / WIRE_COST) > current_total * (1.0 + MIN_GAIN)
        });
        self.gain_since = candidate.map(|_| self.gain_since.unwrap_or(now));
        if now - self.gain_since? < CONFIRMATION_TIME || now - self.changed_at < MIN_CHANGE_INTERVAL
        {
            return None;
        }
        *self = Self::new(candidate?, now);
        candidate
    }
}

/// The distribution of the payload rates that the viewers' downlinks allow.
pub(super) struct AttainableRates {
    /// For each bucket, the number of viewers in it or above it.
    tail_counts: [f64; RATE_BUCKET_COUNT],
}

impl AttainableRates {
    pub fn new(audience: &AudienceSummary) -> Self {
        let counts = &audience.downlink_counts;
        Self { tail_counts: std::array::from_fn(|bucket| sum_counts(&counts[bucket..]) as f64) }
    }

    /// Returns the sum over all viewers of the highest of `cumulative_kbps` that each attains.
    pub fn sum_played_kbps(&self, cumulative_kbps: &[u32]) -> f64 {
        let base_total = f64::from(cumulative_kbps[0]) * self.tail_counts[0];
        let steps = cumulative_kbps.windows(2);
        base_total
            + steps
                .map(|step| f64::from(step[1] - step[0]) * self.count_viewers(step[1]))
                .sum::<f64>()
    }

    /// Returns `None` if the base and top rates of `current` admit no valid steps between them.
    pub fn choose_layout(&self, current: &Layout) -> Option<Layout> {
        let rates = self.refine_rates(self.insert_rates(current)?);
        Layout::new(rates.try_into().ok()?).ok()
    }

    /// Starts from the base and top rates, and inserts the best rate three times.
    pub fn insert_rates(&self, current: &Layout) -> Option<Vec<u32>> {
        let [base_kbps, .., top_kbps] = current.get_cumulative_kbps();
        (2..LAYER_COUNT)
            .try_fold(vec![base_kbps, top_kbps], |rates, _| self.insert_best_rate(&rates))
    }

    /// Removes and reinserts each middle rate, until that gains nothing.
    fn refine_rates(&self, mut rates: Vec<u32>) -> Vec<u32> {
        // Each replacement raises the total, and there are finitely many layouts.
        while let Some(better) = (1..LAYER_COUNT - 1)
            .filter_map(|layer| {
                self.insert_best_rate(&[&rates[..layer], &rates[layer + 1..]].concat())
            })
            .find(|other| self.sum_played_kbps(other) > self.sum_played_kbps(&rates))
        {
            rates = better;
        }
        rates
    }

    /// Inserts the rate with the largest gain. Among equal gains, the most even steps win.
    fn insert_best_rate(&self, rates: &[u32]) -> Option<Vec<u32>> {
        iterate_insertions(rates).filter(|rates| can_complete(rates)).max_by(|left, right| {
            (self.sum_played_kbps(left).total_cmp(&self.sum_played_kbps(right)))
                .then_with(|| sum_step_ratios(right).total_cmp(&sum_step_ratios(left)))
        })
    }

    /// Returns the number of viewers that attain `kbps`, if they are uniform within a bucket.
    fn count_viewers(&self, kbps: u32) -> f64 {
        let bucket = super::get_bucket(kbps.into());
        let Some(&end_kbps) = RATE_BUCKET_KBPS.get(bucket + 1) else {
            return self.tail_counts[bucket];
        };
        let start_kbps = RATE_BUCKET_KBPS[bucket];
        let fraction = f64::from(kbps - start_kbps) / f64::from(end_kbps - start_kbps);
        let bucket_count = self.tail_counts[bucket] - self.tail_counts[bucket + 1];
        self.tail_counts[bucket] - fraction * bucket_count
    }
}

/// Returns `rates` with each bucket boundary that keeps the minimum step to its neighbours.
pub(super) fn iterate_insertions(rates: &[u32]) -> impl Iterator<Item = Vec<u32>> {
    let has_min_step = |lower: u32, upper: u32| {
        upper >= lower + MIN_STEP_KBPS && f64::from(upper) >= f64::from(lower) * MIN_STEP_RATIO
    };
    RATE_BUCKET_KBPS.into_iter().filter_map(move |kbps| {
        let (lower, upper) = rates.split_at(rates.partition_point(|&rate| rate < kbps));
        (has_min_step(*lower.last()?, kbps) && has_min_step(kbps, *upper.first()?))
            .then(|| [lower, &[kbps], upper].concat())
    })
}

/// Returns whether insertions can bring `rates` to five rates within [`MAX_STEP_RATIO`].
pub(super) fn can_complete(rates: &[u32]) -> bool {
    let large_step_count =
        iterate_step_ratios(rates).filter(|&ratio| ratio > MAX_STEP_RATIO).count();
    rates.len() + large_step_count <= LAYER_COUNT
        && (rates.len() == LAYER_COUNT
            || iterate_insertions(rates).any(|rates| can_complete(&rates)))
}

/// The product of the ratios is fixed, so their sum is least when they are equal.
fn sum_step_ratios(rates: &[u32]) -> f64 {
    iterate_step_ratios(rates).sum()
}

fn iterate_step_ratios(rates: &[u32]) -> impl Iterator<Item = f64> {
    rates.windows(2).map(|step| f64::from(step[1]) / f64::from(step[0]))
}
