//! Lowers the upload limit before relaying takes the CPU time that the page's own picture needs.
//! See `journal/page-rtp.md`.

use crate::{Bitrate, Duration, Instant};

const WINDOW: Duration = Duration::from_secs(2);
/// The largest share of the time that the Worker spends in timeouts, in which it sends. That time
/// includes preemption, and the browser's other threads take about four times as much. A browser
/// that has no CPU time left reaches 0.44 to 0.57.
const MAX_LOAD: f64 = 0.25;
/// The limit rises while the load is below this.
const RECOVERY_LOAD: f64 = 0.2;
/// A reduction aims at this load, and lowers the rate at least by this factor.
const TARGET_LOAD: f64 = 0.225;
const REDUCTION_FACTOR: f64 = 0.8;
const RECOVERY_FACTOR: f64 = 1.05;
/// Relaying at this rate costs less than receiving the stream, so a lower limit would gain little.
const MIN_LIMIT: Bitrate = Bitrate::from_kbps(5_000);
/// A limit that has recovered to this rate is removed.
const MAX_LIMIT: Bitrate = Bitrate::from_kbps(200_000);

/// Derives a browser's upload limit from the time that its Worker spends in timeouts.
#[derive(Debug)]
pub struct CpuLimiter {
    limit: Option<Bitrate>,
    window_start: Instant,
    busy_time: Duration,
    sent_bytes: u64,
    /// Whether the previous window exceeded [`MAX_LOAD`]. A single stall lowers nothing. Nor
    /// does the window after a reduction, in which the peer still serves the children that it hands over.
    was_overloaded: bool,
}

impl CpuLimiter {
    /// Returns a limiter without a limit.
    pub fn new(now: Instant) -> Self {
        Self {
            limit: None,
            window_start: now,
            busy_time: Duration::ZERO,
            sent_bytes: 0,
            was_overloaded: false,
        }
    }

    /// Returns the value for [`ViewerLimits::max_upload`](crate::ViewerLimits::max_upload).
    pub fn get_max_upload(&self) -> Option<Bitrate> {
        self.limit
    }

    /// Records a datagram that the peer has sent.
    pub fn record_sent_bytes(&mut self, wire_bytes: usize) {
        self.sent_bytes += wire_bytes as u64;
    }

    /// Records a timeout that has run from `started_at` to `now`.
    pub fn record_timeout(&mut self, started_at: Instant, now: Instant) {
        self.busy_time += now - started_at;
        let elapsed = now - self.window_start;
        if elapsed < WINDOW {
            return;
        }
        let load = self.busy_time.as_secs_f64() / elapsed.as_secs_f64();
        let is_overloaded = load > MAX_LOAD;
        let is_reduced = is_overloaded && self.was_overloaded;
        let limit = if is_reduced {
            let sent_rate = Bitrate::from_transfer(self.sent_bytes, elapsed);
            let reduced =
                sent_rate.scale_by(REDUCTION_FACTOR.min(TARGET_LOAD / load)).max(MIN_LIMIT);
            Some(self.limit.map_or(reduced, |limit| limit.min(reduced)))
        } else if load < RECOVERY_LOAD {
            self.limit.map(|own| own.scale_by(RECOVERY_FACTOR)).filter(|own| *own < MAX_LIMIT)
        } else {
            self.limit
        };
        *self = Self { limit, was_overloaded: is_overloaded && !is_reduced, ..Self::new(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Runs a relay for `seconds` whose demand is 100 Mbit/s. `get_load` takes its rate in Mbit/s.
    /// Returns the final limit in Mbit/s.
    fn run_relay(limiter: &mut CpuLimiter, seconds: u64, get_load: fn(f64) -> f64) -> Option<u64> {
        let start = limiter.window_start;
        for now in (1..=10 * seconds).map(|step| start + Duration::from_millis(100 * step)) {
            let rate = limiter.limit.unwrap_or(Bitrate::MAX).min(Bitrate::from_kbps(100_000));
            limiter.record_sent_bytes(rate.get_transfer_bytes(Duration::from_millis(100)) as usize);
            let load = get_load(rate.as_bps() as f64 / 1e6);
            limiter.record_timeout(now - Duration::from_secs_f64(0.1 * load), now);
        }
        limiter.limit.map(|limit| limit.as_kbps() / 1_000)
    }

    #[test]
    fn limit_settles_below_the_largest_load_and_ends_with_the_contention() {
        let mut limiter = CpuLimiter::new(Instant::ZERO);
        let limit = run_relay(&mut limiter, 20, |mbps| mbps / 100.0);
        assert!(limit.is_some_and(|mbps| (19..=25).contains(&mbps)), "{limit:?}");
        assert_eq!(run_relay(&mut limiter, 120, |mbps| mbps / 1_000.0), None);
    }

    #[test]
    fn single_stall_sets_no_limit() {
        let mut limiter = CpuLimiter::new(Instant::ZERO);
        assert_eq!(run_relay(&mut limiter, 2, |_| 1.0), None);
        assert_eq!(run_relay(&mut limiter, 2, |_| 0.1), None);
        assert_eq!(run_relay(&mut limiter, 2, |_| 1.0), None);
    }

    #[test]
    fn load_that_relaying_does_not_cause_leaves_the_least_limit() {
        assert_eq!(run_relay(&mut CpuLimiter::new(Instant::ZERO), 60, |_| 0.9), Some(5));
    }
}
