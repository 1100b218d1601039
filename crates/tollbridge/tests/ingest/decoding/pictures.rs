//! The geometry and the colour of pictures.

use super::*;

/// Returns the three components of the first picture, at fractions of its width and its height.
fn get_pixel(decoded: &Decoded, [x, y]: [f64; 2]) -> [u8; 3] {
    let (_, height, data) = decoded.list_pictures()[0];
    let (width, height) = (height as usize * 16 / 9, height as usize);
    let (column, row) = ((x * width as f64) as usize, (y * height as f64) as usize);
    let chroma_index = width * height + row / 2 * width / 2 + column / 2;
    [row * width + column, chroma_index, chroma_index + width * height / 4].map(|index| data[index])
}

#[test]
fn hevc_fields_are_joined_into_whole_pictures() {
    for (order, filter, expected_height) in [
        ("tff", "interlace=tff,separatefields", 540),
        ("bff", "interlace=bff,separatefields", 540),
        ("tff", "fps=25", 540),
    ] {
        let decoded = decode_file(&encode_file(&format!(
            "-f lavfi -i color=gray:960x540:50 -t 1 -vf {filter},setsar=1 -c:v libx265 -preset ultrafast \
             -x265-params log-level=none:interlace={order} -f mpegts"
        )));
        let pictures = decoded.list_pictures();
        assert!((24..=25).contains(&pictures.len()), "{filter}: {} pictures", pictures.len());
        assert!((pictures[20].0 - pictures[0].0 - 800).abs() <= 2, "{filter}");
        assert_eq!(pictures[0].1, expected_height, "{filter}");
        for corner in [[0.01, 0.01], [0.99, 0.99]] {
            assert!(get_pixel(&decoded, corner)[0] > 100, "{filter}: black at {corner:?}");
        }
    }
}

#[test]
fn untagged_picture_has_the_matrix_of_its_definition() {
    for (size, matrix) in [("720x576", "bt601"), ("720x480", "bt601"), ("1280x720", "bt709")] {
        let decoded = decode_file(&encode_file(&format!(
            "-f lavfi -i color=lime:{size},format=rgb24 -frames 2 -vf scale=out_color_matrix={matrix},\
             format=yuv420p,setparams=colorspace=unknown {FEED_OPTIONS} -f mpegts"
        )));
        let pixel = get_pixel(&decoded, [0.5, 0.5]);
        let mut errors =
            iter::zip(pixel, [173, 42, 26]).map(|(actual, expected)| actual.abs_diff(expected));
        assert!(errors.all(|error| error <= 2), "{size}: {pixel:?}");
    }
}

#[test]
fn rotation_and_aspect_ratio_of_the_container_apply_as_in_ffmpeg() {
    let input = "-f lavfi -i color=gray:180x180,drawbox=0:0:90:90:white:fill";
    let plain = encode_file(&format!("{input} -frames 2 {FEED_OPTIONS} -f mp4"));
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, plain).unwrap();
    let remux =
        |options: &str| encode_file(&format!("-i {} -c copy {options}", file.path().display()));
    for angle in [0, 90, 180, 270] {
        let bytes = remux(&format!("-metadata:s:v rotate={angle} -f mp4"));
        let expected =
            run_ffmpeg("-i - -frames 1 -vf scale=2:2:flags=area,format=gray -f rawvideo -", &bytes);
        let decoded = decode_file(&bytes);
        let actual = [[0.4, 0.25], [0.6, 0.25], [0.4, 0.75], [0.6, 0.75]]
            .map(|point| get_pixel(&decoded, point)[0] > 200);
        assert_eq!(
            Vec::from(actual),
            Vec::from_iter(expected.iter().map(|&level| level > 200)),
            "{angle}"
        );
    }
    assert!(get_pixel(&decode_file(&remux("-aspect 16:9 -f matroska")), [0.99, 0.99])[0] > 100);
}

#[test]
fn large_pictures_lose_no_frame_to_the_change_of_decoder() {
    decode_datagrams(&encode_feed(1, "-s 1920x1080 -bf 2 -f mpegts"), 1, None)
        .assert_complete(1, "1080p");
}

#[test]
fn feed_that_alternates_between_interlaced_and_progressive_loses_no_picture() {
    let parts = ["-vf setfield=tff -flags +ildct+ilme", ""].map(|options| {
        encode_file(&format!(
            "-f lavfi -i testsrc2=320x180:25 -frames 1 {options} -c:v libx264 -bf 0 -f h264"
        ))
    });
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, parts.concat().repeat(25)).unwrap();
    let feed = encode_file(&format!(
        "-r 25 -f h264 -i {} -f lavfi -i sine=r=48000 -t 2 -c:v copy -bsf:v setts=ts=N*3600 \
         -c:a aac -f mpegts",
        file.path().display()
    ));
    decode_datagrams(&feed, 2, None).assert_complete(2, "alternating scan");
}

#[test]
fn orientation_in_the_bitstream_applies_until_the_next_keyframe() {
    let decoded = decode_file(&encode_file(&format!(
        "-f lavfi -i color=gray:320x180,drawbox=0:0:90:90:white:fill -t 2 {FEED_OPTIONS} \
         -bsf:v h264_metadata=display_orientation=insert:rotate=180 -f mpegts"
    )));
    let is_rotated: Vec<_> =
        decoded.list_pictures().iter().map(|picture| picture.2[0] < 200).collect();
    assert_eq!(is_rotated, [true; 50]);
}

/// Returns each reported format of the video.
fn list_video_formats(decoded: &Decoded) -> Vec<&str> {
    let formats = decoded.0.iter().filter_map(|report| match report {
        Report::Track { kind: TrackKind::Video, description } => Some(&description[..]),
        _ => None,
    });
    formats.collect()
}

#[test]
fn colour_tags_end_with_their_sequence() {
    let hevc = "-c:v libx265 -x265-params log-level=none";
    for (options, tags) in [
        ("", "-color_trc smpte2084 -color_primaries bt2020 -colorspace bt2020nc"),
        ("", "-color_range pc"),
        (hevc, ":atc-sei=18 -color_trc bt2020-10 -color_primaries bt2020 -colorspace bt2020nc"),
    ] {
        let parts = [tags, ""].map(|tags| encode_feed(1, &format!("{options}{tags} -f mpegts")));
        let [changed, plain] = [decode_file(&parts.concat()), decode_file(&parts[1])];
        assert_eq!(list_video_formats(&changed)[1..], list_video_formats(&plain), "{tags}");
        assert_eq!(changed.list_pictures().len(), 50, "{tags}");
    }
}

#[test]
fn alternative_transfer_message_applies_on_every_decoder_thread() {
    let options = "-s 1920x1080 -frames:v 8 -color_trc bt2020-10 -color_primaries bt2020 -colorspace bt2020nc \
                   -x264-params alternative-transfer=arib-std-b67 -f mpegts";
    let decoded = decode_file(&encode_feed(1, options));
    let formats = list_video_formats(&decoded);
    assert!(matches!(formats[..], [format] if format.contains("hlg")), "{formats:?}");
}

#[test]
fn alternative_transfer_ends_with_its_message_although_the_sps_stays() {
    for (options, message) in [
        ("-x264-params keyint=25", ":alternative-transfer=arib-std-b67"),
        ("-c:v libx265 -x265-params log-level=none", ":atc-sei=18"),
    ] {
        let tags = "-color_trc bt2020-10 -color_primaries bt2020 -colorspace bt2020nc -f mpegts";
        let parts = [message, ""].map(|own| encode_feed(1, &format!("{options}{own} {tags}")));
        let [changed, plain] = [decode_file(&parts.concat()), decode_file(&parts[1])];
        assert_eq!(list_video_formats(&changed)[1..], list_video_formats(&plain), "{message}");
        assert_eq!(changed.list_pictures().len(), 50, "{message}");
    }
}

#[test]
fn alternative_transfer_ends_after_a_join_into_open_groups_of_pictures() {
    let options = "-c:v libx265 -x265-params log-level=none:open-gop=1";
    let tags = "-color_trc bt2020-10 -color_primaries bt2020 -colorspace bt2020nc -f mpegts";
    let [running, next] = [(3, ":atc-sei=18"), (1, "")].map(|(duration_s, message)| {
        encode_feed(duration_s, &format!("{options}{message} {tags}"))
    });
    let joined = [&running[running.len() / 5..], &next].concat();
    let [changed, plain] = [decode_datagrams(&joined, 3, None), decode_file(&next)];
    assert_eq!(list_video_formats(&changed)[1..], list_video_formats(&plain));
}
