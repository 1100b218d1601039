//! Layer adaptation: which layers of which chunks a viewer requests.

use fastrand::Rng;
use tollbridge_proto::stream::SegmentStore;
use tollbridge_proto::{Duration, Instant, LAYER_COUNT};
use tollbridge_sim::SimulatedSuite;

use crate::tuning::Tuning;

/// A layer that has played this long since its last retry resets the backoff.
const STABLE_DURATION: Duration = Duration::from_secs(15);
/// The least time between changes of the supply limit that do not wait for playout.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(700);
/// The weight of one request in `failure_share`.
const FAILURE_SHARE_GAIN: f32 = 0.03;

#[derive(Debug)]
pub struct LayerAdaptation {
    /// The first chunk to request, for each target layer.
    first_chunks: Vec<u32>,
    /// The number of layers that the suppliers are believed to sustain.
    supply_limit: usize,
    /// One bit for each recent chunk that lacked a requested layer.
    miss_history: u16,
    backoff: Duration,
    retry_at: Instant,
    /// When the supply limit last changed.
    changed_at: Instant,
    /// The smoothed share of requests that were rejected or timed out.
    failure_share: f32,
}

impl LayerAdaptation {
    pub fn new(now: Instant) -> Self {
        Self {
            first_chunks: vec![0],
            supply_limit: LAYER_COUNT,
            miss_history: 0,
            backoff: Duration::ZERO,
            retry_at: now,
            changed_at: now,
            failure_share: 0.0,
        }
    }

    pub fn get_target_count(&self) -> usize {
        self.first_chunks.len()
    }

    /// Returns the number of layers to request of `chunk`.
    pub fn count_requested_layers(&self, chunk: u32) -> usize {
        self.first_chunks.iter().take_while(|&&first| first <= chunk).count()
    }

    /// Moves the target to the lower of `downlink_limit` and the supply limit. A new layer starts
    /// at its newest switch point in `store`.
    pub fn update_target(
        &mut self,
        now: Instant,
        downlink_limit: usize,
        store: &SegmentStore<SimulatedSuite>,
        tuning: &Tuning,
    ) {
        let has_spare_supply = self.failure_share < tuning.retry_failure_share
            && now >= self.changed_at + MIN_RETRY_INTERVAL;
        let is_retry_due = has_spare_supply || (now >= self.retry_at && self.miss_history == 0);
        if self.supply_limit < LAYER_COUNT && is_retry_due {
            self.changed_at = now;
            self.supply_limit += 1;
            self.retry_at = now + self.backoff;
        }
        let target_count = downlink_limit.min(self.supply_limit).max(1);
        self.first_chunks.truncate(target_count);
        for layer in self.first_chunks.len()..target_count {
            let first_chunk =
                store.get_window().rfind(|&chunk| is_switch_point(store, chunk, layer));
            let Some(first_chunk) = first_chunk else { break };
            self.first_chunks.push(first_chunk);
        }
    }

    /// Records the outcome of a request.
    pub fn record_request(&mut self, has_failed: bool) {
        self.failure_share += FAILURE_SHARE_GAIN * (f32::from(has_failed) - self.failure_share);
    }

    /// Drops the top layer if more than half of it is missing from `chunk`, which is nearly due.
    /// The lowest two layers are dropped only after misses at playout.
    pub fn check_top_layer(
        &mut self,
        now: Instant,
        chunk: u32,
        store: &SegmentStore<SimulatedSuite>,
        random: &mut Rng,
        tuning: &Tuning,
    ) {
        let layer = self.get_target_count() - 1;
        if layer > 1
            && self.count_requested_layers(chunk) > layer
            && now >= self.changed_at + MIN_RETRY_INTERVAL
            && let Some(header) = store.get_header(chunk)
        {
            let mask = header.layout.get_stripe_mask(layer);
            if 2 * (mask & store.get_complete_mask(chunk)).count_ones() < mask.count_ones() {
                self.drop_top_layer(now, random, tuning);
            }
        }
    }

    /// Records that `chunk` was played with `played_count` layers.
    pub fn record_playout(
        &mut self,
        now: Instant,
        chunk: u32,
        played_count: usize,
        store: &SegmentStore<SimulatedSuite>,
        random: &mut Rng,
        tuning: &Tuning,
    ) {
        let requested_count = self.count_requested_layers(chunk);
        let complete_count = store.get_header(chunk).map_or(0, |header| {
            header.layout.count_complete_layers(store.get_complete_mask(chunk))
        });
        self.miss_history = self.miss_history << 1 | u16::from(complete_count < requested_count);
        // A broken layer cannot be decoded before its next switch point.
        for layer in played_count.max(1)..requested_count {
            let mut later_chunks = chunk + 1..store.get_window().end;
            if let Some(next) = later_chunks.find(|&later| is_switch_point(store, later, layer)) {
                self.first_chunks[layer] = next;
            }
        }
        if self.miss_history.count_ones() >= tuning.drop_miss_count {
            self.drop_top_layer(now, random, tuning);
        }
    }

    fn drop_top_layer(&mut self, now: Instant, random: &mut Rng, tuning: &Tuning) {
        self.supply_limit = (self.get_target_count() - 1).max(1);
        self.miss_history = 0;
        self.changed_at = now;
        let was_stable = now > self.retry_at + STABLE_DURATION;
        let backoff = if was_stable { Duration::ZERO } else { self.backoff * 2 };
        self.backoff = backoff.min(tuning.max_retry_backoff).max(tuning.min_retry_backoff);
        self.retry_at = now + self.backoff.scale_by(0.5 + random.f64());
    }
}

fn is_switch_point(store: &SegmentStore<SimulatedSuite>, chunk: u32, layer: usize) -> bool {
    store.get_header(chunk).is_some_and(|header| header.is_switch_point(layer))
}
