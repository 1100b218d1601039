//! One peer from its start to its exit: its clock, its timer, its socket buffer and its records.

use std::net::SocketAddr;

use smallvec::SmallVec;
use tollbridge_netem::records::{
    LayerDigest, PeerRole, PlayerRecorder, RunRecords, StatusSampler, TimelineRow, TrafficRow,
};
use tollbridge_proto::stream::join_layer;
use tollbridge_proto::{Duration, Event, Instant, LAYER_COUNT, Status, Transmit};

use super::clock::Clock;
use super::packet::Packet;
use crate::SimulatedPeer;
use crate::broadcast::{PeerSetup, compute_digest};
use crate::cpu::EventLoop;

/// The socket buffer of a paused process holds this many bytes of IP packets.
const SOCKET_BUFFER_BYTES: usize = 256 * 1024;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A peer that leaves its deadline in the past this often in a row would spin on a real socket.
const MAX_EXPIRED_DEADLINES: u32 = 1000;

#[repr(C)]
pub struct Process<P> {
    pub clock: Clock,
    /// The true time of the peer's next timeout.
    pub timeout: Instant,
    pub next_sample: Instant,
    pub sent_bytes: u64,
    pub is_draining: bool,
    expired_deadline_count: u32,
    /// `Some` while the process is paused.
    pub socket_buffer: Option<SocketBuffer>,
    /// `Some` for an origin whose work takes time. It has a socket buffer of its own.
    event_loop: Option<Box<EventLoop>>,
    /// `None` for the publisher, which is in no record.
    observer: Option<Box<Observer>>,
    pub peer: P,
}

#[derive(Default)]
pub struct SocketBuffer {
    pub packets: Vec<Packet>,
    byte_count: usize,
}

struct Observer {
    peer_number: u32,
    sampler: StatusSampler,
    /// `None` for an origin.
    player: Option<PlayerRecorder>,
}

impl<P: SimulatedPeer> Process<P> {
    pub fn new(
        now: Instant,
        setup: PeerSetup,
        row: Option<&TimelineRow>,
        records: &RunRecords,
    ) -> Self {
        let clock = Clock::draw_from_seed(setup.clock_seed, row.is_some());
        let observer = row.map(|row| Observer {
            peer_number: row.peer,
            sampler: StatusSampler::new(row),
            player: (row.role == PeerRole::Viewer)
                .then(|| PlayerRecorder::new(&records.run, row.peer)),
        });
        Self {
            clock,
            timeout: Instant::NEVER,
            next_sample: get_next_sample_time(now),
            sent_bytes: 0,
            is_draining: false,
            expired_deadline_count: 0,
            socket_buffer: None,
            event_loop: (setup.cpu.filter(|_| P::HAS_CPU_COSTS))
                .map(|cpu| Box::new(EventLoop::new(now, cpu, clock))),
            observer: observer.map(Box::new),
            peer: P::new(setup.config, setup.seed, clock.convert_to_local(now)),
        }
    }

    /// Passes `packet` to the peer, or to the socket buffer while the process is paused.
    #[inline]
    pub fn receive_packet(&mut self, now: Instant, packet: &mut Packet) {
        let source = SocketAddr::V4(packet.header.source);
        if let Some(event_loop) = &mut self.event_loop {
            return event_loop.push_datagram(now, source, packet.get_bytes());
        }
        match &mut self.socket_buffer {
            None => {
                let local_time = self.clock.convert_to_local(now);
                self.peer.handle_datagram(local_time, source, packet.get_bytes());
            }
            Some(buffer) if buffer.byte_count + packet.header.wire_bytes <= SOCKET_BUFFER_BYTES => {
                buffer.byte_count += packet.header.wire_bytes;
                buffer.packets.push(packet.clone());
            }
            Some(_) => {}
        }
    }

    /// Runs the peer's timers, unless its event loop decides when to.
    #[inline]
    pub fn handle_timeout(&mut self, now: Instant) {
        if self.event_loop.is_none() {
            self.peer.handle_timeout(self.clock.convert_to_local(now));
        }
    }

    /// Appends the next datagram to `buffer`.
    #[inline]
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let transmit = match &mut self.event_loop {
            Some(event_loop) => event_loop.poll_transmit(now, &mut self.peer, buffer),
            None => self.peer.poll_transmit(self.clock.convert_to_local(now), buffer),
        };
        transmit.inspect(|transmit| self.sent_bytes += transmit.wire_bytes as u64)
    }

    pub fn start_drain(&mut self, now: Instant) {
        self.is_draining = true;
        if let Some(event_loop) = &mut self.event_loop {
            event_loop.advance_peer_time(now);
        }
        self.peer.start_drain(self.clock.convert_to_local(now));
    }

    /// Records the player's events and arms the timer, after the peer has handled input.
    #[inline]
    pub fn finish_input(&mut self, now: Instant) {
        while let Some(event) = self.peer.poll_event() {
            self.record_event(now, event);
        }
        self.timeout = self.clock.convert_to_true(self.peer.poll_timeout()).max(now);
        if let Some(event_loop) = &mut self.event_loop {
            self.timeout = event_loop.arm_timer(now, self.timeout);
        }
        self.expired_deadline_count =
            if self.timeout == now { self.expired_deadline_count + 1 } else { 0 };
        assert!(
            self.expired_deadline_count < MAX_EXPIRED_DEADLINES,
            "poll_timeout of peer {:?} stays in the past at {now:?}",
            self.observer.as_ref().map(|observer| observer.peer_number),
        );
    }

    pub fn get_status(&self, now: Instant) -> Status {
        self.peer.get_status(self.clock.convert_to_local(now))
    }

    pub fn record_change(&mut self, row: &TimelineRow) {
        if let Some(observer) = &mut self.observer {
            observer.sampler.handle_change(row);
        }
    }

    pub fn record_status(&mut self, now: Instant, records: &mut RunRecords) {
        self.next_sample = get_next_sample_time(now);
        if let Some((event_loop, observer)) = self.event_loop.as_mut().zip(self.observer.as_ref()) {
            records.origin_loads.extend(event_loop.take_load(now, observer.peer_number));
        }
        if self.socket_buffer.is_none()
            && let Some(observer) = &mut self.observer
        {
            let status = self.peer.get_status(self.clock.convert_to_local(now));
            observer.sampler.record_status(&mut records.status, get_seconds(now), &status, None);
        }
    }

    /// Ends the process at `now`, and adds its rows to `records`.
    pub fn record_exit(&mut self, now: Instant, records: &mut RunRecords) {
        self.record_status(now, records);
        let Some(observer) = self.observer.take() else { return };
        records.counters.push(observer.sampler.get_counters());
        records
            .traffic
            .push(TrafficRow { peer: observer.peer_number, sent_bytes: self.sent_bytes });
        if let Some(player) = observer.player {
            records.add_player(player.finish(get_seconds(now)));
        }
    }

    fn record_event(&mut self, now: Instant, event: Event) {
        let Some(player) = self.observer.as_mut().and_then(|observer| observer.player.as_mut())
        else {
            return;
        };
        match event {
            Event::Played(played) => {
                let digests: SmallVec<[LayerDigest; LAYER_COUNT]> = (0..played.layer_count)
                    .map(|layer| compute_digest(&join_layer(&played.segments, layer)))
                    .collect();
                let received_s = get_seconds(self.clock.convert_to_true(played.base_received_at));
                player.record_played(get_seconds(now), played.chunk, &digests, received_s);
            }
            Event::Skipped { chunk, .. } => player.record_skip(chunk),
            Event::Ended => {}
        }
    }
}

fn get_seconds(time: Instant) -> f64 {
    (time - Instant::ZERO).as_secs_f64()
}

fn get_next_sample_time(now: Instant) -> Instant {
    Instant::from_micros((now.as_micros() + 1).next_multiple_of(SAMPLE_INTERVAL.as_micros()))
}
