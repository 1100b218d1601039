//! The verified segments of a window of chunks.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use super::assembly::AssemblyTable;
use super::{
    Block, ChunkHeader, Digest, EpochTag, Layout, MAX_STRIPE_COUNT, MissingBlocks, Segment,
    StreamCrypto, StripeMask, Timeline, VerifyingKey, merkle,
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
    /// The chunk is outside the window, or validly signed for another timeline.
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
///
/// If two publishers sign one chunk number, each stripe keeps the first segment that is verified,
/// so a peer never sends two contents for one stripe. Only those in the base layer's epoch play.
pub struct SegmentStore<S> {
    verifying_key: VerifyingKey,
    /// `None` admits every timeline.
    timeline: Option<Timeline>,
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
    /// Stripes whose epoch differs from that of the lowest stored stripe.
    foreign_mask: StripeMask,
    base_received_at: Option<Instant>,
    /// A stored stripe whose signature was verified, and its Merkle root.
    verified: Option<(u8, Digest)>,
    segments: [Option<Arc<Segment>>; MAX_STRIPE_COUNT],
}

impl ChunkSlot {
    fn get_header(&self) -> Option<&ChunkHeader> {
        let lowest = self.segments.get(self.complete_mask.trailing_zeros() as usize)?;
        lowest.as_deref().map(Segment::get_header)
    }

    fn get_playable_mask(&self) -> StripeMask {
        self.complete_mask & !self.foreign_mask
    }

    fn insert_segment(&mut self, now: Instant, segment: Arc<Segment>) {
        let (mut header, stripe) = (*segment.get_header(), segment.get_stripe());
        let is_mixed = self.foreign_mask != 0
            || self.get_header().is_some_and(|lowest| lowest.epoch != header.epoch);
        self.segments[stripe] = Some(segment);
        self.complete_mask |= 1 << stripe;
        if is_mixed {
            header = self.get_header().copied().unwrap_or(header);
            self.foreign_mask = (self.segments.iter().flatten())
                .filter(|segment| segment.get_header().epoch != header.epoch)
                .fold(0, |mask, segment| mask | 1 << segment.get_stripe());
        }
        if header.layout.count_complete_layers(self.get_playable_mask()) > 0 {
            self.base_received_at.get_or_insert(now);
        }
    }
}

impl<S: StreamCrypto> SegmentStore<S> {
    /// Creates a store with an empty window, for the stream that `verifying_key` identifies.
    pub fn new(verifying_key: VerifyingKey) -> Self {
        Self {
            verifying_key,
            timeline: None,
            first_chunk: 0,
            slots: VecDeque::new(),
            assemblies: AssemblyTable::new(),
            newest_header: None,
        }
    }

    /// From now on, refuses the segments of any other timeline. Their chunk numbers refer to
    /// another stream clock, so they may be a replay of an earlier broadcast.
    pub fn set_timeline(&mut self, timeline: Option<Timeline>) {
        self.timeline = timeline;
    }

    /// Drops every segment and block, and the newest header. The window becomes empty.
    pub fn clear_segments(&mut self) {
        *self = Self { timeline: self.timeline, ..Self::new(self.verifying_key) };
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

    /// Returns the key that identifies the stream.
    pub fn get_verifying_key(&self) -> &VerifyingKey {
        &self.verifying_key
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
        let outcome = match Segment::parse::<S>(chunk, stripe, bytes) {
            Some(segment) => self.verify_and_insert(now, segment),
            None => InsertOutcome::Corrupt { sole_source },
        };
        if let InsertOutcome::Corrupt { .. } = outcome {
            self.slots[slot_index].isolated_mask |= u32::from(sole_source.is_none()) << stripe;
            return InsertOutcome::Corrupt { sole_source };
        }
        outcome
    }

    /// Stores a whole segment if it is authentic. A corrupt one has no `sole_source`.
    pub(crate) fn verify_and_insert(&mut self, now: Instant, segment: Segment) -> InsertOutcome {
        let (chunk, stripe) = (segment.get_chunk(), segment.get_stripe());
        let Some(slot_index) = self.get_slot_index(chunk) else {
            return InsertOutcome::OutOfWindow;
        };
        if self.has_segment(chunk, stripe) {
            return InsertOutcome::Duplicate;
        }
        let Some(root) = self.verify_segment(&self.slots[slot_index], &segment) else {
            return InsertOutcome::Corrupt { sole_source: None };
        };
        let segment = S::share_segment(segment);
        if !self.insert_segment(now, Arc::clone(&segment)) {
            self.assemblies.remove_segment(chunk, stripe);
            return InsertOutcome::OutOfWindow;
        }
        self.slots[slot_index].verified.get_or_insert((stripe as u8, root));
        InsertOutcome::Complete(segment)
    }

    /// Stores a segment that the caller has signed. Returns false if its chunk is outside the
    /// window or the timeline, or the store already has a segment for its chunk and stripe.
    pub fn insert_segment(&mut self, now: Instant, segment: Arc<Segment>) -> bool {
        let (header, stripe) = (*segment.get_header(), segment.get_stripe());
        let Some(slot_index) = self.get_slot_index(header.chunk) else { return false };
        let slot = &mut self.slots[slot_index];
        let is_foreign = self.timeline.is_some_and(|timeline| timeline != header.epoch.timeline);
        if is_foreign || slot.complete_mask >> stripe & 1 == 1 {
            return false;
        }
        slot.insert_segment(now, segment);
        // Only stripe 0 changes the epoch, so that the layout is the one that plays.
        let is_newest = |newest: ChunkHeader| match stripe {
            0 => newest.chunk <= header.chunk,
            _ => newest.chunk < header.chunk && newest.epoch == header.epoch,
        };
        if self.newest_header.is_none_or(is_newest) {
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

    /// Returns those of the complete stripes of `chunk` that share the epoch of the lowest.
    pub fn get_playable_mask(&self, chunk: u32) -> StripeMask {
        self.get_slot(chunk).map_or(0, ChunkSlot::get_playable_mask)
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

    /// Returns the header of the lowest stripe of `chunk` that the store has.
    pub fn get_header(&self, chunk: u32) -> Option<&ChunkHeader> {
        self.get_slot(chunk)?.get_header()
    }

    /// Returns when the base layer of `chunk` became complete.
    pub fn get_base_received_at(&self, chunk: u32) -> Option<Instant> {
        self.get_slot(chunk)?.base_received_at
    }

    /// Returns the header of the highest chunk ever stored, even if it has left the window.
    pub fn get_newest_header(&self) -> Option<&ChunkHeader> {
        self.newest_header.as_ref()
    }

    /// Returns the epoch of the newest base segment, as it is advertised.
    pub fn get_epoch_tag(&self) -> Option<EpochTag> {
        self.newest_header.map(|header| header.epoch.into())
    }

    /// Returns the layout of the highest chunk ever stored.
    pub fn get_newest_layout(&self) -> Option<Layout> {
        self.newest_header.map(|header| header.layout)
    }

    /// Returns the Merkle root of `segment` if it is authentic. It checks the signature for the
    /// first segment of a chunk, and compares the others of that epoch with it.
    fn verify_segment(&self, slot: &ChunkSlot, segment: &Segment) -> Option<Digest> {
        let (header, root) = (segment.get_header(), segment.compute_root::<S>());
        let is_valid = if let Some((stripe, verified_root)) = slot.verified
            && let Some(verified) = &slot.segments[usize::from(stripe)]
            && verified.get_header().epoch == header.epoch
        {
            // The signature bytes are compared too: this peer relays them, and answers for them.
            root == verified_root && segment.get_shared_prefix() == verified.get_shared_prefix()
        } else {
            let message = merkle::build_signed_message(header, &root);
            S::verify_signature(&self.verifying_key, &message, segment.get_signature())
        };
        is_valid.then_some(root)
    }

    fn get_slot_index(&self, chunk: u32) -> Option<usize> {
        let index = chunk.checked_sub(self.first_chunk)? as usize;
        (index < self.slots.len()).then_some(index)
    }

    fn get_slot(&self, chunk: u32) -> Option<&ChunkSlot> {
        self.slots.get(self.get_slot_index(chunk)?)
    }
}
