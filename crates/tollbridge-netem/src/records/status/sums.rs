//! The sums that stand for the status samples of one link class in one second.

use std::ops::AddAssign;

use serde::{Deserialize, Serialize};
use tollbridge_proto::LAYER_COUNT;

use crate::records::Histogram;

/// Defines a struct of sums, and `+=` for each of its fields.
macro_rules! define_sums {
    ($(#[$doc:meta])* $name:ident { $($(#[$field_doc:meta])* $field:ident: $kind:ty,)* }) => {
        $(#[$doc])*
        #[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[serde(default)]
        pub struct $name {
            $($(#[$field_doc])* pub $field: $kind,)*
        }

        impl AddAssign<&Self> for $name {
            fn add_assign(&mut self, other: &Self) {
                $(self.$field += &other.$field;)*
            }
        }
    };
}

define_sums! {
    /// Sums over the samples of peers that relay.
    UplinkSums {
        /// Number of samples.
        sample_count: u64,
        /// The true capacity.
        capacity_kbps: u64,
        /// The estimate, limited to the true capacity.
        estimate_kbps: u64,
        /// The uplink that may be granted, limited to the estimate above.
        budget_kbps: u64,
        /// The uplink that is granted, limited to the budget above.
        granted_kbps: u64,
        /// The uplink that is granted beyond the true capacity.
        overgranted_kbps: u64,
        /// The uplink price.
        price: u64,
    }
}

define_sums! {
    /// Sums over status samples. Byte and event counts are increases since each previous sample.
    ClassSample {
        /// Number of samples.
        sample_count: u64,
        /// Time since each peer's previous sample.
        interval_ms: u64,
        /// The uplinks that refused or shed children recently.
        uplinks_in_demand: UplinkSums,
        /// The other uplinks.
        uplinks_not_in_demand: UplinkSums,
        /// Bytes of pushed blocks.
        media_bytes: u64,
        /// Bytes of requested blocks.
        repair_bytes: u64,
        /// Bytes of control messages.
        control_bytes: u64,
        /// Bytes of padding.
        probe_bytes: u64,
        /// Times that a stripe moved to another parent.
        parent_change_count: u64,
        /// Of those, the moves on the base layer.
        base_parent_change_count: u64,
        /// Resident memory, in a swarm.
        memory_kib: u64,
        /// Estimate over true capacity in percent, of uplinks in demand, 2 s or more after a
        /// change.
        uplink_estimate_percent: Histogram,
        /// The same for the downlinks that cannot carry the top layer.
        downlink_estimate_percent: Histogram,
        /// The measured queueing delay of uplinks in demand, 2 s or more after a change.
        uplink_queue_ms: Histogram,
        /// Hops from an origin in the base tree.
        base_depth: Histogram,
        /// Time from publication to arrival on a viewer's slowest stripe.
        lag_ms: Histogram,
        /// Viewers that have run for 10 s, by [`LayerState::to_code`].
        layer_states: Histogram,
    }
}

/// The layer counts that show what limits a viewer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct LayerState {
    /// Layers that the true downlink holds.
    pub downlink: usize,
    /// Layers that the downlink estimate holds.
    pub estimate: usize,
    /// Layers that the viewer receives or bids for.
    pub target: usize,
    /// Layers in the last reported chunk.
    pub played: usize,
}

impl LayerState {
    /// Returns the four counts as the decimal digits of one number.
    pub fn to_code(self) -> u32 {
        let counts = [self.downlink, self.estimate, self.target, self.played];
        counts.iter().fold(0, |code, &count| code * 10 + count.min(LAYER_COUNT) as u32)
    }

    /// The inverse of [`Self::to_code`].
    pub fn from_code(code: u32) -> Self {
        let [downlink, estimate, target, played] =
            [1_000, 100, 10, 1].map(|divisor| ((code / divisor % 10) as usize).min(LAYER_COUNT));
        Self { downlink, estimate, target, played }
    }
}
