//! Files in other containers than MPEG-TS, whole and damaged.

use super::*;

const CONTAINERS: [&str; 6] = [
    "-f mp4 -movflags faststart -bf 2",
    "-f mp4 -movflags frag_keyframe+empty_moov",
    "-f matroska -bf 2 -c:a libopus",
    "-f flv",
    "-f avi -c:v mpeg4 -c:a pcm_s16le",
    "-f mxf -c:v mpeg2video -c:a pcm_s24le",
];

#[test]
fn whole_file_has_no_problem_and_a_truncated_one_is_reported() {
    for options in CONTAINERS {
        let bytes = encode_feed(4, options);
        let whole = decode_file(&bytes);
        assert_eq!(
            (whole.list_problems(), whole.list_pictures().len()),
            (vec![], 100),
            "{options}"
        );
        assert!(whole.measure_sound_ms().abs_diff(4000) <= 100, "{options}");

        let decoded = decode_file(&bytes[..bytes.len() * 2 / 5]);
        let problems = decoded.list_problems();
        assert!(
            matches!(problems.last(), Some(Report::Truncation { .. })),
            "{options}: {problems:?}"
        );
        assert!(decoded.list_pictures().len() >= 25, "{options}");
    }
}

#[test]
fn program_stream_and_elementary_stream_play() {
    decode_file(&encode_feed(2, "-f vob -c:v mpeg2video -bf 2 -c:a mp2")).assert_complete(2, "vob");
    let decoded = decode_file(&encode_feed(2, "-an -bf 2 -f h264"));
    let times_ms: Vec<_> = decoded.list_pictures().iter().map(|picture| picture.0).collect();
    assert_eq!((times_ms.len(), times_ms[49] - times_ms[0]), (50, 1960));
}

#[test]
fn file_without_sound_keeps_its_pause() {
    for format in ["matroska", "mp4", "mpegts"] {
        let options =
            format!("-an -vf select='not(between(t,1,6))' -fps_mode passthrough -f {format}");
        let decoded = decode_file(&encode_feed(7, &options));
        let pictures = decoded.list_pictures();
        assert_eq!(pictures.last().unwrap().0 - pictures[0].0, 6960, "{format}");
    }
}

#[test]
fn empty_tracks_are_passed_over() {
    let tracks = "-map 0:v -map 1:a -map 0:v -map 1:a -bsf:v:0 noise=drop=1 -bsf:a:0 noise=drop=1";
    decode_file(&encode_feed(4, &format!("{tracks} -f matroska"))).assert_complete(4, "matroska");
}

#[test]
fn studio_sound_with_twelve_unnamed_channels_plays() {
    let channels = ["0.2*sin(3000*t)"; 12].join("|");
    let inputs = format!("-f lavfi -i testsrc2=320x180:25 -f lavfi -i aevalsrc={channels}");
    let bytes = encode_file(&format!("{inputs} -t 1 {FEED_OPTIONS} -c:a pcm_f64le -f matroska"));
    decode_file(&bytes).assert_complete(1, "12 channels");
}

#[test]
fn resumed_file_keeps_its_times() {
    for format in ["mp4", "mpegts"] {
        let file = NamedTempFile::new().unwrap();
        fs::write(&file, encode_feed(4, &format!("-f {format}"))).unwrap();
        let [whole, resumed] = [0, 1500].map(|start_ms| decode_path(file.path(), start_ms));
        assert!(whole.list_pictures()[50..] == resumed.list_pictures(), "{format}");
    }
}

#[test]
fn oversized_picture_is_refused_by_its_size() {
    for format in ["mp4", "mpegts"] {
        let bytes = encode_file(&format!(
            "-f lavfi -i color=s=8400x4400 -frames 1 {FEED_OPTIONS} -f {format}"
        ));
        assert!(decode_file(&bytes).get_refusal().contains("8400x4400"), "{format}");
    }
}

#[test]
fn edit_list_between_keyframes_loses_no_picture() {
    for codec in ["libx265 -x265-params log-level=none", "mpeg4"] {
        let file = NamedTempFile::new().unwrap();
        fs::write(&file, encode_feed(2, &format!("-c:v {codec} -g 250 -f mp4"))).unwrap();
        let trimmed = encode_file(&format!("-ss 0.4 -i {} -c copy -f mp4", file.path().display()));
        let decoded = decode_file(&trimmed);
        assert_eq!(
            (decoded.list_problems(), decoded.list_pictures().len()),
            (vec![], 40),
            "{codec}"
        );
    }
}

#[test]
fn timestamp_restart_of_a_recording_is_spliced() {
    const FLV_HEADER_BYTES: usize = 13;
    let part = encode_feed(3, "-f flv -flvflags no_metadata+no_sequence_end+no_duration_filesize");
    let decoded = decode_file(&[&part, &part[FLV_HEADER_BYTES..]].concat());
    let times_ms: Vec<_> = decoded.list_pictures().iter().map(|picture| picture.0).collect();
    assert_eq!((decoded.list_problems(), times_ms.len()), (vec![], 150));
    assert!(
        times_ms.windows(2).all(|pair| (30..100).contains(&(pair[1] - pair[0]))),
        "{times_ms:?}"
    );
    assert!(decoded.0.contains(&Report::Splice));
}

#[test]
fn reordered_pictures_at_a_low_rate_are_no_timestamp_restart() {
    for format in ["matroska", "flv", "nut"] {
        // Each encoder thread delays the pictures by one, and FLV's muxer fails beyond 10 s.
        let decoded =
            decode_file(&encode_feed(12, &format!("-vf fps=1 -bf 3 -threads 1 -f {format}")));
        let times_ms: Vec<_> = decoded.list_pictures().iter().map(|picture| picture.0).collect();
        assert!(
            times_ms.windows(2).all(|pair| pair[1] - pair[0] == 1000),
            "{format}: {times_ms:?}"
        );
        assert_eq!((decoded.list_problems(), times_ms.len()), (vec![], 12), "{format}");
        assert!(!decoded.0.contains(&Report::Splice), "{format}");
    }
}

#[test]
fn gxf_file_is_truncated_only_if_it_ends_early() {
    let bytes = encode_file("-f lavfi -i color=s=720x576:r=25 -t 4 -f gxf");
    let decoded = decode_file(&bytes);
    assert_eq!((decoded.list_problems(), decoded.list_pictures().len()), (vec![], 100));
    let decoded = decode_file(&bytes[..bytes.len() / 2]);
    assert!(matches!(decoded.list_problems().last(), Some(Report::Truncation { .. })));
}
