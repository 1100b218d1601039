//! Bounds the time that a live feed can make a track spend on new decoders or filters.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

const MAX_CHANGE_COUNT: usize = 10;
const WINDOW: Duration = Duration::from_secs(1);

pub(super) struct ChangeLimit {
    is_enforced: bool,
    change_times: VecDeque<Instant>,
}

impl ChangeLimit {
    pub(super) fn new(is_enforced: bool) -> Self {
        Self { is_enforced, change_times: VecDeque::new() }
    }

    /// Counts a change, or refuses it if [`WINDOW`] has had [`MAX_CHANGE_COUNT`] already.
    pub(super) fn admit_change(&mut self) -> Result<(), String> {
        self.admit_change_at(Instant::now())
    }

    fn admit_change_at(&mut self, now: Instant) -> Result<(), String> {
        self.change_times.retain(|&time| self.is_enforced && now - time < WINDOW);
        if self.change_times.len() >= MAX_CHANGE_COUNT {
            return Err(format!("the format changes over {MAX_CHANGE_COUNT} times per second"));
        }
        self.change_times.push_back(now);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refused_changes_do_not_delay_later_ones() {
        for (is_enforced, expected_count) in [(true, 30), (false, 3000)] {
            let (mut limit, start_time) = (ChangeLimit::new(is_enforced), Instant::now());
            let times = (0..3000).map(|time_ms| start_time + Duration::from_millis(time_ms));
            let admitted = times.filter(|&time| limit.admit_change_at(time).is_ok());
            assert_eq!(admitted.count(), expected_count);
        }
    }
}
