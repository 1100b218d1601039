//! The result of one check in one run, and the files that hold such results.

use std::collections::BTreeMap;
use std::fmt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};

/// The name of the check that records a panic. No baseline allows one.
pub const PANIC_CHECK: &str = "panic";

/// The result of one check in one run.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Observation {
    /// The name of the check, which is unique within a run.
    pub check: String,
    /// The seed of the run, or `None` for a check of all seeds together.
    pub seed: Option<u64>,
    /// The replicate of the run.
    pub replicate: u16,
    /// The number of values outside the limits.
    pub violator_count: u64,
    /// How far the worst value is beyond its nearer limit. It is negative within the limits.
    pub excess: f64,
    /// The worst value.
    pub worst_value: f64,
    /// The limits, and the first violators.
    pub details: String,
}

impl fmt::Display for Observation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { check, replicate, violator_count, details, .. } = self;
        let seed = self.seed.map_or("all seeds".into(), |seed| format!("seed {seed}"));
        write!(formatter, "{seed}, replicate {replicate}: {violator_count} x {check}: {details}")
    }
}

/// Observations by the name of their workload.
pub type Observations = BTreeMap<String, Vec<Observation>>;

/// Returns the file in `directory` that holds one replicate of one workload.
pub(crate) fn get_replicate_path(directory: &Path, workload: &str, replicate: u16) -> PathBuf {
    directory.join(format!("{workload}/{replicate}.csv"))
}

pub(crate) fn write_file(path: &Path, observations: &[Observation]) -> anyhow::Result<()> {
    path.parent().map(std::fs::create_dir_all).transpose()?;
    let mut writer = csv::Writer::from_writer(Vec::new());
    observations.iter().try_for_each(|observation| writer.serialize(observation))?;
    Ok(std::fs::write(path, writer.into_inner()?)?)
}

/// Reads every workload in `directory`, ordered by replicate and seed.
pub fn read_directory(directory: &Path) -> anyhow::Result<Observations> {
    let mut workloads = Observations::new();
    let entries = std::fs::read_dir(directory)
        .with_context(|| format!("cannot read the observations in {}", directory.display()))?;
    for entry in entries {
        let entry = entry?;
        let mut observations = Vec::<Observation>::new();
        for file in std::fs::read_dir(entry.path())? {
            let path = file?.path();
            for row in csv::Reader::from_path(&path)?.deserialize() {
                observations.push(row.with_context(|| format!("cannot parse {}", path.display()))?);
            }
        }
        observations.sort_by_key(|observation| (observation.replicate, observation.seed));
        workloads.insert(entry.file_name().to_string_lossy().into_owned(), observations);
    }
    Ok(workloads)
}
