//! Maps a sender's timestamps to a timeline without jumps, before the packets are decoded.
//!
//! A step in one track is a gap, and is kept, if as much time has passed on the arrival clock or in
//! the other track. Any other large step is a jump of the sender's clock, and is removed. The second
//! track that takes a step treats it as the first did, which keeps lip sync.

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

/// Bounds the memory and the time for timestamps that jump with every packet.
const MAX_DISCONTINUITY_COUNT: usize = 16;

/// A large step of one track's timestamps, whether it was kept as a gap or removed.
#[derive(Debug, Clone, Copy)]
struct Discontinuity {
    kind: TrackKind,
    /// The result of [`TrackState::measure_discontinuity`].
    size_ms: i64,
    /// The change of the track's offset.
    shift_ms: i64,
    /// The decode time of the packet after it.
    time_ms: i64,
}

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
    /// The decode time that the other track had reached.
    other_time_ms: Option<i64>,
    /// The shorter of the last two steps, which is not a gap.
    interval_ms: i64,
    step_ms: i64,
}

impl TrackState {
    /// Returns the time of a packet that arrives at `arrival_ms` with the same delay as the last.
    fn predict_time(&self, arrival_ms: i64) -> i64 {
        self.time_ms + arrival_ms - self.arrival_ms
    }

    fn shift_offset(&mut self, shift_ms: i64) {
        self.offset_ms += shift_ms;
        self.time_ms += shift_ms;
        self.presentation_ms += shift_ms;
    }

    /// If the step to the sender's `decode_ms` is large, returns its excess over the track's interval
    /// or over `elapsed_ms`, whichever is longer.
    fn measure_discontinuity(&self, decode_ms: i64, elapsed_ms: i64) -> Option<i64> {
        let step_ms = decode_ms + self.offset_ms - self.time_ms;
        let excess_ms = step_ms - self.interval_ms;
        (step_ms < -MAX_REORDER_MS || excess_ms.abs() > LIVE_TOLERANCE_MS)
            .then(|| excess_ms.min(step_ms - elapsed_ms))
    }
}

/// The offset of each track from the sender's timestamps.
pub(crate) struct Timeline {
    is_live: bool,
    is_restart_only: bool,
    tracks: [Option<TrackState>; 2],
    /// The state of each track before its last packet.
    previous_tracks: [Option<TrackState>; 2],
    /// The recent steps that only one track has taken, oldest first.
    discontinuities: Vec<Discontinuity>,
    /// How far the sender's video timestamps were ahead of its audio timestamps under one offset.
    usual_skew_ms: Option<i64>,
    /// The time of each track since which the offsets have differed despite the usual skew.
    mismatch_start_ms: Option<[i64; 2]>,
}

impl Timeline {
    /// The packets of a feed that `is_live` have arrival times. Those of a file all arrive at 0.
    /// The first packet gets the time 0.
    pub(crate) fn new(is_live: bool) -> Self {
        Self {
            is_live,
            is_restart_only: false,
            tracks: [None; 2],
            previous_tracks: [None; 2],
            discontinuities: Vec::new(),
            usual_skew_ms: None,
            mismatch_start_ms: None,
        }
    }

    /// Returns a timeline for a file that keeps its times and its pauses, and splices only steps back.
    pub(crate) fn for_restarts() -> Self {
        Self { is_restart_only: true, ..Self::new(false) }
    }

    pub(crate) fn is_restart_only(&self) -> bool {
        self.is_restart_only
    }

    pub(crate) fn get_offset(&self, kind: TrackKind) -> i64 {
        self.tracks[kind as usize].map_or(0, |track| track.offset_ms)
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
        let presentation_ms =
            if is_valid || self.is_restart_only { presentation_ms } else { decode_ms };
        self.forget_first_outlier(kind, decode_ms);
        self.forget_outlier(kind, decode_ms);
        self.restore_sync();
        let offset_ms =
            self.choose_shared_offset(kind, Timestamps { decode_ms, presentation_ms }, arrival_ms);
        let (time_ms, presentation_ms) = (decode_ms + offset_ms, presentation_ms + offset_ms);

        let other_time_ms = self.tracks[1 - kind as usize].map(|other| other.time_ms);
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
            other_time_ms,
            interval_ms: track.map_or(0, |track| track.step_ms.min(step_ms)),
            step_ms,
        });
        Timestamps { decode_ms: time_ms, presentation_ms }
    }

    /// Forgets the track's only packet if `decode_ms` is far before it, so that the track joins the other
    /// one again.
    fn forget_first_outlier(&mut self, kind: TrackKind, decode_ms: i64) {
        let index = kind as usize;
        let (Some(first), None) = (self.tracks[index], self.previous_tracks[index]) else { return };
        let Some(other) = &mut self.tracks[1 - index] else { return };
        let step_ms = decode_ms + first.offset_ms - first.time_ms;
        if step_ms >= -MAX_REORDER_MS {
            return;
        }
        if first.time_ms == 0 && other.offset_ms == first.offset_ms {
            // The outlier has defined the time 0, before which nothing is published.
            other.shift_offset(-step_ms);
        }
        (self.tracks[index], self.usual_skew_ms) = (None, None);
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
            let outlier_ms = track.map(|track| track.time_ms);
            self.discontinuities
                .retain(|step| (step.kind, Some(step.time_ms)) != (kind, outlier_ms));
            *track = previous;
        }
    }

    /// Gives the audio the video's offset once the sender's timestamps show that the tracks have taken
    /// the same steps. A gap can hide a step from one track.
    fn restore_sync(&mut self) {
        let [Some(video), Some(audio)] = &mut self.tracks else { return };
        let error_ms = video.offset_ms - audio.offset_ms;
        let skew_ms = video.time_ms - audio.time_ms - error_ms;
        if error_ms == 0 && skew_ms.abs() <= MAX_SKEW_MS + LIVE_TOLERANCE_MS {
            // It approaches the median, so a step or a pause hardly moves it.
            let usual_ms = self.usual_skew_ms.get_or_insert(skew_ms);
            *usual_ms += (skew_ms - *usual_ms).signum();
        }
        let is_mismatch = (self.usual_skew_ms).is_some_and(|usual_ms| {
            (skew_ms - usual_ms).abs() < MAX_OVERLAP_MS.min(error_ms.abs() / 2)
        });
        let start_ms = self.mismatch_start_ms.unwrap_or([video.time_ms, audio.time_ms]);
        self.mismatch_start_ms = is_mismatch.then_some(start_ms);
        if is_mismatch
            && (video.time_ms - start_ms[0]).min(audio.time_ms - start_ms[1]) > MAX_OVERLAP_MS
        {
            audio.shift_offset(error_ms);
            self.previous_tracks[TrackKind::Audio as usize] = Some(*audio);
            self.discontinuities.clear();
        }
    }

    /// Treats a step as the other track has treated the same step. Judged separately, it can be a jump
    /// in the track that is sent first, and a gap in the other.
    fn choose_shared_offset(
        &mut self,
        kind: TrackKind,
        timestamps: Timestamps,
        arrival_ms: i64,
    ) -> i64 {
        let offset_ms = self.choose_offset(kind, timestamps, arrival_ms);
        let Some(own) = self.tracks[kind as usize] else { return offset_ms };
        let progress_ms = (self.tracks[1 - kind as usize].zip(own.other_time_ms))
            .map_or(0, |(other, earlier_ms)| other.time_ms - earlier_ms);
        let elapsed_ms = progress_ms.max(arrival_ms - own.arrival_ms);
        let Some(size_ms) = own.measure_discontinuity(timestamps.decode_ms, elapsed_ms) else {
            return offset_ms;
        };
        self.discontinuities.retain(|step| {
            self.tracks[step.kind as usize]
                .is_some_and(|track| track.time_ms - step.time_ms <= MAX_SKEW_MS + MAX_OVERLAP_MS)
        });
        let is_same_step = |step: &Discontinuity| {
            let tolerance_ms = MAX_OVERLAP_MS.min(size_ms.abs()).min(step.size_ms.abs());
            let time_ms = timestamps.decode_ms + own.offset_ms + step.shift_ms;
            step.kind != kind
                && own.time_ms - time_ms <= MAX_OVERLAP_MS
                && (size_ms - step.size_ms).abs() < tolerance_ms
        };
        if let Some(index) = self.discontinuities.iter().position(is_same_step) {
            return own.offset_ms + self.discontinuities.remove(index).shift_ms;
        }
        if self.discontinuities.len() == MAX_DISCONTINUITY_COUNT {
            self.discontinuities.remove(0);
        }
        let (shift_ms, time_ms) = (offset_ms - own.offset_ms, timestamps.decode_ms + offset_ms);
        self.discontinuities.push(Discontinuity { kind, size_ms, shift_ms, time_ms });
        offset_ms
    }

    fn choose_offset(&self, kind: TrackKind, timestamps: Timestamps, arrival_ms: i64) -> i64 {
        let Timestamps { decode_ms, presentation_ms } = timestamps;
        let (own, other) = (self.tracks[kind as usize], self.tracks[1 - kind as usize]);
        if self.is_restart_only && own.is_none() {
            return other.map_or(0, |other| other.offset_ms);
        }
        let predictions = [own, other].into_iter().flatten();
        let Some(latest_ms) = predictions.map(|track| track.predict_time(arrival_ms)).max() else {
            return -decode_ms;
        };
        let tolerance_ms = match other {
            _ if self.is_live => LIVE_TOLERANCE_MS,
            _ if self.is_restart_only => i64::MAX / 2,
            Some(_) => FILE_TOLERANCE_MS,
            None => SINGLE_TRACK_TOLERANCE_MS,
        };
        let is_continuous = |own: &TrackState| {
            let decode_range = own.time_ms - MAX_REORDER_MS..=latest_ms + tolerance_ms;
            // A change of the frame rate or the reordering depth steps the decode times only.
            let presentation_range = 1..=arrival_ms - own.arrival_ms + tolerance_ms;
            // After a pause, a track must also be near the other, which may have jumped meanwhile.
            let is_stale = other.is_some_and(|other| {
                other.offset_ms != own.offset_ms
                    && other.time_ms - own.time_ms > MAX_SKEW_MS + LIVE_TOLERANCE_MS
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

    /// Sends 20 s with `skew_ms` more delay for the audio than for the video. `get_timestamp` gives the
    /// sender's timestamp for a true time and a send time. Returns the final difference of the offsets.
    fn measure_sync_error(
        is_live: bool,
        skew_ms: i64,
        audio_interval_ms: i64,
        get_timestamp: impl Fn(TrackKind, i64, i64) -> Option<i64>,
    ) -> i64 {
        let (mut timeline, mut offsets_ms) = (Timeline::new(is_live), [0; 2]);
        for send_ms in (0..20_000).step_by(20) {
            for (kind, delay_ms, interval_ms) in
                [(TrackKind::Video, -skew_ms, 40), (TrackKind::Audio, skew_ms, audio_interval_ms)]
            {
                let time_ms = send_ms - delay_ms.max(0);
                if time_ms >= 0
                    && time_ms % interval_ms == 0
                    && let Some(decode_ms) = get_timestamp(kind, time_ms, send_ms)
                {
                    let timestamps = Timestamps { decode_ms, presentation_ms: decode_ms };
                    let mapped =
                        timeline.map_timestamps(kind, timestamps, send_ms * i64::from(is_live));
                    offsets_ms[kind as usize] = mapped.decode_ms - decode_ms;
                }
            }
        }
        offsets_ms[0] - offsets_ms[1]
    }

    #[test]
    fn step_of_both_tracks_keeps_lip_sync_at_any_skew() {
        type Sender = fn(TrackKind, i64, i64, i64) -> Option<i64>;
        let senders: [(&str, Sender); 7] = [
            ("jump", |_, time_ms, _, step_ms| Some(time_ms + step_ms * i64::from(time_ms >= 8000))),
            ("splice", |_, time_ms, send_ms, step_ms| {
                Some(time_ms + step_ms * i64::from(send_ms >= 8000))
            }),
            ("two jumps", |_, time_ms, _, step_ms| {
                Some(time_ms + step_ms * (i64::from(time_ms >= 8000) + i64::from(time_ms >= 9000)))
            }),
            ("jump and return", |_, time_ms, _, step_ms| {
                Some(time_ms + step_ms * i64::from((8000..9000).contains(&time_ms)))
            }),
            ("dropout", |_, time_ms, send_ms, step_ms| {
                (!(8000..8000 + step_ms).contains(&send_ms)).then_some(time_ms)
            }),
            ("jump in a dropout", |_, time_ms, send_ms, step_ms| {
                (!(7500..8500).contains(&send_ms))
                    .then_some(time_ms + step_ms * i64::from(time_ms >= 8000))
            }),
            ("jump in an audio gap", |kind, time_ms, _, step_ms| {
                (kind == TrackKind::Video || !(7500..9000).contains(&time_ms))
                    .then_some(time_ms + step_ms * i64::from(time_ms >= 8000))
            }),
        ];
        let mut failures = Vec::new();
        for (name, sender) in senders {
            for (is_live, interval_ms) in [(true, 20), (true, 320), (false, 20), (false, 320)] {
                for skew_ms in (-2000..=2000).step_by(200) {
                    for step_ms in (-5000..=5000).step_by(200) {
                        let error_ms = measure_sync_error(
                            is_live,
                            skew_ms,
                            interval_ms,
                            |kind, time_ms, send_ms| sender(kind, time_ms, send_ms, step_ms),
                        );
                        failures.extend((error_ms != 0).then_some((
                            name,
                            is_live,
                            interval_ms,
                            skew_ms,
                            step_ms,
                            error_ms,
                        )));
                    }
                }
            }
        }
        assert!(failures.is_empty(), "{failures:?}");
    }

    /// Known issue: the gap hides the step from the audio, until the offsets are made equal.
    #[test]
    #[should_panic(expected = "failed: Audio")]
    fn jump_back_within_an_audio_gap_keeps_lip_sync_throughout() {
        assert_true_times(0, |kind, time_ms| {
            (kind == TrackKind::Video || !(7500..9000).contains(&time_ms))
                .then_some(time_ms - 1200 * i64::from(time_ms >= 8000))
        });
    }

    #[test]
    fn one_wrong_timestamp_keeps_lip_sync_even_in_the_first_packet() {
        for (wrong_kind, wrong_ms) in
            [TrackKind::Video, TrackKind::Audio].map(|kind| [(kind, 0), (kind, 3200)]).concat()
        {
            for error_ms in [-90_000, -1500, 600, 1500, 3000, 90_000] {
                for (is_live, skew_ms, interval_ms) in
                    [(true, 0, 20), (true, 1200, 320), (false, 0, 20)]
                {
                    let sync_error_ms =
                        measure_sync_error(is_live, skew_ms, interval_ms, |kind, time_ms, _| {
                            Some(
                                time_ms
                                    + error_ms
                                        * i64::from((kind, time_ms) == (wrong_kind, wrong_ms)),
                            )
                        });
                    assert_eq!(
                        sync_error_ms, 0,
                        "{wrong_kind:?} at {wrong_ms} ms by {error_ms} ms, {is_live}, {skew_ms}"
                    );
                }
            }
        }
    }

    #[test]
    fn jump_of_one_track_is_removed_after_a_gap_of_the_other() {
        assert_true_times(0, |kind, time_ms| match kind {
            TrackKind::Video => (!(5000..7000).contains(&time_ms)).then_some(time_ms),
            TrackKind::Audio => Some(time_ms + if time_ms < 8000 { 0 } else { 2500 }),
        });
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
