//! Decides which bursts ask for a report, and notices when reports stop or show heavy loss.

use super::super::stamp::Request;
use super::super::{LinkPath, PacketKind};
use super::log::SendLog;
use super::model::convert_to_duration;
use crate::{Duration, Instant};

/// Reports per second at 1 byte/ms. The frequency grows with the square root of the rate.
const FREQUENCY_FACTOR: f32 = 0.9;
const MAX_FREQUENCY: f32 = 50.0;
/// Unused requests accumulate for this long, so that a bursty load is sampled as often as a smooth one.
const CREDIT_DURATION: Duration = Duration::from_millis(120);
/// The least time between two requests to one neighbour, and to one with a thin uplink.
const PATH_INTERVAL: Duration = Duration::from_millis(120);
const THIN_PATH_INTERVAL: Duration = Duration::from_millis(900);
/// A report is overdue this long after its packet should have left the uplink.
const REPORT_TIMEOUT: Duration = Duration::from_millis(220);
/// The number of overdue probes, on at least two paths, that shows a collapse of the uplink.
const SILENT_PROBE_COUNT: usize = 8;

/// The schedule of report requests.
#[derive(Debug, Clone)]
pub struct RequestSchedule {
    interval: Duration,
    next_time: Instant,
    last_time: Instant,
    /// Requests within one batch of packets are at least this many bytes apart.
    spacing_bytes: u32,
    bytes_since_request: u32,
}

impl RequestSchedule {
    pub fn new(now: Instant) -> Self {
        Self {
            interval: Duration::ZERO,
            next_time: now,
            last_time: now,
            spacing_bytes: 0,
            bytes_since_request: 0,
        }
    }

    /// Sets the frequency for an uplink of `rate` that sends `sent_rate`, both in bytes per ms.
    pub fn set_rates(&mut self, rate: f32, sent_rate: f32) {
        let frequency = (FREQUENCY_FACTOR * (rate * 0.1).max(sent_rate).sqrt()).min(MAX_FREQUENCY);
        let interval_ms = 1e3 / frequency;
        self.interval = convert_to_duration(interval_ms);
        self.spacing_bytes = (0.6 * sent_rate * interval_ms) as u32;
    }

    pub fn choose_request(
        &mut self,
        now: Instant,
        path: &mut LinkPath,
        bytes: u32,
        kind: PacketKind,
    ) -> Request {
        let PacketKind::Media { is_first, is_last } = kind else {
            return Request::None;
        };
        self.bytes_since_request = self.bytes_since_request.saturating_add(bytes);
        if is_first {
            path.is_probing = !is_last && self.is_request_due(now, path);
            if path.is_probing {
                self.next_time = self.next_time.max(now - CREDIT_DURATION) + self.interval;
                self.last_time = now;
                self.bytes_since_request = 0;
                path.next_request_time =
                    now + if path.is_thin { THIN_PATH_INTERVAL } else { PATH_INTERVAL };
                return Request::Record;
            }
        }
        if is_last && std::mem::take(&mut path.is_probing) {
            Request::Report
        } else {
            Request::None
        }
    }

    fn is_request_due(&self, now: Instant, path: &LinkPath) -> bool {
        let is_spaced =
            self.bytes_since_request >= self.spacing_bytes || now >= self.last_time + self.interval;
        // With no other neighbour to ask, a thin one is asked as often as any.
        let is_path_due =
            now >= path.next_request_time || now >= self.last_time + PATH_INTERVAL * 3;
        now >= self.next_time && is_spaced && is_path_due
    }
}

/// Returns whether the probes after the newest answered one show that the uplink has collapsed.
pub fn is_silent(now: Instant, log: &SendLog) -> bool {
    let mut overdue_paths = (log.entries.iter().rev())
        .filter_map(|entry| Some((entry.time, entry.probe?)))
        .take_while(|(_, probe)| probe.observation.is_none())
        .filter(|(time, probe)| {
            now > *time + convert_to_duration(probe.predicted_ms) + REPORT_TIMEOUT
        })
        .map(|(_, probe)| probe.path_id);
    let Some(first_path) = overdue_paths.next() else {
        return false;
    };
    overdue_paths.clone().count() + 1 >= SILENT_PROBE_COUNT
        && overdue_paths.any(|path| path != first_path)
}
