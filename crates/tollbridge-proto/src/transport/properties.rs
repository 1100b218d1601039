//! What a transport tells the peer about itself.

use serde::{Deserialize, Serialize};

use super::CarrierProperties;
use crate::Duration;

/// The number of a transport on the wire. Two peers use the lowest one that they share.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TransportId(u8);

impl TransportId {
    /// Plain UDP from one socket, which needs no set-up. The peer itself tests and opens its NAT.
    pub const UDP: Self = Self(0);
    /// An unreliable, unordered WebRTC data channel. Its signals are [`Ticket`](super::Ticket)s.
    pub const WEBRTC: Self = Self(1);

    /// Returns the transport `number`, or `None` if it is 8 or more.
    pub const fn new(number: u8) -> Option<Self> {
        if number < u8::BITS as u8 { Some(Self(number)) } else { None }
    }

    pub(super) fn get_number(self) -> u8 {
        self.0
    }

    /// Returns 0 for a number from the wire that is out of range.
    fn get_mask(self) -> u8 {
        1u8.checked_shl(self.0.into()).unwrap_or(0)
    }
}

/// The transports over which a peer connects to viewers. The default is UDP alone.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct TransportSet(u8);

impl TransportSet {
    /// The set of a viewer that connects to no other viewer.
    pub const EMPTY: Self = Self(0);

    pub(crate) fn contains(self, id: TransportId) -> bool {
        self.0 & id.get_mask() != 0
    }

    /// Returns the transports of both sets, the lowest first.
    pub(super) fn iter_shared(self, other: Self) -> impl Iterator<Item = TransportId> {
        (0..).map_while(TransportId::new).filter(move |&id| self.contains(id) && other.contains(id))
    }
}

impl Default for TransportSet {
    fn default() -> Self {
        Self(TransportId::UDP.get_mask())
    }
}

impl FromIterator<TransportId> for TransportSet {
    fn from_iter<I: IntoIterator<Item = TransportId>>(ids: I) -> Self {
        Self(ids.into_iter().fold(0, |mask, id| mask | id.get_mask()))
    }
}

/// The costs and limits of one transport. A connection may report [`CarrierProperties`] of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct TransportProperties {
    /// The transport.
    pub id: TransportId,
    /// The bytes that a datagram takes on the link beyond its size and the IP and UDP headers.
    pub overhead_bytes: usize,
    /// The mean bytes that the transport sends back for each datagram that it receives.
    pub acknowledgement_bytes: usize,
    /// While a connection buffers more, its segments above the base layer wait in the peer.
    pub max_buffered_bytes: usize,
    /// The time that a new connection may take to open. Handshake timers start after it.
    pub setup_time: Duration,
    /// The resolution of the arrival times. Smaller differences are no evidence of a queue.
    pub timestamp_precision: Duration,
    /// Whether two viewers can connect over it. Otherwise it reaches only origins.
    pub connects_viewers: bool,
}

impl TransportProperties {
    /// A UDP socket with the kernel's arrival times.
    pub const UDP: Self = Self {
        id: TransportId::UDP,
        overhead_bytes: 0,
        acknowledgement_bytes: 0,
        max_buffered_bytes: 16_000,
        setup_time: Duration::ZERO,
        timestamp_precision: Duration::ZERO,
        connects_viewers: true,
    };
    /// A data channel. The tickets, ICE, DTLS and SCTP take about seven round trips. A burst that
    /// waited behind another in SCTP's buffer would carry an outdated stamp, so none does.
    pub const WEBRTC: Self = Self {
        id: TransportId::WEBRTC,
        overhead_bytes: CarrierProperties::BROWSER_CHANNEL.overhead_bytes,
        acknowledgement_bytes: CarrierProperties::BROWSER_CHANNEL.acknowledgement_bytes,
        max_buffered_bytes: 0,
        setup_time: Duration::from_millis(700),
        ..Self::UDP
    };

    /// Returns the carrier of a connection that has reported none.
    pub(super) fn get_carrier(&self) -> CarrierProperties {
        CarrierProperties {
            overhead_bytes: self.overhead_bytes,
            acknowledgement_bytes: self.acknowledgement_bytes,
            has_window: self.id != TransportId::UDP,
        }
    }
}
