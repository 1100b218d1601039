//! The event loop.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;
use std::path::PathBuf;

use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::sync::{mpsc, watch};
use tollbridge_proto::inbox::{
    INBOX_CAPACITY, INPUT_SLICE, Inbox, InputClass, QueuedInput, get_send_slice,
};
use tollbridge_proto::session::MAX_INITIATION_AGE;
use tollbridge_proto::transport::TransportId;
use tollbridge_proto::{
    Bitrate, Duration, Event, Instant, Load, Peer, PeerConfig, Role, StandardSuite, Status,
    ViewerLimits,
};

use crate::batcher::Batcher;
use crate::clock::{read_clock, read_unix_time};
use crate::end_writer::EndWriter;
use crate::files::{EndStore, FileError};
use crate::handle::{Command, NodeHandle};
use crate::http_fetcher::HttpFetcher;
use crate::playout::PlayoutLog;
use crate::revocations::RevocationStore;
use crate::socket::{DatagramBatch, DatagramSocket, SocketBuffer, UdpSocket};
use crate::threads::ServerThreads;
use crate::transport::Transports;
use crate::workers::{WORKER_TICK, Workers};

/// The longest time that a datagram waits in the socket of a busy node, and that a viewer's timers
/// wait unless they are urgent. Wake-ups dominate a viewer's CPU time, and arrival times come from
/// the kernel, so reading late does not distort them. See `journal/cost-per-peer.md`.
pub const READ_INTERVAL: Duration = Duration::from_millis(20);
/// A timer runs no sooner than this after the last wake-up. The pacer's queue covers the delay.
const TIMER_TICK: Duration = Duration::from_millis(4);
/// The longest wait. The wait's own clock stops during suspend, so this bounds the wake-up delay.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// The datagrams of one round share one send time, and those that arrive meanwhile count as arriving
/// no earlier. Ending the round after this long bounds the error of both times, even when the thread
/// is descheduled, which the estimators would otherwise take for a queue in the link. Only an
/// iteration that has had much input gets several rounds.
const MAX_ROUND_TIME: Duration = Duration::from_micros(500);
const COMMAND_QUEUE_LENGTH: usize = 64;

/// One peer on one socket.
///
/// The node runs on the thread that calls [`run`](Self::run), and needs no async runtime. Other
/// threads control it, and read what it plays, through a [`NodeHandle`].
pub struct Node<S = UdpSocket> {
    peer: Peer<StandardSuite>,
    socket: S,
    transports: Transports,
    http: HttpFetcher,
    inbox: Inbox,
    /// Only an origin has them. Any other node has few connections, and serves them itself.
    threads: Option<Box<ServerThreads>>,
    batcher: Batcher,
    handle: NodeHandle,
    commands: mpsc::Receiver<Command>,
    wake_receiver: UnixDatagram,
    playout: watch::Sender<PlayoutLog>,
    limits: ViewerLimits,
    /// The latest time passed to the peer.
    now: Instant,
    /// When the loop last woke up.
    woke_at: Instant,
    /// Whether the last read returned a datagram.
    is_receiving: bool,
    is_token_refused: bool,
    /// The total time outside the wait.
    busy_time: Duration,
    has_unsent_datagrams: bool,
    is_draining: bool,
    /// Dropped last, so that handles see the node as stopped while it waits for the disk.
    end_writer: Option<EndWriter>,
}

impl<S: DatagramSocket> Node<S> {
    /// Creates a node that will run the peer described by `config` on `socket`.
    pub fn new(config: PeerConfig, mut socket: S) -> io::Result<Self> {
        let (wake_sender, wake_receiver) = UnixDatagram::pair()?;
        wake_sender.set_nonblocking(true)?;
        wake_receiver.set_nonblocking(true)?;
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let (playout, playout_receiver) = watch::channel(PlayoutLog::default());
        let handle = NodeHandle::new(&config, command_sender, wake_sender, playout_receiver);
        let limits = config.limits;
        let seed = crate::generate_random_bytes()?;
        let now = read_clock();
        if config.role.is_open_server() {
            socket.retain_reply_addresses();
        }
        let threads =
            config.role.is_open_server().then(|| ServerThreads::start(&mut socket)).transpose()?;
        let has_tokens = config.descriptor.token_key.is_some();
        let http = HttpFetcher::new(has_tokens, crate::generate_random_bytes()?[0]);
        let mut peer = Peer::new(config, seed, now);
        peer.set_worker_count(threads.as_ref().map_or(0, |own| own.workers.get_thread_count()));
        let transports = Transports::new(&handle, &mut socket, &mut peer, threads.as_deref())?;
        Ok(Self {
            peer,
            socket,
            transports,
            http,
            inbox: Inbox::new(INBOX_CAPACITY),
            threads,
            batcher: Batcher::default(),
            handle,
            commands,
            wake_receiver,
            playout,
            limits,
            now,
            woke_at: Instant::ZERO,
            is_receiving: false,
            is_token_refused: false,
            busy_time: Duration::ZERO,
            has_unsent_datagrams: true,
            is_draining: false,
            end_writer: None,
        })
    }

    /// Creates a viewer that stands for a browser with `rtp`, for a testbed. It has only WebRTC.
    #[cfg(feature = "webrtc")]
    #[doc(hidden)]
    pub fn new_browser(
        mut config: PeerConfig,
        socket: S,
        rtp: crate::RtpSupport,
    ) -> io::Result<Self> {
        for origin in &mut config.descriptor.origins {
            let address = origin.locator.get_address();
            origin.locator = tollbridge_proto::Locator::new(TransportId::WEBRTC, address);
        }
        let connects_viewers = !config.limits.is_servers_only;
        let mut node = Self::new(config, socket)?;
        node.transports =
            Transports::for_browser(&node.socket, &mut node.peer, rtp, connects_viewers)?;
        Ok(node)
    }

    /// Returns a handle that other threads can use.
    pub fn get_handle(&self) -> NodeHandle {
        self.handle.clone()
    }

    /// See [`Peer::set_sample_size`].
    pub fn set_sample_size(&mut self, sample_size: u32) {
        self.peer.set_sample_size(sample_size);
    }

    /// At an origin, restores the ends in `store`, and saves each later end before confirming it.
    /// Call it before the node runs.
    pub fn set_end_store(&mut self, store: EndStore) {
        if let Some(ledger) = self.peer.get_end_ledger_mut() {
            ledger.restore_ends(self.now, &store.load_ends());
            self.end_writer =
                Some(EndWriter::start(store, self.now, ledger.list_reports(self.now)));
        }
    }

    /// At an origin or a publisher of a stream with tokens, restores the revoked tokens from the
    /// file `path`. A [`Service`](crate::Service) that starts afterwards saves later ones there.
    pub fn open_revocation_store(&mut self, path: PathBuf) -> Result<(), FileError> {
        if let Some(ledger) = self.peer.get_token_ledger_mut() {
            let (store, tokens) = RevocationStore::open(path)?;
            tokens.into_iter().for_each(|token| ledger.revoke_token(token));
            self.handle.get_revocation_store().get_or_init(|| store);
        }
        Ok(())
    }

    /// Sends `datagram` on a connection, without a session.
    #[cfg(all(test, feature = "public"))]
    pub(crate) fn send_raw_datagram(
        &mut self,
        locator: tollbridge_proto::Locator,
        datagram: &[u8],
    ) {
        self.transports.send_datagram(&mut self.socket, self.now, locator, datagram);
    }

    #[cfg(feature = "public")]
    pub(crate) fn get_peer_mut(&mut self) -> &mut Peer<StandardSuite> {
        &mut self.peer
    }

    /// Gives a viewer the base URLs of a CDN or of public listeners, before those that its origin
    /// names. With one, it plays even where UDP is blocked.
    pub fn set_cdn_urls(&mut self, urls: Vec<crate::ListenerUrl>) {
        self.http.set_own_urls(&mut self.peer, urls);
    }

    /// Runs until a drain is complete or, at a viewer, until the broadcast ends.
    pub fn run(mut self) -> io::Result<()> {
        while self.run_once()? {}
        Ok(())
    }

    /// Waits for input or a timer, for at most 250 ms, and handles it. Returns `false` once the
    /// node is finished; dropping it then ends every [`ChunkReader`](crate::ChunkReader).
    pub fn run_once(&mut self) -> io::Result<bool> {
        self.wait_for_work()?;
        self.woke_at = read_clock();
        self.peer.set_unix_time(self.now, read_unix_time() - (self.woke_at - self.now));
        self.receive_datagrams()?;
        self.handle_queued_input();
        self.now = read_clock().max(self.now);
        self.exchange_jobs();
        if self.peer.poll_timeout() <= self.now {
            self.peer.handle_timeout(self.now);
        }
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(command);
        }
        self.http.exchange_requests(self.now, &mut self.peer, &self.handle);
        self.save_end();
        self.follow_updates();
        self.transports.update_connections(&mut self.socket, self.now, &mut self.peer);
        let send_time = self.send_datagrams();
        self.protect_feed();
        let has_ended = self.report_events() && self.handle.get_role() == Role::Viewer;
        let is_drained = self.is_draining && self.peer.is_drained();
        let busy_time = read_clock() - self.woke_at;
        self.busy_time += busy_time;
        if let Some(threads) = &mut self.threads {
            let shards = self.transports.get_shard_load();
            threads.report_load(&mut self.peer, &mut self.socket, [busy_time, send_time], shards);
        }
        Ok(!has_ended && !is_drained)
    }

    /// Returns a snapshot of the peer.
    pub fn get_status(&self) -> Status {
        let mut status = Status { load: self.get_load(), ..self.peer.get_status(self.now) };
        self.http.complete_status(&mut status);
        status
    }

    /// Starts to hand children over. The node finishes within 3 s.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
        self.peer.start_drain(self.now);
    }

    /// Returns whether a signed update has removed this origin or revoked this relay.
    pub fn is_retired(&self) -> bool {
        self.peer.is_retired(self.now)
    }

    /// Returns the socket, for a caller that drives the node with [`run_once`](Self::run_once).
    pub fn get_socket_mut(&mut self) -> &mut S {
        &mut self.socket
    }

    /// Makes the peer grant `budget` to children in place of its measured uplink, for a testbed.
    #[doc(hidden)]
    pub fn set_fixed_budget(&mut self, budget: Option<Bitrate>) {
        self.peer.set_fixed_budget(budget);
    }

    /// While datagrams keep arriving, sleeps for the read interval and ignores the socket, so that
    /// one wake-up serves all of them. Otherwise waits for the socket or the peer's next timer.
    fn wait_for_work(&mut self) -> io::Result<()> {
        let is_idle = !self.is_receiving && !self.has_unsent_datagrams && self.inbox.is_empty();
        let socket_fd = self.socket.get_readiness_fd().filter(|_| is_idle);
        let timer_deadline = self.woke_at + TIMER_TICK;
        let mut peer_deadline = match socket_fd {
            Some(_) => self.peer.poll_timeout().max(timer_deadline),
            None if self.has_unsent_datagrams || !self.inbox.is_empty() => Instant::ZERO,
            None => (self.peer.poll_urgent_timeout().max(timer_deadline))
                .min(self.woke_at + self.socket.get_read_interval()),
        };
        peer_deadline = peer_deadline.min(self.transports.poll_timeout(timer_deadline));
        if self.threads.as_ref().is_some_and(|own| own.workers.has_pending_jobs()) {
            peer_deadline = peer_deadline.min(self.woke_at + WORKER_TICK);
        }
        let timeout = (peer_deadline.min(self.socket.poll_timeout()) - read_clock()).min(MAX_WAIT);
        let timeout = Timespec { tv_sec: 0, tv_nsec: (timeout.as_micros() * 1_000) as _ };

        // A viewer's commands wait for the read interval too.
        let has_wake_fd = socket_fd.is_some() || self.handle.get_role() != Role::Viewer;
        let feed_fds = socket_fd.into_iter().flat_map(|_| self.socket.list_feed_fds());
        let mut fds: Vec<_> = (has_wake_fd.then(|| self.wake_receiver.as_fd()).into_iter())
            .chain(socket_fd)
            .chain(feed_fds)
            .chain(self.transports.iter_readiness_fds().filter(|_| is_idle))
            .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN))
            .collect();
        match rustix::event::poll(&mut fds, Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if fds.first().is_some_and(|wake_fd| !wake_fd.revents().is_empty()) {
            while self.wake_receiver.recv(&mut [0]).is_ok() {}
        }
        Ok(())
    }

    /// Handles datagrams in their order of arrival for one slice. After it, and while the inbox has
    /// a backlog, only the feed is handled at once.
    fn receive_datagrams(&mut self) -> io::Result<()> {
        let woke_at = self.woke_at;
        let is_shard_behind = self.transports.get_shard_load().is_behind;
        self.peer.set_overloaded(self.inbox.is_overloaded(woke_at) || is_shard_behind);
        let mut is_in_order = self.inbox.is_empty();
        self.is_receiving = false;
        self.transports.receive_datagrams(
            &mut self.socket,
            woke_at,
            &mut |arrival, source, datagram| {
                self.is_receiving = true;
                if !is_in_order || woke_at - arrival > MAX_INITIATION_AGE {
                    let mut queue_input = |session| {
                        let input = QueuedInput { arrival, source, datagram: datagram.to_vec() };
                        self.inbox.push_input(woke_at, session, input);
                    };
                    match self.peer.classify_datagram(source, datagram) {
                        InputClass::Unknown => return queue_input(None),
                        InputClass::Session(id) if !is_in_order => return queue_input(Some(id)),
                        InputClass::Session(_) | InputClass::Feed => {}
                    }
                }
                self.now = arrival.max(self.now);
                // A datagram that has passed through another thread is older than the last iteration.
                let arrival = if self.threads.is_some() { arrival } else { self.now };
                self.peer.handle_late_datagram(self.now, arrival, source, datagram);
                is_in_order = is_in_order && read_clock() - woke_at < INPUT_SLICE;
            },
        )
    }

    fn handle_queued_input(&mut self) {
        let started_at = read_clock();
        while let Some(mut input) = self.inbox.pop_input(started_at) {
            self.now = input.arrival.max(self.now);
            self.peer.handle_datagram(self.now, input.source, &mut input.datagram);
            if read_clock() - started_at >= INPUT_SLICE {
                break;
            }
        }
    }

    fn exchange_jobs(&mut self) {
        let Some(ServerThreads { workers, .. }) = self.threads.as_deref_mut() else { return };
        while let Some(result) = workers.poll_result() {
            self.peer.handle_key_exchange(self.now, result);
        }
        while let Some(job) = self.peer.poll_key_exchange() {
            workers.submit_job(job);
        }
    }

    fn follow_updates(&mut self) {
        self.peer.poll_update().into_iter().for_each(|update| self.handle.forward_update(update));
        if !self.is_draining && self.is_retired() {
            tracing::warn!("draining: a signed update has removed or revoked this server");
            self.start_drain();
        }
    }

    fn save_end(&mut self) {
        if let Some((writer, ledger)) = self.end_writer.as_ref().zip(self.peer.get_end_ledger_mut())
        {
            writer.update_ledger(self.now, ledger);
        }
    }

    fn protect_feed(&mut self) {
        let locators = self.peer.iter_publisher_locators();
        let sources: Vec<_> = locators.map(|locator| locator.get_address()).collect();
        self.socket.set_feed_sources(self.now, &sources);
    }

    /// Returns the time that sending has taken.
    fn send_datagrams(&mut self) -> Duration {
        let started_at = read_clock();
        let mut now = started_at;
        let deadline = now + get_send_slice(now - self.woke_at);
        loop {
            self.now = now.max(self.now);
            self.send_round();
            now = read_clock();
            if !self.has_unsent_datagrams || now >= deadline {
                return now - started_at;
            }
        }
    }

    fn send_round(&mut self) {
        let now = self.now;
        self.has_unsent_datagrams = false;
        while !self.has_unsent_datagrams {
            let start = self.batcher.get_buffer_mut().len();
            let mut buffer =
                SocketBuffer { bytes: self.batcher.get_buffer_mut(), socket: &mut self.socket };
            let Some(transmit) = self.peer.poll_transmit(now, &mut buffer) else { break };
            let destination = transmit.destination;
            if destination.get_transport() == TransportId::UDP {
                let mut send = |batch: DatagramBatch<'_>| self.socket.send(now, batch);
                self.batcher.commit_datagram(destination.get_address(), &mut send);
            } else {
                let buffer = self.batcher.get_buffer_mut();
                let buffered_bytes = self.transports.send_datagram(
                    &mut self.socket,
                    now,
                    destination,
                    &buffer[start..],
                );
                buffer.truncate(start);
                if let Some(buffered_bytes) = buffered_bytes {
                    self.peer.set_buffered_bytes(destination, buffered_bytes);
                }
            }
            self.has_unsent_datagrams = read_clock() - now > MAX_ROUND_TIME;
        }
        self.batcher.flush(|batch| self.socket.send(now, batch));
        self.transports.flush_datagrams(&mut self.socket, now);
        self.socket.flush(now);
    }

    /// Appends the peer's events to the playout log, and returns whether the broadcast ended.
    fn report_events(&mut self) -> bool {
        let mut has_ended = false;
        while let Some(event) = self.peer.poll_event() {
            has_ended |= matches!(event, Event::Ended);
            let is_refused = matches!(event, Event::Skipped { .. }) && self.peer.is_token_refused();
            self.playout.send_modify(|log| {
                log.push_event(event);
                log.is_refused = is_refused;
            });
        }
        let is_refused = self.peer.is_token_refused();
        if std::mem::replace(&mut self.is_token_refused, is_refused) != is_refused {
            // A viewer that has not started to play has no skip at which to end.
            self.playout.send_modify(|log| {
                log.is_refused = is_refused && (log.is_refused || log.is_empty())
            });
        }
        has_ended
    }

    fn handle_command(&mut self, command: Command) {
        match command {
            Command::GetStatus(reply) => {
                // The requester may have disconnected.
                let _ = reply.send((self.get_status(), self.limits));
            }
            Command::UpdateLimits(update, reply) => {
                update(&mut self.limits);
                self.peer.set_limits(self.now, self.limits);
                let _ = reply.send(self.limits);
            }
            Command::AccessPeer(access) => access(&mut self.peer, self.now),
            Command::SendServerReports(payload) => {
                // An outbox holds one datagram, which an update of the tokens may have filled.
                self.send_round();
                self.peer.send_server_reports(self.now, &payload);
            }
            Command::SetOrigins(origins) => self.peer.set_origins(self.now, origins),
            Command::Drain => self.start_drain(),
        }
    }
}

impl<S> Node<S> {
    fn get_load(&self) -> Load {
        let workers = self.threads.as_ref().map(|threads| &threads.workers);
        let shards = self.transports.get_shard_load();
        let dropped_count = self.threads.as_ref().map_or(0, |own| own.socket_dropped_count);
        Load {
            loop_busy_us: self.busy_time.as_micros(),
            worker_count: workers.map_or(0, Workers::get_thread_count),
            worker_busy_us: workers.map_or(0, |workers| workers.get_busy_time().as_micros()),
            shard_count: shards.shard_count,
            shard_busy_us: shards.busy_time.as_micros(),
            shed_datagram_count: self.inbox.get_dropped_count()
                + shards.dropped_count
                + dropped_count,
            handshakes: self.peer.get_handshake_counters(),
        }
    }
}

impl<S> Drop for Node<S> {
    fn drop(&mut self) {
        let last_status =
            (Status { load: self.get_load(), ..self.peer.get_status(self.now) }, self.limits);
        self.handle.set_final_status(last_status);
        if let Some(store) = self.handle.get_revocation_store().get()
            && let Some(ledger) = self.peer.get_token_ledger_mut()
        {
            store.set_final_tokens(ledger.list_revocations());
        }
    }
}
