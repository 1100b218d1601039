//! How segments travel: pushed under a subscription, or requested by their deadline.

mod availability;
mod download_scheduler;
mod plan;
mod receive_window;
mod upload_scheduler;

pub use availability::Availability;
pub use download_scheduler::DownloadScheduler;
pub use plan::StripePlan;
pub use receive_window::ReceiveWindow;
pub use upload_scheduler::{Transfer, UploadScheduler};

#[cfg(test)]
mod tests;
