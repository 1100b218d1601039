//! How much processor time the origins had left.

use serde::Serialize;
use tollbridge_netem::records::OriginLoadRow;

use super::metrics::{get_percentile, round_to};

/// A thread is saturated during an interval above this CPU share.
const MAX_CPU_SHARE: f32 = 0.95;

/// A summary of `origin_load.csv`. Its samples are the intervals, of about 1 s, of all origins.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct OriginLoad {
    /// One minus the highest CPU share of any thread.
    pub cpu_headroom: f64,
    /// The median CPU share of an event loop.
    pub loop_cpu_share_p50: f64,
    /// The highest CPU share of an event loop.
    pub loop_cpu_share_max: f64,
    /// The highest CPU share of an origin's send threads.
    pub sender_cpu_share_max: f64,
    /// The highest CPU share of an origin's handshake workers.
    pub worker_cpu_share_max: f64,
    /// Samples with a saturated event loop or saturated send threads, which delay media.
    pub saturated_loop_sample_count: usize,
    /// Samples with saturated handshake workers, which delay joins.
    pub saturated_worker_sample_count: usize,
    /// Datagrams dropped at full socket buffers, or by an origin that had no time for them.
    pub dropped_datagram_count: u64,
    /// The longest time that a datagram waited before it was handled.
    pub datagram_wait_max_ms: u64,
}

impl OriginLoad {
    /// Summarizes `rows`, or returns `None` if there are none.
    pub fn compute(rows: &[OriginLoadRow]) -> Option<Self> {
        let get_share = |get_value: fn(&OriginLoadRow) -> f32, percent| {
            let values = rows.iter().map(|row| get_value(row).into());
            get_percentile(values, percent).map(|share| round_to(share, 3))
        };
        let count_saturated = |get_value: fn(&OriginLoadRow) -> f32| {
            rows.iter().filter(|row| get_value(row) > MAX_CPU_SHARE).count()
        };
        let loop_cpu_share_max = get_share(|row| row.loop_cpu_share, 100.0)?;
        let sender_cpu_share_max = get_share(|row| row.sender_cpu_share, 100.0)?;
        let worker_cpu_share_max = get_share(|row| row.worker_cpu_share, 100.0)?;
        let cpu_share_max = loop_cpu_share_max.max(sender_cpu_share_max).max(worker_cpu_share_max);
        Some(Self {
            cpu_headroom: round_to(1.0 - cpu_share_max, 3).max(0.0),
            loop_cpu_share_p50: get_share(|row| row.loop_cpu_share, 50.0)?,
            loop_cpu_share_max,
            sender_cpu_share_max,
            worker_cpu_share_max,
            saturated_loop_sample_count: count_saturated(|row| {
                row.loop_cpu_share.max(row.sender_cpu_share)
            }),
            saturated_worker_sample_count: count_saturated(|row| row.worker_cpu_share),
            dropped_datagram_count: rows
                .iter()
                .map(|row| row.socket_drop_count + row.inbox_drop_count)
                .sum(),
            datagram_wait_max_ms: rows.iter().map(|row| row.max_wait_ms).max()?,
        })
    }

    /// Returns a sentence for the reader if an origin's processor was a limit.
    pub fn format_warning(&self) -> Option<String> {
        let (loop_s, worker_s) =
            (self.saturated_loop_sample_count, self.saturated_worker_sample_count);
        (loop_s + worker_s > 0).then(|| {
            format!(
                "The origins' CPU was a limit in this run: event loops were saturated for \
                 {loop_s} s in total, and handshake workers for {worker_s} s."
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_load(shares: &[(f32, f32)]) -> Option<OriginLoad> {
        let build_row = |&(loop_cpu_share, worker_cpu_share)| OriginLoadRow {
            loop_cpu_share,
            worker_cpu_share,
            ..OriginLoadRow::default()
        };
        OriginLoad::compute(&shares.iter().map(build_row).collect::<Vec<_>>())
    }

    #[test]
    fn headroom_is_that_of_the_busiest_thread_in_its_busiest_interval() {
        let load = compute_load(&[(0.2, 0.7), (0.6, 0.0), (0.3, 0.1)]).unwrap();
        assert_eq!((load.cpu_headroom, load.loop_cpu_share_p50), (0.3, 0.3));
        assert_eq!(load.format_warning(), None);
        assert_eq!(compute_load(&[]), None);
    }

    #[test]
    fn saturated_thread_causes_a_warning() {
        let load = compute_load(&[(1.0, 0.0), (0.99, 1.0), (0.9, 0.0)]).unwrap();
        assert_eq!(load.cpu_headroom, 0.0);
        let warning = load.format_warning().unwrap();
        assert!(warning.contains("for 2 s in total, and handshake workers for 1 s"), "{warning}");
    }
}
