//! Converts between tickets and session descriptions (RFC 8839, RFC 8841 and RFC 8842).

use std::net::SocketAddr;

use tollbridge_proto::transport::Ticket;

use crate::rtp::AudioDirection;

/// The priority of a host candidate with the highest local preference (RFC 8445, section 5.1.2.1).
const MAX_PRIORITY: usize = 2_130_706_431;

/// Returns the ticket of the browser's own `offer`. Candidates with an mDNS name are left out.
pub fn parse_offer(offer: &str) -> Option<Ticket> {
    let iter_values = |prefix| offer.lines().filter_map(move |line| line.strip_prefix(prefix));
    let digits = iter_values("a=fingerprint:sha-256 ").next()?.replace(':', "");
    let mut candidates: Vec<_> = iter_values("a=candidate:").filter_map(parse_candidate).collect();
    candidates.dedup();
    Some(Ticket {
        ufrag: iter_values("a=ice-ufrag:").next()?.into(),
        password: iter_values("a=ice-pwd:").next()?.into(),
        fingerprint: hex::FromHex::from_hex(digits).ok()?,
        is_ice_lite: false,
        candidates,
        answered_ufrag: None,
    })
}

/// Returns the addresses at which the STUN servers have seen the sockets of `offer`, each with its
/// socket's local port. A browser that hides that port uses only one network interface.
pub fn iter_mapped_addresses(offer: &str) -> impl Iterator<Item = (u16, SocketAddr)> {
    let values = offer.lines().filter_map(|line| line.strip_prefix("a=candidate:"));
    values.filter(|value| value.contains(" typ srflx")).filter_map(|value| {
        let local_port = value.split(' ').skip_while(|field| *field != "rport").nth(1);
        Some((local_port.and_then(|port| port.parse().ok()).unwrap_or(0), parse_candidate(value)?))
    })
}

/// Component 2 is Firefox's second socket for RTCP, which the answer's `a=rtcp-mux` leaves unused.
fn parse_candidate(value: &str) -> Option<SocketAddr> {
    let fields: Vec<_> = value.split(' ').collect();
    let [_foundation, "1", transport, _priority, ip, port, ..] = fields[..] else {
        return None;
    };
    let address = SocketAddr::new(ip.parse().ok()?, port.parse().ok()?);
    transport.eq_ignore_ascii_case("udp").then_some(address)
}

/// Returns the answer that the sender of `remote` would give to the offer of `local`. Its
/// candidates follow separately.
///
/// It omits `a=ice-lite`, so that the browser nominates with its first check. A native node sends no
/// DTLS before a nomination, and Chromium's check after a late answer follows only after 0.9 s.
pub fn format_answer(local: &Ticket, remote: &Ticket, audio: Option<AudioDirection>) -> String {
    let Ticket { ufrag, password, .. } = remote;
    let setup = if remote.is_dtls_server(local) { "passive" } else { "active" };
    let fingerprint = remote.fingerprint.map(|byte| format!("{byte:02X}")).join(":");
    let format_section = |media: &str, mid: usize, attributes: &str| {
        format!(
            "m={media}\r\nc=IN IP4 0.0.0.0\r\na=mid:{mid}\r\na=ice-ufrag:{ufrag}\r\n\
             a=ice-pwd:{password}\r\na=fingerprint:sha-256 {fingerprint}\r\na=setup:{setup}\r\n\
             {attributes}"
        )
    };
    // PCMU has the cheapest encoder. A single audio section needs no SSRC, so a ticket has none.
    let audio_section = audio.map_or_else(String::new, |direction| {
        let attributes = format!(
            "a={}\r\na=rtcp-mux\r\na=rtcp-rsize\r\na=rtpmap:0 PCMU/8000\r\na=ptime:10\r\n",
            direction.get_sdp_names().1
        );
        format_section("audio 9 UDP/TLS/RTP/SAVPF 0", 0, &attributes)
    });
    let channel_section = format_section(
        "application 9 UDP/DTLS/SCTP webrtc-datachannel",
        usize::from(audio.is_some()),
        "a=sctp-port:5000\r\n",
    );
    let mids = if audio.is_some() { "0 1" } else { "0" };
    format!(
        "v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE {mids}\r\n\
         a=ice-options:trickle\r\n{audio_section}{channel_section}"
    )
}

/// Returns the `candidate` attributes of `remote`. Earlier addresses have a higher priority.
pub fn format_candidates(remote: &Ticket) -> Vec<String> {
    let format_candidate = |(index, address): (usize, &SocketAddr)| {
        let (priority, ip, port) = (MAX_PRIORITY - (index << 8), address.ip(), address.port());
        format!("candidate:{index} 1 udp {priority} {ip} {port} typ host")
    };
    remote.candidates.iter().enumerate().map(format_candidate).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offer_yields_only_the_udp_candidates_with_an_ip_address() {
        let offer = format!(
            "v=0\r\na=fingerprint:sha-256 {}\r\na=ice-ufrag:abcd\r\na=ice-pwd:secret\r\n\
             a=candidate:0 1 UDP 9 4c1f.local 5000 typ host\r\n\
             a=candidate:1 1 TCP 8 203.0.113.5 9 typ host tcptype active\r\n\
             a=candidate:2 1 UDP 7 203.0.113.5 5001 typ srflx raddr 0.0.0.0 rport 0\r\n\
             a=candidate:2 2 UDP 7 203.0.113.5 5003 typ srflx raddr 0.0.0.0 rport 0\r\n\
             a=candidate:3 1 udp 6 2001:db8::5 5002 typ srflx raddr :: rport 77\r\n",
            ["AB"; 32].join(":")
        );
        let ticket = parse_offer(&offer).unwrap();
        let expected = ["203.0.113.5:5001", "[2001:db8::5]:5002"].map(|text| text.parse().unwrap());
        assert_eq!(ticket.candidates, expected);
        assert_eq!(
            Vec::from_iter(iter_mapped_addresses(&offer)),
            [(0, expected[0]), (77, expected[1])]
        );
        assert_eq!((&*ticket.ufrag, &*ticket.password), ("abcd", "secret"));
        assert_eq!(ticket.fingerprint, [0xab; 32]);
        assert_eq!(parse_offer(&offer.replace("sha-256", "sha-1")), None);
    }
}
