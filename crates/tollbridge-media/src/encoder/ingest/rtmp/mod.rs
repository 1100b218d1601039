//! An RTMP server that checks the stream key and passes one publisher's media on.

mod amf;
mod chunk;
mod session;
mod socket;

use std::io;
use std::mem;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use super::flv::{FlvDemuxer, FlvError};
use super::packet::TrackKind;
use super::sink::FeedSink;
use super::{Feed, IDLE_TIMEOUT, POLL_INTERVAL};
use crate::encoder::{EncoderError, Secret, lock_mutex};
use chunk::{Message, message_type};
use session::{Event, Session};
use socket::ClientSocket;

/// Beyond this many connections, the oldest one that is not publishing is closed.
const MAX_CONNECTION_COUNT: usize = 16;

fn build_protocol_error(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Serves each client on its own thread, so that one without the key cannot block the encoder.
pub(super) fn serve_clients(
    feed: &Arc<Feed>,
    listener: &TcpListener,
    stream_key: Option<&Secret>,
) -> Result<(), EncoderError> {
    let server = Server {
        feed,
        stream_key,
        feed_slot: Mutex::new(()),
        waiting_client_count: AtomicUsize::new(0),
        publisher: Mutex::new(None),
    };
    thread::scope(|scope| {
        let mut clients: Vec<(Arc<TcpStream>, SocketAddr)> = Vec::new();
        while !feed.is_stopping() {
            clients.retain(|(stream, _)| Arc::strong_count(stream) > 1);
            let Ok((stream, address)) = listener.accept() else {
                thread::sleep(POLL_INTERVAL);
                continue;
            };
            if clients.len() >= MAX_CONNECTION_COUNT {
                let is_oldest_publishing = *lock_mutex(&server.publisher) == Some(clients[0].1);
                // An error means that the client has already disconnected.
                let _ = clients.remove(is_oldest_publishing.into()).0.shutdown(Shutdown::Both);
            }
            let (stream, server) = (Arc::new(stream), &server);
            clients.push((Arc::clone(&stream), address));
            let serve_client = move || {
                if let Err(error) = server.serve_client(&stream, address)
                    && error.kind() != io::ErrorKind::UnexpectedEof
                {
                    tracing::warn!(%address, "closed an RTMP connection: {error}");
                }
                let _ = stream.shutdown(Shutdown::Both);
            };
            if let Err(error) = thread::Builder::new().spawn_scoped(scope, serve_client) {
                tracing::warn!(%address, "cannot serve an RTMP connection: {error}");
            }
        }
    });
    Ok(())
}

struct Server<'a> {
    feed: &'a Arc<Feed>,
    stream_key: Option<&'a Secret>,
    /// Locked by the client that is publishing.
    feed_slot: Mutex<()>,
    /// The number of clients with the stream key that wait for `feed_slot`.
    waiting_client_count: AtomicUsize,
    /// The address of the last client that began to publish.
    publisher: Mutex<Option<SocketAddr>>,
}

impl Server<'_> {
    /// Returns the reason for which the connection ends, which is `UnexpectedEof` for a disconnect.
    fn serve_client(&self, stream: &TcpStream, address: SocketAddr) -> io::Result<()> {
        let mut session = Session::accept(ClientSocket::new(self, stream)?)?;
        let mut publication = None;
        let result = self.handle_events(&mut session, &mut publication, address);
        let refusal =
            result.as_ref().err().filter(|error| error.kind() != io::ErrorKind::UnexpectedEof);
        if let Some(mut publication) = publication
            && refusal.is_some()
        {
            publication.sink.mark_refused();
        }
        if let Some(error) = refusal
            && session.send_refusal(&error.to_string()).is_ok()
        {
            session.get_socket().close_gracefully();
        }
        result
    }

    fn handle_events<'a>(
        &'a self,
        session: &mut Session<ClientSocket>,
        publication: &mut Option<Publication<'a>>,
        address: SocketAddr,
    ) -> io::Result<()> {
        loop {
            match session.read_event()? {
                Event::Publish { stream_key } => {
                    drop(publication.take());
                    *publication = Some(self.start_publication(&stream_key, address)?);
                    session.get_socket().set_publishing(true);
                    session.accept_publication()?;
                }
                Event::Unpublish => {
                    if publication.take().is_some() {
                        session.get_socket().set_publishing(false);
                    }
                }
                Event::Media(message) => {
                    if let Some(publication) = publication {
                        publication.write_message(&message)?;
                    }
                }
            }
        }
    }

    fn start_publication(&self, key: &str, address: SocketAddr) -> io::Result<Publication<'_>> {
        if self.stream_key.is_some_and(|expected| !expected.is_equal_to(key)) {
            return Err(io::Error::other("the stream key is wrong"));
        }
        self.waiting_client_count.fetch_add(1, Ordering::Relaxed);
        let slot = self.wait_for_feed_slot();
        self.waiting_client_count.fetch_sub(1, Ordering::Relaxed);
        let _slot = slot.ok_or_else(|| io::Error::other("another encoder is publishing"))?;
        *lock_mutex(&self.publisher) = Some(address);
        let sink = FeedSink::new(self.feed, address);
        Ok(Publication { demuxer: FlvDemuxer::default(), has_malformed_tag: false, sink, _slot })
    }

    /// Waits, because an encoder that reconnects may find its previous connection still open.
    fn wait_for_feed_slot(&self) -> Option<MutexGuard<'_, ()>> {
        let deadline = Instant::now() + IDLE_TIMEOUT + Duration::from_secs(1);
        loop {
            match self.feed_slot.try_lock() {
                Ok(slot) => return Some(slot),
                Err(TryLockError::Poisoned(error)) => return Some(error.into_inner()),
                Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
                Err(_) => return None,
            }
        }
    }
}

struct Publication<'a> {
    demuxer: FlvDemuxer,
    has_malformed_tag: bool,
    sink: FeedSink,
    /// Declared last, so that `sink` is dropped before the next client publishes.
    _slot: MutexGuard<'a, ()>,
}

impl Publication<'_> {
    fn write_message(&mut self, message: &Message) -> io::Result<()> {
        let is_audio = message.type_id == message_type::AUDIO;
        let kind = if is_audio { TrackKind::Audio } else { TrackKind::Video };
        match self.demuxer.read_tag(kind, message.timestamp_ms, &message.payload) {
            Ok(Some(packet)) => self.sink.write_packet(packet).map_err(io::Error::other)?,
            Ok(None) => {}
            Err(error @ FlvError::UnsupportedCodec { .. }) => return Err(io::Error::other(error)),
            Err(error @ FlvError::MalformedTag) => {
                if !mem::replace(&mut self.has_malformed_tag, true) {
                    tracing::warn!("{error}; skipping it and any further ones");
                }
            }
        }
        Ok(())
    }
}
