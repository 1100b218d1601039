//! What a transport tells the peer about one of its connections.

use super::{Locator, TransportId};

/// The costs and limits of one direction of a connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CarrierProperties {
    /// The bytes that a datagram takes on the link beyond its size and the IP and UDP headers.
    pub overhead_bytes: usize,
    /// The mean bytes that the receiver returns for each datagram.
    pub acknowledgement_bytes: usize,
    /// Whether a congestion window may hold a datagram after the peer has stamped it.
    pub has_window: bool,
}

impl CarrierProperties {
    /// RTP's header of 12 bytes, and the 10-byte tag of `SRTP_AES128_CM_HMAC_SHA1_80`.
    pub const RTP_HMAC: Self =
        Self { overhead_bytes: 22, acknowledgement_bytes: 0, has_window: false };
    /// RTP's header, and the 16-byte tag of `SRTP_AEAD_AES_128_GCM`.
    pub const RTP_GCM: Self = Self { overhead_bytes: 28, ..Self::RTP_HMAC };
    /// The data channel from a browser. A DTLS 1.3 record adds 22 bytes, and SCTP 28. SCTP
    /// acknowledges every second packet.
    pub const BROWSER_CHANNEL: Self =
        Self { overhead_bytes: 50, acknowledgement_bytes: 44, has_window: true };
    /// The data channel from a native node, whose SCTP has no congestion window.
    pub const NATIVE_CHANNEL: Self = Self { has_window: false, ..Self::BROWSER_CHANNEL };

    /// Returns whether the window of this carrier to or from `locator` may stall while the links are
    /// idle.
    pub(crate) fn may_stall(self, locator: Locator) -> bool {
        self.has_window && locator.get_transport() == TransportId::WEBRTC
    }
}

/// The SHA-256 digests of the certificates with which a connection's ends have authenticated.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Fingerprints {
    /// This end's.
    pub local: [u8; 32],
    /// That of the certificate whose key the remote end has proved.
    pub remote: [u8; 32],
}

/// The state of one open connection. It replaces the defaults of its transport.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ConnectionProperties {
    /// What this end sends on.
    pub outbound: CarrierProperties,
    /// What the remote end's datagrams last arrived on.
    pub inbound: CarrierProperties,
    /// Present if the connection encrypts and authenticates every datagram, and rejects replays.
    pub fingerprints: Option<Fingerprints>,
}
