//! The path of a stripe from its origin, which prevents loops.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::session::PublicKey;

/// Two bytes of a session key. In a large audience, many viewers share theirs with another.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerTag([u8; 2]);

impl From<&PublicKey> for PeerTag {
    fn from(key: &PublicKey) -> Self {
        Self([key.0[0], key.0[1]])
    }
}

/// The viewers that relay a stripe to a peer, from the origin's child downward.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct TreePath(SmallVec<[PeerTag; TreePath::MAX_LENGTH]>);

impl TreePath {
    /// The longest path that fits beside block 0.
    pub const MAX_LENGTH: usize = 9;

    pub(super) fn is_valid(&self) -> bool {
        self.0.len() <= Self::MAX_LENGTH
    }

    /// Returns the encoded size of the tags.
    pub(super) fn get_tag_bytes(&self) -> usize {
        size_of_val(self.0.as_slice())
    }

    /// Returns the hops from an origin to the peer that received this path.
    pub fn get_depth(&self) -> usize {
        self.0.len() + 1
    }

    /// Returns whether a peer that received this path is too deep to take children.
    pub fn is_full(&self) -> bool {
        self.0.len() == Self::MAX_LENGTH
    }

    /// Returns the tag of the peer that sent this path, unless that is an origin.
    pub fn get_last_tag(&self) -> Option<PeerTag> {
        self.0.last().copied()
    }

    pub fn contains(&self, tag: PeerTag) -> bool {
        self.0.contains(&tag)
    }

    /// Returns whether the stripe would return to the viewer `tag`. One with a `subtree_size` of 1
    /// relays to nobody, so its tag on the path is another viewer's.
    pub fn is_loop(&self, tag: PeerTag, subtree_size: u16) -> bool {
        subtree_size > 1 && self.contains(tag)
    }

    /// Returns the path for the children of `tag`. A full path loses its oldest entry.
    pub fn append_tag(&self, tag: PeerTag) -> Self {
        let kept = &self.0[usize::from(self.is_full())..];
        Self(kept.iter().copied().chain([tag]).collect())
    }
}
