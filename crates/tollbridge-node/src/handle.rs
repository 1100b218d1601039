//! Control of a running node from other threads.

use std::os::unix::net::UnixDatagram;
use std::sync::atomic::{AtomicBool, AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use tokio::sync::{mpsc, oneshot, watch};
use tollbridge_media::IngestStatus;
use tollbridge_proto::session::{Contact, PublicKey, SessionCrypto};
use tollbridge_proto::stream::{Segment, VerifyingKey};
use tollbridge_proto::update::SignedUpdate;
use tollbridge_proto::{
    DEFAULT_PRIORITY, Duration, Instant, Peer, PeerConfig, Role, SigningState, StandardSuite,
    Status, ViewerLimits,
};

use crate::playout::{ChunkReader, PlayoutLog};
use crate::resolver::ResolverInput;
use crate::revocations::RevocationStore;
use crate::token_verifier::TokenVerifier;

type PeerAccess = Box<dyn FnOnce(&mut Peer<StandardSuite>, Instant) + Send>;

/// A request to the event loop.
pub(crate) enum Command {
    GetStatus(oneshot::Sender<(Status, ViewerLimits)>),
    UpdateLimits(Box<dyn FnOnce(&mut ViewerLimits) + Send>, oneshot::Sender<ViewerLimits>),
    SendServerReports(Vec<u8>),
    AccessPeer(PeerAccess),
    SetOrigins(Vec<Contact>),
    Drain,
}

/// The error of a request to a node that no longer runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the node has stopped")]
pub struct NodeStopped;

/// The HLS clients of one origin, or those of its segments over HTTP.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct HlsStatus {
    /// The clients that have made a request recently.
    pub viewer_count: u32,
    /// The bytes of all responses since the start.
    pub sent_byte_count: u64,
}

/// A cheaply cloned handle to a [`Node`](crate::Node). Its futures run on any executor.
#[derive(Debug, Clone)]
pub struct NodeHandle(Arc<Shared>);

/// The stream's public keys, and the node's own.
#[derive(Debug, Clone, Copy)]
pub struct PublicKeys {
    /// Verifies chunk signatures.
    pub verifying_key: VerifyingKey,
    /// The publishers' session key.
    pub feed_key: PublicKey,
    /// Verifies viewer tokens, if the stream requires them.
    pub token_key: Option<VerifyingKey>,
    /// This node's session key.
    pub session_key: PublicKey,
}

#[derive(Debug)]
struct Shared {
    role: Role,
    public_keys: PublicKeys,
    playout_delay: Duration,
    token_verifier: Option<TokenVerifier>,
    revocation_store: OnceLock<RevocationStore>,
    /// Receives the updates that the peer learns.
    resolver: OnceLock<std::sync::mpsc::Sender<ResolverInput>>,
    update_number: AtomicU64,
    commands: mpsc::Sender<Command>,
    wake_sender: UnixDatagram,
    playout: watch::Receiver<PlayoutLog>,
    final_status: OnceLock<(Status, ViewerLimits)>,
    is_end_requested: AtomicBool,
    priority: AtomicU8,
    ingest_status: watch::Sender<Option<IngestStatus>>,
    hls_status: watch::Sender<HlsStatus>,
    http_status: watch::Sender<HlsStatus>,
}

impl NodeHandle {
    pub(crate) fn new(
        config: &PeerConfig,
        commands: mpsc::Sender<Command>,
        wake_sender: UnixDatagram,
        playout: watch::Receiver<PlayoutLog>,
    ) -> Self {
        Self(Arc::new(Shared {
            role: config.role,
            public_keys: PublicKeys {
                verifying_key: config.descriptor.verifying_key,
                feed_key: config.descriptor.feed_key,
                token_key: config.descriptor.token_key,
                session_key: StandardSuite::derive_public_key(&config.secret_key),
            },
            playout_delay: config.descriptor.playout_delay,
            token_verifier: TokenVerifier::new(&config.descriptor),
            revocation_store: OnceLock::new(),
            resolver: OnceLock::new(),
            update_number: AtomicU64::new(0),
            commands,
            wake_sender,
            playout,
            final_status: OnceLock::new(),
            is_end_requested: AtomicBool::new(false),
            priority: AtomicU8::new(DEFAULT_PRIORITY),
            ingest_status: watch::Sender::new(None),
            hls_status: watch::Sender::default(),
            http_status: watch::Sender::default(),
        }))
    }

    /// Returns the part that the node plays.
    pub fn get_role(&self) -> Role {
        self.0.role
    }

    /// Returns the keys that the node was created with.
    pub fn get_public_keys(&self) -> PublicKeys {
        self.0.public_keys
    }

    /// Returns the time from the publication of a chunk to its playout.
    pub fn get_playout_delay(&self) -> Duration {
        self.0.playout_delay
    }

    /// Returns a reader of the chunks that a viewer plays. It starts with the next chunk, or with
    /// the viewer's first one if that was played in the last 4 s.
    pub fn read_chunks(&self) -> ChunkReader {
        ChunkReader::start_at_next_chunk(self.0.playout.clone())
    }

    /// Returns a reader that starts at the latest keyframe, for a decoder.
    pub fn read_chunks_from_keyframe(&self) -> ChunkReader {
        ChunkReader::start_at_keyframe(self.0.playout.clone())
    }

    /// Returns a snapshot of the peer; after the node has stopped, the last one.
    pub async fn get_status(&self) -> Status {
        self.get_status_and_limits().await.0
    }

    /// Returns the limits in force.
    pub async fn get_limits(&self) -> ViewerLimits {
        self.get_status_and_limits().await.1
    }

    /// Changes the limits atomically and returns the result. Children beyond the new limits are
    /// handed over first.
    pub async fn update_limits(
        &self,
        update: impl FnOnce(&mut ViewerLimits) + Send + 'static,
    ) -> Result<ViewerLimits, NodeStopped> {
        self.send_request(|reply| Command::UpdateLimits(Box::new(update), reply)).await
    }

    /// Replaces the origins' addresses, for example after their host names are resolved again.
    pub async fn set_origins(&self, origins: Vec<Contact>) -> Result<(), NodeStopped> {
        self.send_command(Command::SetOrigins(origins)).await
    }

    /// Gives the peer the update that its origins come from, and sends later ones to `resolver`.
    pub(crate) async fn connect_resolver(
        &self,
        (number, update): (u64, Option<SignedUpdate>),
        resolver: std::sync::mpsc::Sender<ResolverInput>,
    ) -> Result<(), NodeStopped> {
        self.0.resolver.get_or_init(|| resolver);
        self.set_update_number(number);
        let restore = move |peer: &mut Peer<_>, now| peer.restore_update(now, number, update);
        self.send_command(Command::AccessPeer(Box::new(restore))).await
    }

    pub(crate) fn forward_update(&self, update: SignedUpdate) {
        // A send fails only after the resolver is dropped.
        self.0.resolver.get().map(|resolver| resolver.send(ResolverInput::Update(update)));
    }

    /// Returns the number of the signed update that the node's origins come from, or 0.
    pub fn get_update_number(&self) -> u64 {
        self.0.update_number.load(Ordering::Acquire)
    }

    pub(crate) fn set_update_number(&self, number: u64) {
        self.0.update_number.store(number, Ordering::Release);
    }

    /// At a publisher, returns a reading of the host's clock, and the signing state at that time.
    pub(crate) async fn get_signing_state(&self) -> Result<(Instant, SigningState), NodeStopped> {
        self.access_peer(|peer, now| Some((now, peer.get_signing_state(now)?)))
            .await?
            .ok_or(NodeStopped)
    }

    /// Sends the segments of one chunk to the origins. Returns whether the signing state permits it.
    pub(crate) async fn publish_chunk(
        &self,
        segments: Vec<Arc<Segment>>,
    ) -> Result<bool, NodeStopped> {
        self.access_peer(|peer, now| peer.publish_chunk(now, segments)).await
    }

    /// Sends `payload` to the servers of the other role, unreliably.
    pub(crate) async fn send_server_reports(&self, payload: Vec<u8>) -> Result<(), NodeStopped> {
        self.send_command(Command::SendServerReports(payload)).await
    }

    /// Runs `access` on the event loop, with the peer and its time.
    pub(crate) async fn access_peer<T: Send + 'static>(
        &self,
        access: impl FnOnce(&mut Peer<StandardSuite>, Instant) -> T + Send + 'static,
    ) -> Result<T, NodeStopped> {
        // The requester may have disconnected.
        self.send_request(|reply| {
            Command::AccessPeer(Box::new(|peer, now| _ = reply.send(access(peer, now))))
        })
        .await
    }

    /// Makes the [`Publisher`](crate::publisher::Publisher) publish the input that its source holds,
    /// and then end the broadcast for every viewer. A standby only stops.
    pub fn request_end(&self) {
        self.0.is_end_requested.store(true, Ordering::Relaxed);
    }

    /// Makes the node hand its children over and stop, which takes at most 3 s.
    pub async fn start_drain(&self) {
        // A node that has stopped needs no drain.
        let _ = self.send_command(Command::Drain).await;
    }

    /// Returns whether the node has stopped.
    pub fn is_stopped(&self) -> bool {
        self.0.commands.is_closed()
    }

    /// Completes when the node has stopped.
    pub async fn wait_until_stopped(&self) {
        self.0.commands.closed().await;
    }

    /// Returns `None` if the stream requires no token.
    pub(crate) fn get_token_verifier(&self) -> Option<TokenVerifier> {
        self.0.token_verifier
    }

    pub(crate) fn get_revocation_store(&self) -> &OnceLock<RevocationStore> {
        &self.0.revocation_store
    }

    pub(crate) fn is_end_requested(&self) -> bool {
        self.0.is_end_requested.load(Ordering::Relaxed)
    }

    /// Sets a publisher's [priority](tollbridge_proto::SourceState::priority), from its next chunk on.
    pub fn set_priority(&self, priority: u8) {
        self.0.priority.store(priority, Ordering::Relaxed);
    }

    pub(crate) fn get_priority(&self) -> u8 {
        self.0.priority.load(Ordering::Relaxed)
    }

    pub(crate) fn set_ingest_status(&self, status: Option<IngestStatus>) {
        self.0.ingest_status.send_replace(status);
    }

    /// Returns the state of a publisher's input, if its source has one.
    pub(crate) fn get_ingest_status(&self) -> Option<IngestStatus> {
        self.0.ingest_status.borrow().clone()
    }

    /// At an origin, sets the HLS figures of the dashboard and the metrics.
    pub fn set_hls_status(&self, status: HlsStatus) {
        self.0.hls_status.send_replace(status);
    }

    /// Returns the last value of [`set_hls_status`](Self::set_hls_status).
    pub fn get_hls_status(&self) -> HlsStatus {
        *self.0.hls_status.borrow()
    }

    #[cfg(feature = "public")]
    pub(crate) fn set_http_status(&self, status: HlsStatus) {
        self.0.http_status.send_replace(status);
    }

    pub(crate) fn get_http_status(&self) -> HlsStatus {
        *self.0.http_status.borrow()
    }

    /// Runs `read` under the log's lock. It is a function pointer, so that it cannot capture a handle:
    /// a nested read lock deadlocks with the event loop's pending write.
    pub(crate) fn read_playout_log<T>(&self, read: fn(&PlayoutLog) -> T) -> T {
        read(&self.0.playout.borrow())
    }

    pub(crate) async fn get_status_and_limits(&self) -> (Status, ViewerLimits) {
        match self.send_request(Command::GetStatus).await {
            Ok(snapshot) => snapshot,
            Err(NodeStopped) => self.0.final_status.get().cloned().unwrap_or_default(),
        }
    }

    pub(crate) fn set_final_status(&self, snapshot: (Status, ViewerLimits)) {
        self.0.final_status.get_or_init(|| snapshot);
    }

    async fn send_request<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Result<T, NodeStopped> {
        let (reply, response) = oneshot::channel();
        self.send_command(create_command(reply)).await?;
        // A command that is queued while the loop stops is neither answered nor dropped.
        tokio::select! {
            biased;
            result = response => result.map_err(|_| NodeStopped),
            () = self.wait_until_stopped() => Err(NodeStopped),
        }
    }

    async fn send_command(&self, command: Command) -> Result<(), NodeStopped> {
        self.0.commands.send(command).await.map_err(|_| NodeStopped)?;
        self.wake_loop();
        Ok(())
    }

    pub(crate) fn wake_loop(&self) {
        // This fails only if the loop has wake-ups pending already, or has just stopped.
        let _ = self.0.wake_sender.send(&[0]);
    }
}
