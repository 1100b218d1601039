//! The host's monotonic clock.

use rustix::time::{ClockId, clock_gettime};
use tollbridge_proto::{Duration, Instant};

/// Linux's `CLOCK_MONOTONIC` stops during suspend, which would leave the stream clock behind.
#[cfg(any(target_os = "linux", target_os = "android"))]
const CLOCK: ClockId = ClockId::Boottime;
#[cfg(not(any(target_os = "linux", target_os = "android")))]
const CLOCK: ClockId = ClockId::Monotonic;

/// Returns the time since boot, suspend included. All processes of one host share this clock.
pub fn read_clock() -> Instant {
    let time = clock_gettime(CLOCK);
    Instant::from_micros(time.tv_sec as u64 * 1_000_000 + time.tv_nsec as u64 / 1_000)
}

/// Returns the wall clock as the time since 1970, or zero if it is set earlier than that.
pub fn read_unix_time() -> Duration {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().into()
}

/// Blocks the calling thread until [`read_clock`] reaches `deadline`.
pub fn sleep_until(deadline: Instant) {
    std::thread::sleep((deadline - read_clock()).into());
}
