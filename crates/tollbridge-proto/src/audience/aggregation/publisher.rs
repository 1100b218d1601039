//! The publisher's total over the origins' shares.

use super::TOTAL_INTERVAL;
use super::summary_table::SummaryTable;
use crate::Instant;
use crate::audience::AudienceSummary;
use crate::session::SessionId;

/// Sums the shares of the origins.
#[derive(Debug, Default)]
pub struct PublisherAggregator {
    shares: SummaryTable,
    total: AudienceSummary,
    total_due_at: Instant,
}

impl PublisherAggregator {
    /// Records the share of the origin `id`.
    pub fn handle_share(&mut self, now: Instant, id: SessionId, share: &AudienceSummary) {
        self.shares.set_summary(now, id, share);
    }

    /// Returns the total once a second, to send to every origin at once. Call it at every tick.
    /// `origin_count` is the number of origins of the stream, and `is_open` says whether a session
    /// still exists.
    pub fn poll_total(
        &mut self,
        now: Instant,
        origin_count: u32,
        is_open: impl Fn(SessionId) -> bool,
    ) -> Option<AudienceSummary> {
        if now < self.total_due_at {
            return None;
        }
        self.total_due_at = now + TOTAL_INTERVAL;
        self.shares.remove_stale_summaries(now, is_open);
        self.total = AudienceSummary::default();
        self.shares.iter_summaries().for_each(|share| self.total += share);
        self.total.missing_origin_count = origin_count.saturating_sub(self.total.origin_count);
        Some(self.total)
    }

    /// Returns the newest total.
    pub fn get_summary(&self) -> &AudienceSummary {
        &self.total
    }
}
