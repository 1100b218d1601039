//! The packets of the WebRTC model, and their sizes on the link.

use std::net::SocketAddrV4;

use serde::{Deserialize, Serialize};
use tollbridge_proto::transport::CarrierProperties;

/// The first byte of a DTLS record, with which no datagram of the peer starts.
const FIRST_BYTE: u8 = 23;
/// The IP and UDP headers.
pub const UDP_HEADER_BYTES: usize = 28;
const DATA_HEADER_BYTES: usize = 16;
/// The IP and UDP headers, the DTLS record and SCTP's common header.
const HEADER_BYTES: usize =
    UDP_HEADER_BYTES + CarrierProperties::BROWSER_CHANNEL.overhead_bytes - DATA_HEADER_BYTES;
const FORWARD_TSN_BYTES: usize = 8;
/// The IP bytes of an SRTCP packet with a sender report and one reception report.
const REPORT_BYTES: usize = 122;
/// The IP bytes of a STUN request to an origin, and of its response.
const BINDING_BYTES: [usize; 2] = [48, 60];
/// A SACK chunk with one gap.
const ACKNOWLEDGEMENT_BYTES: usize = 20;
/// The IP bytes of the request and the response of each round trip of the set-up: the connectivity
/// check, two of DTLS with the start of SCTP, and SCTP's cookie.
pub const SETUP_BYTES: [[usize; 2]; 4] = [[128, 92], [1280, 1280], [1280, 500], [500, 100]];

/// The step after which both ends have the keys of SRTP.
pub const LAST_DTLS_STEP: usize = 2;

/// Names a connection at one of its ends, as an ICE username fragment does.
pub type ConnectionId = u64;

/// What a receiver has of the transmission sequence numbers (TSNs), which start at 1.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Acknowledgement {
    /// Every TSN up to this one has arrived or was abandoned.
    pub cumulative_tsn: u32,
    pub highest_tsn: u32,
    /// Bit `n` is set if TSN `highest_tsn - n` is missing.
    pub missing_mask: u128,
}

/// The part of a message that one packet holds.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fragment {
    Whole,
    First,
    /// Carries the stored bytes of the whole message.
    Last,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Frame {
    /// `step` is an index of [`SETUP_BYTES`].
    Request {
        step: usize,
    },
    Response {
        step: usize,
        observed_address: SocketAddrV4,
    },
    Data {
        tsn: u32,
        fragment: Fragment,
        payload_bytes: usize,
        acknowledgement: Option<Acknowledgement>,
        /// A FORWARD-TSN in the same packet.
        abandoned_tsn: Option<u32>,
    },
    Acknowledgement(Acknowledgement),
    /// Abandons the TSNs up to this one.
    ForwardTsn(u32),
    Close,
    Rtp {
        payload_bytes: usize,
    },
    /// RTCP, which its receiver ignores.
    Report,
    /// A STUN request to an origin. Its connection identifier names the gathering.
    BindingRequest,
    BindingResponse(SocketAddrV4),
}

impl Acknowledgement {
    pub fn is_missing(&self, tsn: u32) -> bool {
        let Some(distance) = self.highest_tsn.checked_sub(tsn) else { return true };
        self.missing_mask.checked_shr(distance).is_some_and(|mask| mask & 1 == 1)
    }
}

impl Frame {
    /// Returns the size of the IP packet.
    pub fn get_wire_bytes(&self) -> usize {
        match *self {
            Self::Request { step } => SETUP_BYTES[step][0],
            Self::Response { step, .. } => SETUP_BYTES[step][1],
            Self::Data { payload_bytes, acknowledgement, abandoned_tsn, .. } => {
                let bundled_bytes = acknowledgement.map_or(0, |_| ACKNOWLEDGEMENT_BYTES)
                    + abandoned_tsn.map_or(0, |_| FORWARD_TSN_BYTES);
                HEADER_BYTES + bundled_bytes + DATA_HEADER_BYTES + payload_bytes.next_multiple_of(4)
            }
            Self::Acknowledgement(_) => HEADER_BYTES + ACKNOWLEDGEMENT_BYTES,
            Self::ForwardTsn(_) | Self::Close => HEADER_BYTES + FORWARD_TSN_BYTES,
            Self::Rtp { payload_bytes } => {
                UDP_HEADER_BYTES + CarrierProperties::RTP_HMAC.overhead_bytes + payload_bytes
            }
            Self::Report => REPORT_BYTES,
            Self::BindingRequest => BINDING_BYTES[0],
            Self::BindingResponse(_) => BINDING_BYTES[1],
        }
    }

    /// Appends this frame for the remote connection `id` to `buffer`. A message follows it.
    pub fn encode(self, id: ConnectionId, buffer: &mut Vec<u8>) {
        postcard::to_io(&(FIRST_BYTE, id, self), buffer).expect("a vector has no size limit");
    }

    /// Returns the connection, the frame and the message of `packet`, unless it is plain UDP.
    pub fn decode(packet: &[u8]) -> Option<(ConnectionId, Self, &[u8])> {
        let ((id, frame), message) =
            postcard::take_from_bytes(packet.strip_prefix(&[FIRST_BYTE])?).ok()?;
        Some((id, frame, message))
    }
}
