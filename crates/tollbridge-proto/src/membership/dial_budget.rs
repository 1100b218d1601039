//! Limits the dials that cost a connection's set-up and yield no parent.

use smallvec::SmallVec;

use crate::session::SessionId;
use crate::{Duration, Instant};

/// A viewer regains one dial in this time, and may save this many.
const DIAL_INTERVAL: Duration = Duration::from_secs(20);
const BURST_COUNT: u64 = 8;
/// The dials that a dialled neighbour returns when it becomes a parent.
const REFUND_COUNT: u64 = 2;

/// A WebRTC connection takes 3 kB each way to open. Where uplink is scarce, a viewer always lacks its
/// next layer, and without this limit dials 30 offers a minute, of which two become parents.
#[derive(Debug, Default)]
pub struct DialBudget {
    /// When the budget is full again.
    repaid_at: Instant,
    /// The dialled sessions that have not been a parent.
    unused_ids: SmallVec<[SessionId; 8]>,
    layer_count: usize,
}

impl DialBudget {
    pub fn has_dial(&self, now: Instant) -> bool {
        self.repaid_at - now <= DIAL_INTERVAL * BURST_COUNT
    }

    /// Charges the dial of `id`. One that the viewer needs despite an empty budget adds no debt.
    pub fn record_dial(&mut self, now: Instant, id: SessionId) {
        self.repaid_at =
            self.repaid_at.clamp(now, now + DIAL_INTERVAL * BURST_COUNT) + DIAL_INTERVAL;
        self.unused_ids.push(id);
    }

    /// Refunds the dials for which `is_parent` holds for the first time.
    pub fn refund_dials(&mut self, is_parent: impl Fn(SessionId) -> bool) {
        let count = self.unused_ids.len();
        self.unused_ids.retain(|id| !is_parent(*id));
        let refund_count = (count - self.unused_ids.len()) as u64 * REFUND_COUNT;
        self.repaid_at = self.repaid_at - DIAL_INTERVAL * refund_count;
    }

    /// Records the number of received layers. The loss of one refills the budget.
    pub fn record_layer_count(&mut self, layer_count: usize) {
        if layer_count < std::mem::replace(&mut self.layer_count, layer_count) {
            self.repaid_at = Instant::ZERO;
        }
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.unused_ids.retain(|other| *other != id);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Dials whenever the budget allows for 10 minutes, ten times a second at most. Every
    /// `parent_interval`-th neighbour becomes a parent. Returns the number of dials.
    fn count_dials(parent_interval: u64) -> u64 {
        let (mut budget, mut count) = (DialBudget::default(), 0);
        let id = SessionId::from_index(0);
        for now in (0..6_000).map(|step| Instant::from_test_millis(100 * step)) {
            if budget.has_dial(now) {
                count += 1;
                budget.record_dial(now, id);
                for _ in 0..2 {
                    budget.refund_dials(|_| count % parent_interval == 0);
                }
                budget.remove_session(id);
            }
        }
        count
    }

    #[test]
    fn only_dials_that_rarely_yield_a_parent_are_limited() {
        assert_eq!(count_dials(u64::MAX), 38);
        assert!((45..50).contains(&count_dials(10)), "{}", count_dials(10));
        assert_eq!(count_dials(2), 6_000);
    }

    #[test]
    fn loss_of_a_layer_refills_the_budget() {
        let (mut budget, now) = (DialBudget::default(), Instant::from_test_millis(0));
        (0..20).for_each(|index| budget.record_dial(now, SessionId::from_index(index)));
        let has_dial = [3, 4, 3].map(|layer_count| {
            budget.record_layer_count(layer_count);
            budget.has_dial(now)
        });
        assert_eq!(has_dial, [false, false, true]);
    }
}
