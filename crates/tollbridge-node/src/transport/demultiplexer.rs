//! Tells WebRTC's packets from the peer's own.

const MAGIC_COOKIE: [u8; 4] = [0x21, 0x12, 0xa4, 0x42];
const STUN_HEADER_BYTES: usize = 20;

/// An initiation also starts with 1, but its second byte has the high bit set.
#[inline]
pub(super) fn is_stun(packet: &[u8]) -> bool {
    matches!(packet, [0 | 1, ..0x80, ..])
        && packet.len() >= STUN_HEADER_BYTES
        && packet[4..8] == MAGIC_COOKIE
}

/// Returns whether `packet` is STUN, DTLS, RTP or RTCP (RFC 7983, section 7).
pub(super) fn is_webrtc(packet: &[u8]) -> bool {
    is_dtls(packet) || matches!(packet, [128..=191, ..]) || is_stun(packet)
}

pub(super) fn is_dtls(packet: &[u8]) -> bool {
    matches!(packet, [20..=63, ..])
}
