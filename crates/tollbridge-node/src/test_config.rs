//! A stream with one origin, for unit tests.

use tollbridge_proto::session::{Contact, PublicKey, SecretKey, SessionCrypto};
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::{Duration, Locator, PeerConfig, StandardSuite, StreamDescriptor};

use crate::create_viewer_config;

pub const STREAM_KEY: VerifyingKey = VerifyingKey([1; 32]);
pub const ORIGIN_KEY: SecretKey = SecretKey([7; 32]);

/// Returns the configuration of a viewer whose origin is at `locator`.
pub fn build_config(locator: Locator) -> PeerConfig {
    let origins = vec![Contact { key: StandardSuite::derive_public_key(&ORIGIN_KEY), locator }];
    create_viewer_config(StreamDescriptor {
        verifying_key: STREAM_KEY,
        feed_key: PublicKey([2; 32]),
        origins,
        playout_delay: Duration::from_secs(3),
        token_key: None,
    })
    .unwrap()
}
