//! Writes reports to the publisher, and paces the decoding of a file by the publisher's reading.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{process, thread};

use tollbridge_media::ingest_protocol::{Input, Job, Report, TrackKind, encode_message};

const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub(crate) struct Output {
    /// Standard output, without its line buffer.
    pipe: Mutex<File>,
    is_live: bool,
    read_limit_ms: AtomicI64,
    /// The time of the last output of each track.
    last_times_ms: [AtomicI64; 2],
    has_picture: AtomicBool,
    /// The video packets that are queued or being decoded.
    pending_video_count: AtomicUsize,
}

impl Output {
    pub(crate) fn new(job: &Job) -> Self {
        let pipe = io::stdout().as_fd().try_clone_to_owned().expect("standard output is open");
        Self {
            pipe: Mutex::new(pipe.into()),
            is_live: matches!(job.input, Input::TransportStream | Input::Frames),
            read_limit_ms: AtomicI64::new(0),
            last_times_ms: Default::default(),
            has_picture: AtomicBool::new(false),
            pending_video_count: AtomicUsize::new(0),
        }
    }

    /// Returns whether the input has a clock of its own and cannot be paused.
    pub(crate) fn is_live(&self) -> bool {
        self.is_live
    }

    /// Ends the process if the publisher is gone.
    pub(crate) fn send_report(&self, report: &Report) {
        let bytes = encode_message(report);
        if self.pipe.lock().expect("a panic aborts the process").write_all(&bytes).is_err() {
            process::exit(0);
        }
    }

    pub(crate) fn refuse_input(&self, cause: String) -> ! {
        self.send_report(&Report::Refusal { cause });
        process::exit(0)
    }

    pub(crate) fn set_read_limit(&self, time_ms: i64) {
        self.read_limit_ms.store(time_ms, Relaxed);
    }

    pub(crate) fn begin_video_packet(&self) {
        self.pending_video_count.fetch_add(1, Relaxed);
    }

    pub(crate) fn end_video_packet(&self) {
        self.pending_video_count.fetch_sub(1, Relaxed);
    }

    /// Sends a picture or sound of `time_ms`. For a file, blocks while that is past the read limit.
    pub(crate) fn send_media(&self, kind: TrackKind, time_ms: i64, report: &Report) {
        self.send_report(report);
        self.has_picture.fetch_or(kind == TrackKind::Video, Relaxed);
        if self.is_live {
            return;
        }
        // One timestamp in the future is not a pause until the next one confirms it.
        let time_ms = self.last_times_ms[kind as usize].swap(time_ms, Relaxed).min(time_ms);
        let mut is_reported = false;
        loop {
            // The pictures set the pace, and the sound only where there are none.
            let is_leading =
                kind == TrackKind::Video || self.pending_video_count.load(Relaxed) == 0;
            if is_leading && !is_reported {
                self.send_report(&Report::Progress { time_ms });
                is_reported = true;
            }
            // The publisher reads nothing before the first picture.
            let is_seeking_picture = is_leading && !self.has_picture.load(Relaxed);
            if is_seeking_picture || time_ms <= self.read_limit_ms.load(Relaxed) {
                return;
            }
            thread::sleep(POLL_INTERVAL);
        }
    }
}
