//! Padding trains, which measure an uplink that carries too little media to measure itself.

use super::super::LinkLoad;
use super::super::stamp::Request;
use super::model::{Model, convert_to_bitrate};
use crate::{Bitrate, Duration, Instant};

pub const PACKET_BYTES: usize = 1_200;

/// The packet counts of the first trains. Each is sent only if the previous one met no long queue.
const FIRST_PACKET_COUNTS: [u32; 3] = [5, 16, 48];
/// The wait for the reports of one of the first trains.
const FIRST_INTERVAL: Duration = Duration::from_millis(200);
/// The first trains end once the rate's relative error is below this.
const SUFFICIENT_ERROR: f32 = 0.15;
/// No train is longer than the bucket plus this time at the estimated rate.
const MAX_DELAY_MS: f32 = 60.0;
const IDLE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_IDLE_PACKET_COUNT: u32 = 4;
/// Above this estimate an idle relay can admit children, whose media then measures the link.
const MAX_IDLE_RATE: Bitrate = Bitrate::from_kbps(500);
/// The number of packets of a train that ask for a report.
const PROBE_COUNT: u32 = 6;

/// The schedule of padding trains.
#[derive(Debug, Clone, Default)]
pub struct Padding {
    train_count: usize,
    last_train_time: Instant,
    /// Packets of the current train that have not been polled, and not been sent.
    remaining_count: u32,
    unsent_count: u32,
    probe_spacing: u32,
}

impl Padding {
    pub fn update(&mut self, now: Instant, load: &LinkLoad, model: Model, rate_error: f32) {
        self.remaining_count = 0;
        if !load.may_relay {
            return;
        }
        let elapsed = now - self.last_train_time;
        let max_count = match FIRST_PACKET_COUNTS.get(self.train_count) {
            Some(&count) if rate_error > SUFFICIENT_ERROR => {
                if self.train_count > 0 && elapsed < FIRST_INTERVAL {
                    return;
                }
                count
            }
            _ if load.granted == Bitrate::ZERO
                && elapsed >= IDLE_INTERVAL
                && convert_to_bitrate(model.rate) < MAX_IDLE_RATE =>
            {
                MAX_IDLE_PACKET_COUNT
            }
            _ => return,
        };
        let fitting_bytes = model.depth.max(0.0) + MAX_DELAY_MS * model.rate;
        self.remaining_count = ((fitting_bytes / PACKET_BYTES as f32) as u32).clamp(3, max_count);
        self.probe_spacing = self.remaining_count.div_ceil(PROBE_COUNT);
        self.unsent_count = self.remaining_count;
        self.train_count += 1;
        self.last_train_time = now;
    }

    /// Returns whether another packet of the current train is due.
    pub fn poll_packet(&mut self, now: Instant) -> bool {
        let is_due = self.remaining_count > 0 && now - self.last_train_time < FIRST_INTERVAL;
        self.remaining_count -= u32::from(is_due);
        is_due
    }

    /// Returns the request for the next packet of the train that is sent.
    pub fn take_request(&mut self) -> Request {
        self.unsent_count = self.unsent_count.saturating_sub(1);
        if self.unsent_count.is_multiple_of(self.probe_spacing) {
            Request::Report
        } else {
            Request::None
        }
    }
}
