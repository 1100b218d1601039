//! Sums the audience up the base tree to the publisher, which returns the total to the origins.

use super::Peer;
use crate::audience::AudienceSummary;
use crate::membership::NeighbourKind;
use crate::session::SessionId;
use crate::wire::Message;
use crate::{Bitrate, Duration, Instant, LAYER_COUNT, Suite};

const SUMMARY_INTERVAL: Duration = Duration::from_secs(2);
/// Summaries that span the 10 s of [`AudienceSummary::recent_skip_count`].
const SKIP_HISTORY_LENGTH: usize = 5;
/// A viewer's summary counts for at most this many viewers, which bounds a false one.
const MAX_SUBTREE_SIZE: u32 = 2_048;
/// The share of a downlink that is left for payload.
const PAYLOAD_SHARE: f64 = 0.9;

#[derive(Debug, Default)]
pub(super) struct Aggregation {
    pub played_layer_count: usize,
    /// The sum over this peer's base subtree, or at an origin, the publisher's total.
    pub summary: Box<AudienceSummary>,
    summarize_at: Instant,
    /// The skip counter at each of the last summaries.
    skip_history: [u64; SKIP_HISTORY_LENGTH],
}

impl<S: Suite> Peer<S> {
    pub(super) fn update_audience(&mut self, now: Instant) {
        if now < self.aggregation.summarize_at {
            return;
        }
        self.aggregation.summarize_at = now + SUMMARY_INTERVAL;
        let mut summary = Box::new(self.summarize_self());
        for neighbour in self.neighbours.iter() {
            let is_counted = neighbour.granted.contains(0) || self.is_publisher();
            if let Some(reported) = neighbour.audience.as_deref().filter(|_| is_counted) {
                *summary += *reported;
            }
        }
        let receivers: Vec<SessionId> = if self.is_publisher() {
            self.neighbours.iter().map(|neighbour| neighbour.id).collect()
        } else {
            self.subscriptions[0].get_parent_id().into_iter().collect()
        };
        if !self.is_origin() || receivers.is_empty() {
            self.aggregation.summary.clone_from(&summary);
        }
        let message = Message::Audience(summary);
        for id in receivers {
            self.neighbours.send_message(now + SUMMARY_INTERVAL / 2, id, &message);
        }
    }

    fn summarize_self(&mut self) -> AudienceSummary {
        let (budget, granted) =
            (self.supply.budget.admission_limit, self.supply.auction.get_granted());
        if self.is_publisher() {
            return AudienceSummary::default();
        } else if self.is_origin() {
            return AudienceSummary::for_origin(budget, granted);
        }
        let history = &mut self.aggregation.skip_history;
        let recent_skip_count = self.counters.skipped_chunk_count - history[0];
        history.rotate_left(1);
        history[SKIP_HISTORY_LENGTH - 1] = self.counters.skipped_chunk_count;
        let max_layer_count = self.config.limits.max_layer_count.clamp(1, LAYER_COUNT);
        let user_limit = self
            .layout
            .filter(|_| max_layer_count < LAYER_COUNT)
            .map_or(Bitrate::MAX, |l| l.get_cumulative_rate(max_layer_count));
        let payload_downlink =
            self.link.get_downlink_capacity().scale_by(PAYLOAD_SHARE).min(user_limit);
        AudienceSummary::for_viewer(
            self.aggregation.played_layer_count,
            payload_downlink,
            recent_skip_count as u32,
            budget,
            granted,
        )
    }

    pub(super) fn handle_audience(&mut self, id: SessionId, mut summary: Box<AudienceSummary>) {
        match self.neighbours[id].kind {
            NeighbourKind::Publisher => self.aggregation.summary = summary,
            NeighbourKind::Origin => self.neighbours[id].audience = Some(summary),
            NeighbourKind::Viewer => {
                *summary = summary.clamp_to(MAX_SUBTREE_SIZE);
                self.neighbours[id].audience = Some(summary);
            }
        }
    }
}
