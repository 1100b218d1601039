//! The uplink: its estimate, the pacer and the budget.

mod belief;
mod budget;
mod change;
mod estimator;
mod feedback;
mod log;
mod model;
mod pacer;
mod padding;
mod replay;

use budget::BudgetPolicy;
use estimator::Estimator;
use feedback::RequestSchedule;
use log::{InitialQueue, Observation, Probe, SendLog};
use model::{convert_to_bitrate, convert_to_duration, convert_to_millis};
use pacer::Pacer;
use padding::Padding;

use super::report::DelaySample;
use super::stamp::{Request, SEQUENCE_MODULUS};
use super::{LinkLoad, LinkPath, PacketKind, Priority, Report, Stamp, UplinkBudget, track_median};
use crate::{Bitrate, Duration, Instant};

/// The noise of a reported delay between two links without jitter.
const MIN_NOISE_MS: f32 = 1.0;
/// A report that contradicts the prediction starts a fit at once, at most this often.
const MIN_FIT_INTERVAL: Duration = Duration::from_millis(25);
/// Below this capacity a peer asks its parents for fewer report requests.
const THIN_RATE: Bitrate = Bitrate::from_kbps(700);
/// While the rate's relative error is above this, enhancements are collected into longer bursts.
const HOLD_ERROR: f32 = 0.04;
const HOLD_DURATION: Duration = Duration::from_millis(150);
const HOLD_INTERVAL: Duration = Duration::from_millis(700);
/// While no report arrives, one burst is sent per this interval.
const SILENT_BURST_INTERVAL: Duration = Duration::from_millis(100);
/// A report that ends a silence with a delay above this confirms a collapse.
const COLLAPSE_DELAY_MS: f32 = 150.0;

/// The sending side of a link.
#[derive(Debug, Clone)]
pub(super) struct Uplink {
    pacer: Pacer,
    /// No enhancement burst starts before this time.
    hold_end: Instant,
    last_media_time: Instant,
    /// The number of updates for which no report has arrived although many are overdue.
    silent_update_count: i32,
    schedule: RequestSchedule,
    log: SendLog,
    control_bytes: u32,
    estimator: Estimator,
    has_new_observation: bool,
    newest_observation_time: Instant,
    last_fit_time: Instant,
    last_update_time: Instant,
    /// The median distance of a reported delay from its prediction.
    residual: Duration,
    queue_delay: Duration,
    padding: Padding,
    policy: BudgetPolicy,
    budget: UplinkBudget,
}

impl Uplink {
    pub fn new(now: Instant) -> Self {
        let estimator = Estimator::new(now);
        let mut uplink = Self {
            pacer: Pacer::new(now, estimator.get_model()),
            hold_end: now,
            last_media_time: now,
            silent_update_count: 0,
            schedule: RequestSchedule::new(now),
            log: SendLog::default(),
            control_bytes: 0,
            estimator,
            has_new_observation: false,
            newest_observation_time: now,
            last_fit_time: now,
            last_update_time: now,
            residual: Duration::from_millis(3),
            queue_delay: Duration::ZERO,
            padding: Padding::default(),
            policy: BudgetPolicy::default(),
            budget: UplinkBudget::default(),
        };
        uplink.apply_estimate(now);
        uplink
    }

    pub fn stamp_packet(
        &mut self,
        now: Instant,
        path: &mut LinkPath,
        bytes: u32,
        kind: PacketKind,
    ) -> Stamp {
        let request = match kind {
            PacketKind::Control => {
                self.control_bytes = self.control_bytes.saturating_add(bytes);
                Request::None
            }
            PacketKind::Media { .. } => {
                self.last_media_time = now;
                self.schedule.choose_request(now, path, bytes, kind)
            }
            PacketKind::Padding => self.padding.get_request(),
        };
        let sequence = path.send_sequence;
        path.send_sequence = (sequence + 1) % SEQUENCE_MODULUS;
        let predicted_ms = self.pacer.record_packet(now, bytes);
        let probe = Probe { path_id: path.id, sequence, predicted_ms, observation: None };
        self.log.record_packet(now, bytes, (request != Request::None).then_some(probe));
        Stamp::new(now, sequence, convert_to_duration(predicted_ms), request)
    }

    pub fn handle_unstamped_packet(&mut self, now: Instant, bytes: u32) {
        self.control_bytes = self.control_bytes.saturating_add(bytes);
        self.pacer.record_packet(now, bytes);
        self.log.record_packet(now, bytes, None);
    }

    pub fn handle_report(&mut self, now: Instant, path: &mut LinkPath, report: &Report) {
        path.is_thin = report.is_thin;
        let mut is_surprising = false;
        let indexes = [report.first, report.last].map(|sample| {
            let index = self.log.find_probe(path.id, sample?.sequence)?;
            is_surprising |= self.record_observation(index, sample?, report.get_jitter());
            Some(index)
        });
        if self.silent_update_count > 0 && indexes != [None; 2] {
            self.end_silence(now, indexes);
        } else if is_surprising && now >= self.last_fit_time + MIN_FIT_INTERVAL {
            self.fit_log(now);
            self.apply_estimate(now);
        }
    }

    pub fn get_send_time(
        &self,
        now: Instant,
        priority: Priority,
        is_continuation: bool,
    ) -> Instant {
        if priority == Priority::Control {
            return now;
        }
        let mut send_time = self.pacer.get_send_time(now, is_continuation);
        if !is_continuation && priority == Priority::Enhancement {
            send_time = send_time.max(self.hold_end);
        }
        if !is_continuation && self.silent_update_count > 0 {
            send_time = send_time.max(self.last_media_time + SILENT_BURST_INTERVAL);
        }
        send_time
    }

    pub fn poll_padding(&mut self, now: Instant) -> Option<usize> {
        self.padding.poll_packet(now).then_some(padding::PACKET_BYTES)
    }

    pub fn update(&mut self, now: Instant, load: &LinkLoad, is_downlink_congested: bool) {
        if self.has_new_observation {
            self.fit_log(now);
        }
        let (model, rate_error) = (self.estimator.get_model(), self.estimator.get_rate_error());
        // A congested downlink delays the reports themselves.
        let is_silent = !is_downlink_congested && feedback::is_silent(now, &self.log);
        self.silent_update_count = if is_silent { self.silent_update_count + 1 } else { 0 };
        self.log.trim(now, model, self.newest_observation_time);
        let elapsed_ms =
            convert_to_millis(now - std::mem::replace(&mut self.last_update_time, now));
        let control_rate = std::mem::take(&mut self.control_bytes) as f32 / elapsed_ms.max(50.0);
        self.policy.update(load, model.rate, control_rate);
        self.schedule.set_rates(model.rate, model::convert_to_bytes_per_ms(load.granted));
        self.padding.update(now, load, model, rate_error);
        if load.is_in_demand && rate_error > HOLD_ERROR && now >= self.hold_end + HOLD_INTERVAL {
            self.hold_end = now + HOLD_DURATION;
        }
        self.apply_estimate(now);
    }

    pub fn get_capacity(&self) -> Bitrate {
        convert_to_bitrate(self.estimator.get_model().rate)
    }

    pub fn get_budget(&self) -> UplinkBudget {
        self.budget
    }

    pub fn get_queue_delay(&self) -> Duration {
        self.queue_delay
    }

    pub fn is_thin(&self) -> bool {
        self.get_capacity() < THIN_RATE
    }

    /// Stores `sample` at the probe at `index`, and returns whether it contradicts the prediction.
    fn record_observation(&mut self, index: usize, sample: DelaySample, jitter: Duration) -> bool {
        let entry = &mut self.log.entries[index];
        let Some(probe) = &mut entry.probe else {
            return false;
        };
        let upper = sample.get_delay() - jitter;
        let lower = upper - sample.get_downlink_delay();
        let predicted = convert_to_duration(probe.predicted_ms);
        let residual = (lower - predicted).max(predicted - upper);
        let noise_ms =
            MIN_NOISE_MS + 0.6 * convert_to_millis(jitter) + convert_to_millis(self.residual);
        probe.observation = Some(Observation {
            lower_ms: convert_to_millis(lower),
            upper_ms: convert_to_millis(upper),
            noise_ms,
            is_consumed: false,
        });
        track_median(
            &mut self.residual,
            residual.min(Duration::from_millis(8)),
            Duration::from_micros(100),
        );
        let step = Duration::from_millis(2) + self.queue_delay / 8;
        track_median(&mut self.queue_delay, lower, step);
        self.newest_observation_time = self.newest_observation_time.max(entry.time);
        self.has_new_observation = true;
        convert_to_millis(residual) > 3.0 * noise_ms
    }

    /// Handles the first report after a silence. A collapse overflows the queue, so the log no
    /// longer says what the link carried, and the estimate restarts from the report alone.
    fn end_silence(&mut self, now: Instant, indexes: [Option<usize>; 2]) {
        let silence_ms = 100.0 * std::mem::take(&mut self.silent_update_count) as f32;
        let [first, last] = indexes.map(|index| {
            let entry = &self.log.entries[index?];
            Some((index?, entry.time, entry.get_observation()?.lower_ms))
        });
        let model = self.estimator.get_model();
        if let Some((_, _, delay_ms)) = last.or(first)
            && delay_ms > COLLAPSE_DELAY_MS
        {
            let rate = match first.zip(last) {
                Some(((start, start_time, start_ms), (end, end_time, end_ms))) if start < end => {
                    let bytes: f32 = self
                        .log
                        .entries
                        .range(start + 1..=end)
                        .map(|entry| entry.bytes as f32)
                        .sum();
                    bytes / (convert_to_millis(end_time - start_time) + end_ms - start_ms).max(1.0)
                }
                _ => model.rate / 8.0,
            };
            let queue =
                InitialQueue { bytes: model.depth, delay_ms: (delay_ms - silence_ms).max(0.0) };
            let entry_count = self.log.entries.len();
            self.estimator.restart(now, &mut self.log, entry_count, queue, rate.min(model.rate));
            self.log.record_packet(now, 0, None);
        }
        self.apply_estimate(now);
    }

    fn fit_log(&mut self, now: Instant) {
        self.estimator.fit_log(now, &mut self.log);
        self.has_new_observation = false;
        self.last_fit_time = now;
    }

    fn apply_estimate(&mut self, now: Instant) {
        let model = self.estimator.get_model();
        let backlog = self.log.replay_backlog(model, self.log.entries.len(), now);
        self.pacer.set_state(now, model, backlog.min(model.depth + 1_000.0 * model.rate), 1.0);
        let rate = model.rate * 0.5f32.powi((self.silent_update_count - 1).clamp(0, 5));
        self.budget = self.policy.compute_budget(rate, self.estimator.get_rate_error());
    }
}
