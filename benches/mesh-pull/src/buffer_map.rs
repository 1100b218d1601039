//! The set of segments that a peer holds.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use tollbridge_proto::stream::StripeMask;

/// Largest number of runs, which keeps a map within one datagram.
const MAX_RUN_COUNT: usize = 64;

/// The stripes of consecutive chunks, run-length encoded.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BufferMap {
    first_chunk: u32,
    /// A number of chunks, and the stripes of each.
    runs: SmallVec<[(u8, StripeMask); 12]>,
}

impl BufferMap {
    /// Encodes the `masks` of the chunks from `first_chunk` on.
    pub fn from_masks(first_chunk: u32, masks: impl Iterator<Item = StripeMask>) -> Self {
        let mut runs = SmallVec::<[(u8, StripeMask); 12]>::new();
        for mask in masks {
            match runs.last_mut() {
                Some((count, last)) if *last == mask && *count < u8::MAX => *count += 1,
                _ => runs.push((1, mask)),
            }
        }
        while runs.last().is_some_and(|&(_, mask)| mask == 0) {
            runs.pop();
        }
        runs.truncate(MAX_RUN_COUNT);
        Self { first_chunk, runs }
    }

    /// Returns the stripes of `chunk`.
    pub fn get_mask(&self, chunk: u32) -> StripeMask {
        let mut offset = chunk.wrapping_sub(self.first_chunk);
        for &(count, mask) in &self.runs {
            match offset.checked_sub(count.into()) {
                Some(remaining) => offset = remaining,
                None => return mask,
            }
        }
        0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn runs_decode_to_the_original_masks() {
        let map = BufferMap::from_masks(10, [7, 7, 7, 0, 5, 0, 0].into_iter());
        assert_eq!(map.runs.as_slice(), [(3, 7), (1, 0), (1, 5)]);
        let masks: Vec<_> = (9..17).map(|chunk| map.get_mask(chunk)).collect();
        assert_eq!(masks, [0, 7, 7, 7, 0, 5, 0, 0]);
    }
}
