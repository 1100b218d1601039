//! Converts between tickets and session descriptions (RFC 8839, RFC 8841 and RFC 8842).

use std::net::SocketAddr;

use tollbridge_proto::transport::Ticket;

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

fn parse_candidate(value: &str) -> Option<SocketAddr> {
    let fields: Vec<_> = value.split(' ').collect();
    let [_foundation, _component, transport, _priority, ip, port, ..] = fields[..] else {
        return None;
    };
    let address = SocketAddr::new(ip.parse().ok()?, port.parse().ok()?);
    transport.eq_ignore_ascii_case("udp").then_some(address)
}

/// Returns the answer that the sender of `remote` would give to the offer of `local`.
///
/// It omits `a=ice-lite`, so that the browser nominates with its first check. A native node sends no
/// DTLS before a nomination, and Chromium's check after a late answer follows only after 0.9 s.
pub fn format_answer(local: &Ticket, remote: &Ticket) -> String {
    let Ticket { ufrag, password, .. } = remote;
    let setup = if remote.is_dtls_server(local) { "passive" } else { "active" };
    let fingerprint = remote.fingerprint.map(|byte| format!("{byte:02X}")).join(":");
    let mut answer = format!(
        "v=0\r\no=- 0 0 IN IP4 0.0.0.0\r\ns=-\r\nt=0 0\r\na=group:BUNDLE 0\r\n\
         m=application 9 UDP/DTLS/SCTP webrtc-datachannel\r\nc=IN IP4 0.0.0.0\r\na=mid:0\r\n\
         a=ice-ufrag:{ufrag}\r\na=ice-pwd:{password}\r\na=fingerprint:sha-256 {fingerprint}\r\n\
         a=setup:{setup}\r\na=sctp-port:5000\r\n"
    );
    for (index, address) in remote.candidates.iter().enumerate() {
        let (priority, ip, port) = (MAX_PRIORITY - (index << 8), address.ip(), address.port());
        answer += &format!("a=candidate:{index} 1 udp {priority} {ip} {port} typ host\r\n");
    }
    answer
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
             a=candidate:3 1 udp 6 2001:db8::5 5002 typ srflx raddr :: rport 0\r\n",
            ["AB"; 32].join(":")
        );
        let ticket = parse_offer(&offer).unwrap();
        let expected = ["203.0.113.5:5001", "[2001:db8::5]:5002"].map(|text| text.parse().unwrap());
        assert_eq!(ticket.candidates, expected);
        assert_eq!((&*ticket.ufrag, &*ticket.password), ("abcd", "secret"));
        assert_eq!(ticket.fingerprint, [0xab; 32]);
        assert_eq!(parse_offer(&offer.replace("sha-256", "sha-1")), None);
    }
}
