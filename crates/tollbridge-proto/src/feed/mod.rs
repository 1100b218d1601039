//! Which publisher feeds the origins, and what a viewer knows about the feed.
//!
//! Every publisher exchanges a [`FeedStatus`] with every origin. An origin's [`PublisherSelector`]
//! follows one publisher, and reports whether its chunks arrive. A publisher's [`SigningElection`]
//! lets it sign only while no origin that it reaches reports another live epoch. No majority is
//! needed. `docs/stream-format.md` specifies the rules.

mod election;
#[allow(dead_code)]
mod epoch_filter;
mod monitor;
mod selector;
mod status;
#[cfg(test)]
mod tests;

pub use election::{SigningElection, SigningPermission, SigningState};
#[allow(unused_imports)]
pub use epoch_filter::EpochFilter;
pub use monitor::FeedMonitor;
pub use selector::PublisherSelector;
pub use status::{EpochState, FeedStatus};

use crate::Duration;

/// An epoch without a new chunk for this long is no longer live: three chunks in a row are missing.
pub const EPOCH_TIMEOUT: Duration = Duration::from_millis(800);
