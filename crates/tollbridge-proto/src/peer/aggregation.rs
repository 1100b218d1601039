//! Connects [`audience::aggregation`](crate::audience::aggregation) to the peer.

use std::collections::BTreeSet;

use super::Peer;
use crate::audience::AudienceSummary;
use crate::audience::aggregation::{
    OriginAggregator, PublisherAggregator, UplinkSample, ViewerReporter, ViewerSample,
};
use crate::membership::NeighbourKind;
use crate::session::SessionId;
use crate::wire::Message;
use crate::{Instant, LAYER_COUNT, Suite};

#[derive(Debug, Default)]
pub(super) struct Aggregation {
    pub played_layer_count: usize,
    /// The summary that this peer's role shows.
    pub summary: Box<AudienceSummary>,
    viewer: Box<ViewerReporter>,
    origin: Box<OriginAggregator>,
    publisher: Box<PublisherAggregator>,
}

impl<S: Suite> Peer<S> {
    pub(super) fn update_audience(&mut self, now: Instant) {
        let uplink = UplinkSample {
            budget: self.supply.budget.admission_limit,
            granted: self.supply.auction.get_granted(),
        };
        if self.is_viewer() {
            return self.report_viewer(now, uplink);
        }
        let keys = self.config.descriptor.origins.iter().map(|origin| origin.key);
        let origin_count = keys.collect::<BTreeSet<_>>().len() as u32;
        let is_open = |id| self.neighbours.get(id).is_some();
        if self.is_origin() {
            let origin = &mut self.aggregation.origin;
            origin.update_summary(now, uplink, &self.counters, origin_count, is_open);
            *self.aggregation.summary = *origin.get_summary();
        } else if let Some(total) =
            self.aggregation.publisher.poll_total(now, origin_count, is_open)
        {
            *self.aggregation.summary = total;
            for id in self.neighbours.iter().map(|origin| origin.id).collect::<Vec<_>>() {
                self.send_audience(now, id, Box::new(total));
            }
        }
    }

    fn report_viewer(&mut self, now: Instant, uplink: UplinkSample) {
        let max_layer_count = self.config.limits.max_layer_count.max(1);
        let sample = ViewerSample {
            decodable_layer_count: self.playout.get_decodable_layer_count(),
            downlink_capacity: self.link.get_downlink_capacity(),
            max_payload_rate: (self.layout.filter(|_| max_layer_count < LAYER_COUNT))
                .map(|layout| layout.get_cumulative_rate(max_layer_count)),
            uplink,
        };
        self.aggregation.viewer.update_summary(now, &sample, &self.counters);
        *self.aggregation.summary = *self.aggregation.viewer.get_summary();
        let Some(primary) = self.origins.primary else { return };
        let has_pending_packet = self.neighbours[primary].has_pending_control();
        for (id, report) in self.aggregation.viewer.poll_reports(now, primary, has_pending_packet) {
            self.send_audience(now, id, report);
        }
    }

    pub(super) fn handle_audience(&mut self, id: SessionId, summary: Box<AudienceSummary>) {
        let now = self.neighbours[id].received_at;
        match self.neighbours[id].kind {
            NeighbourKind::Viewer if self.is_origin() => {
                self.aggregation.origin.handle_report(now, id, &summary);
            }
            NeighbourKind::Publisher if self.is_origin() => {
                let share = self.aggregation.origin.handle_total(now, id, &summary);
                self.send_audience(now, id, Box::new(share));
            }
            NeighbourKind::Origin if self.is_publisher() => {
                self.aggregation.publisher.handle_share(now, id, &summary);
            }
            NeighbourKind::Viewer | NeighbourKind::Publisher | NeighbourKind::Origin => {}
        }
    }

    fn send_audience(&mut self, now: Instant, id: SessionId, summary: Box<AudienceSummary>) {
        if self.neighbours.get(id).is_some_and(|neighbour| neighbour.is_connected) {
            self.neighbours.send_message(now, id, &Message::Audience(summary));
        }
    }
}
