//! The whole pipeline, fed by ffmpeg as a broadcaster's encoder would feed it.

use std::net::{TcpListener, TcpStream};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, iter};

use tollbridge_media::encoder::{
    EncodedChunk, Encoder, EncoderConfig, EncoderError, Output, Secret, Source,
};
use tollbridge_media::ingest_protocol::PROGRAM_NAME;

use crate::INGEST_PROGRAM;
use crate::support::*;

mod contribution;
mod feed_changes;
mod files;
mod h264;
mod rtmp;

const TIMEOUT: Duration = Duration::from_secs(30);
const SECRET: &str = "correct-0123456789";
const H264_OPTIONS: &str = "-c:v libx264 -preset ultrafast -g 15 -pix_fmt yuv420p -c:a aac";

/// Returns the input arguments of a gray feed with a flash and a beep at the start of each second.
fn build_pulse_input(size: &str, frame_rate: &str) -> String {
    let pulse = "'lt(mod(t,1),0.2)'";
    format!(
        "-f lavfi -i color=0x505050:{size}:{frame_rate},drawbox=c=white:t=fill:enable={pulse}[out0];\
         aevalsrc=0.5*sin(4000*t)*{pulse}[out1]"
    )
}

fn build_config(source: &str) -> Result<EncoderConfig, EncoderError> {
    Ok(EncoderConfig {
        ingest_program: INGEST_PROGRAM.into(),
        max_height: Some(HEIGHT),
        max_cores: Some(2),
        ..EncoderConfig::new(source.parse()?)
    })
}

fn start_encoder(source: &str, secret: Option<&str>) -> Result<Encoder, EncoderError> {
    let secret = secret.map(|text| Secret::new(text.into()));
    Encoder::start(EncoderConfig { secret, ..build_config(source)? }, 1000, Instant::now())
}

/// Returns the next `chunk_count` chunks, or fewer at the end of the source.
fn read_chunks(encoder: &mut Encoder, chunk_count: usize) -> Vec<EncodedChunk> {
    let deadline = Instant::now() + TIMEOUT;
    let read_chunk = || loop {
        assert!(Instant::now() < deadline, "no feed from {}", encoder.get_source());
        match encoder.wait_for_output().unwrap() {
            Output::Chunk(encoded) => return Some(encoded),
            Output::NoFeed => {}
            Output::End => return None,
        }
    };
    iter::from_fn(read_chunk).take(chunk_count).collect()
}

fn wait_for_stall(encoder: &mut Encoder) {
    let mut outputs = iter::repeat_with(|| encoder.wait_for_output().unwrap()).take(50);
    assert!(outputs.any(|output| matches!(output, Output::NoFeed)));
}

/// Returns the times at which `values`, which are `interval_ms` apart, rise above `threshold`.
fn find_onsets(values: &[f64], threshold: f64, interval_ms: usize) -> Vec<usize> {
    let onsets = (1..values.len())
        .filter(|&index| values[index - 1] <= threshold && values[index] > threshold);
    onsets.map(|index| index * interval_ms).collect()
}

/// Returns the start times in milliseconds of the flashes and of the beeps in the muxed chunks.
fn find_pulses(chunks: &[EncodedChunk]) -> (Vec<usize>, Vec<usize>) {
    let stream = mux_chunks(chunks, |_| 5);
    let filter = "fps=100,crop=iw/4:ih/4,scale=1:1,format=gray";
    let pixels = run_ffmpeg(&format!("-i - -vf {filter} -f rawvideo -"), &stream);
    let flashes = find_onsets(&pixels.into_iter().map(f64::from).collect::<Vec<_>>(), 170.0, 10);
    let samples = run_ffmpeg("-i - -ac 1 -ar 8000 -f u8 -", &stream);
    let peaks = samples.chunks(80).map(|block| f64::from(*block.iter().max().unwrap()));
    (flashes, find_onsets(&peaks.collect::<Vec<_>>(), 135.0, 10))
}

/// Asserts that the muxed chunks hold at least two flashes, each with a beep at the same time.
fn assert_lip_sync(chunks: &[EncodedChunk]) {
    let (flashes, beeps) = find_pulses(chunks);
    let inner_flashes = flashes.iter().filter(|&&time_ms| time_ms > 100);
    let offsets: Vec<_> = inner_flashes
        .filter_map(|flash_ms| beeps.iter().map(|beep_ms| beep_ms.abs_diff(*flash_ms)).min())
        .collect();
    let is_in_sync = offsets.len() >= 2 && offsets.iter().all(|&offset_ms| offset_ms <= 60);
    assert!(is_in_sync, "flashes at {flashes:?}, beeps at {beeps:?}");
}

/// An ffmpeg process that sends the pulse feed in real time until it is dropped.
struct Sender(Child);

impl Sender {
    fn start(output_arguments: &str) -> Self {
        let input = build_pulse_input("320x180", "30");
        let mut command = build_ffmpeg(&format!("-re {input} {H264_OPTIONS} {output_arguments}"));
        Self(command.stderr(Stdio::null()).spawn().unwrap())
    }

    fn assert_refused(mut self, encoder: &mut Encoder) {
        let deadline = Instant::now() + TIMEOUT;
        while self.0.try_wait().unwrap().is_none() {
            assert!(matches!(encoder.wait_for_output().unwrap(), Output::NoFeed));
            assert!(Instant::now() < deadline, "the sender is still connected");
        }
    }
}

impl Drop for Sender {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Returns the id of the ingest process that is a child of this one.
fn find_decoder() -> Option<String> {
    let parent_id = std::process::id().to_string();
    let output =
        Command::new("pgrep").args(["-P", &parent_id, "-f", PROGRAM_NAME]).output().unwrap();
    String::from_utf8(output.stdout).unwrap().lines().next().map(str::to_owned)
}

fn kill_decoder() {
    signal_decoder("-KILL");
}

fn signal_decoder(signal: &str) {
    let process_id = find_decoder().unwrap();
    assert!(Command::new("kill").args([signal, &process_id]).status().unwrap().success());
}

/// Checks that the feed plays, and that it resumes after the sender returns.
fn assert_reconnection(encoder: &mut Encoder, output_arguments: &str) -> Sender {
    let sender = Sender::start(output_arguments);
    let mut chunks = read_chunks(encoder, 2);
    drop(sender);
    wait_for_stall(encoder);
    let sender = Sender::start(output_arguments);
    chunks.extend(read_chunks(encoder, 12));
    assert!(chunks[2].chunk > chunks[1].chunk + 1);
    assert_eq!(chunks[2].switch_mask, 0b11111);
    assert_lip_sync(&chunks[2..]);
    sender
}

#[test]
fn test_pattern_follows_the_clock_and_the_controls() {
    let start_time = Instant::now();
    let mut encoder = start_encoder("test", None).unwrap();
    let first = read_chunks(&mut encoder, 1).remove(0);
    assert!(start_time.elapsed() >= Duration::from_millis(200) * (first.chunk - 1000));

    let layer_kbps = [300, 900, 1800, 3000, 4500];
    encoder.set_layer_kbps(layer_kbps).unwrap();
    assert!(encoder.set_layer_kbps([300, 300, 1800, 3000, 4500]).is_err());
    let mut chunks = Vec::new();
    for _ in 0..3 {
        encoder.request_keyframe();
        chunks.extend(read_chunks(&mut encoder, 3));
    }
    assert!(chunks.iter().any(|encoded| encoded.chunk % 5 != 0 && encoded.switch_mask != 0));
    let changed = chunks.iter().find(|encoded| encoded.layer_kbps == layer_kbps).unwrap();
    assert_eq!(changed.switch_mask, 0b11111);

    kill_decoder();
    assert_eq!(read_chunks(&mut encoder, 12).len(), 12);
    drop(encoder);
    assert_eq!(find_decoder(), None);
}

#[test]
fn ordinary_files_play_to_their_end_in_sync() {
    let cases = [
        ("1280x720", "60000/1001", "-ac 6", "mp4", 30),
        ("720x576", "25", "-vf setsar=64/45,setfield=tff -flags +ildct", "ts", 25),
        ("202x480", "50", "-ar 22050", "mkv", 25),
        ("1000x250", "24", "-an", "mov", 25),
    ];
    let directory = tempfile::tempdir().unwrap();
    std::thread::scope(|scope| {
        for (size, frame_rate, options, extension, expected_frame_rate) in cases {
            let path = directory.path().join(format!("-a b:c%d.{extension}"));
            scope.spawn(move || {
                let input = build_pulse_input(size, frame_rate);
                let mut command = build_ffmpeg(&format!("{input} -t 3 {H264_OPTIONS} {options}"));
                assert!(command.arg(&path).status().unwrap().success());
                let mut encoder = start_encoder(path.to_str().unwrap(), None).unwrap();
                let mut chunks = read_chunks(&mut encoder, 2);
                assert_eq!(
                    encoder.get_status().ingest.output_frame_rate,
                    expected_frame_rate,
                    "{size}"
                );
                chunks.extend(read_chunks(&mut encoder, 100));
                assert!((15..=16).contains(&chunks.len()), "{size}: {} chunks", chunks.len());
                if options != "-an" {
                    assert_lip_sync(&chunks);
                }
            });
        }
    });
}

#[test]
fn transport_stream_with_timestamp_jumps_plays_without_a_gap() {
    let input = build_pulse_input("320x180", "25");
    let parts = [5000, 20, 25].map(|offset_s| {
        run_ffmpeg(
            &format!("{input} -t 1 {H264_OPTIONS} -output_ts_offset {offset_s} -f mpegts -"),
            &[],
        )
    });
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, parts.concat()).unwrap();
    let chunks = read_chunks(&mut start_encoder(file.path().to_str().unwrap(), None).unwrap(), 100);
    assert!((15..=17).contains(&chunks.len()), "{} chunks", chunks.len());
    assert_lip_sync(&chunks);
}

#[test]
fn unreadable_sources_name_the_cause() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name).to_str().unwrap().to_owned();
    fs::write(get_path("text.mp4"), "not a video").unwrap();
    fs::write(get_path("sound.wav"), run_ffmpeg("-f lavfi -i sine=d=1 -f wav -", &[])).unwrap();
    let occupied = TcpListener::bind("127.0.0.1:0").unwrap();
    for (source, expected_cause) in [
        (get_path("absent.mp4"), "NotFound"),
        (get_path("text.mp4"), "Invalid data found"),
        (get_path("sound.wav"), "no video stream"),
        (format!("rtmp://{}", occupied.local_addr().unwrap()), "AddrInUse"),
    ] {
        let error = start_encoder(&source, None).map_or_else(Some, |mut encoder| {
            iter::repeat_with(|| encoder.wait_for_output()).take(100).find_map(Result::err)
        });
        let error = error.unwrap();
        assert!(error.to_string().contains(&source), "{error}");
        assert!(format!("{error:?}").contains(expected_cause), "{error:?}");
    }
}

#[test]
fn srt_enforces_the_passphrase_and_survives_a_reconnection() {
    let mut encoder = start_encoder("srt://:0", Some(SECRET)).unwrap();
    let output = format!("-f mpegts {}?pkt_size=1316", encoder.get_source());
    Sender::start(&output).assert_refused(&mut encoder);
    Sender::start(&format!("{output}&passphrase=wrong-0123456789")).assert_refused(&mut encoder);
    assert_reconnection(&mut encoder, &format!("{output}&passphrase={SECRET}&pbkeylen=32"));
}

#[test]
fn rtmp_enforces_the_key_and_survives_a_reconnection_and_a_killed_decoder() {
    let mut encoder = start_encoder("rtmp://:0", Some(SECRET)).unwrap();
    let Source::Rtmp(address) = *encoder.get_source() else { unreachable!() };
    let _idle_clients: Vec<_> = (0..20).map(|_| TcpStream::connect(address).unwrap()).collect();
    Sender::start(&format!("-f flv rtmp://{address}/live/wrong")).assert_refused(&mut encoder);
    let _sender =
        assert_reconnection(&mut encoder, &format!("-f flv rtmp://{address}/live/{SECRET}"));

    kill_decoder();
    let chunks = read_chunks(&mut encoder, 31);
    assert_lip_sync(&chunks[15..]);
}

#[test]
fn udp_feed_survives_a_reconnection() {
    let mut encoder = start_encoder("udp://:0", None).unwrap();
    let output = format!("-f mpegts {}?pkt_size=1316", encoder.get_source());
    assert_reconnection(&mut encoder, &output);
}

/// Each further arena of glibc's allocator is in a region of its own, aligned to 64 MiB.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
#[test]
fn concurrent_threads_share_allocator_arenas_once_an_encoder_runs() {
    const THREAD_COUNT: usize = 16;
    let _encoder = start_encoder("udp://:0", None).unwrap();
    let barrier = std::sync::Barrier::new(THREAD_COUNT);
    let find_region = || {
        let block = std::hint::black_box(vec![1_u8; 4096]);
        barrier.wait();
        block.as_ptr().addr() >> 26
    };
    let regions = std::thread::scope(|scope| {
        let threads = [(); THREAD_COUNT].map(|()| scope.spawn(find_region));
        std::collections::BTreeSet::from(threads.map(|thread| thread.join().unwrap()))
    });
    assert!(regions.len() <= 4, "{regions:x?}");
}
