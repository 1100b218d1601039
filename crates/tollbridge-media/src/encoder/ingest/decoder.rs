//! One ffmpeg process that decodes one track, and the threads that serve its pipes.

use std::io::{BufRead, BufReader, Read, Write};
use std::process::{Child, ExitStatus};
use std::sync::atomic::Ordering;
use std::sync::mpsc::{self, Receiver, Sender};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use super::command::{DecoderConfig, Input, build_command};
use super::packet::TrackKind;
use super::picture_format::{FormatChange, FormatMonitor};
use super::{Feed, POLL_INTERVAL};
use crate::encoder::raw::SAMPLES_PER_MS;
use crate::encoder::{EncoderError, Picture, ladder, lock_mutex};

/// Number of ffmpeg's last error messages that explain a failure.
const KEPT_MESSAGE_COUNT: usize = 3;

/// What the threads of a decoder report. Times are on the timeline.
#[derive(Default)]
struct DecoderState {
    end_ms: Option<i64>,
    format_change: Option<FormatChange>,
    /// When the input that is being written was queued.
    queue_time: Option<Instant>,
    messages: Vec<String>,
    is_stream_missing: bool,
    is_cancelled: bool,
}

/// A running ffmpeg process that fills the feed's buffer. Dropping it kills the process.
pub(super) struct Decoder {
    child: Child,
    input: Option<Sender<(Instant, Vec<u8>)>>,
    state: Arc<Mutex<DecoderState>>,
    readers: Vec<JoinHandle<()>>,
}

impl Decoder {
    pub(super) fn spawn(feed: &Arc<Feed>, config: &DecoderConfig) -> Result<Self, EncoderError> {
        let mut child =
            build_command(config, feed.max_height).spawn().map_err(EncoderError::StartFfmpeg)?;
        tracing::debug!(pid = child.id(), ?config, "started ffmpeg");
        let pipes = (child.stdin.take(), child.stdout.take(), child.stderr.take());
        let (Some(stdin), Some(stdout), Some(stderr)) = pipes else {
            unreachable!("the command has three pipes");
        };
        let state = Arc::<Mutex<DecoderState>>::default();
        let [input_state, media_state, log_state] = [(); 3].map(|()| Arc::clone(&state));
        let (input, queue) = mpsc::channel();
        let (feed, DecoderConfig { kind, offset_ms, .. }) = (Arc::clone(feed), *config);
        let is_paced = !matches!(config.input, Input::Pipe(_));
        let monitor = FormatMonitor::new(config.picture_format);
        thread::spawn(move || write_queue(&queue, stdin, &input_state));
        let readers = vec![
            thread::spawn(move || {
                read_media(stdout, kind, offset_ms, is_paced, &feed, &media_state)
            }),
            thread::spawn(move || read_log(stderr, monitor, offset_ms, &log_state)),
        ];
        Ok(Self { child, input: Some(input), state, readers })
    }

    /// Queues `bytes` for ffmpeg's standard input, without blocking.
    pub(super) fn write_input(&self, bytes: Vec<u8>) {
        // An error means that the process has ended, which `poll_exit` reports.
        let _ = self.input.as_ref().map(|input| input.send((Instant::now(), bytes)));
    }

    /// Lets the process end once it has decoded the queued input.
    pub(super) fn close_input(&mut self) {
        self.input = None;
    }

    /// Returns how long the oldest queued input has waited.
    pub(super) fn get_backlog(&self) -> Duration {
        lock_mutex(&self.state).queue_time.map_or(Duration::ZERO, |time| time.elapsed())
    }

    /// Returns the time at which the output so far ends.
    pub(super) fn get_end_time(&self) -> Option<i64> {
        lock_mutex(&self.state).end_ms
    }

    /// Returns the picture from which on another decoder must take over.
    pub(super) fn get_format_change(&self) -> Option<FormatChange> {
        lock_mutex(&self.state).format_change
    }

    /// Returns the exit status, once the process has ended and all its output has been read.
    pub(super) fn poll_exit(&mut self) -> Option<ExitStatus> {
        let is_read = self.readers.iter().all(JoinHandle::is_finished);
        self.child.try_wait().ok().flatten().filter(|_| is_read)
    }

    /// Returns whether the input has no stream of this decoder's kind.
    pub(super) fn is_stream_missing(&self) -> bool {
        lock_mutex(&self.state).is_stream_missing
    }

    /// Explains why the process has ended or has no output.
    pub(super) fn describe_failure(&mut self) -> String {
        let messages = lock_mutex(&self.state).messages.join("; ");
        match self.poll_exit() {
            Some(status) if status.code().is_none() => format!("ffmpeg ended with {status}"),
            _ if messages.is_empty() => "it has no decodable frame".into(),
            _ => messages,
        }
    }
}

impl Drop for Decoder {
    fn drop(&mut self) {
        lock_mutex(&self.state).is_cancelled = true;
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
    state: &Mutex<DecoderState>,
) {
    for (queue_time, bytes) in queue {
        lock_mutex(state).queue_time = Some(queue_time);
        let result = pipe.write_all(&bytes);
        lock_mutex(state).queue_time = None;
        if result.is_err() {
            return;
        }
    }
}

/// Moves frames into the buffer until the output ends. If `is_paced`, waits while it is full.
fn read_media(
    pipe: impl Read,
    kind: TrackKind,
    offset_ms: i64,
    is_paced: bool,
    feed: &Feed,
    state: &Mutex<DecoderState>,
) {
    let mut pipe = BufReader::new(pipe);
    while let Some((timestamp, data)) = read_frame(&mut pipe) {
        let end_ms = if kind == TrackKind::Audio {
            let time_ms = offset_ms + timestamp / SAMPLES_PER_MS as i64;
            let samples: Vec<_> =
                data.as_chunks().0.iter().map(|&pair| i16::from_le_bytes(pair)).collect();
            let end_ms = time_ms + (samples.len() / SAMPLES_PER_MS) as i64;
            lock_mutex(&feed.buffer).media.push_audio(time_ms, samples);
            end_ms
        } else {
            let time_ms = offset_ms + timestamp;
            if lock_mutex(state).format_change.is_some_and(|change| time_ms >= change.time_ms) {
                continue;
            }
            let height_limit = feed.height_limit.load(Ordering::Relaxed);
            let Some(picture) = build_picture(data, height_limit) else { continue };
            lock_mutex(&feed.buffer).media.push_picture(time_ms, picture);
            time_ms + 1
        };
        lock_mutex(state).end_ms = Some(end_ms);
        while is_paced
            && lock_mutex(&feed.buffer).is_full(end_ms)
            && !lock_mutex(state).is_cancelled
        {
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Returns the next frame's timestamp and bytes, or `None` at the end of the output.
fn read_frame(pipe: &mut impl BufRead) -> Option<(i64, Vec<u8>)> {
    let line = pipe.lines().map_while(Result::ok).find(|line| !line.starts_with('#'))?;
    let mut fields = line.split(',').map(|field| field.trim().parse::<i64>().ok());
    // The fields are the stream index, DTS, PTS, duration, length and checksum.
    let (timestamp, length) = (fields.nth(2)??, fields.nth(1)??);
    let mut data = vec![0; usize::try_from(length).ok()?];
    pipe.read_exact(&mut data).ok()?;
    Some((timestamp, data))
}

/// Returns the picture whose size follows from the length of `data`, at `height_limit` or lower.
fn build_picture(data: Vec<u8>, height_limit: u32) -> Option<Picture> {
    let mut heights = ladder::HEIGHTS.into_iter();
    let height = heights.find(|&height| Picture::get_byte_count(height) == data.len())?;
    let picture = Picture::new(height, data)?;
    Some(if height > height_limit { picture.scale_to_height(height_limit) } else { picture })
}

/// Watches the picture format, and keeps the last distinct error messages.
fn read_log(
    pipe: impl Read,
    mut monitor: FormatMonitor,
    offset_ms: i64,
    state: &Mutex<DecoderState>,
) {
    for line in BufReader::new(pipe).split(b'\n').map_while(Result::ok) {
        let line = String::from_utf8_lossy(&line);
        if let Some(change) = monitor.read_line(&line) {
            let change = FormatChange { time_ms: offset_ms + change.time_ms, ..change };
            lock_mutex(state).format_change.get_or_insert(change);
        }
        let Some((_, message)) = line.split_once("[error] ").or(line.split_once("[fatal] ")) else {
            continue;
        };
        tracing::debug!("ffmpeg: {line}");
        lock_mutex(state).is_stream_missing |= message.contains("matches no streams");
        let (messages, message) = (&mut lock_mutex(state).messages, message.trim().to_owned());
        if !messages.contains(&message) {
            messages.push(message);
        }
        if messages.len() > KEPT_MESSAGE_COUNT {
            messages.remove(0);
        }
    }
}
