//! One direction of an access link: a drop-tail queue, a token bucket, delay, jitter and loss.

use std::collections::VecDeque;

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tollbridge_proto::{Bitrate, Duration, Instant};

/// The rate of a link that limits nothing: 1 Tbit/s.
pub const UNLIMITED_RATE: Bitrate = Bitrate::from_kbps(1_000_000_000);
/// The queue holds at most this much at the current rate.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(1500);
/// The queue holds this many packets whatever their size.
const MIN_QUEUE_PACKETS: usize = 4;
/// Tokens are in bit/s times microseconds, so that the rate is exact in integer arithmetic.
const TOKENS_PER_BYTE: u64 = 8_000_000;

/// The fixed properties of one direction of an access link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LinkSettings {
    /// The rate that sizes the queue.
    pub nominal_rate: Bitrate,
    /// Size of the queue at the nominal rate.
    pub queue_time: Duration,
    /// Depth of the token bucket; 0 serializes every packet.
    pub burst_bytes: u32,
    /// Fixed delay after the queue.
    pub delay: Duration,
    /// The largest extra delay after the queue. Order is preserved.
    pub jitter: Duration,
    /// Probability that a packet is lost after the queue.
    pub loss: f64,
}

/// Totals of one link direction.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkCounters {
    /// Packets offered to the link, dropped or not.
    pub offered_packet_count: u64,
    /// Their bytes.
    pub offered_bytes: u64,
    /// Packets dropped at a full queue.
    pub overflow_packet_count: u64,
}

/// One direction of an access link, which carries packets of any type `T`.
///
/// The times passed to one link must not decrease. Departure times depend only on the times of
/// [`push_packet`](Self::push_packet) and [`set_rate`](Self::set_rate), not on when it is polled.
#[derive(Debug)]
pub struct Link<T> {
    /// The first `departed_count` entries have left the queue and are in the delay stage.
    entries: VecDeque<Entry<T>>,
    departed_count: usize,
    queued_bytes: u64,
    queue_limit_bytes: u64,
    rate: Bitrate,
    tokens: u64,
    token_time: Instant,
    /// When the first queued packet has its tokens at the current rate.
    next_departure: Instant,
    last_exit: Instant,
    rng: Rng,
    counters: LinkCounters,
    settings: LinkSettings,
}

#[derive(Debug)]
struct Entry<T> {
    /// `None` if the packet is lost. It uses capacity all the same.
    packet: Option<T>,
    wire_bytes: u32,
    jitter_micros: u32,
    exit_time: Instant,
}

impl<T> Link<T> {
    /// Creates an idle link with a full token bucket. `seed` determines loss and jitter.
    pub fn new(settings: LinkSettings, rate: Bitrate, seed: u64) -> Self {
        let mut link = Self {
            entries: VecDeque::new(),
            departed_count: 0,
            queued_bytes: 0,
            queue_limit_bytes: 0,
            rate,
            tokens: u64::from(settings.burst_bytes) * TOKENS_PER_BYTE,
            token_time: Instant::ZERO,
            next_departure: Instant::NEVER,
            last_exit: Instant::ZERO,
            rng: Rng::with_seed(seed),
            counters: LinkCounters::default(),
            settings,
        };
        link.set_rate(Instant::ZERO, rate);
        link
    }

    /// Changes the capacity at `now`, also for the packets that are queued or partly sent.
    pub fn set_rate(&mut self, now: Instant, rate: Bitrate) {
        self.serve_queue(now);
        self.add_tokens(now);
        self.rate = rate.max(Bitrate::from_bps(1));
        let nominal_bytes = self.settings.nominal_rate.get_transfer_bytes(self.settings.queue_time);
        self.queue_limit_bytes = nominal_bytes.min(rate.get_transfer_bytes(MAX_QUEUE_TIME));
        // The limit applies to the packets that already wait, too.
        while self.queued_bytes > self.queue_limit_bytes
            && self.entries.len() - self.departed_count > MIN_QUEUE_PACKETS
            && let Some(entry) = self.entries.pop_back()
        {
            self.queued_bytes -= u64::from(entry.wire_bytes);
            self.counters.overflow_packet_count += 1;
        }
        self.update_next_departure();
    }

    /// Offers an IP packet of `wire_bytes` at `now`. Returns `false` if the queue is full.
    pub fn push_packet(&mut self, now: Instant, wire_bytes: usize, packet: T) -> bool {
        self.serve_queue(now);
        self.counters.offered_packet_count += 1;
        self.counters.offered_bytes += wire_bytes as u64;
        let queued_count = self.entries.len() - self.departed_count;
        let queued_bytes = self.queued_bytes + wire_bytes as u64;
        if queued_count >= MIN_QUEUE_PACKETS && queued_bytes > self.queue_limit_bytes {
            self.counters.overflow_packet_count += 1;
            return false;
        }
        if queued_count == 0 {
            self.add_tokens(now);
        }
        if self.entries.is_empty() {
            // Rewinds the ring buffer, so that a short queue reuses the same cache lines.
            self.entries.clear();
        }
        let random_bits = self.rng.u64(..);
        let is_lost = f64::from(random_bits as u32) < self.settings.loss * (1u64 << 32) as f64;
        let jitter_micros = ((random_bits >> 32) * self.settings.jitter.as_micros()) >> 32;
        self.queued_bytes = queued_bytes;
        self.entries.push_back(Entry {
            packet: (!is_lost).then_some(packet),
            wire_bytes: wire_bytes as u32,
            jitter_micros: jitter_micros as u32,
            exit_time: Instant::NEVER,
        });
        if queued_count == 0 {
            self.update_next_departure();
        }
        true
    }

    /// Returns the next packet that has passed the whole link by `now`, with the time when it did.
    pub fn poll_packet(&mut self, now: Instant) -> Option<(Instant, T)> {
        self.pop_departed(now, now)
    }

    /// Returns when [`poll_packet`](Self::poll_packet) is next due, or [`Instant::NEVER`].
    pub fn get_next_exit(&self) -> Instant {
        match self.entries.front() {
            None => Instant::NEVER,
            Some(entry) if self.departed_count > 0 => entry.exit_time,
            Some(entry) => self.compute_exit_time(entry.jitter_micros),
        }
    }

    /// Returns the next packet that has left the queue by `now`, with the possibly later time when
    /// its delay ends. This suits a caller that adds more delay, and so needs only one timer.
    pub fn poll_departed(&mut self, now: Instant) -> Option<(Instant, T)> {
        self.pop_departed(now, Instant::NEVER)
    }

    /// Returns when [`poll_departed`](Self::poll_departed) is next due, after it returned `None`.
    pub fn get_next_departure(&self) -> Instant {
        self.next_departure
    }

    /// Returns the time that a packet offered at `now` would wait behind others.
    pub fn get_queue_delay(&mut self, now: Instant) -> Duration {
        self.serve_queue(now);
        self.add_tokens(now);
        self.rate.get_transfer_time(self.queued_bytes.saturating_sub(self.tokens / TOKENS_PER_BYTE))
    }

    /// Returns the packets that are queued or delayed, in order.
    pub fn iter_packets(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().filter_map(|entry| entry.packet.as_ref())
    }

    /// Returns the totals since the link was created.
    pub fn get_counters(&self) -> LinkCounters {
        self.counters
    }

    fn pop_departed(&mut self, now: Instant, latest_exit: Instant) -> Option<(Instant, T)> {
        self.serve_queue(now);
        while self.departed_count > 0 {
            let entry = self.entries.pop_front_if(|entry| entry.exit_time <= latest_exit)?;
            self.departed_count -= 1;
            if let Some(packet) = entry.packet {
                return Some((entry.exit_time, packet));
            }
        }
        None
    }

    /// Moves the packets that have their tokens by `now` to the delay stage.
    fn serve_queue(&mut self, now: Instant) {
        while self.next_departure <= now && self.departed_count < self.entries.len() {
            self.add_tokens(self.next_departure);
            let index = self.departed_count;
            self.last_exit = self.compute_exit_time(self.entries[index].jitter_micros);
            let entry = &mut self.entries[index];
            entry.exit_time = self.last_exit;
            self.tokens -= u64::from(entry.wire_bytes) * TOKENS_PER_BYTE;
            self.queued_bytes -= u64::from(entry.wire_bytes);
            self.departed_count += 1;
            self.update_next_departure();
        }
    }

    fn compute_exit_time(&self, jitter_micros: u32) -> Instant {
        let jitter = Duration::from_micros(jitter_micros.into());
        (self.next_departure + self.settings.delay + jitter).max(self.last_exit)
    }

    /// Tokens accrue without a cap while a packet waits for them, which serializes that packet.
    fn add_tokens(&mut self, now: Instant) {
        let added_tokens = self.rate.as_bps().saturating_mul((now - self.token_time).as_micros());
        self.tokens = self.tokens.saturating_add(added_tokens);
        if self.departed_count == self.entries.len() {
            self.tokens = self.tokens.min(u64::from(self.settings.burst_bytes) * TOKENS_PER_BYTE);
        }
        self.token_time = self.token_time.max(now);
    }

    fn update_next_departure(&mut self) {
        self.next_departure =
            self.entries.get(self.departed_count).map_or(Instant::NEVER, |entry| {
                let cost = u64::from(entry.wire_bytes) * TOKENS_PER_BYTE;
                let wait_micros = cost.saturating_sub(self.tokens).div_ceil(self.rate.as_bps());
                self.token_time + Duration::from_micros(wait_micros)
            });
    }
}
