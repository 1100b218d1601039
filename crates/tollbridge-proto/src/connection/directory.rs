//! The keys and addresses that the stream's descriptor names.

use std::collections::BTreeSet;

use super::PeerKind;
use crate::session::{Contact, PublicKey};

/// Tells the role of a key, and lists the origins that can be dialled.
#[derive(Debug)]
pub struct Directory {
    feed_key: PublicKey,
    origins: Vec<Contact>,
    origin_count: u32,
}

impl Directory {
    /// `origins` is as in [`StreamDescriptor`](crate::StreamDescriptor).
    pub fn new(feed_key: PublicKey, mut origins: Vec<Contact>) -> Self {
        let origin_count = origins.iter().map(|origin| origin.key).collect::<BTreeSet<_>>().len();
        origins.retain(|origin| origin.locator.is_resolved());
        Self { feed_key, origins, origin_count: origin_count as u32 }
    }

    pub fn get_feed_key(&self) -> PublicKey {
        self.feed_key
    }

    /// Returns one entry for each known address of an origin.
    pub fn get_origins(&self) -> &[Contact] {
        &self.origins
    }

    /// Returns the number of distinct origins, whether or not their addresses are known.
    pub fn get_origin_count(&self) -> u32 {
        self.origin_count
    }

    /// Returns the keys that need no viewer token.
    pub fn list_server_keys(&self) -> Vec<PublicKey> {
        self.origins.iter().map(|origin| origin.key).chain([self.feed_key]).collect()
    }

    /// Returns the role that `key` proves.
    pub fn classify_key(&self, key: &PublicKey) -> PeerKind {
        if *key == self.feed_key {
            PeerKind::Publisher
        } else if self.origins.iter().any(|origin| origin.key == *key) {
            PeerKind::Origin
        } else {
            PeerKind::Viewer
        }
    }
}
