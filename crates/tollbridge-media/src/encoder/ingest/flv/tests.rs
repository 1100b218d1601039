use proptest::prelude::*;

use super::*;

use TrackKind::{Audio, Video};

fn contains_bytes(header: &[u8], expected: &[u8]) -> bool {
    header.windows(expected.len()).any(|window| window == expected)
}

fn read_packets(kind: TrackKind, tags: &[(u32, &[u8])]) -> Vec<Frame> {
    let mut demuxer = FlvDemuxer::default();
    tags.iter().filter_map(|(ms, body)| demuxer.read_tag(kind, *ms, body).unwrap()).collect()
}

#[test]
fn every_header_layout_yields_the_same_packet() {
    let long_modifier =
        [&b"\x97\xff\x01\x00"[..], &[0; 257], b"\x01hvc1\xff\xff\xd8frame"].concat();
    let layouts: [(&[u8], &[u8]); 7] = [
        (b"\x1c\0\0\0\0config", b"\x1c\x01\xff\xff\xd8frame"),
        (b"\x90hvc1config", b"\x91hvc1\xff\xff\xd8frame"),
        (b"\x90hvc1config", b"\x97\x02\0\0\x01\x01hvc1\xff\xff\xd8frame"),
        (b"\x90hvc1config", &long_modifier),
        (b"\x96\x00hvc1\x03config", b"\x96\x01hvc1\x03\xff\xff\xd8frame"),
        (
            b"\x96\x10hvc1\x01\0\0\x01x\x00\0\0\x06config",
            b"\x96\x11hvc1\x01\0\0\x04\0\0\0x\x00\0\0\x08\xff\xff\xd8frame",
        ),
        (
            b"\x96\x20hvc1\x00\0\0\x06configvvc1\x01\0\0\x01x",
            b"\x96\x21vvc1\x01\0\0\x01xhvc1\x00\0\0\x08\xff\xff\xd8frame",
        ),
    ];
    for (configuration, frame) in layouts {
        let [packet] = read_packets(Video, &[(0, configuration), (100, frame)]).try_into().unwrap();
        assert_eq!(packet.timestamps, Timestamps { decode_ms: 100, presentation_ms: 60 });
        assert_eq!(packet.data, b"frame");
        assert_eq!(packet.format.codec_name, "hevc");
        assert_eq!(packet.format.configuration, b"config");
    }
}

#[test]
fn tags_without_a_frame_yield_no_packet() {
    let video: [&[u8]; 5] = [b"", b"\x57\0", b"\x17\x02\0\0\0", b"\xd4hvc1\x02", b"\x92hvc1"];
    assert!(read_packets(Video, &video.map(|body| (0, body))).is_empty());
    let audio: [&[u8]; 4] = [b"", b"\xaf\x01", b"\x92Opus", b"\x94Opus\0\x02"];
    assert!(read_packets(Audio, &audio.map(|body| (0, body))).is_empty());
}

#[test]
fn format_changes_with_the_codec_or_configuration_but_not_with_a_repetition() {
    let bodies: [&[u8]; 9] = [
        b"\xaf\0\x12\x10",
        b"\xaf\x01a",
        b"\xaf\0\x12\x10",
        b"\xaf\x01b",
        b"\xaf\0\x11\x90",
        b"\xaf\x01c",
        b"\x91Opusd",
        b"\x2fe",
        b"\x72f",
    ];
    let packets = read_packets(Audio, &bodies.map(|body| (0, body)));
    let changes: Vec<_> = packets.windows(2).map(|pair| pair[0].format != pair[1].format).collect();
    assert_eq!(changes, [false, true, true, true, true]);
    assert!(contains_bytes(&packets[3].format.configuration, b"OpusHead"));
    assert_eq!((&packets[5].format.codec_name[..], &packets[5].data[..]), ("pcm_alaw", &b"f"[..]));
}

#[test]
fn lowest_track_that_is_being_sent_is_selected() {
    let tags: [(u32, &[u8]); 7] = [
        (0, b"\x95\x01Opus\x02a"),
        (0, b"\x91Opusb"),
        (20, b"\x95\x01Opus\x02c"),
        (1020, b"\x95\x01Opus\x02d"),
        (1040, b"\x95\x01Opus\x02e"),
        (1040, b"\x95\x01Opus\x01f"),
        (1060, b"\x95\x01Opus\x02g"),
    ];
    let data: Vec<_> = read_packets(Audio, &tags).into_iter().flat_map(|p| p.data).collect();
    assert_eq!(data, b"abdef");
}

#[test]
fn chosen_audio_track_is_the_only_one_that_plays() {
    let mut demuxer = FlvDemuxer::new(NonZero::new(2));
    let tags: [(u32, &[u8]); 3] =
        [(0, b"\x91Opusa"), (0, b"\x95\x01Opus\x01b"), (5000, b"\x91Opusc")];
    let frames = tags.iter().filter_map(|(ms, body)| demuxer.read_tag(Audio, *ms, body).unwrap());
    assert_eq!(frames.flat_map(|frame| frame.data).collect::<Vec<_>>(), b"b");
}

#[test]
fn timestamps_continue_across_the_32_bit_limit() {
    let tags = [u32::MAX - 9, 10, u32::MAX, 30].map(|time_ms| (time_ms, &b"\x2fa"[..]));
    let times_ms: Vec<_> = (read_packets(Audio, &tags).iter())
        .map(|packet| packet.timestamps.decode_ms - (1 << 32))
        .collect();
    assert_eq!(times_ms, [-10, 10, -1, 30]);
}

#[test]
fn errors_name_the_codec_or_the_malformed_message() {
    let oversized = [&b"\x90hvc1"[..], &[0; MAX_CONFIGURATION_BYTES + 1]].concat();
    let cases: [(_, &[u8], _); 8] = [
        (Video, b"\x91vvc1x", "the video codec `vvc1` is not supported; use one of H.264, HEVC"),
        (Video, b"\x91Opusx", "the video codec `Opus`"),
        (Video, b"\x1dx", "the video codec with FLV id 13"),
        (Audio, b"\x91a\n\xff4x", "the audio codec `a\\n\\xff4` is not supported; use one of AAC"),
        (Audio, b"\xf0x", "the audio codec with FLV id 15"),
        (Video, b"\x17\x01\0", "malformed"),
        (Video, b"\x96\x11hvc1\0\0\0\x09short", "malformed"),
        (Video, &oversized, "malformed"),
    ];
    for (kind, body, expected) in cases {
        let error = FlvDemuxer::default().read_tag(kind, 0, body).unwrap_err();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

proptest! {
    #[test]
    fn arbitrary_tags_yield_only_their_own_bytes(
        kind in prop_oneof![Just(Video), Just(Audio)],
        tags in prop::collection::vec(
            (
                any::<u32>(),
                prop::collection::vec(prop_oneof![0x90..0x98u8, 0..3u8, any::<u8>()], 0..3),
                prop::sample::select(&[b"hvc1", b"vp09", b"Opus", b"fLaC", b"\0\0\0\0"][..]),
                prop::collection::vec(0..4u8, 0..40),
            ),
            1..20,
        ),
    ) {
        let mut demuxer = FlvDemuxer::default();
        for (time_ms, header, four_cc, data) in tags {
            let body = [&header[..], four_cc, &data].concat();
            if let Ok(Some(packet)) = demuxer.read_tag(kind, time_ms, &body) {
                prop_assert!(contains_bytes(&body, &packet.data));
            }
        }
    }
}

#[test]
fn concurrent_track_does_not_replace_one_that_pauses() {
    let [first, second]: [&[u8]; 2] = [b"\x91Opusa", b"\x95\x01Opus\x01b"];
    let tags = [(0, first), (0, second), (20, first), (20, second), (3000, second), (3020, first)];
    let data: Vec<_> = read_packets(Audio, &tags).into_iter().flat_map(|p| p.data).collect();
    assert_eq!(data, b"aaa");
}

#[test]
fn empty_sequence_header_keeps_the_configuration() {
    let cases: [(_, [&[u8]; 3]); 2] = [
        (Audio, [b"\xaf\0config", b"\xaf\0", b"\xaf\x01a"]),
        (Video, [b"\x17\0\0\0\0config", b"\x17\0\0\0\0", b"\x17\x01\0\0\0a"]),
    ];
    for (kind, bodies) in cases {
        let packets = read_packets(kind, &bodies.map(|body| (0, body)));
        assert_eq!(packets[0].format.configuration, b"config");
    }
}

#[test]
fn tracks_that_are_sent_in_turn_replace_each_other_every_time() {
    let [first, second]: [&[u8]; 2] = [b"\x91Opusa", b"\x95\x01Opus\x01b"];
    let tags =
        [(0, first), (20, second), (1020, second), (1040, first), (1060, second), (2060, second)];
    let data: Vec<_> = read_packets(Audio, &tags).into_iter().flat_map(|p| p.data).collect();
    assert_eq!(data, b"abab");
}
