//! The codecs, layouts and defects of live transport streams.

use super::*;

const PACKET_BYTES: usize = 188;
const VIDEO_PID: u16 = 0x100;
const AUDIO_PID: u16 = 0x101;
/// At a constant rate, a datagram's position gives its arrival time.
const CONTAINER: &str = "-f mpegts -muxrate 4M -muxdelay 0.2";
const TWO_PROGRAMS: &str = "-map 0:v -map 1:a -map 0:v -map 1:a -s:v:1 960x540 \
                            -program program_num=5:st=0:st=1 -program program_num=9:st=2:st=3";

fn get_pid(packet: &[u8]) -> u16 {
    u16::from_be_bytes([packet[1], packet[2]]) & 0x1fff
}

fn encode_packets(duration_s: usize, options: &str) -> Vec<Vec<u8>> {
    encode_feed(duration_s, &format!("{options} {CONTAINER}"))
        .chunks(PACKET_BYTES)
        .map(Vec::from)
        .collect()
}

fn decode_packets(packets: &[Vec<u8>], duration_s: usize) -> Decoded {
    decode_datagrams(&packets.concat(), duration_s, None)
}

#[test]
fn every_broadcast_audio_codec_has_sound() {
    for options in [
        "-c:a eac3",
        "-c:a eac3 -ac 6 -mpegts_flags system_b",
        "-c:a dca -ac 2",
        "-c:a truehd -ac 2",
        "-c:a mp2",
        "-c:a libmp3lame",
        "-c:a libopus",
        "-c:a s302m -ac 8",
        "-mpegts_flags latm -pes_payload_size 0",
    ] {
        decode_packets(&encode_packets(2, options), 2).assert_complete(2, options);
    }
}

#[test]
fn private_audio_without_a_descriptor_is_recognized_by_its_content() {
    for codec in ["aac", "mp2"] {
        let options = format!("-c:a {codec} -mpegts_m2ts_mode 1 -pes_payload_size 0 {CONTAINER}");
        let decoded = decode_datagrams(&encode_feed(2, &options), 2, None);
        assert_eq!(
            (decoded.list_problems(), decoded.list_pictures().len()),
            (vec![], 50),
            "{codec}"
        );
        assert!(decoded.measure_sound_ms() >= 1700, "{codec}: {} ms", decoded.measure_sound_ms());
    }
}

#[test]
fn running_feed_is_joined_at_its_next_keyframe_without_a_reported_problem() {
    for options in [
        "-mpegts_flags latm",
        "-c:v libx265 -x265-params log-level=none -c:a ac3",
        "-c:v mpeg2video -bf 2 -c:a mp2",
    ] {
        let bytes = encode_packets(4, options).concat();
        let decoded = decode_datagrams(&bytes[bytes.len() / 8 + 1..], 4, None);
        assert_eq!(decoded.list_problems(), Vec::<&Report>::new(), "{options}");
        let picture_count = decoded.list_pictures().len();
        assert!((72..=78).contains(&picture_count), "{options}: {picture_count} pictures");
        assert!(decoded.measure_sound_ms() >= 2800, "{options}: {} ms", decoded.measure_sound_ms());
    }
}

#[test]
fn packets_may_be_longer_or_repeated() {
    let packets = encode_packets(2, "");
    for (prefix_bytes, suffix_bytes, count) in [(4, 0, 1), (0, 16, 1), (0, 0, 2)] {
        let extend_packet = |packet: &Vec<u8>| {
            [&vec![0; prefix_bytes][..], packet, &vec![0; suffix_bytes]].concat().repeat(count)
        };
        let bytes: Vec<_> = packets.iter().flat_map(extend_packet).collect();
        let case = format!("{prefix_bytes} + {suffix_bytes} bytes, {count} times");
        decode_datagrams(&bytes, 2, None).assert_complete(2, &case);
        decode_file(&bytes).assert_complete(2, &case);
    }
}

#[test]
fn empty_program_or_track_is_passed_over() {
    for (options, empty_pids) in [
        (TWO_PROGRAMS, &[VIDEO_PID, AUDIO_PID][..]),
        (TWO_PROGRAMS, &[VIDEO_PID]),
        (TWO_PROGRAMS, &[VIDEO_PID, AUDIO_PID, 0x1000]),
        ("-map 0:v -map 1:a -map 0:v -map 1:a", &[VIDEO_PID, AUDIO_PID]),
    ] {
        let mut packets = encode_packets(4, options);
        packets.retain(|packet| !empty_pids.contains(&get_pid(packet)));
        let decoded = decode_packets(&packets, 4);
        assert_eq!(decoded.list_pictures().len(), 100, "{empty_pids:?}");
        assert!(
            decoded.measure_sound_ms() >= 3500,
            "{empty_pids:?}: {} ms",
            decoded.measure_sound_ms()
        );
    }
}

#[test]
fn selected_program_plays_and_an_absent_one_is_refused() {
    let bytes = encode_packets(3, TWO_PROGRAMS).concat();
    for (program, expected_program, expected_height) in [(None, 5, 360), (Some(9), 9, 540)] {
        let decoded = decode_datagrams(&bytes, 3, program);
        decoded.assert_complete(3, &format!("{program:?}"));
        assert_eq!(decoded.list_pictures()[0].1, expected_height);
        assert!(decoded.0.contains(&Report::Container {
            name: "mpegts".into(),
            program: Some(expected_program)
        }));
    }
    assert_eq!(
        decode_datagrams(&bytes, 3, Some(7)).get_refusal(),
        "it has no program 7, only [5, 9]"
    );
}

#[test]
fn tables_may_change_within_a_picture_without_damaging_it() {
    let [mut packets, other] =
        ["", "-map 0:v -map 1:a -map 1:a"].map(|options| encode_packets(2, options));
    let expected = decode_packets(&packets, 2);
    let other_map = other.into_iter().find(|packet| get_pid(packet) == 0x1000).unwrap();
    for index in (100..packets.len()).step_by(100).rev() {
        packets.insert(index, other_map.clone());
    }
    let decoded = decode_packets(&packets, 2);
    decoded.assert_complete(2, "alternating tables");
    assert!(decoded.list_pictures() == expected.list_pictures());
}

#[test]
fn alternating_codecs_are_reported_and_do_not_block_the_feed() {
    let feeds = ["", "-c:v mpeg2video"].map(|options| encode_packets(1, options));
    let starts = feeds.each_ref().map(|packets| {
        let starts = || packets.iter().filter(|packet| packet[1] & 0x40 != 0);
        let find_packet = |pid| starts().find(|packet| get_pid(packet) == pid).unwrap().clone();
        [0, 0x1000, VIDEO_PID].map(find_packet).concat()
    });
    let decoded =
        decode_datagrams(&[starts.concat().repeat(1000), feeds[0].concat()].concat(), 2, None);
    let is_limit = |report: &&Report| matches!(report, Report::DecodeError { cause, .. } if cause.contains("times per second"));
    assert!(decoded.list_problems().iter().any(is_limit));
    assert!(decoded.measure_sound_ms() >= 900);
}

#[test]
fn lost_packets_and_corrupt_pictures_are_counted() {
    let mut packets = encode_packets(2, "");
    let mut video_count = 0;
    packets.retain(|packet| {
        let is_video = get_pid(packet) == VIDEO_PID && packet[3] & 0x10 != 0;
        video_count += u64::from(is_video);
        !(is_video && [100, 101, 200].contains(&video_count))
    });
    let decoded = decode_packets(&packets, 2);
    let problems = decoded.list_problems();
    let losses = problems
        .iter()
        .map(|report| if let Report::Loss { packet_count } = report { *packet_count } else { 0 });
    assert_eq!(losses.sum::<u64>(), 3);
    assert!(
        problems
            .iter()
            .any(|report| matches!(report, Report::DecodeError { kind: TrackKind::Video, .. }))
    );
}

#[test]
fn wrong_presentation_time_drops_no_other_picture() {
    let mut packets = encode_packets(2, "-bf 2");
    let mut headers = packets.iter_mut().filter_map(|packet| {
        let index = packet.windows(8).position(|bytes| bytes == b"\0\0\x01\xe0\0\0\x80\xc0")?;
        Some(&mut packet[index..])
    });
    // Bit 19 of the PTS is 5.8 s.
    headers.nth(5).unwrap()[11] |= 0x20;
    assert_eq!(decode_packets(&packets, 2).list_pictures().len(), 50);
}

#[test]
fn long_wait_for_the_first_keyframe_is_no_problem() {
    let bytes = encode_packets(9, "-g 200").concat();
    let decoded = decode_datagrams(&bytes[bytes.len() / 18..], 9, None);
    assert_eq!((decoded.list_problems(), decoded.list_pictures().len()), (vec![], 25));
}

#[test]
fn corrupt_hevc_is_reported_and_intact_hevc_is_not() {
    for options in ["-s 322x182", "-s 1920x1080", "-pix_fmt yuv420p10le"] {
        let mut packets = encode_packets(
            2,
            &format!("{options} -c:v libx265 -b:v 600k -x265-params log-level=none"),
        );
        decode_packets(&packets, 2).assert_complete(2, options);
        let is_plain_payload = |packet: &&mut Vec<u8>| {
            packet[1..3] == VIDEO_PID.to_be_bytes() && packet[3] & 0x20 == 0
        };
        for packet in packets.iter_mut().filter(is_plain_payload).skip(40).step_by(20) {
            packet[4..].reverse();
        }
        let error_count = decode_packets(&packets, 2).list_problems().len();
        assert!(error_count >= 4, "{options}: {error_count} errors");
    }
}

#[test]
fn clocks_of_other_programs_do_not_disturb_the_selected_one() {
    let options = "-map 0:v -map 1:a -map 0:v -map 0:v -program program_num=1:st=0:st=1 \
                   -program program_num=2:st=2 -program program_num=3:st=3";
    let mut packets = encode_packets(3, options);
    for packet in packets.iter_mut().filter(|packet| packet[1] & 0x40 != 0) {
        if let pid @ (0x102 | 0x103) = get_pid(packet) {
            let header_index = packet.windows(4).position(|code| code == [0, 0, 1, 0xe0]).unwrap();
            // The three highest bits of the PTS, which put the clocks 10 hours apart.
            packet[header_index + 9] |= (3 * (pid - AUDIO_PID) as u8) << 1;
        }
    }
    decode_packets(&packets, 3).assert_complete(3, "live");
    decode_file(&packets.concat()).assert_complete(3, "file");
}

/// Joins `duration_s` seconds of HEVC at 5 frames/s after its first keyframe, and returns the number of
/// pictures. Every frame has parameter sets.
fn count_pictures_after_hevc_join(duration_s: usize, filter: &str, parameters: &str) -> usize {
    let options = format!(
        "-an -vf fps=5,{filter} -c:v libx265 -bsf:v dump_extra=all -flags +global_header \
         -x265-params log-level=none:pools=none:frame-threads=1:bframes=0:scenecut=0:{parameters}"
    );
    let packets = encode_packets(duration_s, &options);
    let decoded = decode_packets(&packets[packets.len() / duration_s / 2..], duration_s);
    assert_eq!(decoded.list_problems(), Vec::<&Report>::new(), "{filter}");
    decoded.list_pictures().len()
}

/// A still area keeps the gray of a missing reference, whereas noise covers it.
const STILL_AREA_FILTER: &str = "drawbox=h=40:c=green:t=fill";
const NOISE_FILTER: &str = "noise=alls=30:allf=t";

#[test]
fn hevc_with_parameter_sets_between_keyframes_starts_at_a_keyframe() {
    for (keyframe_s, filter) in [
        (10, NOISE_FILTER.into()),
        (20, format!("{STILL_AREA_FILTER} -pix_fmt yuv420p")),
        (20, format!("{STILL_AREA_FILTER} -pix_fmt yuv422p10")),
        (20, format!("{STILL_AREA_FILTER} -pix_fmt gray")),
    ] {
        let parameters = format!("keyint={}", keyframe_s * 5);
        let picture_count = count_pictures_after_hevc_join(keyframe_s + 1, &filter, &parameters);
        assert_eq!(picture_count, 5, "{filter}");
    }
}

#[test]
#[should_panic(expected = "pictures play before the keyframe")]
fn noisy_hevc_with_parameter_sets_between_keyframes_20_s_apart_starts_at_a_keyframe() {
    let picture_count = count_pictures_after_hevc_join(21, NOISE_FILTER, "keyint=100");
    assert!(picture_count <= 5, "{} pictures play before the keyframe", picture_count - 5);
}

#[test]
fn hevc_with_intra_refresh_starts_without_a_keyframe() {
    for (duration_s, filter) in [(14, "null"), (63, "drawbox=w=100:c=gray:t=fill")] {
        let parameters = "keyint=10:intra-refresh=1";
        let picture_count = count_pictures_after_hevc_join(duration_s, filter, parameters);
        assert!((10..=15).contains(&picture_count), "{filter}: {picture_count} pictures");
    }
}
