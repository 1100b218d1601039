//! Leaves an uplink with a short queue to a competing upload.
//!
//! A full queue of 40 ms delays packets about as much as the pacer does, so the estimate only falls
//! to the relay's share of the link. The difference shows in an *idle probe*, a packet that is sent
//! when the relay's own backlog has drained: only another flow's queue delays it.

use super::model::convert_to_millis;
use crate::{Duration, Instant, MAX_DATAGRAM_BYTES};

/// A packet with a shorter delay, beyond the transfer time of one datagram, is punctual.
const MIN_QUEUE_MS: f32 = 10.0;
/// Idle probes are requested once reports have shown no punctual packet for this long.
const MIN_QUEUE_DURATION: Duration = Duration::from_millis(600);
/// The delays must also exceed their predictions by this mean, or the queue is the pacer's. Each
/// idle probe costs a saturated relay some throughput.
const MIN_EXCESS_MS: f32 = 4.0;
/// The weight of one sample in that mean, and the largest excess that counts.
const EXCESS_GAIN: f32 = 0.1;
const MAX_EXCESS_MS: f32 = 20.0;
/// The number of delayed idle probes after that which shows another flow.
const DELAYED_PROBE_COUNT: u8 = 6;
/// The number of punctual packets in a row that ends the limit. A loss drains the queue for a moment.
const PUNCTUAL_PROBE_COUNT: u8 = 6;
/// The limit halves once per this time, down to this share of the estimate before the queue.
const HALVING_MS: f32 = 300.0;
const MIN_RATE_SHARE: f32 = 1.0 / 32.0;
/// A queue that no report has confirmed for this long has ended.
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);

/// The reported delay of one packet.
#[derive(Debug, Clone, Copy)]
pub struct QueueSample {
    pub path_id: u16,
    /// When the path carried its first packet. Its baseline contains any queue of that time.
    pub path_opened_at: Instant,
    /// The delay beyond the receiver's jitter.
    pub delay_ms: f32,
    /// The largest part of it that the receiver's downlink can have caused.
    pub downlink_ms: f32,
    /// The least delay in the uplink, less the model's prediction.
    pub excess_ms: f32,
    /// Whether the relay's own backlog had drained when the packet was sent.
    pub is_idle: bool,
}

/// The standing queue of the uplink. Rates are in bytes per millisecond.
#[derive(Debug, Clone, Default)]
pub struct CrossTrafficDetector {
    /// When a report last showed no queue, and the estimate at that time.
    drained_at: Instant,
    drained_rate: f32,
    sampled_at: Instant,
    excess_ms: f32,
    delayed_count: u8,
    /// The path of the first delayed idle probe. One path may have a queue of its own.
    first_path_id: Option<u16>,
    punctual_count: u8,
    /// When the queue was attributed to another flow, and the estimate at that time.
    detection: Option<(Instant, f32)>,
}

impl CrossTrafficDetector {
    /// Records `sample`, while the uplink's estimate is `rate`.
    pub fn record_sample(&mut self, now: Instant, sample: QueueSample, rate: f32) {
        let excess_ms = sample.excess_ms.clamp(0.0, MAX_EXCESS_MS);
        self.excess_ms += EXCESS_GAIN * (excess_ms - self.excess_ms);
        let drained = Self {
            drained_at: now,
            drained_rate: rate,
            sampled_at: now,
            excess_ms: self.excess_ms,
            ..Self::default()
        };
        if now > self.sampled_at + REPORT_TIMEOUT {
            *self = drained;
            return;
        }
        let min_delay_ms = MIN_QUEUE_MS + MAX_DATAGRAM_BYTES as f32 / self.drained_rate;
        let is_punctual = sample.delay_ms < min_delay_ms;
        let is_ambiguous = match is_punctual {
            true => sample.path_opened_at > self.drained_at,
            false => sample.delay_ms - sample.downlink_ms < min_delay_ms,
        };
        if is_ambiguous {
            return;
        }
        self.sampled_at = now;
        if is_punctual {
            self.punctual_count += 1;
            if self.detection.is_none() || self.punctual_count >= PUNCTUAL_PROBE_COUNT {
                *self = drained;
            }
            return;
        }
        self.punctual_count = 0;
        if sample.is_idle && self.needs_idle_probes(now) {
            self.delayed_count = self.delayed_count.saturating_add(1);
            let is_other_path = *self.first_path_id.get_or_insert(sample.path_id) != sample.path_id;
            if is_other_path && self.delayed_count >= DELAYED_PROBE_COUNT {
                self.detection.get_or_insert((now, rate));
            }
        }
    }

    /// Returns whether a queue stands whose cause only idle probes can show.
    pub fn needs_idle_probes(&self, now: Instant) -> bool {
        self.sampled_at >= self.drained_at + MIN_QUEUE_DURATION
            && (self.detection.is_some() || self.excess_ms > MIN_EXCESS_MS)
            && now <= self.sampled_at + REPORT_TIMEOUT
    }

    /// Returns the rate that the relay may use beside another flow, if there is one.
    pub fn get_rate_limit(&self, now: Instant) -> Option<f32> {
        let (detected_at, rate) = self.detection.filter(|_| self.needs_idle_probes(now))?;
        let halving_count = convert_to_millis(self.sampled_at - detected_at) / HALVING_MS;
        Some((rate / halving_count.exp2()).max(MIN_RATE_SHARE * self.drained_rate))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATE: f32 = 640.0;
    const END: Instant = Instant::from_test_millis(4_000);
    const DELAYED: QueueSample = QueueSample {
        path_id: 1,
        path_opened_at: Instant::ZERO,
        delay_ms: 35.0,
        downlink_ms: 0.0,
        excess_ms: 15.0,
        is_idle: true,
    };
    const PUNCTUAL: QueueSample = QueueSample { delay_ms: 2.0, ..DELAYED };

    /// Records `sample` every 100 ms until `END`, on `path_count` paths in turn.
    fn record_queue(sample: QueueSample, path_count: u16) -> CrossTrafficDetector {
        let mut detector = CrossTrafficDetector::default();
        for index in 0..=40 {
            let now = Instant::from_test_millis(u64::from(index) * 100);
            detector.record_sample(
                now,
                QueueSample { path_id: index % path_count, ..sample },
                RATE,
            );
        }
        detector
    }

    #[test]
    fn delayed_idle_probes_limit_the_rate_until_the_queue_drains() {
        let mut detector = record_queue(DELAYED, 2);
        for _ in 0..PUNCTUAL_PROBE_COUNT {
            assert_eq!(detector.get_rate_limit(END), Some(20.0));
            detector.record_sample(END, PUNCTUAL, RATE);
        }
        assert_eq!((detector.get_rate_limit(END), detector.needs_idle_probes(END)), (None, false));
    }

    #[test]
    fn own_backlog_sets_no_limit_and_requests_idle_probes_only_if_unexplained() {
        for (excess_ms, is_probed) in [(0.0, false), (15.0, true)] {
            let detector = record_queue(QueueSample { is_idle: false, excess_ms, ..DELAYED }, 2);
            assert_eq!(
                (detector.get_rate_limit(END), detector.needs_idle_probes(END)),
                (None, is_probed)
            );
        }
    }

    #[test]
    fn queue_of_one_path_or_of_the_receivers_sets_no_limit() {
        assert_eq!(record_queue(DELAYED, 1).get_rate_limit(END), None);
        let sample = QueueSample { downlink_ms: 30.0, ..DELAYED };
        assert_eq!(record_queue(sample, 2).get_rate_limit(END), None);
    }

    #[test]
    fn path_that_opened_behind_the_queue_neither_ends_nor_renews_the_limit() {
        let mut detector = record_queue(DELAYED, 2);
        let (sample, now) = (QueueSample { path_opened_at: END, ..PUNCTUAL }, END + REPORT_TIMEOUT);
        (0..PUNCTUAL_PROBE_COUNT).for_each(|_| detector.record_sample(now, sample, RATE));
        assert!(detector.get_rate_limit(now).is_some());
        assert_eq!(detector.get_rate_limit(now + Duration::from_millis(1)), None);
    }
}
