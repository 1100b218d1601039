//! `run.json`: the parameters of a run.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use tollbridge_proto::{CHUNK_DURATION, LAYER_COUNT};

use super::table::{RecordError, read_text};
use crate::RunClock;
use crate::scenario::Cdn;

/// The largest number of chunks in a run: 24 hours of 200 ms chunks.
pub const MAX_CHUNK_COUNT: u32 = 432_000;

/// The parameters of a run. The first five fields are required in `run.json`.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct RunInfo {
    /// Time from the publication of chunk 0 to the end of the run.
    pub duration_s: f64,
    /// Media time in one chunk.
    pub chunk_ms: u32,
    /// Time from the publication of a chunk to its playout.
    pub playout_delay_ms: u32,
    /// Time between two keyframe chunks.
    pub keyframe_interval_s: f64,
    /// Cumulative published payload rates, at the start of the run.
    pub layer_kbps: [f64; LAYER_COUNT],
    /// Time from the start of the run to the publication of chunk 0. Its rows have negative times.
    #[serde(default)]
    pub wait_s: u32,
    /// The scenario's name.
    #[serde(default)]
    pub scenario: String,
    /// The seed in effect.
    #[serde(default)]
    pub seed: u64,
    /// Number of viewers that the join events bring in, on all hosts together.
    #[serde(default)]
    pub viewer_count: u32,
    /// What ran the peers.
    #[serde(default)]
    pub runner: Option<Runner>,
    /// Number of directories like this one that together hold the records of the run.
    #[serde(default = "get_default_host_count")]
    pub host_count: usize,
    /// The scenario's events.
    #[serde(default)]
    pub events: Vec<EventMarker>,
    /// The scenario's CDN.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cdn: Option<Cdn>,
    /// When a swarm started. It distinguishes the runs of one scenario and seed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub start_unix_ms: Option<u64>,
    /// In the file, the number of rows of each table on which a verdict depends, by file name.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub row_counts: BTreeMap<String, usize>,
}

/// What ran the peers.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Runner {
    /// One process in virtual time.
    Simulator,
    /// One process per peer in real time.
    Swarm,
}

/// One event of the scenario.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct EventMarker {
    /// The start of the event.
    pub at_s: f64,
    /// Time from its first start to its last end; 0 for an instantaneous event.
    pub duration_s: f64,
    /// The scenario's `action` key, such as `steady`.
    pub action: String,
}

fn get_default_host_count() -> usize {
    1
}

impl Default for RunInfo {
    fn default() -> Self {
        Self {
            duration_s: 60.0,
            chunk_ms: CHUNK_DURATION.as_millis() as u32,
            playout_delay_ms: 3_000,
            keyframe_interval_s: 1.0,
            layer_kbps: [300.0, 700.0, 1_400.0, 2_600.0, 4_500.0],
            wait_s: 0,
            scenario: String::new(),
            seed: 0,
            viewer_count: 0,
            runner: None,
            host_count: get_default_host_count(),
            events: Vec::new(),
            cdn: None,
            start_unix_ms: None,
            row_counts: BTreeMap::new(),
        }
    }
}

impl RunInfo {
    /// The name of the file in a run directory.
    pub const FILE_NAME: &str = "run.json";

    /// Returns the conversion between the records' times and a runner's instants.
    pub fn get_clock(&self) -> RunClock {
        RunClock::new(self.wait_s)
    }

    /// Returns the media time in one chunk, in seconds.
    pub fn get_chunk_s(&self) -> f64 {
        f64::from(self.chunk_ms) / 1e3
    }

    /// Returns the number of whole chunks in the run.
    pub fn get_chunk_count(&self) -> usize {
        (self.duration_s / self.get_chunk_s()) as usize
    }

    /// Returns the playout time of `chunk`.
    pub fn get_due_s(&self, chunk: u32) -> f64 {
        f64::from(chunk) * self.get_chunk_s() + f64::from(self.playout_delay_ms) / 1e3
    }

    /// Writes `run.json` to `directory`.
    pub fn write(&self, directory: &Path) -> Result<(), RecordError> {
        let path = directory.join(Self::FILE_NAME);
        let text = serde_json::to_string_pretty(self).map_err(RecordError::for_io(&path))?;
        std::fs::write(&path, text + "\n").map_err(RecordError::for_io(&path))
    }

    pub(super) fn read(directory: &Path) -> Result<Self, RecordError> {
        let path = directory.join(Self::FILE_NAME);
        let text = read_text(&path)?;
        serde_path_to_error::deserialize(&mut serde_json::Deserializer::from_str(&text))
            .map_err(|error| error.to_string())
            .and_then(Self::validate)
            .map_err(|cause| RecordError::Invalid { path, cause })
    }

    pub(super) fn is_same_run(&self, other: &Self) -> bool {
        // An interrupted host may record another duration, and still belongs to the run.
        *self == Self { duration_s: self.duration_s, ..other.clone() }
    }

    fn validate(self) -> Result<Self, String> {
        let chunk_s = self.get_chunk_s();
        let max_duration_s = f64::from(MAX_CHUNK_COUNT) * chunk_s;
        if self.chunk_ms == 0 {
            Err("chunk_ms: must be positive".into())
        } else if !(0.0..=max_duration_s).contains(&self.duration_s) {
            Err(format!("duration_s: must lie in 0 to {max_duration_s}"))
        } else if self.keyframe_interval_s < chunk_s {
            Err(format!("keyframe_interval_s: must be at least one chunk, {chunk_s}"))
        } else if self.layer_kbps[0] <= 0.0 || !self.layer_kbps.is_sorted_by(|a, b| a < b) {
            Err("layer_kbps: must be positive and increasing".into())
        } else {
            Ok(self)
        }
    }
}
