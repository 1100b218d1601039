//! The time line of one simulated thread.

use tollbridge_proto::{Duration, Instant};

/// A thread runs without delay until it owes this much work of a full-size origin. One packet of a
/// small run stands for many that are spread over time, so its cost must not hold up the next one.
const MAX_UNPAID_WORK_S: f64 = 0.002;
/// The limit of the time that this work takes, so that the smallest run still shows overload.
const MAX_UNPAID_TIME_S: f64 = 0.1;

/// A thread that performs each operation at once and pays for it afterwards.
#[derive(Debug)]
pub struct Thread {
    max_unpaid_time: Duration,
    /// When all charged work is done, in microseconds of true time.
    idle_at_us: f64,
    /// The charged work that [`take_busy_time`](Self::take_busy_time) has not returned.
    unreported_us: f64,
}

impl Thread {
    /// Creates an idle thread of an origin with `cpu_factor`.
    pub fn new(cpu_factor: f64) -> Self {
        let max_unpaid_s = (MAX_UNPAID_WORK_S / cpu_factor).min(MAX_UNPAID_TIME_S);
        let max_unpaid_time = Duration::from_secs_f64(max_unpaid_s);
        Self { max_unpaid_time, idle_at_us: 0.0, unreported_us: 0.0 }
    }

    /// Queues `cost_us` of work at `now`.
    pub fn charge_work(&mut self, now: Instant, cost_us: f64) {
        self.idle_at_us = self.idle_at_us.max(now.as_micros() as f64) + cost_us;
        self.unreported_us += cost_us;
    }

    pub fn get_max_unpaid_time(&self) -> Duration {
        self.max_unpaid_time
    }

    /// Returns from when the thread may perform its next operation.
    pub fn get_resume_time(&self) -> Instant {
        Instant::from_micros(self.idle_at_us.ceil() as u64) - self.max_unpaid_time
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
        let mut thread = Thread::new(1.0);
        thread.charge_work(Instant::from_micros(100), 50.0);
        thread.charge_work(Instant::from_micros(900), 300.0);
        thread.charge_work(Instant::from_micros(950), 0.5);
        assert_eq!(thread.take_busy_time(Instant::from_micros(1000)).as_micros(), 150);
        assert_eq!(thread.take_busy_time(Instant::from_micros(2000)).as_micros(), 201);
        assert_eq!(thread.take_busy_time(Instant::from_micros(3000)), Duration::ZERO);
    }

    #[test]
    fn thread_waits_only_for_the_work_beyond_its_allowance() {
        for (cpu_factor, expected_ms) in [(1.0, 498), (0.1, 480), (0.001, 400)] {
            let mut thread = Thread::new(cpu_factor);
            thread.charge_work(Instant::ZERO, 500_000.0);
            assert_eq!((thread.get_resume_time() - Instant::ZERO).as_millis(), expected_ms);
        }
    }
}
