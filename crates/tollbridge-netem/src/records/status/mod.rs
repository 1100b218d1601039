//! Samples of the peers' own state beside the true capacities of their links.
//!
//! Samples are summed per link class and second, so their size does not depend on the audience.
//! All sums are integers, so the order of merging does not change them.

mod sampler;
mod sums;

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use smol_str::SmolStr;

pub use sampler::{ProcessUsage, StatusSampler};
pub use sums::{ClassSample, LayerState, UplinkSums};

use super::table::{has_file, read_optional_table, read_text, write_table};
use super::{RecordError, RunInfo, TraceRow};

const FILE_NAME: &str = "status.jsonl";
/// The traced viewers of a run cover about this many viewer-seconds.
const TRACED_VIEWER_SECONDS: f64 = 30_000.0;

/// The status samples of a run, or of some of its peers.
#[derive(Debug, Clone)]
pub struct StatusSeries {
    /// The sums by second and link class.
    pub samples: BTreeMap<(u32, SmolStr), ClassSample>,
    /// Every sample of the origins and of a bounded number of viewers.
    pub traces: Vec<TraceRow>,
    /// One viewer in this many is traced.
    trace_stride: u32,
}

#[derive(Serialize, Deserialize)]
struct Line<S> {
    second: u32,
    class: SmolStr,
    sums: S,
}

impl StatusSeries {
    /// Returns an empty series for `run`.
    pub fn new(run: &RunInfo) -> Self {
        let stride = f64::from(run.viewer_count) * run.duration_s / TRACED_VIEWER_SECONDS;
        Self { samples: BTreeMap::new(), traces: Vec::new(), trace_stride: stride as u32 + 1 }
    }

    /// Adds the samples of `other`.
    pub fn merge(&mut self, other: Self) {
        for (key, sample) in other.samples {
            *self.samples.entry(key).or_default() += &sample;
        }
        self.traces.extend(other.traces);
    }

    pub(super) fn write(&self, directory: &Path) -> Result<(), RecordError> {
        let path = directory.join(FILE_NAME);
        let mut text = Vec::new();
        for ((second, class), sums) in &self.samples {
            let line = Line { second: *second, class: class.clone(), sums };
            serde_json::to_writer(&mut text, &line).map_err(RecordError::for_io(&path))?;
            text.push(b'\n');
        }
        std::fs::write(&path, text).map_err(RecordError::for_io(&path))?;
        write_table(directory, &self.traces)
    }

    pub(super) fn read(directory: &Path, run: &RunInfo) -> Result<Self, RecordError> {
        let mut series = Self { traces: read_optional_table(directory)?, ..Self::new(run) };
        let path = directory.join(FILE_NAME);
        let text = if has_file(directory, FILE_NAME)? { read_text(&path)? } else { String::new() };
        for line in serde_json::Deserializer::from_str(&text).into_iter::<Line<ClassSample>>() {
            let line = line.map_err(|error| RecordError::Invalid {
                path: path.clone(),
                cause: error.to_string(),
            })?;
            *series.samples.entry((line.second, line.class)).or_default() += &line.sums;
        }
        Ok(series)
    }
}
