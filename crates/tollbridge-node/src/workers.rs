//! The threads that run an origin's key exchanges and DTLS handshakes, so that joins do not delay media.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};

use tollbridge_proto::session::{KeyExchange, KeyExchangeResult, MAX_WORKER_COUNT};
use tollbridge_proto::{Duration, Instant, StandardSuite};

use crate::clock::read_clock;

/// Leaves the event loop three quarters of a core that it shares with a worker.
#[cfg(target_os = "linux")]
const NICE_INCREMENT: i32 = 5;

/// A job that passes on its own result.
type Task = Box<dyn FnOnce() + Send>;
type JobResult = KeyExchangeResult<StandardSuite>;
type Job = Box<dyn FnOnce(Instant) -> Option<JobResult> + Send>;

/// A pool whose threads end when it is dropped. The callers bound the number of jobs.
pub(crate) struct Workers {
    shared: Arc<Shared>,
    /// Each result, with the time that its job took.
    results: mpsc::Receiver<(Option<JobResult>, Duration)>,
    thread_count: u32,
    pending_count: usize,
    busy_time: Duration,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    has_changed: Condvar,
}

#[derive(Default)]
struct Queue {
    urgent_jobs: VecDeque<Job>,
    other_jobs: VecDeque<Job>,
    is_closed: bool,
}

impl Workers {
    /// Starts one thread for every two of `core_count` cores, and at least one.
    pub(crate) fn start(core_count: u32) -> io::Result<Self> {
        let (sender, results) = mpsc::channel();
        let workers = Self {
            shared: Arc::default(),
            results,
            thread_count: (core_count / 2).clamp(1, MAX_WORKER_COUNT),
            pending_count: 0,
            busy_time: Duration::ZERO,
        };
        for _ in 0..workers.thread_count {
            let (shared, sender) = (Arc::clone(&workers.shared), sender.clone());
            std::thread::Builder::new()
                .name("handshake".into())
                .spawn(move || shared.run_jobs(&sender))?;
        }
        Ok(workers)
    }

    pub(crate) fn get_thread_count(&self) -> u32 {
        self.thread_count
    }

    /// Returns the time that the jobs of all taken results took.
    pub(crate) fn get_busy_time(&self) -> Duration {
        self.busy_time
    }

    /// Returns whether the result of a job has not been taken yet.
    pub(crate) fn has_pending_jobs(&self) -> bool {
        self.pending_count > 0
    }

    pub(crate) fn submit_job(&mut self, job: KeyExchange<StandardSuite>) {
        self.queue_job(job.is_urgent(), Box::new(|now| Some(job.run(now))));
    }

    #[cfg_attr(not(feature = "webrtc"), expect(dead_code))]
    pub(crate) fn submit_task(&mut self, task: Task) {
        let run_task = |_| {
            task();
            None
        };
        self.queue_job(false, Box::new(run_task));
    }

    /// Returns the next result of a key exchange.
    pub(crate) fn poll_result(&mut self) -> Option<JobResult> {
        self.results.try_iter().find_map(|(result, duration)| {
            self.pending_count -= 1;
            self.busy_time += duration;
            result
        })
    }

    fn queue_job(&mut self, is_urgent: bool, job: Job) {
        self.pending_count += 1;
        let mut queue = self.shared.lock_queue();
        if is_urgent { &mut queue.urgent_jobs } else { &mut queue.other_jobs }.push_back(job);
        drop(queue);
        self.shared.has_changed.notify_one();
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.shared.lock_queue().is_closed = true;
        self.shared.has_changed.notify_all();
    }
}

impl Shared {
    fn lock_queue(&self) -> MutexGuard<'_, Queue> {
        self.queue.lock().expect("no code panics while it holds the lock")
    }

    fn run_jobs(&self, results: &mpsc::Sender<(Option<JobResult>, Duration)>) {
        // Only Linux applies this to the calling thread alone.
        #[cfg(target_os = "linux")]
        if let Err(error) = rustix::process::nice(NICE_INCREMENT) {
            tracing::warn!(%error, "cannot lower the priority of a handshake thread");
        }
        while let Some(job) = self.wait_for_job() {
            let started_at = read_clock();
            let result = job(started_at);
            // The node may have stopped.
            let _ = results.send((result, read_clock() - started_at));
        }
    }

    fn wait_for_job(&self) -> Option<Job> {
        let mut queue = self.lock_queue();
        while !queue.is_closed {
            if let Some(job) =
                queue.urgent_jobs.pop_front().or_else(|| queue.other_jobs.pop_front())
            {
                return Some(job);
            }
            queue = self.has_changed.wait(queue).ok()?;
        }
        None
    }
}
