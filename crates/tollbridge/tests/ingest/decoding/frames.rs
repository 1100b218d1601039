//! The frames of an RTMP feed, whose decoder configuration comes apart from them.

use tollbridge_media::ingest_protocol::{Frame, Timestamps, TrackFormat};
use webm_iterable::WebmIterator;
use webm_iterable::matroska_spec::{Block, MatroskaSpec as Tag};

use super::*;

/// Returns the video frames of [`encode_feed`], which `options` must not reorder.
fn encode_frames(duration_s: usize, codec_name: &str, options: &str) -> Vec<Frame> {
    let mut format = TrackFormat {
        kind: TrackKind::Video,
        codec_name: codec_name.into(),
        configuration: Vec::new(),
        options: Vec::new(),
    };
    let (bytes, mut frames) =
        (encode_feed(duration_s, &format!("{options} -an -f matroska")), Vec::new());
    for tag in WebmIterator::new(&bytes[..], &[]) {
        match tag.unwrap() {
            Tag::CodecPrivate(bytes) => format.configuration = bytes,
            Tag::SimpleBlock(bytes) => {
                let time_ms = frames.len() as i64 * 40;
                frames.push(Frame {
                    format: format.clone(),
                    timestamps: Timestamps { decode_ms: time_ms, presentation_ms: time_ms },
                    data: Block::try_from(&bytes).unwrap().raw_frame_data().into(),
                });
            }
            _ => {}
        }
    }
    frames
}

fn decode_frames(frames: Vec<Frame>) -> Decoded {
    let build_request =
        |frame: Frame| Request::Frame { arrival_ms: frame.timestamps.decode_ms, frame };
    run_job(Input::Frames, None, frames.into_iter().map(build_request).collect())
}

#[test]
fn hevc_starts_at_a_distant_keyframe_and_not_with_gray_pictures() {
    let options = "-c:v libx265 -g 200 -x265-params log-level=none:bframes=0";
    let decoded = decode_frames(encode_frames(9, "hevc", options).split_off(10));
    assert_eq!((decoded.list_problems(), decoded.list_pictures().len()), (vec![], 25));
}

#[test]
fn h264_message_without_a_slice_is_no_error() {
    const ACCESS_UNIT_DELIMITER: [u8; 6] = [0, 0, 0, 2, 9, 0xf0];
    let frames = encode_frames(1, "h264", "").into_iter();
    let frames = frames
        .flat_map(|frame| [Frame { data: ACCESS_UNIT_DELIMITER.into(), ..frame.clone() }, frame]);
    let decoded = decode_frames(frames.collect());
    assert_eq!((decoded.list_problems(), decoded.list_pictures().len()), (vec![], 25));
}

#[test]
fn alternative_transfer_ends_with_its_message_without_parameter_sets_in_the_frames() {
    for (codec_name, options, message) in [
        ("h264", "-x264-params keyint=25", ":alternative-transfer=arib-std-b67"),
        ("hevc", "-c:v libx265 -x265-params log-level=none:bframes=0:info=0", ":atc-sei=18"),
    ] {
        let tags = "-color_trc bt2020-10 -color_primaries bt2020 -colorspace bt2020nc";
        let parts = [message, ""]
            .map(|own| encode_frames(1, codec_name, &format!("{options}{own} {tags}")));
        assert_eq!(parts[0][0].format, parts[1][0].format, "{codec_name}");
        let [changed, plain] = [parts.concat(), parts[1].clone()].map(decode_frames);
        let [changed, plain] = [&changed, &plain].map(Decoded::list_pictures);
        assert_eq!(changed.len(), 50, "{codec_name}");
        assert!(changed[0].2 != plain[0].2, "{codec_name}: HLG is not converted");
        assert!(changed[49].2 == plain[24].2, "{codec_name}: SDR is converted as HLG");
    }
}
