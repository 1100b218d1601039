//! Receives MPEG-TS over SRT, as the listener or as the caller. libsrt checks the passphrase in its
//! handshake.

mod listener;
mod socket;

use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::sink::FeedSink;
use super::{CLOSE_DELAY, Feed, IDLE_TIMEOUT, POLL_INTERVAL, RESTART_INTERVAL};
use crate::encoder::{ScopedThread, Secret};
use crate::ingest_protocol::Input;
pub(super) use listener::SrtListener;
use socket::SrtSocket;

/// libsrt 1.5 delivers a message before its time when a blocking read times out, so reads poll.
const READ_INTERVAL: Duration = Duration::from_millis(5);
/// Beyond this many callers that wait for the live one to stop, the oldest is closed.
const MAX_WAITING_COUNT: usize = 4;

/// A connection whose messages are played.
struct Session {
    socket: SrtSocket,
    sink: FeedSink,
    last_receive_time: Instant,
    /// Whether the connection has ended. libsrt still releases its messages, each at its time.
    is_disconnected: bool,
}

impl Session {
    fn new(feed: &Arc<Feed>, socket: SrtSocket, sender: SocketAddr) -> Self {
        let sink = FeedSink::new(feed, sender, Input::TransportStream);
        feed.srt_latency_ms.store(socket.get_latency_ms(), Ordering::Relaxed);
        Self { socket, sink, last_receive_time: Instant::now(), is_disconnected: false }
    }

    /// Plays the messages that are due. Returns whether more can follow.
    fn read_messages(&mut self) -> bool {
        let Ok(bytes) = self.socket.receive_messages() else {
            self.is_disconnected = true;
            return self.socket.has_buffered_messages();
        };
        self.write_bytes(bytes)
    }

    /// Returns whether the source is open, or a message from before its close may still become due.
    fn is_input_pending(&self, feed: &Feed) -> bool {
        // A lost packet hides the messages after it until libsrt drops it.
        let is_active = self.last_receive_time.elapsed() < CLOSE_DELAY;
        !feed.is_stopping()
            || (is_within_latency(feed, &self.socket)
                && (is_active || self.socket.has_buffered_messages()))
    }

    fn write_bytes(&mut self, bytes: Vec<u8>) -> bool {
        if bytes.is_empty() {
            return true;
        }
        self.last_receive_time = Instant::now();
        self.sink.write_bytes(bytes).inspect_err(|refusal| tracing::error!("{refusal}")).is_ok()
    }
}

/// Returns whether the messages that `socket` releases now were received before the source closed.
fn is_within_latency(feed: &Feed, socket: &SrtSocket) -> bool {
    let latency = Duration::from_millis(socket.get_latency_ms().into());
    !feed.is_aborted() && feed.close_time.get().is_none_or(|time| time.elapsed() < latency)
}

/// Plays one caller at a time. The messages of the others are discarded, and one of them takes over
/// when the live caller disconnects or has been silent for [`IDLE_TIMEOUT`].
pub(super) fn serve_callers(feed: &Arc<Feed>, mut listener: SrtListener) {
    let mut session: Option<Session> = None;
    let mut waiting: Vec<(SrtSocket, SocketAddr)> = Vec::new();
    let mut accept_time = Instant::now();
    let is_starting =
        |socket: &_| is_within_latency(feed, socket) && socket.has_buffered_messages();
    while session.as_ref().map_or_else(
        || !feed.is_stopping() || waiting.iter().any(|(socket, _)| is_starting(socket)),
        |session| session.is_input_pending(feed),
    ) {
        if Instant::now() >= accept_time && !feed.is_stopping() {
            accept_time = Instant::now() + POLL_INTERVAL;
            if let Some((socket, sender)) = listener.accept_caller() {
                if session.is_some() {
                    tracing::warn!(%sender, "a second SRT caller waits until the live one stops");
                }
                waiting.push((socket, sender));
                waiting.drain(..waiting.len().saturating_sub(MAX_WAITING_COUNT));
            }
        }
        session.take_if(|session| !session.read_messages());
        for (socket, sender) in std::mem::take(&mut waiting) {
            let Ok(bytes) = socket.receive_messages() else { continue };
            let is_free =
                session.as_ref().is_none_or(|live| live.last_receive_time.elapsed() > IDLE_TIMEOUT);
            if is_free && !bytes.is_empty() {
                drop(session.take());
                session = Some(Session::new(feed, socket, sender));
                session.take_if(|session| !session.write_bytes(bytes));
            } else {
                waiting.push((socket, sender));
            }
        }
        thread::sleep(READ_INTERVAL);
    }
}

/// The settings of a caller.
pub(super) struct Call {
    /// `HOST:PORT`, which is resolved for each attempt.
    pub(super) authority: String,
    pub(super) latency_ms: Option<u32>,
    pub(super) stream_id: Option<String>,
    pub(super) passphrase: Option<Secret>,
}

impl Call {
    fn connect_socket(&self) -> io::Result<(SrtSocket, SocketAddr)> {
        let mut result = Err(io::Error::other("the name has no address"));
        for address in self.authority.to_socket_addrs()? {
            result = result.or_else(|_| {
                let socket = SrtSocket::new(self.passphrase.as_ref(), self.latency_ms)?;
                socket.connect_to(address, self.stream_id.as_deref())?;
                Ok((socket, address))
            });
        }
        result
    }
}

/// Calls the sender, and again whenever the call fails or ends.
pub(super) fn call_sender(feed: &Arc<Feed>, call: &Call) {
    let (mut call_time, mut last_error) = (Instant::now(), None);
    // It plays the rest of the previous connection during the next call.
    let mut drain_thread: Option<ScopedThread> = None;
    while !feed.is_stopping() {
        if Instant::now() < call_time {
            thread::sleep(POLL_INTERVAL);
            continue;
        }
        call_time = Instant::now() + RESTART_INTERVAL;
        match call.connect_socket() {
            Ok((socket, sender)) => {
                last_error = None;
                drop(drain_thread.take());
                let mut session = Session::new(feed, socket, sender);
                while session.is_input_pending(feed) && session.read_messages() {
                    if session.is_disconnected {
                        drain_thread = Some(spawn_drain_thread(Arc::clone(feed), session));
                        break;
                    }
                    thread::sleep(READ_INTERVAL);
                }
            }
            Err(error) if last_error != Some(error.to_string()) => {
                tracing::warn!("cannot connect to {}: {error}; retrying", feed.source);
                last_error = Some(error.to_string());
            }
            Err(_) => {}
        }
    }
}

fn spawn_drain_thread(feed: Arc<Feed>, mut session: Session) -> ScopedThread {
    ScopedThread::spawn(move || {
        while session.is_input_pending(&feed) && session.read_messages() {
            thread::sleep(READ_INTERVAL);
        }
    })
}
