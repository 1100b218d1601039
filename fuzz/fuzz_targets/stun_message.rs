//! Feeds arbitrary bytes to the STUN parser. The response to a parsed message must parse too.
#![no_main]

use tollbridge_webrtc::stun::{Message, Password, encode_response};

libfuzzer_sys::fuzz_target!(|packet: &[u8]| {
    let Some(message) = Message::parse(packet) else { return };
    let password = Password::new("a password that the fuzzer cannot use");
    assert!(!message.is_signed_with(&password));
    if let Some(address) = message.mapped_address {
        let response = encode_response(message.transaction_id, address, Some(&password));
        let response = Message::parse(&response).unwrap();
        assert!(response.is_signed_with(&password) && response.mapped_address == Some(address));
    }
});
