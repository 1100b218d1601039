//! One direction of an access link: a drop-tail queue, a token bucket, delay, jitter and loss.

mod bulk_flow;
mod cross_traffic;
mod cubic;
mod impairment;
mod settings;
mod token_bucket;

use std::collections::VecDeque;

use cross_traffic::CrossTraffic;
pub use cubic::CubicWindow;
use impairment::Impairments;
pub use settings::{LinkMode, LinkSettings, UNLIMITED_RATE};
use token_bucket::TokenBucket;
use tollbridge_proto::{Bitrate, Duration, Instant};

use crate::trace::TraceCursor;

/// The queue holds this many packets whatever their size.
const MIN_QUEUE_PACKETS: usize = 4;

/// Totals of one link direction, without its cross traffic.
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
/// [`push_packet`](Self::push_packet) and [`set_capacity`](Self::set_capacity), not on when it is
/// polled.
#[derive(Debug)]
pub struct Link<T> {
    /// The first `departed_count` entries have left the queue, and are ordered by their exit times.
    entries: VecDeque<Entry<T>>,
    departed_count: usize,
    queued_bytes: u64,
    queue_limit_bytes: u64,
    bucket: TokenBucket,
    /// When the first queued packet has its tokens at the current rate.
    next_departure: Instant,
    /// The latest exit time of a packet that is not held for reordering.
    last_exit: Instant,
    impairments: Impairments,
    counters: LinkCounters,
    cross_traffic: Option<Box<CrossTraffic>>,
    settings: LinkSettings,
}

#[derive(Debug)]
struct Entry<T> {
    /// `None` if the packet is lost or is cross traffic. It uses capacity all the same.
    packet: Option<T>,
    wire_bytes: u16,
    hold_micros: u16,
    /// `CROSS_TRAFFIC` marks a packet of the bulk flow.
    jitter_micros: u32,
    exit_time: Instant,
}

/// No jitter is this large. A field of its own would make every entry a third larger.
const CROSS_TRAFFIC: u32 = u32::MAX;

impl<T> Link<T> {
    /// Creates an idle link with a full token bucket. `seed` determines loss, jitter and reordering.
    pub fn new(settings: LinkSettings, rate: Bitrate, seed: u64) -> Self {
        let mut link = Self {
            entries: VecDeque::new(),
            departed_count: 0,
            queued_bytes: 0,
            queue_limit_bytes: 0,
            bucket: TokenBucket::new(settings.burst_bytes),
            next_departure: Instant::NEVER,
            last_exit: Instant::ZERO,
            impairments: Impairments::new(&settings, seed),
            counters: LinkCounters::default(),
            cross_traffic: None,
            settings,
        };
        link.set_rate(Instant::ZERO, rate);
        link
    }

    /// Gives a new link the trace that a [`LinkMode`] can make it follow.
    pub fn with_trace(mut self, trace: Option<TraceCursor>) -> Self {
        self.bucket.set_trace(trace);
        self
    }

    /// Changes the capacity at `now` to a constant `rate` without cross traffic.
    pub fn set_rate(&mut self, now: Instant, rate: Bitrate) {
        self.set_capacity(now, rate, LinkMode::default());
    }

    /// Changes the capacity at `now`, also for the packets that are queued or partly sent. If `mode`
    /// follows the trace, `rate` only limits the queue.
    pub fn set_capacity(&mut self, now: Instant, rate: Bitrate, mode: LinkMode) {
        self.serve_queue(now);
        self.bucket.add_tokens(now, self.count_queued() == 0);
        self.bucket.set_rate(rate, mode.get_trace_factor());
        self.queue_limit_bytes = self.settings.get_queue_limit_bytes(rate);
        // The limit applies to the packets that already wait, too.
        while self.queued_bytes > self.queue_limit_bytes
            && self.count_queued() > MIN_QUEUE_PACKETS
            && let Some(entry) = self.entries.pop_back()
        {
            self.queued_bytes -= u64::from(entry.wire_bytes);
            match &mut self.cross_traffic {
                Some(cross) if entry.jitter_micros == CROSS_TRAFFIC => cross.drop_newest(now),
                _ => self.counters.overflow_packet_count += 1,
            }
        }
        self.update_next_departure();
        self.set_cross_traffic(now, mode.has_cross_traffic());
    }

    /// Offers an IP packet of `wire_bytes`, at most 65,535, at `now`. Returns `false` if the queue
    /// is full.
    pub fn push_packet(&mut self, now: Instant, wire_bytes: usize, packet: T) -> bool {
        self.serve_queue(now);
        self.counters.offered_packet_count += 1;
        self.counters.offered_bytes += wire_bytes as u64;
        let wire_bytes = u16::try_from(wire_bytes).expect("an IP packet has at most 65,535 bytes");
        if !self.has_room(wire_bytes) {
            self.counters.overflow_packet_count += 1;
            return false;
        }
        let fate = self.impairments.draw_fate();
        let packet = (!fate.is_lost).then_some(packet);
        self.push_entry(now, packet, wire_bytes, (fate.hold_micros, fate.jitter_micros));
        true
    }

    /// Returns the next packet that has passed the whole link by `now`, with the time when it did.
    pub fn poll_packet(&mut self, now: Instant) -> Option<(Instant, T)> {
        self.pop_departed(now, now)
    }

    /// Returns when [`poll_packet`](Self::poll_packet) is next due, or [`Instant::NEVER`].
    #[inline]
    pub fn get_next_exit(&self) -> Instant {
        match self.entries.front() {
            None => Instant::NEVER,
            Some(entry) if self.departed_count == 0 => match entry.jitter_micros {
                CROSS_TRAFFIC => self.get_next_departure(),
                jitter_micros => self.compute_exit_time(jitter_micros),
            },
            Some(entry) if entry.hold_micros == 0 => entry.exit_time,
            Some(entry) => entry.exit_time.min(self.get_next_departure()),
        }
    }

    /// Returns the next packet that has left the queue by `now`, with the possibly later time when
    /// its delay ends. This suits a caller that adds more delay, and so needs only one timer.
    pub fn poll_departed(&mut self, now: Instant) -> Option<(Instant, T)> {
        self.pop_departed(now, Instant::NEVER)
    }

    /// Returns when [`poll_departed`](Self::poll_departed) is next due, after it returned `None`.
    #[inline]
    pub fn get_next_departure(&self) -> Instant {
        match &self.cross_traffic {
            Some(cross) if cross.count_queued() == self.count_queued() => Instant::NEVER,
            _ => self.next_departure,
        }
    }

    /// Returns the time that a packet offered at `now` would wait behind others.
    pub fn get_queue_delay(&mut self, now: Instant) -> Duration {
        self.serve_queue(now);
        self.bucket.get_ready_time(self.queued_bytes) - now
    }

    /// Returns whether the queue can hold `packet_count` more packets, of `total_bytes` together.
    pub fn has_room_for(&self, packet_count: usize, total_bytes: u64) -> bool {
        self.count_queued() + packet_count <= MIN_QUEUE_PACKETS
            || self.queued_bytes + total_bytes <= self.queue_limit_bytes
    }

    /// Returns the packets that are queued or delayed, in order.
    pub fn iter_packets(&self) -> impl Iterator<Item = &T> {
        self.entries.iter().filter_map(|entry| entry.packet.as_ref())
    }

    /// Returns the totals since the link was created.
    pub fn get_counters(&self) -> LinkCounters {
        self.counters
    }

    fn count_queued(&self) -> usize {
        self.entries.len() - self.departed_count
    }

    fn has_room(&self, wire_bytes: u16) -> bool {
        self.has_room_for(1, wire_bytes.into())
    }

    #[inline]
    fn push_entry(
        &mut self,
        now: Instant,
        packet: Option<T>,
        wire_bytes: u16,
        (hold_micros, jitter_micros): (u16, u32),
    ) {
        if self.entries.is_empty() {
            // Rewinds the ring buffer, so that a short queue reuses the same cache lines.
            self.entries.clear();
        }
        let exit_time = Instant::NEVER;
        self.entries.push_back(Entry { packet, wire_bytes, hold_micros, jitter_micros, exit_time });
        self.queued_bytes += u64::from(wire_bytes);
        if self.count_queued() == 1 {
            self.bucket.add_tokens(now, true);
            self.update_next_departure();
        }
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
    #[inline]
    fn serve_queue(&mut self, now: Instant) {
        if self.cross_traffic.is_some() {
            return self.serve_shared_queue(now);
        }
        while self.next_departure <= now && self.count_queued() > 0 {
            self.depart_packet();
        }
    }

    fn depart_packet(&mut self) {
        let mut index = self.departed_count;
        let Entry { wire_bytes, hold_micros, jitter_micros, .. } = self.entries[index];
        self.last_exit = self.compute_exit_time(jitter_micros);
        let exit_time = self.last_exit + Duration::from_micros(hold_micros.into());
        self.entries[index].exit_time = exit_time;
        while self.settings.reorder > 0.0
            && index > 0
            && self.entries[index - 1].exit_time > exit_time
        {
            self.entries.swap(index - 1, index);
            index -= 1;
        }
        self.departed_count += 1;
        self.finish_departure(wire_bytes);
    }

    #[inline]
    fn finish_departure(&mut self, wire_bytes: u16) {
        self.bucket.add_tokens(self.next_departure, false);
        self.bucket.take_tokens(wire_bytes.into());
        self.queued_bytes -= u64::from(wire_bytes);
        self.update_next_departure();
    }

    fn compute_exit_time(&self, jitter_micros: u32) -> Instant {
        let jitter = Duration::from_micros(jitter_micros.into());
        (self.next_departure + self.settings.delay + jitter).max(self.last_exit)
    }

    #[inline]
    fn update_next_departure(&mut self) {
        self.next_departure = (self.entries.get(self.departed_count))
            .map_or(Instant::NEVER, |entry| self.bucket.get_ready_time(entry.wire_bytes.into()));
    }
}
