//! Whom a peer knows: its neighbours, how it finds more, and its origin.

mod address_monitor;
mod advertiser;
mod candidates;
mod detachment;
mod dial_budget;
mod discovery;
mod feed_dialer;
mod idle_origins;
mod introducer;
mod neighbours;
mod origin_dialer;
mod origin_selector;
mod origin_summaries;
mod relay_table;
mod signalling;

pub use address_monitor::AddressMonitor;
pub use advertiser::Advertiser;
pub use detachment::{Detachment, DetachmentInput};
pub use dial_budget::DialBudget;
pub use discovery::{Discovery, Urgency};
pub use feed_dialer::FeedDialer;
pub use idle_origins::IdleOrigins;
pub use introducer::{Introducer, Offer, OfferContext};
pub use neighbours::Neighbours;
pub use origin_dialer::Attempt;
pub use origin_selector::OriginSelector;
pub use origin_summaries::{OriginSummaries, RelayedState};
pub use relay_table::RelayTable;
pub use signalling::Signalling;
pub use update_exchange::UpdateExchange;

#[cfg(test)]
mod tests;
mod update_exchange;
