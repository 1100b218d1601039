//! Run records: what the simulator and the swarm write, and what the checker and the report read.
//!
//! A runner keeps one [`PlayerRecorder`] per viewer and one [`StatusSampler`] per peer, collects
//! their output in [`RunRecords`], and calls [`RunRecords::write`]. Each thread or host may collect
//! its own `RunRecords`; [`RunRecords::merge`] joins them. Times are seconds from the publication
//! of chunk 0. `docs/metrics.md` describes the files.

mod allowance;
mod delivery;
mod histogram;
mod hosts;
mod recorder;
mod rows;
mod run;
mod status;
mod table;

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use tollbridge_proto::LAYER_COUNT;

pub use allowance::{convert_to_link_kbps, convert_to_payload_kbps, count_layers_within};
pub use delivery::{DeliveryRow, DeliveryRun, LayerChecksum, LayerDigest, Outcome, PublishedRow};
pub use histogram::Histogram;
pub use recorder::{PlayerRecorder, PlayerRecords};
pub use rows::{
    BaseGapRow, CdnTrafficRow, CountersRow, HostRow, HostStallRow, LayoutRow, NatKind,
    OriginLoadRow, PeerRole, PeerState, PlaybackRow, TimelineRow, TraceRow, TrafficRow,
};
pub use run::{EventMarker, MAX_CHUNK_COUNT, RunInfo, Runner};
pub use status::{ClassSample, LayerState, ProcessUsage, StatusSampler, StatusSeries, UplinkSums};
pub use table::{RecordError, Table, TableWriter};

use table::{has_final_newline, read_optional_table, read_table, write_table};

/// All records of a run, or of one thread's or host's share of it.
#[derive(Debug, Clone)]
pub struct RunRecords {
    /// `run.json`.
    pub run: RunInfo,
    /// `timeline.csv`. The rows of one peer that have the same time must be in order.
    pub timeline: Vec<TimelineRow>,
    /// `playback.csv`.
    pub playback: Vec<PlaybackRow>,
    /// `base_gaps.csv`.
    pub base_gaps: Vec<BaseGapRow>,
    /// `traffic.csv`.
    pub traffic: Vec<TrafficRow>,
    /// `published.csv`. It must hold every chunk that any viewer may have played.
    pub published: Vec<PublishedRow>,
    /// `deliveries.csv`.
    pub deliveries: Vec<DeliveryRow>,
    /// `status.jsonl` and `traces.csv`.
    pub status: StatusSeries,
    /// `counters.csv`.
    pub counters: Vec<CountersRow>,
    /// `hosts.csv`, empty for a simulation.
    pub hosts: Vec<HostRow>,
    /// `host_stalls.csv`, which exists only if it has rows.
    pub host_stalls: Vec<HostStallRow>,
    /// `cdn_traffic.csv`, which exists only if the run has a CDN.
    pub cdn_traffic: Vec<CdnTrafficRow>,
    /// `origin_load.csv`.
    pub origin_loads: Vec<OriginLoadRow>,
    /// `layouts.csv`, empty if the layers keep the rates in `run`.
    pub layouts: Vec<LayoutRow>,
}

impl RunRecords {
    /// Returns the records of `run` without any rows.
    pub fn new(run: RunInfo) -> Self {
        Self {
            status: StatusSeries::new(&run),
            run,
            timeline: Vec::new(),
            playback: Vec::new(),
            base_gaps: Vec::new(),
            traffic: Vec::new(),
            published: Vec::new(),
            deliveries: Vec::new(),
            counters: Vec::new(),
            hosts: Vec::new(),
            host_stalls: Vec::new(),
            cdn_traffic: Vec::new(),
            origin_loads: Vec::new(),
            layouts: Vec::new(),
        }
    }

    /// Adds the rows of one viewer.
    pub fn add_player(&mut self, player: PlayerRecords) {
        self.playback.extend(player.playback);
        self.base_gaps.extend(player.base_gaps);
        self.deliveries.push(player.delivery);
    }

    /// Returns the cumulative payload rates of `chunk`.
    pub fn get_layer_kbps(&self, chunk: usize) -> [f64; LAYER_COUNT] {
        let layouts = self.layouts.iter().filter(|layout| layout.first_chunk as usize <= chunk);
        let layout = layouts.max_by_key(|layout| layout.first_chunk);
        layout.map_or(self.run.layer_kbps, LayoutRow::get_layer_kbps)
    }

    /// Adds the rows of `other`, which covers other peers of the same run.
    pub fn merge(&mut self, other: Self) {
        self.timeline.extend(other.timeline);
        self.playback.extend(other.playback);
        self.base_gaps.extend(other.base_gaps);
        self.traffic.extend(other.traffic);
        self.published.extend(other.published);
        self.deliveries.extend(other.deliveries);
        self.status.merge(other.status);
        self.counters.extend(other.counters);
        self.hosts.extend(other.hosts);
        self.host_stalls.extend(other.host_stalls);
        self.cdn_traffic.extend(other.cdn_traffic);
        self.origin_loads.extend(other.origin_loads);
        self.layouts.extend(other.layouts);
    }

    /// Sorts the rows and writes them to `directory`, which is created if it is absent.
    ///
    /// The files do not depend on the order in which peers were added or records were merged. If
    /// one cannot be written, the records of an earlier run in `directory` stay as they are.
    pub fn write(&mut self, directory: &Path) -> Result<(), RecordError> {
        self.sort_rows();
        let staging = create_staging_directory(directory)?;
        self.write_files(staging.path())?;
        move_files(staging.path(), directory).map_err(RecordError::for_io(directory))
    }

    /// Creates `directory` if it is absent, and fails unless records can be written there.
    pub fn prepare_directory(directory: &Path) -> Result<(), RecordError> {
        create_staging_directory(directory).map(drop)
    }

    fn write_files(&self, directory: &Path) -> Result<(), RecordError> {
        write_table(directory, &self.timeline)?;
        write_table(directory, &self.playback)?;
        write_table(directory, &self.base_gaps)?;
        write_table(directory, &self.traffic)?;
        write_table(directory, &self.published)?;
        write_table(directory, &self.deliveries)?;
        write_table(directory, &self.counters)?;
        write_table(directory, &self.hosts)?;
        if !self.host_stalls.is_empty() {
            write_table(directory, &self.host_stalls)?;
        }
        if self.run.cdn.is_some() {
            write_table(directory, &self.cdn_traffic)?;
        }
        write_table(directory, &self.origin_loads)?;
        write_table(directory, &self.layouts)?;
        self.status.write(directory)?;
        RunInfo { row_counts: self.count_rows(), ..self.run.clone() }.write(directory)
    }

    fn count_rows(&self) -> BTreeMap<String, usize> {
        fn count_table<T: Table>(rows: &[T]) -> (String, usize) {
            (T::FILE_NAME.into(), rows.len())
        }
        BTreeMap::from([
            count_table(&self.timeline),
            count_table(&self.playback),
            count_table(&self.base_gaps),
            count_table(&self.traffic),
            count_table(&self.published),
            count_table(&self.deliveries),
            count_table(&self.host_stalls),
            count_table(&self.layouts),
        ])
    }

    /// Compares the tables with the row counts of `run.json`, and then discards those.
    fn verify_row_counts(mut self, directory: &Path) -> Result<Self, RecordError> {
        let expected_counts = std::mem::take(&mut self.run.row_counts);
        for (name, count) in self.count_rows() {
            let path = directory.join(&name);
            let cause = match expected_counts.get(&name) {
                Some(&expected) if expected != count => {
                    format!("found {count} rows, but row_counts in run.json has {expected}")
                }
                Some(1..) if !has_final_newline(&path).map_err(RecordError::for_io(&path))? => {
                    "the last row is truncated: it has no newline".into()
                }
                _ => continue,
            };
            return Err(RecordError::Invalid { path, cause });
        }
        Ok(self)
    }

    /// Reads the records in `directory`, with the rows sorted.
    ///
    /// A directory without `run.json` is a multi-host run: the records in its subdirectories, one
    /// per host, are merged. Incomplete records, and those of different runs, are an error.
    pub fn read(directory: &Path) -> Result<Self, RecordError> {
        let read_host = |path: PathBuf| Ok((Self::read_host(&path)?, path));
        let shares = hosts::find_host_directories(directory)?.into_iter().map(read_host);
        let mut records = hosts::merge_hosts(directory, shares.collect::<Result<_, _>>()?)?;
        records.sort_rows();
        Ok(records)
    }

    fn read_host(directory: &Path) -> Result<Self, RecordError> {
        let run = RunInfo::read(directory)?;
        // Only another tool's records may lack the evidence for promises 1 and 2.
        let has_runner = run.runner.is_some();
        let deliveries: Vec<DeliveryRow> =
            if has_runner { read_table(directory)? } else { read_optional_table(directory)? };
        let needs_digests = has_runner || !deliveries.is_empty();
        let records = Self {
            timeline: read_table(directory)?,
            playback: read_table(directory)?,
            base_gaps: read_table(directory)?,
            traffic: read_table(directory)?,
            published: if needs_digests {
                read_table(directory)?
            } else {
                read_optional_table(directory)?
            },
            deliveries,
            status: StatusSeries::read(directory, &run)?,
            counters: read_optional_table(directory)?,
            hosts: read_optional_table(directory)?,
            host_stalls: read_optional_table(directory)?,
            cdn_traffic: if run.cdn.is_some() { read_table(directory)? } else { Vec::new() },
            origin_loads: read_optional_table(directory)?,
            layouts: read_optional_table(directory)?,
            run,
        };
        records.verify_row_counts(directory)
    }

    fn sort_rows(&mut self) {
        self.timeline.sort_by(|a, b| a.time_s.total_cmp(&b.time_s).then(a.peer.cmp(&b.peer)));
        self.playback.sort_by_key(|row| row.peer);
        self.base_gaps.sort_by_key(|row| row.peer);
        self.traffic.sort_by_key(|row| row.peer);
        self.published.sort();
        self.published.dedup();
        self.deliveries.sort_by_key(|row| row.peer);
        self.status.traces.sort_by_key(|row| row.peer);
        self.counters.sort_by_key(|row| row.peer);
        self.hosts.sort_by_key(|row| row.host);
        self.host_stalls.sort_by_key(|row| row.peer);
        self.cdn_traffic.sort_by_key(|row| row.peer);
        self.origin_loads.sort_by_key(|row| row.peer);
        self.layouts.sort_by_key(|row| row.first_chunk);
        self.layouts.dedup();
    }
}

fn create_staging_directory(parent: &Path) -> Result<tempfile::TempDir, RecordError> {
    let result = std::fs::create_dir_all(parent).and_then(|()| tempfile::tempdir_in(parent));
    result.map_err(RecordError::for_io(parent))
}

/// Replaces the run in `target` by the one in `source`. `run.json` is removed first and moved
/// last, so that a mix of two runs is never readable.
fn move_files(source: &Path, target: &Path) -> io::Result<()> {
    for name in [RunInfo::FILE_NAME, HostStallRow::FILE_NAME, CdnTrafficRow::FILE_NAME] {
        match std::fs::remove_file(target.join(name)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => {}
        }
    }
    let entries = std::fs::read_dir(source)?.map(|entry| Ok(entry?.file_name()));
    let mut names = entries.collect::<io::Result<Vec<_>>>()?;
    names.sort_by_key(|name| name == RunInfo::FILE_NAME);
    names.iter().try_for_each(|name| std::fs::rename(source.join(name), target.join(name)))
}
