//! Checks that a resource's name is refused or reproduced exactly, and that no body causes a panic.
#![no_main]

use tollbridge_proto::StandardSuite;
use tollbridge_proto::http::{HttpState, ResourceName, is_valid_body};
use tollbridge_proto::stream::VerifyingKey;

libfuzzer_sys::fuzz_target!(|input: (&str, &[u8])| {
    let (text, body) = input;
    let name = text.parse::<ResourceName>().inspect(|name| assert_eq!(name.to_string(), text));
    let name = name.unwrap_or(ResourceName::Start);
    is_valid_body::<StandardSuite>(&name, body);
    let stream_key = VerifyingKey([0; 32]);
    assert_eq!(HttpState::verify_body::<StandardSuite>(&name, body, &stream_key, |_| true), None);
});
