//! The names of the resources. Each has one spelling, so that a cache stores it once.

use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use crate::LAYER_COUNT;
use crate::stream::{Layout, MAX_STRIPE_COUNT};

/// The numbers of chunks that one request may cover, in descending order.
pub(super) const CHUNK_COUNTS: [u32; 3] = [4, 2, 1];

/// A resource that every origin serves.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ResourceName {
    /// `segments/EPOCH/CHUNK-COUNT/PART`, whose content is immutable.
    Segments(SegmentRange),
    /// `start`: the base segments from the last keyframe at or before the playout position.
    Start,
    /// `state/CHUNK`: the signed state of the stream, once the chunk's publication is due.
    State {
        /// The chunk to wait for.
        chunk: u32,
    },
    /// `clock/NONCE`: the same at once, and provably not from a cache.
    Clock {
        /// A random number, which the signature covers.
        nonce: u64,
    },
}

/// The same stripes of consecutive chunks of one epoch.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SegmentRange {
    /// The [number](crate::stream::Epoch::number) of the epoch.
    pub epoch: u64,
    /// The first chunk, which is a multiple of `chunk_count`.
    pub first_chunk: u32,
    /// 1, 2 or 4.
    pub chunk_count: u32,
    /// The stripes of each chunk.
    pub part: Part,
}

/// A range of one chunk's stripes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Part {
    /// `lFIRST-LAST`: all stripes of these layers, under the chunk's own layout.
    Layers {
        /// The lowest layer.
        first: u8,
        /// The highest layer.
        last: u8,
    },
    /// `sINDEX`: one enhancement stripe.
    Stripe(u8),
}

/// How long a cache may keep the body of a resource.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CachePolicy {
    /// The content never changes.
    Immutable,
    /// For one second.
    OneSecond,
    /// Not at all.
    NoStore,
}

/// The text names no resource.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("expected segments/EPOCH/CHUNK-COUNT/PART, start, state/CHUNK or clock/NONCE")]
pub struct ParseNameError;

impl ResourceName {
    /// Returns the first chunk of a range of segments.
    pub fn get_chunk(&self) -> Option<u32> {
        self.get_range().map(|range| range.first_chunk)
    }

    /// Returns whether the body holds segments.
    pub fn has_media(&self) -> bool {
        matches!(self, Self::Segments(_) | Self::Start)
    }

    /// Returns whether the body holds segments above the base layer.
    pub fn has_enhancements(&self) -> bool {
        self.get_range().is_some_and(|range| range.part != Part::BASE)
    }

    /// Returns how long a cache may keep the body.
    pub fn get_cache_policy(&self) -> CachePolicy {
        match self {
            Self::Segments(_) => CachePolicy::Immutable,
            Self::Start | Self::State { .. } => CachePolicy::OneSecond,
            Self::Clock { .. } => CachePolicy::NoStore,
        }
    }

    pub(super) fn get_range(&self) -> Option<&SegmentRange> {
        if let Self::Segments(range) = self { Some(range) } else { None }
    }
}

impl SegmentRange {
    pub(super) fn get_last_chunk(&self) -> u32 {
        self.first_chunk.saturating_add(self.chunk_count.saturating_sub(1))
    }

    pub(super) fn get_chunks(&self) -> RangeInclusive<u32> {
        self.first_chunk..=self.get_last_chunk()
    }

    fn is_valid(&self) -> bool {
        let is_valid_part = match self.part {
            Part::Layers { first, last } => first <= last && usize::from(last) < LAYER_COUNT,
            Part::Stripe(stripe) => (1..MAX_STRIPE_COUNT).contains(&stripe.into()),
        };
        is_valid_part
            && CHUNK_COUNTS.contains(&self.chunk_count)
            && self.first_chunk.is_multiple_of(self.chunk_count)
    }
}

impl Part {
    /// The base layer.
    pub const BASE: Self = Self::Layers { first: 0, last: 0 };

    /// Returns the stripes of a chunk with `layout`.
    pub(super) fn get_stripes(self, layout: &Layout) -> Range<usize> {
        match self {
            Self::Layers { first, last } => {
                layout.get_stripes(first.into()).start..layout.get_stripes(last.into()).end
            }
            Self::Stripe(stripe) => stripe.into()..usize::from(stripe) + 1,
        }
    }
}

impl fmt::Display for ResourceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Segments(SegmentRange { epoch, first_chunk, chunk_count, part }) => {
                write!(formatter, "segments/{epoch:016x}/{first_chunk}-{chunk_count}/")?;
                match part {
                    Part::Layers { first, last } => write!(formatter, "l{first}-{last}"),
                    Part::Stripe(stripe) => write!(formatter, "s{stripe}"),
                }
            }
            Self::Start => formatter.write_str("start"),
            Self::State { chunk } => write!(formatter, "state/{chunk}"),
            Self::Clock { nonce } => write!(formatter, "clock/{nonce:016x}"),
        }
    }
}

impl FromStr for ResourceName {
    type Err = ParseNameError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        parse_name(text).filter(|name| name.to_string() == text).ok_or(ParseNameError)
    }
}

/// Also accepts other spellings of the numbers.
fn parse_name(text: &str) -> Option<ResourceName> {
    let parse_hex = |digits| u64::from_str_radix(digits, 16).ok();
    Some(match text.splitn(4, '/').collect::<Vec<_>>()[..] {
        ["start"] => ResourceName::Start,
        ["state", chunk] => ResourceName::State { chunk: chunk.parse().ok()? },
        ["clock", nonce] => ResourceName::Clock { nonce: parse_hex(nonce)? },
        ["segments", epoch, chunks, part] => {
            let (first_chunk, chunk_count) = parse_pair(chunks)?;
            let part = match part.strip_prefix('s') {
                Some(stripe) => Part::Stripe(stripe.parse().ok()?),
                None => parse_pair(part.strip_prefix('l')?)
                    .map(|(first, last)| Part::Layers { first, last })?,
            };
            let range = SegmentRange { epoch: parse_hex(epoch)?, first_chunk, chunk_count, part };
            range.is_valid().then_some(ResourceName::Segments(range))?
        }
        _ => return None,
    })
}

fn parse_pair<T: FromStr>(text: &str) -> Option<(T, T)> {
    let (first, second) = text.split_once('-')?;
    first.parse().ok().zip(second.parse().ok())
}
