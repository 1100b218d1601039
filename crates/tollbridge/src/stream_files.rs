//! The directory that `keygen` writes.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use tollbridge_node::ControlCredential;
use tollbridge_node::files::{
    Descriptor, KeyBytes, normalize_pasted_text, read_key_file, read_text_file,
};
use tollbridge_proto::session::{ParseCredentialError, RelayCredential, SecretKey, SessionCrypto};
use tollbridge_proto::stream::{SigningKey, StreamCrypto, VerifyingKey};
use tollbridge_proto::{Role, StandardSuite};

pub const DESCRIPTOR_FILE: &str = "stream.toml";
pub const URL_FILE: &str = "stream.url";
pub const SIGNING_KEY_FILE: &str = "signing.key";
pub const FEED_KEY_FILE: &str = "feed.key";
pub const TOKEN_KEY_FILE: &str = "token.key";
pub const STATE_FILE: &str = "publisher.state";

/// Returns the public key of the signing key or token key `secret`.
pub fn derive_verifying_key(secret: [u8; 32]) -> KeyBytes {
    KeyBytes(StandardSuite::derive_verifying_key(&SigningKey(secret)).0)
}

/// Returns the public key of the feed key or origin key `secret`.
pub fn derive_session_key(secret: [u8; 32]) -> KeyBytes {
    KeyBytes(StandardSuite::derive_public_key(&SecretKey(secret)).0)
}

/// Returns `path`, or else the file `name` beside the descriptor file `stream`.
pub fn locate_file(path: Option<&Path>, stream: &str, name: &str) -> anyhow::Result<PathBuf> {
    let beside_descriptor =
        || (!Descriptor::is_url(stream)).then(|| Path::new(stream).with_file_name(name));
    (path.map(Path::to_owned).or_else(beside_descriptor))
        .with_context(|| format!("the stream is a URL, so a flag must give the path of {name}"))
}

/// Reads a secret key, and checks it against `expected`, the descriptor's field `field`.
pub fn read_matching_key(
    path: &Path,
    derive_key: fn([u8; 32]) -> KeyBytes,
    expected: KeyBytes,
    field: &str,
) -> anyhow::Result<[u8; 32]> {
    let secret = read_key_file(path)?;
    let path = path.display();
    ensure!(derive_key(secret) == expected, "{path}: does not match the descriptor's {field}");
    Ok(secret)
}

/// Reads the signing key at `path`, or else the one beside the descriptor file `stream`.
pub fn read_signing_key(
    path: Option<&Path>,
    stream: &str,
    descriptor: &Descriptor,
) -> anyhow::Result<SigningKey> {
    let path = locate_file(path, stream, SIGNING_KEY_FILE)?;
    read_matching_key(&path, derive_verifying_key, descriptor.verifying_key, "verifying_key")
        .map(SigningKey)
}

/// Reads a relay's credential, and checks that it belongs to the stream of `descriptor`.
pub fn read_relay_credential(
    path: &Path,
    descriptor: &Descriptor,
) -> anyhow::Result<RelayCredential> {
    let credential: RelayCredential = normalize_pasted_text(&read_text_file(path)?)
        .parse()
        .context(path.display().to_string())?;
    ensure!(
        credential.is_authentic::<StandardSuite>(&VerifyingKey(descriptor.verifying_key.0)),
        "{}: the relay credential is mistyped, or was issued for another stream",
        path.display()
    );
    Ok(credential)
}

/// Returns the control credential of a key file or of a relay's credential file, and the role whose
/// default port goes with it.
pub fn read_control_credential(path: &Path) -> anyhow::Result<(ControlCredential, Role)> {
    Ok(match normalize_pasted_text(&read_text_file(path)?).parse() {
        Err(ParseCredentialError::MissingPrefix) => {
            (ControlCredential::derive_from_key(&SecretKey(read_key_file(path)?)), Role::Origin)
        }
        result => {
            let credential = result.context(path.display().to_string())?;
            (ControlCredential::derive_for_relay(&credential), Role::Relay)
        }
    })
}
