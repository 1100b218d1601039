//! Which missing segment is requested, when, and from which holder.

mod base_pull;
mod download_scheduler;
mod planner;
pub(super) mod request_backoff;

pub use base_pull::BasePull;
#[cfg(test)]
pub use download_scheduler::{Answer, Schedule};
pub use download_scheduler::{DownloadScheduler, LinkState, Request};
pub use planner::plan_stripe;
