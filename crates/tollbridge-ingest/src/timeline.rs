//! Maps a sender's timestamps to a timeline without jumps, before the packets are decoded.
//!
//! A step in one track is a gap, and is kept, if as much time has passed on the arrival clock or in
//! the other track. Any other large step is a jump of the sender's clock, and is removed. The second
//! track that jumps adopts the offset of the first, which keeps lip sync.

use tollbridge_media::ingest_protocol::{Timestamps, TrackKind};

/// How far a live track may step beyond the time that has passed.
const LIVE_TOLERANCE_MS: i64 = 500;
/// The same for a file, in which no time passes between packets.
const FILE_TOLERANCE_MS: i64 = 2000;
/// The same for a file's only track, whose pauses no other track can confirm.
const SINGLE_TRACK_TOLERANCE_MS: i64 = 10_000;
/// Senders that omit decode timestamps step back this far with reordered pictures.
const MAX_REORDER_MS: i64 = 200;
/// How far a multiplexer may send one track ahead of the other.
const MAX_SKEW_MS: i64 = 2000;
/// How much of a track may repeat or be omitted, so that it stays in sync with the other.
const MAX_OVERLAP_MS: i64 = 1000;
/// A presentation time further than this after the decode time is corrupt.
const MAX_PRESENTATION_DELAY_MS: i64 = 10_000;

/// The last packet of a track.
#[derive(Debug, Clone, Copy)]
struct TrackState {
    /// The timeline's time minus the sender's.
    offset_ms: i64,
    /// When `offset_ms` last changed.
    splice_ms: i64,
    /// The decode time.
    time_ms: i64,
    /// The latest presentation time since `splice_ms`.
    presentation_ms: i64,
    arrival_ms: i64,
    /// The shorter of the last two steps, which is not a gap.
    interval_ms: i64,
    step_ms: i64,
}

impl TrackState {
    /// Returns the time of a packet that arrives at `arrival_ms` with the same delay as the last.
    fn predict_time(&self, arrival_ms: i64) -> i64 {
        self.time_ms + arrival_ms - self.arrival_ms
    }
}

/// A timeline whose first packet is at 0.
pub(crate) struct Timeline {
    is_live: bool,
    tracks: [Option<TrackState>; 2],
    /// The state of each track before its last packet.
    previous_tracks: [Option<TrackState>; 2],
}

impl Timeline {
    /// The packets of a feed that `is_live` have arrival times. Those of a file all arrive at 0.
    pub(crate) fn new(is_live: bool) -> Self {
        Self { is_live, tracks: [None; 2], previous_tracks: [None; 2] }
    }

    pub(crate) fn map_timestamps(
        &mut self,
        kind: TrackKind,
        timestamps: Timestamps,
        arrival_ms: i64,
    ) -> Timestamps {
        let Timestamps { decode_ms, presentation_ms } = timestamps;
        let is_valid =
            (-MAX_REORDER_MS..=MAX_PRESENTATION_DELAY_MS).contains(&(presentation_ms - decode_ms));
        let presentation_ms = if is_valid { presentation_ms } else { decode_ms };
        self.forget_outlier(kind, decode_ms);
        let offset_ms =
            self.choose_offset(kind, Timestamps { decode_ms, presentation_ms }, arrival_ms);
        let (time_ms, presentation_ms) = (decode_ms + offset_ms, presentation_ms + offset_ms);

        let track = &mut self.tracks[kind as usize];
        self.previous_tracks[kind as usize] = *track;
        let unspliced = track.filter(|track| track.offset_ms == offset_ms);
        let step_ms = track.map_or(0, |track| (time_ms - track.time_ms).max(0));
        *track = Some(TrackState {
            offset_ms,
            splice_ms: unspliced.map_or(time_ms, |track| track.splice_ms),
            time_ms,
            presentation_ms: unspliced
                .map_or(presentation_ms, |track| track.presentation_ms.max(presentation_ms)),
            arrival_ms,
            interval_ms: track.map_or(0, |track| track.step_ms.min(step_ms)),
            step_ms,
        });
        Timestamps { decode_ms: time_ms, presentation_ms }
    }

    /// Forgets the track's last packet if `decode_ms` continues the one before, and not that one.
    fn forget_outlier(&mut self, kind: TrackKind, decode_ms: i64) {
        let (track, previous) =
            (&mut self.tracks[kind as usize], self.previous_tracks[kind as usize]);
        let get_step = |track: &TrackState| decode_ms + track.offset_ms - track.time_ms;
        let is_near = |track: &TrackState| (0..=LIVE_TOLERANCE_MS).contains(&get_step(track));
        let is_far =
            |track: &TrackState| !(-MAX_REORDER_MS..=LIVE_TOLERANCE_MS).contains(&get_step(track));
        if previous.as_ref().is_some_and(is_near) && track.as_ref().is_some_and(is_far) {
            *track = previous;
        }
    }

    fn choose_offset(&self, kind: TrackKind, timestamps: Timestamps, arrival_ms: i64) -> i64 {
        let Timestamps { decode_ms, presentation_ms } = timestamps;
        let (own, other) = (self.tracks[kind as usize], self.tracks[1 - kind as usize]);
        let predictions = [own, other].into_iter().flatten();
        let Some(latest_ms) = predictions.map(|track| track.predict_time(arrival_ms)).max() else {
            return -decode_ms;
        };
        let tolerance_ms = match other {
            _ if self.is_live => LIVE_TOLERANCE_MS,
            Some(_) => FILE_TOLERANCE_MS,
            None => SINGLE_TRACK_TOLERANCE_MS,
        };
        let is_continuous = |own: &TrackState| {
            let decode_range = own.time_ms - MAX_REORDER_MS..=latest_ms + tolerance_ms;
            // A change of the frame rate or the reordering depth steps the decode times only.
            let presentation_range = 1..=arrival_ms - own.arrival_ms + tolerance_ms;
            // After a pause, a track must also be near the other, which may have jumped meanwhile.
            let is_stale = other.is_some_and(|other| {
                other.offset_ms != own.offset_ms && other.time_ms - own.time_ms > MAX_SKEW_MS
            });
            !is_stale
                && (decode_range.contains(&(decode_ms + own.offset_ms))
                    || presentation_range
                        .contains(&(presentation_ms + own.offset_ms - own.presentation_ms)))
        };
        if let Some(own) = own.filter(is_continuous) {
            // A small step that the other track has not followed was the sender's sync correction.
            let reference = other.filter(|other| {
                (own.offset_ms - other.offset_ms).abs() <= MAX_OVERLAP_MS
                    && own.splice_ms > other.splice_ms
                    && other.time_ms - own.splice_ms > MAX_SKEW_MS
            });
            return reference.unwrap_or(own).offset_ms;
        }
        let is_adoptable = |other: &TrackState| {
            let time_ms = decode_ms + other.offset_ms;
            (time_ms - other.predict_time(arrival_ms)).abs() <= MAX_SKEW_MS
                && own.is_none_or(|own| {
                    own.offset_ms != other.offset_ms && own.time_ms - time_ms <= MAX_OVERLAP_MS
                })
        };
        if let Some(other) = other.filter(is_adoptable) {
            return other.offset_ms;
        }
        let next_ms = own.map_or(latest_ms, |own| {
            let next_ms = own.predict_time(arrival_ms).max(own.time_ms + own.interval_ms);
            if latest_ms - next_ms > MAX_SKEW_MS { latest_ms } else { next_ms }
        });
        next_ms - decode_ms
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends both tracks every 40 ms for 20 s, the audio `skew_ms` late. `get_timestamp` gives the
    /// sender's timestamp for a true time, or `None` to omit the packet. Asserts that every packet
    /// is mapped to its true time.
    fn assert_true_times(skew_ms: i64, get_timestamp: impl Fn(TrackKind, i64) -> Option<i64>) {
        let mut timeline = Timeline::new(true);
        for arrival_ms in (0..20_000).step_by(40) {
            let tracks = [(TrackKind::Video, arrival_ms), (TrackKind::Audio, arrival_ms - skew_ms)];
            for (kind, time_ms) in tracks.into_iter().filter(|&(_, time_ms)| time_ms >= 0) {
                let Some(decode_ms) = get_timestamp(kind, time_ms) else { continue };
                let timestamps = Timestamps { decode_ms, presentation_ms: decode_ms + 80 };
                let expected = Timestamps { decode_ms: time_ms, presentation_ms: time_ms + 80 };
                assert_eq!(
                    timeline.map_timestamps(kind, timestamps, arrival_ms),
                    expected,
                    "{kind:?}"
                );
            }
        }
    }

    #[test]
    fn jumps_are_removed_from_one_or_both_tracks() {
        for jump_ms in [-90_000_000, -5000, -1200, 1500, 7000, 3_600_000] {
            for skew_ms in [0, 360, 800] {
                for steady_kind in [None, Some(TrackKind::Video), Some(TrackKind::Audio)] {
                    assert_true_times(skew_ms, |kind, time_ms| {
                        let jump_count = if steady_kind == Some(kind) { 0 } else { time_ms / 6000 };
                        Some(time_ms + jump_count * jump_ms)
                    });
                }
            }
        }
    }

    #[test]
    fn small_jump_of_both_tracks_is_removed() {
        assert_true_times(360, |_, time_ms| Some(time_ms - time_ms / 6000 * 600));
    }

    #[test]
    fn small_step_of_one_track_is_a_sync_correction() {
        for step_ms in [-800, -300, 300, 800] {
            let mut timeline = Timeline::new(true);
            for time_ms in (0..8000).step_by(40) {
                let audio_ms = time_ms + if time_ms < 3000 { 0 } else { step_ms };
                let tracks = [(TrackKind::Video, time_ms), (TrackKind::Audio, audio_ms)];
                for (kind, decode_ms) in tracks {
                    let timestamps = Timestamps { decode_ms, presentation_ms: decode_ms };
                    let mapped = timeline.map_timestamps(kind, timestamps, time_ms);
                    assert!(mapped == timestamps || (3000..5200).contains(&time_ms), "{mapped:?}");
                }
            }
        }
    }

    #[test]
    fn change_of_the_reordering_delay_is_no_jump() {
        let mut timeline = Timeline::new(true);
        for time_ms in (0..9000).step_by(40) {
            let delay_ms = [0, 2000, 80][time_ms as usize / 3000];
            let timestamps = Timestamps { decode_ms: time_ms - delay_ms, presentation_ms: time_ms };
            assert_eq!(timeline.map_timestamps(TrackKind::Video, timestamps, time_ms), timestamps);
        }
    }

    #[test]
    fn gaps_are_kept_even_if_the_clock_jumps_within_them() {
        for paused_kind in [TrackKind::Video, TrackKind::Audio] {
            for jump_ms in [0, -4000, -1000, 60_000] {
                assert_true_times(360, |kind, time_ms| {
                    let is_paused = kind == paused_kind && (3000..15_000).contains(&time_ms);
                    (!is_paused).then_some(time_ms + if time_ms < 8000 { 0 } else { jump_ms })
                });
            }
        }
    }

    #[test]
    fn late_track_joins_the_timeline() {
        for (skew_ms, audio_offset_ms) in [(360, 0), (0, -500_000)] {
            assert_true_times(skew_ms, |kind, time_ms| match kind {
                TrackKind::Video => Some(time_ms),
                TrackKind::Audio => (time_ms > 9000).then_some(time_ms + audio_offset_ms),
            });
        }
    }

    #[test]
    fn single_corrupt_timestamp_moves_nothing() {
        assert_true_times(360, |kind, time_ms| {
            Some(if kind == TrackKind::Video && time_ms == 4000 { 77_777_777 } else { time_ms })
        });
    }

    /// Returns the times of a file's pictures, with audio packets of the same true times if `has_audio`.
    fn map_file(timestamps_ms: &[i64], has_audio: bool) -> Vec<i64> {
        let mut timeline = Timeline::new(false);
        let mut map_time = |kind, decode_ms| {
            let timestamps = Timestamps { decode_ms, presentation_ms: decode_ms };
            timeline.map_timestamps(kind, timestamps, 0).decode_ms
        };
        let map_picture = |(index, &timestamp_ms): (i64, &i64)| {
            if has_audio {
                map_time(TrackKind::Audio, index * 40);
            }
            map_time(TrackKind::Video, timestamp_ms)
        };
        (0..).zip(timestamps_ms).map(map_picture).collect()
    }

    #[test]
    fn single_timestamp_within_the_tolerance_moves_no_later_one() {
        for (outlier_ms, has_audio) in [(480, true), (1580, true), (5950, false), (-5700, false)] {
            let times_ms = map_file(&[0, 40, 80, outlier_ms, 160, 200], has_audio);
            assert_eq!(times_ms[4..], [160, 200], "{outlier_ms} ms");
        }
    }

    #[test]
    fn file_without_sound_keeps_its_pauses_but_not_its_jumps() {
        let times_ms = map_file(&[0, 40, 80, 6000, 6040, 6080, 900_000, 900_040], false);
        assert_eq!(times_ms, [0, 40, 80, 6000, 6040, 6080, 6120, 6160]);
    }
}
