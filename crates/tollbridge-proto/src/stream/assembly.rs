//! Reassembly of unverified segments.
//!
//! Each source has its own assembly of a segment, so that no source can overwrite another's blocks
//! or be blamed for them.

use std::marker::PhantomData;

use super::segment::{get_block_bytes, get_full_mask, get_max_first_block_bytes};
use super::{BlockMask, MAX_BLOCK_COUNT, MAX_STRIPE_COUNT, StreamCrypto};

/// Largest number of assemblies. Each of `n` sources can always hold `1 / n` of them.
pub(super) const MAX_ASSEMBLY_COUNT: usize = 128;

/// One received block, as its sender describes it.
#[derive(Debug, Clone, Copy)]
pub struct Block<'a> {
    /// The chunk number.
    pub chunk: u32,
    /// The stripe index.
    pub stripe: usize,
    /// The index of the block in its segment.
    pub index: usize,
    /// The number of blocks in the segment.
    pub block_count: usize,
    /// The stored bytes.
    pub bytes: &'a [u8],
}

impl Block<'_> {
    /// Returns whether the indices are in range and the size suits the block's position.
    pub(super) fn is_well_formed<S: StreamCrypto>(&self) -> bool {
        let has_valid_position = self.stripe < MAX_STRIPE_COUNT
            && self.block_count <= MAX_BLOCK_COUNT
            && self.index < self.block_count;
        has_valid_position
            && match self.index {
                0 => (1..=get_max_first_block_bytes::<S>()).contains(&self.bytes.len()),
                index if index + 1 < self.block_count => self.bytes.len() == get_block_bytes::<S>(),
                _ => (1..=get_block_bytes::<S>()).contains(&self.bytes.len()),
            }
    }
}

/// What a partly received segment lacks. Its sender's claim of `block_count` is not yet verified.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct MissingBlocks {
    /// The blocks to request; never empty.
    pub mask: BlockMask,
    /// The number of blocks in the segment.
    pub block_count: usize,
}

/// The blocks of one segment from one source.
pub(super) struct Assembly<S> {
    pub chunk: u32,
    pub source: u32,
    pub stripe: u8,
    pub block_count: u8,
    pub received_mask: BlockMask,
    /// Block 0, whose size depends on the layout, is aligned to the end of its region. Every other
    /// block therefore has a known offset before block 0 arrives.
    buffer: Vec<u8>,
    /// Offset of block 0 in `buffer`.
    start: u16,
    /// Size of the last block, unless that is block 0.
    last_block_bytes: u16,
    suite: PhantomData<fn() -> S>,
}

impl<S: StreamCrypto> Assembly<S> {
    fn new(source: u32, chunk: u32, stripe: u8, block_count: u8) -> Self {
        Self {
            chunk,
            source,
            stripe,
            block_count,
            received_mask: 0,
            buffer: vec![0; Self::get_region_end(usize::from(block_count) - 1)],
            start: 0,
            last_block_bytes: 0,
            suite: PhantomData,
        }
    }

    /// Stores block `index`, whose size must suit its position.
    pub fn write_block(&mut self, index: usize, bytes: &[u8]) {
        if index == 0 {
            self.start = (Self::get_region_end(0) - bytes.len()) as u16;
        } else if index + 1 == usize::from(self.block_count) {
            self.last_block_bytes = bytes.len() as u16;
        }
        let range = self.get_block_range(index);
        self.buffer[range].copy_from_slice(bytes);
        self.received_mask |= 1 << index;
    }

    pub fn get_missing_mask(&self) -> BlockMask {
        get_full_mask(self.block_count.into()) & !self.received_mask
    }

    /// Returns the manifest and the payload of a complete assembly.
    pub fn into_bytes(mut self) -> Box<[u8]> {
        let end = self.get_block_range(usize::from(self.block_count) - 1).end;
        self.buffer.truncate(end);
        self.buffer.drain(..usize::from(self.start));
        self.buffer.into_boxed_slice()
    }

    fn is_for(&self, chunk: u32, stripe: usize) -> bool {
        self.chunk == chunk && usize::from(self.stripe) == stripe
    }

    fn get_block_range(&self, index: usize) -> std::ops::Range<usize> {
        if index == 0 {
            return self.start.into()..Self::get_region_end(0);
        }
        let start = Self::get_region_end(index - 1);
        let is_last = index + 1 == usize::from(self.block_count);
        start..start + if is_last { self.last_block_bytes.into() } else { get_block_bytes::<S>() }
    }

    fn get_region_end(index: usize) -> usize {
        get_max_first_block_bytes::<S>() + index * get_block_bytes::<S>()
    }
}

/// All assemblies of a peer, oldest first. Segments arrive in bursts, so there are usually few.
pub(super) struct AssemblyTable<S> {
    assemblies: Vec<Assembly<S>>,
}

impl<S: StreamCrypto> AssemblyTable<S> {
    pub fn new() -> Self {
        Self { assemblies: Vec::new() }
    }

    /// Returns the assembly that `block` from `source` belongs to, and creates it if necessary.
    pub fn find_or_create(&mut self, source: u32, block: &Block) -> &mut Assembly<S> {
        let index = self.find_index(source, block.chunk, block.stripe).unwrap_or_else(|| {
            if self.assemblies.len() == MAX_ASSEMBLY_COUNT {
                self.evict_assembly();
            }
            let (stripe, block_count) = (block.stripe as u8, block.block_count as u8);
            self.assemblies.push(Assembly::new(source, block.chunk, stripe, block_count));
            self.assemblies.len() - 1
        });
        &mut self.assemblies[index]
    }

    pub fn remove_assembly(
        &mut self,
        source: u32,
        chunk: u32,
        stripe: usize,
    ) -> Option<Assembly<S>> {
        self.find_index(source, chunk, stripe).map(|index| self.assemblies.remove(index))
    }

    pub fn retain_assemblies(&mut self, predicate: impl FnMut(&Assembly<S>) -> bool) {
        self.assemblies.retain(predicate);
    }

    pub fn remove_segment(&mut self, chunk: u32, stripe: usize) {
        self.assemblies.retain(|assembly| !assembly.is_for(chunk, stripe));
    }

    /// Returns the blocks that the assembly of `source` lacks.
    pub fn get_missing_blocks(
        &self,
        source: u32,
        chunk: u32,
        stripe: usize,
    ) -> Option<MissingBlocks> {
        let assembly = &self.assemblies[self.find_index(source, chunk, stripe)?];
        let block_count = assembly.block_count.into();
        Some(MissingBlocks { mask: assembly.get_missing_mask(), block_count })
    }

    /// Returns the blocks that no source has sent, if the sources agree on the block count.
    pub fn get_union_missing_blocks(&self, chunk: u32, stripe: usize) -> Option<MissingBlocks> {
        let mut assemblies = self.iterate_segment(chunk, stripe);
        let first = assemblies.next()?;
        let mask = assemblies.try_fold(first.get_missing_mask(), |mask, other| {
            (other.block_count == first.block_count).then_some(mask & !other.received_mask)
        })?;
        Some(MissingBlocks { mask, block_count: first.block_count.into() })
    }

    /// Combines the blocks of all sources, if together they complete the segment.
    pub fn merge_sources(&self, chunk: u32, stripe: usize) -> Option<Box<[u8]>> {
        let union = self.get_union_missing_blocks(chunk, stripe).filter(|union| union.mask == 0)?;
        let mut merged = Assembly::<S>::new(0, chunk, stripe as u8, union.block_count as u8);
        for assembly in self.iterate_segment(chunk, stripe) {
            for index in
                (0..union.block_count).filter(|index| assembly.received_mask >> index & 1 == 1)
            {
                merged.write_block(index, &assembly.buffer[assembly.get_block_range(index)]);
            }
        }
        Some(merged.into_bytes())
    }

    fn iterate_segment(&self, chunk: u32, stripe: usize) -> impl Iterator<Item = &Assembly<S>> {
        self.assemblies.iter().filter(move |assembly| assembly.is_for(chunk, stripe))
    }

    fn find_index(&self, source: u32, chunk: u32, stripe: usize) -> Option<usize> {
        self.assemblies
            .iter()
            .rposition(|assembly| assembly.is_for(chunk, stripe) && assembly.source == source)
    }

    /// Removes the oldest assembly of the source that has the most.
    fn evict_assembly(&mut self) {
        let mut sources: Vec<u32> =
            self.assemblies.iter().map(|assembly| assembly.source).collect();
        sources.sort_unstable();
        let largest = sources.chunk_by(PartialEq::eq).max_by_key(|group| group.len());
        let source = largest.map(|group| group[0]);
        if let Some(index) = self.assemblies.iter().position(|entry| Some(entry.source) == source) {
            self.assemblies.remove(index);
        }
    }
}
