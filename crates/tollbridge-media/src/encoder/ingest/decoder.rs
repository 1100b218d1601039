//! One ffmpeg process, and the threads that read its output.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::process::{Child, ExitStatus};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::thread::{self, JoinHandle};

use webm_iterable::WebmIterator;
use webm_iterable::matroska_spec::{Block, MatroskaSpec as Tag};

use super::command::{Input, build_command};
use super::{Feed, POLL_INTERVAL};
use crate::encoder::{EncoderError, Picture, lock_mutex};

const VIDEO_TRACK: u64 = 1;
/// Number of ffmpeg's last error messages that explain a failure.
const KEPT_MESSAGE_COUNT: usize = 3;

/// A running ffmpeg process that fills the feed's buffer. Dropping it kills the process.
pub(super) struct Decoder {
    child: Child,
    media_reader: Option<JoinHandle<Option<i64>>>,
    message_reader: Option<JoinHandle<Vec<String>>>,
}

/// How an ffmpeg process ended.
pub(super) struct DecoderExit {
    pub(super) status: ExitStatus,
    /// The timestamp of the last picture, if there was one.
    pub(super) last_picture_ms: Option<i64>,
    messages: Vec<String>,
}

impl DecoderExit {
    pub(super) fn describe_cause(&self) -> String {
        if self.messages.iter().any(|message| message.contains("matches no streams")) {
            "it has no video stream".into()
        } else if self.status.code().is_none() {
            format!("ffmpeg ended with {}", self.status)
        } else if self.messages.is_empty() {
            "it has no decodable picture".into()
        } else {
            self.messages.join("; ")
        }
    }
}

impl Decoder {
    pub(super) fn spawn(feed: &Arc<Feed>, input: Input) -> Result<Self, EncoderError> {
        let mut child =
            build_command(input, feed.max_height).spawn().map_err(EncoderError::StartFfmpeg)?;
        tracing::debug!(pid = child.id(), "started ffmpeg");
        let feed = Arc::clone(feed);
        let media_reader =
            child.stdout.take().map(|stdout| thread::spawn(move || read_media(stdout, &feed)));
        let message_reader =
            child.stderr.take().map(|stderr| thread::spawn(move || read_messages(stderr)));
        Ok(Self { child, media_reader, message_reader })
    }

    /// Writes to ffmpeg's standard input. An error means that the process has ended.
    pub(super) fn write_input(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.child.stdin.as_mut().ok_or(io::ErrorKind::BrokenPipe)?.write_all(bytes)
    }

    /// Closes the input and waits until the process has ended, or kills it if the feed stops.
    pub(super) fn wait_for_exit(mut self, feed: &Feed) -> Result<DecoderExit, EncoderError> {
        drop(self.child.stdin.take());
        while self.media_reader.as_ref().is_some_and(|reader| !reader.is_finished()) {
            if feed.is_aborted() {
                self.child.kill().map_err(EncoderError::StartFfmpeg)?;
            }
            thread::sleep(POLL_INTERVAL);
        }
        Ok(DecoderExit {
            status: self.child.wait().map_err(EncoderError::StartFfmpeg)?,
            last_picture_ms: join_reader(&mut self.media_reader),
            messages: join_reader(&mut self.message_reader),
        })
    }
}

impl Drop for Decoder {
    fn drop(&mut self) {
        // Neither call can fail in a way that leaves the process running.
        let _ = self.child.kill();
        let _ = self.child.wait();
        join_reader(&mut self.media_reader);
    }
}

fn join_reader<T: Default>(reader: &mut Option<JoinHandle<T>>) -> T {
    reader.take().and_then(|reader| reader.join().ok()).unwrap_or_default()
}

/// Moves blocks into the buffer until the output ends. Returns the last picture's timestamp.
fn read_media(output: impl Read, feed: &Feed) -> Option<i64> {
    lock_mutex(&feed.buffer).start_session();
    let (mut height, mut cluster_ms, mut last_picture_ms) = (0, 0, None);
    // A parse error means that ffmpeg was killed within an element.
    for tag in WebmIterator::new(output, &[]).map_while(Result::ok) {
        match tag {
            Tag::PixelHeight(value) => height = value as u32,
            Tag::Timestamp(value) => cluster_ms = value as i64,
            Tag::SimpleBlock(bytes) | Tag::Block(bytes) => {
                let Ok(block) = Block::try_from(&bytes) else { break };
                let time_ms = cluster_ms + i64::from(block.timestamp);
                let data = block.raw_frame_data();
                if block.track != VIDEO_TRACK {
                    let samples = data.as_chunks().0.iter().map(|&pair| i16::from_le_bytes(pair));
                    lock_mutex(&feed.buffer).push_audio(time_ms, samples);
                } else if let Some(mut picture) = Picture::new(height, data.to_vec()) {
                    let height_limit = feed.height_limit.load(Ordering::Relaxed);
                    if height > height_limit {
                        picture = picture.scale_to_height(height_limit);
                    }
                    lock_mutex(&feed.buffer).push_picture(time_ms, picture);
                    last_picture_ms = Some(time_ms);
                }
            }
            _ => {}
        }
        while lock_mutex(&feed.buffer).is_full() && !feed.is_stopping() {
            thread::sleep(POLL_INTERVAL);
        }
    }
    last_picture_ms
}

/// Logs ffmpeg's error messages, and returns the last distinct ones.
fn read_messages(output: impl Read) -> Vec<String> {
    let mut messages = Vec::new();
    for line in BufReader::new(output).split(b'\n').map_while(Result::ok) {
        let line = String::from_utf8_lossy(&line);
        tracing::debug!("ffmpeg: {line}");
        // Removes a context prefix such as "[h264 @ 0x5581d0]".
        let prefixed = line.strip_prefix('[').and_then(|rest| rest.split_once("] "));
        let message = prefixed.map_or(&*line, |(_, message)| message).trim().to_owned();
        if !messages.contains(&message) {
            messages.push(message);
        }
        if messages.len() > KEPT_MESSAGE_COUNT {
            messages.remove(0);
        }
    }
    messages
}
