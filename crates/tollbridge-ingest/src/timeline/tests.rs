use std::collections::BTreeMap;
use std::ops::Range;

use proptest::strategy::{Strategy, ValueTree};
use proptest::test_runner::TestRunner;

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
            assert_eq!(timeline.map_timestamps(kind, timestamps, arrival_ms), expected, "{kind:?}");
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

#[test]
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
                                + error_ms * i64::from((kind, time_ms) == (wrong_kind, wrong_ms)),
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

/// A feed of 24 s whose sender's clock jumps, and whose tracks pause.
#[derive(Debug, Clone)]
struct Feed {
    is_live: bool,
    /// For each track, the true times that it omits.
    pauses_ms: [Range<i64>; 2],
    /// The true time and the size of each jump.
    jumps_ms: Vec<(i64, i64)>,
    /// How much later than the video the audio is sent.
    skew_ms: i64,
    audio_interval_ms: i64,
    jitter_ms: i64,
    /// Whether a picture is complete only when the next one starts, as in MPEG-TS.
    is_picture_held: bool,
    /// The send times whose packets arrive at the end of this range.
    stall_ms: Range<i64>,
}

impl Feed {
    fn get_interval(&self, kind: TrackKind) -> i64 {
        [40, self.audio_interval_ms][kind as usize]
    }

    /// Returns the kind, the true time, the timestamp and the arrival time of each packet.
    fn list_packets(&self) -> Vec<(TrackKind, i64, i64, i64)> {
        let (mut random, mut arrival_ms) = (TestRunner::deterministic(), 0);
        let (mut packets, mut held_picture) = (Vec::new(), None);
        for send_ms in (0..24_000).step_by(20) {
            let path_ms =
                if self.stall_ms.contains(&send_ms) { self.stall_ms.end } else { send_ms };
            arrival_ms = arrival_ms.max(path_ms + draw_value(&mut random, 0..self.jitter_ms + 1));
            for (kind, delay_ms) in
                [(TrackKind::Video, -self.skew_ms), (TrackKind::Audio, self.skew_ms)]
            {
                let time_ms = send_ms - delay_ms.max(0);
                let is_paused = self.pauses_ms[kind as usize].contains(&time_ms);
                if time_ms >= 0 && time_ms % self.get_interval(kind) == 0 && !is_paused {
                    let jumps = self.jumps_ms.iter().filter(|jump| jump.0 <= time_ms);
                    let decode_ms = time_ms + jumps.map(|jump| jump.1).sum::<i64>();
                    let packet = (kind, time_ms, decode_ms, arrival_ms * i64::from(self.is_live));
                    let is_held = self.is_picture_held && kind == TrackKind::Video;
                    packets.extend(if is_held {
                        held_picture.replace(packet)
                    } else {
                        Some(packet)
                    });
                }
            }
        }
        packets
    }

    /// Returns the duration of the sound that has another offset than the picture of the same true time.
    fn measure_sync_loss(&self) -> i64 {
        let (mut timeline, mut queue) = (Timeline::new(self.is_live), HoldQueue::default());
        let mut errors_ms = [BTreeMap::new(), BTreeMap::new()];
        let mut map_packet = |timeline: &mut Timeline, (kind, time_ms, decode_ms, arrival_ms)| {
            let timestamps = Timestamps { decode_ms, presentation_ms: decode_ms };
            let mapped = timeline.map_timestamps(kind, timestamps, arrival_ms);
            errors_ms[kind as usize].insert(time_ms, mapped.decode_ms - time_ms);
        };
        for packet @ (kind, _, decode_ms, arrival_ms) in self.list_packets() {
            let admitted =
                queue.admit_packet(&mut timeline, (kind, Some(decode_ms), arrival_ms), packet);
            admitted.into_iter().for_each(|packet| map_packet(&mut timeline, packet));
            for packet in queue.take_released_packets(&timeline) {
                map_packet(&mut timeline, packet);
            }
        }
        assert!(queue.take_packets().is_empty(), "{self:?}");
        let [video, audio] = errors_ms;
        let is_wrong = |(time_ms, error_ms): &(&i64, &i64)| {
            video.get(time_ms).is_some_and(|other| other != *error_ms)
        };
        audio.iter().filter(is_wrong).count() as i64 * self.audio_interval_ms.max(40)
    }
}

fn draw_value(random: &mut TestRunner, range: Range<i64>) -> i64 {
    range.new_tree(random).unwrap().current()
}

/// Returns a feed without a jump, a pause or a stall.
fn generate_feed(random: &mut TestRunner) -> Feed {
    let is_live = draw_value(random, 0..2) == 0;
    Feed {
        is_live,
        pauses_ms: [0..0, 0..0],
        jumps_ms: Vec::new(),
        skew_ms: draw_value(random, -95..96) * 20,
        audio_interval_ms: [20, 120, 320][draw_value(random, 0..3) as usize],
        jitter_ms: draw_value(random, 0..150),
        is_picture_held: !is_live || draw_value(random, 0..2) == 0,
        stall_ms: 0..0,
    }
}

#[test]
fn jump_within_a_pause_of_either_track_keeps_lip_sync_throughout() {
    let mut random = TestRunner::deterministic();
    for _ in 0..5000 {
        let pause_ms =
            8000 - draw_value(&mut random, 300..4000)..8000 + draw_value(&mut random, 600..4000);
        let size_ms = draw_value(&mut random, -6000..6000);
        let sizes_ms = [size_ms, size_ms, size_ms * 10_000, pause_ms.start - pause_ms.end];
        let mut feed = generate_feed(&mut random);
        feed.jumps_ms.push((8000, sizes_ms[draw_value(&mut random, 0..4) as usize]));
        feed.pauses_ms[draw_value(&mut random, 0..2) as usize] = pause_ms;
        assert_eq!(feed.measure_sync_loss(), 0, "{feed:?}");
    }
}

/// Plays 4,000 feeds with up to three jumps, two pauses and a stall, and asserts the bounds on their
/// loss of lip sync. Returns the total loss.
fn measure_bounded_sync_loss() -> i64 {
    let (mut random, mut total_ms) = (TestRunner::deterministic(), 0);
    for jump_count in (0..4).cycle().take(4000) {
        let [video_ms, audio_ms, stall_ms] = [(); 3].map(|()| {
            let start_ms = draw_value(&mut random, 6000..9000);
            start_ms..start_ms + draw_value(&mut random, 0..3000)
        });
        let jumps = (0..jump_count)
            .map(|_| (draw_value(&mut random, 7000..10_000), draw_value(&mut random, -4000..4000)));
        let jumps_ms = jumps.collect();
        let feed = Feed {
            pauses_ms: [video_ms, audio_ms],
            jumps_ms,
            stall_ms,
            ..generate_feed(&mut random)
        };
        let loss_ms = feed.measure_sync_loss();
        assert!(loss_ms <= 7000, "{loss_ms} ms in {feed:?}");
        total_ms += loss_ms;
    }
    assert!(total_ms / 4000 <= 100, "{total_ms} ms in 4000 feeds");
    total_ms
}

#[test]
fn lip_sync_returns_after_any_mix_of_jumps_pauses_and_stalls() {
    measure_bounded_sync_loss();
}

/// Known issue: after several such events within seconds, the offsets can differ until they are made equal.
#[test]
#[should_panic(expected = "lip sync is lost temporarily")]
fn any_mix_of_jumps_pauses_and_stalls_keeps_lip_sync_throughout() {
    assert_eq!(measure_bounded_sync_loss(), 0, "lip sync is lost temporarily");
}
