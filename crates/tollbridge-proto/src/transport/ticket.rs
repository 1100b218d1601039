//! The signal of the WebRTC transport.

use std::net::SocketAddr;
use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

/// RFC 8839, section 5.4, sets the minimums. The maximums keep a ticket within one signal.
const UFRAG_LENGTHS: RangeInclusive<usize> = 4..=32;
const PASSWORD_LENGTHS: RangeInclusive<usize> = 22..=64;

/// What one end of a WebRTC connection must know of the other. Each end sends one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The sender's ICE username fragment, which is new for each connection.
    pub ufrag: String,
    /// The sender's ICE password.
    pub password: String,
    /// The SHA-256 digest of the sender's DTLS certificate.
    pub fingerprint: [u8; 32],
    /// Whether the sender only answers connectivity checks, as a native node does.
    pub is_ice_lite: bool,
    /// The sender's addresses. A native viewer lists none: it is at the source of its signal.
    pub candidates: Vec<SocketAddr>,
    /// The `ufrag` of the ticket that this one answers. An answer is not answered.
    pub answered_ufrag: Option<String>,
}

impl Ticket {
    /// The largest number of `candidates`.
    pub const MAX_CANDIDATE_COUNT: usize = 4;
    /// The ICE password of every origin. It is public: the session's handshake authenticates.
    pub const ORIGIN_PASSWORD: &str = "tollbridge+origin+ice+v1";

    /// Returns the ticket of the origin at `address`, which a browser writes itself. The origin
    /// reads the random `ufrag` from the first connectivity check.
    pub fn for_origin(ufrag: String, fingerprint: [u8; 32], address: SocketAddr) -> Self {
        Self {
            ufrag,
            password: Self::ORIGIN_PASSWORD.into(),
            fingerprint,
            is_ice_lite: true,
            candidates: vec![address],
            answered_ufrag: None,
        }
    }

    /// Returns the payload of a signal.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("every field has a known length")
    }

    /// Parses the `payload` of a signal. The strings of the result need no escaping in SDP.
    pub fn decode(payload: &[u8]) -> Option<Self> {
        postcard::from_bytes(payload).ok().filter(|ticket: &Self| {
            is_ice_string(&ticket.ufrag, UFRAG_LENGTHS)
                && is_ice_string(&ticket.password, PASSWORD_LENGTHS)
                && ticket.answered_ufrag.iter().all(|ufrag| is_ice_string(ufrag, UFRAG_LENGTHS))
                && ticket.candidates.len() <= Self::MAX_CANDIDATE_COUNT
        })
    }

    /// Returns whether this ticket's sender has the passive DTLS role toward that of `other`.
    pub fn is_dtls_server(&self, other: &Self) -> bool {
        (self.is_ice_lite, &self.ufrag, self.fingerprint)
            > (other.is_ice_lite, &other.ufrag, other.fingerprint)
    }
}

fn is_ice_string(text: &str, lengths: RangeInclusive<usize>) -> bool {
    lengths.contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/".contains(&byte))
}
