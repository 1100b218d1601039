//! The thread of one shard, and the entries of its queues.
//!
//! It never waits for the event loop. While that is behind, the shard drops the datagrams for it,
//! and still answers checks and acknowledges.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use tollbridge_proto::inbox::{MAX_TURN_DELAY, UNKNOWN_DIVISOR};
use tollbridge_proto::{Bitrate, Duration, Instant, Locator};

use super::router::RoutedPacket;
use super::shard::{Command, Event, Shard};
use crate::notifier::Notifier;
use crate::packet_queue::{QueueReader, QueueWriter};
use crate::socket::ReplySender;
use crate::transport::webrtc::connection_set::ConnectionChange;
use crate::{DatagramBatch, read_clock};

/// The parts of an iteration. Sending thus has two thirds of a saturated thread, as on the event loop.
const SEND_SLICE: Duration = Duration::from_micros(1_000);
const RECEIVE_SLICE: Duration = Duration::from_micros(500);
/// A timer runs no sooner than this after the start of the last iteration.
const TIMER_TICK: Duration = Duration::from_millis(2);

/// From the event loop. A datagram is never sent on a connection that a later command opens.
pub(super) enum Input {
    Datagram(Locator),
    Command(Locator, Box<Command>),
    MaxUpload(Option<Bitrate>),
}

/// To the event loop.
pub(super) enum Output {
    Datagram { arrival: Instant, source: Locator },
    Event(Box<Event>),
}

/// The destination and the datagram size of a batch.
pub(super) type BatchHeader = (SocketAddr, usize);

/// Where a shard's packets go.
pub(super) enum PacketOutput {
    Socket(Box<ReplySender>),
    /// To the event loop, for a socket that only it can use.
    Queue(QueueWriter<BatchHeader>),
}

/// What the event loop reads of a shard's load.
#[derive(Default)]
pub(super) struct ShardCounters {
    pub busy_us: AtomicU64,
    pub send_us: AtomicU64,
    /// The packets that have found the shard's queue full.
    pub dropped_count: AtomicU64,
    pub is_behind: AtomicBool,
}

pub(super) struct ShardThread {
    pub shard: Shard,
    pub packets: QueueReader<RoutedPacket>,
    /// Those of no connection. A rush of them must not displace the viewers that play.
    pub unknown_packets: QueueReader<RoutedPacket>,
    pub turn_count: usize,
    pub packet_output: PacketOutput,
    pub outputs: QueueWriter<Output>,
    /// The latest change of each connection, while `outputs` is full.
    pub changes: BTreeMap<Locator, ConnectionChange>,
    /// Tells the event loop of `outputs`.
    pub notifier: Arc<Notifier>,
    pub counters: Arc<ShardCounters>,
    pub max_upload: Option<Bitrate>,
}

impl ShardThread {
    /// Returns when the next iteration is due.
    pub fn run_iteration(&mut self, inputs: &mut QueueReader<Input>) -> Instant {
        let started_at = read_clock();
        let sent_at = self.handle_inputs(started_at, inputs);
        self.report_changes();
        let now = self.handle_packets(sent_at);
        let send = &mut |batch: DatagramBatch<'_>| self.packet_output.send_batch(now, batch);
        for event in self.shard.update_connections(send, now, self.max_upload) {
            match event {
                Event::Change(change) => _ = self.changes.insert(change.locator, change),
                Event::FirstCheck(..) if self.outputs.is_half_full() => {}
                _ => self.outputs.offer_entry(Output::Event(event.into()), &[]),
            }
        }
        self.report_changes();
        if let PacketOutput::Queue(batches) = &mut self.packet_output {
            batches.flush();
        }
        if self.outputs.flush() {
            self.notifier.set_ready();
        }

        let next_arrival = self.packets.peek_header().map(|(arrival, _)| arrival.time);
        let is_behind = next_arrival.is_some_and(|time| now - time > MAX_TURN_DELAY);
        let counters = &self.counters;
        counters.is_behind.store(is_behind, Ordering::Relaxed);
        let dropped_count =
            self.packets.get_dropped_count() + self.unknown_packets.get_dropped_count();
        counters.dropped_count.store(dropped_count, Ordering::Relaxed);
        counters.send_us.fetch_add((sent_at - started_at).as_micros(), Ordering::Relaxed);
        counters.busy_us.fetch_add((read_clock() - started_at).as_micros(), Ordering::Relaxed);
        match next_arrival {
            Some(_) => Instant::ZERO,
            None if !self.unknown_packets.is_empty() => Instant::ZERO,
            None if !self.changes.is_empty() => started_at + TIMER_TICK,
            None => self.shard.connections.poll_timeout().max(started_at + TIMER_TICK),
        }
    }

    fn report_changes(&mut self) {
        while !self.outputs.is_full()
            && let Some((_, change)) = self.changes.pop_first()
        {
            self.outputs.push_entry(Output::Event(Event::Change(change).into()), &[]);
        }
    }

    /// Returns the time of its end.
    fn handle_inputs(&mut self, now: Instant, inputs: &mut QueueReader<Input>) -> Instant {
        let send = &mut |batch: DatagramBatch<'_>| self.packet_output.send_batch(now, batch);
        while read_clock() - now < SEND_SLICE
            && let Some((input, bytes)) = inputs.pop_entry()
        {
            match input {
                Input::Datagram(locator) => self.shard.send_datagram(send, now, locator, bytes),
                Input::Command(locator, own) => self.shard.handle_command(now, locator, *own),
                Input::MaxUpload(max_upload) => self.max_upload = max_upload,
            }
        }
        self.shard.connections.outlet.flush_payloads(send);
        read_clock()
    }

    /// Returns the time of its end.
    fn handle_packets(&mut self, started_at: Instant) -> Instant {
        let mut now = started_at;
        while now - started_at < RECEIVE_SLICE {
            self.turn_count += 1;
            let mut queues = [&mut self.packets, &mut self.unknown_packets];
            queues.rotate_left(usize::from(self.turn_count.is_multiple_of(UNKNOWN_DIVISOR)));
            let entry = queues.into_iter().find_map(QueueReader::pop_entry);
            let Some(((arrival, locator), packet)) = entry else { break };
            if let PacketOutput::Socket(sender) = &mut self.packet_output {
                sender.record_arrival(arrival);
            }
            let deliver = &mut |arrival, source, datagram: &mut [u8]| {
                self.outputs.offer_entry(Output::Datagram { arrival, source }, datagram);
            };
            self.shard.handle_packet(arrival.time, arrival.source, locator, packet, deliver);
            now = read_clock();
        }
        now
    }
}

impl PacketOutput {
    fn send_batch(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        match self {
            Self::Socket(sender) => sender.send_batch(now, batch),
            Self::Queue(batches) => {
                batches.offer_entry((batch.destination, batch.datagram_bytes), batch.contents);
            }
        }
    }
}
