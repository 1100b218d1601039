//! One end of an SCTP association whose messages are unordered and never retransmitted (RFC 9260
//! and RFC 3758). Its congestion window is what limits a lossy connection between two browsers.

use std::collections::VecDeque;

use tollbridge_proto::{Duration, Instant};

use super::frame::{Acknowledgement, Fragment, Frame};

const MTU_BYTES: usize = 1200;
const MIN_WINDOW_BYTES: usize = 4 * MTU_BYTES;
const ACKNOWLEDGEMENT_DELAY: Duration = Duration::from_millis(200);
/// A TSN is lost once one this much higher is acknowledged.
const REORDERING_THRESHOLD: u32 = 3;
/// A full send buffer drops further messages.
const MAX_BUFFERED_BYTES: usize = 128 * 1024;

/// Chromium's limits.
const MAX_FRAGMENT_BYTES: usize = 1160;
const INITIAL_WINDOW_BYTES: usize = 10 * MTU_BYTES;
const MIN_RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(400);
/// A native node acknowledges after this many packets, or the first delay, or the second after a
/// packet of this size.
const NATIVE_ACKNOWLEDGEMENT_COUNT: u32 = 7;
const NATIVE_ACKNOWLEDGEMENT_DELAYS: [Duration; 2] =
    [Duration::from_millis(100), Duration::from_millis(20)];
const NATIVE_LARGE_PACKET_BYTES: usize = 1000;

/// An implementation of SCTP.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Implementation {
    Chromium,
    /// It has no congestion window, abandons what a SACK reports missing, and reports no loss itself.
    Native,
}

struct QueuedFragment {
    fragment: Fragment,
    payload_bytes: usize,
    message: Vec<u8>,
}

struct SentFragment {
    tsn: u32,
    payload_bytes: usize,
    sent_at: Instant,
}

pub struct Association {
    implementation: Implementation,
    queue: VecDeque<QueuedFragment>,
    buffered_bytes: usize,
    in_flight: VecDeque<SentFragment>,
    in_flight_bytes: usize,
    last_tsn: u32,
    window_bytes: usize,
    slow_start_threshold_bytes: usize,
    /// The acknowledged bytes since the window last grew.
    partial_bytes: usize,
    /// The window keeps its size until this TSN is acknowledged.
    recovery_tsn: u32,
    abandoned_tsn: u32,
    round_trip: Duration,
    retransmission_at: Instant,
    is_forward_tsn_due: bool,
    next_forward_tsn_at: Instant,
    received: Acknowledgement,
    /// `None` while every received packet is acknowledged.
    acknowledge_at: Option<Instant>,
    unacknowledged_count: u32,
}

impl Association {
    pub fn new(implementation: Implementation) -> Self {
        Self {
            implementation,
            queue: VecDeque::new(),
            buffered_bytes: 0,
            in_flight: VecDeque::new(),
            in_flight_bytes: 0,
            last_tsn: 0,
            window_bytes: INITIAL_WINDOW_BYTES,
            slow_start_threshold_bytes: usize::MAX,
            partial_bytes: 0,
            recovery_tsn: 0,
            abandoned_tsn: 0,
            round_trip: Duration::ZERO,
            retransmission_at: Instant::NEVER,
            is_forward_tsn_due: false,
            next_forward_tsn_at: Instant::ZERO,
            received: Acknowledgement::default(),
            acknowledge_at: None,
            unacknowledged_count: 0,
        }
    }

    /// Returns the bytes that wait for the congestion window.
    pub fn get_buffered_bytes(&self) -> usize {
        self.buffered_bytes
    }

    /// Queues `message`, which stands for `message_bytes` on the link.
    pub fn push_message(&mut self, message: Vec<u8>, message_bytes: usize) {
        if self.buffered_bytes + message_bytes > MAX_BUFFERED_BYTES {
            return;
        }
        self.buffered_bytes += message_bytes;
        let mut push_fragment = |fragment, payload_bytes, message| {
            self.queue.push_back(QueuedFragment { fragment, payload_bytes, message });
        };
        match message_bytes.saturating_sub(MAX_FRAGMENT_BYTES) {
            0 => push_fragment(Fragment::Whole, message_bytes, message),
            excess_bytes => {
                push_fragment(Fragment::First, message_bytes - excess_bytes, Vec::new());
                push_fragment(Fragment::Last, excess_bytes, message);
            }
        }
    }

    /// Returns whether `frame` completes a message.
    pub fn handle_frame(&mut self, now: Instant, frame: Frame) -> bool {
        match frame {
            Frame::Data { tsn, fragment, payload_bytes, acknowledgement, abandoned_tsn } => {
                self.advance_cumulative_tsn(abandoned_tsn.unwrap_or(0));
                if let Some(acknowledgement) = acknowledgement {
                    self.handle_acknowledgement(now, acknowledgement);
                }
                self.record_arrival(now, tsn, payload_bytes);
                return match fragment {
                    Fragment::Whole => true,
                    Fragment::First => false,
                    Fragment::Last => !self.received.is_missing(tsn - 1),
                };
            }
            Frame::Acknowledgement(acknowledgement) => {
                self.handle_acknowledgement(now, acknowledgement);
            }
            Frame::ForwardTsn(tsn) => {
                self.advance_cumulative_tsn(tsn);
                self.acknowledge_at = Some(now);
            }
            _ => {}
        }
        false
    }

    /// Returns the next frame that is due, with its message.
    pub fn poll_frame(&mut self, now: Instant) -> Option<(Frame, Vec<u8>)> {
        if self.implementation == Implementation::Native {
            return self.poll_native_frame(now);
        }
        if self.retransmission_at <= now {
            self.reduce_window();
            (self.window_bytes, self.abandoned_tsn) = (MTU_BYTES, self.last_tsn);
            (self.in_flight_bytes, self.retransmission_at) = (0, Instant::NEVER);
            self.in_flight.clear();
            self.is_forward_tsn_due = true;
        }
        if std::mem::take(&mut self.is_forward_tsn_due) {
            self.next_forward_tsn_at = now + self.round_trip;
            let tsn = self.in_flight.front().map_or(self.last_tsn, |sent| sent.tsn - 1);
            return Some((Frame::ForwardTsn(tsn), Vec::new()));
        }
        self.poll_data(now).or_else(|| {
            self.acknowledge_at.take_if(|time| *time <= now)?;
            Some((Frame::Acknowledgement(self.received), Vec::new()))
        })
    }

    fn poll_native_frame(&mut self, now: Instant) -> Option<(Frame, Vec<u8>)> {
        let Some(QueuedFragment { fragment, payload_bytes, message }) = self.queue.pop_front()
        else {
            self.acknowledge_at.take_if(|time| *time <= now)?;
            self.unacknowledged_count = 0;
            let tsn = self.received.highest_tsn;
            let acknowledgement =
                Acknowledgement { cumulative_tsn: tsn, highest_tsn: tsn, missing_mask: 0 };
            return Some((Frame::Acknowledgement(acknowledgement), Vec::new()));
        };
        self.last_tsn += 1;
        self.buffered_bytes -= payload_bytes;
        let (tsn, acknowledgement) = (self.last_tsn, None);
        let abandoned_tsn =
            std::mem::take(&mut self.is_forward_tsn_due).then_some(self.abandoned_tsn);
        Some((
            Frame::Data { tsn, fragment, payload_bytes, acknowledgement, abandoned_tsn },
            message,
        ))
    }

    fn poll_data(&mut self, now: Instant) -> Option<(Frame, Vec<u8>)> {
        let QueuedFragment { fragment, payload_bytes, message } =
            self.queue.pop_front_if(|queued| {
                self.in_flight.is_empty()
                    || self.in_flight_bytes + queued.payload_bytes <= self.window_bytes
            })?;
        self.last_tsn += 1;
        self.buffered_bytes -= payload_bytes;
        self.in_flight_bytes += payload_bytes;
        self.in_flight.push_back(SentFragment { tsn: self.last_tsn, payload_bytes, sent_at: now });
        self.retransmission_at = self.retransmission_at.min(self.get_retransmission_time(now));
        let acknowledgement = self.acknowledge_at.take().map(|_| self.received);
        Some((
            Frame::Data {
                tsn: self.last_tsn,
                fragment,
                payload_bytes,
                acknowledgement,
                abandoned_tsn: None,
            },
            message,
        ))
    }

    fn get_retransmission_time(&self, now: Instant) -> Instant {
        let timeout = self.round_trip * 2 + ACKNOWLEDGEMENT_DELAY;
        now + timeout.max(MIN_RETRANSMISSION_TIMEOUT)
    }

    /// Chromium acknowledges every second packet at once, and every packet while there is a gap.
    fn record_arrival(&mut self, now: Instant, tsn: u32, payload_bytes: usize) {
        let Acknowledgement { highest_tsn, missing_mask, .. } = &mut self.received;
        while *highest_tsn < tsn {
            (*highest_tsn, *missing_mask) = (*highest_tsn + 1, *missing_mask << 1 | 1);
        }
        *missing_mask &= !1u128.checked_shl(*highest_tsn - tsn).unwrap_or(0);
        self.advance_cumulative_tsn(0);
        if self.implementation == Implementation::Native {
            self.unacknowledged_count += 1;
            let delay = match self.unacknowledged_count {
                NATIVE_ACKNOWLEDGEMENT_COUNT.. => Duration::ZERO,
                _ => {
                    NATIVE_ACKNOWLEDGEMENT_DELAYS
                        [usize::from(payload_bytes >= NATIVE_LARGE_PACKET_BYTES)]
                }
            };
            self.acknowledge_at =
                Some(self.acknowledge_at.unwrap_or(Instant::NEVER).min(now + delay));
            return;
        }
        let is_urgent = self.acknowledge_at.is_some()
            || self.received.cumulative_tsn < self.received.highest_tsn;
        self.acknowledge_at = Some(if is_urgent { now } else { now + ACKNOWLEDGEMENT_DELAY });
    }

    fn advance_cumulative_tsn(&mut self, abandoned_tsn: u32) {
        self.received.cumulative_tsn = self.received.cumulative_tsn.max(abandoned_tsn);
        while !self.received.is_missing(self.received.cumulative_tsn + 1) {
            self.received.cumulative_tsn += 1;
        }
    }

    fn handle_acknowledgement(&mut self, now: Instant, acknowledgement: Acknowledgement) {
        if self.implementation == Implementation::Native {
            if acknowledgement.cumulative_tsn < acknowledgement.highest_tsn {
                (self.abandoned_tsn, self.is_forward_tsn_due) = (acknowledgement.highest_tsn, true);
            }
            return;
        }
        let (mut acknowledged_bytes, mut lost_tsn) = (0, None);
        self.in_flight.retain(|sent| {
            if !acknowledgement.is_missing(sent.tsn) {
                acknowledged_bytes += sent.payload_bytes;
                self.round_trip = (self.round_trip * 7 + (now - sent.sent_at)) / 8;
            } else if sent.tsn + REORDERING_THRESHOLD <= acknowledgement.highest_tsn {
                lost_tsn = Some(sent.tsn);
            } else {
                return true;
            }
            self.in_flight_bytes -= sent.payload_bytes;
            false
        });
        self.abandoned_tsn = self.abandoned_tsn.max(lost_tsn.unwrap_or(0));
        self.is_forward_tsn_due =
            acknowledgement.cumulative_tsn < self.abandoned_tsn && now >= self.next_forward_tsn_at;
        if lost_tsn.is_some_and(|tsn| tsn > self.recovery_tsn) {
            self.reduce_window();
            self.recovery_tsn = self.last_tsn;
        } else if acknowledgement.highest_tsn >= self.recovery_tsn && !self.queue.is_empty() {
            self.grow_window(acknowledged_bytes);
        }
        if self.in_flight.is_empty() {
            self.retransmission_at = Instant::NEVER;
        } else if acknowledged_bytes > 0 {
            self.retransmission_at = self.get_retransmission_time(now);
        }
    }

    fn reduce_window(&mut self) {
        self.window_bytes = (self.window_bytes / 2).max(MIN_WINDOW_BYTES);
        (self.slow_start_threshold_bytes, self.partial_bytes) = (self.window_bytes, 0);
    }

    fn grow_window(&mut self, acknowledged_bytes: usize) {
        if self.window_bytes <= self.slow_start_threshold_bytes {
            self.window_bytes += acknowledged_bytes.min(self.window_bytes);
            return;
        }
        self.partial_bytes += acknowledged_bytes;
        if self.partial_bytes >= self.window_bytes {
            self.partial_bytes -= self.window_bytes;
            self.window_bytes += MTU_BYTES;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Implementation::{Chromium, Native};
    use super::*;

    const FLOW_MILLIS: u64 = 200_000;
    /// The real flows had this length, so their slow start counts.
    const CONNECTION_MILLIS: u64 = 20_000;

    struct FlowResult {
        delivered_share: f64,
        forward_kbps: usize,
        backward_kbps: usize,
    }

    /// Sends a burst of seven messages per stripe every 200 ms, through random loss in both directions.
    fn run_flow(
        implementations: [Implementation; 2],
        (round_trip_ms, loss): (u64, f64),
        stripe_count: u64,
        message_bytes: usize,
    ) -> FlowResult {
        let mut ends = implementations.map(Association::new);
        let mut paths = [VecDeque::new(), VecDeque::new()];
        let mut rng = fastrand::Rng::with_seed(1);
        let (mut sent_count, mut delivered_count, mut wire_bytes) = (0, 0, [0; 2]);
        for millis in 0..FLOW_MILLIS {
            let now = Instant::ZERO + Duration::from_millis(millis);
            if millis % CONNECTION_MILLIS == 0 {
                ends = implementations.map(Association::new);
                paths.iter_mut().for_each(VecDeque::clear);
            }
            if millis * stripe_count % 200 < stripe_count {
                (0..7).for_each(|_| ends[0].push_message(Vec::new(), message_bytes));
                sent_count += 7;
            }
            for (index, end) in ends.iter_mut().enumerate() {
                loop {
                    while let Some((frame, _)) = end.poll_frame(now) {
                        wire_bytes[index] += frame.get_wire_bytes();
                        if rng.f64() >= loss {
                            paths[1 - index].push_back((millis + round_trip_ms / 2, frame));
                        }
                    }
                    let arrival = paths[index].pop_front_if(|(due, _)| *due <= millis);
                    let Some((_, frame)) = arrival else { break };
                    delivered_count += u32::from(end.handle_frame(now, frame));
                }
            }
        }
        let [forward_kbps, backward_kbps] =
            wire_bytes.map(|bytes| bytes * 8 / FLOW_MILLIS as usize);
        let delivered_share = f64::from(delivered_count) / f64::from(sent_count);
        FlowResult { delivered_share, forward_kbps, backward_kbps }
    }

    /// The expected shares are measured on Chromium; see `journal/browser-model.md`.
    fn assert_delivered_shares(tolerance: f64) {
        for (path, stripe_count, expected) in [
            ((40, 0.0), 15, 1.0),
            ((40, 0.01), 15, 0.56),
            ((40, 0.02), 15, 0.42),
            ((100, 0.02), 15, 0.22),
            ((40, 0.02), 4, 0.98),
            ((100, 0.02), 1, 0.98),
        ] {
            let share = run_flow([Chromium; 2], path, stripe_count, 1100).delivered_share;
            assert!(
                (share / expected - 1.0).abs() < tolerance,
                "{path:?}: the delivered share is {share}, not {expected}"
            );
        }
    }

    #[test]
    fn delivered_share_matches_the_real_implementations() {
        assert_delivered_shares(0.25);
    }

    /// Known issue: the model of Chromium delivers too little on a long, lossy path.
    #[test]
    #[should_panic(expected = "(100, 0.02): the delivered share is")]
    fn delivered_share_is_within_a_fifth_of_the_real_implementations() {
        assert_delivered_shares(0.2);
    }

    /// The expected shares are measured between Chromium and a native end.
    #[test]
    fn native_end_loses_only_what_the_path_does_in_either_direction() {
        for implementations in [[Native, Chromium], [Chromium, Native]] {
            for (path, expected) in [((40, 0.01), 0.99), ((100, 0.02), 0.98)] {
                let share = run_flow(implementations, path, 15, 1100).delivered_share;
                assert!((share - expected).abs() < 0.01, "{implementations:?}, {path:?}: {share}");
            }
        }
    }

    #[test]
    fn acknowledgements_of_the_top_layer_take_the_measured_rates() {
        for (implementations, expected_kbps) in
            [([Native, Chromium], 175), ([Chromium, Native], 48)]
        {
            let kbps = run_flow(implementations, (40, 0.0), 15, 1100).backward_kbps;
            assert!(kbps.abs_diff(expected_kbps) <= 5, "{implementations:?}: {kbps} kbit/s");
        }
    }

    #[test]
    fn fragmented_message_has_two_headers_and_is_lost_with_either_packet() {
        let [whole, fragmented] =
            [1160, 1232].map(|bytes| run_flow([Chromium; 2], (10, 0.02), 1, bytes));
        assert!((whole.delivered_share - 0.98).abs() < 0.006, "{}", whole.delivered_share);
        assert!(
            (fragmented.delivered_share - 0.96).abs() < 0.006,
            "{}",
            fragmented.delivered_share
        );
        // The further 72 bytes take 20 kbit/s, and the second headers 22.
        assert!((fragmented.forward_kbps - whole.forward_kbps).abs_diff(42) <= 2);
    }
}
