//! The time line of one simulated thread.

use tollbridge_proto::{Duration, Instant};

/// A thread that performs each operation at once and pays for it afterwards.
#[derive(Debug, Default)]
pub struct Thread {
    /// When all charged work is done, in microseconds of true time.
    idle_at_us: f64,
    /// The charged work that [`take_busy_time`](Self::take_busy_time) has not returned.
    unreported_us: f64,
}

impl Thread {
    /// Queues `cost_us` of work at `now`.
    pub fn charge_work(&mut self, now: Instant, cost_us: f64) {
        self.idle_at_us = self.idle_at_us.max(now.as_micros() as f64) + cost_us;
        self.unreported_us += cost_us;
    }

    /// Returns when all charged work is done.
    pub fn get_idle_time(&self) -> Instant {
        Instant::from_micros(self.idle_at_us.ceil() as u64)
    }

    /// Returns the time that the thread has worked between the previous call and `now`.
    pub fn take_busy_time(&mut self, now: Instant) -> Duration {
        let remaining_us = (self.idle_at_us - now.as_micros() as f64).max(0.0);
        let busy_us = std::mem::replace(&mut self.unreported_us, remaining_us) - remaining_us;
        Duration::from_micros(busy_us.round() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_queues_and_is_reported_in_the_interval_in_which_it_runs() {
        let mut thread = Thread::default();
        thread.charge_work(Instant::from_micros(100), 50.0);
        thread.charge_work(Instant::from_micros(900), 300.0);
        thread.charge_work(Instant::from_micros(950), 0.5);
        assert_eq!(thread.get_idle_time(), Instant::from_micros(1201));
        assert_eq!(thread.take_busy_time(Instant::from_micros(1000)).as_micros(), 150);
        assert_eq!(thread.take_busy_time(Instant::from_micros(2000)).as_micros(), 201);
        assert_eq!(thread.take_busy_time(Instant::from_micros(3000)), Duration::ZERO);
    }
}
