//! The wire format. Integers are big-endian.

use super::access::CREDENTIAL_BYTES;
use super::{
    DropReason, FeedTime, HEADER_BYTES, INITIATION_OVERHEAD_BYTES, Mac, RESPONSE_OVERHEAD_BYTES,
    TAG_BYTES,
};
use crate::Duration;

const INITIATION_TYPE: u8 = 1;
const RESPONSE_TYPE: u8 = 2;
const COOKIE_TYPE: u8 = 3;
const RESET_TYPE: u8 = 4;
const PUNCH_TYPE: u8 = 5;
const PROBE_TYPE: u8 = 6;
const PROBE_ANSWER_TYPE: u8 = 7;
const BUSY_TYPE: u8 = 8;
/// Precedes the data of a session that is bound to its connection, in place of a header and a tag.
pub const BOUND_TYPE: u8 = 11;
/// Answers such a packet if no session is bound to the connection.
pub(super) const UNBOUND_TYPE: u8 = 12;
/// Makes a probe as long as its answer.
const PROBE_PADDING: [u8; 2] = [0; 2];
/// Set in the first byte of a probe answer's retry time if the sender has the feed.
const FEED_FLAG: u8 = 1 << 7;

/// Set in every receiver index, and so in the first byte of every transport packet. The second bit
/// keeps that byte out of the range of RTP, which shares the socket (RFC 7983, section 7).
pub(super) const TRANSPORT_FLAG: u32 = 0b11 << 30;
/// Set in the counter field of a transport packet that carries a [`Control`] message.
pub(super) const CONTROL_FLAG: u32 = 1 << 31;

const MAC_BYTES: usize = size_of::<Mac>();
const CONTROL_BYTES: usize = 9;
/// Size of a datagram that carries a [`Control`] message.
pub(super) const CONTROL_PACKET_BYTES: usize = HEADER_BYTES + CONTROL_BYTES + TAG_BYTES;

// A response, with the same payload size, is smaller than the initiation that causes it.
const _: () =
    assert!(MAC_BYTES + RESPONSE_OVERHEAD_BYTES < INITIATION_OVERHEAD_BYTES + 2 * MAC_BYTES);

/// A parsed datagram.
pub(super) enum Packet<'a> {
    Transport(Transport<'a>),
    Initiation(Initiation<'a>),
    /// `transmission` repeats that of the initiation.
    Response {
        reference: InitiationReference,
        message: &'a [u8],
        transmission: Option<u8>,
    },
    Cookie {
        reference: InitiationReference,
        cookie: Mac,
    },
    Busy {
        reference: InitiationReference,
        retry_after: Duration,
        feed_time: Option<FeedTime>,
    },
    Reset {
        token: u64,
    },
    Punch,
    /// The formats of a probe and its answer are the same in every later wire version.
    Probe {
        version: u8,
        nonce: u64,
        authenticated_bytes: &'a [u8],
        mac1: Mac,
    },
    ProbeAnswer(ProbeReply),
    Bound(&'a [u8]),
    Unbound,
}

/// The answer to a probe.
#[derive(Clone, Copy)]
pub(super) struct ProbeReply {
    pub version: u8,
    pub nonce: u64,
    /// Zero if the sender accepts handshakes.
    pub retry_after: Duration,
    pub has_feed: bool,
    /// In a refusal, the encoded [`FeedTime`].
    pub cookie: Mac,
}

/// A packet of an established session.
pub(super) struct Transport<'a> {
    pub header: Header,
    pub body: &'a mut [u8],
    pub tag: [u8; TAG_BYTES],
}

/// The header of a transport packet.
#[derive(Clone, Copy)]
pub(super) struct Header {
    pub receiver_index: u32,
    pub counter: u32,
    pub is_control: bool,
}

/// The first packet of a handshake.
pub(super) struct Initiation<'a> {
    pub reference: InitiationReference,
    /// The Noise message.
    pub message: &'a [u8],
    /// The bytes that `mac1` covers.
    pub authenticated_bytes: &'a [u8],
    pub mac2: Mac,
    /// Counts the earlier transmissions of this initiation. Wire versions 1 and 2 lack it.
    pub transmission: Option<u8>,
}

/// Identifies an initiation. A reply echoes it, which an off-path sender cannot do.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct InitiationReference {
    pub sender_index: u32,
    pub mac1: Mac,
}

impl<'a> Packet<'a> {
    /// Parses `datagram`, in which a handshake payload must have `payload_bytes` bytes.
    #[inline]
    pub fn parse(datagram: &'a mut [u8], payload_bytes: usize) -> Result<Self, DropReason> {
        let packet = match datagram.first() {
            Some(0xc0..) => Transport::parse(datagram).map(Self::Transport),
            _ => Self::parse_unencrypted(datagram, payload_bytes),
        };
        packet.ok_or(DropReason::Malformed)
    }

    pub fn parse_unencrypted(datagram: &'a [u8], payload_bytes: usize) -> Option<Self> {
        let (&packet_type, mut rest) = datagram.split_first()?;
        let packet = match packet_type {
            INITIATION_TYPE => {
                let sender_index = u32::from_be_bytes(take_array(&mut rest)?);
                let message = rest.split_off(..INITIATION_OVERHEAD_BYTES + payload_bytes)?;
                let authenticated_bytes = &datagram[..datagram.len() - rest.len()];
                let reference = InitiationReference { sender_index, mac1: take_array(&mut rest)? };
                let mac2 = take_array(&mut rest)?;
                let transmission = rest.split_off_first().copied();
                Self::Initiation(Initiation {
                    reference,
                    message,
                    authenticated_bytes,
                    mac2,
                    transmission,
                })
            }
            RESPONSE_TYPE => Self::Response {
                reference: InitiationReference::parse(&mut rest)?,
                message: rest.split_off(..RESPONSE_OVERHEAD_BYTES + payload_bytes)?,
                transmission: rest.split_off_first().copied(),
            },
            COOKIE_TYPE => Self::Cookie {
                reference: InitiationReference::parse(&mut rest)?,
                cookie: take_array(&mut rest)?,
            },
            RESET_TYPE => Self::Reset { token: u64::from_be_bytes(take_array(&mut rest)?) },
            PUNCH_TYPE => Self::Punch,
            BOUND_TYPE => return Some(Self::Bound(rest)),
            UNBOUND_TYPE => Self::Unbound,
            BUSY_TYPE => Self::Busy {
                reference: InitiationReference::parse(&mut rest)?,
                retry_after: take_delay(&mut rest)?,
                feed_time: FeedTime::decode(take_array(&mut rest)?),
            },
            PROBE_TYPE => {
                let version = *rest.split_off_first()?;
                let nonce = u64::from_be_bytes(take_array(&mut rest)?);
                rest.split_off(..PROBE_PADDING.len())?;
                let authenticated_bytes = &datagram[..datagram.len() - rest.len()];
                Self::Probe { version, nonce, authenticated_bytes, mac1: take_array(&mut rest)? }
            }
            PROBE_ANSWER_TYPE => Self::ProbeAnswer(ProbeReply {
                version: *rest.split_off_first()?,
                nonce: u64::from_be_bytes(take_array(&mut rest)?),
                has_feed: rest.first()? & FEED_FLAG != 0,
                retry_after: take_delay(&mut rest)?,
                cookie: take_array(&mut rest)?,
            }),
            _ => return None,
        };
        rest.is_empty().then_some(packet)
    }
}

impl<'a> Transport<'a> {
    #[inline]
    fn parse(datagram: &'a mut [u8]) -> Option<Self> {
        let (header, rest) = datagram.split_first_chunk_mut()?;
        let (body, tag) = rest.split_last_chunk_mut()?;
        Some(Self { header: Header::decode(*header), body, tag: *tag })
    }
}

impl Header {
    #[inline]
    fn decode(bytes: [u8; HEADER_BYTES]) -> Self {
        let word = u64::from_be_bytes(bytes);
        Self {
            receiver_index: (word >> 32) as u32,
            counter: word as u32 & !CONTROL_FLAG,
            is_control: word as u32 & CONTROL_FLAG != 0,
        }
    }

    #[inline]
    pub fn encode(self) -> [u8; HEADER_BYTES] {
        let counter_field = self.counter | if self.is_control { CONTROL_FLAG } else { 0 };
        (u64::from(self.receiver_index) << 32 | u64::from(counter_field)).to_be_bytes()
    }
}

impl InitiationReference {
    fn parse(input: &mut &[u8]) -> Option<Self> {
        let sender_index = u32::from_be_bytes(take_array(input)?);
        Some(Self { sender_index, mac1: take_array(input)? })
    }

    fn encode_reply(self, packet_type: u8, body: &[u8]) -> Vec<u8> {
        [&[packet_type][..], &self.sender_index.to_be_bytes(), &self.mac1, body].concat()
    }

    pub fn encode_response(self, message: &[u8], transmission: Option<u8>) -> Vec<u8> {
        let mut datagram = self.encode_reply(RESPONSE_TYPE, message);
        datagram.extend(transmission);
        datagram
    }

    pub fn encode_busy(self, retry_after: Duration, feed_time: Option<FeedTime>) -> Vec<u8> {
        let body = [&encode_delay(retry_after)[..], &FeedTime::encode(feed_time)].concat();
        self.encode_reply(BUSY_TYPE, &body)
    }

    pub fn encode_cookie(self, cookie: &Mac) -> Vec<u8> {
        self.encode_reply(COOKIE_TYPE, cookie)
    }
}

impl ProbeReply {
    pub fn encode(self) -> Vec<u8> {
        let (nonce, mut delay) = (self.nonce.to_be_bytes(), encode_delay(self.retry_after));
        delay[0] |= if self.has_feed { FEED_FLAG } else { 0 };
        [&[PROBE_ANSWER_TYPE, self.version][..], &nonce, &delay, &self.cookie].concat()
    }
}

/// Returns the bytes of a probe that precede `mac1`.
pub(super) fn encode_probe_prefix(version: u8, nonce: u64) -> Vec<u8> {
    [&[PROBE_TYPE, version][..], &nonce.to_be_bytes(), &PROBE_PADDING].concat()
}

/// Returns the receiver index of `datagram`, if it is a transport packet.
pub(super) fn peek_receiver_index(datagram: &[u8]) -> Option<u32> {
    Some(u32::from_be_bytes(*datagram.first_chunk()?)).filter(|&index| has_transport_flag(index))
}

fn has_transport_flag(index: u32) -> bool {
    index & TRANSPORT_FLAG == TRANSPORT_FLAG
}

/// Encodes `delay` in 15 bits of milliseconds.
fn encode_delay(delay: Duration) -> [u8; 2] {
    i16::try_from(delay.as_millis()).unwrap_or(i16::MAX).to_be_bytes()
}

fn take_delay(input: &mut &[u8]) -> Option<Duration> {
    let [high, low] = take_array(input)?;
    Some(Duration::from_millis(u16::from_be_bytes([high & !FEED_FLAG, low]).into()))
}

/// Returns the bytes of an initiation that precede `mac1` and `mac2`.
pub(super) fn encode_initiation_prefix(sender_index: u32, message: &[u8]) -> Vec<u8> {
    [&[INITIATION_TYPE][..], &sender_index.to_be_bytes(), message].concat()
}

pub(super) fn encode_reset(token: u64) -> Vec<u8> {
    [&[RESET_TYPE][..], &token.to_be_bytes()].concat()
}

pub(super) fn encode_punch() -> Vec<u8> {
    vec![PUNCH_TYPE]
}

/// The encrypted payload of an initiation or a response, up to the credential. A refusal is a
/// response whose whole payload is zero.
#[derive(Clone, Copy)]
pub(super) struct Parameters {
    /// The receiver index of transport packets to the sender.
    pub index: u32,
    /// Random for each session of the sender, and constant across rekeys.
    pub incarnation: u64,
    /// The number of handshakes that the sender has initiated in this incarnation.
    pub sequence: u32,
    /// The token with which the sender resets the session once it has lost it.
    pub reset_token: u64,
}

impl Parameters {
    /// Returns the size of a handshake payload.
    pub const fn get_payload_bytes(has_credential: bool) -> usize {
        24 + if has_credential { CREDENTIAL_BYTES } else { 0 }
    }

    pub fn encode(self, credential: &[u8]) -> Vec<u8> {
        [
            &self.index.to_be_bytes()[..],
            &self.incarnation.to_be_bytes(),
            &self.sequence.to_be_bytes(),
            &self.reset_token.to_be_bytes(),
            credential,
        ]
        .concat()
    }

    /// Returns the parameters and the credential, or `None` for a refusal.
    pub fn parse(mut payload: &[u8]) -> Option<(Self, &[u8])> {
        let parameters = Self {
            index: u32::from_be_bytes(take_array(&mut payload)?),
            incarnation: u64::from_be_bytes(take_array(&mut payload)?),
            sequence: u32::from_be_bytes(take_array(&mut payload)?),
            reset_token: u64::from_be_bytes(take_array(&mut payload)?),
        };
        has_transport_flag(parameters.index).then_some((parameters, payload))
    }
}

/// A message between two session layers, sealed like the caller's data.
#[derive(Clone, Copy)]
pub(super) enum Control {
    /// Requests an `EchoReply` with the same value.
    EchoRequest(u64),
    EchoReply(u64),
    /// Replaces the sender's reset token, which depends on the receiver's address.
    ResetToken(u64),
    /// Sent from the other address family. With 0 it requests an `AlternateChallenge`, and with the
    /// value of that it proves that the sender receives at its source.
    AlternateClaim(u64),
    AlternateChallenge(u64),
    /// Proves which certificates the sender sees on the connection, and requests an acceptance.
    BindingOffer(u64),
    /// The same proof, from an end that has verified an offer and receives bound packets.
    BindingAcceptance(u64),
}

impl Control {
    pub fn encode(self) -> [u8; CONTROL_BYTES] {
        let (kind, value) = match self {
            Self::EchoRequest(value) => (1, value),
            Self::EchoReply(value) => (2, value),
            Self::ResetToken(value) => (3, value),
            Self::AlternateClaim(value) => (4, value),
            Self::AlternateChallenge(value) => (5, value),
            Self::BindingOffer(value) => (6, value),
            Self::BindingAcceptance(value) => (7, value),
        };
        let mut bytes = [kind; CONTROL_BYTES];
        bytes[1..].copy_from_slice(&value.to_be_bytes());
        bytes
    }

    pub fn parse(body: &[u8]) -> Option<Self> {
        let (kind, value) = body.split_first()?;
        let value = u64::from_be_bytes(value.try_into().ok()?);
        match kind {
            1 => Some(Self::EchoRequest(value)),
            2 => Some(Self::EchoReply(value)),
            3 => Some(Self::ResetToken(value)),
            4 => Some(Self::AlternateClaim(value)),
            5 => Some(Self::AlternateChallenge(value)),
            6 => Some(Self::BindingOffer(value)),
            7 => Some(Self::BindingAcceptance(value)),
            _ => None,
        }
    }
}

/// Removes the first `N` bytes from `input` and returns them.
pub(super) fn take_array<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    input.split_off(..N)?.try_into().ok()
}
