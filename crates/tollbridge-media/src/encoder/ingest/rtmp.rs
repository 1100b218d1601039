//! An RTMP server that checks the stream key and passes one publisher's media on as FLV.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard, TryLockError};
use std::thread;
use std::time::{Duration, Instant};

use rml_rtmp::handshake::{Handshake, HandshakeProcessResult, PeerType};
use rml_rtmp::sessions::{
    ServerSession, ServerSessionConfig, ServerSessionEvent as Event, ServerSessionResult,
};

use super::command::Input;
use super::flv::{FlvWriter, TagKind};
use super::sink::FeedSink;
use super::{Feed, IDLE_TIMEOUT, POLL_INTERVAL};
use crate::encoder::{EncoderError, Secret, lock_mutex};

/// Beyond this many connections, the oldest one that is not publishing is closed.
const MAX_CONNECTION_COUNT: usize = 16;
/// The bytes and the time that a client may use before it presents the stream key.
const MAX_SETUP_BYTES: usize = 16 << 10;
const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The AMF parser recurses once per nesting level, which [`MAX_SETUP_BYTES`] bounds.
const STACK_BYTES: usize = 32 << 20;

type ClientResult<T> = Result<T, Box<dyn std::error::Error>>;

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
    let server =
        Server { feed, stream_key, feed_slot: Mutex::new(()), publisher: Mutex::new(None) };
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
                if let Err(error) = Client::new(server, &stream, address).and_then(Client::run) {
                    tracing::warn!(%address, "closed an RTMP connection: {error}");
                }
                let _ = stream.shutdown(Shutdown::Both);
            };
            let builder = thread::Builder::new().stack_size(STACK_BYTES);
            if let Err(error) = builder.spawn_scoped(scope, serve_client) {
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
    /// The address of the last client that began to publish.
    publisher: Mutex<Option<SocketAddr>>,
}

struct Client<'a> {
    server: &'a Server<'a>,
    stream: &'a TcpStream,
    address: SocketAddr,
    setup_deadline: Instant,
    setup_byte_count: usize,
    flv: FlvWriter,
    publication: Option<(FeedSink, MutexGuard<'a, ()>)>,
}

impl<'a> Client<'a> {
    fn new(server: &'a Server, stream: &'a TcpStream, address: SocketAddr) -> ClientResult<Self> {
        stream.set_nonblocking(false)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(POLL_INTERVAL))?;
        stream.set_write_timeout(Some(IDLE_TIMEOUT))?;
        Ok(Self {
            server,
            stream,
            address,
            setup_deadline: Instant::now() + SETUP_TIMEOUT,
            setup_byte_count: 0,
            flv: FlvWriter::default(),
            publication: None,
        })
    }

    fn run(mut self) -> ClientResult<()> {
        let mut handshake = Handshake::new(PeerType::Server);
        let mut input = loop {
            let Some(input) = self.read_input()? else { return Ok(()) };
            match handshake.process_bytes(&input)? {
                HandshakeProcessResult::InProgress { response_bytes } => {
                    self.stream.write_all(&response_bytes)?;
                }
                HandshakeProcessResult::Completed { response_bytes, remaining_bytes } => {
                    self.stream.write_all(&response_bytes)?;
                    break remaining_bytes;
                }
            }
        };
        let (mut session, results) = ServerSession::new(ServerSessionConfig::new())?;
        self.handle_results(&mut session, results)?;
        loop {
            let results = session.handle_input(&input)?;
            self.handle_results(&mut session, results)?;
            let Some(next_input) = self.read_input()? else { return Ok(()) };
            input = next_input;
        }
    }

    /// Returns the next bytes, or `None` once the client has disconnected or the feed stops.
    fn read_input(&mut self) -> ClientResult<Option<Vec<u8>>> {
        let is_publishing = self.publication.is_some();
        let deadline =
            if is_publishing { Instant::now() + IDLE_TIMEOUT } else { self.setup_deadline };
        let mut buffer = [0; 4096];
        while !self.server.feed.is_stopping() {
            if Instant::now() > deadline {
                return Err("the client timed out".into());
            }
            if !is_publishing && self.setup_byte_count > MAX_SETUP_BYTES {
                return Err(format!("no stream key within {MAX_SETUP_BYTES} bytes").into());
            }
            match self.stream.read(&mut buffer) {
                Ok(0) => break,
                Ok(length) => {
                    self.setup_byte_count = self.setup_byte_count.saturating_add(length);
                    return Ok(Some(buffer[..length].to_vec()));
                }
                Err(error) => match error.kind() {
                    io::ErrorKind::WouldBlock
                    | io::ErrorKind::TimedOut
                    | io::ErrorKind::Interrupted => {}
                    _ => return Err(error.into()),
                },
            }
        }
        Ok(None)
    }

    fn handle_results(
        &mut self,
        session: &mut ServerSession,
        results: Vec<ServerSessionResult>,
    ) -> ClientResult<()> {
        for result in results {
            match result {
                ServerSessionResult::OutboundResponse(packet) => {
                    self.stream.write_all(&packet.bytes)?
                }
                ServerSessionResult::RaisedEvent(event) => {
                    let results = self.handle_event(session, event)?;
                    self.handle_results(session, results)?;
                }
                ServerSessionResult::UnhandleableMessageReceived(_) => {}
            }
        }
        Ok(())
    }

    fn handle_event(
        &mut self,
        session: &mut ServerSession,
        event: Event,
    ) -> ClientResult<Vec<ServerSessionResult>> {
        let (kind, timestamp, data) = match event {
            Event::ConnectionRequested { request_id, .. } => {
                return Ok(session.accept_request(request_id)?);
            }
            Event::PublishStreamRequested { request_id, stream_key, .. } => {
                self.start_publication(&stream_key)?;
                return Ok(session.accept_request(request_id)?);
            }
            Event::PlayStreamRequested { .. } => return Err("playback is not offered".into()),
            Event::AudioDataReceived { timestamp, data, .. } => (TagKind::Audio, timestamp, data),
            Event::VideoDataReceived { timestamp, data, .. } => (TagKind::Video, timestamp, data),
            _ => return Ok(Vec::new()),
        };
        if let Some((sink, _)) = &mut self.publication {
            let tag = self.flv.build_tag(kind, timestamp.value, &data);
            sink.write_bytes(self.flv.get_preamble(), &tag)?;
        }
        Ok(Vec::new())
    }

    fn start_publication(&mut self, stream_key: &str) -> ClientResult<()> {
        if self.server.stream_key.is_some_and(|expected| !expected.is_equal_to(stream_key)) {
            return Err("the stream key is wrong".into());
        }
        // An encoder that reconnects may find its previous connection not yet timed out.
        let deadline = Instant::now() + IDLE_TIMEOUT + Duration::from_secs(1);
        let slot = loop {
            match self.server.feed_slot.try_lock() {
                Ok(slot) => break slot,
                Err(TryLockError::Poisoned(error)) => break error.into_inner(),
                Err(_) if Instant::now() < deadline => thread::sleep(POLL_INTERVAL),
                Err(_) => return Err("another encoder is publishing".into()),
            }
        };
        *lock_mutex(&self.server.publisher) = Some(self.address);
        self.publication = Some((FeedSink::new(self.server.feed, Input::Flv, self.address), slot));
        Ok(())
    }
}
