//! The per-layer dual decomposition, as `docs/allocation.md` derives it.
//!
//! [`path_cost`] is a viewer's shortest-path step, [`Auction`] a relay's transportation step, and
//! [`Price`] the subgradient update that couples them.

mod auction;
mod demand;
pub mod path_cost;
mod price;
mod subscription;

pub use auction::{Auction, Child, Decision};
pub use demand::{Demand, get_layers_wire_rate, get_stripe_wire_rate};
pub use price::Price;
pub use subscription::{Parent, PendingBid, Subscription};
