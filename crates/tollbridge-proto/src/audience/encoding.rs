//! The encodings of a summary: named fields for JSON, and a sparse list for the wire.

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{AudienceSummary, RATE_BUCKET_COUNT};
use crate::LAYER_COUNT;

const FIRST_BUCKET_INDEX: usize = LAYER_COUNT + 1;
const FIRST_TOTAL_INDEX: usize = FIRST_BUCKET_INDEX + RATE_BUCKET_COUNT;
const FIELD_COUNT: usize = FIRST_TOTAL_INDEX + 11;

/// The index and the value of each non-zero field.
type SparseFields = SmallVec<[(u8, u64); FIELD_COUNT]>;

impl AudienceSummary {
    /// Returns all numbers in the order of their declaration.
    pub(super) fn to_fields(self) -> [u64; FIELD_COUNT] {
        let mut fields = [0; FIELD_COUNT];
        let counts = self.layer_counts.into_iter().chain(self.downlink_counts);
        fields.iter_mut().zip(counts).for_each(|(field, count)| *field = count.into());
        fields[FIRST_TOTAL_INDEX..].copy_from_slice(&[
            self.recent_skip_count.into(),
            self.viewer_budget_kbps,
            self.viewer_granted_kbps,
            self.origin_budget_kbps,
            self.origin_granted_kbps,
            self.viewer_media_kbps,
            self.origin_media_kbps,
            self.origin_sent_kbps,
            self.origin_count.into(),
            self.missing_origin_count.into(),
            self.sampling_interval.into(),
        ]);
        fields
    }

    /// The inverse of [`to_fields`](Self::to_fields). Counts saturate.
    pub(super) fn from_fields(fields: [u64; FIELD_COUNT]) -> Self {
        let get_count = |index: usize| u32::try_from(fields[index]).unwrap_or(u32::MAX);
        Self {
            layer_counts: std::array::from_fn(get_count),
            downlink_counts: std::array::from_fn(|bucket| get_count(FIRST_BUCKET_INDEX + bucket)),
            recent_skip_count: get_count(FIRST_TOTAL_INDEX),
            viewer_budget_kbps: fields[FIRST_TOTAL_INDEX + 1],
            viewer_granted_kbps: fields[FIRST_TOTAL_INDEX + 2],
            origin_budget_kbps: fields[FIRST_TOTAL_INDEX + 3],
            origin_granted_kbps: fields[FIRST_TOTAL_INDEX + 4],
            viewer_media_kbps: fields[FIRST_TOTAL_INDEX + 5],
            origin_media_kbps: fields[FIRST_TOTAL_INDEX + 6],
            origin_sent_kbps: fields[FIRST_TOTAL_INDEX + 7],
            origin_count: get_count(FIRST_TOTAL_INDEX + 8),
            missing_origin_count: get_count(FIRST_TOTAL_INDEX + 9),
            sampling_interval: get_count(FIRST_TOTAL_INDEX + 10),
        }
    }
}

impl Serialize for AudienceSummary {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            // `serde(remote = "Self")` derives this as an inherent function.
            return Self::serialize(self, serializer);
        }
        let fields = (0..).zip(self.to_fields()).filter(|&(_, value)| value != 0);
        fields.collect::<SparseFields>().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for AudienceSummary {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            return Self::deserialize(deserializer);
        }
        let mut fields = [0; FIELD_COUNT];
        for (index, value) in SparseFields::deserialize(deserializer)? {
            let field = fields.get_mut(usize::from(index));
            *field.ok_or_else(|| D::Error::custom("audience field index is out of range"))? = value;
        }
        Ok(Self::from_fields(fields))
    }
}
