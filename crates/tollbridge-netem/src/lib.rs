//! Scenarios and the link and NAT model, shared by the simulator and the swarm of real processes.
//!
//! A [`Scenario`] describes a run, and a [`Driver`] turns it into timed [`Action`]s. A packet
//! passes the sender's [`Nat`] and uplink [`Link`], the [`CoreNetwork`], and the receiver's
//! downlink and NAT. Nothing here opens a socket or reads a clock.

mod address;
pub mod chunk_sizes;
mod driver;
mod fault;
pub mod generator;
mod link;
mod nat;
mod placement;
mod plan;
pub mod records;
mod run_clock;
pub mod scenario;
mod takeover;
pub mod trace;

pub use address::{LinkId, PEER_PORT};
pub use driver::{
    Action, ActionKind, Driver, EmptySelectionError, Host, Ranking, TrueState, convert_seconds,
};
pub use fault::{Fault, PlaintextHook, falsify_report};
pub use link::{CubicWindow, Link, LinkCounters, LinkMode, LinkSettings, UNLIMITED_RATE};
pub use nat::{MAPPING_TIMEOUT, Nat};
pub use placement::Placement;
pub use plan::{CoreNetwork, LinkProfile, SeedPurpose, TraceChoice, derive_seed};
pub use run_clock::RunClock;
pub use scenario::Scenario;
pub use takeover::{TakeoverPlan, TakeoverStep};
