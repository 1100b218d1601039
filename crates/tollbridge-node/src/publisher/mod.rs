//! Signs the chunks of a source and feeds them to the origins.

mod synthetic;
#[cfg(feature = "encoder")]
mod video;

use std::error::Error;
use std::io;

use pollster::block_on;
use tollbridge_proto::audience::LayerRateController;
use tollbridge_proto::stream::{
    ChunkHeader, Layout, SigningKey, get_chunk_at, get_chunk_time, sign_chunk,
};
use tollbridge_proto::{Instant, LAYER_COUNT, StandardSuite};

pub use synthetic::PacedSyntheticSource;
#[cfg(feature = "encoder")]
pub use video::start_encoder;

use crate::files::{PublisherState, StateError};
use crate::{DatagramSocket, Node, NodeHandle, read_clock, sleep_until};

/// Consecutive chunks past their playout time after which a source counts as off schedule.
const MAX_EXPIRED_CHUNK_COUNT: u32 = 25;

/// The error of a [`ChunkSource`].
pub type SourceError = Box<dyn Error + Send + Sync>;

/// A producer of layered chunks in real time.
pub trait ChunkSource: Send {
    /// Blocks until the publication time of the next chunk, and no longer than about 200 ms.
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError>;

    /// Asks for other layer rates from the next keyframe on.
    fn set_layout(&mut self, layout: Layout) -> Result<(), SourceError>;
}

/// What a [`ChunkSource`] has for one publication time.
#[derive(Debug)]
pub enum SourceOutput {
    /// A chunk and the payload of each layer. Numbers rise, and jump after an outage.
    Chunk(ChunkHeader, Box<[Vec<u8>; LAYER_COUNT]>),
    /// Nothing; the viewers will report a skip.
    Idle,
    /// The source is exhausted, which ends the broadcast.
    End,
}

/// Ties chunk numbers to the host's clock.
#[derive(Debug, Clone, Copy)]
pub struct Schedule {
    /// The first chunk to publish.
    pub first_chunk: u32,
    /// When to publish it.
    pub first_chunk_at: Instant,
}

/// Why publishing stopped before the end of the broadcast.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum PublishError {
    /// The socket failed.
    #[error("the socket failed")]
    Socket(#[from] io::Error),
    /// The source failed.
    #[error(transparent)]
    Source(#[from] SourceError),
    /// The source's clock has fallen behind the stream clock, as after a suspend of the host.
    #[error("the source is {0} ms behind the stream clock, so no viewer can play its chunks")]
    BehindSchedule(u64),
    /// A chunk number could not be reserved.
    #[error(transparent)]
    State(#[from] StateError),
}

/// The signing side of a broadcast.
#[derive(Debug)]
pub struct Publisher {
    /// Signs the chunks.
    pub signing_key: SigningKey,
    /// Guards the chunk numbers. It may be absent only if `signing_key` is never used again.
    pub state: Option<PublisherState>,
    /// When chunks are due. The source must follow the same schedule.
    pub schedule: Schedule,
    /// The initial layer rates.
    pub layout: Layout,
    /// Whether the three middle rates follow the audience.
    pub adapts_layer_rates: bool,
    /// The chunk that ends the broadcast, if the source lasts that long.
    pub last_chunk: Option<u32>,
}

impl Schedule {
    /// Returns the publication time of `chunk`.
    pub fn get_publication_time(&self, chunk: u32) -> Instant {
        self.first_chunk_at + get_chunk_time(chunk.saturating_sub(self.first_chunk))
    }

    /// Returns the latest chunk whose publication time is not after `now`, or else the first.
    pub fn get_due_chunk(&self, now: Instant) -> u32 {
        self.first_chunk.saturating_add(get_chunk_at(now - self.first_chunk_at))
    }
}

impl Publisher {
    /// Runs `node` on this thread and `source` on another, until the broadcast has ended or the
    /// node is drained. A drain does not end the broadcast: a new publisher can continue it.
    pub fn run(
        mut self,
        node: Node<impl DatagramSocket>,
        source: &mut dyn ChunkSource,
    ) -> Result<(), PublishError> {
        let handle = node.get_handle();
        std::thread::scope(|scope| {
            let signer = scope.spawn(|| {
                let _drain = DrainOnDrop(&handle);
                self.publish_chunks(&handle, source)
            });
            node.run()?;
            signer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        Ok(self.state.map_or(Ok(()), PublisherState::close)?)
    }

    fn publish_chunks(
        &mut self,
        node: &NodeHandle,
        source: &mut dyn ChunkSource,
    ) -> Result<(), PublishError> {
        let mut next_chunk = self.schedule.first_chunk;
        let mut rate_controller = LayerRateController::new(self.layout, read_clock());
        let mut expired_count = 0;
        while !node.is_stopped() {
            let output = source.wait_for_output()?;
            let due_chunk = self.schedule.get_due_chunk(read_clock()).max(next_chunk);
            let is_last = |chunk| {
                node.is_end_requested() || self.last_chunk.is_some_and(|last| chunk >= last)
            };
            let (header, payloads) = match output {
                SourceOutput::Chunk(header, payloads) => {
                    (ChunkHeader { is_last: is_last(header.chunk), ..header }, payloads)
                }
                SourceOutput::Idle if !is_last(due_chunk) => continue,
                SourceOutput::Idle | SourceOutput::End => {
                    sleep_until(self.schedule.get_publication_time(due_chunk));
                    (self.build_end_header(due_chunk), Box::default())
                }
            };
            let lateness = read_clock() - self.schedule.get_publication_time(header.chunk);
            expired_count = if lateness > node.get_playout_delay() { expired_count + 1 } else { 0 };
            if expired_count > MAX_EXPIRED_CHUNK_COUNT {
                return Err(PublishError::BehindSchedule(lateness.as_millis()));
            }
            self.layout = header.layout;
            next_chunk = header.chunk.saturating_add(1);
            if self.publish_chunk(node, &header, &payloads)? && header.is_last {
                tracing::info!(chunk = header.chunk, "published the last chunk");
                // Origins may still request its blocks until it is played.
                std::thread::sleep(node.get_playout_delay().into());
                break;
            }
            if self.adapts_layer_rates && header.is_keyframe() {
                let audience = block_on(node.get_status()).audience;
                if let Some(layout) = rate_controller.propose_layout(read_clock(), &audience) {
                    tracing::info!(layer_kbps = ?layout.get_cumulative_kbps(), "changing the rates");
                    source.set_layout(layout)?;
                }
            }
        }
        Ok(())
    }

    /// Returns whether the chunk was signed and handed to the node.
    fn publish_chunk(
        &mut self,
        node: &NodeHandle,
        header: &ChunkHeader,
        payloads: &[Vec<u8>; LAYER_COUNT],
    ) -> Result<bool, StateError> {
        if let Some(state) = &mut self.state {
            state.claim_chunk(header.chunk)?;
        }
        let is_published = match sign_chunk::<StandardSuite>(&self.signing_key, header, payloads) {
            Ok(segments) => block_on(node.publish_chunk(segments)).is_ok(),
            Err(error) => {
                tracing::warn!(%error, chunk = header.chunk, "dropped a chunk");
                false
            }
        };
        self.state.as_mut().map_or(Ok(()), PublisherState::renew_reservation)?;
        Ok(is_published)
    }

    fn build_end_header(&self, chunk: u32) -> ChunkHeader {
        let publication_time = get_chunk_time(chunk);
        ChunkHeader { chunk, publication_time, layout: self.layout, switch_mask: 0, is_last: true }
    }
}

/// Stops the node when the signing thread ends, even by a panic.
struct DrainOnDrop<'a>(&'a NodeHandle);

impl Drop for DrainOnDrop<'_> {
    fn drop(&mut self) {
        block_on(self.0.start_drain());
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::session::PublicKey;
    use tollbridge_proto::stream::{StreamCrypto, SyntheticSource};
    use tollbridge_proto::{Duration, PeerConfig, Role, StreamDescriptor};

    use super::*;
    use crate::{UdpSocket, create_viewer_config};

    const SIGNING_KEY: SigningKey = SigningKey([1; 32]);

    /// Yields the given chunk numbers at once, whatever the schedule.
    struct ScriptedSource(std::vec::IntoIter<u32>);

    #[test]
    fn source_that_repeats_a_number_stops_the_publisher() {
        let result = run_publisher(read_clock(), vec![1000, 1001, 1001]);
        assert!(matches!(result, Err(PublishError::State(StateError::ChunkReused { .. }))));
    }

    #[test]
    fn source_that_stays_behind_schedule_stops_the_publisher() {
        let result = run_publisher(read_clock() - Duration::from_secs(20), (1000..1050).collect());
        assert!(matches!(result, Err(PublishError::BehindSchedule(_))), "{result:?}");
    }

    fn run_publisher(first_chunk_at: Instant, chunks: Vec<u32>) -> Result<(), PublishError> {
        let verifying_key = StandardSuite::derive_verifying_key(&SIGNING_KEY);
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(file.path(), PublisherState::format_initial_file(verifying_key))?;
        let descriptor = StreamDescriptor {
            verifying_key,
            feed_key: PublicKey([2; 32]),
            origins: Vec::new(),
            playout_delay: Duration::from_secs(3),
            token_key: None,
        };
        let role = Role::Publisher { stream_time: get_chunk_time(1000) };
        let config = PeerConfig { role, ..create_viewer_config(descriptor)? };
        let node = Node::new(config, UdpSocket::bind(([127, 0, 0, 1], 0).into())?)?;
        let publisher = Publisher {
            signing_key: SIGNING_KEY,
            state: Some(PublisherState::open(file.path(), verifying_key)?),
            schedule: Schedule { first_chunk: 1000, first_chunk_at },
            layout: create_layout(),
            adapts_layer_rates: false,
            last_chunk: None,
        };
        publisher.run(node, &mut ScriptedSource(chunks.into_iter()))
    }

    fn create_layout() -> Layout {
        Layout::new([10, 20, 30, 40, 50]).unwrap()
    }

    impl ChunkSource for ScriptedSource {
        fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
            let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 1.0);
            let chunk = self.0.next().ok_or("the publisher accepted every chunk")?;
            Ok(SourceOutput::Chunk(source.build_header(chunk, create_layout()), Box::default()))
        }

        fn set_layout(&mut self, _: Layout) -> Result<(), SourceError> {
            Ok(())
        }
    }
}
