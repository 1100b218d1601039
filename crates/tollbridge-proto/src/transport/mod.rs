//! The boundary to the code that carries datagrams.
//!
//! A transport moves unreliable datagrams of at most [`MAX_DATAGRAM_BYTES`](crate::MAX_DATAGRAM_BYTES)
//! between [`Locator`]s. Sessions, link measurement and pacing stay in the peer. A driver with more
//! than UDP passes each transport's [`TransportProperties`] to
//! [`Peer::set_transports`](crate::Peer::set_transports), and then does the following for each
//! transport with connections:
//!
//! - It opens a connection when the peer first sends to a locator, and holds or drops the datagrams
//!   until then.
//! - It exchanges what the two ends need for that as [`Signal`]s, which it repeats if they are lost.
//! - It reports what carries each direction of an open connection to
//!   [`Peer::set_connection_properties`](crate::Peer::set_connection_properties), unless the
//!   transport's properties apply.
//! - It reports the send buffer of each connection with a congestion window to
//!   [`Peer::set_buffered_bytes`](crate::Peer::set_buffered_bytes), and closes those that
//!   [`Peer::poll_obsolete_connection`](crate::Peer::poll_obsolete_connection) returns.
//! - It closes a connection that has delivered nothing for [`CONNECTION_IDLE_TIMEOUT`], and no sooner.

mod address_policy;
mod carrier;
mod connection_properties;
mod cpu_limiter;
mod ice_nat_test;
mod locator;
mod properties;
mod reachability;
mod rtp_loss;
mod signal;
mod table;
mod ticket;

pub(crate) use address_policy::AddressPolicy;
pub use address_policy::{MIN_PEER_PORT, get_client_network, is_in_scope};
pub use carrier::{Carrier, CarrierSelector, SendPlan};
pub use connection_properties::{CarrierProperties, ConnectionProperties, Fingerprints};
pub use cpu_limiter::CpuLimiter;
pub use ice_nat_test::IceNatTest;
pub use locator::Locator;
pub use properties::{TransportId, TransportProperties, TransportSet};
pub use reachability::Reachability;
pub(crate) use reachability::ReachabilityTester;
pub use signal::{MAX_SIGNAL_BYTES, Signal, SignalError};
pub(crate) use table::TransportTable;
pub use ticket::Ticket;

use crate::Duration;

/// The longest silence that a session outlasts: its timeout, plus what an origin's throttle adds to it.
pub const CONNECTION_IDLE_TIMEOUT: Duration = Duration::from_secs(7);

#[cfg(test)]
mod tests;
