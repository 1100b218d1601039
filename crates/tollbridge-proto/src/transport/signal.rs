//! The messages with which two transports open a connection.

use super::Locator;

/// The largest payload of a signal. The credentials of a WebRTC connection take about 80 bytes.
pub const MAX_SIGNAL_BYTES: usize = 256;

/// Bytes from another viewer's transport, which the peer does not read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Signal {
    /// The sender. Its datagrams must be passed to the peer with this source.
    pub source: Locator,
    /// At most [`MAX_SIGNAL_BYTES`], which the sender and the introducer may have forged.
    pub payload: Vec<u8>,
}

/// Why a signal was not sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SignalError {
    /// The payload is too long.
    #[error("the signal has {0} bytes, and the limit is {MAX_SIGNAL_BYTES}")]
    TooLong(usize),
    /// The peer has neither dialled the destination nor had a signal from it, or the session with
    /// the introducer has ended.
    #[error("no neighbour has introduced {0}")]
    NoIntroducer(Locator),
}
