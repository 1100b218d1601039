//! The threads that run an origin's key exchanges.

use std::collections::VecDeque;

use tollbridge_proto::session::{KeyExchange, KeyExchangeResult};
use tollbridge_proto::{Duration, Instant};

use super::OriginCpu;
use super::thread::Thread;
use crate::SimulatedSuite;
use crate::engine::Clock;
use crate::suite::count_key_exchanges;

/// A handshake is this many jobs of about equal cost.
pub const JOBS_PER_HANDSHAKE: f64 = 2.0;

/// The pool, as one thread with the speed of all.
pub struct Workers {
    thread: Thread,
    speed: f64,
    job_cost_us: f64,
    /// The urgent jobs and the others, each with the time of its submission.
    queues: [VecDeque<(Instant, KeyExchange<SimulatedSuite>)>; 2],
    handshake_count: u64,
}

impl Workers {
    pub fn new(cpu: &OriginCpu) -> Self {
        let speed = cpu.factor * f64::from(cpu.worker_count);
        Self {
            thread: Thread::new(cpu.factor),
            speed,
            job_cost_us: cpu.costs.key_exchange_us / JOBS_PER_HANDSHAKE / speed,
            queues: Default::default(),
            handshake_count: 0,
        }
    }

    pub fn submit_job(&mut self, now: Instant, job: KeyExchange<SimulatedSuite>) {
        self.queues[usize::from(!job.is_urgent())].push_back((now, job));
    }

    /// Adds work that takes one worker of a full-size origin `cost_us`.
    pub fn charge_work(&mut self, now: Instant, cost_us: f64) {
        self.thread.charge_work(now, cost_us / self.speed);
    }

    /// Returns when [`poll_result`](Self::poll_result) is next due, or [`Instant::NEVER`].
    pub fn get_next_result_time(&self) -> Instant {
        let is_idle = self.queues.iter().all(VecDeque::is_empty);
        if is_idle { Instant::NEVER } else { self.thread.get_resume_time() }
    }

    /// Returns the result of the next job that the pool has reached by `now`.
    pub fn poll_result(
        &mut self,
        now: Instant,
        clock: Clock,
    ) -> Option<KeyExchangeResult<SimulatedSuite>> {
        let resume_time = Some(self.thread.get_resume_time()).filter(|&time| time <= now)?;
        let (submitted_at, job) = self.queues.iter_mut().find_map(VecDeque::pop_front)?;
        let (started_at, is_urgent) = (submitted_at.max(resume_time), job.is_urgent());
        let (result, count) = count_key_exchanges(|| job.run(clock.convert_to_local(started_at)));
        self.handshake_count += count;
        // Any other job has expired.
        if is_urgent || count > 0 {
            self.thread.charge_work(started_at, self.job_cost_us);
        }
        Some(result)
    }

    /// Returns the busy time and the number of handshakes since the previous call.
    pub fn take_load(&mut self, now: Instant) -> (Duration, u64) {
        (self.thread.take_busy_time(now), std::mem::take(&mut self.handshake_count))
    }
}
