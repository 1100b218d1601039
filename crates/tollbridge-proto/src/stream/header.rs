//! The signed description of a chunk.

use super::{Epoch, Layout, Timeline};
use crate::{CHUNK_DURATION, Duration, LAYER_COUNT};

/// The switch-point mask of a keyframe chunk at which every layer can be joined.
pub const ALL_SWITCH_POINTS: u8 = (1 << LAYER_COUNT) - 1;

const TIME_BYTES: usize = 5;
const EPOCH_BYTES: usize = size_of::<u64>() + size_of::<Timeline>();
/// Size of an encoded header: flags, rates, publication time and epoch. Blocks carry the chunk
/// number.
pub(super) const HEADER_BYTES: usize = 1 + 2 * LAYER_COUNT + TIME_BYTES + EPOCH_BYTES;
/// Latest publication time that a header holds: 34 years, more than 2^32 chunks take.
pub(super) const MAX_PUBLICATION_TIME: Duration =
    Duration::from_millis((1 << (8 * TIME_BYTES)) - 1);

const LAST_CHUNK_FLAG: u8 = 0x20;
const RESERVED_FLAGS: u8 = 0xc0;

/// What the publisher signs about a chunk, besides its payloads.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ChunkHeader {
    /// The chunk number.
    pub chunk: u32,
    /// With the chunk number, it identifies the content.
    pub epoch: Epoch,
    /// Stream time at which the chunk was signed. Signing rounds it down to a millisecond.
    pub publication_time: Duration,
    /// The layers and stripes of this chunk. It may change only at a keyframe chunk.
    pub layout: Layout,
    /// Bit `k` is set if layer `k` needs no earlier chunk of that layer; bit 0 marks a keyframe.
    pub switch_mask: u8,
    /// Whether the broadcast ends with this chunk.
    pub is_last: bool,
}

impl ChunkHeader {
    /// Returns whether a viewer can start to decode the base layer at this chunk.
    pub fn is_keyframe(&self) -> bool {
        self.is_switch_point(0)
    }

    /// Returns whether this chunk can follow one of `epoch` in a decoder, or start it with `None`.
    pub fn is_decodable_after(&self, epoch: Option<Epoch>) -> bool {
        epoch == Some(self.epoch) || self.is_keyframe()
    }

    /// Returns whether a viewer can start to decode `layer` at this chunk.
    pub fn is_switch_point(&self, layer: usize) -> bool {
        self.switch_mask >> layer & 1 == 1
    }

    pub(super) fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[0] = self.switch_mask;
        if self.is_last {
            bytes[0] |= LAST_CHUNK_FLAG;
        }
        let (rates, rest) = bytes[1..].split_at_mut(2 * LAYER_COUNT);
        let (time, epoch) = rest.split_at_mut(TIME_BYTES);
        let (number, timeline) = epoch.split_at_mut(size_of::<u64>());
        for (field, kbps) in rates.chunks_exact_mut(2).zip(self.layout.get_cumulative_kbps()) {
            field.copy_from_slice(&kbps.to_le_bytes()[..2]);
        }
        time.copy_from_slice(&self.publication_time.as_millis().to_le_bytes()[..TIME_BYTES]);
        number.copy_from_slice(&self.epoch.number.to_le_bytes());
        timeline.copy_from_slice(&self.epoch.timeline.0.to_le_bytes());
        bytes
    }

    /// Decodes the header at the start of `bytes`. Every header has exactly one encoding.
    pub(super) fn decode(chunk: u32, bytes: &[u8]) -> Option<Self> {
        let [flags, fields @ ..] = bytes.first_chunk::<HEADER_BYTES>()?;
        if flags & RESERVED_FLAGS != 0 {
            return None;
        }
        let (rates, rest) = fields.split_at(2 * LAYER_COUNT);
        let (time, epoch) = rest.split_at(TIME_BYTES);
        let cumulative_kbps = std::array::from_fn(|layer| {
            u16::from_le_bytes([rates[2 * layer], rates[2 * layer + 1]]).into()
        });
        let mut millis = [0; 8];
        millis[..TIME_BYTES].copy_from_slice(time);
        Some(Self {
            chunk,
            epoch: Epoch {
                number: u64::from_le_bytes(*epoch.first_chunk()?),
                timeline: Timeline(u32::from_le_bytes(*epoch.last_chunk()?)),
            },
            publication_time: Duration::from_millis(u64::from_le_bytes(millis)),
            layout: Layout::new(cumulative_kbps).ok()?,
            switch_mask: flags & ALL_SWITCH_POINTS,
            is_last: flags & LAST_CHUNK_FLAG != 0,
        })
    }
}

/// Returns the stream time for which the publication of `chunk` is scheduled.
pub fn get_chunk_time(chunk: u32) -> Duration {
    CHUNK_DURATION * chunk.into()
}

/// Returns the newest chunk whose publication is scheduled at or before `stream_time`.
pub fn get_chunk_at(stream_time: Duration) -> u32 {
    u32::try_from(stream_time.as_micros() / CHUNK_DURATION.as_micros()).unwrap_or(u32::MAX)
}
