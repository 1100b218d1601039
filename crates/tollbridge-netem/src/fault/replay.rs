//! The blocks that a replaying peer sends in place of new ones.

use std::collections::BTreeMap;

use tollbridge_proto::wire::{Block, Message};

/// The age of a replayed segment, once the history is that long.
pub(super) const REPLAY_AGE_CHUNK_COUNT: u32 = 10;

/// The encoded blocks of one segment, by index.
type EncodedBlocks = BTreeMap<u8, Vec<u8>>;

/// The blocks that the peer would have sent, by stripe and chunk.
#[derive(Default)]
pub(super) struct BlockHistory(BTreeMap<u8, BTreeMap<u32, EncodedBlocks>>);

impl BlockHistory {
    /// Records `block`, and returns the encoded block of the same stripe and index from the newest
    /// chunk that is [`REPLAY_AGE_CHUNK_COUNT`] older, or else from the oldest chunk. The result is
    /// empty if that segment has no such block.
    pub fn exchange_block(&mut self, block: &Block<'_>) -> &[u8] {
        let segments = self.0.entry(block.stripe).or_default();
        let encoding = segments.entry(block.chunk).or_default().entry(block.index).or_default();
        encoding.clear();
        Message::Block(block.clone()).encode(encoding);
        let replayed_chunk = block.chunk.saturating_sub(REPLAY_AGE_CHUNK_COUNT);
        while segments.keys().nth(1).is_some_and(|&chunk| chunk <= replayed_chunk) {
            segments.pop_first();
        }
        let oldest = segments.values().next();
        oldest.and_then(|blocks| blocks.get(&block.index)).map_or(&[], Vec::as_slice)
    }
}
