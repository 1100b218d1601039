//! The STUN messages (RFC 8489) that str0m does not write.

use std::net::SocketAddr;

use str0m::IceCreds;
use str0m::ice::{StunMessage, TransId};
use tollbridge_proto::MAX_DATAGRAM_BYTES;

use super::demultiplexer::STUN_HEADER_BYTES;

/// The highest priority of a peer-reflexive candidate (RFC 8445, section 5.1.2.1).
const CHECK_PRIORITY: u32 = 0x6eff_ffff;

/// Returns a connectivity check to the ICE agent `remote`. It opens the local NAT, and shows that
/// agent the address that a symmetric NAT has chosen for it.
pub(super) fn encode_check(local_ufrag: &str, remote: &IceCreds) -> Option<Vec<u8>> {
    let username = format!("{}:{local_ufrag}", remote.ufrag);
    let check =
        StunMessage::binding_request(&username, TransId::new(), false, 0, CHECK_PRIORITY, false);
    let hmac = str0m::crypto::from_feature_flags().sha1_hmac_provider;
    let mut packet = vec![0; MAX_DATAGRAM_BYTES];
    let password = Some(remote.pass.as_bytes());
    let length =
        check.to_bytes(password, &mut packet, |key, parts| hmac.sha1_hmac(key, parts)).ok()?;
    packet.truncate(length);
    Some(packet)
}

/// Returns the answer that tells `source` its address, if `request` is a binding request. str0m
/// parses only requests with ICE credentials.
pub(super) fn encode_answer(request: &[u8], source: SocketAddr) -> Option<Vec<u8>> {
    let mask = request.get(4..STUN_HEADER_BYTES).filter(|_| request.starts_with(&[0, 1]))?;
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
