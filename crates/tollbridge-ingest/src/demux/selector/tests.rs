use std::ops::Range;
use std::rc::Rc;

use TrackKind::{Audio, Video};
use ffmpeg_next::Packet;
use ffmpeg_next::codec::Parameters;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::subsequence;

use super::*;
use crate::decode::StreamFormat;

fn build_packet(id: u32, kind: TrackKind, time_ms: i64) -> InputPacket {
    let format = Rc::new(StreamFormat::new(kind, id, Parameters::new()));
    let mut packet = Packet::copy(&[0]);
    packet.set_dts(Some(time_ms));
    InputPacket { format, packet, arrival_ms: time_ms }
}

/// Sends a packet every 100 ms for each stream `(program, kind, active times)`, whose id is its
/// index. Returns the times of the selected packets of each stream.
fn play_streams(streams: &[(u16, TrackKind, Range<i64>)]) -> Vec<Vec<i64>> {
    let mut selector = Selector::default();
    let mut numbers: Vec<_> = streams.iter().map(|stream| stream.0).collect();
    numbers.dedup();
    let build_table = |number| {
        let own = (0..).zip(streams).filter(|(_, stream)| stream.0 == number);
        ProgramTable { number, ..ProgramTable::from_tracks(own.map(|(id, stream)| (id, stream.1))) }
    };
    selector.set_tables(numbers.into_iter().map(build_table).collect());
    let mut selected = Vec::new();
    for time_ms in (0..8000).step_by(100) {
        // The least preferred stream comes first.
        for (index, (_, kind, times_ms)) in streams.iter().enumerate().rev() {
            if times_ms.contains(&time_ms) {
                selected.extend(selector.select_packets(build_packet(
                    index as u32,
                    *kind,
                    time_ms,
                )));
            }
        }
    }
    selected.extend(selector.take_waiting_packets());
    let mut times_ms = vec![Vec::new(); streams.len()];
    selected.iter().for_each(|input| times_ms[input.format.id as usize].push(input.arrival_ms));
    times_ms
}

fn list_times(range: Range<i64>) -> Vec<i64> {
    range.step_by(100).collect()
}

#[test]
fn first_program_with_video_plays_and_stays_selected_after_it_stops() {
    let times_ms = play_streams(&[
        (1, Audio, 0..8000),
        (2, Video, 0..3000),
        (2, Audio, 0..3000),
        (3, Video, 0..8000),
        (3, Audio, 0..8000),
    ]);
    assert_eq!(times_ms, [vec![], list_times(0..3000), list_times(0..3000), vec![], vec![]]);
}

#[test]
fn empty_program_or_track_is_passed_over_without_losing_a_picture() {
    for end_ms in [1000, 8000] {
        let times_ms = play_streams(&[
            (1, Video, 0..0),
            (1, Audio, 0..8000),
            (2, Video, 0..0),
            (2, Video, 0..end_ms),
            (2, Audio, 0..0),
            (2, Audio, 0..end_ms),
            (3, Video, 0..end_ms.min(900)),
        ]);
        assert_eq!(
            (&times_ms[3], times_ms[1].len() + times_ms[6].len()),
            (&list_times(0..end_ms), 0)
        );
        assert!(times_ms[5].ends_with(&list_times(100..end_ms)), "{times_ms:?}");
    }
}

#[test]
fn second_track_plays_only_until_the_first_has_played() {
    let times_ms = play_streams(&[(1, Audio, 3000..5000), (1, Audio, 0..8000)]);
    assert_eq!(times_ms, [list_times(3000..5000), list_times(0..3100)]);
}

/// The ids from this one on are those of data streams.
const FIRST_DATA_ID: u32 = 6;
const FIRST_VIDEO_ID: u32 = 100;
/// With one type for both, a private track that takes the position of a data stream looks like it.
const PRIVATE_TYPE: u8 = 0x06;
const DATA_TYPE: u8 = 0x07;

/// One version of a program's table.
#[derive(Debug, Clone)]
struct TableVersion {
    video_id: u32,
    /// The ids of the audio tracks and of the data streams.
    ids: Vec<u32>,
    duration_ms: i64,
    is_new_connection: bool,
}

fn generate_version() -> impl Strategy<Value = TableVersion> {
    let ids = subsequence(Vec::from_iter(0..FIRST_DATA_ID + 3), 1..=5).prop_shuffle();
    (
        prop::bool::weighted(0.2),
        ids,
        prop_oneof![Just(3500), Just(7000)],
        prop::bool::weighted(0.15),
    )
        .prop_map(|(has_other_video, ids, duration_ms, is_new_connection)| TableVersion {
            video_id: FIRST_VIDEO_ID + u32::from(has_other_video),
            ids,
            duration_ms,
            is_new_connection,
        })
}

/// Plays `versions`, and returns the successive audio tracks of each, with `None` for silence.
/// `get_probe_ms` gives the time
/// after each change at which a stream is recognized, or `None` if the table declares its content.
fn play_versions(
    audio_track: u8,
    versions: &[TableVersion],
    get_probe_ms: impl Fn(u32) -> Option<i64>,
) -> Vec<Vec<Option<u32>>> {
    let (mut selector, mut start_ms) = (Selector::default(), 0);
    let play_version = |version: &TableVersion| {
        if version.is_new_connection || start_ms == 0 {
            let mut selection = selector.selection.clone();
            selection.start_connection();
            selector = Selector::new(NonZero::new(audio_track), selection);
        }
        let mut played_ids = Vec::new();
        for elapsed_ms in (0..version.duration_ms).step_by(100) {
            let build_entry = |&id: &u32| TableEntry {
                id,
                private_type: get_probe_ms(id)
                    .map(|_| if id < FIRST_DATA_ID { PRIVATE_TYPE } else { DATA_TYPE }),
                content: match get_probe_ms(id) {
                    Some(probe_ms) if elapsed_ms < probe_ms => StreamContent::Unknown,
                    _ if id >= FIRST_VIDEO_ID => StreamContent::Track(Video),
                    _ if id >= FIRST_DATA_ID => StreamContent::Data,
                    _ => StreamContent::Track(Audio),
                },
            };
            let mut entries: Vec<_> =
                [&version.video_id].into_iter().chain(&version.ids).map(build_entry).collect();
            selector.set_tables(vec![ProgramTable { number: 1, entries: Some(entries.clone()) }]);
            // The packet by which a stream is recognized comes before any other audio.
            entries[1..].sort_by_key(|entry| {
                get_probe_ms(entry.id).is_none_or(|probe_ms| elapsed_ms - probe_ms >= 100)
            });
            let mut played_id = None;
            for entry in entries {
                let StreamContent::Track(kind) = entry.content else { continue };
                let packets =
                    selector.select_packets(build_packet(entry.id, kind, start_ms + elapsed_ms));
                played_id =
                    played_id.or((kind == Audio && !packets.is_empty()).then_some(entry.id));
            }
            played_ids.push(played_id);
        }
        start_ms += version.duration_ms;
        played_ids.dedup();
        played_ids
    };
    versions.iter().map(play_version).collect()
}

proptest! {
    #[test]
    fn data_streams_and_private_declarations_do_not_change_which_tracks_play(
        audio_track in 0..3u8,
        versions in vec(generate_version(), 1..14),
        audio_probes_ms in prop_oneof![
            Just(vec![None; FIRST_DATA_ID as usize]),
            vec((0..=400i64).prop_map(Some), FIRST_DATA_ID as usize),
            vec(prop::option::of(0..=400i64), FIRST_DATA_ID as usize),
        ],
    ) {
        let mut plain_versions = versions.clone();
        plain_versions.iter_mut().for_each(|version| version.ids.retain(|&id| id < FIRST_DATA_ID));
        let expected = play_versions(audio_track, &plain_versions, |_| None);
        let actual = play_versions(audio_track, &versions, |id| match id {
            ..FIRST_DATA_ID => audio_probes_ms[id as usize],
            FIRST_DATA_ID => Some(1000),
            FIRST_VIDEO_ID.. => None,
            _ => Some(i64::MAX),
        });
        let mut previous_id = None;
        for (actual_ids, expected_ids) in actual.iter().zip(&expected) {
            // The playing track may continue until the probe has recognized its successor.
            let is_expected = |id: &Option<u32>| [None, previous_id].contains(id) || expected_ids.contains(id);
            // So may another, if a sender declares only some tracks as audio.
            let is_uniform = audio_probes_ms.iter().all(|probe_ms| probe_ms.is_some() == audio_probes_ms[0].is_some());
            prop_assert!(
                actual_ids.last() == expected_ids.last()
                    && (!is_uniform || actual_ids.iter().all(is_expected)),
                "{actual:?} instead of {expected:?}"
            );
            previous_id = actual_ids.iter().rev().find_map(|&id| id).or(previous_id);
        }
    }
}
