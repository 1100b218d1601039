//! Signs the chunks of a source and feeds them to the origins.

mod schedule;
mod signer;
mod synthetic;
#[cfg(test)]
mod tests;
#[cfg(feature = "encoder")]
mod video;

use std::error::Error;
use std::io;

use pollster::block_on;
use tollbridge_media::IngestStatus;
use tollbridge_proto::stream::{ChunkHeader, Layout, SigningKey};
use tollbridge_proto::{Duration, LAYER_COUNT};

pub use schedule::Schedule;
pub use synthetic::PacedSyntheticSource;
#[cfg(feature = "encoder")]
pub use video::{VideoSource, start_encoder};

use self::signer::Signer;
use crate::{DatagramSocket, Node, NodeHandle};

/// The error of a [`ChunkSource`].
pub type SourceError = Box<dyn Error + Send + Sync>;

/// A producer of layered chunks in real time.
pub trait ChunkSource: Send {
    /// Blocks until the publication time of the next chunk, and no longer than about 200 ms.
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError>;

    /// Asks for other layer rates from the next keyframe on.
    fn set_layout(&mut self, layout: Layout) -> Result<(), SourceError>;

    /// Numbers later chunks by `schedule`. It is called after each output that is dropped between
    /// two epochs, because the stream clock comes from the origins.
    fn set_schedule(&mut self, schedule: Schedule);

    /// Asks for a keyframe chunk as soon as possible, to start an epoch with.
    fn request_keyframe(&mut self);

    /// Asks the source to yield the input that it holds, and then a chunk that is marked as the
    /// last or [`SourceOutput::End`]. It may be called repeatedly.
    fn request_end(&mut self);

    /// Returns whether the chunks repeat one picture because the feed has no new one. The node's
    /// health check then fails, and a healthy standby takes over.
    fn is_picture_frozen(&self) -> bool {
        false
    }

    /// Returns the state of the input, if the source has one. A fault counts like a frozen picture.
    fn get_ingest_status(&self) -> Option<IngestStatus> {
        None
    }
}

/// What a [`ChunkSource`] has for one publication time.
#[derive(Debug)]
pub enum SourceOutput {
    /// A chunk and the payload of each layer. Numbers rise, and jump after an outage. The
    /// publisher sets the header's epoch.
    Chunk(ChunkHeader, Box<[Vec<u8>; LAYER_COUNT]>),
    /// Nothing; the viewers will report a skip.
    Idle,
    /// The source is exhausted, which ends the broadcast.
    End,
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
    /// The source ended, and no origin has confirmed the end.
    #[error("no origin answers, so the end of the broadcast was not published")]
    Unreachable,
    /// Origins have the end, and none has synced it to its disk.
    #[error(
        "no origin has stored the end of the broadcast, so their restart would undo it; their logs have the cause"
    )]
    EndNotStored,
}

/// The signing side of a broadcast.
#[derive(Debug)]
pub struct Publisher {
    /// Signs the chunks.
    pub signing_key: SigningKey,
    /// The schedule with which the source has started.
    pub schedule: Schedule,
    /// The initial layer rates.
    pub layout: Layout,
    /// Whether the three middle rates follow the audience.
    pub adapts_layer_rates: bool,
    /// The time after which the broadcast ends, if the source lasts that long.
    pub duration: Option<Duration>,
}

impl Publisher {
    /// Runs `node` on this thread and `source` on another, until the broadcast has ended or the
    /// node is drained. A drain does not end the broadcast: another publisher can continue it.
    ///
    /// While the origins follow another publisher, the source runs and its chunks are dropped.
    pub fn run(
        self,
        node: Node<impl DatagramSocket>,
        source: &mut dyn ChunkSource,
    ) -> Result<(), PublishError> {
        let handle = node.get_handle();
        std::thread::scope(|scope| {
            let signer = scope.spawn(|| {
                let _drain = DrainOnDrop(&handle);
                Signer::new(self, &handle, source).run()
            });
            node.run()?;
            signer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })
    }
}

/// Stops the node when the signing thread ends, even by a panic.
struct DrainOnDrop<'a>(&'a NodeHandle);

impl Drop for DrainOnDrop<'_> {
    fn drop(&mut self) {
        block_on(self.0.start_drain());
    }
}
