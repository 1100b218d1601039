//! The Tollbridge peer as a deterministic state machine.
//!
//! [`Peer`] is the publisher, an origin or a viewer. It opens no socket, starts no thread and reads
//! no clock: the caller passes in datagrams and the time, and sends what the peer returns. The
//! same code therefore runs on a real socket and in the simulator. Media is opaque bytes.

mod allocation;
pub mod audience;
mod clock;
mod config;
mod connection;
mod delivery;
mod event;
mod feed;
pub mod http;
pub mod http_client;
pub mod inbox;
pub mod link;
mod manifest;
mod membership;
mod parameters;
mod receive;
mod role;
mod round_trip;
pub mod session;
mod status;
pub mod stream;
mod suite;
mod throttle;
mod token_bucket;
pub mod tokens;
pub mod transport;
mod units;
pub mod update;
// Public only for the tests and the fuzz target that act as a neighbour.
#[doc(hidden)]
pub mod wire;

pub use clock::StreamClock;
pub use config::{Mechanisms, PeerConfig, Role, StreamDescriptor, ViewerLimits};
pub use event::{Event, PacketBuffer, PlayedChunk, SkipReason, Transmit};
pub use feed::{
    DEFAULT_PRIORITY, EndLedger, EndNumbers, EndReport, EndSnapshot, EndState, MeshReport,
    OriginReport, PlaylistReport, RequestError, SigningPermission, SigningState, SourceState,
};
pub use manifest::{ManifestOrigin, RtpPlatform, StreamManifest};
pub use parameters::EPOCH_TIMEOUT;
pub use role::{
    Egress, FileAllowance, MAX_SERVER_REPORTS_BYTES, MediaAllowance, Peer, UpdateClient,
};
pub use status::{
    Counters, FeedSummary, Load, Phase, RelayStatus, Status, StripeStatus, TrafficBytes,
};
pub use suite::{StandardSuite, Suite};
pub use token_bucket::TokenBucket;
pub use transport::Locator;
pub use units::{Bitrate, Duration, Instant};
pub use wire::RelayLoad;

/// Number of cumulative layers in a stream.
pub const LAYER_COUNT: usize = 5;
/// Media time in one chunk. Chunk `n` is published at stream time `n * CHUNK_DURATION`.
pub const CHUNK_DURATION: Duration = Duration::from_millis(200);
/// Largest datagram. With the headers of a WebRTC data channel it fits one packet of a browser.
pub const MAX_DATAGRAM_BYTES: usize = 1_100;
