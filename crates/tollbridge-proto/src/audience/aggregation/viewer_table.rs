//! The reports of an origin's viewers, and their running sum.

use std::collections::VecDeque;

use super::viewer_report::ViewerReport;
use crate::Instant;
use crate::audience::{AudienceSummary, SamplingInterval, SamplingRank};
use crate::session::SessionId;

/// Sums the reports that arrive between two calls of `remove_expired_reports` in one batch, which
/// expires as a whole. Only a change of the sampling interval visits every viewer.
#[derive(Debug, Default)]
pub(super) struct ViewerTable {
    /// The newest report and the number of its batch, by session index. The batch may have expired.
    reports: Vec<Option<(u64, SamplingRank, ViewerReport)>>,
    interval: SamplingInterval,
    /// Oldest first.
    batches: VecDeque<Batch>,
    first_batch_number: u64,
    is_last_batch_open: bool,
}

#[derive(Debug, Default)]
struct Batch {
    sum: AudienceSummary,
    expires_at: Instant,
}

impl ViewerTable {
    /// Replaces the report of `id`. `expires_at` must not decrease from call to call.
    pub fn set_report(
        &mut self,
        id: SessionId,
        (rank, report): (SamplingRank, ViewerReport),
        expires_at: Instant,
    ) {
        self.remove_report(id);
        if !std::mem::replace(&mut self.is_last_batch_open, true) {
            self.batches.push_back(Batch::default());
        }
        let batch_index = self.batches.len() - 1;
        let batch = &mut self.batches[batch_index];
        report.add_to(&mut batch.sum, self.interval.get_weight(rank));
        batch.expires_at = expires_at;
        self.reports.resize(self.reports.len().max(id.get_index() + 1), None);
        self.reports[id.get_index()] =
            Some((self.first_batch_number + batch_index as u64, rank, report));
    }

    /// Counts only the viewers in the sample of `interval`, each for that many.
    pub fn set_interval(&mut self, interval: SamplingInterval) {
        let previous = std::mem::replace(&mut self.interval, interval);
        if previous == interval {
            return;
        }
        for &(number, rank, report) in self.reports.iter().flatten() {
            if let Some(batch_index) = number.checked_sub(self.first_batch_number) {
                let sum = &mut self.batches[batch_index as usize].sum;
                report.subtract_from(sum, previous.get_weight(rank));
                report.add_to(sum, interval.get_weight(rank));
            }
        }
    }

    /// Returns the number of viewers for which `id` counts, which is 0 without a current report.
    pub fn get_weight(&self, id: SessionId) -> u32 {
        let entry = self.reports.get(id.get_index()).and_then(Option::as_ref);
        let current = entry.filter(|(number, ..)| *number >= self.first_batch_number);
        current.map_or(0, |&(_, rank, _)| self.interval.get_weight(rank))
    }

    /// Removes the report of `id`, if it has one.
    pub fn remove_report(&mut self, id: SessionId) {
        if let Some((number, rank, report)) =
            self.reports.get_mut(id.get_index()).and_then(Option::take)
            && let Some(batch_index) = number.checked_sub(self.first_batch_number)
        {
            let weight = self.interval.get_weight(rank);
            report.subtract_from(&mut self.batches[batch_index as usize].sum, weight);
        }
    }

    /// Closes the open batch, and removes the batches whose newest report has expired.
    pub fn remove_expired_reports(&mut self, now: Instant) {
        self.is_last_batch_open = false;
        while self.batches.pop_front_if(|batch| batch.expires_at <= now).is_some() {
            self.first_batch_number += 1;
        }
    }

    pub fn sum_reports(&self) -> AudienceSummary {
        let mut sum = AudienceSummary::default();
        self.batches.iter().for_each(|batch| sum += &batch.sum);
        sum
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;
    use crate::Duration;
    use crate::audience::tests::generate_summary;
    use crate::session::PublicKey;

    const LIFETIME: Duration = Duration::from_secs(4);

    proptest! {
        #[test]
        fn running_sum_equals_the_sum_of_the_unexpired_reports(
            steps in prop::collection::vec(
                (0..8_u16, prop::option::of(generate_summary()), 0..3_u64, 1..4_u16),
                1..100,
            ),
        ) {
            let (mut table, mut model) = (ViewerTable::default(), BTreeMap::new());
            let mut now = Instant::ZERO;
            for (index, summary, elapsed_s, factor) in steps {
                let get_rank = |id: SessionId| SamplingRank::from(&PublicKey([32 * id.get_index() as u8; 32]));
                let interval = SamplingInterval::from(factor);
                table.set_interval(interval);
                let id = SessionId::from_index(index);
                if let Some(report) = summary.as_ref().and_then(ViewerReport::from_summary) {
                    table.set_report(id, (get_rank(id), report), now + LIFETIME);
                    model.insert(id, (now + LIFETIME, report));
                } else {
                    table.remove_report(id);
                    model.remove(&id);
                }
                if elapsed_s > 0 {
                    now += Duration::from_secs(elapsed_s);
                    table.remove_expired_reports(now);
                    model.retain(|_, (expires_at, _)| now < *expires_at);
                }
                let mut expected = AudienceSummary::default();
                for (&id, (_, report)) in &model {
                    report.add_to(&mut expected, interval.get_weight(get_rank(id)));
                }
                prop_assert_eq!(table.sum_reports(), expected);
                let weight = interval.get_weight(get_rank(id)) * u32::from(model.contains_key(&id));
                prop_assert_eq!(table.get_weight(id), weight);
                prop_assert!(table.batches.len() <= 4);
            }
        }
    }
}
