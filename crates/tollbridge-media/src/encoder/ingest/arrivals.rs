//! Estimates a live feed's clock from the arrival times of its compressed packets.
//!
//! The estimate is independent of the frame rate and of the decoders, and a track that has paused
//! has no part in it.

use std::collections::VecDeque;

use crate::ingest_protocol::TrackKind;

/// Multiplexers send sound in batches, up to this long after the picture. That much of its lag does not
/// count, so that the clock stays the same when the sound starts or pauses.
pub(super) const MAX_AUDIO_BATCH_MS: i64 = 400;
const WINDOW_MS: i64 = 2000;
/// Bounds the memory of a burst.
const MAX_ARRIVAL_COUNT: usize = 2048;

/// The time on the feed's timeline that the packets of every track have reached.
#[derive(Debug, Clone, Copy)]
pub(super) struct FeedClock {
    /// By the packet with the longest delay.
    pub(super) earliest_ms: i64,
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
        self.discard_before(arrival_ms - WINDOW_MS);
    }

    pub(super) fn discard_before(&mut self, arrival_ms: i64) {
        for track in &mut self.0 {
            let expired_count = track.partition_point(|old| old.arrival_ms < arrival_ms);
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

    pub(super) fn read_clock(&self, now_ms: i64) -> Option<FeedClock> {
        let has_video = !self.0[TrackKind::Video as usize].is_empty();
        let offsets_ms = [0, if has_video { MAX_AUDIO_BATCH_MS } else { 0 }];
        let clocks = self.0.iter().zip(offsets_ms).filter_map(|(track, offset_ms)| {
            let times = track.iter().map(|arrival| now_ms + arrival.lead_ms + offset_ms);
            Some(FeedClock { earliest_ms: times.clone().min()?, latest_ms: times.max()? })
        });
        clocks.reduce(|first, second| FeedClock {
            earliest_ms: first.earliest_ms.min(second.earliest_ms),
            latest_ms: first.latest_ms.min(second.latest_ms),
        })
    }
}
