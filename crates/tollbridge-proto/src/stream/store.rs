//! The verified segments of a window of chunks.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::assembly::AssemblyTable;
use super::{
    Block, ChunkHeader, Digest, Layout, MAX_STRIPE_COUNT, MissingBlocks, Segment, StreamCrypto,
    StripeMask, VerifyingKey, merkle,
};
use crate::Instant;

/// Largest number of chunks in the window: 102.4 s.
pub const MAX_WINDOW_CHUNK_COUNT: u32 = 512;

/// The result of [`SegmentStore::insert_block`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum InsertOutcome {
    /// The block is stored, and its segment is incomplete.
    Pending,
    /// The segment is already complete, or this source has already sent the block.
    Duplicate,
    /// The chunk is outside the window.
    OutOfWindow,
    /// The block completed a segment, which is verified and stored.
    Complete(Arc<Segment>),
    /// The block completed a segment that failed verification.
    Corrupt {
        /// The source of all its blocks, which proves that source faulty. If `None`, the blocks
        /// came from several sources; each source must now complete the segment alone.
        sole_source: Option<u32>,
    },
    /// An index or a size is invalid, or the source changed the block count. The source is faulty.
    Malformed,
}

/// Assembles blocks into segments, verifies them, and retains them while they are in the window.
///
/// A *source* is the caller's identifier of an authenticated neighbour. Blocks of several sources
/// are combined, so a repair or a new parent sends only what is missing. If a combination fails
/// verification, nobody is blamed and the segment is accepted from a single source only.
pub struct SegmentStore<S> {
    verifying_key: VerifyingKey,
    first_chunk: u32,
    /// One slot for each chunk of the window.
    slots: VecDeque<ChunkSlot>,
    assemblies: AssemblyTable<S>,
    newest_header: Option<ChunkHeader>,
}

/// `repr(C)` keeps the fields that every block reads in front of the segment pointers.
#[derive(Default)]
#[repr(C)]
struct ChunkSlot {
    complete_mask: StripeMask,
    /// Stripes whose blocks from different sources are no longer combined.
    isolated_mask: StripeMask,
    base_received_at: Option<Instant>,
    /// The Merkle root under which the signature of the stored segments was verified.
    verified_root: Option<Digest>,
    segments: [Option<Arc<Segment>>; MAX_STRIPE_COUNT],
}

impl ChunkSlot {
    fn get_any_segment(&self) -> Option<&Segment> {
        self.segments.get(self.complete_mask.trailing_zeros() as usize)?.as_deref()
    }
}

impl<S: StreamCrypto> SegmentStore<S> {
    /// Creates a store with an empty window, for the stream that `verifying_key` identifies.
    pub fn new(verifying_key: VerifyingKey) -> Self {
        Self {
            verifying_key,
            first_chunk: 0,
            slots: VecDeque::new(),
            assemblies: AssemblyTable::new(),
            newest_header: None,
        }
    }

    /// Moves the window, in either direction, to the chunks from `first` to `last` inclusive, and
    /// drops everything outside. Chunks beyond [`MAX_WINDOW_CHUNK_COUNT`] are cut from its end.
    pub fn set_window(&mut self, first: u32, last: u32) {
        let end = last.saturating_add(1).clamp(first, first.saturating_add(MAX_WINDOW_CHUNK_COUNT));
        let (old_window, window) = (self.get_window(), first..end);
        if window == old_window {
            return;
        }
        if !old_window.contains(&first) && !window.contains(&old_window.start) {
            self.slots.clear();
        } else if first >= old_window.start {
            self.slots.drain(..(first - old_window.start) as usize);
        } else {
            (first..old_window.start).for_each(|_| self.slots.push_front(ChunkSlot::default()));
        }
        self.slots.reserve_exact(window.len().saturating_sub(self.slots.len()));
        self.slots.resize_with(window.len(), ChunkSlot::default);
        self.first_chunk = first;
        self.assemblies.retain_assemblies(|assembly| window.contains(&assembly.chunk));
    }

    /// Returns the chunks in the window.
    pub fn get_window(&self) -> Range<u32> {
        self.first_chunk..self.first_chunk + self.slots.len() as u32
    }

    /// Stores a block from `source`, and verifies its segment if the block completes it.
    pub fn insert_block(&mut self, now: Instant, source: u32, block: Block) -> InsertOutcome {
        let Block { chunk, stripe, index, .. } = block;
        if !block.is_well_formed::<S>() {
            return InsertOutcome::Malformed;
        }
        let Some(slot_index) = self.get_slot_index(chunk) else {
            return InsertOutcome::OutOfWindow;
        };
        let slot = &self.slots[slot_index];
        if slot.complete_mask >> stripe & 1 == 1 {
            return InsertOutcome::Duplicate;
        }
        let assembly = self.assemblies.find_or_create(source, &block);
        if usize::from(assembly.block_count) != block.block_count {
            return InsertOutcome::Malformed;
        }
        if assembly.received_mask >> index & 1 == 1 {
            return InsertOutcome::Duplicate;
        }
        assembly.write_block(index, block.bytes);

        let (bytes, sole_source) = if assembly.get_missing_mask() == 0 {
            let assembly = self.assemblies.remove_assembly(source, chunk, stripe);
            (assembly.map(|assembly| assembly.into_bytes()), Some(source))
        } else if slot.isolated_mask >> stripe & 1 == 0 {
            (self.assemblies.merge_sources(chunk, stripe), None)
        } else {
            (None, None)
        };
        let Some(bytes) = bytes else { return InsertOutcome::Pending };
        match Segment::parse::<S>(chunk, stripe, bytes) {
            Some(segment) if self.verify_segment(slot_index, &segment) => {
                let segment = S::share_segment(segment);
                self.insert_segment(now, Arc::clone(&segment));
                InsertOutcome::Complete(segment)
            }
            _ => {
                self.slots[slot_index].isolated_mask |= u32::from(sole_source.is_none()) << stripe;
                InsertOutcome::Corrupt { sole_source }
            }
        }
    }

    /// Stores a segment that the caller has signed. Returns false if its chunk is outside the
    /// window or the store already has it.
    pub fn insert_segment(&mut self, now: Instant, segment: Arc<Segment>) -> bool {
        let (header, stripe) = (*segment.get_header(), segment.get_stripe());
        let Some(slot_index) = self.get_slot_index(header.chunk) else { return false };
        let slot = &mut self.slots[slot_index];
        if slot.complete_mask >> stripe & 1 == 1 {
            return false;
        }
        slot.segments[stripe] = Some(segment);
        slot.complete_mask |= 1 << stripe;
        if header.layout.count_complete_layers(slot.complete_mask) > 0 {
            slot.base_received_at.get_or_insert(now);
        }
        if self.newest_header.is_none_or(|newest| newest.chunk < header.chunk) {
            self.newest_header = Some(header);
        }
        self.assemblies.remove_segment(header.chunk, stripe);
        true
    }

    /// Drops the unverified blocks from `source`. Call this when a source proves faulty, and before
    /// its identifier is given to another neighbour.
    pub fn remove_source(&mut self, source: u32) {
        self.assemblies.retain_assemblies(|assembly| assembly.source != source);
    }

    /// Returns a verified segment.
    pub fn get_segment(&self, chunk: u32, stripe: usize) -> Option<&Arc<Segment>> {
        self.get_slot(chunk)?.segments.get(stripe)?.as_ref()
    }

    /// Returns whether the store has a verified segment.
    pub fn has_segment(&self, chunk: u32, stripe: usize) -> bool {
        stripe < MAX_STRIPE_COUNT && self.get_complete_mask(chunk) >> stripe & 1 == 1
    }

    /// Returns the stripes whose segments of `chunk` the store has.
    pub fn get_complete_mask(&self, chunk: u32) -> StripeMask {
        self.get_slot(chunk).map_or(0, |slot| slot.complete_mask)
    }

    /// Returns the blocks to request from `source` to complete a partly received segment.
    ///
    /// `None` means that the segment is complete, or that all its blocks are needed. The source
    /// must answer with [`Segment::select_blocks`].
    pub fn get_missing_blocks(
        &self,
        chunk: u32,
        stripe: usize,
        source: u32,
    ) -> Option<MissingBlocks> {
        let union = self.assemblies.get_union_missing_blocks(chunk, stripe);
        let isolated_mask = self.get_slot(chunk)?.isolated_mask;
        union
            .filter(|union| union.mask != 0 && isolated_mask >> stripe & 1 == 0)
            .or_else(|| self.assemblies.get_missing_blocks(source, chunk, stripe))
    }

    /// Returns the header of `chunk`, if the store has any of its segments.
    pub fn get_header(&self, chunk: u32) -> Option<&ChunkHeader> {
        self.get_slot(chunk)?.get_any_segment().map(Segment::get_header)
    }

    /// Returns when the base layer of `chunk` became complete.
    pub fn get_base_received_at(&self, chunk: u32) -> Option<Instant> {
        self.get_slot(chunk)?.base_received_at
    }

    /// Returns the header of the highest chunk ever stored, even if it has left the window.
    pub fn get_newest_header(&self) -> Option<&ChunkHeader> {
        self.newest_header.as_ref()
    }

    /// Returns the layout of the highest chunk ever stored.
    pub fn get_newest_layout(&self) -> Option<Layout> {
        self.newest_header.map(|header| header.layout)
    }

    /// Checks the signature for the first segment of a chunk, and compares the others with it.
    fn verify_segment(&mut self, slot_index: usize, segment: &Segment) -> bool {
        let slot = &mut self.slots[slot_index];
        let root = segment.compute_root::<S>();
        if let Some((verified_root, verified)) = slot.verified_root.zip(slot.get_any_segment()) {
            // The signature bytes are compared too: this peer relays them, and answers for them.
            return root == verified_root
                && segment.get_shared_prefix() == verified.get_shared_prefix();
        }
        let message = merkle::build_signed_message(segment.get_header(), &root);
        let is_valid = S::verify_signature(&self.verifying_key, &message, segment.get_signature());
        slot.verified_root = is_valid.then_some(root);
        is_valid
    }

    fn get_slot_index(&self, chunk: u32) -> Option<usize> {
        let index = chunk.checked_sub(self.first_chunk)? as usize;
        (index < self.slots.len()).then_some(index)
    }

    fn get_slot(&self, chunk: u32) -> Option<&ChunkSlot> {
        self.slots.get(self.get_slot_index(chunk)?)
    }
}
