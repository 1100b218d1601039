use crate::transport::{MAX_SIGNAL_BYTES, Ticket};

fn build_largest_ticket() -> Ticket {
    Ticket {
        ufrag: "u".repeat(32),
        password: "p".repeat(64),
        fingerprint: [0xff; 32],
        is_ice_lite: false,
        candidates: vec!["[2001:db8::1]:65535".parse().unwrap(); Ticket::MAX_CANDIDATE_COUNT],
        answered_ufrag: Some("a".repeat(32)),
    }
}

#[test]
fn largest_ticket_fits_one_signal_and_round_trips() {
    let payload = build_largest_ticket().encode();
    assert!(payload.len() <= MAX_SIGNAL_BYTES);
    assert_eq!(Ticket::decode(&payload), Some(build_largest_ticket()));
    assert_eq!(Ticket::decode(&payload[..payload.len() - 1]), None);
}

#[test]
fn ticket_with_text_that_would_change_a_session_description_is_refused() {
    let valid = build_largest_ticket;
    for ticket in [
        Ticket { ufrag: "abcd\r\na=ice-lite".into(), ..valid() },
        Ticket { ufrag: "abc".into(), ..valid() },
        Ticket { password: format!("{} x", "p".repeat(22)), ..valid() },
        Ticket { answered_ufrag: Some("a".repeat(33)), ..valid() },
        Ticket { candidates: valid().candidates.repeat(2), ..valid() },
    ] {
        assert_eq!(Ticket::decode(&ticket.encode()), None, "{ticket:?}");
    }
}

#[test]
fn exactly_one_end_is_the_dtls_server_and_a_native_node_always_is() {
    let browser = build_largest_ticket();
    let other_browser = Ticket { ufrag: "aaaa".into(), ..browser.clone() };
    let origin = Ticket::for_origin("aaaa".into(), [0; 32], browser.candidates[0]);
    assert!(browser.is_dtls_server(&other_browser) && !other_browser.is_dtls_server(&browser));
    assert!(origin.is_dtls_server(&browser) && !browser.is_dtls_server(&origin));
    assert_eq!(Ticket::decode(&origin.encode()), Some(origin));
}
