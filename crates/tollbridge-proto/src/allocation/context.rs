//! What one round of bids and requests is decided on.

use super::Supplier;
use crate::parameters::Deadlines;
use crate::session::SessionId;
use crate::stream::{Layout, get_chunk_at};
use crate::wire::ChunkMask;
use crate::{Bitrate, Duration, Instant, Mechanisms};

/// What a viewer holds and passes on of each stripe.
pub trait RelayState {
    /// Returns the number of peers that receive `stripe` through the viewer, itself included.
    fn get_subtree_size(&self, stripe: usize) -> u16;
    /// Returns the chunks of `stripe` that the viewer has granted to any child.
    fn get_relayed_chunks(&self, stripe: usize) -> ChunkMask;
    /// Returns the age at which a segment of `stripe` is expected.
    fn get_expected_lag(&self, stripe: usize) -> Duration;
    fn get_newest_chunk(&self, stripe: usize) -> Option<u32>;
}

/// A viewer and its neighbours at one moment.
pub struct SchedulingContext<'a> {
    pub now: Instant,
    pub deadlines: Deadlines,
    pub layout: Layout,
    pub mechanisms: Mechanisms,
    /// The user's limit on the layers.
    pub max_layer_count: usize,
    pub downlink_capacity: Bitrate,
    /// The rate to which an upgrade may raise the subscriptions.
    pub downlink_limit: Bitrate,
    /// Whether a recent overload caps the subscriptions, so that each upgrade is a trial.
    pub is_capped: bool,
    /// The time that a bid spends in the uplink, or zero if that leaves time for requests.
    pub uplink_delay: Duration,
    /// The uplink that is not granted.
    pub spare: Bitrate,
    pub is_behind_symmetric_nat: bool,
    /// Whether the viewer has had neither a base parent nor a picture for a whole horizon.
    pub is_refused: bool,
    pub relay: &'a dyn RelayState,
    /// The neighbours that answer.
    pub suppliers: Vec<Supplier<'a>>,
}

impl<'a> SchedulingContext<'a> {
    pub fn find_supplier(&self, id: SessionId) -> Option<&Supplier<'a>> {
        self.suppliers.iter().find(|supplier| supplier.id == id)
    }

    /// Returns the chunk that suppliers push when a bid that is sent now has passed `uplink_delay`.
    pub fn predict_bid_arrival_chunk(&self) -> u32 {
        get_chunk_at(
            self.deadlines.stream_time + self.uplink_delay - self.relay.get_expected_lag(0),
        )
    }
}
