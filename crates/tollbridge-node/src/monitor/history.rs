//! The audience's figures over time.

use std::collections::VecDeque;

use serde::Serialize;

/// Twelve hours of one sample per second.
pub(super) const MAX_SAMPLE_COUNT: u64 = 12 * 3_600;
/// A query merges samples into at most this many intervals.
pub(super) const MAX_INTERVAL_COUNT: u64 = 600;

/// The figures of the whole stream at one time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize)]
pub(crate) struct Figures {
    pub viewer_count: u64,
    pub no_picture_count: u64,
    pub skip_ratio: f64,
    pub origin_kbps: u64,
    pub offload_ratio: f64,
    pub spare_kbps: u64,
}

/// The worst figures of one interval.
#[derive(Debug, Serialize)]
pub(crate) struct Point {
    pub unix_s: u64,
    #[serde(flatten)]
    pub figures: Figures,
}

/// Samples by second of the monotonic clock, so that a step of the wall clock reorders none.
#[derive(Debug, Default)]
pub(super) struct History(VecDeque<(u64, Figures)>);

impl History {
    pub fn record_sample(&mut self, now_s: u64, figures: Figures) {
        if self.0.back().is_none_or(|(time_s, _)| *time_s < now_s) {
            self.0.push_back((now_s, figures));
        }
        while self.0.pop_front_if(|(time_s, _)| *time_s + MAX_SAMPLE_COUNT <= now_s).is_some() {}
    }

    /// Returns the length of an interval in seconds, and a point for each interval from `start_s` to
    /// `end_s` that has samples. `unix_offset_s` converts monotonic seconds to Unix time.
    pub fn list_points(&self, start_s: u64, end_s: u64, unix_offset_s: u64) -> (u64, Vec<Point>) {
        let step_s = (end_s - start_s) / (MAX_INTERVAL_COUNT - 1) + 1;
        let mut points = Vec::<Point>::new();
        for &(time_s, figures) in self.0.iter().filter(|(s, _)| (start_s..=end_s).contains(s)) {
            let unix_s = time_s / step_s * step_s + unix_offset_s;
            match points.last_mut().filter(|point| point.unix_s == unix_s) {
                Some(point) => point.figures = select_worst(point.figures, figures),
                None => points.push(Point { unix_s, figures }),
            }
        }
        (step_s, points)
    }
}

/// A mean would hide a short fault in a long range.
fn select_worst(first: Figures, second: Figures) -> Figures {
    Figures {
        viewer_count: first.viewer_count.max(second.viewer_count),
        no_picture_count: first.no_picture_count.max(second.no_picture_count),
        skip_ratio: first.skip_ratio.max(second.skip_ratio),
        origin_kbps: first.origin_kbps.max(second.origin_kbps),
        offload_ratio: first.offload_ratio.min(second.offload_ratio),
        spare_kbps: first.spare_kbps.min(second.spare_kbps),
    }
}
