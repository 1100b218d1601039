//! Sums the audience, independently of the trees that carry the media.
//!
//! 1. Each viewer reports only itself, to its primary origin, in a packet that leaves anyway. When
//!    it changes its primary origin, it withdraws the report from the previous one.
//! 2. Once a second, the publisher sends each origin the total.
//! 3. Each origin answers with its share: itself and the viewers that report to it. All shares
//!    therefore date from the same moment, and a viewer that has moved is in exactly one.
//!
//! In a large audience, the origins count only a [sample](super::SamplingInterval).
//!
//! Every message is an [`AudienceSummary`](super::AudienceSummary); an empty one is a withdrawal.
//! Any message may be lost: reports are repeated, and expire.

mod counter_history;
mod origin;
mod publisher;
mod summary_table;
#[cfg(test)]
mod tests;
mod viewer;
mod viewer_report;
mod viewer_table;

pub use origin::OriginAggregator;
pub use publisher::PublisherAggregator;
pub use viewer::{ViewerReporter, ViewerSample};

use crate::{Bitrate, Duration};

/// Interval between the publisher's totals.
const TOTAL_INTERVAL: Duration = Duration::from_secs(1);
/// Lifetime of a total and of an origin's share. It outlasts two lost messages.
const TOTAL_LIFETIME: Duration = Duration::from_millis(3_500);

/// The admission state of a viewer's or an origin's uplink, in whole IP packets.
#[derive(Debug, Clone, Copy, Default)]
pub struct UplinkSample {
    /// The uplink that may be granted.
    pub budget: Bitrate,
    /// The uplink that children hold.
    pub granted: Bitrate,
}
