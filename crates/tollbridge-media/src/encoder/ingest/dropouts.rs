//! Detects a feed whose published chunks repeatedly lack picture or sound.
//!
//! Each dropout of a feed that arrives slower than real time is too short for any other fault.

use std::collections::VecDeque;

use crate::payload;

const CHUNK_MS: i64 = payload::CHUNK_MS as i64;
const WINDOW_CHUNK_COUNT: usize = (10_000 / CHUNK_MS) as usize;
/// Dropouts recur once those in the window, except the longest, last the first of these times, and
/// until they last less than the second. One outage is thus no fault after its end.
const FAULT_START_MS: i64 = 500;
const FAULT_END_MS: i64 = 200;

/// What one chunk interval lacked.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Dropout {
    pub(super) picture_ms: i64,
    pub(super) sound_ms: i64,
    /// The time by which the read position moved back to wait for the feed.
    pub(super) delay_ms: i64,
}

impl Dropout {
    pub(super) const WHOLE_CHUNK: Self =
        Self { picture_ms: CHUNK_MS, sound_ms: CHUNK_MS, delay_ms: 0 };
}

#[derive(Default)]
pub(super) struct DropoutWindow {
    /// The missing time of each recent chunk interval.
    durations_ms: VecDeque<i64>,
    is_recurring: bool,
}

impl DropoutWindow {
    pub(super) fn record_interval(&mut self, dropout: Dropout, has_audio_track: bool) {
        // With an audio track, a delay shows as missing sound.
        let other_ms = if has_audio_track { dropout.sound_ms } else { dropout.delay_ms };
        self.durations_ms.push_back(dropout.picture_ms.max(other_ms));
        if self.durations_ms.len() > WINDOW_CHUNK_COUNT {
            self.durations_ms.pop_front();
        }
        let dropouts_ms = self.list_dropouts();
        let excess_ms = dropouts_ms.iter().sum::<i64>() - dropouts_ms.iter().max().unwrap_or(&0);
        self.is_recurring =
            excess_ms >= if self.is_recurring { FAULT_END_MS } else { FAULT_START_MS };
    }

    pub(super) fn is_recurring(&self) -> bool {
        self.is_recurring
    }

    /// Returns the duration of each dropout. Only its first and its last interval can be partial.
    fn list_dropouts(&self) -> Vec<i64> {
        let (mut dropouts_ms, mut open_ms) = (Vec::new(), 0);
        // A read spans 1 ms less than a chunk while it corrects drift.
        let is_partial = |duration_ms| duration_ms < CHUNK_MS - 1;
        for &duration_ms in &self.durations_ms {
            let has_started = open_ms > 0;
            open_ms += duration_ms;
            if has_started && is_partial(duration_ms) {
                dropouts_ms.push(std::mem::take(&mut open_ms));
            }
        }
        dropouts_ms.push(open_ms);
        dropouts_ms
    }
}
