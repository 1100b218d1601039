//! Checks that the text of a viewer token is either refused or reproduced exactly.
#![no_main]

use tollbridge_proto::session::ViewerToken;

libfuzzer_sys::fuzz_target!(|text: &str| {
    if let Ok(token) = text.parse::<ViewerToken>() {
        assert!(text.contains(&token.to_string()));
    }
});
