//! The publisher's total over the origins' shares.

use super::TOTAL_INTERVAL;
use super::summary_table::SummaryTable;
use crate::Instant;
use crate::audience::AudienceSummary;
use crate::session::SessionId;

/// The totals that can contain the share of an origin after it has stopped answering.
const MAX_REPEAT_COUNT: u32 = 2;

/// Sums the shares of the origins.
#[derive(Debug, Default)]
pub struct PublisherAggregator {
    shares: SummaryTable,
    total: AudienceSummary,
    total_due_at: Instant,
    /// The consecutive times that `total` was repeated in place of a higher one.
    repeat_count: u32,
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
        let previous_at = self.total_due_at - TOTAL_INTERVAL;
        self.total_due_at = now + TOTAL_INTERVAL;
        self.shares.remove_stale_summaries(now, is_open);
        let mut total = AudienceSummary::default();
        self.shares.iter_summaries().for_each(|share| total += share);
        total.missing_origin_count = origin_count.saturating_sub(total.origin_count);
        // The viewers of an origin that has not answered may be in another share too.
        let is_repeated = total.get_viewer_count() > self.total.get_viewer_count()
            && self.shares.has_summary_before(previous_at)
            && self.repeat_count < MAX_REPEAT_COUNT;
        (self.total, self.repeat_count) =
            if is_repeated { (self.total, self.repeat_count + 1) } else { (total, 0) };
        Some(self.total)
    }

    /// Returns the newest total.
    pub fn get_summary(&self) -> &AudienceSummary {
        &self.total
    }
}
