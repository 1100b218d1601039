//! The records of a run, summed over the intervals that the charts plot.

use std::ops::Range;

use tollbridge_netem::records::{ClassSample, PeerRole, RunRecords};

use super::chart::{Chart, Points};
use crate::check::{QualitySeries, QualitySums, sum_all};

/// A chart has at most this many points; a longer run gets intervals of several seconds.
const MAX_INTERVAL_COUNT: usize = 240;

/// The sums of one class, or of several, in one interval.
#[derive(Debug, Clone, Default)]
pub(super) struct Sums {
    pub quality: QualitySums,
    pub status: ClassSample,
}

pub(super) struct Interval {
    pub seconds: Range<usize>,
    /// By index into [`Timeline::classes`].
    pub classes: Vec<Sums>,
    /// The sum over the classes of viewers.
    pub viewers: Sums,
}

pub(super) struct Timeline<'a> {
    pub records: &'a RunRecords,
    pub classes: &'a [String],
    /// Indices into `classes`.
    pub viewer_classes: Vec<usize>,
    intervals: Vec<Interval>,
}

impl<'a> Timeline<'a> {
    pub fn new(records: &'a RunRecords, series: &'a QualitySeries) -> Self {
        let classes = &series.classes;
        let has_viewer = |&index: &usize| {
            records
                .timeline
                .iter()
                .any(|row| row.role == PeerRole::Viewer && row.class == classes[index])
        };
        let viewer_classes: Vec<_> = (0..classes.len()).filter(has_viewer).collect();
        let second_count = series.seconds.len();
        let width = second_count.div_ceil(MAX_INTERVAL_COUNT).max(1);
        let intervals = (0..second_count).step_by(width).map(|start| {
            let seconds = start..(start + width).min(second_count);
            let sum_classes = |indices: &[usize]| {
                let cells = || {
                    seconds
                        .clone()
                        .flat_map(|second| indices.iter().map(move |&index| (second, index)))
                };
                let get_status = |(second, index): (usize, usize)| {
                    records.status.samples.get(&(second as u32, classes[index].as_str().into()))
                };
                Sums {
                    quality: sum_all(cells().map(|(second, index)| &series.seconds[second][index])),
                    status: sum_all(cells().filter_map(get_status)),
                }
            };
            let classes = (0..classes.len()).map(|index| sum_classes(&[index])).collect();
            Interval { classes, viewers: sum_classes(&viewer_classes), seconds }
        });
        Self { records, classes, intervals: intervals.collect(), viewer_classes }
    }

    /// Returns an empty chart over the run's time axis.
    pub fn create_chart(&self, title: impl Into<String>, unit: &'static str) -> Chart<'a> {
        Chart::new(&self.records.run, title.into(), unit)
    }

    /// Returns a point in the middle of each interval for which `get_value` has a finite value.
    pub fn plot(&self, get_value: impl Fn(&Interval) -> Option<f64>) -> Points {
        let points = self.intervals.iter().filter_map(|interval| {
            let time_s = (interval.seconds.start + interval.seconds.end) as f64 / 2.0;
            Some((time_s, get_value(interval).filter(|value| value.is_finite())?))
        });
        points.collect()
    }

    /// Returns for each interval the largest `get_value` of the `rows` whose time lies in it.
    pub fn plot_max<T>(
        &self,
        rows: &[T],
        get_time_s: fn(&T) -> f64,
        get_value: fn(&T) -> f32,
    ) -> Points {
        self.plot(|interval| {
            let is_included = |row: &&T| {
                get_time_s(row) >= 0.0 && interval.seconds.contains(&(get_time_s(row) as usize))
            };
            rows.iter().filter(is_included).map(|row| get_value(row).into()).reduce(f64::max)
        })
    }

    /// Adds one line per class to `chart`. A class has the same colour in every chart.
    pub fn add_class_lines(
        &self,
        chart: Chart<'a>,
        get_value: impl Fn(&Sums) -> Option<f64>,
    ) -> Chart<'a> {
        self.classes.iter().enumerate().fold(chart, |chart, (index, class)| {
            let points = self.plot(|interval| get_value(&interval.classes[index]));
            chart.add_line(class, &format!("color-{}", index % 8), points)
        })
    }
}
