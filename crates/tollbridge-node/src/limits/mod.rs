//! A viewer's limits: their changes, and how they outlast the process.
//!
//! See `journal/viewer-limits.md`.

mod controller;
mod location;
mod store;

use std::fmt::Display;

use serde::{Deserialize, Serialize};
use tollbridge_proto::{Bitrate, LAYER_COUNT, ViewerLimits};

pub(crate) use controller::{AppliedChange, LimitsController};
pub use location::LimitsLocation;
pub use store::LimitsStore;

/// The lowest upload limit of a viewer. Its handshakes, requests and acknowledgements count against
/// the limit, and playback stops without them. It is the least uplink at which promise 3 is checked.
pub const MIN_UPLOAD_LIMIT_KBPS: u64 = 50;

/// An upload limit below [`MIN_UPLOAD_LIMIT_KBPS`], in kbit/s.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "{0} kbit/s is too low to watch with; expected at least {MIN_UPLOAD_LIMIT_KBPS} kbit/s. \
     For megabits, add the unit Mbit/s. To send no media, turn relaying off"
)]
pub struct UploadLimitTooLow(u64);

/// Returns `kbps` if a viewer can play under that upload limit.
pub fn validate_upload_limit(kbps: u64) -> Result<u64, UploadLimitTooLow> {
    if kbps < MIN_UPLOAD_LIMIT_KBPS { Err(UploadLimitTooLow(kbps)) } else { Ok(kbps) }
}

/// Returns `kbps`, or the minimum with a warning if it is lower. `source` names the stored value.
pub fn raise_upload_limit(kbps: u64, source: impl Display) -> u64 {
    if kbps < MIN_UPLOAD_LIMIT_KBPS {
        tracing::warn!(
            "{source}: the upload limit of {kbps} kbit/s is too low to watch with; \
             using {MIN_UPLOAD_LIMIT_KBPS} kbit/s"
        );
    }
    kbps.max(MIN_UPLOAD_LIMIT_KBPS)
}

/// The limits that one source sets. In every field, a lower value is stricter.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LimitSet {
    /// Whether the viewer relays media.
    pub relay: Option<bool>,
    /// The highest rate to send at.
    pub max_upload_kbps: Option<u64>,
    /// The highest layer to receive; 0 is the base layer.
    pub max_layer: Option<usize>,
    /// The bytes after which the viewer stops relaying.
    pub upload_quota_bytes: Option<u64>,
}

/// A change of some limits. A field of `None` keeps its limit, and `Some(None)` removes it.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct LimitsPatch {
    pub relay: Option<Option<bool>>,
    pub max_upload_kbps: Option<Option<u64>>,
    pub max_layer: Option<Option<usize>>,
    pub upload_quota_bytes: Option<Option<u64>>,
}

impl LimitSet {
    /// Returns the name of a field that is out of its range, and that range.
    pub(crate) fn validate_fields(&self) -> Result<(), String> {
        if let Some(layer @ LAYER_COUNT..) = self.max_layer {
            return Err(format!("max_layer: expected 0 to {}, found {layer}", LAYER_COUNT - 1));
        }
        let upload_limit = self.max_upload_kbps.map(validate_upload_limit).transpose();
        upload_limit.map(drop).map_err(|error| format!("max_upload_kbps: {error}"))
    }

    pub(crate) fn apply_patch(self, patch: LimitsPatch) -> Self {
        Self {
            relay: patch.relay.unwrap_or(self.relay),
            max_upload_kbps: patch.max_upload_kbps.unwrap_or(self.max_upload_kbps),
            max_layer: patch.max_layer.unwrap_or(self.max_layer),
            upload_quota_bytes: patch.upload_quota_bytes.unwrap_or(self.upload_quota_bytes),
        }
    }
}

impl LimitsPatch {
    /// Returns the patch that has the effect of this one and then of `later`.
    fn append_patch(self, later: Self) -> Self {
        Self {
            relay: later.relay.or(self.relay),
            max_upload_kbps: later.max_upload_kbps.or(self.max_upload_kbps),
            max_layer: later.max_layer.or(self.max_layer),
            upload_quota_bytes: later.upload_quota_bytes.or(self.upload_quota_bytes),
        }
    }

    /// Returns the patch that sets the same fields to their values in `values`.
    fn replace_values(self, values: LimitSet) -> Self {
        Self {
            relay: self.relay.and(Some(values.relay)),
            max_upload_kbps: self.max_upload_kbps.and(Some(values.max_upload_kbps)),
            max_layer: self.max_layer.and(Some(values.max_layer)),
            upload_quota_bytes: self.upload_quota_bytes.and(Some(values.upload_quota_bytes)),
        }
    }
}

impl From<LimitSet> for ViewerLimits {
    fn from(limits: LimitSet) -> Self {
        Self {
            relay: limits.relay.unwrap_or(true),
            max_upload: limits.max_upload_kbps.map(Bitrate::from_kbps),
            max_layer_count: limits.max_layer.map_or(LAYER_COUNT, |layer| layer + 1),
            upload_quota_bytes: limits.upload_quota_bytes,
            ..Self::default()
        }
    }
}

impl From<ViewerLimits> for LimitSet {
    fn from(limits: ViewerLimits) -> Self {
        Self {
            relay: Some(limits.relay),
            max_upload_kbps: limits.max_upload.map(Bitrate::as_kbps),
            max_layer: Some(limits.max_layer_count.saturating_sub(1)),
            upload_quota_bytes: limits.upload_quota_bytes,
        }
    }
}
