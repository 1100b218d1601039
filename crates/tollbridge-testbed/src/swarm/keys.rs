//! Test keys. They derive from the seed, so every host has them and none is secret.

use sha2::{Digest, Sha256};
use tollbridge_netem::LinkId;
use tollbridge_proto::session::{Contact, RelayCredential, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{SigningKey, StreamCrypto};
use tollbridge_proto::{Duration, StandardSuite, StreamDescriptor};

use super::config::StreamSettings;

/// Returns the session key of the publisher or origin on `link`. Publishers share theirs.
pub fn derive_secret_key(stream: &StreamSettings, link: LinkId) -> SecretKey {
    let link = if link.is_publisher() { LinkId::PUBLISHER } else { link };
    SecretKey(Sha256::digest(format!("swarm session key {} {}", stream.seed, link.0)).into())
}

/// Returns the publisher's signing key.
pub fn derive_signing_key(stream: &StreamSettings) -> SigningKey {
    SigningKey(Sha256::digest(format!("swarm signing key {}", stream.seed)).into())
}

/// Returns the credential of all relay servers, which never expires.
pub fn derive_relay_credential(stream: &StreamSettings) -> RelayCredential {
    let seed = Sha256::digest(format!("swarm relay credential {}", stream.seed)).into();
    RelayCredential::issue::<StandardSuite>(&derive_signing_key(stream), Duration::MAX, seed)
}

/// Returns the descriptor of the stream, with the origins' virtual addresses.
pub fn build_descriptor(stream: &StreamSettings) -> StreamDescriptor {
    let derive_key = |link| StandardSuite::derive_public_key(&derive_secret_key(stream, link));
    let build_contact =
        |link: LinkId| Contact { key: derive_key(link), locator: link.get_address(0).into() };
    StreamDescriptor {
        verifying_key: StandardSuite::derive_verifying_key(&derive_signing_key(stream)),
        feed_key: derive_key(LinkId::PUBLISHER),
        origins: (0..stream.origin_count).map(LinkId).map(build_contact).collect(),
        playout_delay: stream.playout_delay,
        token_key: None,
    }
}
