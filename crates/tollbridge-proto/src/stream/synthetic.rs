//! A reproducible stream of pseudo-random payloads.

use std::marker::PhantomData;
use std::sync::Arc;

use super::{
    ALL_SWITCH_POINTS, ChunkError, ChunkHeader, Epoch, Layout, Segment, SigningKey, StreamCrypto,
    get_chunk_time, sign_chunk,
};
use crate::{CHUNK_DURATION, Duration, LAYER_COUNT};

/// The fixed-point representation of a keyframe factor of 1.
const UNIT_FACTOR: u64 = 1 << 16;

/// For consecutive chunks, the size of each layer's payload over its nominal size.
pub type SizeFactors = Arc<[[f64; LAYER_COUNT]]>;

/// Generates any chunk of a stream from a seed, its chunk number and its layout.
///
/// Every keyframe interval starts with a keyframe chunk, at which all layers have a switch point.
/// Sizes are differences of a rounded running total, so the mean rate is exact at any
/// [`PAYLOAD_SCALE`](StreamCrypto::PAYLOAD_SCALE).
#[derive(Debug, Clone)]
pub struct SyntheticSource<S> {
    seed: u64,
    /// Number of chunks from one keyframe to the next.
    keyframe_period: u32,
    /// Size of a keyframe chunk over the mean size, times [`UNIT_FACTOR`].
    keyframe_factor: u64,
    /// Unless it is empty, it replaces `keyframe_factor`.
    size_factors: SizeFactors,
    suite: PhantomData<fn() -> S>,
}

impl<S: StreamCrypto> SyntheticSource<S> {
    /// Creates a source whose keyframe chunks have `keyframe_factor` times the mean size.
    ///
    /// `keyframe_interval` is rounded to whole chunks, ties to even, and is at least one chunk.
    /// A keyframe chunk holds at most all bytes of its interval.
    pub fn new(seed: u64, keyframe_interval: Duration, keyframe_factor: f64) -> Self {
        let chunk_count = keyframe_interval.as_secs_f64() / CHUNK_DURATION.as_secs_f64();
        let keyframe_period = (chunk_count.round_ties_even() as u32).max(1);
        let factor = keyframe_factor.clamp(0.0, keyframe_period.into());
        let keyframe_factor = (factor * UNIT_FACTOR as f64).round() as u64;
        Self {
            seed,
            keyframe_period,
            keyframe_factor,
            size_factors: Arc::default(),
            suite: PhantomData,
        }
    }

    /// Returns this source with sizes that repeat `size_factors` from chunk 0, if there are any.
    /// Each size is rounded by itself.
    pub fn with_size_factors(self, size_factors: SizeFactors) -> Self {
        Self { size_factors, ..self }
    }

    /// Returns whether `chunk` is a keyframe chunk.
    pub fn is_keyframe(&self, chunk: u32) -> bool {
        chunk.is_multiple_of(self.keyframe_period)
    }

    /// Returns the header of `chunk`, published on schedule in the default epoch, and not the last.
    pub fn build_header(&self, chunk: u32, layout: Layout) -> ChunkHeader {
        ChunkHeader {
            chunk,
            epoch: Epoch::default(),
            publication_time: get_chunk_time(chunk),
            layout,
            switch_mask: if self.is_keyframe(chunk) { ALL_SWITCH_POINTS } else { 0 },
            is_last: false,
        }
    }

    /// Returns the stored size of the payload of `layer` in `chunk`.
    pub fn get_payload_bytes(&self, chunk: u32, layout: &Layout, layer: usize) -> usize {
        let mean_bytes = layout.get_layer_rate(layer).get_transfer_bytes(CHUNK_DURATION);
        if let Some(index) = (chunk as usize).checked_rem(self.size_factors.len()) {
            let payload_bytes = mean_bytes as f64 * self.size_factors[index][layer];
            return (payload_bytes / S::PAYLOAD_SCALE as f64).round() as usize;
        }
        let chunk = u64::from(chunk);
        (self.sum_bytes_before(chunk + 1, mean_bytes) - self.sum_bytes_before(chunk, mean_bytes))
            as usize
    }

    /// Returns the stored payload of `layer` in `chunk`.
    pub fn generate_payload(&self, chunk: u32, layout: &Layout, layer: usize) -> Vec<u8> {
        let key = mix_bits(mix_bits(self.seed) ^ (u64::from(chunk) << 8 | layer as u64));
        let payload_bytes = self.get_payload_bytes(chunk, layout, layer);
        let words: Vec<_> = (0..payload_bytes.div_ceil(size_of::<u64>()) as u64)
            .map(|index| mix_bits(key.wrapping_add(index)).to_le_bytes())
            .collect();
        let mut payload = words.into_flattened();
        payload.truncate(payload_bytes);
        payload
    }

    /// Returns the stored payloads of all layers of `chunk`.
    pub fn generate_payloads(&self, chunk: u32, layout: &Layout) -> [Vec<u8>; LAYER_COUNT] {
        std::array::from_fn(|layer| self.generate_payload(chunk, layout, layer))
    }

    /// Generates the chunk that `header` describes, and signs it.
    pub fn generate_segments(
        &self,
        signing_key: &SigningKey,
        header: &ChunkHeader,
    ) -> Result<Vec<Arc<Segment>>, ChunkError> {
        sign_chunk::<S>(signing_key, header, &self.generate_payloads(header.chunk, &header.layout))
    }

    /// Returns the stored size of chunks `0..chunk` of a layer with `mean_bytes` per chunk.
    fn sum_bytes_before(&self, chunk: u64, mean_bytes: u64) -> u128 {
        let period = u64::from(self.keyframe_period);
        let offset = chunk % period;
        // The weight is the size in units of the mean chunk size over `UNIT_FACTOR`.
        let mut weight = u128::from((chunk - offset) * UNIT_FACTOR);
        if offset > 0 {
            let remaining_weight = u128::from(period * UNIT_FACTOR - self.keyframe_factor);
            weight += u128::from(self.keyframe_factor)
                + remaining_weight * u128::from(offset - 1) / u128::from(period - 1);
        }
        weight * u128::from(mean_bytes) / (u128::from(UNIT_FACTOR) * S::PAYLOAD_SCALE as u128)
    }
}

/// Returns output number `counter` of SplitMix64. A publisher and a checker of different builds
/// must agree on these bytes, which the generators of `fastrand` do not promise.
fn mix_bits(counter: u64) -> u64 {
    let mut bits = counter.wrapping_add(1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    bits = (bits ^ bits >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    bits = (bits ^ bits >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    bits ^ bits >> 31
}
