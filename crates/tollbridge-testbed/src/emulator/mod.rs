//! The link emulator: one peer's access link and NAT, between its node and its real UDP socket.
//!
//! The sender runs a packet through its NAT and uplink, and puts it on the real network at once,
//! labelled with the time at which it is to reach the receiver's downlink. The receiver holds it
//! until then, and runs it through its own NAT and downlink. Both work on a coarse tick, but the
//! peer gets each packet's exact arrival time, as it would from a kernel timestamp. Real
//! scheduling and transit time therefore go unseen while they are shorter than the emulated
//! delay. `journal/swarm-emulator.md` has the alternatives and their costs.

mod bundle;
mod directory;
mod inbound;
mod loopback;
mod outbound;
mod ports;
mod shared;
#[cfg(test)]
mod tests;

use std::io;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::os::fd::BorrowedFd;

use bytes::BytesMut;
pub use directory::HostDirectory;
use inbound::Inbound;
use loopback::LoopbackSocket;
use outbound::Outbound;
use ports::PortTable;
use serde::{Deserialize, Serialize};
pub use shared::{LinkState, SharedMemory, Slot};
use tollbridge_netem::records::Histogram;
use tollbridge_netem::trace::{TraceCursor, TraceSource};
use tollbridge_netem::{CoreNetwork, LinkId, LinkProfile, PlaintextHook};
use tollbridge_node::{DatagramBatch, DatagramSocket, read_clock, resolve_port_alias, sleep_until};
use tollbridge_proto::{Duration, Instant};

/// The IPv4 and UDP headers, which count toward a link's capacity.
const HEADER_BYTES: usize = 28;
/// Requested size of the real socket's buffers. The kernel limits it to `net.core.rmem_max`.
const SOCKET_BUFFER_BYTES: usize = 4 << 20;
/// After a pause, lateness and loss are the pause's doing for this long, not the host's.
const RESUME_GRACE: Duration = Duration::from_secs(1);

/// The fixed settings of one emulated link.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct EmulatorConfig {
    /// The link to emulate.
    pub link: LinkId,
    /// Its queues, delays, loss and NAT type.
    pub profile: LinkProfile,
    /// The traces that its capacities follow.
    pub trace: Option<TraceSettings>,
    /// The delays between links.
    pub core: CoreNetwork,
    /// Where the real sockets of all links are.
    pub directory: HostDirectory,
    /// The same on every host of one run. Datagrams of other runs are ignored.
    pub run_id: u64,
    /// Whether some peers of the run stand for browsers, so that all others need WebRTC.
    pub has_browsers: bool,
    /// Determines loss and jitter.
    pub seed: u64,
    /// The longest time between two reads of the real socket and the shared memory.
    pub tick: Duration,
}

/// The traces of one emulated link.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct TraceSettings {
    /// The process loads them itself.
    pub source: TraceSource,
    /// The publication of chunk 0, in microseconds of the host's clock.
    pub start_micros: u64,
    /// The time in both traces at that start.
    pub offset: Duration,
}

impl TraceSettings {
    fn load_cursors(&self) -> io::Result<[Option<TraceCursor>; 2]> {
        let start = Instant::from_micros(self.start_micros);
        let traces = self.source.load_traces().map_err(io::Error::other)?;
        Ok(traces.map(|trace| Some(trace.create_cursor(start, self.offset))))
    }
}

/// How faithfully the emulator worked during an interval.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct EmulatorHealth {
    /// Packets by the milliseconds from their emulated arrival to their delivery to the peer,
    /// without the wait for the tick.
    pub lateness_ms: Histogram,
    /// Packets lost beneath the emulator, at a full socket buffer or on the real network.
    pub dropped_packet_count: u64,
}

/// A datagram on an emulated link.
#[derive(Debug)]
struct Packet {
    source: SocketAddrV4,
    destination: SocketAddrV4,
    /// A part of the allocation of a whole batch or bundle.
    payload: BytesMut,
}

impl Packet {
    fn get_wire_bytes(&self) -> usize {
        self.payload.len() + HEADER_BYTES
    }
}

/// A socket behind an emulated access link. Its user sees only virtual addresses.
///
/// The real socket is not connected, so the kernel reports no ICMP error to it.
#[derive(Debug)]
pub struct EmulatedSocket {
    config: EmulatorConfig,
    socket: UdpSocket,
    shared: SharedMemory,
    slot_index: usize,
    state: LinkState,
    nat: PortTable,
    outbound: Outbound,
    inbound: Inbound,
    /// The time of the last [`receive`](DatagramSocket::receive).
    woke_at: Instant,
    hook: Option<PlaintextHook>,
    loopback: Option<LoopbackSocket>,
}

impl EmulatedSocket {
    /// Binds the link's real socket. The slot at `slot_index` of `shared` controls the link.
    pub fn bind(
        config: EmulatorConfig,
        shared: SharedMemory,
        slot_index: usize,
    ) -> io::Result<Self> {
        let address = config.directory.get_bind_address(config.link)?;
        let socket = UdpSocket::bind(address).map_err(|error| {
            io::Error::new(error.kind(), format!("cannot bind {address}: {error}"))
        })?;
        socket.set_nonblocking(true)?;
        rustix::net::sockopt::set_socket_recv_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        rustix::net::sockopt::set_socket_send_buffer_size(&socket, SOCKET_BUFFER_BYTES)?;
        let [uplink_trace, downlink_trace] =
            config.trace.as_ref().map_or(Ok([None, None]), TraceSettings::load_cursors)?;
        // The links start in the default modes, which the first `receive` replaces.
        let state =
            LinkState { modes: Default::default(), ..shared.get_slot(slot_index).load_state() };
        Ok(Self {
            nat: PortTable::new(config.profile.nat_kind, state.public_ip),
            outbound: Outbound::new(&config, state.uplink, uplink_trace),
            inbound: Inbound::new(&config, state.downlink, downlink_trace),
            woke_at: Instant::ZERO,
            hook: None,
            loopback: None,
            config,
            socket,
            shared,
            slot_index,
            state,
        })
    }

    /// Opens a real socket for the browsers of this host, and returns its address.
    pub fn open_loopback(&mut self) -> io::Result<SocketAddr> {
        Ok(self.loopback.insert(LoopbackSocket::bind()?).get_address())
    }

    /// Returns the link's state as of the last [`receive`](DatagramSocket::receive).
    pub fn get_state(&self) -> &LinkState {
        &self.state
    }

    /// Makes the peer on this socket misbehave, or ends that.
    pub fn set_hook(&mut self, hook: Option<PlaintextHook>) {
        self.hook = hook;
    }

    /// Returns the health since the previous call.
    pub fn take_health(&mut self) -> EmulatorHealth {
        self.inbound.take_health()
    }

    /// Blocks until the uplink is empty, as a real one empties after its peer has exited.
    pub fn drain_uplink(&mut self) {
        while self.outbound.poll_timeout(&self.config) != Instant::NEVER {
            sleep_until(read_clock() + self.config.tick);
            self.flush(read_clock());
        }
    }

    fn apply_state(&mut self, now: Instant) {
        let state = self.shared.get_slot(self.slot_index).load_state();
        let [uplink_mode, downlink_mode] = state.modes;
        if (state.uplink, uplink_mode) != (self.state.uplink, self.state.modes[0]) {
            self.outbound.set_capacity(now, state.uplink, uplink_mode);
        }
        if (state.downlink, downlink_mode) != (self.state.downlink, self.state.modes[1]) {
            self.inbound.set_capacity(state.downlink, downlink_mode);
        }
        if state.public_ip != self.state.public_ip {
            self.nat = PortTable::new(self.config.profile.nat_kind, state.public_ip);
        }
        self.state = state;
    }
}

impl DatagramSocket for EmulatedSocket {
    fn edit_plaintext(&mut self, bytes: &mut Vec<u8>, start: usize) {
        if let Some(hook) = &mut self.hook {
            hook.edit_plaintext(bytes, start);
        }
    }

    fn receive(
        &mut self,
        now: Instant,
        handle_datagram: &mut dyn FnMut(Instant, SocketAddr, &mut [u8]),
    ) -> io::Result<()> {
        let due_at = std::mem::replace(&mut self.woke_at, now) + self.config.tick;
        self.apply_state(now);
        self.inbound.read_socket(&self.socket, &self.config, &self.shared)?;
        let mut deliver_packets = |handle: &mut dyn FnMut(Instant, SocketAddr, &mut [u8])| {
            self.inbound.deliver_packets((now, due_at), self.state.side, &self.nat, handle);
        };
        match &mut self.loopback {
            Some(loopback) => loopback.merge_datagrams(now, deliver_packets, handle_datagram)?,
            None => deliver_packets(handle_datagram),
        }
        if now < self.state.resumed_at + RESUME_GRACE {
            self.inbound.take_health();
        }
        Ok(())
    }

    fn send(&mut self, now: Instant, batch: DatagramBatch<'_>) {
        if self.loopback.as_mut().is_some_and(|loopback| loopback.send_batch(now, batch)) {
            return;
        }
        let Some((port_number, destination)) = resolve_port_alias(batch.destination) else {
            return;
        };
        let source = self.nat.translate_outbound(now, port_number, destination);
        let mut sent_bytes = 0;
        let mut contents = BytesMut::from(batch.contents);
        for datagram in batch.iter_datagrams() {
            let packet = Packet { source, destination, payload: contents.split_to(datagram.len()) };
            sent_bytes += packet.get_wire_bytes();
            self.outbound.push_packet(now, packet);
        }
        self.shared.get_slot(self.slot_index).add_sent_bytes(sent_bytes as u64);
    }

    /// A real browser that is offered a virtual address would send real packets to it.
    fn is_reachable_by_browsers(&self) -> bool {
        self.loopback.is_some() || self.config.has_browsers
    }

    fn takes_port_aliases(&self) -> bool {
        true
    }

    fn flush(&mut self, now: Instant) {
        self.outbound.send_departed(now, self.state.side, &self.socket, &self.config);
    }

    fn start_send_threads(&mut self, thread_count: usize) -> io::Result<()> {
        self.outbound.start_send_threads(&self.socket, thread_count)
    }

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        None
    }

    fn poll_timeout(&self) -> Instant {
        if self.inbound.has_unread_bundles() {
            return Instant::ZERO;
        }
        self.outbound.poll_timeout(&self.config).min(self.woke_at + self.config.tick)
    }

    fn get_read_interval(&self) -> Duration {
        self.config.tick
    }
}
