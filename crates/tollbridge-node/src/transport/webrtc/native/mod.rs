//! A native node's end: it is ICE-lite and the DTLS server, and decides which connections to accept.

mod router;
mod shard;
mod shard_set;
#[cfg(test)]
#[cfg(feature = "public")]
mod shard_tests;
mod shard_thread;
mod signalling;
#[cfg(test)]
mod tests;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io;
use std::net::SocketAddr;
use std::os::fd::BorrowedFd;
use std::sync::{Arc, LazyLock};

use shard::{Command, Event, Shard};
use shard_set::{ShardSet, ThreadedShards};
use signalling::Dial;
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::transport::{Signal, Ticket, TransportId, TransportProperties};
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite, TokenBucket};
use tollbridge_webrtc::stun::{Message, Password};
use tollbridge_webrtc::{Behaviour, Certificate, DtlsRole, IceAgent, IceCredentials};

use super::connection::{Connection, SETUP_TIMEOUT};
use super::directory::{SharedDirectory, Vacancy};
use super::settings::{LocalEnd, RtpSupport, Settings};
use crate::DatagramSocket;
use crate::threads::{ServerThreads, ShardLoad};
use crate::transport::{DatagramHandler, Transport};
use crate::workers::WorkerQueue;

const MAX_VIEWER_CONNECTION_COUNT: usize = 256;
/// A server holds this many connections for each shard, if they fit into half of its memory.
const CONNECTIONS_PER_SHARD: usize = 32_768;
/// The memory of one connection with its session.
const CONNECTION_BYTES: u64 = 24 << 10;
/// A viewer starts at most 5,000 connections per second.
const VIEWER_ACCEPT_INTERVAL: Duration = Duration::from_micros(200);
const ACCEPT_BURST_COUNT: usize = 512;
/// While a handshake's job has waited this long, the workers are behind.
const MAX_JOB_DELAY: Duration = Duration::from_millis(100);
/// It exceeds a page's, so that the page is the first to close.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

static ORIGIN_PASSWORD: LazyLock<Arc<Password>> =
    LazyLock::new(|| Arc::new(Password::new(Ticket::ORIGIN_PASSWORD)));

pub(crate) struct NativeTransport {
    stream_key: VerifyingKey,
    is_origin: bool,
    /// Derived at first use, which a native audience never reaches.
    local_end: OnceCell<Arc<LocalEnd>>,
    directory: SharedDirectory,
    shards: ShardSet,
    workers: Option<Arc<WorkerQueue>>,
    dials: BTreeMap<Locator, Dial>,
    accepts: TokenBucket,
}

impl Transport for NativeTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties::WEBRTC
    }

    fn is_idle(&self) -> bool {
        self.shards.is_idle() && self.dials.is_empty()
    }

    fn receive_until(&mut self, time: Instant, handle_datagram: DatagramHandler<'_>) {
        if let ShardSet::Threaded(shards) = &mut self.shards {
            shards.receive_until(time, handle_datagram);
        }
    }

    fn handle_packet(
        &mut self,
        arrival: Instant,
        source: SocketAddr,
        packet: &mut [u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        match &mut self.shards {
            ShardSet::Inline(shard) => {
                let locator = self.directory.lock().find_by_packet(source, packet);
                shard.handle_packet(arrival, source, locator, packet, handle_datagram);
            }
            ShardSet::Threaded(shards) => shards.route_packet(arrival, source, packet),
        }
    }

    fn handle_signal(&mut self, now: Instant, peer: &mut Peer<StandardSuite>, signal: &Signal) {
        if let Some(ticket) = Ticket::decode(&signal.payload).filter(|ticket| !ticket.is_ice_lite) {
            self.handle_ticket(now, peer, signal.source, ticket);
        }
    }

    /// Without a connection, a viewer starts a dial.
    fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        locator: Locator,
        datagram: &[u8],
    ) -> Option<usize> {
        if !self.is_origin && self.directory.lock().get_entry(locator).is_none() {
            self.start_dial(now, locator, datagram);
        } else {
            self.shards.send_datagram(socket, now, locator, datagram);
        }
        Some(0)
    }

    fn flush_datagrams(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        self.shards.flush_output(socket, now);
    }

    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        self.repeat_dials(now, peer);
        for event in self.shards.update_connections(socket, now, peer.get_max_upload()) {
            match event {
                Event::Change(change) => _ = change.apply_to(&self.directory, peer),
                Event::FirstCheck(source, check) => {
                    self.accept_first_check(now, peer, source, check);
                }
                Event::SentBytes(wire_bytes) => peer.record_transport_bytes(now, wire_bytes),
            }
        }
    }

    fn poll_timeout(&self) -> Instant {
        self.dials.values().map(Dial::poll_timeout).fold(self.shards.poll_timeout(), Instant::min)
    }

    fn poll_output_timeout(&self) -> Instant {
        self.shards.get_threads().map_or(Instant::NEVER, ThreadedShards::poll_output_timeout)
    }

    fn get_readiness_fd(&self) -> Option<BorrowedFd<'_>> {
        self.shards.get_threads().map(ThreadedShards::get_readiness_fd)
    }

    fn get_shard_load(&self) -> Option<ShardLoad> {
        self.shards.get_threads().map(ThreadedShards::get_load)
    }
}

impl NativeTransport {
    /// A node with `threads` has a server's limits.
    pub fn new(stream_key: VerifyingKey, is_origin: bool, threads: Option<&ServerThreads>) -> Self {
        let (capacity, accept_interval) = match threads {
            Some(threads) => compute_server_limits(threads.shard_count, read_memory_bytes()),
            None => (MAX_VIEWER_CONNECTION_COUNT, VIEWER_ACCEPT_INTERVAL),
        };
        let directory = SharedDirectory::new(capacity);
        let workers = threads.map(|threads| threads.workers.get_queue());
        Self {
            stream_key,
            is_origin,
            local_end: OnceCell::new(),
            shards: ShardSet::Inline(Shard::new(directory.clone(), workers.clone(), is_origin)),
            directory,
            workers,
            dials: BTreeMap::new(),
            accepts: TokenBucket::new(accept_interval),
        }
    }

    /// Returns the most connections that the transport holds.
    pub fn get_capacity(&self) -> usize {
        self.directory.lock().get_capacity()
    }

    /// Moves the work of all connections to `shard_count` threads, unless that is 0. There must be
    /// no connection yet.
    pub fn start_shards(
        &mut self,
        socket: &mut dyn DatagramSocket,
        shard_count: usize,
    ) -> io::Result<()> {
        if shard_count > 0 {
            let create_shard =
                |_| Shard::new(self.directory.clone(), self.workers.clone(), self.is_origin);
            let shards = (0..shard_count).map(create_shard).collect();
            let directory = self.directory.clone();
            self.shards = ShardSet::Threaded(ThreadedShards::start(shards, directory, socket)?);
        }
        Ok(())
    }

    /// A shard has verified the password of `check`.
    fn accept_first_check(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        source: SocketAddr,
        check: Vec<u8>,
    ) {
        let Some(Message { ufrags: Some((local, remote)), .. }) = Message::parse(&check) else {
            return;
        };
        let locator = Locator::new(TransportId::WEBRTC, source);
        // The password is public, so a check with a forged source must not replace a connection.
        let is_new = {
            let directory = self.directory.lock();
            directory.get_entry(locator).is_none() && directory.find_by_ufrag(local).is_none()
        };
        if is_new && self.admit_connection(now, peer, locator) {
            // No ticket names the password, so the directory needs no copy of it.
            let local = IceCredentials { ufrag: local.into(), password: String::new() };
            let id = self.directory.lock().insert_connection(locator, local, remote.into());
            let ice = IceAgent::new(Arc::clone(&ORIGIN_PASSWORD));
            let connection = Connection::new(now, id, ice, self.build_settings());
            self.shards.send_command(now, locator, Command::Open(Box::new(connection)));
            self.shards.send_command(now, locator, Command::HandleCheck(source, check));
        }
    }

    /// Returns whether the limits admit a new connection to `locator`. If so, it removes the old one.
    fn admit_connection(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
    ) -> bool {
        let Some(vacancy) = self.directory.lock().find_vacancy(locator) else { return false };
        let is_admitted = self.accepts.has_token(now, ACCEPT_BURST_COUNT)
            && (self.workers.as_ref())
                .is_none_or(|workers| workers.get_dtls_delay(now) < MAX_JOB_DELAY)
            && peer.admit_transport_handshake(now);
        if is_admitted {
            self.accepts.take_token(now, ACCEPT_BURST_COUNT);
            if let Vacancy::Evicting(evicted) = vacancy {
                self.close_connection(now, peer, evicted);
            }
            self.close_connection(now, peer, locator);
        }
        is_admitted
    }

    fn close_connection(&mut self, now: Instant, peer: &mut Peer<StandardSuite>, locator: Locator) {
        if self.directory.lock().remove_connection(locator).is_some() {
            peer.set_connection_properties(locator, None);
            self.shards.send_command(now, locator, Command::Close);
        }
    }

    fn build_settings(&self) -> Settings {
        let local_end = Arc::clone(self.get_local_end());
        Settings { local_end, role: DtlsRole::Server, remote_behaviour: Behaviour::Browser }
    }

    fn get_local_end(&self) -> &Arc<LocalEnd> {
        self.local_end.get_or_init(|| {
            let certificate = Certificate::derive(self.stream_key);
            Arc::new(LocalEnd::new(certificate, Behaviour::Native, RtpSupport::BOTH, IDLE_TIMEOUT))
        })
    }
}

/// Returns the number of connections, and the least interval between new ones, at which those that
/// never open fill three quarters of them.
fn compute_server_limits(shard_count: usize, memory_bytes: Option<u64>) -> (usize, Duration) {
    let capacity = memory_bytes
        .map_or(usize::MAX, |bytes| (bytes / 2 / CONNECTION_BYTES) as usize)
        .clamp(4 * ACCEPT_BURST_COUNT, CONNECTIONS_PER_SHARD * shard_count.max(1));
    (capacity, SETUP_TIMEOUT / (capacity as u64 * 3 / 4))
}

/// Returns the memory of the container, or of the machine.
fn read_memory_bytes() -> Option<u64> {
    let mut system = sysinfo::System::new().ok()?;
    system.refresh_memory();
    let bytes = system.cgroup_limits().map_or(system.total_memory(), |limits| limits.total_memory);
    (bytes > 0).then_some(bytes)
}
