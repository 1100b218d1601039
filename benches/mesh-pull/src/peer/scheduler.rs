//! The receiver-driven scheduler: which segments to request, in which order, and from whom.

use smallvec::SmallVec;
use tollbridge_proto::stream::{Layout, StripeMask};
use tollbridge_proto::{CHUNK_DURATION, Duration, Instant, LAYER_COUNT};

use super::download::Download;
use super::{MeshPeer, get_wire_rate};
use crate::wire::SegmentId;

/// Requests may run this far ahead of the request rate.
const REQUEST_BURST: Duration = Duration::from_millis(80);
/// No enhancement is requested while the downlink's queue is longer than this.
const MAX_DOWNLINK_DELAY: Duration = Duration::from_millis(100);
/// A segment that is due sooner than this cannot arrive in time.
const MIN_SLACK: Duration = Duration::from_millis(60);
/// The range of the random term in the cost of a supplier, in seconds.
const COST_NOISE: f32 = 0.05;

/// A missing segment that at least one supplier holds.
struct Candidate {
    segment: SegmentId,
    layer: usize,
    age: f32,
    /// Bit `i` stands for supplier `i`.
    holders: u128,
    /// The lowest is requested first.
    order: f32,
}

impl MeshPeer {
    pub(super) fn schedule_requests(&mut self, now: Instant) {
        if self.suppliers.is_empty() || self.request_clock > now + REQUEST_BURST {
            return;
        }
        for supplier in &mut self.suppliers {
            let downloads = self.downloads.iter();
            supplier.outstanding_count =
                downloads.filter(|d| d.supplier == supplier.id).count() as u8;
        }
        // Until the first header arrives only stripe 0 is requested, which any layout has.
        let layout = self.store.get_newest_layout().unwrap_or_default();
        let mut candidates = self.list_candidates(now, &layout);
        candidates.sort_unstable_by(|left, right| left.order.total_cmp(&right.order));

        let downlink = self.transport.link.get_downlink_estimate(now);
        let target_rate = get_wire_rate(&layout, self.adaptation.get_target_count().max(2));
        let request_rate = (downlink.capacity.max(target_rate.scale_by(1.1)))
            .min(target_rate.scale_by(self.tuning.request_rate_factor));
        let is_congested = downlink.queue_delay > MAX_DOWNLINK_DELAY;
        let uplink_kbps = self.get_uplink_kbps();
        for candidate in candidates.iter().filter(|c| c.layer == 0 || !is_congested) {
            let Candidate { segment, layer, age, .. } = *candidate;
            let is_trial = layer >= self.playout.get_decodable_layer_count().max(1);
            let rank = self.tuning.compute_service_rank(layer, age, is_trial, uplink_kbps);
            let Some(index) = self.select_supplier(now, candidate, rank) else { continue };
            self.suppliers[index].outstanding_count += 1;
            let stripe_rate = layout.get_stripe_rate(segment.stripe.into());
            let bytes = stripe_rate.scale_by(super::WIRE_FACTOR).get_transfer_bytes(CHUNK_DURATION);
            let download = Download {
                segment,
                supplier: self.suppliers[index].id,
                rank,
                cost: request_rate.get_transfer_time(bytes),
                requested_at: now,
                expires_at: now,
                has_progress: false,
            };
            self.send_request(now, download, is_trial);
            self.request_clock = self.request_clock.max(now) + download.cost;
            if self.request_clock > now + REQUEST_BURST {
                break;
            }
        }
    }

    fn list_candidates(&mut self, now: Instant, layout: &Layout) -> Vec<Candidate> {
        let tuning = self.tuning;
        let rescue_mask = get_cumulative_mask(layout, tuning.rescue_layer_count.min(LAYER_COUNT));
        let mut candidates = Vec::new();
        for chunk in self.first_useful_chunk..self.store.get_window().end {
            let mut missing =
                get_cumulative_mask(layout, self.adaptation.count_requested_layers(chunk))
                    & !self.store.get_complete_mask(chunk);
            let age = self.get_chunk_age(now, chunk);
            if missing == 0 || self.get_slack(age) < MIN_SLACK {
                continue;
            }
            for download in self.downloads.iter().filter(|d| d.segment.chunk == chunk) {
                missing &= !(1 << download.segment.stripe);
            }
            let origin_mask = if age >= tuning.rescue_age { rescue_mask } else { 0 };
            let masks: SmallVec<[StripeMask; 48]> =
                (self.suppliers.iter().take(u128::BITS as usize))
                    .map(|s| s.map.get_mask(chunk) | if s.is_origin { origin_mask } else { 0 })
                    .collect();
            missing &= masks.iter().fold(0, |union, mask| union | mask);
            while missing != 0 {
                let stripe = missing.trailing_zeros();
                missing &= missing - 1;
                let holders =
                    masks.iter().rfold(0, |bits, mask| bits << 1 | u128::from(mask >> stripe & 1));
                let layer = layout.get_layer(stripe as usize);
                let order = layer as f32 - tuning.request_deadline_weight * age * age
                    + tuning.request_rarity_weight
                        * (holders.count_ones() as f32).log2()
                        * (1.0 - age)
                    + tuning.request_random_weight * self.random.f32();
                let segment = SegmentId { chunk, stripe: stripe as u8 };
                candidates.push(Candidate { segment, layer, age, holders, order });
            }
        }
        candidates
    }

    /// Returns the index of the holder with the shortest queue. Near the deadline, and at a strong
    /// relay, the response time counts more than the queue.
    fn select_supplier(&mut self, now: Instant, candidate: &Candidate, rank: f32) -> Option<usize> {
        let slack = self.get_slack(candidate.age);
        let is_strong = self.get_uplink_kbps() >= self.tuning.strong_kbps;
        let is_deferred = candidate.age < self.get_deferral_age(candidate.segment);
        let mut best: Option<(f32, usize)> = None;
        let mut holders = candidate.holders;
        while holders != 0 {
            let index = holders.trailing_zeros() as usize;
            holders &= holders - 1;
            let supplier = &self.suppliers[index];
            if !supplier.can_request(now, rank, self.tuning)
                || (is_deferred && supplier.backlog >= self.tuning.busy_backlog)
            {
                continue;
            }
            let is_urgent = is_strong || slack < supplier.response_time * 3;
            let weight = if is_urgent { 2.0 } else { self.tuning.response_time_weight };
            let backlog = supplier.backlog - (now - supplier.map_received_at) / 2;
            let cost = backlog.as_secs_f64() as f32
                + weight * supplier.response_time.as_secs_f64() as f32
                + COST_NOISE * (self.random.f32() + f32::from(supplier.outstanding_count))
                + f32::from(supplier.is_origin && !is_strong);
            if best.is_none_or(|(best_cost, _)| cost < best_cost) {
                best = Some((cost, index));
            }
        }
        best.map(|(_, index)| index)
    }

    /// Returns the age before which `segment` is requested from idle suppliers only. It is random
    /// by viewer and stripe, so that weak viewers hold different segments and can serve each other.
    fn get_deferral_age(&self, segment: SegmentId) -> f32 {
        let relay_share = self.get_uplink_kbps() as f32 / self.tuning.strong_kbps as f32;
        let factor = self.deferral_factors[usize::from(segment.stripe)];
        self.tuning.deferral_age * (factor - relay_share)
    }

    /// Returns the time until a chunk of `age` is due.
    fn get_slack(&self, age: f32) -> Duration {
        self.config.descriptor.playout_delay.scale_by((1.0 - age).into())
    }
}

/// Returns the stripes of the lowest `layer_count` layers.
fn get_cumulative_mask(layout: &Layout, layer_count: usize) -> StripeMask {
    ((1_u64 << layout.get_cumulative_stripe_count(layer_count)) - 1) as StripeMask
}
