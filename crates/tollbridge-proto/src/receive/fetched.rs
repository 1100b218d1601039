//! What the receiver exchanges with the HTTP fetcher.

use super::Receiver;
use crate::Instant;
use crate::delivery::OverlayState;
use crate::link::DownlinkEstimate;
use crate::stream::Segment;

impl Receiver {
    pub fn get_overlay_state(&self, downlink: &DownlinkEstimate) -> OverlayState {
        let (flow, subscriptions) = (self.flow.get_state(), &self.subscriptions);
        let has_parent = |&stripe: &usize| subscriptions.parents.has_working_parent(stripe);
        let is_full = downlink.is_congested || flow.is_queued || flow.is_closed;
        OverlayState {
            supplied_stripes: self.get_received_stripes().iter().filter(has_parent).collect(),
            has_unmet_need: subscriptions.get_unmet_need().is_some(),
            carried_layer_count: if is_full { 1 } else { subscriptions.count_pushed_layers() },
            downlink_limit: downlink.upgrade_limit,
            silence: downlink.silence,
        }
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
