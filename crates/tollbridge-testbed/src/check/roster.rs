//! Dense indices for the peers, link classes and partition sides of a run.

use std::collections::{BTreeMap, BTreeSet};

use tollbridge_netem::records::{NatKind, PeerRole, RunRecords, Table, TimelineRow};

use super::CheckError;

/// Three tables of one byte per chunk and peer are held in memory.
const MAX_CELL_COUNT: usize = 4_000_000_000;

/// What never changes about a peer.
#[derive(Debug)]
pub(super) struct PeerInfo {
    pub number: u32,
    pub class_index: usize,
    pub is_viewer: bool,
    pub is_behind_symmetric_nat: bool,
    pub start_s: f64,
}

impl PeerInfo {
    /// Returns whether it is a viewer that started before the publication of chunk 0.
    pub fn is_waiting(&self) -> bool {
        self.is_viewer && self.start_s < 0.0
    }
}

/// The peers in order of their numbers, which may have gaps.
#[derive(Debug)]
pub(super) struct Roster<'a> {
    pub peers: Vec<PeerInfo>,
    pub classes: Vec<String>,
    /// The timeline in order of time, with each row's peer index.
    pub changes: Vec<(usize, &'a TimelineRow)>,
    pub sides: Vec<u32>,
    numbers: Vec<u32>,
}

impl<'a> Roster<'a> {
    pub fn new(records: &'a RunRecords) -> Result<Self, CheckError> {
        let mut rows: Vec<_> = records.timeline.iter().collect();
        rows.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
        let mut first_rows = BTreeMap::new();
        let mut sides = BTreeSet::new();
        for &row in &rows {
            first_rows.entry(row.peer).or_insert(row);
            sides.insert(row.side);
        }
        let (peer_count, chunk_count) = (first_rows.len(), records.run.get_chunk_count());
        if peer_count == 0 {
            return Err(CheckError::EmptyTimeline);
        }
        if peer_count * chunk_count > MAX_CELL_COUNT {
            return Err(CheckError::TooLarge { peer_count, chunk_count });
        }
        let classes: BTreeSet<_> = first_rows.values().map(|row| row.class.as_str()).collect();
        let classes: Vec<_> = classes.into_iter().map(str::to_owned).collect();
        let numbers: Vec<_> = first_rows.keys().copied().collect();
        let peers = first_rows.values().map(|row| PeerInfo {
            number: row.peer,
            class_index: classes.partition_point(|class| class.as_str() < row.class.as_str()),
            is_viewer: row.role == PeerRole::Viewer,
            is_behind_symmetric_nat: row.nat == NatKind::Symmetric,
            start_s: row.time_s,
        });
        let get_index = |peer| numbers.partition_point(|&number| number < peer);
        Ok(Self {
            peers: peers.collect(),
            changes: rows.into_iter().map(|row| (get_index(row.peer), row)).collect(),
            sides: sides.into_iter().collect(),
            classes,
            numbers,
        })
    }

    /// Returns the index of `peer`, which a row of the table `T` names.
    pub fn get_index<T: Table>(&self, peer: u32) -> Result<usize, CheckError> {
        let index = self.numbers.binary_search(&peer);
        index.map_err(|_| CheckError::UnknownPeer { file_name: T::FILE_NAME, peer })
    }
}
