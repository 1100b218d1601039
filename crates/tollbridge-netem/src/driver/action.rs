//! What the driver tells a runner to do.

use std::net::SocketAddrV4;

use tollbridge_proto::{Bitrate, Instant};

use crate::records::{PeerRole, PeerState, TimelineRow};
use crate::{Fault, LinkId, LinkMode};

/// One change to one peer. Each action is one row of the timeline.
#[derive(Debug, Clone, PartialEq)]
pub struct Action {
    /// When it happens, from the publication of chunk 0.
    pub time: Instant,
    /// What changes.
    pub kind: ActionKind,
    /// The peer's full state after the change.
    pub state: TrueState,
    /// The same state as a record.
    pub row: TimelineRow,
}

/// What an action changes. The new values are in [`Action::state`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ActionKind {
    /// Start a process. [`LinkProfile::derive_for_link`](crate::LinkProfile::derive_for_link)
    /// describes its link.
    Start,
    /// Ask the process to exit (SIGTERM). Its link stays up until it has exited.
    Leave,
    /// End the process without notice (SIGKILL).
    Crash,
    /// Suspend the process (SIGSTOP).
    Pause,
    /// Continue the process (SIGCONT).
    Resume,
    /// Change the uplink and downlink capacities, or their modes.
    SetCapacity,
    /// Change the side. Packets pass only between peers on the same side, and to and from the
    /// publisher.
    SetSide,
    /// Replace the NAT by one at the new address.
    Rebind,
    /// Start or end misbehaviour.
    SetFault,
}

/// The true state of one peer, which the peer itself never sees.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TrueState {
    /// The peer's number in the records, unique across hosts.
    pub peer: u32,
    /// Its access link. Origin `i` is always on link `i`.
    pub link: LinkId,
    /// Origin or viewer.
    pub role: PeerRole,
    /// The state of its process.
    pub process: PeerState,
    /// Its misbehaviour.
    pub fault: Option<Fault>,
    /// Its side of a partition; 0 outside one.
    pub side: u32,
    /// Its public address. A NAT replaces the port.
    pub address: SocketAddrV4,
    /// The uplink capacity. Of a link that follows a trace, it is the mean of the current second.
    pub uplink: Bitrate,
    /// The downlink capacity.
    pub downlink: Bitrate,
    /// How the uplink and the downlink provide those capacities.
    pub modes: [LinkMode; 2],
}

impl TrueState {
    /// Returns whether the process runs, well-behaved or not.
    pub fn is_running(&self) -> bool {
        matches!(self.process, PeerState::Running | PeerState::Corrupt)
    }
}
