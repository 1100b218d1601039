//! Seeded pseudo-random chunks in real time.

use tollbridge_proto::stream::{Layout, SyntheticSource};
use tollbridge_proto::{CHUNK_DURATION, StandardSuite};

use super::{ChunkSource, Schedule, SourceError, SourceOutput};
use crate::{read_clock, sleep_until};

/// Chunks that are further behind schedule, as after a pause, are left out.
const MAX_LATE_CHUNK_COUNT: u32 = 10;

/// A [`SyntheticSource`] that yields each chunk at its publication time.
#[derive(Debug)]
pub struct PacedSyntheticSource {
    source: SyntheticSource<StandardSuite>,
    schedule: Schedule,
    next_chunk: u32,
    layout: Layout,
    requested_layout: Layout,
}

impl PacedSyntheticSource {
    /// Creates a source that starts with the first chunk of `schedule`.
    pub fn new(source: SyntheticSource<StandardSuite>, layout: Layout, schedule: Schedule) -> Self {
        let next_chunk = schedule.first_chunk;
        Self { source, schedule, next_chunk, layout, requested_layout: layout }
    }
}

impl ChunkSource for PacedSyntheticSource {
    fn wait_for_output(&mut self) -> Result<SourceOutput, SourceError> {
        let now = read_clock();
        let oldest_chunk = self.schedule.get_due_chunk(now).saturating_sub(MAX_LATE_CHUNK_COUNT);
        let chunk = self.next_chunk.max(oldest_chunk);
        let publication_time = self.schedule.get_publication_time(chunk);
        if publication_time > now + CHUNK_DURATION * 2 {
            sleep_until(now + CHUNK_DURATION);
            return Ok(SourceOutput::Idle);
        }
        if self.source.is_keyframe(chunk) {
            self.layout = self.requested_layout;
        }
        self.next_chunk = chunk.saturating_add(1);
        let payloads = Box::new(self.source.generate_payloads(chunk, &self.layout));
        sleep_until(publication_time);
        Ok(SourceOutput::Chunk(self.source.build_header(chunk, self.layout), payloads))
    }

    fn set_layout(&mut self, layout: Layout) -> Result<(), SourceError> {
        self.requested_layout = layout;
        Ok(())
    }
}
