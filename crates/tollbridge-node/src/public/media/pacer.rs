//! Holds the responses below `/media/` to what the overlay leaves them, the base layer first.

use std::sync::{Arc, Mutex};

use axum::body::{Body, Bytes};
use tollbridge_proto::http::ResourceName;
use tollbridge_proto::{
    Bitrate, CHUNK_DURATION, Duration, Egress, FileAllowance, Instant, LAYER_COUNT, MediaAllowance,
};

use super::lock_mutex;
use crate::HlsStatus;
use crate::hls::{SMOOTHING_TIME, add_packet_headers};
use crate::public::{FilePacer, HEAD_BYTES};

/// A response is refused if those before it take longer. A viewer's own timeout is about 0.7 s.
const MAX_BASE_DELAY: Duration = Duration::from_millis(500);
/// The same for enhancements, and for `start`, since a newcomer must not delay those who play.
const MAX_OPTIONAL_DELAY: Duration = Duration::from_millis(250);
/// The share of the allowance that the clients' nominal rates may take.
const MAX_LOAD_SHARE: f64 = 0.8;

#[derive(Default)]
pub(crate) struct MediaPacer {
    bodies: Arc<FilePacer>,
    state: Mutex<PacerState>,
}

#[derive(Default)]
struct PacerState {
    /// Absent while the uplink has no known limit.
    allowance: Option<MediaAllowance>,
    /// When the admitted bytes will have left, at the total rate and at that for enhancements.
    admitted_until: Instant,
    enhancements_admitted_until: Instant,
    /// The media time of the base layer that was requested since `measured_at`.
    base_duration: Duration,
    measured_at: Instant,
    /// The smoothed number of clients that take the whole base layer. A cache is one of them.
    client_count: f64,
    sent_byte_count: u64,
}

impl MediaPacer {
    pub fn set_allowance(&self, allowance: Option<MediaAllowance>) {
        lock_mutex(&self.state).allowance = allowance;
        let rate = allowance.map(|allowance| allowance.rate);
        self.bodies
            .set_allowance(rate.map(|rate| FileAllowance { rate, reserved_rate: Bitrate::ZERO }));
    }

    /// Returns `egress` with these responses.
    pub fn add_egress(&self, now: Instant, egress: Egress) -> Egress {
        let mut state = lock_mutex(&self.state);
        let elapsed = now - std::mem::replace(&mut state.measured_at, now);
        let retained = (SMOOTHING_TIME - elapsed).as_secs_f64() * state.client_count;
        let requested = std::mem::take(&mut state.base_duration).as_secs_f64();
        state.client_count = (retained + requested) / SMOOTHING_TIME.max(elapsed).as_secs_f64();
        // States need no key and are not paced, so a flood of them could displace the overlay.
        let max_rate = state.allowance.map_or(Bitrate::ZERO, |allowance| allowance.rate);
        let total = self.bodies.add_egress(now, egress);
        Egress { current_rate: total.current_rate.min(egress.current_rate + max_rate), ..total }
    }

    pub fn get_status(&self) -> HlsStatus {
        let PacerState { client_count, sent_byte_count, .. } = *lock_mutex(&self.state);
        HlsStatus { viewer_count: client_count.round() as u32, sent_byte_count }
    }

    /// Returns the layers that the allowance carries to every client.
    pub fn get_layer_count(&self) -> u8 {
        let state = lock_mutex(&self.state);
        let Some(allowance) = state.allowance else { return LAYER_COUNT as u8 };
        let share =
            allowance.enhancement_rate.scale_by(MAX_LOAD_SHARE / state.client_count.max(1.0));
        let layer_rates = allowance.layout.get_cumulative_kbps();
        layer_rates.iter().filter(|&&kbps| u64::from(kbps) <= share.as_kbps()).count().max(1) as u8
    }

    /// Returns the paced `body` of `name`, or `None` if it would come too late. A state is never
    /// delayed, since it carries the clock.
    pub fn pace_body(&self, now: Instant, name: &ResourceName, body: Bytes) -> Option<Body> {
        if !name.has_media() {
            self.bodies.count_bytes(HEAD_BYTES + body.len());
            return Some(body.into());
        }
        lock_mutex(&self.state).admit_response(now, name, body.len()).then(|| {
            self.bodies.count_bytes(HEAD_BYTES);
            self.bodies.clone().pace_body(body)
        })
    }
}

impl PacerState {
    fn admit_response(&mut self, now: Instant, name: &ResourceName, byte_count: usize) -> bool {
        let is_base = !name.has_enhancements() && *name != ResourceName::Start;
        if let Some(MediaAllowance { rate, enhancement_rate, .. }) = self.allowance {
            let wire_bytes = add_packet_headers((HEAD_BYTES + byte_count) as u64);
            let is_admitted = match (is_base, name.has_enhancements()) {
                (true, _) => self.admitted_until - now <= MAX_BASE_DELAY,
                (false, false) => self.admitted_until - now <= MAX_OPTIONAL_DELAY,
                (false, true) => self.enhancements_admitted_until - now <= MAX_OPTIONAL_DELAY,
            };
            // A client would have given up before a slower body ends.
            let max_duration = MAX_BASE_DELAY * if is_base { 4 } else { 2 };
            if !is_admitted || rate.get_transfer_bytes(max_duration) < wire_bytes {
                return false;
            }
            self.admitted_until = self.admitted_until.max(now) + rate.get_transfer_time(wire_bytes);
            let enhancement_time =
                enhancement_rate.get_transfer_time(wire_bytes).min(SMOOTHING_TIME);
            self.enhancements_admitted_until = (self.enhancements_admitted_until.max(now)
                + enhancement_time)
                .min(now + SMOOTHING_TIME);
        }
        if let ResourceName::Segments(range) = name
            && is_base
        {
            self.base_duration += CHUNK_DURATION * range.chunk_count.into();
        }
        self.sent_byte_count += byte_count as u64;
        true
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::stream::Layout;

    use super::*;

    fn create_pacer(kbps: u64, enhancement_kbps: u64) -> MediaPacer {
        let [rate, enhancement_rate] = [kbps, enhancement_kbps].map(Bitrate::from_kbps);
        let pacer = MediaPacer::default();
        pacer.set_allowance(Some(MediaAllowance {
            rate,
            enhancement_rate,
            layout: Layout::default(),
        }));
        pacer
    }

    /// Lets `client_count` clients request every layer for 20 s. Returns the admitted shares of their
    /// requests for the base layer and for enhancements.
    fn run_clients(pacer: &MediaPacer, client_count: usize) -> [f64; 2] {
        let mut admitted_counts = [0.0; 2];
        for now in (0..100).map(|chunk| Instant::ZERO + CHUNK_DURATION * chunk) {
            for _ in 0..client_count {
                for (index, part, byte_count) in [(1, "l1-4", 105_000), (0, "l0-0", 7_500)] {
                    let name = format!("segments/{:016x}/8-1/{part}", 1).parse().unwrap();
                    let body = pacer.pace_body(now, &name, vec![0; byte_count].into());
                    admitted_counts[index] += f64::from(u8::from(body.is_some()));
                }
            }
            pacer.add_egress(now, Egress::default());
        }
        admitted_counts.map(|count| count / (100 * client_count) as f64)
    }

    #[test]
    fn enhancements_are_refused_before_the_base_layer_and_clients_are_told_their_share() {
        for (client_count, expected_layer_count) in [(2, 5), (10, 3), (80, 1)] {
            let pacer = create_pacer(40_000, 20_000);
            let [base_share, enhancement_share] = run_clients(&pacer, client_count);
            assert_eq!(base_share, 1.0, "{client_count} clients");
            assert_eq!(enhancement_share == 1.0, expected_layer_count == 5);
            assert_eq!(pacer.get_layer_count(), expected_layer_count);
        }
    }

    #[test]
    fn states_take_at_most_the_allowance_from_the_overlay() {
        let pacer = create_pacer(1_000, 500);
        for _ in 0..2_000 {
            pacer.pace_body(Instant::ZERO, &ResourceName::State { chunk: 0 }, vec![0; 500].into());
        }
        let egress = pacer.add_egress(Instant::ZERO + CHUNK_DURATION, Egress::default());
        assert_eq!(egress.current_rate, Bitrate::from_kbps(1_000));
    }

    #[test]
    fn origin_without_an_allowance_refuses_all_media() {
        assert_eq!(run_clients(&create_pacer(0, 0), 1), [0.0; 2]);
    }
}
