//! Whom a peer knows: its neighbours, how it finds more, its origin and its NAT.

mod address;
mod discovery;
mod neighbours;
mod origin_selector;
mod reachability;

pub use address::AddressPolicy;
pub use discovery::{Discovery, Urgency};
pub use neighbours::Neighbours;
pub use origin_selector::OriginSelector;
pub use reachability::ReachabilityTester;

#[cfg(test)]
mod tests;
