//! What the whole audience saw. The reference scorer's metrics omit the viewers that are not
//! eligible, who in a shortage are the ones without a picture.

use serde::Serialize;

use super::metrics::divide;
use super::replay::Replay;

/// Metrics over every viewer that has run for 5 s, eligible or not.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct AllViewerMetrics {
    /// The share of all due chunks that had no picture.
    pub no_picture_ratio: Option<f64>,
    /// Viewers that never had a picture.
    pub no_picture_viewer_count: usize,
}

impl AllViewerMetrics {
    pub(super) fn compute(replay: &Replay) -> Self {
        let total = replay.series.sum_seconds(0..usize::MAX);
        let viewers = replay.viewers.iter().filter(|viewer| viewer.has_due_chunk);
        Self {
            no_picture_ratio: divide(total.no_picture_count as f64, total.due_count as f64),
            no_picture_viewer_count: viewers.filter(|v| v.first_picture_at_s.is_none()).count(),
        }
    }
}
