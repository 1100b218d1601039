//! The ingest process of a Tollbridge publisher. It demultiplexes, decodes and converts one session
//! of a feed with libavformat, libavcodec and libavfilter.
//!
//! It is a process of its own so that viewers do not load those libraries, and so that a decoder's
//! crash costs the publisher neither its life nor its connection to the encoder.
//! [`tollbridge_media::ingest_protocol`] defines its input and output.
//!
//! A publisher of H.264 runs a second such process, which encodes its layers with libx264.
//! An origin runs the same executable for each job of [`tollbridge_media::transcode_protocol`].

mod decode;
mod demux;
mod encode;
mod libav;
mod output;
mod router;
mod test_pattern;
mod timeline;
mod transcode;

use std::io::{self, BufReader};
use std::path::Path;
use std::process::{self, ExitCode};
use std::sync::Arc;
use std::{env, iter, panic, thread};

use tollbridge_media::encoder::encode_protocol::ENCODE_ARGUMENT;
use tollbridge_media::ingest_protocol::{
    Input, Job, PROGRAM_NAME, Request, VERSION_ARGUMENT, read_message,
};
use tollbridge_media::transcode_protocol::TRANSCODE_ARGUMENT;

use output::Output;

/// The body of the ingest executable: runs the job on standard input, if there is one.
pub fn run_process() -> ExitCode {
    if env::args_os().skip(1).eq([TRANSCODE_ARGUMENT]) {
        return transcode::run_process();
    }
    let is_encoder = env::args_os().skip(1).eq([ENCODE_ARGUMENT]);
    if !is_encoder && !env::args_os().skip(1).eq([VERSION_ARGUMENT]) {
        let version = env!("CARGO_PKG_VERSION");
        eprintln!("{PROGRAM_NAME} {version} is only run by `tollbridge publish` of that version");
        return ExitCode::from(2);
    }
    // The other threads would wait for one that has panicked.
    panic::set_hook(Box::new(|panic| {
        eprintln!("{panic}");
        process::abort();
    }));
    libav::initialize_libraries();
    if is_encoder {
        // The publisher has been told of an error, or else is gone.
        return encode::serve_requests().map_or(ExitCode::FAILURE, |()| ExitCode::SUCCESS);
    }
    let mut input = BufReader::new(io::stdin());
    if let Ok(job) = read_message::<Job>(&mut input) {
        run_job(&job, iter::from_fn(move || read_message(&mut input).ok()));
    }
    ExitCode::SUCCESS
}

fn run_job(job: &Job, requests: impl Iterator<Item = Request> + Send + 'static) {
    let output = Arc::new(Output::new(job));
    let result = match &job.input {
        Input::TransportStream => demux::read_live_transport_stream(job, requests, &output),
        Input::Frames => demux::read_frames(job, requests, &output),
        Input::File { path, start_ms, has_splice, initial_length } => {
            follow_read_limit(requests, &output);
            demux::read_file(job, Path::new(path), *start_ms, *has_splice, *initial_length, &output)
        }
        Input::TestPattern => {
            follow_read_limit(requests, &output);
            test_pattern::generate_pattern(job, &output)
        }
    };
    if let Err(cause) = result {
        output.refuse_input(cause);
    }
}

/// Applies the publisher's read limits, and ends the process when the publisher is gone.
fn follow_read_limit(
    requests: impl Iterator<Item = Request> + Send + 'static,
    output: &Arc<Output>,
) {
    let output = Arc::clone(output);
    thread::spawn(move || {
        for request in requests {
            if let Request::SetReadLimit { time_ms } = request {
                output.set_read_limit(time_ms);
            }
        }
        process::exit(0);
    });
}
