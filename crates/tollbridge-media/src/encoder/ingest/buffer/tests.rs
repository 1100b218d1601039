use super::super::monitor::FeedMonitor;
use super::super::read_monitored_chunk;
use super::*;
use crate::FeedFault;
use crate::encoder::config::DEFAULT_JITTER_BUFFER_MS;

const FRAME_MS: i64 = 40;
const JITTER_MS: i64 = DEFAULT_JITTER_BUFFER_MS as i64;
/// The delay of a feed without lateness.
const LEVEL_MS: i64 = CHUNK_MS + JITTER_MS;
/// The longest wait of a read once the position has followed a change of the feed's delay.
const MAX_SETTLED_WAIT_MS: i64 = 160;

/// One output picture, as the indexes of the input frames that its pixels and its sound hold.
#[derive(Debug, Clone, Copy)]
struct OutputFrame {
    read_ms: i64,
    /// How long after `read_ms` the read took place.
    wait_ms: i64,
    picture_index: i64,
    /// `None` for silence.
    audio_index: Option<i64>,
    is_in_sync: bool,
    fault: Option<FeedFault>,
}

/// Plays `duration_ms` of a live feed. `get_arrival` gives the arrival time of a track's frame from
/// its media time, or `None` to omit it. Returns the output, and the number of underruns in it.
fn play_feed(
    duration_ms: i64,
    get_arrival: impl Fn(TrackKind, i64) -> Option<i64>,
) -> (Vec<OutputFrame>, usize) {
    play_feed_with_buffer(JITTER_MS, duration_ms, get_arrival)
}

fn play_feed_with_buffer(
    min_jitter_ms: i64,
    duration_ms: i64,
    get_arrival: impl Fn(TrackKind, i64) -> Option<i64>,
) -> (Vec<OutputFrame>, usize) {
    let frames = (0..duration_ms / FRAME_MS * 2)
        .flat_map(|index| [TrackKind::Video, TrackKind::Audio].map(|kind| (kind, index)));
    let mut arrivals: Vec<_> = frames
        .filter_map(|(kind, index)| Some((get_arrival(kind, index * FRAME_MS)?, kind, index)))
        .collect();
    arrivals.sort_by_key(|&(arrival_ms, ..)| arrival_ms);
    let mut arrivals = arrivals.into_iter().peekable();
    let mut buffer = FeedBuffer::new(true, min_jitter_ms);
    buffer.start_session(0);
    let mut monitor = FeedMonitor::default();
    let (mut output, mut underrun_count, mut now_ms) = (Vec::new(), 0, 0);
    for read_ms in (0..duration_ms).step_by(CHUNK_MS as usize) {
        now_ms = now_ms.max(read_ms);
        // The worker waits for pending media.
        while let Some((arrival_ms, kind, index)) = arrivals
            .next_if(|next| next.0 <= now_ms.max(buffer.get_media_deadline(read_ms).unwrap_or(0)))
        {
            now_ms = now_ms.max(arrival_ms);
            buffer.record_input(kind, index * FRAME_MS, arrival_ms);
            push_frame(&mut buffer, kind, index, arrival_ms);
        }
        now_ms = now_ms.max(buffer.get_media_deadline(read_ms).unwrap_or(0));
        let FeedRead::Chunk(raw) = read_monitored_chunk(&mut buffer, &mut monitor, read_ms) else {
            underrun_count += usize::from(!output.is_empty());
            continue;
        };
        let fault = monitor.get_status().fault;
        for (picture, samples) in raw.pictures.iter().zip(raw.samples.chunks(1920)) {
            let picture_index = i64::from_le_bytes(*picture.get_data().first_chunk().unwrap());
            let audio_index = (samples[960][0] != 0).then(|| i64::from(samples[960][0]) - 1);
            let is_in_sync = samples.as_flattened().contains(&encode_index(picture_index));
            output.push(OutputFrame {
                read_ms,
                wait_ms: now_ms - read_ms,
                picture_index,
                audio_index,
                is_in_sync,
                fault,
            });
        }
    }
    (output, underrun_count)
}

fn encode_index(index: i64) -> i16 {
    (index % 30_000 + 1) as i16
}

fn push_frame(buffer: &mut FeedBuffer, kind: TrackKind, index: i64, now_ms: i64) {
    if kind == TrackKind::Audio {
        return buffer.push_audio(index * FRAME_MS, vec![[encode_index(index); 2]; 1920], now_ms);
    }
    let mut data = index.to_le_bytes().to_vec();
    data.resize(Picture::get_byte_count(18), 0);
    buffer.push_picture(index * FRAME_MS, Picture::new(18, data).unwrap(), now_ms);
}

fn list_picture_steps(output: &[OutputFrame]) -> Vec<i64> {
    let mut steps: Vec<_> =
        output.windows(2).map(|pair| pair[1].picture_index - pair[0].picture_index).collect();
    steps.sort_unstable();
    steps.dedup();
    steps
}

/// Asserts that the last 2 s of `output` are in sync and about `delay_ms` behind their media time,
/// and that no read of them has waited for more than `MAX_SETTLED_WAIT_MS`.
fn assert_final_state(output: &[OutputFrame], delay_ms: i64) {
    let last_frames = &output[output.len() - 50..];
    assert!(last_frames.iter().all(|frame| frame.is_in_sync), "{last_frames:?}");
    assert!(
        last_frames.iter().all(|frame| frame.wait_ms <= MAX_SETTLED_WAIT_MS),
        "{last_frames:?}"
    );
    let actual_ms = last_frames[0].read_ms - last_frames[0].picture_index * FRAME_MS;
    assert!((actual_ms - delay_ms).abs() <= 200, "the delay is {actual_ms} ms, not {delay_ms}");
}

/// Asserts that the 2 s of `output` before `end_ms` are in sync, and that their delay is between
/// the smallest and the largest level, plus `shift_ms`.
fn assert_bounded_delay(output: &[OutputFrame], end_ms: i64, shift_ms: i64) {
    let frames = &output[..output.partition_point(|frame| frame.read_ms < end_ms)];
    let first = frames[frames.len() - 50];
    let level_ms = first.read_ms - first.picture_index * FRAME_MS - shift_ms;
    assert_final_state(frames, level_ms.clamp(LEVEL_MS, CHUNK_MS + MAX_LATENESS_MS) + shift_ms);
}

#[test]
fn clock_drift_causes_no_underrun_or_skip_in_an_hour() {
    for (error_ppm, expected_steps) in [(-1000, vec![1, 2]), (0, vec![1]), (1000, vec![0, 1])] {
        let (output, underrun_count) =
            play_feed(3_600_000, |_, time_ms| Some(time_ms + time_ms * error_ppm / 1_000_000));
        assert_eq!((underrun_count, list_picture_steps(&output)), (0, expected_steps));
        assert!(output.iter().all(|frame| frame.is_in_sync), "{error_ppm} ppm");
    }
}

#[test]
fn small_buffer_grows_to_the_lateness_of_the_feed_and_then_repeats_nothing() {
    // The sound comes in batches, and the network stalls every 5 s. Reads wait for the shorter stall.
    for (batch_ms, stall_ms, expected_delay_ms) in
        [(1, 0, 220), (320, 0, 520), (1, 400, 220), (1, 720, 800)]
    {
        let (output, underrun_count) = play_feed_with_buffer(20, 90_000, |kind, time_ms| {
            let batch_ms = if kind == TrackKind::Audio { batch_ms } else { 1 };
            let stall_end_ms = if time_ms < 5000 { 0 } else { time_ms / 5000 * 5000 + stall_ms };
            Some(((time_ms / batch_ms + 1) * batch_ms).max(stall_end_ms))
        });
        let settled = &output[250..];
        let repeats =
            settled.windows(2).filter(|pair| pair[0].picture_index + 1 != pair[1].picture_index);
        assert_eq!((underrun_count, repeats.count()), (0, 0), "{batch_ms}, {stall_ms}");
        assert!(settled.iter().all(|frame| frame.is_in_sync), "{batch_ms}, {stall_ms}");
        let delay_ms = settled[0].read_ms - settled[0].picture_index * FRAME_MS;
        assert!(
            (delay_ms - expected_delay_ms).abs() <= 60,
            "{batch_ms}, {stall_ms}: {delay_ms} ms"
        );
    }
}

#[test]
fn small_buffer_shrinks_again_after_a_single_stall() {
    let (output, _) = play_feed_with_buffer(20, 200_000, |_, time_ms| {
        Some(if time_ms < 3000 { time_ms } else { time_ms.max(3700) })
    });
    assert_final_state(&output[..500], 800);
    assert_final_state(&output, 220);
}

#[test]
fn picture_never_waits_for_absent_sound() {
    for gap_ms in [0..9000, 3000..3400, 3000..15_000] {
        let (output, underrun_count) = play_feed(20_000, |kind, time_ms| match kind {
            TrackKind::Video => Some(time_ms),
            // Audio arrives in batches, as in MPEG-TS.
            TrackKind::Audio => (!gap_ms.contains(&time_ms)).then_some((time_ms / 320 + 1) * 320),
        });
        assert_eq!((underrun_count, list_picture_steps(&output)), (0, vec![1]));
        for frame in &output {
            let is_in_gap = gap_ms.contains(&(frame.picture_index * FRAME_MS));
            assert_eq!(frame.is_in_sync, !is_in_gap, "{frame:?}");
        }
    }
}

#[test]
fn sound_continues_while_the_picture_pauses() {
    let (output, underrun_count) = play_feed(20_000, |kind, time_ms| {
        (kind == TrackKind::Audio || !(3000..15_000).contains(&time_ms)).then_some(time_ms)
    });
    assert_eq!(underrun_count, 0);
    assert!((0..).zip(&output).all(|(index, frame)| frame.audio_index == Some(index)));
    assert_final_state(&output, LEVEL_MS);
}

#[test]
fn picture_is_frozen_from_two_seconds_into_its_pause_until_the_next_one() {
    let mut buffer = FeedBuffer::new(true, JITTER_MS);
    buffer.start_session(0);
    let mut frozen_times_ms = Vec::new();
    for now_ms in (0..10_000).step_by(FRAME_MS as usize) {
        let has_video = !(3000..7000).contains(&now_ms);
        for kind in has_video.then_some(TrackKind::Video).into_iter().chain([TrackKind::Audio]) {
            buffer.record_input(kind, now_ms, now_ms);
            push_frame(&mut buffer, kind, now_ms / FRAME_MS, now_ms);
        }
        if now_ms % CHUNK_MS == 0 {
            buffer.read_chunk(now_ms);
            frozen_times_ms.extend(buffer.is_picture_frozen().then_some(now_ms));
        }
    }
    // A read ends at the arrivals.
    assert_eq!(frozen_times_ms, Vec::from_iter((5000..7000).step_by(CHUNK_MS as usize)));
}

#[test]
fn falling_frame_rate_causes_no_underrun_and_adds_no_delay() {
    for interval_ms in [80, 200, 1000] {
        let (output, underrun_count) = play_feed(20_000, |kind, time_ms| {
            let is_sent = time_ms < 4000 || time_ms % interval_ms == 0;
            (kind == TrackKind::Video && is_sent).then_some(time_ms)
        });
        assert_eq!(underrun_count, 0);
        for (index, frame) in (0..).zip(&output).skip(100) {
            assert_eq!(frame.picture_index, index - index % (interval_ms / FRAME_MS));
        }
    }
}

#[test]
fn small_buffer_omits_and_repeats_no_sound_when_a_falling_frame_rate_delays_the_pictures() {
    let get_interval = |time_ms| match time_ms {
        2000..4000 => 200,
        4000..6400 => 480,
        _ => FRAME_MS,
    };
    let is_sent = |time_ms| (time_ms - 4000) % get_interval(time_ms) == 0;
    for phase_ms in (0..CHUNK_MS).step_by(10) {
        // A picture of MPEG-TS is complete when the next one starts.
        let (output, underrun_count) = play_feed(12_000, |kind, time_ms| match kind {
            TrackKind::Video => {
                is_sent(time_ms).then_some(phase_ms + time_ms + get_interval(time_ms))
            }
            TrackKind::Audio => Some(phase_ms + (time_ms / 120 + 1) * 120),
        });
        assert_eq!(underrun_count, 0, "{phase_ms} ms");
        let audio_indexes: Vec<_> = output.iter().filter_map(|frame| frame.audio_index).collect();
        // The drift correction moves a frame across the sampled instant now and then.
        assert!(
            audio_indexes.windows(2).all(|pair| (0..=2).contains(&(pair[1] - pair[0]))),
            "{phase_ms} ms: {audio_indexes:?}"
        );
        let silence_ms = (output.len() - audio_indexes.len()) as i64 * FRAME_MS;
        assert!(silence_ms <= MAX_LATENESS_MS, "{phase_ms} ms: {silence_ms} ms of silence");
        for index in (50..160).filter(|index| is_sent(index * FRAME_MS)) {
            assert!(
                output.iter().any(|frame| frame.picture_index == index),
                "{phase_ms} ms: picture {index}"
            );
        }
        assert_bounded_delay(&output, 12_000, 0);
    }
}

#[test]
fn track_that_is_sent_late_regains_sync_without_an_underrun() {
    for late_kind in [TrackKind::Audio, TrackKind::Video] {
        let (output, underrun_count) = play_feed(12_000, |kind, time_ms| {
            Some(if kind == late_kind && time_ms > 3000 { time_ms + 1500 } else { time_ms })
        });
        assert_eq!(underrun_count, 0);
        assert_final_state(&output, LEVEL_MS + 1500);
    }
}

#[test]
fn delay_returns_after_a_network_stall() {
    for (stall_ms, has_underrun) in [(500, false), (1100, false), (4000, true)] {
        let (output, underrun_count) = play_feed(200_000, |_, time_ms| {
            Some(if time_ms < 3000 { time_ms } else { time_ms.max(3000 + stall_ms) })
        });
        assert_eq!(underrun_count > 0, has_underrun, "{stall_ms} ms");
        assert_bounded_delay(&output, 15_000, 0);
        assert_final_state(&output, LEVEL_MS);
    }
}

#[test]
fn sender_that_pauses_or_runs_ahead_is_followed() {
    for shift_ms in [-5000, -1000, 1000, 5000] {
        let (output, _) = play_feed(200_000, |_, time_ms| {
            Some(if time_ms < 3000 { time_ms } else { (time_ms + shift_ms).max(3000) })
        });
        assert_bounded_delay(&output, 20_000, shift_ms);
        assert_final_state(&output, LEVEL_MS + shift_ms);
    }
}

#[test]
fn packets_that_decode_to_nothing_are_an_underrun() {
    let mut buffer = FeedBuffer::new(true, JITTER_MS);
    buffer.start_session(0);
    push_frame(&mut buffer, TrackKind::Video, 0, 0);
    let chunk_times: Vec<_> = (0..50)
        .map(|index| index * CHUNK_MS)
        .filter(|&now_ms| {
            buffer.record_input(TrackKind::Video, now_ms, now_ms);
            matches!(buffer.read_chunk(now_ms), FeedRead::Chunk(_))
        })
        .collect();
    assert_eq!((chunk_times.first(), chunk_times.last()), (Some(&600), Some(&3600)));
}

#[test]
fn end_follows_the_buffered_media_but_not_a_stall() {
    for (end_ms, expected_count) in [(1000, 5), (4000, 0)] {
        let mut buffer = FeedBuffer::new(true, JITTER_MS);
        buffer.start_session(0);
        for index in 0..24 {
            buffer.record_input(TrackKind::Video, index * FRAME_MS, index * FRAME_MS);
            push_frame(&mut buffer, TrackKind::Video, index, index * FRAME_MS);
        }
        for now_ms in (1000..end_ms).step_by(CHUNK_MS as usize) {
            buffer.read_chunk(now_ms);
        }
        // The decoder holds the last picture until its input is closed.
        push_frame(&mut buffer, TrackKind::Video, 24, end_ms);
        buffer.end_feed();
        let reads = std::iter::repeat_with(|| buffer.read_chunk(end_ms));
        assert_eq!(reads.take_while(|read| !matches!(read, FeedRead::End)).count(), expected_count);
    }
}

#[test]
fn backlog_after_a_stall_is_played_or_follows_an_underrun() {
    for stall_ms in (300..4000).step_by(100) {
        for speed_percent in [110, 130, 200, 100_000] {
            let (output, _) = play_feed(45_000, |_, time_ms| {
                let backlog_ms = 4000 + stall_ms + (time_ms - 4000) * 100 / speed_percent;
                Some(if time_ms < 4000 { time_ms } else { time_ms.max(backlog_ms) })
            });
            // The correction of drift drops single pictures.
            let cut = output.windows(2).find(|pair| {
                pair[1].picture_index - pair[0].picture_index > 2
                    && pair[1].read_ms - pair[0].read_ms <= CHUNK_MS
            });
            assert!(cut.is_none(), "{stall_ms} ms, {speed_percent} %: {cut:?}");
            let faulty = output.iter().find(|frame| frame.fault.is_some());
            assert!(faulty.is_none(), "{stall_ms} ms, {speed_percent} %: {faulty:?}");
        }
    }
}

#[test]
fn backlog_that_overflows_at_the_end_follows_an_underrun() {
    let mut buffer = FeedBuffer::new(true, JITTER_MS);
    buffer.start_session(0);
    for index in 0..250 {
        let now_ms = (index * FRAME_MS).min(1000);
        buffer.record_input(TrackKind::Video, index * FRAME_MS, now_ms);
        push_frame(&mut buffer, TrackKind::Video, index, now_ms);
        if index == 25 {
            assert!(matches!(buffer.read_chunk(1000), FeedRead::Chunk(_)));
        }
    }
    buffer.end_feed();
    let reads = [1200, 1400].map(|now_ms| buffer.read_chunk(now_ms));
    assert!(matches!(reads, [FeedRead::Underrun, FeedRead::Chunk(_)]));
}

/// Asserts that `output` is damaged from 20 to 30 s, and intact in the first 6 s and from 45 s on.
#[track_caller]
fn assert_temporary_damage(output: &[OutputFrame], case: &str) {
    for frame in output {
        match frame.read_ms {
            20_000..30_000 => {
                assert_eq!(frame.fault, Some(FeedFault::Damaged), "{case}: {frame:?}")
            }
            ..6000 | 45_000.. => assert_eq!(frame.fault, None, "{case}: {frame:?}"),
            _ => {}
        }
    }
    assert!(output.iter().any(|frame| frame.fault.is_some()), "{case}");
}

#[test]
fn feed_is_damaged_while_it_arrives_slower_than_real_time() {
    for speed_percent in [30, 60, 75, 85] {
        for has_audio in [true, false] {
            let (output, _) = play_feed(50_000, |kind, time_ms| {
                let slow_ms = (time_ms - 6000).clamp(0, 240 * speed_percent);
                (has_audio || kind == TrackKind::Video)
                    .then_some(time_ms - slow_ms + slow_ms * 100 / speed_percent)
            });
            assert_temporary_damage(&output, &format!("{speed_percent} %, {has_audio}"));
        }
    }
}

#[test]
fn feed_is_damaged_while_a_track_has_recurring_gaps() {
    for (gap_kind, period_ms, gap_ms) in [
        (TrackKind::Audio, 200, 80),
        (TrackKind::Audio, 3000, 2000),
        (TrackKind::Video, 2000, 1500),
    ] {
        let (output, _) = play_feed(50_000, |kind, time_ms| {
            let is_in_gap = (6000..30_000).contains(&time_ms) && time_ms % period_ms < gap_ms;
            (kind != gap_kind || !is_in_gap).then_some(time_ms)
        });
        assert_temporary_damage(&output, &format!("{gap_kind}, {gap_ms} ms"));
    }
}

#[test]
fn low_frame_rate_or_late_track_is_no_fault() {
    for (interval_ms, audio_delay_ms) in
        [(1000, None), (1000, Some(0)), (200, Some(0)), (40, Some(1500))]
    {
        let (output, _) = play_feed(20_000, |kind, time_ms| match kind {
            TrackKind::Video => (time_ms < 4000 || time_ms % interval_ms == 0).then_some(time_ms),
            TrackKind::Audio => Some(time_ms + audio_delay_ms?),
        });
        assert!(
            output.iter().all(|frame| frame.fault.is_none()),
            "{interval_ms}, {audio_delay_ms:?}"
        );
    }
}

#[test]
fn fault_outlasts_a_disconnect() {
    for stopped_kind in [TrackKind::Video, TrackKind::Audio] {
        let (mut buffer, mut monitor) = (FeedBuffer::new(true, JITTER_MS), FeedMonitor::default());
        buffer.start_session(0);
        monitor.expect_sound(0);
        for now_ms in (0..10_000).step_by(FRAME_MS as usize) {
            for kind in [TrackKind::Video, TrackKind::Audio] {
                if now_ms < if kind == stopped_kind { 1000 } else { 6000 } {
                    buffer.record_input(kind, now_ms, now_ms);
                    push_frame(&mut buffer, kind, now_ms / FRAME_MS, now_ms);
                }
            }
            if now_ms == 6000 {
                buffer.end_session();
            }
            if now_ms % CHUNK_MS == 0 {
                read_monitored_chunk(&mut buffer, &mut monitor, now_ms);
                let is_faulty = buffer.is_picture_frozen() || monitor.get_status().fault.is_some();
                assert!(is_faulty || now_ms < 5000, "{stopped_kind} at {now_ms} ms");
            }
        }
    }
}

#[test]
fn late_picture_within_a_batch_of_sound_is_no_backlog() {
    let mut buffer = FeedBuffer::new(true, JITTER_MS);
    (buffer.is_filling, buffer.position_ms) = (false, 300);
    buffer.record_input(TrackKind::Audio, 0, 0);
    buffer.push_audio(0, vec![[1; 2]; 48 * 350], 0);
    buffer.record_input(TrackKind::Video, 40, 0);
    assert!(buffer.backlog_start.is_none());
}

#[test]
fn first_short_stall_repeats_no_picture() {
    let (output, _) = play_feed(8000, |_, time_ms| {
        Some(if time_ms < 3000 { time_ms } else { time_ms.max(3400) })
    });
    assert_eq!(list_picture_steps(&output), [1], "the first stall repeats a picture");
}

/// Returns the duration of the silence in `output`.
fn measure_silence(output: &[OutputFrame]) -> i64 {
    output.iter().filter(|frame| frame.audio_index.is_none()).count() as i64 * FRAME_MS
}

/// Known issue: a read waits for `MEDIA_TIMEOUT_MS` at most.
#[test]
#[should_panic(expected = "the first long stall repeats a picture")]
fn first_long_stall_repeats_no_picture() {
    let stall_ms = 800;
    let (output, underrun_count) = play_feed(12_000, |_, time_ms| {
        Some(if time_ms < 4000 { time_ms } else { time_ms.max(4000 + stall_ms) })
    });
    let is_repeat = |pair: &&[OutputFrame]| pair[0].picture_index == pair[1].picture_index;
    let repeated_ms = output.windows(2).filter(is_repeat).count() as i64 * FRAME_MS;
    let silence_ms = measure_silence(&output);
    assert_eq!((underrun_count, list_picture_steps(&output).pop()), (0, Some(1)));
    assert!(repeated_ms.max(silence_ms) <= stall_ms, "{repeated_ms} ms and {silence_ms} ms");
    assert_bounded_delay(&output, 12_000, 0);
    assert_eq!(repeated_ms, 0, "the first long stall repeats a picture");
}

/// Known issue: a picture of MPEG-TS is complete only when the next one starts.
#[test]
#[should_panic(expected = "the fall of the frame rate pauses the sound")]
fn fall_to_two_pictures_per_second_inserts_no_silence() {
    let interval_ms = 480;
    let (output, underrun_count) = play_feed(30_000, |kind, time_ms| match kind {
        TrackKind::Video if time_ms < 4000 => Some(time_ms + FRAME_MS),
        TrackKind::Video => ((time_ms - 4000) % interval_ms == 0).then_some(time_ms + interval_ms),
        TrackKind::Audio => Some((time_ms / 120 + 1) * 120),
    });
    let silence_ms = measure_silence(&output);
    assert!(underrun_count == 0 && silence_ms <= interval_ms, "{underrun_count}, {silence_ms} ms");
    assert_eq!(silence_ms, 0, "the fall of the frame rate pauses the sound");
}

#[test]
fn lasting_rise_of_the_delay_inserts_no_silence_and_reads_stop_waiting() {
    for rise_ms in (100..=500).step_by(100) {
        let (output, underrun_count) = play_feed(120_000, |_, time_ms| {
            Some(if time_ms < 4000 { time_ms } else { time_ms + rise_ms })
        });
        assert_eq!((underrun_count, measure_silence(&output)), (0, 0), "{rise_ms} ms");
        // The correction of drift moves the position by 1 ms per chunk.
        let mut settled = output.iter().filter(|frame| frame.read_ms > 6000 + rise_ms * CHUNK_MS);
        assert!(settled.all(|frame| frame.wait_ms <= DRIFT_TOLERANCE_MS), "{rise_ms} ms");
    }
}

#[test]
fn stall_of_up_to_half_a_second_changes_neither_picture_nor_sound_nor_delay() {
    // The batches of sound, and how late each track is sent.
    for (batch_ms, delays_ms) in [(1, [0, 0]), (320, [0, 0]), (1, [0, 700]), (1, [700, 0])] {
        for (stall_ms, start_ms) in
            (0..50).map(|index| (100 + index % 5 * 100, 8000 + index / 5 * 20))
        {
            let play_stall = |stall_ms: i64| {
                let (output, underrun_count) = play_feed(14_000, |kind, time_ms| {
                    let batch_ms = if kind == TrackKind::Audio { batch_ms } else { 1 };
                    let send_ms = (time_ms / batch_ms + 1) * batch_ms + delays_ms[kind as usize];
                    Some(if send_ms < start_ms {
                        send_ms
                    } else {
                        send_ms.max(start_ms + stall_ms)
                    })
                });
                assert!(
                    underrun_count == 0 && output.last().unwrap().wait_ms <= DRIFT_TOLERANCE_MS
                );
                Vec::from_iter(output.iter().map(|frame| (frame.picture_index, frame.audio_index)))
            };
            assert!(
                play_stall(stall_ms) == play_stall(0),
                "{stall_ms} ms at {start_ms} ms, {batch_ms}, {delays_ms:?}"
            );
        }
    }
}

#[test]
fn frequent_stalls_grow_the_buffer_until_no_read_waits() {
    let (output, _) = play_feed(120_000, |_, time_ms| {
        Some(if time_ms < 4000 { time_ms } else { time_ms.max(time_ms / 2000 * 2000 + 400) })
    });
    let is_frozen = |frames: &[OutputFrame]| frames[0].picture_index == frames[2].picture_index;
    assert!(!output.windows(3).any(is_frozen) && output.iter().all(|frame| frame.is_in_sync));
    assert!(output[2500..].iter().all(|frame| frame.wait_ms <= DRIFT_TOLERANCE_MS));
}

#[test]
fn reads_wait_less_for_sparse_pictures_and_for_a_feed_that_has_failed() {
    let (output, _) = play_feed(12_000, |kind, time_ms| {
        (kind == TrackKind::Audio || time_ms < 2000 || time_ms % 1000 == 0).then_some(time_ms)
    });
    assert!(output[100..].iter().all(|frame| frame.wait_ms <= SPARSE_PICTURE_TIMEOUT_MS));
    let (output, _) = play_feed(8000, |_, time_ms| (time_ms <= 4000).then_some(time_ms));
    let last = output.last().unwrap();
    assert!(last.read_ms + last.wait_ms <= 4000 + STALL_TIMEOUT_MS + CHUNK_MS, "{last:?}");
}

#[test]
fn stalled_reader_holds_only_pictures_that_it_could_play_and_resumes_after_an_underrun() {
    let mut buffer = FeedBuffer::new(true, JITTER_MS);
    buffer.start_session(0);
    for now_ms in (0..6000).step_by(FRAME_MS as usize) {
        for kind in [TrackKind::Video, TrackKind::Audio] {
            buffer.record_input(kind, now_ms, now_ms);
            push_frame(&mut buffer, kind, now_ms / FRAME_MS, now_ms);
        }
        if now_ms <= 1000 && now_ms % CHUNK_MS == 0 {
            buffer.read_chunk(now_ms);
        }
        let held_ms = now_ms - buffer.media.get_first_picture_time().unwrap();
        assert!(held_ms <= 1700, "{held_ms} ms of decoded pictures wait");
    }
    let reads = [5400, 5600].map(|now_ms| buffer.read_chunk(now_ms));
    assert!(matches!(reads, [FeedRead::Underrun, FeedRead::Chunk(_)]));
    assert_eq!(buffer.position_ms, 5600 - JITTER_MS);
}

#[test]
fn pause_of_late_sound_neither_omits_nor_repeats_a_picture() {
    let (output, underrun_count) = play_feed(25_000, |kind, time_ms| match kind {
        TrackKind::Video => Some(time_ms),
        TrackKind::Audio => (!(8000..14_000).contains(&time_ms)).then_some(time_ms + 1500),
    });
    assert_eq!((underrun_count, list_picture_steps(&output[125..])), (0, vec![1]));
}

#[test]
fn recurring_stall_omits_pictures_only_the_first_time() {
    let (output, underrun_count) = play_feed(30_000, |_, time_ms| {
        Some(if time_ms < 3000 {
            time_ms
        } else {
            time_ms.max(time_ms / 3000 * 3000 + if time_ms < 6000 { 1180 } else { 1000 })
        })
    });
    // The correction of drift drops single pictures.
    let steps = list_picture_steps(&output[125..]);
    assert!(
        underrun_count <= 1 && steps.last() <= Some(&2),
        "{underrun_count} underruns, {steps:?}"
    );
}

#[test]
fn backlog_of_a_late_track_is_played_or_follows_an_underrun() {
    let (output, underrun_count) = play_feed(15_000, |kind, time_ms| {
        let send_ms = time_ms + if kind == TrackKind::Video { 1500 } else { 0 };
        Some(if send_ms < 8000 { send_ms } else { send_ms.max(9100) })
    });
    let steps = list_picture_steps(&output);
    assert!(underrun_count > 0 || steps.last() <= Some(&2), "{steps:?}");
}

#[test]
fn underrun_lasts_until_the_backlog_is_decoded() {
    let mut buffer = FeedBuffer::new(true, JITTER_MS);
    buffer.start_session(0);
    (0..75).for_each(|index| buffer.record_input(TrackKind::Video, index * FRAME_MS, 3000));
    push_frame(&mut buffer, TrackKind::Video, 10, 3000);
    let is_underrun = matches!(buffer.read_chunk(3000), FeedRead::Underrun);
    assert!(is_underrun, "a picture from within the backlog is repeated");
}

#[test]
fn underrun_waits_only_for_a_decoder_that_reduces_its_delay() {
    // The feed has five frames per chunk. The demultiplexer is at most 64 frames ahead of the decoder.
    for (frames_per_chunk, is_catching_up) in [(30, true), (8, true), (5, false), (0, false)] {
        let mut buffer = FeedBuffer::new(true, JITTER_MS);
        buffer.start_session(0);
        let mut input_indexes = 0..;
        let underrun_count = (0..100).find(|read_index| {
            let now_ms = 4000 + read_index * CHUNK_MS;
            let picture_index = (read_index * frames_per_chunk).min(now_ms / FRAME_MS);
            let input_count = (picture_index + 64).min(now_ms / FRAME_MS) + 1 - input_indexes.start;
            for index in input_indexes.by_ref().take(input_count as usize) {
                let time_ms = index * FRAME_MS;
                buffer.record_input(TrackKind::Video, time_ms, time_ms.max(4000));
            }
            push_frame(&mut buffer, TrackKind::Video, picture_index, now_ms);
            matches!(buffer.read_chunk(now_ms), FeedRead::Chunk(_))
        });
        let is_current = buffer.media.get_last_picture_time() >= buffer.position_ms - CHUNK_MS;
        assert_eq!(is_current, is_catching_up, "{frames_per_chunk} frames per chunk");
        assert!(is_catching_up || underrun_count == Some(1), "{underrun_count:?} underruns");
    }
}
