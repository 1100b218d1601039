//! The recent output of a viewer, shared by any number of readers.
//!
//! The event loop appends to one bounded log and never waits for a reader. A reader holds only a
//! chunk number, so one that stops costs no memory, and learns afterwards which chunks it missed.

use std::collections::VecDeque;

use tokio::sync::watch;
use tollbridge_proto::{Event, PlayedChunk, SkipReason};

/// Played chunks kept at the start, for a reader that connects in the first 5 s.
const STARTUP_CHUNK_COUNT: usize = 25;
/// Played chunks kept afterwards: 2.2 s, which covers a keyframe interval of 2 s.
const RETAINED_CHUNK_COUNT: usize = 11;
/// Entries kept, skips included. A viewer that wakes reports all the chunks it missed at once.
const MAX_ENTRY_COUNT: usize = 4096;

/// What became of one chunk.
#[derive(Debug, Clone)]
pub enum ChunkReport {
    /// The chunk's verified layers.
    Played(PlayedChunk),
    /// The viewer had no base layer for the chunk.
    Skipped {
        /// The chunk number.
        chunk: u32,
        /// Why the base layer was absent.
        reason: SkipReason,
    },
    /// The chunk was discarded before this reader asked for it.
    Overrun {
        /// The chunk number.
        chunk: u32,
    },
}

impl ChunkReport {
    /// Returns the chunk number.
    pub fn get_chunk(&self) -> u32 {
        match self {
            Self::Played(PlayedChunk { chunk, .. })
            | Self::Skipped { chunk, .. }
            | Self::Overrun { chunk } => *chunk,
        }
    }
}

/// The reports of the most recent chunks, which have consecutive numbers.
#[derive(Debug, Default)]
pub(crate) struct PlayoutLog {
    reports: VecDeque<ChunkReport>,
    first_chunk: Option<u32>,
    total_count: usize,
    played_count: usize,
    has_ended: bool,
}

impl PlayoutLog {
    pub(crate) fn push_event(&mut self, event: Event) {
        let report = match event {
            Event::Played(played) => ChunkReport::Played(played),
            Event::Skipped { chunk, reason } => ChunkReport::Skipped { chunk, reason },
            Event::Ended => return self.has_ended = true,
        };
        self.first_chunk.get_or_insert(report.get_chunk());
        self.total_count += 1;
        self.played_count += usize::from(matches!(report, ChunkReport::Played(_)));
        self.reports.push_back(report);

        // Twice the start-up period, so that a reader that connects at its end can catch up.
        let is_starting = self.total_count <= 2 * STARTUP_CHUNK_COUNT;
        let limit = if is_starting { 2 * STARTUP_CHUNK_COUNT } else { RETAINED_CHUNK_COUNT };
        while self.played_count > limit || self.reports.len() > MAX_ENTRY_COUNT {
            let evicted = self.reports.pop_front();
            self.played_count -= usize::from(matches!(evicted, Some(ChunkReport::Played(_))));
        }
    }

    /// Returns the report at `index`, counted from the viewer's first chunk, once it exists.
    fn get_report(&self, index: usize) -> Option<ChunkReport> {
        let evicted_count = self.total_count - self.reports.len();
        match index.checked_sub(evicted_count) {
            Some(offset) => self.reports.get(offset).cloned(),
            None => Some(ChunkReport::Overrun { chunk: self.first_chunk? + index as u32 }),
        }
    }
}

/// Yields one report for each chunk, in order and with none omitted.
#[derive(Debug)]
pub struct ChunkReader {
    log: watch::Receiver<PlayoutLog>,
    next_index: usize,
}

impl ChunkReader {
    pub(crate) fn start_at_next_chunk(log: watch::Receiver<PlayoutLog>) -> Self {
        let total_count = log.borrow().total_count;
        let next_index = if total_count <= STARTUP_CHUNK_COUNT { 0 } else { total_count };
        Self { log, next_index }
    }

    /// Waits for the playout time of the next chunk. Returns `None` after the last chunk of the
    /// broadcast, or once the node has stopped. Dropping the future loses no chunk.
    pub async fn read_chunk(&mut self) -> Option<ChunkReport> {
        let index = self.next_index;
        let log = self.log.wait_for(|log| log.total_count > index || log.has_ended).await.ok()?;
        let report = log.get_report(index)?;
        self.next_index += 1;
        Some(report)
    }
}
