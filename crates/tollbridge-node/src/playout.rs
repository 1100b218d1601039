//! The recent output of a viewer, shared by any number of readers.
//!
//! The event loop appends to one bounded log and never waits for a reader. A reader holds only a
//! chunk number, so one that stops costs no memory, and learns afterwards which chunks it missed.

use std::collections::VecDeque;

use tokio::sync::watch;
use tollbridge_media::read_ingest_delay_ms;
use tollbridge_proto::stream::join_layer;
use tollbridge_proto::{Event, PlayedChunk, SkipReason};

/// Played chunks kept at the start, for a reader that connects in the first 4 s.
const STARTUP_CHUNK_COUNT: usize = 20;
/// Further chunks for which they are kept, so that a reader that connects last can catch up.
const CATCH_UP_CHUNK_COUNT: usize = 3;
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

    /// Returns the payload of each played layer, base layer first; none for a skip or an overrun.
    pub fn join_layers(&self) -> Vec<Vec<u8>> {
        self.get_played().map_or_else(Vec::new, |played| {
            (0..played.layer_count).map(|layer| join_layer(&played.segments, layer)).collect()
        })
    }

    fn get_played(&self) -> Option<&PlayedChunk> {
        match self {
            Self::Played(played) => Some(played),
            _ => None,
        }
    }
}

/// The reports of the most recent chunks.
#[derive(Debug, Default)]
pub(crate) struct PlayoutLog {
    reports: VecDeque<ChunkReport>,
    first_chunk: Option<u32>,
    total_count: usize,
    played_count: usize,
    has_ended: bool,
    /// Whether the viewer plays nothing because its token is refused. It cannot learn of the end then.
    pub(crate) is_refused: bool,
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

        let is_starting = self.total_count <= STARTUP_CHUNK_COUNT + CATCH_UP_CHUNK_COUNT;
        let limit = if is_starting { self.total_count } else { RETAINED_CHUNK_COUNT };
        while self.played_count > limit || self.reports.len() > MAX_ENTRY_COUNT {
            let evicted = self.reports.pop_front();
            self.played_count -= usize::from(matches!(evicted, Some(ChunkReport::Played(_))));
        }
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.total_count == 0
    }

    /// Returns why the latest chunk was skipped, or `None` if it was played.
    pub(crate) fn get_skip_reason(&self) -> Option<SkipReason> {
        match self.reports.back()? {
            ChunkReport::Skipped { reason, .. } => Some(*reason),
            _ => None,
        }
    }

    /// Returns the publisher's ingest delay, if the most recently played chunk carries video.
    pub(crate) fn get_ingest_delay_ms(&self) -> Option<u16> {
        read_ingest_delay_ms(&join_layer(&self.find_last_played()?.segments, 0))
    }

    /// Returns the most recently played chunk.
    pub(crate) fn find_last_played(&self) -> Option<&PlayedChunk> {
        self.reports.iter().rev().find_map(ChunkReport::get_played)
    }

    /// Returns the index of the latest keyframe with no skip after it, or else of the next chunk.
    fn find_keyframe_index(&self) -> usize {
        let age = (self.reports.iter().rev().map_while(ChunkReport::get_played))
            .position(|played| played.segments[0].get_header().is_keyframe());
        self.total_count - age.map_or(0, |age| age + 1)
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

    pub(crate) fn start_at_keyframe(log: watch::Receiver<PlayoutLog>) -> Self {
        let next_index = log.borrow().find_keyframe_index();
        Self { log, next_index }
    }

    /// Waits for the playout time of the next chunk. Returns `None` after the last chunk of the
    /// broadcast, once the node has stopped, or while its token is refused.
    /// Dropping the future loses no chunk.
    pub async fn read_chunk(&mut self) -> Option<ChunkReport> {
        let index = self.next_index;
        let log = self
            .log
            .wait_for(|log| log.total_count > index || log.has_ended || log.is_refused)
            .await
            .ok()?;
        let report = log.get_report(index)?;
        self.next_index += 1;
        Some(report)
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use pollster::block_on;
    use tollbridge_proto::stream::{Layout, SigningKey, SyntheticSource};
    use tollbridge_proto::{Duration, Instant, StandardSuite};

    use super::*;

    #[test]
    fn reader_starts_at_the_first_chunk_only_in_the_first_seconds() {
        let (log, receiver) = watch::channel(PlayoutLog::default());
        play_chunks(&log, 100..120);
        let early = ChunkReader::start_at_next_chunk(receiver.clone());
        play_chunks(&log, 120..121);
        let late = ChunkReader::start_at_next_chunk(receiver);
        play_chunks(&log, 121..123);
        log.send_modify(|log| log.push_event(Event::Ended));
        assert_eq!(read_all(early), (100..123).map(|chunk| (chunk, true)).collect::<Vec<_>>());
        assert_eq!(read_all(late), [(121, true), (122, true)]);
    }

    #[test]
    fn stalled_reader_gets_every_number_while_the_log_stays_bounded() {
        let (log, receiver) = watch::channel(PlayoutLog::default());
        let reader = ChunkReader::start_at_next_chunk(receiver);
        play_chunks(&log, 7..107);
        assert_eq!(log.borrow().reports.len(), RETAINED_CHUNK_COUNT);
        drop(log);
        let expected: Vec<_> = (7..107).map(|chunk| (chunk, chunk >= 96)).collect();
        assert_eq!(read_all(reader), expected);
    }

    #[test]
    fn video_reader_starts_at_the_latest_keyframe_unless_a_skip_follows_it() {
        let (log, receiver) = watch::channel(PlayoutLog::default());
        play_chunks(&log, 0..8);
        assert_eq!(ChunkReader::start_at_keyframe(receiver.clone()).next_index, 5);
        log.send_modify(|log| {
            log.push_event(Event::Skipped { chunk: 8, reason: SkipReason::Late })
        });
        assert_eq!(ChunkReader::start_at_keyframe(receiver).next_index, 9);
    }

    fn play_chunks(log: &watch::Sender<PlayoutLog>, chunks: Range<u32>) {
        let source = SyntheticSource::<StandardSuite>::new(1, Duration::from_secs(1), 1.0);
        let layout = Layout::new([10, 20, 30, 40, 50]).unwrap();
        for chunk in chunks {
            let header = source.build_header(chunk, layout);
            let played = PlayedChunk {
                chunk,
                layer_count: 5,
                segments: source.generate_segments(&SigningKey([1; 32]), &header).unwrap(),
                base_received_at: Instant::ZERO,
                base_received_stream_time: Duration::ZERO,
            };
            log.send_modify(|log| log.push_event(Event::Played(played)));
        }
    }

    /// Returns each chunk number, and whether its layers were delivered.
    fn read_all(mut reader: ChunkReader) -> Vec<(u32, bool)> {
        std::iter::from_fn(|| block_on(reader.read_chunk()))
            .map(|report| (report.get_chunk(), report.get_played().is_some()))
            .collect()
    }
}
