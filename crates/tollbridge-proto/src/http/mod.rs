//! The stream over cacheable HTTP, without I/O.
//!
//! An origin answers [`ResourceName`]s from a [`Catalog`]. A viewer emits [`HttpCommand`]s for the
//! segments that the overlay does not supply in time, and verifies the responses.
//! `docs/http-holder.md` specifies the resources and the policy.

mod body;
mod catalog;
mod command;
pub(crate) mod fetcher;
mod name;
mod state;
#[cfg(test)]
mod tests;

pub use body::{MAX_BODY_BYTES, count_wire_bytes, encode_segments, is_valid_body};
pub use catalog::{Catalog, Lookup};
pub use command::{HttpCommand, HttpCounters, HttpFailure, HttpSource, HttpSources, RequestId};
pub use name::{CachePolicy, ParseNameError, Part, ResourceName, SegmentRange};
pub(crate) use state::EpochRun;
pub use state::{HttpState, HttpTerms};
