//! An origin's share of the audience, and its copy of the publisher's total.

use super::UplinkSample;
use super::counter_history::{CounterHistory, RATE_WINDOW};
use super::summary_table::SummaryTable;
use super::viewer_report::ViewerReport;
use super::viewer_table::ViewerTable;
use crate::audience::sampling::SamplingController;
use crate::audience::{AudienceSummary, SamplingInterval, SamplingRank};
use crate::session::SessionId;
use crate::{Counters, Duration, Instant};

/// Lifetime of a viewer's report. It outlasts two lost reports that ride on pings.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(13);

/// Sums the viewers whose primary origin this is, and decides which sum the origin shows.
#[derive(Debug, Default)]
pub struct OriginAggregator {
    history: CounterHistory,
    uplink: UplinkSample,
    viewers: ViewerTable,
    /// The uplink of the relay servers that this origin counts.
    pub relay_uplinks: AudienceSummary,
    sampling: SamplingController,
    /// The share of the time for which the origin's event loop works.
    pub loop_load: f64,
    /// By publisher, because a standby publisher sums the audience too.
    totals: SummaryTable,
    summary: AudienceSummary,
    publisher_count: usize,
}

impl OriginAggregator {
    /// Sets the number of sampled viewers that the origin has at most.
    pub fn set_sample_size(&mut self, sample_size: u32) {
        self.sampling.set_sample_size(sample_size);
    }

    /// Returns the interval that tells viewers whether to stay.
    pub fn get_sampling_interval(&self) -> Option<SamplingInterval> {
        self.sampling.get_announced_interval()
    }

    /// Records the report of the viewer `id`, which describes one viewer at most.
    pub fn handle_report(
        &mut self,
        now: Instant,
        id: SessionId,
        rank: SamplingRank,
        summary: &AudienceSummary,
    ) {
        match ViewerReport::from_summary(summary) {
            Some(report) => self.viewers.set_report(id, (rank, report), now + REPORT_LIFETIME),
            None => self.viewers.remove_report(id),
        }
    }

    /// Returns the number of viewers for which this origin counts the viewer `id`.
    pub fn get_weight(&self, id: SessionId) -> u32 {
        self.viewers.get_weight(id)
    }

    /// Removes the report or the total of the session `id`, which has ended.
    pub fn remove_session(&mut self, id: SessionId) {
        self.viewers.remove_report(id);
        self.totals.remove_summary(id);
    }

    /// Records the total of the publisher `id`, and returns the share to answer with at once.
    pub fn handle_total(
        &mut self,
        now: Instant,
        id: SessionId,
        total: &AudienceSummary,
    ) -> AudienceSummary {
        self.totals.set_summary(now, id, total);
        self.sum_share()
    }

    /// Refreshes the summary once a second. Call it at every tick. `origin_count` is the number of
    /// origins of the stream.
    pub fn update_summary(
        &mut self,
        now: Instant,
        uplink: UplinkSample,
        counters: &Counters,
        origin_count: u32,
    ) {
        if !self.history.record_if_due(now, counters) {
            return;
        }
        self.uplink = uplink;
        self.viewers.remove_expired_reports(now);
        self.totals.remove_stale_summaries(now, |_| true);
        self.publisher_count = self.totals.iter_summaries().len();
        // A total of one origin covers no more than the own share, and is older.
        let totals = self.totals.iter_summaries().filter(|total| total.origin_count > 1);
        let total = totals.max_by_key(|total| total.origin_count).copied();
        self.summary = total.unwrap_or_else(|| AudienceSummary {
            missing_origin_count: origin_count.saturating_sub(1),
            ..self.sum_share()
        });
        // Origins that followed their own shares would diverge, so without a total the interval stays.
        if origin_count == 1 || self.totals.iter_summaries().any(|total| total.origin_count > 0) {
            self.sampling.update_intervals(now, &self.summary, self.loop_load);
            self.viewers.set_interval(self.sampling.get_counted_interval());
        }
    }

    /// Returns the publisher's total or, with an `origin_count` of 1, this origin's own share.
    pub fn get_summary(&self) -> &AudienceSummary {
        &self.summary
    }

    /// Returns the number of publishers that reported when the summary was refreshed. If it is not
    /// 0, the origins that the summary lacks do not answer a publisher.
    pub fn get_publisher_count(&self) -> usize {
        self.publisher_count
    }

    fn sum_share(&self) -> AudienceSummary {
        let increase = self.history.get_increase(RATE_WINDOW);
        let mut share = AudienceSummary {
            origin_budget_kbps: self.uplink.budget.as_kbps(),
            origin_granted_kbps: self.uplink.granted.as_kbps(),
            origin_media_kbps: increase.get_media_rate().as_kbps(),
            origin_sent_kbps: increase.get_send_rate().as_kbps(),
            origin_count: 1,
            sampling_interval: self.sampling.get_proposed_interval().get_factor(),
            ..self.viewers.sum_reports()
        };
        share += &self.relay_uplinks;
        share
    }
}
