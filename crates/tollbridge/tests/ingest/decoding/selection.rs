//! The program and the tracks that play while the tables of a transport stream change.

use std::ops::Range;

use super::*;

const PACKET_BYTES: usize = 188;
const DURATION_S: usize = 12;
const H264: u8 = 0x1b;
const MP2: u8 = 0x03;
const PRIVATE_DATA: u8 = 0x06;
const MPEG_H: u8 = 0x2d;
/// The low bytes of the PIDs of two video streams, of 360 and 540 rows, and of three audio streams,
/// whose levels are one, two and three quarters of the full scale.
const SMALL: (u8, u8) = (0, H264);
const LARGE: (u8, u8) = (1, H264);
const AUDIO: [(u8, u8); 3] = [(2, MP2), (3, MP2), (4, MP2)];

/// The number of each program, with the PID and the type of each of its streams.
type Tables<'a> = &'a [(u8, &'a [(u8, u8)])];

fn encode_streams() -> Vec<u8> {
    encode_file(&format!(
        "-f lavfi -i color=s=320x180:r=10[out0];color=s=960x540:r=10[out1];aevalsrc=0.25[out2];\
         aevalsrc=0.5[out3];aevalsrc=0.75[out4] -map 0 -t {DURATION_S} {FEED_OPTIONS} -g 5 -c:a mp2 \
         -b:a 64k -f mpegts -muxrate 1M -muxdelay 0.1 -pes_payload_size 0"
    ))
}

fn build_table_packet(pid: u8, table_id: u8, id: u8, body: &[u8]) -> Vec<u8> {
    let section = [&[table_id, 0xb0, body.len() as u8 + 9, 0, id, 0xc1, 0, 0], body].concat();
    let crc = section.iter().fold(u32::MAX, |crc, &byte| {
        (0..8)
            .fold(crc ^ (u32::from(byte) << 24), |crc, _| (crc << 1) ^ ((crc >> 31) * 0x04c1_1db7))
    });
    let mut packet = [&[0x47, 0x40, pid, 0x10, 0], &section[..], &crc.to_be_bytes()].concat();
    packet.resize(PACKET_BYTES, 0xff);
    packet
}

fn build_tables(tables: Tables) -> Vec<u8> {
    let entries: Vec<_> =
        tables.iter().flat_map(|&(number, _)| [0, number, 0xe0, 0x20 + number]).collect();
    let maps = tables.iter().flat_map(|&(number, streams)| {
        let entries =
            streams.iter().flat_map(|&(pid, stream_type)| [stream_type, 0xe1, pid, 0xf0, 0]);
        let body: Vec<_> = [0xff, 0xff, 0xf0, 0].into_iter().chain(entries).collect();
        build_table_packet(0x20 + number, 2, number, &body)
    });
    build_table_packet(0, 0, 1, &entries).into_iter().chain(maps).collect()
}

/// Decodes `streams` under the `versions` of the tables, each from its second on. The streams in
/// `pauses` have no packets in those seconds.
fn decode_multiplex(
    job: &Job,
    streams: &[u8],
    versions: &[(i64, Tables)],
    pauses: &[((u8, u8), Range<i64>)],
) -> Decoded {
    let requests = streams.chunks(20 * PACKET_BYTES).enumerate().map(|(index, packets)| {
        let arrival_ms = (index * 20 * PACKET_BYTES * DURATION_S * 1000 / streams.len()) as i64;
        let second = arrival_ms / 1000;
        let mut data =
            build_tables(versions.iter().rfind(|version| version.0 <= second).unwrap().1);
        let is_paused = |pid| {
            pauses.iter().any(|(stream, seconds)| stream.0 == pid && seconds.contains(&second))
        };
        let packets = packets.chunks(PACKET_BYTES);
        data.extend(
            packets.filter(|packet| packet[1] & 0x1f == 1 && !is_paused(packet[2])).flatten(),
        );
        Request::Bytes { arrival_ms, data }
    });
    run_process(job, requests.collect())
}

/// Returns the peak level of `samples` in quarters of the full scale.
fn measure_quarters(samples: &[[i16; 2]]) -> Option<i16> {
    Some(samples.iter().max()?[0].saturating_add(1024) / 8192)
}

/// Asserts the successive picture heights and sound levels, and that the last of each reaches the end.
#[track_caller]
fn assert_played(decoded: &Decoded, expected_heights: &[u32], expected_quarters: &[i16]) {
    let pictures = decoded.list_pictures();
    let mut heights: Vec<_> = pictures.iter().map(|picture| picture.1).collect();
    let sounds = decoded.0.iter().filter_map(|report| match report {
        Report::Sound { time_ms, samples } => Some((*time_ms, measure_quarters(samples)?)),
        _ => None,
    });
    let (sound_times_ms, mut quarters): (Vec<_>, Vec<_>) =
        sounds.filter(|&(_, quarters)| quarters > 0).unzip();
    heights.dedup();
    quarters.dedup();
    assert_eq!((&heights[..], &quarters[..]), (expected_heights, expected_quarters));
    let end_times_ms = [pictures.last().unwrap().0, *sound_times_ms.last().unwrap()];
    assert!(end_times_ms.iter().all(|&end_ms| end_ms > 11_000), "{end_times_ms:?}");
}

#[test]
fn named_program_is_refused_once_another_has_its_pids() {
    let job = Job { program: Some(2), ..build_job(Input::TransportStream) };
    let streams = &[SMALL, AUDIO[0]];
    let decoded = decode_multiplex(
        &job,
        &encode_streams(),
        &[(0, &[(2, streams)]), (4, &[(7, streams)])],
        &[],
    );
    assert!((38..=42).contains(&decoded.list_pictures().len()));
    assert_eq!(decoded.get_refusal(), "it has no program 2, only [7]");
}

#[test]
fn program_that_leaves_the_tables_is_not_replaced_by_a_concurrent_one() {
    let (job, streams) = (build_job(Input::TransportStream), encode_streams());
    let both: Tables = &[(1, &[SMALL, AUDIO[0]]), (2, &[LARGE, AUDIO[1]])];
    for reduced in [&[(1, &[][..]), both[1]][..], &both[1..]] {
        let decoded = decode_multiplex(&job, &streams, &[(0, both), (3, reduced), (8, both)], &[]);
        assert_played(&decoded, &[360], &[1]);
    }
}

#[test]
fn track_that_pauses_or_leaves_the_tables_is_not_replaced_by_a_concurrent_one() {
    let (job, streams) = (build_job(Input::TransportStream), encode_streams());
    let all: Tables = &[(1, &[SMALL, LARGE, AUDIO[0], AUDIO[1], AUDIO[2]])];
    for stream in [SMALL, AUDIO[0]] {
        assert_played(
            &decode_multiplex(&job, &streams, &[(0, all)], &[(stream, 3..8)]),
            &[360],
            &[1],
        );
    }
    let versions = [(0, all), (3, &[(1, &[SMALL, AUDIO[1], AUDIO[2]])]), (8, all)];
    for (number, expected_quarters) in [(0, 1), (1, 1), (2, 2)] {
        let job = Job { audio_track: NonZero::new(number), ..job.clone() };
        assert_played(
            &decode_multiplex(&job, &streams, &versions, &[]),
            &[360],
            &[expected_quarters],
        );
    }
}

#[test]
fn new_pids_and_program_numbers_play_even_after_a_transition() {
    let (job, streams) = (build_job(Input::TransportStream), encode_streams());
    let [old, new] = [&[SMALL, AUDIO[0]][..], &[LARGE, AUDIO[1]]];
    let joined = [old, new].concat();
    let cases: [(Tables, Tables); 3] = [
        (&[(1, &[])], &[(1, new)]),
        (&[(1, &joined)], &[(1, new)]),
        (&[(1, old), (7, new)], &[(7, new)]),
    ];
    for (transition, last) in cases {
        let versions = [(0, &[(1, old)][..]), (6, transition), (7, last)];
        assert_played(&decode_multiplex(&job, &streams, &versions, &[]), &[360, 540], &[1, 2]);
    }
}

#[test]
fn next_process_continues_the_reported_selection() {
    let (mut job, streams) = (build_job(Input::TransportStream), encode_streams());
    let both: Tables = &[(1, &[SMALL, AUDIO[0]]), (2, &[LARGE, AUDIO[1], AUDIO[2]])];
    for report in decode_multiplex(&job, &streams, &[(0, both)], &[(SMALL, 0..5)]).0 {
        if let Report::Selection(selection) = report {
            job.selection = selection;
        }
    }
    assert_played(
        &decode_multiplex(&job, &streams, &[(0, both)], &[(AUDIO[1], 0..5)]),
        &[540],
        &[2],
    );
}

#[test]
fn audio_track_in_an_unknown_codec_has_its_number() {
    let job = Job { audio_track: NonZero::new(2), ..build_job(Input::TransportStream) };
    let tables: Tables = &[(1, &[SMALL, (9, MPEG_H), AUDIO[1], AUDIO[2]])];
    assert_played(&decode_multiplex(&job, &encode_streams(), &[(0, tables)], &[]), &[360], &[2]);
}

#[test]
fn new_connection_keeps_the_selection_only_with_the_same_programs() {
    let streams = encode_streams();
    let both: Tables = &[(10, &[SMALL, AUDIO[0]]), (1, &[LARGE, AUDIO[1]])];
    for (known_programs, height, quarters) in [(vec![1], 360, 1), (vec![10, 1], 540, 2)] {
        let selection = Selection { program: Some(1), known_programs, ..Selection::default() };
        let job = Job { selection, ..build_job(Input::TransportStream) };
        assert_played(&decode_multiplex(&job, &streams, &[(0, both)], &[]), &[height], &[quarters]);
    }
}

#[test]
fn removed_track_keeps_its_number_when_another_is_appended() {
    let job = Job { audio_track: NonZero::new(2), ..build_job(Input::TransportStream) };
    let versions: [(_, Tables); 3] = [
        (0, &[(1, &[SMALL, AUDIO[0], AUDIO[1], AUDIO[2]])]),
        (3, &[(1, &[SMALL, AUDIO[1], AUDIO[2]])]),
        (6, &[(1, &[SMALL, AUDIO[1], AUDIO[2], (9, MP2)])]),
    ];
    assert_played(&decode_multiplex(&job, &encode_streams(), &versions, &[]), &[360], &[2]);
}

#[test]
fn appended_track_does_not_succeed_one_that_had_a_concurrent_track() {
    let first: Tables = &[(1, &[SMALL, AUDIO[0], AUDIO[1]])];
    let versions = [
        (0, first),
        (2, &[(1, &[SMALL, AUDIO[1]])]),
        (4, &[(1, &[SMALL, AUDIO[1], AUDIO[2]])]),
        (9, first),
    ];
    let job = build_job(Input::TransportStream);
    assert_played(&decode_multiplex(&job, &encode_streams(), &versions, &[]), &[360], &[1]);
}

#[test]
fn playing_track_stays_selected_when_one_change_removes_and_adds_tracks() {
    let (streams, [first, second, third]) = (encode_streams(), AUDIO);
    let empty = (9, MP2);
    let cases: [(u8, &[_], &[_], _); 6] = [
        (2, &[first, second, third], &[second, third, empty], 2),
        (0, &[first, second], &[second, third], 1),
        (0, &[first, second], &[third, first], 1),
        (2, &[first, second, empty], &[third, first, second], 2),
        (3, &[first, second, third], &[empty, third], 3),
        (0, &[first, second], &[second, first], 1),
    ];
    for (number, before, after, expected_quarters) in cases {
        let job = Job { audio_track: NonZero::new(number), ..build_job(Input::TransportStream) };
        let [before, after] = [before, after].map(|tracks| [&[SMALL], tracks].concat());
        let versions: [(_, Tables); 3] =
            [(0, &[(1, &before)]), (3, &[(1, &after)]), (9, &[(1, &before)])];
        // The sound must not depend on the return of the first tables, unless its track has left.
        let has_left = !after.contains(&AUDIO[expected_quarters as usize - 1]);
        let versions = &versions[..if has_left { 3 } else { 2 }];
        let decoded = decode_multiplex(&job, &streams, versions, &[]);
        assert_played(&decoded, &[360], &[expected_quarters]);
    }
}

#[test]
fn tracks_follow_the_table_order_when_the_pids_of_both_kinds_change() {
    let versions: [(_, Tables); 2] =
        [(0, &[(1, &[SMALL, AUDIO[2], AUDIO[1]])]), (6, &[(1, &[LARGE, AUDIO[1], AUDIO[0]])])];
    let streams = encode_streams();
    for (number, expected_quarters) in [(0, [3, 2]), (2, [2, 1])] {
        let job = Job { audio_track: NonZero::new(number), ..build_job(Input::TransportStream) };
        let decoded = decode_multiplex(&job, &streams, &versions, &[]);
        assert_played(&decoded, &[360, 540], &expected_quarters);
    }
}

#[test]
fn both_tracks_move_to_new_pids_while_the_old_pids_are_still_declared() {
    let versions: [(_, Tables); 2] =
        [(0, &[(1, &[SMALL, AUDIO[0]])]), (6, &[(1, &[SMALL, AUDIO[0], LARGE, AUDIO[1]])])];
    let (job, streams) = (build_job(Input::TransportStream), encode_streams());
    for (video_end_s, audio_end_s) in [(6, 7), (7, 6)] {
        let pauses = [(SMALL, video_end_s..13), (AUDIO[0], audio_end_s..13)];
        let decoded = decode_multiplex(&job, &streams, &versions, &pauses);
        assert_played(&decoded, &[360, 540], &[1, 2]);
    }
}

#[test]
fn private_track_keeps_its_number_although_it_is_recognized_late() {
    let streams = encode_streams();
    let tables: Tables = &[(1, &[SMALL, (AUDIO[2].0, PRIVATE_DATA), AUDIO[0], AUDIO[1]])];
    for (number, expected_quarters) in [(0, 3), (1, 3), (2, 1)] {
        let job = Job { audio_track: NonZero::new(number), ..build_job(Input::TransportStream) };
        let mut decoded = decode_multiplex(&job, &streams, &[(0, tables)], &[(AUDIO[2], 0..1)]);
        // Another track plays until the codec is recognized.
        decoded.0.retain(|report| !matches!(report, Report::Sound { time_ms: ..2000, .. }));
        assert_played(&decoded, &[360], &[expected_quarters]);
    }
}

#[test]
fn private_stream_that_is_added_or_has_no_sound_changes_no_track() {
    let (streams, [first, second, third]) = (encode_streams(), AUDIO);
    let [added, data] = [(third.0, PRIVATE_DATA), (9, PRIVATE_DATA)];
    let cases: [(u8, &[_], &[_], _); 3] = [
        (0, &[first], &[added, first], 1),
        (2, &[data, first, second], &[first, second], 2),
        (0, &[data, first], &[second, first], 1),
    ];
    for (number, before, after, expected_quarters) in cases {
        let decoded = decode_audio_tables(number, &streams, &[(0, before), (3, after)]);
        assert_played(&decoded, &[360], &[expected_quarters]);
    }
}

/// Decodes track `number` of one program, whose audio tracks have the given `versions`.
fn decode_audio_tables(number: u8, streams: &[u8], versions: &[(i64, &[(u8, u8)])]) -> Decoded {
    let job = Job { audio_track: NonZero::new(number), ..build_job(Input::TransportStream) };
    let maps: Vec<_> = versions.iter().map(|version| [&[SMALL], version.1].concat()).collect();
    let tables: Vec<_> = maps.iter().map(|map| [(1, &map[..])]).collect();
    let versions: Vec<_> =
        versions.iter().zip(&tables).map(|(version, own)| (version.0, &own[..])).collect();
    decode_multiplex(&job, streams, &versions, &[])
}

#[test]
fn new_pid_in_the_position_of_the_playing_track_succeeds_it_after_an_earlier_change() {
    let (streams, [first, second, third]) = (encode_streams(), AUDIO);
    let empty = (9, MP2);
    for change_s in [3, 8] {
        let versions = [(0, &[first][..]), (1, &[second, first]), (change_s, &[second, third])];
        assert_played(&decode_audio_tables(0, &streams, &versions), &[360], &[1, 3]);
        let versions =
            [(0, &[empty, first, second][..]), (1, &[first, second]), (change_s, &[third, second])];
        assert_played(&decode_audio_tables(2, &streams, &versions), &[360], &[1, 3]);
    }
}

#[test]
fn new_connection_keeps_the_ranks_only_with_the_same_table_and_the_playing_track() {
    let (streams, [first, second, third]) = (encode_streams(), AUDIO);
    let cases: [(u8, [&[_]; 3], _); 4] = [
        (0, [&[first], &[second, first], &[second, first]], 1),
        (2, [&[first, second, third], &[second, third], &[second, third]], 2),
        (2, [&[first, second], &[first, second], &[second, first]], 1),
        (0, [&[first, second], &[second, third], &[second, third]], 2),
    ];
    for (number, [before, after, reconnected], expected_quarters) in cases {
        let mut job =
            Job { audio_track: NonZero::new(number), ..build_job(Input::TransportStream) };
        for report in decode_audio_tables(number, &streams, &[(0, before), (3, after)]).0 {
            if let Report::Selection(selection) = report {
                job.selection = selection;
            }
        }
        job.selection.start_connection();
        let map = [&[SMALL], reconnected].concat();
        let decoded = decode_multiplex(&job, &streams, &[(0, &[(1, &map)])], &[]);
        assert_played(&decoded, &[360], &[expected_quarters]);
    }
}

#[test]
fn concurrent_program_that_has_left_the_tables_does_not_return_as_a_successor() {
    let both: Tables = &[(1, &[SMALL, AUDIO[0]]), (2, &[LARGE, AUDIO[1]])];
    let versions = [(0, both), (1, &both[..1]), (8, &both[1..]), (9, both)];
    let job = build_job(Input::TransportStream);
    assert_played(&decode_multiplex(&job, &encode_streams(), &versions, &[]), &[360], &[1]);
}

#[test]
fn program_may_return_to_its_previous_number() {
    let [old, new]: [Tables; 2] = [&[(1, &[SMALL, AUDIO[0]])], &[(7, &[LARGE, AUDIO[1]])]];
    let job = build_job(Input::TransportStream);
    let decoded = decode_multiplex(&job, &encode_streams(), &[(0, old), (2, new), (9, old)], &[]);
    assert_played(&decoded, &[360, 540, 360], &[1, 2, 1]);
}

#[test]
fn data_stream_takes_no_rank_when_the_audio_pids_change() {
    let (streams, [first, second, third]) = (encode_streams(), AUDIO);
    let [data, empty] = [(9, PRIVATE_DATA), (10, MP2)];
    let cases: [(&[_], &[_]); 3] = [
        (&[first, empty], &[data, second, third]),
        (&[data, first, empty], &[second, third]),
        (&[first, data, empty], &[data, second, third]),
    ];
    for (before, after) in cases {
        let decoded = decode_audio_tables(1, &streams, &[(0, before), (3, after)]);
        assert_played(&decoded, &[360], &[1, 2]);
    }
}

#[test]
fn added_track_does_not_replace_a_private_one_that_is_probed_again() {
    let (job, private) = (build_job(Input::TransportStream), (AUDIO[2].0, PRIVATE_DATA));
    let versions: [(_, Tables); 2] =
        [(0, &[(1, &[SMALL, private])]), (3, &[(1, &[SMALL, AUDIO[0], private])])];
    let decoded = decode_multiplex(&job, &encode_streams(), &versions, &[(private, 3..4)]);
    assert_played(&decoded, &[360], &[3]);
}

#[test]
fn private_track_keeps_its_number_when_the_audio_pids_change() {
    let (job, private) = (build_job(Input::TransportStream), (AUDIO[2].0, PRIVATE_DATA));
    let versions: [(_, Tables); 2] =
        [(0, &[(1, &[SMALL, AUDIO[0], (9, MP2)])]), (3, &[(1, &[SMALL, private, AUDIO[1]])])];
    let decoded = decode_multiplex(&job, &encode_streams(), &versions, &[(private, 3..4)]);
    // The other track plays until the codec is recognized.
    assert_played(&decoded, &[360], &[1, 2, 3]);
}

#[test]
fn track_on_the_pid_of_a_former_data_stream_does_not_replace_the_playing_one() {
    let (streams, [first, second, _]) = (encode_streams(), AUDIO);
    let job = build_job(Input::TransportStream);
    let versions: [(_, Tables); 3] = [
        (0, &[(1, &[SMALL, (second.0, PRIVATE_DATA), first])]),
        (2, &[(1, &[SMALL, first])]),
        (4, &[(1, &[SMALL, second, first])]),
    ];
    assert_played(&decode_multiplex(&job, &streams, &versions, &[(second, 0..4)]), &[360], &[1]);
}

#[test]
fn successor_may_take_the_number_of_a_program_that_left_with_its_predecessor() {
    let [small, large] = [&[SMALL, AUDIO[0]][..], &[LARGE, AUDIO[1]]];
    let versions: [(_, Tables); 3] =
        [(0, &[(1, small), (2, large)]), (2, &[(3, small)]), (9, &[(2, large)])];
    let job = build_job(Input::TransportStream);
    assert_played(&decode_multiplex(&job, &encode_streams(), &versions, &[]), &[360, 540], &[1, 2]);
}

#[test]
fn new_pid_succeeds_the_playing_track_after_an_earlier_change_beside_a_data_stream() {
    let ([first, second, third], data) = (AUDIO, (9, PRIVATE_DATA));
    let versions =
        [(0, &[first, data][..]), (1, &[second, first, data]), (3, &[second, third, data])];
    assert_played(&decode_audio_tables(0, &encode_streams(), &versions), &[360], &[1, 3]);
}

#[test]
fn data_stream_that_becomes_audio_does_not_replace_the_playing_track() {
    let (job, [first, second, _]) = (build_job(Input::TransportStream), AUDIO);
    let versions: [(_, Tables); 2] = [
        (0, &[(1, &[SMALL, (second.0, PRIVATE_DATA), first])]),
        (4, &[(1, &[SMALL, second, first])]),
    ];
    let decoded = decode_multiplex(&job, &encode_streams(), &versions, &[(second, 0..4)]);
    assert_played(&decoded, &[360], &[1]);
}

#[test]
fn new_pid_of_a_private_track_succeeds_the_playing_track_after_an_earlier_change() {
    let (job, [first, second, third]) = (build_job(Input::TransportStream), AUDIO);
    let [old, new] = [first, third].map(|stream| (stream.0, PRIVATE_DATA));
    let versions: [(_, Tables); 3] = [
        (0, &[(1, &[SMALL, old])]),
        (2, &[(1, &[SMALL, second, old])]),
        (4, &[(1, &[SMALL, second, new])]),
    ];
    let decoded = decode_multiplex(&job, &encode_streams(), &versions, &[(new, 0..5)]);
    assert_played(&decoded, &[360], &[1, 3]);
}

#[test]
fn other_track_does_not_play_while_the_successor_is_probed() {
    let (streams, [first, second, third]) = (encode_streams(), AUDIO);
    let [old, new] = [first, third].map(|stream| (stream.0, PRIVATE_DATA));
    let (data, empty) = ((9, PRIVATE_DATA), (10, MP2));
    let cases: [(&[_], &[_]); 4] = [
        (&[old, empty], &[new, second]),
        (&[data, old, empty], &[data, new, second]),
        (&[first, empty], &[new, second]),
        (&[old], &[(11, PRIVATE_DATA), new, second]),
    ];
    for (before, after) in cases {
        let decoded = decode_audio_tables(0, &streams, &[(0, before), (3, after)]);
        assert_played(&decoded, &[360], &[1, 3]);
    }
}

/// Asserts that the third audio stream follows the first at the change from `before` to `after`, and
/// that the second one, which must not play, does so for at most 0.4 s.
#[track_caller]
fn assert_only_successor_plays(before: &[(u8, u8)], after: &[(u8, u8)]) {
    let mut decoded = decode_audio_tables(0, &encode_streams(), &[(0, before), (3, after)]);
    let mut other_sample_count = 0;
    decoded.0.retain(|report| match report {
        Report::Sound { samples, .. } if measure_quarters(samples) == Some(2) => {
            other_sample_count += samples.len();
            false
        }
        _ => true,
    });
    assert_played(&decoded, &[360], &[1, 3]);
    let other_ms = other_sample_count / 48;
    assert!(other_ms <= 400, "the bound of 400 ms is exceeded: {other_ms} ms");
    assert!(other_ms == 0, "another track plays for {other_ms} ms");
}

/// Known issue: no track waits for the probe while the sender has declared all its tracks as audio.
#[test]
#[should_panic(expected = "another track plays for")]
fn other_track_does_not_play_while_the_first_private_track_is_probed() {
    let [first, second, third] = AUDIO;
    assert_only_successor_plays(&[first], &[(third.0, PRIVATE_DATA), second]);
}

/// Known issue: until its probe ends, the private track looks like the data stream on a new PID.
#[test]
#[should_panic(expected = "another track plays for")]
fn other_track_does_not_play_while_a_track_in_the_position_of_a_data_stream_is_probed() {
    let [first, second, third] = AUDIO;
    assert_only_successor_plays(&[(9, PRIVATE_DATA), first], &[(third.0, PRIVATE_DATA), second]);
}
