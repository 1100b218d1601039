//! Seeded pseudo-random chunks in real time.

use tollbridge_proto::StandardSuite;
use tollbridge_proto::stream::{ALL_SWITCH_POINTS, Layout, SyntheticSource};

use super::{ChunkSource, Schedule, SourceError, SourceOutput};
use crate::{read_clock, sleep_until};

/// Chunks that are further behind schedule, as after a pause, are left out.
const MAX_LATE_CHUNK_COUNT: u32 = 10;

/// A [`SyntheticSource`] that yields each chunk at its publication time.
///
/// The first chunk of each schedule is a keyframe chunk too.
#[derive(Debug)]
pub struct PacedSyntheticSource {
    source: SyntheticSource<StandardSuite>,
    schedule: Schedule,
    next_chunk: u32,
    layout: Layout,
    requested_layout: Layout,
    is_keyframe_requested: bool,
    is_end_requested: bool,
}

impl PacedSyntheticSource {
    /// Creates a source that starts with the first chunk of `schedule`.
    pub fn new(source: SyntheticSource<StandardSuite>, layout: Layout, schedule: Schedule) -> Self {
        let next_chunk = schedule.first_chunk;
        Self {
            source,
            schedule,
            next_chunk,
            layout,
            requested_layout: layout,
            is_keyframe_requested: false,
            is_end_requested: false,
        }
    }
}

impl ChunkSource for PacedSyntheticSource {
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
        let due_chunk = self.schedule.get_due_chunk(read_clock());
        let chunk = self.next_chunk.max(due_chunk.saturating_sub(MAX_LATE_CHUNK_COUNT));
        if self.source.is_keyframe(chunk) {
            self.layout = self.requested_layout;
        }
        self.next_chunk = chunk.saturating_add(1);
        let mut header = self.source.build_header(chunk, self.layout);
        header.is_last = self.is_end_requested;
        if std::mem::take(&mut self.is_keyframe_requested) || chunk == self.schedule.first_chunk {
            header.switch_mask = ALL_SWITCH_POINTS;
        }
        let payloads = Box::new(self.source.generate_payloads(chunk, &self.layout));
        sleep_until(self.schedule.get_publication_time(chunk));
        Ok(SourceOutput::Chunk(header, payloads))
    }

    fn set_layout(&mut self, layout: Layout) -> Result<(), SourceError> {
        self.requested_layout = layout;
        Ok(())
    }

    fn set_schedule(&mut self, schedule: Schedule) {
        (self.schedule, self.next_chunk) = (schedule, schedule.first_chunk);
    }

    fn request_keyframe(&mut self) {
        self.is_keyframe_requested = true;
    }

    fn request_end(&mut self) {
        self.is_end_requested = true;
    }
}
