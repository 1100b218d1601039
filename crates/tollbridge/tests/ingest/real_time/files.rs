//! How a source file ends, loops and recovers.

use tempfile::NamedTempFile;

use super::*;

fn create_file(arguments: &str) -> NamedTempFile {
    let file = NamedTempFile::new().unwrap();
    assert!(build_ffmpeg(arguments).arg("-y").arg(file.path()).status().unwrap().success());
    file
}

fn create_clip(frame_rate: f64, picture_s: u32, sound_s: u32) -> NamedTempFile {
    create_file(&format!(
        "-f lavfi -i testsrc2=320x180:{frame_rate}:d={picture_s} -f lavfi -i sine=d={sound_s} \
         {H264_OPTIONS} -movflags faststart -f mp4"
    ))
}

fn start_file_encoder(file: &NamedTempFile, loop_file: bool) -> Encoder {
    let config = build_config(file.path().to_str().unwrap()).unwrap();
    Encoder::start(EncoderConfig { loop_file, ..config }, 0, Instant::now()).unwrap()
}

#[test]
fn truncated_file_plays_and_then_fails() {
    let file = create_clip(25.0, 8, 8);
    file.as_file().set_len(file.as_file().metadata().unwrap().len() / 4).unwrap();
    let mut encoder = start_file_encoder(&file, false);
    assert_eq!(read_chunks(&mut encoder, 8).len(), 8);
    let error = iter::repeat_with(|| encoder.wait_for_output()).find_map(Result::err).unwrap();
    assert!(error.to_string().contains("is truncated"), "{error}");
}

/// At this frame rate, the demultiplexer reads about 5 s ahead of the 14 s.
fn create_long_clip(format: &str) -> NamedTempFile {
    create_file(&format!("-f lavfi -i testsrc2=320x180:100:d=14 {H264_OPTIONS} -f {format}"))
}

fn truncate_to_half(file: &NamedTempFile, packet_bytes: u64) {
    let packet_count = file.as_file().metadata().unwrap().len() / packet_bytes;
    file.as_file().set_len(packet_count / 2 * packet_bytes).unwrap();
}

#[track_caller]
fn assert_truncation(encoder: &mut Encoder) {
    let result = iter::repeat_with(|| encoder.wait_for_output())
        .find(|result| matches!(result, Ok(Output::End) | Err(_)));
    let error = result.unwrap().expect_err("the file has ended without an error");
    assert!(error.to_string().contains("is truncated"), "{error}");
}

#[test]
fn file_that_is_truncated_between_packets_while_it_plays_fails() {
    // Neither format states a duration.
    feed_changes::run_cases([("mpegts", 188), ("vob", 2048)], |(format, packet_bytes)| {
        let file = create_long_clip(format);
        let mut encoder = start_file_encoder(&file, false);
        read_chunks(&mut encoder, 1);
        truncate_to_half(&file, packet_bytes);
        assert_truncation(&mut encoder);
    });
}

#[test]
fn file_that_has_shrunk_fails_after_its_decoder_is_killed() {
    let file = create_long_clip("mpegts");
    let mut encoder = start_file_encoder(&file, false);
    read_chunks(&mut encoder, 1);
    truncate_to_half(&file, 188);
    kill_decoder();
    assert_truncation(&mut encoder);
}

#[test]
fn file_that_has_regrown_after_its_reading_ended_fails() {
    let file = create_long_clip("h264");
    let data = fs::read(&file).unwrap();
    let mut encoder = start_file_encoder(&file, false);
    read_chunks(&mut encoder, 1);
    file.as_file().set_len(0).unwrap();
    // These chunks make the demultiplexer read on, and leave seconds of packets to decode.
    read_chunks(&mut encoder, 12);
    fs::write(&file, data).unwrap();
    assert_truncation(&mut encoder);
}

#[test]
fn last_picture_is_not_frozen_while_the_sound_finishes() {
    let file = create_clip(25.0, 1, 4);
    let (mut encoder, mut chunk_count) = (start_file_encoder(&file, false), 0);
    while !read_chunks(&mut encoder, 1).is_empty() {
        assert!(!encoder.get_status().is_picture_frozen);
        chunk_count += 1;
    }
    assert!(chunk_count >= 20, "{chunk_count} chunks");
}

#[test]
fn end_does_not_wait_for_a_distant_picture() {
    let file = create_clip(0.05, 60, 60);
    let mut encoder = start_file_encoder(&file, false);
    read_chunks(&mut encoder, 1);
    encoder.end_feed();
    assert!(read_chunks(&mut encoder, 15).len() < 15);
}

#[test]
fn looped_still_image_plays() {
    let file = create_file("-f lavfi -i testsrc2=320x180 -frames 1 -c:v png -f image2pipe");
    let mut encoder = start_file_encoder(&file, true);
    assert_eq!(read_chunks(&mut encoder, 15).len(), 15);
    assert!(!encoder.get_status().is_picture_frozen);
}

#[test]
fn file_continues_after_its_decoder_hangs() {
    let file = create_clip(25.0, 5, 5);
    let mut encoder = start_file_encoder(&file, false);
    read_chunks(&mut encoder, 1);
    signal_decoder("-STOP");
    assert!(read_chunks(&mut encoder, usize::MAX).len() >= 24);
    assert!(encoder.get_status().ingest.restart_count >= 1);
}

#[test]
fn transport_stream_in_a_named_pipe_plays() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("pipe");
    assert!(Command::new("mkfifo").arg(&path).status().unwrap().success());
    let _sender = Sender::start(&format!("-y -f mpegts {}", path.display()));
    assert_eq!(read_chunks(&mut start_encoder(path.to_str().unwrap(), None).unwrap(), 3).len(), 3);
}

#[test]
fn picture_before_minutes_of_sound_is_frozen_only_if_the_video_resumes() {
    let cases =
        ["mp4", "matroska", "flv", "mpegts"].map(|format| [(format, false), (format, true)]);
    for (format, is_resuming) in cases.concat() {
        let file = create_file(&format!(
            "-f lavfi -i testsrc2=64x36:5:d={},select='lt(t,1)+gt(t,249)' -f lavfi -i anullsrc=cl=mono:d=250 \
             {H264_OPTIONS} -fps_mode passthrough -max_interleave_delta 0 -pes_payload_size 0 -f {format}",
            if is_resuming { 250 } else { 1 }
        ));
        let mut encoder = start_file_encoder(&file, false);
        read_chunks(&mut encoder, 18);
        // The search for later video runs beside the playback.
        let is_expected = (0..50).any(|_| {
            read_chunks(&mut encoder, 1);
            encoder.get_status().is_picture_frozen == is_resuming
        });
        assert!(is_expected, "{format}, is_resuming = {is_resuming}");
    }
}
