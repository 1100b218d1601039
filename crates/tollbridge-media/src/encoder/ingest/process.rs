//! One ingest process, and the threads that serve its pipes.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, ExitStatus, Stdio};
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::Feed;
use super::receiver::{Outcome, ReportReceiver};
use crate::encoder::{EncoderError, ladder, lock_mutex};
use crate::ingest_program::create_command;
pub(in crate::encoder) use crate::ingest_program::get_default_program;
use crate::ingest_protocol::{Input, Job, PROGRAM_NAME, Request, VERSION_ARGUMENT, encode_message};

/// Number of the last lines on the process's standard error that explain a failure.
const KEPT_MESSAGE_COUNT: usize = 3;

/// Runs `program` without a job. A listener would otherwise fail only when its feed arrives.
pub(super) fn check_program(program: &Path) -> Result<(), EncoderError> {
    let check_output = |output: std::process::Output| {
        let message = String::from_utf8_lossy(&output.stderr);
        output.status.success().then_some(()).ok_or_else(|| io::Error::other(message.trim()))
    };
    (create_command(program).arg(VERSION_ARGUMENT).output().and_then(check_output))
        .map_err(|source| EncoderError::StartIngest { path: program.into(), source })
}

/// The requests that the process has not read yet.
#[derive(Default)]
struct Backlog {
    byte_count: usize,
    /// When the request that is being written was queued.
    queue_time: Option<Instant>,
}

/// A running ingest process that fills the feed's buffer. Dropping it kills the process.
pub(super) struct IngestProcess {
    child: Child,
    requests: Option<Sender<(Instant, Vec<u8>)>>,
    backlog: Arc<Mutex<Backlog>>,
    outcome: Arc<Mutex<Outcome>>,
    messages: Arc<Mutex<Vec<String>>>,
    readers: Vec<JoinHandle<()>>,
}

impl IngestProcess {
    /// The process's time 0 is at `offset_ms` on the feed's timeline, or else starts a new session.
    pub(super) fn spawn(
        feed: &Arc<Feed>,
        input: Input,
        offset_ms: Option<i64>,
    ) -> Result<Self, EncoderError> {
        let mut command = create_command(&feed.ingest_program);
        command.arg(VERSION_ARGUMENT);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        // The terminal's interrupt is for the publisher, which then ends this process itself.
        let mut child = (command.process_group(0).spawn()).map_err(|source| {
            EncoderError::StartIngest { path: feed.ingest_program.clone(), source }
        })?;
        tracing::debug!(pid = child.id(), ?input, "started the ingest process");
        let pipes = (child.stdin.take(), child.stdout.take(), child.stderr.take());
        let (Some(stdin), Some(stdout), Some(stderr)) = pipes else {
            unreachable!("the command has three pipes");
        };
        let (requests, queue) = mpsc::channel();
        let mut process = Self {
            child,
            requests: Some(requests),
            backlog: Arc::default(),
            outcome: Arc::default(),
            messages: Arc::default(),
            readers: Vec::new(),
        };
        let (backlog, messages) = (Arc::clone(&process.backlog), Arc::clone(&process.messages));
        let receiver = ReportReceiver::new(feed, offset_ms, &process.outcome);
        thread::spawn(move || write_queue(&queue, stdin, &backlog));
        process.readers = vec![
            thread::spawn(move || receiver.read_reports(stdout)),
            thread::spawn(move || read_log(stderr, &messages)),
        ];
        let heights = ladder::HEIGHTS.into_iter().filter(|&height| height <= feed.max_height);
        let job = Job {
            input,
            heights: heights.collect(),
            program: feed.program,
            audio_track: feed.audio_track,
            selection: lock_mutex(&feed.selection).clone(),
            is_high_frame_rate: feed.is_high_frame_rate,
        };
        process.queue_bytes(encode_message(&job));
        Ok(process)
    }

    /// Queues `request`, without blocking.
    pub(super) fn send_request(&self, request: &Request) {
        self.queue_bytes(encode_message(request));
    }

    /// Lets the process end once it has decoded the queued input.
    pub(super) fn close_input(&mut self) {
        self.requests = None;
    }

    /// Returns the bytes of the queued requests, and how long the oldest one has waited.
    pub(super) fn get_backlog(&self) -> (usize, Duration) {
        let backlog = lock_mutex(&self.backlog);
        (backlog.byte_count, backlog.queue_time.map_or(Duration::ZERO, |time| time.elapsed()))
    }

    /// Returns what the process has reported so far.
    pub(super) fn get_outcome(&self) -> Outcome {
        lock_mutex(&self.outcome).clone()
    }

    /// Returns the exit status, once the process has ended and all its output has been read.
    pub(super) fn poll_exit(&mut self) -> Option<ExitStatus> {
        let is_read = self.readers.iter().all(JoinHandle::is_finished);
        is_read.then(|| self.child.try_wait().ok().flatten()).flatten()
    }

    /// Returns `summary` with the last errors that libav, a panic or the loader has printed.
    pub(super) fn append_messages(&self, summary: String) -> String {
        let messages = lock_mutex(&self.messages);
        if messages.is_empty() { summary } else { format!("{summary} ({})", messages.join("; ")) }
    }

    fn queue_bytes(&self, bytes: Vec<u8>) {
        let (Some(requests), length) = (&self.requests, bytes.len()) else { return };
        let mut backlog = lock_mutex(&self.backlog);
        // An error means that the process has ended, which `poll_exit` reports.
        if requests.send((Instant::now(), bytes)).is_ok() {
            backlog.byte_count += length;
        }
    }
}

impl Drop for IngestProcess {
    fn drop(&mut self) {
        // Neither call can fail in a way that leaves the process running.
        let _ = self.child.kill();
        let _ = self.child.wait();
        for reader in self.readers.drain(..) {
            // The panic hook has already reported a panic of the thread.
            let _ = reader.join();
        }
    }
}

fn write_queue(
    queue: &Receiver<(Instant, Vec<u8>)>,
    mut pipe: impl Write,
    backlog: &Mutex<Backlog>,
) {
    for (queue_time, bytes) in queue {
        lock_mutex(backlog).queue_time = Some(queue_time);
        let result = pipe.write_all(&bytes);
        let mut backlog = lock_mutex(backlog);
        (backlog.byte_count, backlog.queue_time) = (backlog.byte_count - bytes.len(), None);
        if result.is_err() {
            return;
        }
    }
}

fn read_log(pipe: impl Read, messages: &Mutex<Vec<String>>) {
    for line in BufReader::new(pipe).split(b'\n').map_while(Result::ok) {
        let line = String::from_utf8_lossy(&line).trim().to_owned();
        tracing::debug!("{PROGRAM_NAME}: {line}");
        let mut messages = lock_mutex(messages);
        if !messages.contains(&line) {
            messages.push(line);
        }
        if messages.len() > KEPT_MESSAGE_COUNT {
            messages.remove(0);
        }
    }
}
