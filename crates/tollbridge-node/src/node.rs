//! The event loop.

use std::io;
use std::os::fd::AsFd;
use std::os::unix::net::UnixDatagram;

use rustix::event::{PollFd, PollFlags, Timespec};
use tokio::sync::{mpsc, watch};
use tollbridge_proto::{
    Duration, Event, Instant, Peer, PeerConfig, Phase, PlaintextHook, Role, StandardSuite, Status,
    ViewerLimits,
};

use crate::batcher::Batcher;
use crate::clock::{read_clock, read_unix_time};
use crate::handle::{Command, NodeHandle};
use crate::playout::PlayoutLog;
use crate::socket::{DatagramBatch, DatagramSocket, UdpSocket};

/// The longest time that a datagram waits in the socket of a busy node. Wake-ups dominate a
/// viewer's CPU time, and arrival times come from the kernel, so reading late does not distort
/// them. See `journal/cost-per-peer.md`.
const READ_TICK: Duration = Duration::from_millis(16);
/// A node is busy for this long after it has received a datagram.
const BUSY_TIME: Duration = Duration::from_millis(50);
/// A timer runs no sooner than this after the last wake-up. The pacer's queue covers the delay.
const TIMER_TICK: Duration = Duration::from_millis(4);
/// The longest wait. The wait's own clock stops during suspend, so this bounds the wake-up delay.
const MAX_WAIT: Duration = Duration::from_millis(250);
/// The datagrams of one iteration share one send time, and those that arrive meanwhile are read
/// next. Ending the iteration after this long bounds the error of both times, even when the thread
/// is descheduled, which the estimators would otherwise take for a queue in the link.
const MAX_SEND_TIME: Duration = Duration::from_micros(500);
/// A standby whose source yields no chunk for this long cannot take over, and reports a stall.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(2);
const COMMAND_QUEUE_LENGTH: usize = 64;

/// One peer on one socket.
///
/// The node runs on the thread that calls [`run`](Self::run), and needs no async runtime. Other
/// threads control it, and read what it plays, through a [`NodeHandle`].
pub struct Node<S = UdpSocket> {
    peer: Peer<StandardSuite>,
    socket: S,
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
    /// Until when the loop reads on a tick instead of waiting for the socket.
    busy_until: Instant,
    /// At a publisher, until when the source counts as delivering.
    source_expires_at: Instant,
    has_unsent_datagrams: bool,
    is_draining: bool,
}

impl<S: DatagramSocket> Node<S> {
    /// Creates a node that will run the peer described by `config` on `socket`.
    pub fn new(config: PeerConfig, socket: S) -> io::Result<Self> {
        let (wake_sender, wake_receiver) = UnixDatagram::pair()?;
        wake_sender.set_nonblocking(true)?;
        wake_receiver.set_nonblocking(true)?;
        let (command_sender, commands) = mpsc::channel(COMMAND_QUEUE_LENGTH);
        let (playout, playout_receiver) = watch::channel(PlayoutLog::default());
        let handle = NodeHandle::new(&config, command_sender, wake_sender, playout_receiver);
        let limits = config.limits;
        let seed = crate::generate_random_bytes()?;
        let now = read_clock();
        Ok(Self {
            peer: Peer::new(config, seed, now),
            socket,
            batcher: Batcher::default(),
            handle,
            commands,
            wake_receiver,
            playout,
            limits,
            now,
            woke_at: Instant::ZERO,
            busy_until: Instant::ZERO,
            source_expires_at: now + SOURCE_TIMEOUT,
            has_unsent_datagrams: true,
            is_draining: false,
        })
    }

    /// Returns a handle that other threads can use.
    pub fn get_handle(&self) -> NodeHandle {
        self.handle.clone()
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
        if self.handle.get_role() != Role::Viewer {
            // A viewer's wall clock may be wrong, so it takes this time from an origin.
            self.peer.set_unix_time(self.now, read_unix_time() - (self.woke_at - self.now));
        }
        self.receive_datagrams()?;
        self.now = read_clock().max(self.now);
        if self.peer.poll_timeout() <= self.now {
            self.peer.handle_timeout(self.now);
        }
        while let Ok(command) = self.commands.try_recv() {
            self.handle_command(command);
        }
        self.send_datagrams();
        let has_ended = self.report_events() && self.handle.get_role() == Role::Viewer;
        let is_drained = self.is_draining && self.peer.is_drained();
        Ok(!has_ended && !is_drained)
    }

    /// Returns a snapshot of the peer.
    pub fn get_status(&self) -> Status {
        let status = self.peer.get_status(self.now);
        let is_unable = status.phase == Phase::Standby && self.now >= self.source_expires_at;
        Status { phase: if is_unable { Phase::Stalled } else { status.phase }, ..status }
    }

    /// Starts to hand children over. The node finishes within 3 s.
    pub fn start_drain(&mut self) {
        self.is_draining = true;
        self.peer.start_drain(self.now);
    }

    /// Returns the socket, for a caller that drives the node with [`run_once`](Self::run_once).
    pub fn get_socket_mut(&mut self) -> &mut S {
        &mut self.socket
    }

    /// Lets `hook` change or drop each outgoing plaintext, for a testbed that injects faults.
    #[doc(hidden)]
    pub fn set_plaintext_hook(&mut self, hook: Option<PlaintextHook>) {
        self.peer.set_plaintext_hook(hook);
    }

    /// While datagrams keep arriving, sleeps to the next tick and ignores the socket, so that one
    /// wake-up serves all of them. Otherwise waits for the socket or the peer's next timer.
    fn wait_for_work(&mut self) -> io::Result<()> {
        let timer_tick = self.socket.get_tick().unwrap_or(TIMER_TICK);
        let timer_deadline = self.peer.poll_timeout().max(self.woke_at + timer_tick);
        let socket_fd = self.socket.get_readiness_fd();
        let (peer_deadline, socket_fd) = match socket_fd {
            _ if self.has_unsent_datagrams => (Instant::ZERO, None),
            Some(_) if self.woke_at < self.busy_until => {
                (timer_deadline.min(self.woke_at + READ_TICK), None)
            }
            _ => (timer_deadline, socket_fd),
        };
        let timeout = (peer_deadline.min(self.socket.poll_timeout()) - read_clock()).min(MAX_WAIT);
        let timeout = Timespec { tv_sec: 0, tv_nsec: (timeout.as_micros() * 1_000) as _ };

        let wake_fd = self.wake_receiver.as_fd();
        let mut fds = [wake_fd, socket_fd.unwrap_or(wake_fd)]
            .map(|fd| PollFd::from_borrowed_fd(fd, PollFlags::IN));
        let fd_count = 1 + usize::from(socket_fd.is_some());
        match rustix::event::poll(&mut fds[..fd_count], Some(&timeout)) {
            Ok(_) | Err(rustix::io::Errno::INTR) => {}
            Err(error) => return Err(error.into()),
        }
        if !fds[0].revents().is_empty() {
            while self.wake_receiver.recv(&mut [0]).is_ok() {}
        }
        Ok(())
    }

    fn receive_datagrams(&mut self) -> io::Result<()> {
        self.socket.receive(self.woke_at, &mut |arrival, source, datagram| {
            self.busy_until = self.woke_at + BUSY_TIME;
            self.now = arrival.max(self.now);
            self.peer.handle_datagram(self.now, source, datagram);
        })
    }

    fn send_datagrams(&mut self) {
        let now = self.now;
        let mut send = |batch: DatagramBatch<'_>| self.socket.send(now, batch);
        self.has_unsent_datagrams = false;
        while !self.has_unsent_datagrams
            && let Some(transmit) = self.peer.poll_transmit(now, self.batcher.get_buffer_mut())
        {
            self.batcher.commit_datagram(transmit.destination, &mut send);
            self.has_unsent_datagrams = read_clock() - now > MAX_SEND_TIME;
        }
        self.batcher.flush(send);
        self.socket.flush(now);
    }

    /// Appends the peer's events to the playout log, and returns whether the broadcast ended.
    fn report_events(&mut self) -> bool {
        let mut has_ended = false;
        while let Some(event) = self.peer.poll_event() {
            has_ended |= matches!(event, Event::Ended);
            self.playout.send_modify(|log| log.push_event(event));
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
            Command::GetSigningState { has_chunk, reply } => {
                if has_chunk {
                    self.source_expires_at = self.now + SOURCE_TIMEOUT;
                }
                if let Some(state) = self.peer.get_signing_state(self.now) {
                    let _ = reply.send((self.now, state));
                }
            }
            Command::PublishChunk(segments, reply) => {
                let _ = reply.send(self.peer.publish_chunk(self.now, segments));
            }
            Command::SetOrigins(origins) => self.peer.set_origins(self.now, origins),
            Command::Drain => self.start_drain(),
        }
    }
}

impl<S> Drop for Node<S> {
    fn drop(&mut self) {
        let last_status = (self.peer.get_status(self.now), self.limits);
        self.handle.set_final_status(last_status);
    }
}
