//! The ffmpeg command line that turns one track of a feed into raw pictures or mono sound.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::{Command, Stdio};

use super::packet::{Container, TrackKind};
use super::picture_format::PictureFormat;
use crate::encoder::raw::get_width;
use crate::payload::AUDIO_SAMPLE_RATE;

const PROGRAM: &str = "ffmpeg";
/// Writes each frame as one `framecrc` line, which has its time and length, and then its bytes.
/// ffmpeg's Matroska muxer would hold a frame until the next one.
const OUTPUT_URL: &str = "[f=framecrc:flush_packets=1]pipe:1|[f=data:flush_packets=1]pipe:1";

/// What ffmpeg reads.
#[derive(Debug, Clone, Copy)]
pub(super) enum Input<'a> {
    TestPattern,
    /// A file, with timestamps that count from `start_ms`.
    File {
        path: &'a Path,
        start_ms: i64,
    },
    /// One track on standard input.
    Pipe(Container),
}

/// The settings of one ffmpeg process.
#[derive(Debug, Clone, Copy)]
pub(super) struct DecoderConfig<'a> {
    pub(super) kind: TrackKind,
    pub(super) input: Input<'a>,
    /// The time on the timeline of the input's timestamp 0.
    pub(super) offset_ms: i64,
    /// The time on the timeline before which pictures are decoded but not output.
    pub(super) first_picture_ms: i64,
    pub(super) picture_format: PictureFormat,
}

pub(super) fn check_ffmpeg() -> io::Result<()> {
    Command::new(PROGRAM).arg("-version").output().map(drop)
}

/// Returns a command that writes PCM, or raw video of at most `max_height` rows, to its standard
/// output.
pub(super) fn build_command(config: &DecoderConfig, max_height: u32) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args("-nostdin -hide_banner -nostats -loglevel repeat+level+info".split(' '));
    command.args(["-max_error_rate", "1", "-threads"]);
    command.arg(config.picture_format.get_thread_count().to_string());
    add_input(&mut command, config, max_height);
    match config.kind {
        TrackKind::Video => {
            let first_ms = config.first_picture_ms.saturating_sub(config.offset_ms);
            command.args([
                "-map",
                "0:V:0",
                "-vf",
                &config.picture_format.build_filter(first_ms, max_height),
            ]);
            // Timestamps and sizes pass through, so that the buffer sees gaps and size changes.
            command.args(
                "-fps_mode passthrough -enc_time_base 1:1000 -noautoscale -c:v rawvideo".split(' '),
            );
            // A threaded encoder would hold pictures. The filters, whose threads work on slices,
            // would inherit its limit.
            command.args(["-threads", "1", "-filter_threads", "0"])
        }
        TrackKind::Audio => command
            .args("-map 0:a:0 -c:a pcm_s16le -ac 1 -ar".split(' '))
            .arg(AUDIO_SAMPLE_RATE.to_string()),
    };
    command.args(["-f", "tee", OUTPUT_URL]);
    if matches!(config.input, Input::File { .. }) {
        // ffmpeg derives a file's start time and discontinuities from the streams that it reads.
        // This output makes the processes of both tracks read the same ones.
        command.args("-map 0:V:0? -map 0:a:0? -c copy -f null -".split(' '));
    }
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // The terminal's interrupt is for the publisher, which then ends ffmpeg itself.
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    command
}

fn add_input(command: &mut Command, config: &DecoderConfig, max_height: u32) {
    match config.input {
        Input::TestPattern => {
            command.args(["-f", "lavfi", "-i", &build_test_graph(config.kind, max_height)])
        }
        Input::File { path, start_ms } => {
            if start_ms > 0 {
                command.args(["-ss", &format!("{start_ms}ms")]);
            }
            // The prefix and the allowlist keep a file name or playlist from opening a connection.
            let mut url = OsString::from("file:");
            url.push(path);
            command.args(["-protocol_whitelist", "file", "-i"]).arg(url)
        }
        Input::Pipe(container) => {
            // The header names the codec, so probing would only delay the first frame.
            command.args("-copyts -probesize 32 -analyzeduration 1 -fpsprobesize 0".split(' '));
            if config.kind == TrackKind::Audio {
                // The demultiplexer would fill in timestamps by the first frame's sample rate.
                command.args(["-fflags", "+nofillin"]);
            }
            command.args(match container {
                Container::Matroska => "-f matroska -i pipe:0".split(' '),
                Container::Flv => "-f flv -i pipe:0".split(' '),
                Container::TransportStream => "-scan_all_pmts 0 -f mpegts -i pipe:0".split(' '),
            })
        }
    };
}

fn build_test_graph(kind: TrackKind, height: u32) -> String {
    let width = get_width(height);
    let pulse = "lt(mod(t,1),0.07)";
    match kind {
        TrackKind::Video => format!(
            "testsrc2=size={width}x{height}:rate=25,\
             drawbox=x=iw*0.9:y=ih*0.04:w=iw*0.08:h=iw*0.08:color=white:t=fill:enable='{pulse}',\
             drawtext=text='%{{pts\\:hms}}':font=monospace:fontsize=h/7:fontcolor=white:box=1:\
             boxcolor=black:boxborderw=12:x=(w-tw)/2:y=(h-lh)/2"
        ),
        TrackKind::Audio => {
            format!("aevalsrc='0.2*sin(2*PI*880*t)*{pulse}':sample_rate={AUDIO_SAMPLE_RATE}")
        }
    }
}
