//! The ingest executable alone, which decodes each feed as fast as it can.

use std::io::{BufReader, Write};
use std::num::NonZero;
use std::path::Path;
use std::process::{Command, Stdio};
use std::{fs, iter, thread};

use tempfile::NamedTempFile;
use tollbridge_media::ingest_protocol::{
    Input, Job, Report, Request, Selection, TrackKind, VERSION_ARGUMENT, encode_message,
    read_message,
};

use crate::INGEST_PROGRAM;
use crate::support::*;

mod files;
mod frames;
mod pictures;
mod selection;
mod transport_stream;

const FEED_OPTIONS: &str =
    "-c:v libx264 -preset:v ultrafast -g 25 -pix_fmt yuv420p -c:a aac -strict -2";

/// All reports of one process.
struct Decoded(Vec<Report>);

impl Decoded {
    /// Returns the time, the height and the planes of each picture.
    fn list_pictures(&self) -> Vec<(i64, u32, &[u8])> {
        let pictures = self.0.iter().filter_map(|report| match report {
            Report::Picture { time_ms, height, data } => Some((*time_ms, *height, &data[..])),
            _ => None,
        });
        pictures.collect()
    }

    /// Returns the duration of the sound that is not silent.
    fn measure_sound_ms(&self) -> usize {
        let lengths = self.0.iter().filter_map(|report| match report {
            Report::Sound { samples, .. }
                if samples.iter().flatten().any(|sample| sample.unsigned_abs() > 200) =>
            {
                Some(samples.len())
            }
            _ => None,
        });
        lengths.sum::<usize>() / 48
    }

    /// Returns the reports of loss, errors, truncation and refusal.
    fn list_problems(&self) -> Vec<&Report> {
        use Report::{DecodeError, Loss, Refusal, Truncation};
        let is_problem = |report: &&Report| {
            matches!(report, Loss { .. } | DecodeError { .. } | Truncation { .. } | Refusal { .. })
        };
        self.0.iter().filter(is_problem).collect()
    }

    fn get_refusal(&self) -> &str {
        match self.list_problems().last() {
            Some(Report::Refusal { cause }) => cause,
            problem => panic!("the last problem is {problem:?}"),
        }
    }

    /// Asserts that all of `duration_s` seconds of [`encode_feed`] has been decoded without a problem.
    #[track_caller]
    fn assert_complete(&self, duration_s: usize, case: &str) {
        assert_eq!(self.list_problems(), Vec::<&Report>::new(), "{case}");
        let times_ms: Vec<_> = self.list_pictures().iter().map(|picture| picture.0).collect();
        assert_eq!(times_ms.len(), duration_s * 25, "{case}");
        let is_regular = times_ms.windows(2).all(|pair| (pair[1] - pair[0] - 40).abs() <= 1);
        assert!(is_regular, "{case}: pictures at {times_ms:?}");
        let sound_ms = self.measure_sound_ms();
        assert!(sound_ms.abs_diff(duration_s * 1000) <= 100, "{case}: {sound_ms} ms of sound");
    }
}

fn run_job(input: Input, program: Option<u16>, requests: Vec<Request>) -> Decoded {
    run_process(&Job { program, ..build_job(input) }, requests)
}

fn build_job(input: Input) -> Job {
    let heights = vec![360, 540, 720];
    Job {
        input,
        heights,
        program: None,
        audio_track: None,
        selection: Selection::default(),
        is_high_frame_rate: false,
    }
}

fn run_process(job: &Job, requests: Vec<Request>) -> Decoded {
    let mut command = Command::new(INGEST_PROGRAM);
    command
        .arg(VERSION_ARGUMENT)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null());
    let mut child = command.spawn().unwrap();
    let (mut stdin, mut stdout) =
        (child.stdin.take().unwrap(), BufReader::new(child.stdout.take().unwrap()));
    let is_file = matches!(job.input, Input::File { .. });
    let job = encode_message(job);
    let writer = thread::spawn(move || {
        // A process that refuses its input does not read the rest.
        let _ = iter::once(job)
            .chain(requests.iter().map(encode_message))
            .try_for_each(|bytes| stdin.write_all(&bytes));
        // The end of the requests would abort a file.
        is_file.then_some(stdin)
    });
    let reports = iter::from_fn(|| read_message(&mut stdout).ok()).collect();
    assert!(child.wait().unwrap().success());
    drop(writer.join().unwrap());
    Decoded(reports)
}

fn decode_path(path: &Path, start_ms: i64) -> Decoded {
    let input = Input::File { path: path.into(), start_ms, has_splice: false, initial_length: 0 };
    run_job(input, None, vec![Request::SetReadLimit { time_ms: i64::MAX }])
}

fn decode_file(bytes: &[u8]) -> Decoded {
    let file = NamedTempFile::new().unwrap();
    fs::write(&file, bytes).unwrap();
    decode_path(file.path(), 0)
}

/// Passes `bytes` as a live transport stream whose datagrams arrive evenly over `duration_s`.
fn decode_datagrams(bytes: &[u8], duration_s: usize, program: Option<u16>) -> Decoded {
    let requests = bytes.chunks(1316).enumerate().map(|(index, data)| Request::Bytes {
        arrival_ms: (index * 1316 * duration_s * 1000 / bytes.len()) as i64,
        data: data.into(),
    });
    run_job(Input::TransportStream, program, requests.collect())
}

/// Returns the seekable file that ffmpeg writes with `arguments`.
fn encode_file(arguments: &str) -> Vec<u8> {
    let file = NamedTempFile::new().unwrap();
    assert!(
        build_ffmpeg(arguments).arg("-y").arg(file.path()).status().unwrap().success(),
        "{arguments}"
    );
    fs::read(file).unwrap()
}

/// Returns a moving picture at 25 frames/s and a tone. `options` name the container.
fn encode_feed(duration_s: usize, options: &str) -> Vec<u8> {
    let inputs = "-f lavfi -i testsrc2=320x180:25 -f lavfi -i sine=r=48000";
    encode_file(&format!("{inputs} -t {duration_s} {FEED_OPTIONS} {options}"))
}

#[test]
fn chosen_audio_track_plays_with_its_channels_and_no_other_replaces_it() {
    let data = encode_file(&format!(
        "-f lavfi -i color=gray[out0];aevalsrc=0.25|0.25[out1];aevalsrc=0.5|-0.5[out2];aevalsrc=0.5[out3] \
         -map 0 -t 3 {FEED_OPTIONS} -c:a mp2 -f mpegts"
    ));
    for (number, expected_quarters) in
        [(1, Some([1, 1])), (2, Some([2, -2])), (3, Some([2, 2])), (4, None)]
    {
        let job = Job { audio_track: NonZero::new(number), ..build_job(Input::TransportStream) };
        let decoded = run_process(&job, vec![Request::Bytes { arrival_ms: 0, data: data.clone() }]);
        let mut samples = decoded.0.iter().flat_map(|report| match report {
            Report::Sound { samples, .. } => samples.as_slice(),
            _ => &[],
        });
        let count_quarters = |value| (f64::from(value) / 8192.0).round() as i32;
        assert_eq!(samples.nth(48_000).map(|sample| sample.map(count_quarters)), expected_quarters);
    }
}

#[test]
fn high_frame_rate_keeps_each_picture_or_field_up_to_60_per_second() {
    for (rate, options, expected_count) in
        [(60, "", 60), (100, "", 50), (50, "-vf interlace -flags +ildct", 50)]
    {
        let data = encode_file(&format!(
            "-f lavfi -i testsrc2=320x180:{rate} -t 1 {FEED_OPTIONS} {options} -f mpegts"
        ));
        let job = Job { is_high_frame_rate: true, ..build_job(Input::TransportStream) };
        let decoded = run_process(&job, vec![Request::Bytes { arrival_ms: 0, data }]);
        let times_ms: Vec<_> = decoded.list_pictures().iter().map(|picture| picture.0).collect();
        assert_eq!(times_ms.len(), expected_count, "{rate} {options}");
        assert!(times_ms.windows(2).all(|pair| (16..=20).contains(&(pair[1] - pair[0]))));
    }
}

#[test]
fn only_the_ingest_executable_loads_libav() {
    for (program, is_expected) in
        [(env!("CARGO_BIN_EXE_tollbridge"), false), (INGEST_PROGRAM, true)]
    {
        let libraries = Command::new("ldd").arg(program).output().unwrap().stdout;
        assert_eq!(
            String::from_utf8_lossy(&libraries).contains("libavcodec"),
            is_expected,
            "{program}"
        );
    }
}

#[test]
fn publisher_of_another_version_is_refused() {
    let output = Command::new(INGEST_PROGRAM).arg("--publisher-version=0.0.0").output().unwrap();
    assert!(!output.status.success());
    assert!(String::from_utf8_lossy(&output.stderr).contains(env!("CARGO_PKG_VERSION")));
}
