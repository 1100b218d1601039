//! Why a swarm could not run.

use std::io;

use tollbridge_netem::EmptySelectionError;
use tollbridge_node::publisher::PublishError;
use tollbridge_proto::stream::LayoutError;

/// An error of the runner or of one peer process.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum SwarmError {
    /// The settings contradict each other or exceed a limit.
    #[error("{0}")]
    InvalidSettings(String),
    /// The scenario's layer rates cannot be carried.
    #[error("layer_kbps: {0}")]
    Layout(#[from] LayoutError),
    /// An event of the scenario selected no peer.
    #[error(transparent)]
    EmptySelection(#[from] EmptySelectionError),
    /// The operating system refused to create a process.
    #[error("cannot start a peer process: {0}")]
    Spawn(io::Error),
    /// The publisher exited, or another peer did before it was ready.
    #[error("{0}")]
    PeerFailed(String),
    /// The publisher's source or socket failed.
    #[error(transparent)]
    Publish(#[from] PublishError),
    /// A process's specification or output is not valid JSON.
    #[error("invalid message between the runner and a peer: {0}")]
    Message(#[from] serde_json::Error),
    /// The use of CPU or memory could not be read.
    #[error(transparent)]
    Usage(#[from] procfs::ProcError),
    /// Any other operation failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl From<rustix::io::Errno> for SwarmError {
    fn from(errno: rustix::io::Errno) -> Self {
        Self::Io(errno.into())
    }
}
