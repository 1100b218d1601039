//! Estimates a live feed's clock from the arrival times of its compressed packets.
//!
//! The estimate is independent of the frame rate and of the decoders, and does not step when a
//! track pauses.

use std::collections::VecDeque;

use crate::ingest_protocol::TrackKind;

/// Multiplexers send sound in batches, up to this long after the picture. That much of its lag does not
/// count, so that the clock stays the same when the sound starts or pauses.
pub(super) const MAX_AUDIO_BATCH_MS: i64 = 400;
const WINDOW_MS: i64 = 2000;
/// How long one track may be sent after the other.
const MAX_SKEW_MS: i64 = 2000;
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
pub(super) struct ArrivalWindow {
    tracks: [VecDeque<Arrival>; 2],
    /// How far each track was ahead of the clock when both last had arrivals.
    track_leads_ms: [i64; 2],
}

impl ArrivalWindow {
    pub(super) fn record_arrival(&mut self, kind: TrackKind, decode_ms: i64, arrival_ms: i64) {
        self.tracks[kind as usize]
            .push_back(Arrival { arrival_ms, lead_ms: decode_ms - arrival_ms });
        self.discard_before(arrival_ms - WINDOW_MS);
        if let [Some(video), Some(audio)] = [0, 1].map(|index| self.read_track_clock(index, 0)) {
            let latest_ms = video.latest_ms.min(audio.latest_ms + MAX_AUDIO_BATCH_MS);
            self.track_leads_ms =
                [video, audio].map(|clock| (clock.latest_ms - latest_ms).clamp(0, MAX_SKEW_MS));
        }
    }

    pub(super) fn discard_before(&mut self, arrival_ms: i64) {
        for track in &mut self.tracks {
            let expired_count = track.partition_point(|old| old.arrival_ms < arrival_ms);
            track.drain(..expired_count.max(track.len().saturating_sub(MAX_ARRIVAL_COUNT)));
        }
    }

    pub(super) fn get_last_arrival(&self) -> Option<i64> {
        self.tracks.iter().filter_map(|track| Some(track.back()?.arrival_ms)).max()
    }

    /// Returns the decode time of a packet that would arrive at `now_ms` without extra delay.
    pub(super) fn get_feed_time(&self, now_ms: i64) -> Option<i64> {
        self.tracks.iter().flatten().map(|arrival| now_ms + arrival.lead_ms).max()
    }

    pub(super) fn read_clock(&self, now_ms: i64) -> Option<FeedClock> {
        let offsets_ms = match self.tracks.iter().any(VecDeque::is_empty) {
            true => self.track_leads_ms.map(|lead_ms| -lead_ms),
            false => [0, MAX_AUDIO_BATCH_MS],
        };
        let clocks =
            (0..2).filter_map(|index| self.read_track_clock(index, now_ms + offsets_ms[index]));
        clocks.reduce(|first, second| FeedClock {
            earliest_ms: first.earliest_ms.min(second.earliest_ms),
            latest_ms: first.latest_ms.min(second.latest_ms),
        })
    }

    fn read_track_clock(&self, index: usize, now_ms: i64) -> Option<FeedClock> {
        let times = self.tracks[index].iter().map(|arrival| now_ms + arrival.lead_ms);
        Some(FeedClock { earliest_ms: times.clone().min()?, latest_ms: times.max()? })
    }
}
