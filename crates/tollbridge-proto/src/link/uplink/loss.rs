//! Reads missing reports: the collapse of an uplink, and the overflow of a short queue.

use smallvec::SmallVec;

use super::log::{Entry, Probe, SendLog};
use super::model::{convert_to_duration, convert_to_millis};
use crate::{Duration, Instant};

/// A report is overdue this long after its packet should have left the uplink.
const REPORT_TIMEOUT: Duration = Duration::from_millis(220);
/// The number of overdue probes, on at least two paths, that shows a collapse.
const SILENT_PROBE_COUNT: usize = 8;
/// A probe is lost if it is unanswered this long after it was sent, and a later one is answered.
const LOSS_TIMEOUT: Duration = Duration::from_millis(450);
/// An overflow loses at least this share of the probes, on this number of paths.
const OVERFLOW_SHARE: f32 = 0.15;
const OVERFLOW_PATH_COUNT: usize = 4;

/// The finding that the uplink drops packets at a delay which the pacer aims for.
#[derive(Debug, Clone, Copy)]
pub struct Overflow {
    /// Bytes per millisecond.
    pub delivered_rate: f32,
}

fn iter_probes(log: &SendLog) -> impl DoubleEndedIterator<Item = (&Entry, Probe)> + Clone {
    log.entries.iter().filter_map(|entry| Some((entry, entry.probe?)))
}

/// Returns whether the probes after the newest answered one show that the uplink has collapsed.
pub fn is_silent(now: Instant, log: &SendLog) -> bool {
    let mut overdue_paths = iter_probes(log)
        .rev()
        .take_while(|(_, probe)| probe.observation.is_none())
        .filter(|(entry, probe)| {
            now > entry.time + convert_to_duration(probe.predicted_ms) + REPORT_TIMEOUT
        })
        .map(|(_, probe)| probe.path_id);
    let Some(first_path) = overdue_paths.next() else {
        return false;
    };
    overdue_paths.clone().count() + 1 >= SILENT_PROBE_COUNT
        && overdue_paths.any(|path| path != first_path)
}

/// Looks for an overflow among the probes that were sent from `start` to `newest_answered_time`.
pub fn detect_overflow(
    now: Instant,
    log: &SendLog,
    start: Instant,
    newest_answered_time: Instant,
) -> Option<Overflow> {
    let window = start..newest_answered_time.min(now - LOSS_TIMEOUT);
    let probes = iter_probes(log).filter(|(entry, _)| window.contains(&entry.time));
    let mut lossy_paths: SmallVec<[u16; 16]> = probes
        .clone()
        .filter(|(_, probe)| probe.observation.is_none())
        .map(|(_, probe)| probe.path_id)
        .collect();
    if lossy_paths.len() < OVERFLOW_PATH_COUNT {
        return None;
    }
    let lost_share = lossy_paths.len() as f32 / probes.count() as f32;
    lossy_paths.sort_unstable();
    lossy_paths.dedup();
    let duration = window.end - log.entries.front()?.time.max(start);
    let bytes: f32 = log
        .entries
        .iter()
        .filter(|entry| window.contains(&entry.time))
        .map(|entry| entry.bytes as f32)
        .sum();
    (lost_share >= OVERFLOW_SHARE
        && lossy_paths.len() >= OVERFLOW_PATH_COUNT
        && duration >= LOSS_TIMEOUT)
        .then(|| Overflow {
            delivered_rate: bytes * (1.0 - lost_share) / convert_to_millis(duration),
        })
}

/// Returns the rate at which the link sent the entries after `start_index` up to `end_index`,
/// if both are observed and the link was busy in between.
pub fn measure_dispersion(log: &SendLog, start_index: usize, end_index: usize) -> Option<f32> {
    let (start, end) = (log.entries.get(start_index)?, log.entries.get(end_index)?);
    let delay_growth_ms = end.get_observation()?.upper_ms - start.get_observation()?.upper_ms;
    let bytes =
        (start_index + 1..=end_index).map(|index| log.entries[index].bytes as f32).sum::<f32>();
    (bytes > 0.0)
        .then(|| bytes / (convert_to_millis(end.time - start.time) + delay_growth_ms).max(1.0))
}
