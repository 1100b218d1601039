//! One peer from its start to its exit: its clock, its timer, its socket buffer and its records.

use smallvec::SmallVec;
use tollbridge_netem::records::{
    LayerDigest, OriginLoadRow, PeerRole, PlayerRecorder, RunRecords, StatusSampler, TimelineRow,
    TrafficRow,
};
use tollbridge_netem::{Fault, PlaintextHook, RunClock};
use tollbridge_proto::stream::join_layer;
use tollbridge_proto::transport::TransportId;
use tollbridge_proto::{
    Duration, Event, Instant, LAYER_COUNT, PacketBuffer, Status, Transmit, ViewerLimits,
};

use super::clock::Clock;
use super::packet::Packet;
use super::runtime::{Runtime, downcast_peer};
use crate::SimulatedPeer;
use crate::broadcast::{PeerSetup, compute_digest};
use crate::webrtc::{Arrival, WebRtcTransport};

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
    runtime: Runtime,
    webrtc: Option<Box<WebRtcTransport>>,
    /// `None` for the publisher, which is in no record.
    observer: Option<Box<Observer>>,
    hook: Option<PlaintextHook>,
    pub peer: P,
}

#[derive(Default)]
pub struct SocketBuffer {
    pub packets: Vec<Packet>,
    byte_count: usize,
}

impl SocketBuffer {
    fn push_packet(&mut self, packet: &Packet) {
        if self.byte_count + packet.header.wire_bytes <= SOCKET_BUFFER_BYTES {
            self.byte_count += packet.header.wire_bytes;
            self.packets.push(packet.clone());
        }
    }
}

struct Observer {
    peer_number: u32,
    run_clock: RunClock,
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
            run_clock: records.run.get_clock(),
            sampler: StatusSampler::new(row),
            player: (row.role == PeerRole::Viewer)
                .then(|| PlayerRecorder::new(&records.run, row.peer)),
        });
        let limits = setup.config.limits;
        let mut peer = P::new(setup.config, setup.seed, clock.convert_to_local(now));
        Self {
            clock,
            timeout: Instant::NEVER,
            next_sample: get_next_sample_time(now),
            sent_bytes: 0,
            is_draining: false,
            expired_deadline_count: 0,
            socket_buffer: None,
            runtime: Runtime::new(now, setup.runtime, clock, &mut peer),
            webrtc: (setup.webrtc.zip(downcast_peer(&mut peer)))
                .map(|(end, peer)| Box::new(WebRtcTransport::new(now, end, limits, peer))),
            observer: observer.map(Box::new),
            hook: None,
            peer,
        }
    }

    /// Passes `packet` to the peer, or to a socket buffer.
    #[inline]
    pub fn receive_packet(&mut self, now: Instant, packet: &mut Packet) {
        // An event loop's own socket buffer also serves during a pause, for plain UDP.
        let has_own_buffer = matches!(self.runtime, Runtime::EventLoop(_)) && self.webrtc.is_none();
        if let Some(buffer) = self.socket_buffer.as_mut().filter(|_| !has_own_buffer) {
            return buffer.push_packet(packet);
        }
        let wire_bytes = packet.header.wire_bytes;
        let (address, bytes) = (packet.header.source, packet.get_bytes());
        let arrival = self.webrtc.as_mut().map(|webrtc| webrtc.handle_packet(now, address, bytes));
        let (source, start) = match arrival {
            None | Some(Arrival::Udp) => (address.into(), 0),
            Some(Arrival::Message { source, byte_count }) => (source, bytes.len() - byte_count),
            Some(Arrival::NewConnection) => {
                if let Runtime::EventLoop(event_loop) = &mut self.runtime {
                    event_loop.charge_dtls_handshake(now);
                }
                return;
            }
            Some(Arrival::Nothing) => return,
        };
        let datagram = &mut bytes[start..];
        match &mut self.runtime {
            Runtime::Immediate => {
                let local_time = self.clock.convert_to_local(now);
                self.peer.handle_packet(local_time, source, datagram, wire_bytes);
            }
            Runtime::LateReader(reader) => reader.push_datagram(now, source, datagram),
            Runtime::EventLoop(event_loop) => event_loop.push_datagram(now, source, datagram),
        }
    }

    /// Runs the peer's timers, unless its runtime decides when to.
    #[inline]
    pub fn handle_timeout(&mut self, now: Instant) {
        if let Some(webrtc) = &mut self.webrtc {
            webrtc.handle_timeout(now);
        }
        if let Runtime::Immediate = self.runtime {
            self.peer.handle_timeout(self.clock.convert_to_local(now));
        }
    }

    /// Replaces the user's limits.
    pub fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {
        let limits = self.webrtc.as_mut().map_or(limits, |webrtc| webrtc.combine_limits(limits));
        let local_time = self.advance_peer_time(now);
        self.peer.set_limits(local_time, limits);
    }

    /// Starts or ends the peer's misbehaviour. `seed` determines its random values.
    pub fn set_fault(&mut self, fault: Option<Fault>, seed: u64) {
        self.hook = fault.map(|fault| fault.create_hook(seed));
        self.peer.set_fixed_budget(fault.and_then(Fault::get_false_budget));
    }

    /// Writes the next packet to `buffer`, which is empty.
    #[inline]
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let transmit = match self.webrtc {
            Some(_) => self.poll_transports(now, buffer),
            None => self.poll_peer(now, buffer),
        };
        transmit.inspect(|transmit| self.sent_bytes += transmit.wire_bytes as u64)
    }

    fn poll_transports(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let mut is_peer_idle = false;
        loop {
            let (webrtc, runtime, clock) = (self.webrtc.as_mut()?, &mut self.runtime, self.clock);
            let peer = downcast_peer(&mut self.peer)?;
            is_peer_idle &=
                !webrtc.update_peer(now, peer, || runtime.advance_peer_time(now, clock));
            let transmit = webrtc.poll_transmit(buffer);
            if transmit.is_some() || is_peer_idle {
                return transmit;
            }
            match self.poll_peer(now, buffer) {
                Some(transmit) if transmit.destination.get_transport() == TransportId::WEBRTC => {
                    let peer = downcast_peer(&mut self.peer)?;
                    self.webrtc.as_mut()?.update_relays(peer, transmit.destination);
                    let carrier =
                        self.webrtc.as_mut()?.send_datagram(now, transmit, buffer.clone());
                    if let (Runtime::EventLoop(event_loop), Some(carrier)) =
                        (&mut self.runtime, carrier)
                    {
                        event_loop.charge_webrtc_datagram(now, carrier);
                    }
                    buffer.clear();
                }
                Some(transmit) => return Some(transmit),
                None => is_peer_idle = true,
            }
        }
    }

    #[inline]
    fn poll_peer(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        let Some(mut hook) = self.hook.take() else { return self.poll_runtime(now, buffer) };
        let transmit = self.poll_runtime(now, &mut hook.wrap_buffer(buffer));
        self.hook = Some(hook);
        transmit
    }

    #[inline]
    fn poll_runtime(&mut self, now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        match &mut self.runtime {
            Runtime::Immediate => self.peer.poll_transmit(self.clock.convert_to_local(now), buffer),
            Runtime::EventLoop(event_loop) => {
                event_loop.poll_transmit(now, downcast_peer(&mut self.peer)?, buffer)
            }
            Runtime::LateReader(reader) => reader.poll_transmit(now, &mut self.peer, buffer),
        }
    }

    /// Returns the local time for a call of the peer at `now` that its runtime does not make.
    pub fn advance_peer_time(&mut self, now: Instant) -> Instant {
        self.runtime.advance_peer_time(now, self.clock)
    }

    /// Records the player's events and arms the timer, after the peer has handled input.
    #[inline]
    pub fn finish_input(&mut self, now: Instant) {
        while let Some(event) = self.peer.poll_event() {
            self.record_event(now, event);
        }
        let timeout = self.clock.convert_to_true(self.peer.poll_timeout()).max(now);
        self.timeout = match &mut self.runtime {
            Runtime::Immediate => timeout,
            Runtime::EventLoop(event_loop) => event_loop.arm_timer(now, timeout),
            Runtime::LateReader(reader) => {
                let urgent_timeout = self.clock.convert_to_true(self.peer.poll_urgent_timeout());
                reader.arm_timer(timeout, urgent_timeout.max(now))
            }
        };
        if let Some(webrtc) = &self.webrtc {
            self.timeout = self.timeout.min(webrtc.poll_timeout().max(now));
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
        let time_s = records.run.get_clock().convert_to_seconds(now);
        if let (Runtime::EventLoop(event_loop), Some(observer)) =
            (&mut self.runtime, &self.observer)
        {
            let load = event_loop.take_load(now, observer.peer_number);
            records.origin_loads.extend(load.map(|row| OriginLoadRow { time_s, ..row }));
        }
        if self.socket_buffer.is_none()
            && let Some(observer) = &mut self.observer
        {
            let status = self.peer.get_status(self.clock.convert_to_local(now));
            observer.sampler.record_status(&mut records.status, time_s, &status, None);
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
            records.add_player(player.finish(observer.run_clock.convert_to_seconds(now)));
        }
    }

    fn record_event(&mut self, now: Instant, event: Event) {
        let Some(Observer { player: Some(player), run_clock, .. }) = self.observer.as_deref_mut()
        else {
            return;
        };
        let get_seconds = |time| run_clock.convert_to_seconds(time);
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

fn get_next_sample_time(now: Instant) -> Instant {
    Instant::from_micros((now.as_micros() + 1).next_multiple_of(SAMPLE_INTERVAL.as_micros()))
}
