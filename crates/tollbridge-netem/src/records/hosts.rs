//! Merges the records of the hosts of one run.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::table::has_file;
use super::{PeerState, RecordError, RunInfo, RunRecords, TimelineRow};

/// Returns `directory` if it holds records, and otherwise its subdirectories that do.
pub(super) fn find_host_directories(directory: &Path) -> Result<Vec<PathBuf>, RecordError> {
    if has_file(directory, RunInfo::FILE_NAME)? {
        return Ok(vec![directory.to_owned()]);
    }
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory).map_err(RecordError::for_io(directory))? {
        let path = entry.map_err(RecordError::for_io(directory))?.path();
        match has_file(&path, RunInfo::FILE_NAME) {
            Ok(has_records) => paths.extend(has_records.then_some(path)),
            // The root of a file system has this directory, which only root may read.
            Err(_) if path.ends_with("lost+found") => {}
            Err(error) => return Err(error),
        }
    }
    paths.sort();
    Ok(paths)
}

/// Merges `shares`, which must hold each host of the run in `directory` once, with its path.
///
/// The run ends when the publisher's host does. The peers of a host that ended earlier stop then.
pub(super) fn merge_hosts(
    directory: &Path,
    shares: Vec<(RunRecords, PathBuf)>,
) -> Result<RunRecords, RecordError> {
    let run = validate_shares(directory, &shares)?;
    let hosts = shares.iter().map(|(host, _)| (!host.published.is_empty(), host.run.duration_s));
    let last_end = hosts.max_by(|a, b| a.0.cmp(&b.0).then(a.1.total_cmp(&b.1)));
    let duration_s = last_end.map_or(run.duration_s, |(_, duration_s)| duration_s);
    let mut records = RunRecords::new(RunInfo { duration_s, host_count: 1, ..run.clone() });
    for (mut host, _) in shares {
        if host.run.duration_s < duration_s {
            stop_peers(&mut host);
        } else if host.run.duration_s > duration_s {
            truncate_playback(&mut host, records.run.get_chunk_count());
        }
        records.merge(host);
    }
    Ok(records)
}

fn validate_shares<'a>(
    directory: &Path,
    shares: &'a [(RunRecords, PathBuf)],
) -> Result<&'a RunInfo, RecordError> {
    let invalid = |path: &Path, cause| Err(RecordError::Invalid { path: path.to_owned(), cause });
    let Some((RunRecords { run, .. }, first_path)) = shares.first() else {
        return invalid(directory, "no run.json here or in a subdirectory".into());
    };
    let mut owners = BTreeMap::new();
    for (host, path) in shares {
        if !host.run.is_same_run(run) {
            let cause = format!("run.json describes another run than {}", first_path.display());
            return invalid(path, cause);
        }
        let peers = host.timeline.iter().map(|row| ("peer", row.peer));
        let indices = host.hosts.iter().map(|row| ("host", row.host));
        for (kind, number) in indices.chain(peers).collect::<BTreeSet<_>>() {
            if let Some(other) = owners.insert((kind, number), path) {
                return invalid(path, format!("{kind} {number} is also in {}", other.display()));
            }
        }
    }
    let (expected, found) = (run.host_count, shares.len());
    if found != expected {
        let cause = format!("host_count is {expected}, but {found} hosts have records here");
        return invalid(directory, cause);
    }
    Ok(run)
}

/// Adds the exits at the end of an interrupted host, whose runner has killed its peers.
fn stop_peers(host: &mut RunRecords) {
    host.sort_rows();
    let last_rows: BTreeMap<_, _> = host.timeline.iter().map(|row| (row.peer, row)).collect();
    let exits: Vec<_> = (last_rows.into_values().filter(|row| row.state != PeerState::Stopped))
        .map(|row| TimelineRow {
            time_s: row.time_s.max(host.run.duration_s),
            state: PeerState::Stopped,
            ..row.clone()
        })
        .collect();
    host.timeline.extend(exits);
}

fn truncate_playback(host: &mut RunRecords, chunk_count: usize) {
    host.playback.retain(|row| row.first_chunk as usize <= chunk_count);
    for row in &mut host.playback {
        row.layers = row.layers.chars().take(chunk_count - row.first_chunk as usize).collect();
    }
}
