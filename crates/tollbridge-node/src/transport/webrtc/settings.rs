//! What differs between the ends of connections.

use std::sync::Arc;

use tollbridge_proto::Duration;
use tollbridge_webrtc::{Behaviour, Certificate, ChannelProfile, DtlsRole};

/// The directions in which a node uses RTP, if the remote end does.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RtpSupport {
    /// Whether it sends RTP.
    pub sends: bool,
    /// Whether it receives RTP.
    pub receives: bool,
}

impl RtpSupport {
    /// That of a native node, and of desktop Chromium.
    pub const BOTH: Self = Self { sends: true, receives: true };
    /// That of a browser with only the data channel.
    pub const NONE: Self = Self { sends: false, receives: false };
}

/// The same for all connections of a node.
pub(super) struct LocalEnd {
    pub certificate: Arc<Certificate>,
    pub fingerprint: [u8; 32],
    pub behaviour: Behaviour,
    pub rtp: RtpSupport,
    /// A connection closes when it has received no datagram for this long.
    pub idle_timeout: Duration,
}

/// Those of one connection.
#[derive(Clone)]
pub(super) struct Settings {
    pub local_end: Arc<LocalEnd>,
    pub role: DtlsRole,
    pub remote_behaviour: Behaviour,
}

impl LocalEnd {
    pub fn new(
        certificate: Certificate,
        behaviour: Behaviour,
        rtp: RtpSupport,
        idle_timeout: Duration,
    ) -> Self {
        let fingerprint = certificate.get_fingerprint();
        Self { certificate: Arc::new(certificate), fingerprint, behaviour, rtp, idle_timeout }
    }
}

impl Settings {
    pub fn build_profile(&self) -> ChannelProfile {
        let LocalEnd { certificate, behaviour, .. } = &*self.local_end;
        ChannelProfile {
            role: self.role,
            certificate: Arc::clone(certificate),
            behaviour: *behaviour,
        }
    }
}
