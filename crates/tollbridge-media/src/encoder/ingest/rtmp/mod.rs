//! An RTMP server that checks the stream key and passes one publisher's media on.

mod amf;
mod chunk;
#[cfg(any(test, feature = "fuzzing"))]
pub(super) mod fuzzing;
mod session;
mod socket;

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use super::flv::{FlvDemuxer, FlvError};
use super::sink::FeedSink;
use super::{Feed, IDLE_TIMEOUT, POLL_INTERVAL};
use crate::encoder::{Secret, lock_mutex};
use crate::ingest_protocol::{Input, TrackKind};
use chunk::{Message, message_type};
use session::{Event, Session};
use socket::ClientSocket;

/// Beyond this many connections, the oldest one that is not publishing is closed.
const MAX_CONNECTION_COUNT: usize = 16;

fn build_protocol_error(problem: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, problem.into())
}

/// Returns whether `path` ends with `key`, apart from a final slash or query. A client that takes one
/// URL splits it into the application and the stream name at a slash, which may be within the key.
fn has_stream_key(path: &str, key: &Secret) -> bool {
    let without_query = path.rsplit_once('?').map_or(path, |(start, _)| start);
    [path, without_query]
        .into_iter()
        .flat_map(|path| [path, path.strip_suffix('/').unwrap_or(path)])
        .any(|path| path.match_indices('/').any(|(index, _)| key.is_equal_to(&path[index + 1..])))
}

fn get_track_kind(message: &Message) -> TrackKind {
    if message.type_id == message_type::AUDIO { TrackKind::Audio } else { TrackKind::Video }
}

pub(super) fn bind_listener(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = TcpListener::bind(address)?;
    listener.set_nonblocking(true)?;
    Ok(listener)
}

/// Serves each client on its own thread, so that one without the key cannot block the encoder.
pub(super) fn serve_clients(feed: &Arc<Feed>, listener: &TcpListener, stream_key: Option<&Secret>) {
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
                Event::Publish { path } => {
                    drop(publication.take());
                    *publication = Some(self.start_publication(&path, address)?);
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

    fn start_publication(&self, path: &str, address: SocketAddr) -> io::Result<Publication<'_>> {
        if self.stream_key.is_some_and(|expected| !has_stream_key(path, expected)) {
            return Err(io::Error::other("the stream key is wrong"));
        }
        self.waiting_client_count.fetch_add(1, Ordering::Relaxed);
        let slot = self.wait_for_feed_slot();
        self.waiting_client_count.fetch_sub(1, Ordering::Relaxed);
        let _slot = slot.ok_or_else(|| io::Error::other("another encoder is publishing"))?;
        *lock_mutex(&self.publisher) = Some(address);
        let sink = FeedSink::new(self.feed, address, Input::Frames);
        Ok(Publication { demuxer: FlvDemuxer::new(self.feed.audio_track), sink, _slot })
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
    sink: FeedSink,
    /// Declared last, so that `sink` is dropped before the next client publishes.
    _slot: MutexGuard<'a, ()>,
}

impl Publication<'_> {
    fn write_message(&mut self, message: &Message) -> io::Result<()> {
        match self.demuxer.read_tag(get_track_kind(message), message.timestamp_ms, &message.payload)
        {
            Ok(Some(frame)) => self.sink.write_frame(frame).map_err(io::Error::other)?,
            Ok(None) => {}
            Err(error @ FlvError::UnsupportedCodec { .. }) => return Err(io::Error::other(error)),
            Err(error @ FlvError::MalformedTag) => {
                self.sink.record_decode_error(get_track_kind(message), &error.to_string());
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stream_key_is_found_wherever_the_client_splits_the_url() {
        for key in ["q1Zk/9xYw3Lm0", "/q1Zk//9xYw3Lm0/", "q1Zk9?x=Yw3Lm0"] {
            let secret = Secret::new(key.into());
            for path in [format!("/live/{key}"), format!("/{key}/"), format!("/a/b/{key}?c=d")] {
                assert!(has_stream_key(&path, &secret), "{path}");
            }
            let partial = format!("/live/{}", &key[2..]);
            for path in [partial, format!("/live/x{key}"), format!("/{key}/x"), "//".into()] {
                assert!(!has_stream_key(&path, &secret), "{path}");
            }
        }
    }
}
