//! A moving picture with a clock, and a flash and a beep every second.

use std::thread;

use ffmpeg_next::Error;
use tollbridge_media::ingest_protocol::{Job, Report, TrackKind};
use tollbridge_media::payload::AUDIO_SAMPLE_RATE;

use crate::decode::send_filtered_frames;
use crate::libav::FilterChain;
use crate::output::Output;

/// Returns only if a filter fails.
pub(crate) fn generate_pattern(job: &Job, output: &Output) -> Result<(), String> {
    let height = *job.heights.last().ok_or("the job permits no picture height")?;
    output.send_report(&Report::Container { name: "test pattern".into(), program: None });
    let generate_track = |kind| -> Result<(), Error> {
        let mut chain = FilterChain::parse(&build_description(kind, height), 1)?;
        send_filtered_frames(&mut chain, kind, output)
    };
    let run_track = |kind| {
        if let Err(error) = generate_track(kind) {
            output.refuse_input(format!("the filters of the test {kind} failed: {error}"));
        }
    };
    // The pictures never pause, so they always set the pace.
    output.begin_video_packet();
    thread::scope(|scope| {
        scope.spawn(|| run_track(TrackKind::Audio));
        run_track(TrackKind::Video);
    });
    Ok(())
}

fn build_description(kind: TrackKind, height: u32) -> String {
    let width = height * 16 / 9;
    let pulse = "lt(mod(t,1),0.07)";
    match kind {
        TrackKind::Video => format!(
            "testsrc2=size={width}x{height}:rate=25,\
             drawbox=x=iw*0.9:y=ih*0.04:w=iw*0.08:h=iw*0.08:color=white:t=fill:enable='{pulse}',\
             drawtext=text='%{{pts\\:hms}}':font=monospace:fontsize=h/7:fontcolor=white:box=1:\
             boxcolor=black:boxborderw=12:x=(w-tw)/2:y=(h-lh)/2,format=yuv420p,buffersink@out"
        ),
        TrackKind::Audio => format!(
            "aevalsrc='0.2*sin(2*PI*880*t)*{pulse}':sample_rate={AUDIO_SAMPLE_RATE},\
             pan=stereo|c0=c0|c1=c0,aformat=sample_fmts=s16,abuffersink@out"
        ),
    }
}
