//! The value by which a viewer's fetcher follows its receiver.

use crate::wire::StripeSet;
use crate::{Bitrate, Duration};

/// What the overlay supplies, and what its downlink allows.
#[derive(Debug, Clone, Copy)]
pub struct OverlayState {
    /// The received stripes that have a working parent.
    pub supplied_stripes: StripeSet,
    /// Whether the downlink has room for a stripe that no neighbour offers at its value.
    pub has_unmet_need: bool,
    /// The received layers whose missing segments a full downlink does not explain.
    pub carried_layer_count: usize,
    /// The rate to which the downlink's estimate lets the subscriptions rise.
    pub downlink_limit: Bitrate,
    /// The time since the last packet from any neighbour.
    pub silence: Duration,
}
