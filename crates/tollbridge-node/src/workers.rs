//! The threads that run an origin's key exchanges and DTLS handshakes, so that joins do not delay media.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};

use tollbridge_proto::session::{KeyExchange, KeyExchangeResult};
use tollbridge_proto::{Duration, Instant, StandardSuite};

use crate::clock::read_clock;

/// The interval at which a thread collects the results of its pending jobs.
pub(crate) const WORKER_TICK: Duration = Duration::from_millis(2);
/// Leaves the event loop three quarters of a core that it shares with a worker.
#[cfg(target_os = "linux")]
const NICE_INCREMENT: i32 = 5;

type JobResult = KeyExchangeResult<StandardSuite>;
/// It takes its start time, and passes on its own result.
type Job = Box<dyn FnOnce(Instant) + Send>;

/// A pool whose threads end when it is dropped. The callers bound the number of jobs.
pub(crate) struct Workers {
    jobs: Arc<WorkerQueue>,
    result_sender: mpsc::Sender<JobResult>,
    results: mpsc::Receiver<JobResult>,
    thread_count: u32,
    pending_count: usize,
}

/// The jobs of a pool, to which any thread can add.
#[derive(Default)]
pub(crate) struct WorkerQueue {
    queue: Mutex<Queue>,
    has_changed: Condvar,
    busy_us: AtomicU64,
}

/// A join that is further along goes first. Otherwise a rush of browsers fills the workers with
/// DTLS handshakes, while the key exchanges of those that have a connection expire.
#[derive(Clone, Copy)]
pub(crate) enum Priority {
    UrgentKeyExchange,
    KeyExchange,
    #[cfg_attr(not(feature = "webrtc"), allow(dead_code))]
    DtlsHandshake,
}

#[derive(Default)]
struct Queue {
    /// By [`Priority`], each with the time of its submission.
    jobs: [VecDeque<(Instant, Job)>; 3],
    is_closed: bool,
}

impl Workers {
    pub(crate) fn start(thread_count: u32) -> io::Result<Self> {
        let (result_sender, results) = mpsc::channel();
        let workers =
            Self { jobs: Arc::default(), result_sender, results, thread_count, pending_count: 0 };
        for _ in 0..thread_count {
            let jobs = Arc::clone(&workers.jobs);
            std::thread::Builder::new().name("handshake".into()).spawn(move || jobs.run_jobs())?;
        }
        Ok(workers)
    }

    pub(crate) fn get_thread_count(&self) -> u32 {
        self.thread_count
    }

    #[cfg_attr(not(feature = "webrtc"), expect(dead_code))]
    pub(crate) fn get_queue(&self) -> Arc<WorkerQueue> {
        Arc::clone(&self.jobs)
    }

    /// Returns the time that all finished jobs took.
    pub(crate) fn get_busy_time(&self) -> Duration {
        Duration::from_micros(self.jobs.busy_us.load(Ordering::Relaxed))
    }

    /// Returns whether the result of a key exchange has not been taken yet.
    pub(crate) fn has_pending_jobs(&self) -> bool {
        self.pending_count > 0
    }

    pub(crate) fn submit_job(&mut self, job: KeyExchange<StandardSuite>) {
        self.pending_count += 1;
        let sender = self.result_sender.clone();
        let priority =
            if job.is_urgent() { Priority::UrgentKeyExchange } else { Priority::KeyExchange };
        // The node may have stopped.
        self.jobs.push_job(priority, Box::new(move |now| _ = sender.send(job.run(now))));
    }

    /// Returns the next result of a key exchange.
    pub(crate) fn poll_result(&mut self) -> Option<JobResult> {
        self.results.try_recv().inspect(|_| self.pending_count -= 1).ok()
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.jobs.lock_queue().is_closed = true;
        self.jobs.has_changed.notify_all();
    }
}

impl WorkerQueue {
    pub(crate) fn push_job(&self, priority: Priority, job: Job) {
        self.lock_queue().jobs[priority as usize].push_back((read_clock(), job));
        self.has_changed.notify_one();
    }

    /// Returns for how long the oldest job of a DTLS handshake has waited at `now`.
    #[cfg_attr(not(feature = "webrtc"), expect(dead_code))]
    pub(crate) fn get_dtls_delay(&self, now: Instant) -> Duration {
        let queue = self.lock_queue();
        let oldest = queue.jobs[Priority::DtlsHandshake as usize].front();
        oldest.map_or(Duration::ZERO, |(submitted_at, _)| now - *submitted_at)
    }

    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no code panics while it holds the lock")
    }

    fn run_jobs(&self) {
        // Only Linux applies this to the calling thread alone.
        #[cfg(target_os = "linux")]
        if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
            tracing::warn!(%error, "cannot lower the priority of a handshake thread");
        }
        while let Some(job) = self.wait_for_job() {
            let started_at = read_clock();
            job(started_at);
            self.busy_us.fetch_add((read_clock() - started_at).as_micros(), Ordering::Relaxed);
        }
    }

    fn wait_for_job(&self) -> Option<Job> {
        let mut queue = self.lock_queue();
        while !queue.is_closed {
            if let Some((_, job)) = queue.jobs.iter_mut().find_map(VecDeque::pop_front) {
                return Some(job);
            }
            queue = self.has_changed.wait(queue).ok()?;
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_exchanges_overtake_waiting_dtls_handshakes() {
        let (queue, (sender, numbers)) = (WorkerQueue::default(), mpsc::channel());
        let priorities =
            [Priority::DtlsHandshake, Priority::KeyExchange, Priority::UrgentKeyExchange];
        for (number, priority) in priorities.into_iter().cycle().take(6).enumerate() {
            let sender = sender.clone();
            queue.push_job(priority, Box::new(move |_| sender.send(number).unwrap()));
        }
        (0..6).for_each(|_| queue.wait_for_job().unwrap()(Instant::ZERO));
        assert_eq!(Vec::from_iter(numbers.try_iter()), [2, 5, 1, 4, 0, 3]);
    }
}
