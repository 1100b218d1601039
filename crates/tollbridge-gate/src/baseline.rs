//! The results of a workload's checks over several replicates, and the files in `baseline/`.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::observation::{Observation, PANIC_CHECK};

/// CI runs a second replicate if the baseline has this many. With fewer, the baseline's own error
/// limits what the gate can detect.
const MIN_REPLICATE_COUNT_FOR_SECOND_RUN: usize = 8;

/// The result of one check in one run, as a baseline stores it.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Sample {
    /// See [`Observation::violator_count`].
    pub violator_count: u64,
    /// See [`Observation::excess`].
    pub excess: f32,
}

/// The samples of one check by seed, in the order of the replicates.
pub type Series = BTreeMap<Option<u64>, Vec<Sample>>;

/// The series of each check of one workload.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Results(pub BTreeMap<String, Series>);

/// One line of a baseline's file. The lists have one number per replicate, separated by spaces.
#[derive(Serialize, Deserialize)]
struct Row {
    check: String,
    seed: Option<u64>,
    violator_counts: String,
    excesses: String,
}

impl Results {
    /// Groups `observations`, which are ordered by replicate. Panics are no results.
    pub fn from_observations(observations: &[Observation]) -> Self {
        let mut results = Self::default();
        for observation in observations.iter().filter(|o| o.check != PANIC_CHECK) {
            // Four digits keep the files small, and new samples must tie with stored ones.
            let excess = format!("{:.3e}", observation.excess).parse().expect("a number parses");
            let series = results.0.entry(observation.check.clone()).or_default();
            let sample = Sample { violator_count: observation.violator_count, excess };
            series.entry(observation.seed).or_default().push(sample);
        }
        results
    }

    /// Returns the largest number of replicates of any check.
    pub fn count_replicates(&self) -> usize {
        self.0.values().flat_map(Series::values).map(Vec::len).max().unwrap_or(0)
    }

    /// Returns how many replicates CI runs against this baseline.
    pub fn count_ci_replicates(&self) -> usize {
        if self.count_replicates() < MIN_REPLICATE_COUNT_FOR_SECOND_RUN { 1 } else { 2 }
    }

    /// Reads a baseline's file. A workload without one has an empty baseline.
    pub fn read_file(path: &Path) -> anyhow::Result<Self> {
        let mut results = Self::default();
        if !path.exists() {
            return Ok(results);
        }
        for row in csv::Reader::from_path(path)?.deserialize() {
            let mut add_row = |row: Row| {
                let (counts, excesses) =
                    (parse_list(&row.violator_counts)?, parse_list(&row.excesses)?);
                ensure!(
                    counts.len() == excesses.len(),
                    "the lists of {:?} differ in length",
                    row.check
                );
                let samples = (counts.into_iter().zip(excesses))
                    .map(|(violator_count, excess)| Sample { violator_count, excess });
                results.0.entry(row.check).or_default().insert(row.seed, samples.collect());
                Ok(())
            };
            (row.map_err(Into::into).and_then(&mut add_row))
                .with_context(|| format!("cannot parse {}", path.display()))?;
        }
        Ok(results)
    }

    /// Writes a baseline's file.
    pub fn write_file(&self, path: &Path) -> anyhow::Result<()> {
        let mut writer = csv::Writer::from_writer(Vec::new());
        for (check, series) in &self.0 {
            for (&seed, samples) in series {
                writer.serialize(Row {
                    check: check.clone(),
                    seed,
                    violator_counts: format_list(samples.iter().map(|s| s.violator_count)),
                    excesses: format_list(samples.iter().map(|s| s.excess)),
                })?;
            }
        }
        std::fs::write(path, writer.into_inner()?)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

/// Returns the file of the committed baseline of `workload`.
pub fn get_baseline_path(workload: &str) -> PathBuf {
    get_baseline_directory().join(format!("{workload}.csv"))
}

/// Reads every committed baseline, by the name of its workload.
pub fn read_all_baselines() -> anyhow::Result<BTreeMap<String, Results>> {
    let read_entry = |entry: std::io::Result<std::fs::DirEntry>| {
        let path = entry?.path();
        let workload = path.file_stem().unwrap_or_default().to_string_lossy().into_owned();
        Ok((workload, Results::read_file(&path)?))
    };
    std::fs::read_dir(get_baseline_directory())?.map(read_entry).collect()
}

fn get_baseline_directory() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("baseline")
}

fn parse_list<T: FromStr>(text: &str) -> Result<Vec<T>, T::Err> {
    text.split(' ').map(str::parse).collect()
}

fn format_list(values: impl Iterator<Item = impl Display>) -> String {
    values.map(|value| value.to_string()).collect::<Vec<_>>().join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Checks;

    #[test]
    fn results_survive_their_file_and_omit_panics() {
        let observations = (0..2).flat_map(|replicate| {
            let mut checks = Checks::new(Some(7), replicate);
            checks.check_value("gap, in s", 3.123_456 + f64::from(replicate), ..=3.5);
            checks.check_value("share", f64::NAN, 0.5..);
            checks.add_violators(PANIC_CHECK, 1, "message");
            checks.observations
        });
        let results = Results::from_observations(&Vec::from_iter(observations));
        let gaps = [(0, -0.3765), (1, 0.6235)];
        let expected = gaps.map(|(violator_count, excess)| Sample { violator_count, excess });
        assert_eq!(results.0["gap, in s"][&Some(7)], expected);
        assert_eq!(results.0.len(), 2);

        let file = tempfile::NamedTempFile::new().unwrap();
        results.write_file(file.path()).unwrap();
        assert_eq!(Results::read_file(file.path()).unwrap(), results);
    }
}
