//! The ffmpeg command line that turns any feed into raw 16:9 pictures and mono sound.

use std::ffi::OsString;
use std::io;
use std::path::Path;
use std::process::{Command, Stdio};

use crate::encoder::ladder;
use crate::encoder::raw::get_width;
use crate::payload::AUDIO_SAMPLE_RATE;

const PROGRAM: &str = "ffmpeg";

/// What ffmpeg reads.
#[derive(Debug, Clone, Copy)]
pub(super) enum Input<'a> {
    TestPattern,
    File {
        path: &'a Path,
        start_ms: i64,
    },
    /// MPEG-TS on standard input.
    TransportStream,
    /// FLV on standard input.
    Flv,
}

pub(super) fn check_ffmpeg() -> io::Result<()> {
    Command::new(PROGRAM).arg("-version").output().map(drop)
}

/// Returns a command that writes Matroska to its standard output: raw video of at most
/// `max_height` rows as track 1, and PCM as track 2 if the feed has sound.
pub(super) fn build_command(input: Input, max_height: u32) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args("-nostdin -hide_banner -nostats -loglevel error".split(' '));
    add_input(&mut command, input, max_height);
    command.args("-map 0:V:0 -map 0:a:0? -map_metadata -1 -map_chapters -1".split(' '));
    // Timestamps pass through, so that the buffer sees gaps and jumps instead of filler.
    command.args("-fps_mode passthrough -enc_time_base 1:1000 -max_error_rate 1".split(' '));
    command.args(["-vf", &build_video_filter(max_height), "-c:v", "rawvideo"]);
    command.args(["-ac", "1", "-ar", &AUDIO_SAMPLE_RATE.to_string(), "-c:a", "pcm_s16le"]);
    command.args("-max_interleave_delta 1000000 -cluster_size_limit 1 -write_crc32 0".split(' '));
    command.args("-flush_packets 1 -f matroska pipe:1".split(' '));
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    // The terminal's interrupt is for the publisher, which then ends ffmpeg itself.
    #[cfg(unix)]
    std::os::unix::process::CommandExt::process_group(&mut command, 0);
    command
}

fn add_input(command: &mut Command, input: Input, max_height: u32) {
    match input {
        Input::TestPattern => command.args(["-f", "lavfi", "-i", &build_test_graph(max_height)]),
        Input::File { path, start_ms } => {
            if start_ms > 0 {
                command.args(["-ss", &format!("{start_ms}ms")]);
            }
            // The prefix and the allowlist keep a file name or playlist from opening a connection.
            let mut url = OsString::from("file:");
            url.push(path);
            command.args(["-protocol_whitelist", "file", "-i"]).arg(url)
        }
        Input::TransportStream => {
            command.args("-fpsprobesize 0 -scan_all_pmts 0 -f mpegts -i pipe:0".split(' '))
        }
        Input::Flv => {
            command.args("-fpsprobesize 0 -analyzeduration 1000000 -f flv -i pipe:0".split(' '))
        }
    };
}

fn build_test_graph(height: u32) -> String {
    let width = get_width(height);
    let pulse = "lt(mod(t,1),0.07)";
    format!(
        "testsrc2=size={width}x{height}:rate=25,\
         drawbox=x=iw*0.9:y=ih*0.04:w=iw*0.08:h=iw*0.08:color=white:t=fill:enable='{pulse}',\
         drawtext=text='%{{pts\\:hms}}':font=monospace:fontsize=h/7:fontcolor=white:box=1:\
         boxcolor=black:boxborderw=12:x=(w-tw)/2:y=(h-lh)/2[out0];\
         aevalsrc='0.2*sin(2*PI*880*t)*{pulse}':sample_rate={AUDIO_SAMPLE_RATE}[out1]"
    )
}

/// Deinterlaces, halves frame rates above 35 per second, and letterboxes into the smallest
/// supported picture size that holds the feed.
fn build_video_filter(max_height: u32) -> String {
    let lower_heights = ladder::HEIGHTS.into_iter().filter(|&height| height < max_height);
    let height = lower_heights.rfold(max_height.to_string(), |larger, height| {
        format!("if(lte(max(ih,iw*sar*9/16),{height}),{height},{larger})")
    });
    format!(
        "bwdif=mode=send_frame:deint=interlaced,\
         select='not(lt(abs(t-prev_selected_t),0.028))',\
         scale=w='2*ceil({height}*min(dar,16/9)/2-0.01)':h='2*ceil({height}*min(1,16/9/dar)/2-0.01)':\
         in_color_matrix=bt709:out_color_matrix=bt709:out_range=tv,\
         format=yuv420p,setsar=1,pad=w='{height}*16/9':h='{height}':x=-1:y=-1"
    )
}
