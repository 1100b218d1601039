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
