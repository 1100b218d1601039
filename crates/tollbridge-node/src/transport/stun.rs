//! Tells WebRTC's packets from the peer's own, and answers plain STUN requests (RFC 8489).

use std::net::SocketAddr;

const MAGIC_COOKIE: [u8; 4] = [0x21, 0x12, 0xa4, 0x42];
const HEADER_BYTES: usize = 20;

/// An initiation also starts with 1, but its second byte has the high bit set.
pub(super) fn is_stun(packet: &[u8]) -> bool {
    matches!(packet, [0 | 1, ..0x80, ..])
        && packet.len() >= HEADER_BYTES
        && packet[4..8] == MAGIC_COOKIE
}

/// RFC 7983, section 7.
pub(super) fn is_dtls(packet: &[u8]) -> bool {
    matches!(packet, [20..=63, ..])
}

/// Returns a binding indication, which opens the local NAT and is not answered.
pub(super) fn encode_indication() -> Vec<u8> {
    [&[0, 0x11, 0, 0][..], &MAGIC_COOKIE, &[0; 12]].concat()
}

/// Returns the answer that tells `source` its address, if `request` is a binding request. str0m
/// parses only requests with ICE credentials.
pub(super) fn encode_answer(request: &[u8], source: SocketAddr) -> Option<Vec<u8>> {
    let mask = request.get(4..HEADER_BYTES).filter(|_| request.starts_with(&[0, 1]))?;
    let (family, ip) = match source {
        SocketAddr::V4(address) => (1, address.ip().octets().to_vec()),
        SocketAddr::V6(address) => (2, address.ip().octets().to_vec()),
    };
    let length = 4 + ip.len() as u8;
    let mut answer = [&[1, 1, 0, 4 + length], mask, &[0, 0x20, 0, length, 0, family]].concat();
    for field in [&source.port().to_be_bytes()[..], &ip] {
        answer.extend(field.iter().zip(mask).map(|(byte, mask)| byte ^ mask));
    }
    Some(answer)
}
