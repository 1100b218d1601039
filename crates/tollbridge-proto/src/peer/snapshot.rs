//! Builds the [`Status`] of a peer.

use super::Peer;
use crate::{Duration, Instant, Phase, Status, StripeStatus, Suite};

/// Without a base segment for this long, a peer reports that it is stalled.
const STALL_LIMIT: Duration = Duration::from_millis(1_500);

impl<S: Suite> Peer<S> {
    /// Returns a snapshot of the peer.
    pub fn get_status(&self, now: Instant) -> Status {
        let base_age = self.layout.map(|_| now - self.subscriptions[0].verified_at);
        let stripe_count = self.layout.map_or(1, |layout| layout.get_stripe_count());
        Status {
            phase: self.get_phase(now, base_age),
            stream_time_ms: self.clock.get_time(now).map(Duration::as_millis),
            base_age_ms: base_age.map(Duration::as_millis),
            layer_kbps: self.layout.map(|layout| layout.get_cumulative_kbps()).unwrap_or_default(),
            played_layer_count: self.aggregation.played_layer_count,
            target_layer_count: self.target.get_layer_count(),
            uplink_estimate_kbps: self.link.get_uplink_capacity().as_kbps(),
            downlink_estimate_kbps: self.link.get_downlink_capacity().as_kbps(),
            uplink_queue_ms: self.link.get_uplink_queue_delay().as_millis(),
            budget_kbps: self.supply.budget.admission_limit.as_kbps(),
            granted_kbps: self.supply.auction.get_granted().as_kbps(),
            backlog_bytes: self.send_queue.get_backlog_bytes(),
            is_in_demand: self.supply.price.has_unmet_demand(),
            price: self.supply.price.get_value(),
            neighbour_count: self
                .neighbours
                .iter()
                .filter(|neighbour| neighbour.is_connected)
                .count(),
            child_count: self.supply.auction.iter_children().count(),
            stripes: (0..stripe_count)
                .filter_map(|stripe| self.get_stripe_status(stripe))
                .collect(),
            audience: *self.aggregation.summary,
            counters: self.counters,
        }
    }

    fn get_phase(&self, now: Instant, base_age: Option<Duration>) -> Phase {
        let is_last_chunk_held =
            self.store.get_newest_header().is_some_and(|header| header.is_last);
        let has_started = !self.is_viewer() || self.counters.played_chunk_count > 0;
        match base_age {
            _ if self.playout.is_ended() || (!self.is_viewer() && is_last_chunk_held) => {
                Phase::Ended
            }
            _ if self.drain_deadline.is_some() => Phase::Draining,
            _ if self.origins.is_unauthorized => Phase::Unauthorized,
            _ if let Some(election) = &self.election => election.get_phase(now),
            _ if self.is_viewer()
                && let Some(phase) = self.feed_monitor.get_phase(now) =>
            {
                phase
            }
            _ if self.target.is_base_refused => Phase::NoCapacity,
            // Such a grant may be revoked before its first segment.
            _ if self.subscriptions[0].verified_at < self.target.readmitted_at => Phase::NoCapacity,
            Some(age) if has_started && age > STALL_LIMIT && !is_last_chunk_held => Phase::Stalled,
            Some(_) if has_started => Phase::Live,
            _ => Phase::Joining,
        }
    }

    fn get_stripe_status(&self, stripe: usize) -> Option<StripeStatus> {
        let subscription = &self.subscriptions[stripe];
        let parent = subscription.parent.as_ref()?;
        Some(StripeStatus {
            stripe,
            layer: self.get_layer(stripe),
            parent: self.get_address(parent.id)?,
            depth: if self.is_viewer() { parent.path.get_depth() } else { 0 },
            subtree_size: self.supply.auction.get_subtree_size(stripe).into(),
            lag_ms: subscription.lag.as_millis(),
        })
    }
}
