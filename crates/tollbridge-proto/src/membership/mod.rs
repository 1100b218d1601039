//! Whom a peer knows: its sessions, its view of further candidates, and its NAT.

mod address;
mod directory;
mod nat;
mod neighbour;
mod view;

pub use address::AddressPolicy;
pub use directory::Directory;
pub use nat::NatDetector;
pub use neighbour::{Neighbour, NeighbourKind, Neighbours};
pub use view::{Candidate, View};
