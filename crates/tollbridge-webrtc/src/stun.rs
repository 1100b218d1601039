//! STUN binding messages (RFC 8489), with the attributes of ICE (RFC 8445).

use std::net::{IpAddr, SocketAddr};

use aws_lc_rs::{constant_time, hmac};

use crate::MAX_PACKET_BYTES;

const HEADER_BYTES: usize = 20;
const MAGIC_COOKIE: [u8; 4] = [0x21, 0x12, 0xa4, 0x42];
const BINDING_REQUEST: [u8; 2] = [0, 1];
const BINDING_RESPONSE: [u8; 2] = [1, 1];

const USERNAME: u16 = 0x0006;
const MESSAGE_INTEGRITY: u16 = 0x0008;
const XOR_MAPPED_ADDRESS: u16 = 0x0020;
const PRIORITY: u16 = 0x0024;
const USE_CANDIDATE: u16 = 0x0025;
const FINGERPRINT: u16 = 0x8028;
const ICE_CONTROLLED: u16 = 0x8029;
const ICE_CONTROLLING: u16 = 0x802a;

const ATTRIBUTE_HEADER_BYTES: usize = 4;
const INTEGRITY_BYTES: usize = 20;
const FINGERPRINT_MASK: u32 = 0x5354_554e;
/// The highest priority of a peer-reflexive candidate (RFC 8445, section 5.1.2.1).
const CHECK_PRIORITY: u32 = 0x6eff_ffff;

/// Pairs a response with its request.
pub type TransactionId = [u8; 12];

/// The key of an ICE password.
pub struct Password(hmac::Key);

/// A binding request or its success response.
#[derive(Debug, Clone, Copy)]
pub struct Message<'a> {
    /// Whether it is a request.
    pub is_request: bool,
    /// The identifier that a response repeats.
    pub transaction_id: TransactionId,
    /// The receiver's and the sender's username fragment, in a connectivity check.
    pub ufrags: Option<(&'a str, &'a str)>,
    /// The source of the request, in a response.
    pub mapped_address: Option<SocketAddr>,
    /// The bytes before `MESSAGE-INTEGRITY`, and its value.
    integrity: Option<(&'a [u8], &'a [u8])>,
}

impl Password {
    /// Derives the short-term key of `password`.
    pub fn new(password: &str) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, password.as_bytes()))
    }

    /// Returns the `MESSAGE-INTEGRITY` that follows `prefix`. The length field counts it as the last
    /// attribute (RFC 8489, section 14.5).
    fn compute_integrity(&self, prefix: &[u8]) -> hmac::Tag {
        let length = prefix.len() - HEADER_BYTES + ATTRIBUTE_HEADER_BYTES + INTEGRITY_BYTES;
        let mut context = hmac::Context::with_key(&self.0);
        for part in [&prefix[..2], &(length as u16).to_be_bytes(), &prefix[4..]] {
            context.update(part);
        }
        context.sign()
    }
}

impl<'a> Message<'a> {
    /// Returns `None` for any other or a malformed message. It skips unknown attributes, and all
    /// that follow `MESSAGE-INTEGRITY`, which does not cover them.
    pub fn parse(packet: &'a [u8]) -> Option<Self> {
        let (header, mut remainder) = packet.split_first_chunk::<HEADER_BYTES>()?;
        let (kind, length) = ([header[0], header[1]], u16::from_be_bytes([header[2], header[3]]));
        if packet.len() > MAX_PACKET_BYTES
            || ![BINDING_REQUEST, BINDING_RESPONSE].contains(&kind)
            || usize::from(length) != remainder.len()
            || header[4..8] != MAGIC_COOKIE
        {
            return None;
        }
        let mut message = Self {
            is_request: kind == BINDING_REQUEST,
            transaction_id: *header.last_chunk()?,
            ufrags: None,
            mapped_address: None,
            integrity: None,
        };
        while !remainder.is_empty() && message.integrity.is_none() {
            let prefix = &packet[..packet.len() - remainder.len()];
            let (&[high, low, length @ ..], rest) = remainder.split_first_chunk::<4>()?;
            let length = usize::from(u16::from_be_bytes(length));
            let (padded, rest) = rest.split_at_checked(length.next_multiple_of(4))?;
            let value = &padded[..length];
            match u16::from_be_bytes([high, low]) {
                USERNAME => message.ufrags = Some(str::from_utf8(value).ok()?.split_once(':')?),
                XOR_MAPPED_ADDRESS => message.mapped_address = Some(decode_address(header, value)?),
                MESSAGE_INTEGRITY => message.integrity = Some((prefix, value)),
                _ => {}
            }
            remainder = rest;
        }
        Some(message)
    }

    /// Returns whether the sender knows `password`.
    pub fn is_signed_with(&self, password: &Password) -> bool {
        self.integrity.is_some_and(|(prefix, value)| {
            let expected = password.compute_integrity(prefix);
            constant_time::verify_slices_are_equal(expected.as_ref(), value).is_ok()
        })
    }
}

/// Returns a random identifier.
pub fn generate_transaction_id() -> TransactionId {
    let mut transaction_id = [0; 12];
    aws_lc_rs::rand::fill(&mut transaction_id).expect("the system has a random number generator");
    transaction_id
}

/// Returns a request without attributes, which asks a STUN server for the sender's address.
pub fn encode_request(transaction_id: TransactionId) -> Vec<u8> {
    encode_header(BINDING_REQUEST, transaction_id)
}

/// Returns a connectivity check. `ufrags` are the receiver's and the sender's, and `password` is the
/// receiver's. The check of a controlling agent nominates.
pub fn encode_check(
    transaction_id: TransactionId,
    ufrags: (&str, &str),
    password: &Password,
    is_controlling: bool,
) -> Vec<u8> {
    let mut packet = encode_header(BINDING_REQUEST, transaction_id);
    append_attribute(&mut packet, USERNAME, [ufrags.0, ufrags.1].join(":").as_bytes());
    append_attribute(&mut packet, PRIORITY, &CHECK_PRIORITY.to_be_bytes());
    if is_controlling {
        append_attribute(&mut packet, ICE_CONTROLLING, &u64::MAX.to_be_bytes());
        append_attribute(&mut packet, USE_CANDIDATE, &[]);
    } else {
        append_attribute(&mut packet, ICE_CONTROLLED, &0u64.to_be_bytes());
    }
    sign_message(&mut packet, password);
    packet
}

/// Returns the response that tells `source` its address. That to a check needs the local `password`.
pub fn encode_response(
    transaction_id: TransactionId,
    source: SocketAddr,
    password: Option<&Password>,
) -> Vec<u8> {
    let mut packet = encode_header(BINDING_RESPONSE, transaction_id);
    let mut value = [0; 20];
    value[2..4].copy_from_slice(&source.port().to_be_bytes());
    let length = match source.ip() {
        IpAddr::V4(ip) => {
            value[1] = 1;
            value[4..8].copy_from_slice(&ip.octets());
            8
        }
        IpAddr::V6(ip) => {
            value[1] = 2;
            value[4..].copy_from_slice(&ip.octets());
            20
        }
    };
    mask_address(&packet, &mut value);
    append_attribute(&mut packet, XOR_MAPPED_ADDRESS, &value[..length]);
    if let Some(password) = password {
        sign_message(&mut packet, password);
    }
    packet
}

fn encode_header(kind: [u8; 2], transaction_id: TransactionId) -> Vec<u8> {
    let mut packet = Vec::with_capacity(128);
    for field in [&kind[..], &[0; 2], &MAGIC_COOKIE, &transaction_id] {
        packet.extend_from_slice(field);
    }
    packet
}

fn append_attribute(packet: &mut Vec<u8>, kind: u16, value: &[u8]) {
    packet.extend_from_slice([kind, value.len() as u16].map(u16::to_be_bytes).as_flattened());
    packet.extend_from_slice(value);
    packet.resize(packet.len().next_multiple_of(4), 0);
    let length = (packet.len() - HEADER_BYTES) as u16;
    packet[2..4].copy_from_slice(&length.to_be_bytes());
}

/// Appends `MESSAGE-INTEGRITY` and `FINGERPRINT`.
fn sign_message(packet: &mut Vec<u8>, password: &Password) {
    append_attribute(packet, MESSAGE_INTEGRITY, password.compute_integrity(packet).as_ref());
    let prefix_bytes = packet.len();
    append_attribute(packet, FINGERPRINT, &[0; 4]);
    let fingerprint = crc32fast::hash(&packet[..prefix_bytes]) ^ FINGERPRINT_MASK;
    packet[prefix_bytes + ATTRIBUTE_HEADER_BYTES..].copy_from_slice(&fingerprint.to_be_bytes());
}

/// Applies or removes the mask of `XOR-MAPPED-ADDRESS`: the cookie and the transaction of `header`.
fn mask_address(header: &[u8], value: &mut [u8; 20]) {
    let (port, ip) = value[2..].split_at_mut(2);
    for field in [port, ip] {
        field.iter_mut().zip(&header[4..HEADER_BYTES]).for_each(|(byte, mask)| *byte ^= mask);
    }
}

fn decode_address(header: &[u8], masked: &[u8]) -> Option<SocketAddr> {
    let mut value = [0; 20];
    value.get_mut(..masked.len())?.copy_from_slice(masked);
    mask_address(header, &mut value);
    let [_, family, high, low, octets @ ..] = value;
    let ip = match (family, masked.len()) {
        (1, 8) => IpAddr::from(*octets.first_chunk::<4>()?),
        (2, 20) => IpAddr::from(octets),
        _ => return None,
    };
    Some(SocketAddr::new(ip, u16::from_be_bytes([high, low])))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_bytes::{decode_hex, iter_mutations};

    // RFC 5769, sections 2.1 to 2.3.
    const PASSWORD: &str = "VOkJxbRl1RmTxUk/WvJxBt";
    const REQUEST: &str = "00010058 2112a442 b7e7a701 bc34d686 fa87dfae 80220010 5354554e 20746573
        7420636c 69656e74 00240004 6e0001ff 80290008 932ff9b1 51263b36 00060009 6576746a 3a683676
        59202020 00080014 9aeaa70c bfd8cb56 781ef2b5 b2d3f249 c1b571a2 80280004 e57a3bcf";
    const IPV4_RESPONSE: &str = "0101003c 2112a442 b7e7a701 bc34d686 fa87dfae 8022000b 74657374
        20766563 746f7220 00200008 0001a147 e112a643 00080014 2b91f599 fd9e90c3 8c7489f9 2af9ba53
        f06be7d7 80280004 c07d4c96";
    const IPV6_RESPONSE: &str = "01010048 2112a442 b7e7a701 bc34d686 fa87dfae 8022000b 74657374
        20766563 746f7220 00200014 0002a147 0113a9fa a5d3f179 bc25f4b5 bed2b9d9 00080014 a382954e
        4be67bf1 1784c97c 8292c275 bfe3ed41 80280004 c8fb0b4c";
    const FINGERPRINT_BYTES: usize = 8;

    #[test]
    fn rfc_5769_request_is_parsed_and_verified() {
        let packet = decode_hex(REQUEST);
        let message = Message::parse(&packet).unwrap();
        assert!(message.is_request && message.is_signed_with(&Password::new(PASSWORD)));
        assert!(!message.is_signed_with(&Password::new("another password")));
        assert_eq!(message.ufrags, Some(("evtj", "h6vY")));
    }

    #[test]
    fn rfc_5769_responses_have_their_addresses() {
        for (text, address) in [
            (IPV4_RESPONSE, "192.0.2.1:32853"),
            (IPV6_RESPONSE, "[2001:db8:1234:5678:11:2233:4455:6677]:32853"),
        ] {
            let (packet, address) = (decode_hex(text), address.parse().unwrap());
            let message = Message::parse(&packet).unwrap();
            assert!(!message.is_request && message.is_signed_with(&Password::new(PASSWORD)));
            assert_eq!(message.mapped_address, Some(address));
            // The sample has `SOFTWARE` first.
            let encoded = encode_response(message.transaction_id, address, None);
            assert!(packet[HEADER_BYTES + 16..].starts_with(&encoded[HEADER_BYTES..]));
        }
    }

    #[test]
    fn signing_reproduces_the_rfc_5769_messages() {
        for expected in [REQUEST, IPV4_RESPONSE, IPV6_RESPONSE].map(decode_hex) {
            let mut packet = expected[..expected.len() - 24 - FINGERPRINT_BYTES].to_vec();
            sign_message(&mut packet, &Password::new(PASSWORD));
            assert_eq!(packet, expected);
        }
    }

    #[test]
    fn no_change_to_the_signed_bytes_is_accepted() {
        let (packet, password) = (decode_hex(REQUEST), Password::new(PASSWORD));
        let signed = &packet[..packet.len() - FINGERPRINT_BYTES];
        for changed in iter_mutations(&packet) {
            let is_signed =
                Message::parse(&changed).is_some_and(|own| own.is_signed_with(&password));
            assert_eq!(is_signed, changed.len() == packet.len() && changed.starts_with(signed));
        }
    }

    #[test]
    fn username_after_the_integrity_is_ignored() {
        let password = Password::new(PASSWORD);
        let mut packet = encode_check([1; 12], ("abcd", "efgh"), &password, true);
        append_attribute(&mut packet, USERNAME, b"wxyz:wxyz");
        assert_eq!(Message::parse(&packet).unwrap().ufrags, Some(("abcd", "efgh")));
    }
}
