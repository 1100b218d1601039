//! Run records: what the simulator and the swarm write, and what the checker and the report read.
//!
//! A runner keeps one [`PlayerRecorder`] per viewer and one [`StatusSampler`] per peer, collects
//! their output in [`RunRecords`], and calls [`RunRecords::write`]. Each thread or host may collect
//! its own `RunRecords`; [`RunRecords::merge`] joins them. Times are seconds from the publication
//! of chunk 0. `docs/metrics.md` describes the files.

mod allowance;
mod delivery;
mod histogram;
mod recorder;
mod rows;
mod run;
mod status;
mod table;

use std::io;
use std::path::{Path, PathBuf};

use tollbridge_proto::LAYER_COUNT;

pub use allowance::{convert_to_link_kbps, convert_to_payload_kbps, count_layers_within};
pub use delivery::{DeliveryRow, DeliveryRun, LayerChecksum, LayerDigest, Outcome, PublishedRow};
pub use histogram::Histogram;
pub use recorder::{PlayerRecorder, PlayerRecords};
pub use rows::{
    BaseGapRow, CountersRow, HostRow, HostStallRow, LayoutRow, NatKind, OriginLoadRow, PeerRole,
    PeerState, PlaybackRow, TimelineRow, TraceRow, TrafficRow,
};
pub use run::{EventMarker, MAX_CHUNK_COUNT, RunInfo, Runner};
pub use status::{ClassSample, LayerState, ProcessUsage, StatusSampler, StatusSeries, UplinkSums};
pub use table::{RecordError, Table, TableWriter};

use table::{read_optional_table, read_table, write_table};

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
        self.origin_loads.extend(other.origin_loads);
        self.layouts.extend(other.layouts);
    }

    /// Sorts the rows and writes them to `directory`, which is created if it is absent.
    ///
    /// The files do not depend on the order in which peers were added or records were merged. If
    /// one cannot be written, the records of an earlier run in `directory` stay as they are.
    pub fn write(&mut self, directory: &Path) -> Result<(), RecordError> {
        self.sort_rows();
        std::fs::create_dir_all(directory).map_err(RecordError::for_io(directory))?;
        let staging = tempfile::tempdir_in(directory).map_err(RecordError::for_io(directory))?;
        self.write_files(staging.path())?;
        move_files(staging.path(), directory).map_err(RecordError::for_io(directory))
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
        write_table(directory, &self.origin_loads)?;
        write_table(directory, &self.layouts)?;
        self.status.write(directory)?;
        self.run.write(directory)
    }

    /// Reads the records in `directory`, with the rows sorted.
    ///
    /// A directory without `run.json` is a multi-host run: the records in its subdirectories, one
    /// per host, are merged.
    pub fn read(directory: &Path) -> Result<Self, RecordError> {
        let host_directories = find_host_directories(directory)?;
        let invalid = |path: &Path, cause| RecordError::Invalid { path: path.to_owned(), cause };
        let Some((first, others)) = host_directories.split_first() else {
            return Err(invalid(directory, "no run.json here or in a subdirectory".into()));
        };
        let mut records = Self::read_host(first)?;
        for host_directory in others {
            let host = Self::read_host(host_directory)?;
            if !host.run.is_same_run(&records.run) {
                let cause = format!("run.json describes another run than {}", first.display());
                return Err(invalid(host_directory, cause));
            }
            records.merge(host);
        }
        if host_directories.len() != records.run.host_count {
            let (expected, found) = (records.run.host_count, host_directories.len());
            let cause = format!("host_count is {expected}, but {found} hosts have records here");
            return Err(invalid(directory, cause));
        }
        records.run.host_count = 1;
        records.sort_rows();
        Ok(records)
    }

    fn read_host(directory: &Path) -> Result<Self, RecordError> {
        let run = RunInfo::read(directory)?;
        Ok(Self {
            timeline: read_table(directory)?,
            playback: read_table(directory)?,
            base_gaps: read_table(directory)?,
            traffic: read_table(directory)?,
            published: read_optional_table(directory)?,
            deliveries: read_optional_table(directory)?,
            status: StatusSeries::read(directory, &run)?,
            counters: read_optional_table(directory)?,
            hosts: read_optional_table(directory)?,
            host_stalls: read_optional_table(directory)?,
            origin_loads: read_optional_table(directory)?,
            layouts: read_optional_table(directory)?,
            run,
        })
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
        self.origin_loads.sort_by_key(|row| row.peer);
        self.layouts.sort_by_key(|row| row.first_chunk);
        self.layouts.dedup();
    }
}

/// Replaces the run in `target` by the one in `source`. `run.json` is removed first and moved
/// last, so that a mix of two runs is never readable.
fn move_files(source: &Path, target: &Path) -> io::Result<()> {
    for name in [RunInfo::FILE_NAME, HostStallRow::FILE_NAME] {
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

fn find_host_directories(directory: &Path) -> Result<Vec<PathBuf>, RecordError> {
    let has_records = |path: &Path| path.join(RunInfo::FILE_NAME).is_file();
    if has_records(directory) {
        return Ok(vec![directory.to_owned()]);
    }
    let mut paths = std::fs::read_dir(directory)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>, _>>())
        .map_err(RecordError::for_io(directory))?;
    paths.retain(|path| has_records(path));
    paths.sort();
    Ok(paths)
}
