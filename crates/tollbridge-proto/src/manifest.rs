//! What a web page needs to join a stream.

use std::net::SocketAddr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::session::{Contact, PublicKey};
use crate::stream::VerifyingKey;
use crate::transport::{Locator, TransportId};
use crate::{Duration, StreamDescriptor};

/// The body of `GET /stream.json`: the descriptor with resolved addresses, since a page has no DNS.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamManifest {
    /// The format version, [`Self::VERSION`].
    pub version: u32,
    /// The origin's [`WIRE_VERSION`](crate::session::WIRE_VERSION), which a page must have too.
    pub protocol_version: u8,
    /// Verifies chunk signatures, and identifies the stream.
    pub verifying_key: [u8; 32],
    /// The publisher's public session key.
    pub feed_key: [u8; 32],
    /// Verifies viewer tokens, for a stream that requires them.
    pub token_key: Option<[u8; 32]>,
    /// Time from the publication of a chunk to its playout.
    pub playout_delay_ms: u32,
    /// One entry for each address of each origin.
    pub origins: Vec<ManifestOrigin>,
    /// The number of the signed update that `origins` come from, or 0.
    #[serde(default)]
    pub update_number: u64,
    /// The SHA-256 digest of the DTLS certificate, which all origins of a stream share.
    pub fingerprint: [u8; 32],
    /// The key of the origin that served this manifest.
    pub listener_key: [u8; 32],
    /// The base URLs of the origins' public listeners, as far as the operator has listed them.
    pub listener_urls: Vec<String>,
    /// The base URLs of the CDN, if the stream has one.
    pub cdn_urls: Vec<String>,
    /// The platforms on which pages use RTP, besides desktop Chromium and Firefox.
    #[serde(default)]
    pub rtp_platforms: Vec<RtpPlatform>,
}

/// Browsers that use only the data channel by default, since an audio section may affect their
/// audio session.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum RtpPlatform {
    /// Chromium and Firefox on phones and tablets.
    Android,
    /// Every browser on iPhones and iPads.
    Ios,
    /// Desktop Safari, and any other desktop browser that is neither Chromium nor Firefox.
    Safari,
}

impl FromStr for RtpPlatform {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.trim() {
            "android" => Ok(Self::Android),
            "ios" => Ok(Self::Ios),
            "safari" => Ok(Self::Safari),
            _ => Err("expected android, ios or safari"),
        }
    }
}

/// One address of one origin.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestOrigin {
    /// The origin's public session key.
    pub key: [u8; 32],
    /// Where it answers WebRTC and STUN. It is unspecified while the host name has no address.
    pub address: SocketAddr,
}

impl StreamManifest {
    /// The format version that this library reads and writes.
    pub const VERSION: u32 = 2;

    /// Returns the descriptor of a peer that reaches every origin over `transport`.
    pub fn build_descriptor(&self, transport: TransportId) -> StreamDescriptor {
        let build_contact = |origin: &ManifestOrigin| Contact {
            key: PublicKey(origin.key),
            locator: Locator::new(transport, origin.address),
        };
        StreamDescriptor {
            verifying_key: VerifyingKey(self.verifying_key),
            feed_key: PublicKey(self.feed_key),
            origins: self.origins.iter().map(build_contact).collect(),
            playout_delay: Duration::from_millis(self.playout_delay_ms.into()),
            token_key: self.token_key.map(VerifyingKey),
        }
    }
}
