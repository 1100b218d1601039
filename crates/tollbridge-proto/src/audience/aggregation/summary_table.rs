//! The newest summary of each publisher or origin, with its expiry.

use std::collections::BTreeMap;

use super::TOTAL_LIFETIME;
use crate::Instant;
use crate::audience::AudienceSummary;
use crate::session::SessionId;

#[derive(Debug, Default)]
pub(super) struct SummaryTable(BTreeMap<SessionId, (Instant, AudienceSummary)>);

impl SummaryTable {
    /// Replaces the summary of `id` with one that arrived at `now`.
    pub fn set_summary(&mut self, now: Instant, id: SessionId, summary: &AudienceSummary) {
        self.0.insert(id, (now + TOTAL_LIFETIME, *summary));
    }

    pub fn remove_summary(&mut self, id: SessionId) {
        self.0.remove(&id);
    }

    /// Removes the summaries that have expired, or whose session fails `is_open`.
    pub fn remove_stale_summaries(&mut self, now: Instant, is_open: impl Fn(SessionId) -> bool) {
        self.0.retain(|&id, (expires_at, _)| now < *expires_at && is_open(id));
    }

    /// Returns whether a summary arrived before `time`.
    pub fn has_summary_before(&self, time: Instant) -> bool {
        self.0.values().any(|(expires_at, _)| *expires_at < time + TOTAL_LIFETIME)
    }

    pub fn iter_summaries(&self) -> impl ExactSizeIterator<Item = &AudienceSummary> {
        self.0.values().map(|(_, summary)| summary)
    }
}
