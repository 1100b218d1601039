//! Bounds the number of threads that encode at the same time.

use std::num::NonZero;
use std::sync::{Condvar, Mutex, PoisonError};
use std::thread;

use super::lock_mutex;

/// A counting semaphore of cores.
pub struct CoreLimit {
    free_count: Mutex<usize>,
    release: Condvar,
}

/// Cores that are in use until it is dropped.
pub struct CorePermit<'a> {
    limit: &'a CoreLimit,
    core_count: usize,
}

impl CoreLimit {
    /// Allows `core_count` cores.
    pub fn new(core_count: usize) -> Self {
        // The kernel enforces the number of available cores, and leaves none of them idle.
        let is_binding = core_count < thread::available_parallelism().map_or(1, NonZero::get);
        Self {
            free_count: Mutex::new(if is_binding { core_count } else { usize::MAX }),
            release: Condvar::new(),
        }
    }

    /// Blocks until `core_count` cores are free. It must not exceed the constructor's argument.
    pub fn acquire_cores(&self, core_count: usize) -> CorePermit<'_> {
        let result = self
            .release
            .wait_while(lock_mutex(&self.free_count), |free_count| *free_count < core_count);
        *result.unwrap_or_else(PoisonError::into_inner) -= core_count;
        CorePermit { limit: self, core_count }
    }
}

impl Drop for CorePermit<'_> {
    fn drop(&mut self) {
        *lock_mutex(&self.limit.free_count) += self.core_count;
        self.limit.release.notify_all();
    }
}
