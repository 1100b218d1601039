//! An origin's share of the audience, and its copy of the publisher's total.

use super::counter_history::{CounterHistory, RATE_WINDOW};
use super::report_table::ReportTable;
use super::viewer_report::ViewerReport;
use super::{TOTAL_LIFETIME, UplinkSample};
use crate::audience::AudienceSummary;
use crate::session::SessionId;
use crate::{Counters, Duration, Instant};

/// Lifetime of a viewer's report. It outlasts two lost reports that ride on pings.
pub(super) const REPORT_LIFETIME: Duration = Duration::from_secs(13);

/// Sums the viewers whose primary origin this is, and decides which sum the origin shows.
#[derive(Debug, Default)]
pub struct OriginAggregator {
    history: CounterHistory,
    uplink: UplinkSample,
    reports: ReportTable<ViewerReport>,
    /// By publisher, because a standby publisher sums the audience too.
    totals: ReportTable<AudienceSummary>,
    summary: AudienceSummary,
}

impl OriginAggregator {
    /// Records the report of the viewer `id`, which counts for one viewer at most.
    pub fn handle_report(&mut self, now: Instant, id: SessionId, summary: &AudienceSummary) {
        self.reports.set_report(id, ViewerReport::from_summary(summary), now + REPORT_LIFETIME);
    }

    /// Records the total of the publisher `id`, and returns the share to answer with at once.
    pub fn handle_total(
        &mut self,
        now: Instant,
        id: SessionId,
        total: &AudienceSummary,
    ) -> AudienceSummary {
        self.totals.set_report(id, Some(*total), now + TOTAL_LIFETIME);
        self.sum_share()
    }

    /// Refreshes the summary once a second. Call it at every tick. `origin_count` is the number of
    /// origins of the stream, and `is_open` says whether a session still exists.
    pub fn update_summary(
        &mut self,
        now: Instant,
        uplink: UplinkSample,
        counters: &Counters,
        origin_count: u32,
        is_open: impl Fn(SessionId) -> bool,
    ) {
        if !self.history.record_if_due(now, counters) {
            return;
        }
        self.uplink = uplink;
        self.reports.remove_stale_reports(now, &is_open);
        self.totals.remove_stale_reports(now, &is_open);
        // A total of one origin covers no more than the own share, and is older.
        let totals = self.totals.iter_reports().filter(|total| total.origin_count > 1);
        let total = totals.max_by_key(|total| total.origin_count).copied();
        self.summary = total.unwrap_or_else(|| AudienceSummary {
            missing_origin_count: origin_count.saturating_sub(1),
            ..self.sum_share()
        });
    }

    /// Returns the publisher's total or, with an `origin_count` of 1, this origin's own share.
    pub fn get_summary(&self) -> &AudienceSummary {
        &self.summary
    }

    fn sum_share(&self) -> AudienceSummary {
        let increase = self.history.get_increase(RATE_WINDOW);
        let mut share = AudienceSummary {
            origin_budget_kbps: self.uplink.budget.as_kbps(),
            origin_granted_kbps: self.uplink.granted.as_kbps(),
            origin_media_kbps: increase.get_media_rate().as_kbps(),
            origin_sent_kbps: increase.get_send_rate().as_kbps(),
            origin_count: 1,
            ..AudienceSummary::default()
        };
        self.reports.iter_reports().for_each(|report| report.add_to(&mut share));
        share
    }
}
