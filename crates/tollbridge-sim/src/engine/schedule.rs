//! Hands the shards of consecutive windows to threads.
//!
//! A window ends when its shards are done, not when every thread has arrived. A thread that the
//! operating system deschedules between windows therefore delays nobody: the others take its
//! shards.

use std::sync::atomic::{AtomicUsize, Ordering};

use crossbeam_utils::CachePadded;
use parking_lot::{Condvar, Mutex};

/// A waiting thread spins for about 100 µs before it sleeps. Most waits are shorter.
const SPIN_COUNT: u32 = 4000;

/// The progress of all threads through a sequence of windows.
pub struct WindowSchedule {
    shard_count: usize,
    /// Shards claimed so far, over all windows, from each thread's own list.
    claim_counts: Vec<CachePadded<AtomicUsize>>,
    /// Shards finished so far, over all windows.
    finished_count: CachePadded<AtomicUsize>,
    current_window: CachePadded<AtomicUsize>,
    sleep_lock: Mutex<()>,
    window_opened: Condvar,
}

impl WindowSchedule {
    /// `thread_count` must not exceed `shard_count`.
    pub fn new(shard_count: usize, thread_count: usize) -> Self {
        Self {
            shard_count,
            claim_counts: (0..thread_count).map(|_| CachePadded::default()).collect(),
            finished_count: CachePadded::default(),
            current_window: CachePadded::default(),
            sleep_lock: Mutex::new(()),
            window_opened: Condvar::new(),
        }
    }

    /// Claims shards of `window` one by one: first the thread's own, which are in its cache, and
    /// then those that other threads have not reached.
    pub fn claim_shards(&self, window: usize, thread_index: usize) -> impl Iterator<Item = usize> {
        let thread_count = self.claim_counts.len();
        (thread_index..thread_count).chain(0..thread_index).flat_map(move |owner| {
            let list_length = (self.shard_count - owner).div_ceil(thread_count);
            let claim_next = move |count| (count < (window + 1) * list_length).then_some(count + 1);
            std::iter::from_fn(move || {
                let claim_count = &self.claim_counts[owner];
                let count =
                    claim_count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, claim_next);
                Some(owner + count.ok()? % list_length * thread_count)
            })
        })
    }

    /// Reports `shard_count` shards of `window` as finished, and waits for a later window.
    ///
    /// Returns that window, or `usize::MAX` after [`abort_windows`](Self::abort_windows).
    pub fn finish_shards(&self, window: usize, shard_count: usize) -> usize {
        if shard_count > 0 {
            let total = self.finished_count.fetch_add(shard_count, Ordering::AcqRel) + shard_count;
            if total == (window + 1) * self.shard_count {
                self.open_window(window + 1);
            }
        }
        let get_later_window = || {
            let current_window = self.current_window.load(Ordering::Acquire);
            (current_window > window).then_some(current_window)
        };
        for _ in 0..SPIN_COUNT {
            if let Some(later_window) = get_later_window() {
                return later_window;
            }
            std::hint::spin_loop();
        }
        let mut guard = self.sleep_lock.lock();
        loop {
            if let Some(later_window) = get_later_window() {
                return later_window;
            }
            self.window_opened.wait(&mut guard);
        }
    }

    /// Releases all threads, after one of them has panicked.
    pub fn abort_windows(&self) {
        self.open_window(usize::MAX);
    }

    fn open_window(&self, window: usize) {
        self.current_window.fetch_max(window, Ordering::AcqRel);
        // A thread that saw the old window holds the lock until it waits.
        drop(self.sleep_lock.lock());
        self.window_opened.notify_all();
    }
}
