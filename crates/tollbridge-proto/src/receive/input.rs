//! The values that the [`Receiver`](super::Receiver) decides on.

use crate::allocation::{RelayState, Supplier};
use crate::delivery::StreamState;
use crate::link::LinkEstimate;
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant, Suite};

/// A viewer and its neighbours at the start of a round.
pub struct RoundInput<'a, S: Suite> {
    pub now: Instant,
    pub stream: &'a StreamState<S>,
    pub link: LinkEstimate,
    /// The neighbours that answer.
    pub suppliers: Vec<Supplier<'a>>,
    pub relay: &'a dyn RelayState,
    /// The uplink that is not granted.
    pub spare: Bitrate,
    pub is_behind_symmetric_nat: bool,
    /// Whether a session to another viewer is open or in its handshake.
    pub has_viewer_session: bool,
    /// The time that the transport needs to open a connection to another viewer.
    pub setup_time: Duration,
}

/// The circumstances in which a block has arrived.
#[derive(Debug, Clone, Copy)]
pub struct Arrival {
    pub now: Instant,
    pub sender: SessionId,
    /// Whether a congestion window at `sender` may hold the next blocks.
    pub has_window: bool,
    /// The time that the block's packet has spent in queues.
    pub queue_delay: Duration,
    /// The time since the viewer's last packet to `sender`.
    pub idle_time: Duration,
    /// The shortest round trip to `sender`.
    pub min_round_trip: Duration,
}
