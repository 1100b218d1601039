//! Estimates a live feed's clock from the arrival times of its compressed packets.
//!
//! The estimate is independent of the frame rate and of the decoders, and a track that has paused
//! has no part in it.

use std::collections::VecDeque;

use crate::ingest_protocol::TrackKind;

/// How long before its time a picture should arrive. It covers jitter and decoding.
const TARGET_LEVEL_MS: i64 = 800;
/// The same for sound that accompanies a picture. Multiplexers send it later, in batches.
const AUDIO_TARGET_LEVEL_MS: i64 = 550;
/// A track whose packets all arrive with less than this to spare is late.
const MIN_LEVEL_MS: i64 = 250;
const WINDOW_MS: i64 = 2000;
/// Bounds the memory of a burst.
const MAX_ARRIVAL_COUNT: usize = 2048;

/// The read position that the packets in the window call for.
#[derive(Debug, Clone, Copy)]
pub(super) struct TargetPosition {
    /// By the packet with the longest delay.
    pub(super) earliest_ms: i64,
    pub(super) mean_ms: i64,
    /// By the packet with the shortest delay.
    pub(super) latest_ms: i64,
}

#[derive(Debug, Clone, Copy)]
struct Arrival {
    arrival_ms: i64,
    /// The packet's decode time minus `arrival_ms`.
    lead_ms: i64,
}

/// The arrivals of each track, up to [`WINDOW_MS`] before the last arrival of any.
#[derive(Default)]
pub(super) struct ArrivalWindow([VecDeque<Arrival>; 2]);

impl ArrivalWindow {
    pub(super) fn record_arrival(&mut self, kind: TrackKind, decode_ms: i64, arrival_ms: i64) {
        self.0[kind as usize].push_back(Arrival { arrival_ms, lead_ms: decode_ms - arrival_ms });
        for track in &mut self.0 {
            let expired_count =
                track.partition_point(|old| old.arrival_ms < arrival_ms - WINDOW_MS);
            track.drain(..expired_count.max(track.len().saturating_sub(MAX_ARRIVAL_COUNT)));
        }
    }

    pub(super) fn get_last_arrival(&self) -> Option<i64> {
        self.0.iter().filter_map(|track| Some(track.back()?.arrival_ms)).max()
    }

    /// Returns the decode time of a packet that would arrive at `now_ms` without extra delay.
    pub(super) fn get_feed_time(&self, now_ms: i64) -> Option<i64> {
        self.0.iter().flatten().map(|arrival| now_ms + arrival.lead_ms).max()
    }

    /// Returns the position at `now_ms` that gives every track its target level or more.
    pub(super) fn get_target_position(&self, now_ms: i64) -> Option<TargetPosition> {
        let has_video = !self.0[TrackKind::Video as usize].is_empty();
        let levels_ms =
            [TARGET_LEVEL_MS, if has_video { AUDIO_TARGET_LEVEL_MS } else { TARGET_LEVEL_MS }];
        let targets = self.0.iter().zip(levels_ms).filter_map(|(track, level_ms)| {
            let positions = track.iter().map(|arrival| now_ms + arrival.lead_ms - level_ms);
            Some(TargetPosition {
                earliest_ms: positions.clone().min()?,
                latest_ms: positions.clone().max()?,
                mean_ms: positions.sum::<i64>() / track.len() as i64,
            })
        });
        targets.reduce(|first, second| TargetPosition {
            earliest_ms: first.earliest_ms.min(second.earliest_ms),
            mean_ms: first.mean_ms.min(second.mean_ms),
            latest_ms: first.latest_ms.min(second.latest_ms),
        })
    }

    /// Returns whether, for half the window or more, every packet of one track was too late for a
    /// reader that is at `position_ms` at `now_ms`.
    pub(super) fn has_late_track(&self, position_ms: i64, now_ms: i64) -> bool {
        self.0.iter().any(|track| {
            let span_ms = track
                .back()
                .zip(track.front())
                .map(|(last, first)| last.arrival_ms - first.arrival_ms);
            span_ms >= Some(WINDOW_MS / 2)
                && track.iter().all(|arrival| now_ms + arrival.lead_ms - position_ms < MIN_LEVEL_MS)
        })
    }
}
