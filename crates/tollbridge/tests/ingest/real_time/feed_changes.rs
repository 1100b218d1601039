//! Feeds whose structure or timing changes within one connection.

use std::io::{BufRead, BufReader, Write};
use std::sync::Mutex;
use std::thread;

use tollbridge_media::encoder::Picture;

use super::*;

const TRANSPORT_BYTES_PER_SECOND: usize = 188 * 500;
const FLV_HEADER_BYTES: usize = 13;
const FLV_TAG_HEADER_BYTES: usize = 11;

/// A whole number of seconds of the pulse feed, from its own run of ffmpeg.
#[derive(Debug, Clone, Copy)]
pub(super) struct Part {
    duration_s: usize,
    /// Added to the timestamps that would continue the previous part.
    jump_ms: i64,
    frame_rate: &'static str,
    options: &'static str,
}

pub(super) fn build_part(duration_s: usize, options: &'static str) -> Part {
    Part { duration_s, jump_ms: 0, frame_rate: "25", options }
}

/// Returns the bytes of `parts` in `format`, in pieces with the time at which to send each.
pub(super) fn encode_parts(parts: &[Part], format: &str) -> Vec<(Duration, Vec<u8>)> {
    let (mut pieces, mut start_s) = (Vec::new(), 0);
    for &Part { duration_s, jump_ms, frame_rate, options } in parts {
        let offset_ms = 100_000 + start_s as i64 * 1000 + jump_ms;
        let input = build_pulse_input("320x180", frame_rate);
        let arguments = format!(
            "{input} -t {duration_s} {H264_OPTIONS} -output_ts_offset {offset_ms}ms {options} -f {format}"
        );
        let start_time = Duration::from_secs(start_s as u64);
        if format == "flv" {
            let bytes = run_ffmpeg(&format!("{arguments} -flvflags no_duration_filesize -"), &[]);
            let (header, mut tags) = bytes.split_at(FLV_HEADER_BYTES);
            pieces.extend(pieces.is_empty().then(|| (start_time, header.to_vec())));
            while let &[_, l2, l1, l0, t2, t1, t0, t3, ..] = tags {
                let length =
                    FLV_TAG_HEADER_BYTES + u32::from_be_bytes([0, l2, l1, l0]) as usize + 4;
                let mut tag = tags.split_off(..length).unwrap().to_vec();
                // ffmpeg gives the codec configurations the timestamp 0.
                let time_ms = i64::from(u32::from_be_bytes([t3, t2, t1, t0]));
                if time_ms == 0 {
                    tag[4..8]
                        .copy_from_slice(&(offset_ms as u32 - 80).rotate_left(8).to_be_bytes());
                }
                pieces.push((
                    start_time + Duration::from_millis((time_ms - offset_ms).max(0) as u64),
                    tag,
                ));
            }
        } else {
            // At a constant multiplex rate, a packet's position gives its time.
            let rate = TRANSPORT_BYTES_PER_SECOND * 8;
            let bytes = run_ffmpeg(&format!("{arguments} -muxrate {rate} -muxdelay 0.2 -"), &[]);
            pieces.extend(bytes.chunks(1316).enumerate().map(|(index, piece)| {
                let time_s = (index * 1316) as f64 / TRANSPORT_BYTES_PER_SECOND as f64;
                (start_time + Duration::from_secs_f64(time_s), piece.to_vec())
            }));
        }
        start_s += duration_s;
    }
    pieces
}

/// Sends `parts` in real time on one connection of `protocol`, or plays them as a `file`. Asserts
/// that the chunks are consecutive and last as long as the parts, and returns them.
fn play_parts(protocol: &str, parts: &[Part]) -> Vec<EncodedChunk> {
    play_parts_with_buffer(protocol, parts, None)
}

/// `jitter_buffer_ms` replaces the default of a live source.
fn play_parts_with_buffer(
    protocol: &str,
    parts: &[Part],
    jitter_buffer_ms: Option<u16>,
) -> Vec<EncodedChunk> {
    let pieces = encode_parts(parts, if protocol == "rtmp" { "flv" } else { "mpegts" });
    let chunks = if protocol == "file" {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, pieces.into_iter().flat_map(|(_, bytes)| bytes).collect::<Vec<_>>())
            .unwrap();
        read_chunks(&mut start_tall_encoder(file.path().to_str().unwrap()), usize::MAX)
    } else {
        send_pieces(protocol, pieces, jitter_buffer_ms)
    };
    let numbers: Vec<_> = chunks.iter().map(|encoded| encoded.chunk).collect();
    assert!(numbers.windows(2).all(|pair| pair[1] == pair[0] + 1), "skips in {numbers:?}");
    let expected_count = parts.iter().map(|part| part.duration_s * 5).sum::<usize>();
    assert!(
        chunks.len().abs_diff(expected_count) <= 3,
        "{} of {expected_count} chunks",
        chunks.len()
    );
    chunks
}

fn build_tall_config(source: &str) -> EncoderConfig {
    EncoderConfig { max_height: Some(540), ..build_config(source).unwrap() }
}

fn start_tall_encoder(source: &str) -> Encoder {
    Encoder::start(build_tall_config(source), 1000, Instant::now()).unwrap()
}

/// Returns all chunks, with the feed ended directly after the last piece.
fn send_pieces(
    protocol: &str,
    pieces: Vec<(Duration, Vec<u8>)>,
    jitter_buffer_ms: Option<u16>,
) -> Vec<EncodedChunk> {
    let mut config = build_tall_config(&format!("{protocol}://:0"));
    config.jitter_buffer_ms = jitter_buffer_ms.unwrap_or(config.jitter_buffer_ms);
    let mut encoder = Encoder::start(config, 1000, Instant::now()).unwrap();
    let suffix = if protocol == "rtmp" { "/live/key" } else { "?pkt_size=1316" };
    // The data format forwards the bytes unchanged.
    let arguments = format!(
        "-v info -nostats -probesize 32 -f data -i - -map 0 -c copy -flush_packets 1 -f data {}{suffix}",
        encoder.get_source()
    );
    let mut command = build_ffmpeg(&arguments);
    let mut sender = Sender(command.stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap());
    let mut pipe = sender.0.stdin.take().unwrap();
    let mut log = BufReader::new(sender.0.stderr.take().unwrap()).lines().map_while(Result::ok);
    thread::spawn(move || {
        // ffmpeg connects after it has probed some bytes. The feed's clock starts only then, so
        // that a slow start causes no backlog.
        let (mut pieces, mut byte_count) = (pieces.into_iter(), 0);
        while byte_count < 32 {
            let bytes = pieces.next().unwrap().1;
            pipe.write_all(&bytes).unwrap();
            byte_count += bytes.len();
        }
        assert!(log.any(|line| line.starts_with("Output #0")), "ffmpeg has not connected");
        thread::spawn(move || log.for_each(|line| eprintln!("{line}")));
        let start_time = Instant::now();
        for (time, bytes) in pieces {
            thread::sleep((start_time + time).saturating_duration_since(Instant::now()));
            pipe.write_all(&bytes).unwrap();
        }
    });
    let mut chunks = Vec::new();
    while sender.0.try_wait().unwrap().is_none() {
        if let Output::Chunk(encoded) = encoder.wait_for_output().unwrap() {
            chunks.push(encoded);
        }
    }
    assert!(sender.0.wait().unwrap().success(), "the sender was disconnected");
    encoder.end_feed();
    chunks.extend(read_chunks(&mut encoder, usize::MAX));
    chunks
}

/// Runs `check` on each case, on as many threads as there are cores, up to 8.
pub(super) fn run_cases<T: std::fmt::Debug + Send>(
    cases: impl IntoIterator<Item = T>,
    check: impl Fn(T) + Sync,
) {
    let queue = Mutex::new(Vec::from_iter(cases));
    let run_queue = || {
        for case in iter::from_fn(|| queue.lock().unwrap().pop()) {
            let builder = thread::Builder::new().name(format!("{case:?}"));
            thread::scope(|scope| drop(builder.spawn_scoped(scope, || check(case)).unwrap()));
        }
    };
    thread::scope(|scope| {
        for _ in 0..thread::available_parallelism().unwrap().get().min(8) {
            scope.spawn(run_queue);
        }
    });
}

/// Asserts the seconds of the feed that start with a flash and with a beep, and that the two are in
/// sync. The pulse at second 0 has no onset.
fn assert_pulses(chunks: &[EncodedChunk], flash_seconds: &[usize], beep_seconds: &[usize]) {
    let (flashes, beeps) = find_pulses(chunks);
    let list_seconds = |times_ms: &[usize]| -> Vec<_> {
        times_ms.iter().map(|time_ms| (time_ms + 500) / 1000).filter(|&second| second > 0).collect()
    };
    let message = format!("flashes at {flashes:?}, beeps at {beeps:?}");
    assert_eq!(list_seconds(&flashes), flash_seconds, "{message}");
    assert_eq!(list_seconds(&beeps), beep_seconds, "{message}");
    for flash_ms in flashes.iter().filter(|&&time_ms| time_ms > 500) {
        let mut offsets = beeps.iter().map(|beep_ms| beep_ms.abs_diff(*flash_ms));
        assert!(offsets.all(|offset_ms| !(61..500).contains(&offset_ms)), "{message}");
    }
}

#[test]
fn either_track_may_start_late_or_pause() {
    let parts = [(2, "-an"), (2, ""), (3, "-an"), (1, ""), (3, "-vn"), (2, "")];
    let parts = parts.map(|(duration_s, options)| build_part(duration_s, options));
    run_cases(["udp", "srt", "rtmp", "file"], |protocol| {
        let chunks = play_parts(protocol, &parts);
        assert_pulses(&chunks, &[1, 2, 3, 4, 5, 6, 7, 11, 12], &[2, 3, 7, 8, 9, 10, 11, 12]);
    });
}

#[test]
fn identifiers_and_codecs_may_change() {
    let transport_options = [
        "",
        "-mpegts_start_pid 0x200 -ar 22050 -ac 6",
        "-mpegts_service_id 7 -mpegts_pmt_start_pid 0x300 -c:v mpeg2video -c:a mp2 -ac 2",
        "-c:v libx265 -x265-params log-level=none -c:a libopus -ar 48000",
        "-c:a ac3 -mpegts_flags system_b",
        "-mpegts_flags latm",
    ];
    let flv_options =
        ["", "-ar 22050 -ac 6", "-c:v flv1 -c:a libmp3lame", "-profile:v high -s 480x270", "-ac 2"];
    let cases =
        [("udp", &transport_options[..]), ("file", &transport_options), ("rtmp", &flv_options)];
    run_cases(cases, |(protocol, options)| {
        let parts: Vec<_> = options.iter().map(|options| build_part(2, options)).collect();
        let seconds: Vec<_> = (1..parts.len() * 2).collect();
        assert_pulses(&play_parts(protocol, &parts), &seconds, &seconds);
    });
}

#[test]
fn timestamps_may_jump_and_wrap() {
    // MPEG-TS wraps at 2^33 / 90 ms, and RTMP needs its extended field from 2^24 ms.
    let cases = [("udp", (1 << 33) / 90), ("file", (1 << 33) / 90), ("rtmp", 1 << 24)];
    run_cases(cases, |(protocol, limit_ms)| {
        let jumps_ms = [0, -50_000, -51_000, -45_000, limit_ms - 109_000];
        let parts = jumps_ms.map(|jump_ms| Part { jump_ms, ..build_part(2, "") });
        let seconds: Vec<_> = (1..10).collect();
        assert_pulses(&play_parts(protocol, &parts), &seconds, &seconds);
    });
}

#[test]
fn frame_rate_may_fall_and_rise() {
    let cases =
        ["udp", "rtmp"].into_iter().flat_map(|protocol| [(protocol, ""), (protocol, "-an")]);
    run_cases(cases, |(protocol, options)| {
        let parts =
            ["50", "5", "2", "30"].map(|frame_rate| Part { frame_rate, ..build_part(2, options) });
        let seconds: Vec<_> = (1..8).collect();
        let beep_seconds = if options.is_empty() { &seconds[..] } else { &[] };
        // MPEG-TS holds each picture until the next, which is 500 ms at 2 frames/s. A buffer that
        // measured sound has made small then grows, which can split a pulse.
        let jitter_buffer_ms = (protocol == "udp" && options.is_empty()).then_some(600);
        let chunks = play_parts_with_buffer(protocol, &parts, jitter_buffer_ms);
        assert_pulses(&chunks, &seconds, beep_seconds);
    });
}

#[test]
fn resolution_follows_the_feed_up_and_down() {
    let parts = ["-s 640x360", "-s 1920x1080", "-s 320x240"].map(|options| build_part(2, options));
    run_cases(["udp", "rtmp"], |protocol| {
        let chunks = play_parts(protocol, &parts);
        let arguments = "-i - -map 0:v -noautoscale -fps_mode passthrough -f framecrc -";
        let listing =
            String::from_utf8(run_ffmpeg(arguments, &mux_chunks(&chunks, |_| 5))).unwrap();
        let rows = listing.lines().filter(|line| !line.starts_with('#'));
        let mut byte_counts: Vec<usize> =
            rows.map(|row| row.split(',').nth(4).unwrap().trim().parse().unwrap()).collect();
        byte_counts.dedup();
        assert_eq!(byte_counts, [360, 540, 360].map(Picture::get_byte_count));
        assert_pulses(&chunks, &[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5]);
    });
}

#[test]
fn reordered_pictures_stay_in_sync_when_the_frame_rate_changes() {
    let parts = ["25", "5", "25"].map(|frame_rate| Part { frame_rate, ..build_part(2, "-bf 3") });
    assert_pulses(&play_parts("file", &parts), &[1, 2, 3, 4, 5], &[1, 2, 3, 4, 5]);
}

#[test]
fn letterboxing_follows_the_sample_aspect_ratio() {
    let parts =
        ["-vf setsar=1", "-vf setsar=3/4", "-vf setsar=1"].map(|options| build_part(1, options));
    let stream = mux_chunks(&play_parts("file", &parts), |_| 5);
    let edges = run_ffmpeg("-i - -vf crop=16:16:0:0,scale=1:1,format=gray -f rawvideo -", &stream);
    let mut is_black: Vec<_> = edges.iter().map(|&level| level < 40).collect();
    is_black.dedup();
    assert_eq!(is_black, [false, true, false]);
}

#[test]
fn first_program_with_video_is_played() {
    let programs =
        "-map 0:a -map 0:v -map 0:a -program program_num=1:st=0 -program program_num=2:st=1:st=2";
    assert_pulses(&play_parts("file", &[build_part(3, programs)]), &[1, 2], &[1, 2]);
}

#[test]
fn srt_caller_may_pause_without_reconnecting() {
    let mut pieces = encode_parts(&[build_part(2, ""), build_part(3, "")], "mpegts");
    for (time, _) in pieces.iter_mut().filter(|(time, _)| time.as_secs() >= 2) {
        *time += Duration::from_secs(6);
    }
    let chunks = send_pieces("srt", pieces, None);
    assert_lip_sync(&chunks[chunks.len() - 14..]);
}

/// Returns the options that encode an RGB colour in a colour space, and tag it.
macro_rules! encode_colour {
    ($matrix:literal, $primaries:literal, $transfer:literal, $range:literal, $format:literal) => {
        concat!(
            "-vf format=gbrp,geq=r=60:g=160:b=50,zscale=pin=bt709:tin=bt709:npl=203",
            concat!(":m=", $matrix, ":p=", $primaries, ":t=", $transfer, ":r=", $range),
            concat!(" -colorspace ", $matrix, " -color_primaries ", $primaries),
            concat!(" -color_trc ", $transfer, " -color_range ", $range, " -pix_fmt ", $format),
        )
    };
}

#[test]
fn every_picture_is_converted_to_bt709() {
    let options = [
        encode_colour!("bt470bg", "bt709", "bt709", "tv", "yuv420p"),
        encode_colour!("bt2020nc", "bt2020", "arib-std-b67", "tv", "yuv420p10le"),
        encode_colour!("bt709", "bt709", "bt709", "pc", "yuv420p"),
        encode_colour!("bt2020nc", "bt2020", "smpte2084", "tv", "yuv420p10le"),
        encode_colour!("bt709", "bt709", "bt709", "tv", "yuv420p"),
        encode_colour!("bt2020nc", "bt2020", "bt709", "pc", "yuv422p10le"),
        encode_colour!("smpte170m", "bt709", "bt709", "pc", "yuv420p"),
    ];
    let parts = options.map(|options| build_part(1, options));
    run_cases(["udp", "mkv"], |protocol| {
        let chunks = if protocol == "mkv" {
            play_remuxed_file(&parts)
        } else {
            play_parts(protocol, &parts)
        };
        let filter = "crop=16:16,scale=1:1:flags=accurate_rnd+full_chroma_int,format=rgb24";
        let pixels =
            run_ffmpeg(&format!("-i - -vf {filter} -f rawvideo -"), &mux_chunks(&chunks, |_| 5));
        assert!(pixels.len() / 3 >= (parts.len() - 1) * 25);
        for (index, pixel) in pixels.chunks(3).enumerate() {
            let mut errors =
                pixel.iter().zip([60, 160, 50]).map(|(actual, expected)| actual.abs_diff(expected));
            assert!(errors.all(|error| error <= 6), "picture {index} is {pixel:?}");
        }
    });
}

/// Plays `parts` as one Matroska file, which ffmpeg demultiplexes.
fn play_remuxed_file(parts: &[Part]) -> Vec<EncodedChunk> {
    let bytes: Vec<_> =
        encode_parts(parts, "mpegts").into_iter().flat_map(|(_, bytes)| bytes).collect();
    let file = tempfile::NamedTempFile::new().unwrap();
    let arguments = "-i - -map 0 -c:v copy -c:a pcm_s16le -f matroska -";
    fs::write(&file, run_ffmpeg(arguments, &bytes)).unwrap();
    read_chunks(&mut start_tall_encoder(file.path().to_str().unwrap()), usize::MAX)
}

#[test]
fn tracks_of_a_file_may_start_late_or_pause() {
    let input = build_pulse_input("320x180", "25");
    let filters = "-vf select='not(between(t,6.5,9.5))' -af aselect='between(t,1.5,2.5)+gt(t,5.5)'";
    let arguments = format!(
        "{input} -t 10.8 {filters} {H264_OPTIONS} -c:a pcm_s16le -fps_mode passthrough -f matroska -"
    );
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, run_ffmpeg(&arguments, &[])).unwrap();
    let chunks = read_chunks(&mut start_tall_encoder(file.path().to_str().unwrap()), usize::MAX);
    assert_pulses(&chunks, &[1, 2, 3, 4, 5, 6, 10], &[2, 6, 7, 8, 9, 10]);
}
