//! The time in which a viewer on a slow downlink fetches a backlog of the base layer, without pushes.

use crate::{Duration, Instant};

/// With slow or distant holders, one request at a time never catches up, so it ends after this.
const MAX_DURATION: Duration = Duration::from_secs(6);
/// This many partial segments show that a burst has overflowed the downlink's queue.
const MIN_PARTIAL_SEGMENT_COUNT: usize = 3;

/// Lasts from the discovery that the downlink is slow, or from an overflow, until the base layer's next credit.
#[derive(Debug, Default)]
pub struct CatchUp {
    deadline: Option<Instant>,
    is_starting: bool,
}

impl CatchUp {
    pub fn start(&mut self, now: Instant) {
        (self.deadline, self.is_starting) = (Some(now + MAX_DURATION), true);
    }

    pub fn is_active(&self) -> bool {
        self.deadline.is_some()
    }

    /// Returns whether to start, because repairs would not fit into what the pushes leave.
    pub fn is_due(&self, partial_segment_count: usize) -> bool {
        !self.is_active() && partial_segment_count >= MIN_PARTIAL_SEGMENT_COUNT
    }

    /// Returns whether this is its first round, whose requests still rely on the previous credit.
    pub fn take_start(&mut self) -> bool {
        std::mem::take(&mut self.is_starting)
    }

    pub fn record_credit(&mut self, now: Instant, has_base: bool) {
        self.deadline.take_if(|deadline| has_base || now >= *deadline);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overflow_starts_one_catch_up_at_a_time() {
        let mut catch_up = CatchUp::default();
        assert_eq!([2, 3].map(|count| catch_up.is_due(count)), [false, true]);
        catch_up.start(Instant::from_test_millis(0));
        assert!(!catch_up.is_due(3));
    }

    #[test]
    fn catch_up_ends_with_base_credit_or_at_its_deadline() {
        for (now_ms, has_base, expected) in
            [(5_900, false, true), (6_000, false, false), (100, true, false)]
        {
            let mut catch_up = CatchUp::default();
            catch_up.start(Instant::from_test_millis(0));
            assert_eq!([catch_up.take_start(), catch_up.take_start()], [true, false]);
            catch_up.record_credit(Instant::from_test_millis(now_ms), has_base);
            assert_eq!(catch_up.is_active(), expected, "{now_ms} ms");
        }
    }
}
