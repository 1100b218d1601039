//! What the receiver exchanges with the HTTP fetcher.

use super::Receiver;
use crate::Instant;
use crate::stream::Segment;
use crate::wire::StripeSet;

impl Receiver {
    /// Returns the received stripes that a working parent pushes.
    pub fn get_pushed_stripes(&self) -> StripeSet {
        let is_pushed = |&stripe: &usize| self.subscriptions.is_pushed(stripe);
        self.get_received_stripes().iter().filter(is_pushed).collect()
    }

    /// Returns the number of layers that the downlink carries, while it has no room for the others.
    pub fn count_unpaused_layers(&self) -> Option<usize> {
        let pushed_count = self.subscriptions.count_pushed_layers();
        match self.flow.get_state().is_base_only {
            true => Some(1),
            false => {
                (pushed_count < self.subscriptions.layers.get_layer_count()).then_some(pushed_count)
            }
        }
    }

    /// Sets the number of layers that HTTP completes, so that any single stripe of them is of use.
    pub fn set_fetched_layer_count(&mut self, layer_count: usize) {
        self.subscriptions.layers.set_fetched_layer_count(layer_count);
    }

    /// Records a segment that HTTP has delivered, and so the overlay has not.
    pub fn record_fetched_segment(&mut self, now: Instant, segment: &Segment) {
        let (chunk, stripe) = (segment.get_chunk(), segment.get_stripe());
        self.flow.record_completion(self.downloads.record_segment(now, chunk, stripe));
        if segment.get_header().is_keyframe() {
            self.subscriptions.layers.record_keyframe(chunk);
        }
        let parent = self.subscriptions.parents.get_parent(stripe);
        if parent.is_some_and(|parent| parent.first_chunk <= chunk)
            && self.subscriptions.has_credit(stripe)
        {
            self.subscriptions.record_delivery(stripe, chunk, false);
        }
    }
}
