//! The values that the [`Receiver`](super::Receiver) returns.

use smallvec::SmallVec;

use super::requests::Request;
use crate::allocation::Need;
use crate::session::SessionId;
use crate::wire::{Bids, TreePath};
use crate::{Bitrate, Duration, Instant};

/// The commands of one call. The caller executes them in order, before its next call.
pub type Commands = SmallVec<[Command; 8]>;

/// An action that the receiver needs from the connections or from the relay.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Command {
    /// Send `id` all that the viewer holds or bids for there, by `deadline`.
    SendBids { id: SessionId, deadline: Instant, bids: Bids },
    /// Tell `id` its share of the downlink, by `deadline`.
    SendMaxRate { id: SessionId, deadline: Instant, rate: Bitrate },
    /// Send a request, which its receiver answers at once.
    SendRequest(Request),
    /// Ask `id` for a report, which measures the uplink's queue.
    SendProbe { id: SessionId },
    /// Record that `id` gets a new bid, which it answers at once.
    RecordBid { id: SessionId },
    /// Record that `id` has answered after `round_trip`.
    RecordAnswer { id: SessionId, round_trip: Duration },
    /// Record that `id` has not answered a message that was sent at `sent_at`.
    RecordTimeout { id: SessionId, sent_at: Instant },
    /// Count a bid that its receiver has refused.
    CountRefusedBid,
    /// Count a new parent of the received `stripe`.
    CountParentChange { stripe: usize },
    /// Tell the children of `stripe` their new `path`.
    ForwardPath { stripe: usize, path: TreePath },
    /// Restart the estimate of the lag of `stripe` at `lag`.
    ResetLag { stripe: usize, lag: Duration },
    /// Lower the uplink's estimate to the downlink's, which has just collapsed.
    LimitUplink,
}

/// What the age of a verified segment shows about the next ones of its stripe.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct SegmentAge {
    /// Present if the segment came the way that the next ones will.
    pub typical: Option<Duration>,
    /// Present for a base segment that was requested for lack of a parent.
    pub pulled_base: Option<Duration>,
}

/// The state of the receiver that the other components of a viewer adapt to.
#[derive(Debug, Clone, Copy)]
pub struct ReceiverState {
    /// The number of layers that the viewer receives, which is 0 until the base layer starts.
    pub layer_count: usize,
    /// The most valuable stripe for which no supplier is affordable.
    pub unmet_need: Option<Need>,
    /// The delay in the downlink, as of the last update of the link.
    pub queue_delay: Duration,
    /// Whether the downlink's queue is so long that no answer is worth asking for.
    pub is_window_closed: bool,
    /// Whether the downlink has room for the base layer, and none for neighbours' control traffic.
    pub is_base_only: bool,
    /// Whether the viewer has had neither a base parent nor a picture for a whole horizon.
    pub is_refused: bool,
}
