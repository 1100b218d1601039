//! The newest report of each session, with its expiry.

use std::collections::BTreeMap;

use crate::Instant;
use crate::session::SessionId;

#[derive(Debug, Default)]
pub(super) struct ReportTable<Report>(BTreeMap<SessionId, (Instant, Report)>);

impl<Report> ReportTable<Report> {
    /// Replaces the report of `id`. `None` removes it.
    pub fn set_report(&mut self, id: SessionId, report: Option<Report>, expires_at: Instant) {
        match report {
            Some(report) => self.0.insert(id, (expires_at, report)),
            None => self.0.remove(&id),
        };
    }

    /// Removes the reports that have expired, or whose session fails `is_open`.
    pub fn remove_stale_reports(&mut self, now: Instant, is_open: impl Fn(SessionId) -> bool) {
        self.0.retain(|&id, (expires_at, _)| now < *expires_at && is_open(id));
    }

    pub fn iter_reports(&self) -> impl Iterator<Item = &Report> {
        self.0.values().map(|(_, report)| report)
    }
}
