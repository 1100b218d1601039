//! A viewer that reads its socket late, and does not know exactly when a datagram arrived.

use std::collections::VecDeque;

use fastrand::Rng;
use tollbridge_proto::{Duration, Instant, Locator, PacketBuffer, Transmit};

use super::Clock;
use crate::SimulatedPeer;

/// How a viewer reads its socket. By default, it gets each datagram when it arrives.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct ReadTiming {
    /// The peer runs at each urgent timeout, and otherwise no sooner than this after its last run.
    pub interval: Duration,
    /// A datagram reaches the socket, and gets its timestamp, up to this long after its arrival.
    pub timestamp_noise: Duration,
    /// Whether the peer is told the time of the read in place of a timestamp.
    pub lacks_timestamps: bool,
}

/// Runs one viewer's state machine with a [`ReadTiming`]. Its arguments are true times.
pub struct LateReader {
    timing: ReadTiming,
    clock: Clock,
    rng: Rng,
    /// Each datagram, with its timestamp. The timestamps do not decrease.
    socket: VecDeque<(Instant, Locator, Vec<u8>)>,
    /// The latest time passed to the peer.
    peer_time: Instant,
    peer_timeout: Instant,
    urgent_timeout: Instant,
    /// `None` before the first read.
    read_at: Option<Instant>,
}

impl LateReader {
    pub fn new(now: Instant, timing: ReadTiming, clock: Clock, seed: u64) -> Self {
        Self {
            timing,
            clock,
            rng: Rng::with_seed(seed),
            socket: VecDeque::new(),
            peer_time: now,
            peer_timeout: Instant::NEVER,
            urgent_timeout: Instant::NEVER,
            read_at: None,
        }
    }

    pub fn push_datagram(&mut self, now: Instant, source: Locator, datagram: &[u8]) {
        let noise = Duration::from_micros(self.rng.u64(..=self.timing.timestamp_noise.as_micros()));
        let timestamp = (now + noise).max(self.socket.back().map_or(now, |(time, ..)| *time));
        self.socket.push_back((timestamp, source, datagram.to_vec()));
    }

    /// Returns the time to pass to the peer at `now`, at which the reader also wakes.
    pub fn advance_peer_time(&mut self, now: Instant) -> Instant {
        self.peer_time = now;
        self.clock.convert_to_local(now)
    }

    /// Runs `peer` if it is due at `now`, and appends its next datagram to `buffer`.
    pub fn poll_transmit(
        &mut self,
        now: Instant,
        peer: &mut impl SimulatedPeer,
        buffer: &mut impl PacketBuffer,
    ) -> Option<Transmit> {
        if self.peer_time < now && self.get_wake_time() > now {
            return None;
        }
        self.read_at = Some(now);
        while let Some((timestamp, source, mut datagram)) =
            self.socket.pop_front_if(|(timestamp, ..)| *timestamp <= now)
        {
            let time = if self.timing.lacks_timestamps { now } else { timestamp };
            let local_time = self.advance_peer_time(time.max(self.peer_time));
            peer.handle_datagram(local_time, source, &mut datagram);
        }
        let local_time = self.advance_peer_time(now);
        if self.peer_timeout <= now {
            (self.peer_timeout, self.urgent_timeout) = (Instant::NEVER, Instant::NEVER);
            peer.handle_timeout(local_time);
        }
        peer.poll_transmit(local_time, buffer)
    }

    /// Takes the peer's next timeouts, and returns when the reader must run next.
    pub fn arm_timer(&mut self, peer_timeout: Instant, urgent_timeout: Instant) -> Instant {
        (self.peer_timeout, self.urgent_timeout) = (peer_timeout, urgent_timeout);
        self.get_wake_time()
    }

    fn get_wake_time(&self) -> Instant {
        let next_read = self.read_at.map_or(Instant::ZERO, |time| time + self.timing.interval);
        let next_timestamp = self.socket.front().map_or(Instant::NEVER, |(time, ..)| *time);
        next_timestamp.min(self.peer_timeout).max(next_read).min(self.urgent_timeout)
    }
}
