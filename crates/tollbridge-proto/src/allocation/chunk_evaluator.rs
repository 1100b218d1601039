//! When a chunk's missing segments count as lost, and from which chunk a new layer starts.

use std::ops::Range;

use crate::parameters::{COMMON_AGE_SHARE, Deadlines};
use crate::{Duration, Instant};

/// The share of the horizon that is left of a chunk when its missing segments count as lost.
/// Until then, a request may still complete them.
const EVALUATION_SLACK_SHARE: f64 = 0.1;
/// The age at which a new layer may start after a pause: the backlog of a downlink that recovers
/// may use more of the horizon.
const PAUSED_UPGRADE_AGE_SHARE: f64 = 0.5;
/// The time after a pause for which `PAUSED_UPGRADE_AGE_SHARE` applies.
const RECOVERY_DURATION: Duration = Duration::from_secs(10);

/// Yields each chunk once, shortly before its playout.
#[derive(Debug, Default)]
pub struct ChunkEvaluator {
    /// When the top layer was last paused, and the number of received layers at that time.
    last_pause: Option<(Instant, usize)>,
    next_chunk: u32,
}

impl ChunkEvaluator {
    pub fn is_evaluated(&self, chunk: u32) -> bool {
        chunk < self.next_chunk
    }

    /// Records that the top one of `layer_count` layers is paused.
    pub fn record_pause(&mut self, now: Instant, layer_count: usize) {
        self.last_pause = Some((now, layer_count));
    }

    /// Returns the chunks to evaluate now, and whether the top one of `layer_count` layers was
    /// paused since their publication.
    pub fn take_due_chunks(
        &mut self,
        now: Instant,
        deadlines: &Deadlines,
        layer_count: usize,
    ) -> (Range<u32>, bool) {
        let was_paused = self.last_pause.is_some_and(|(paused_at, paused_count)| {
            paused_count == layer_count
                && now - paused_at < deadlines.scale_horizon(1.0 - EVALUATION_SLACK_SHARE)
        });
        let due = deadlines.list_chunks_within_slack(EVALUATION_SLACK_SHARE);
        let start = self.next_chunk.max(due.start);
        self.next_chunk = self.next_chunk.max(due.end);
        (start..self.next_chunk, was_paused)
    }

    /// Returns the oldest chunk at which a new layer may start.
    pub fn get_min_upgrade_chunk(&self, now: Instant, deadlines: &Deadlines) -> u32 {
        let share = match self.last_pause {
            Some((paused_at, _)) if now - paused_at < RECOVERY_DURATION => PAUSED_UPGRADE_AGE_SHARE,
            _ => COMMON_AGE_SHARE,
        };
        deadlines.get_first_chunk_within(deadlines.scale_horizon(share))
    }
}
