//! Plays a file or the test pattern. The buffer's backpressure paces the reading.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;
use std::process::ExitStatus;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use super::command::{DecoderConfig, Input};
use super::decoder::Decoder;
use super::packet::TrackKind;
use super::picture_format::PictureFormat;
use super::sink::FeedSink;
use super::transport_stream::is_transport_stream;
use super::{Feed, POLL_INTERVAL, RESTART_INTERVAL};
use crate::encoder::{EncoderError, lock_mutex, sleep_until};

/// Number of consecutive times that ffmpeg may be killed before it decodes a picture.
const MAX_FAILED_START_COUNT: u32 = 3;
/// A transport stream is read in parts that last well under a second at any usual bit rate.
const READ_BYTES: usize = 2048;

/// Plays `path`, or the test pattern for `None`.
pub(super) fn play_file(
    feed: &Arc<Feed>,
    path: Option<&Path>,
    is_looping: bool,
) -> Result<(), EncoderError> {
    loop {
        let failure_cause = match path {
            Some(path) => play_path(feed, path)?,
            None => play_with_ffmpeg(feed, None)?,
        };
        match failure_cause {
            _ if feed.is_stopping() => return Ok(()),
            Some(cause) => {
                return Err(EncoderError::UnreadableFeed { name: feed.source.to_string(), cause });
            }
            None if is_looping => {}
            None => return Ok(()),
        }
    }
}

/// Plays a file once, and returns the cause if it cannot be decoded. A transport stream takes the
/// path of a live feed, because its streams and timestamps can change in the same ways.
fn play_path(feed: &Arc<Feed>, path: &Path) -> Result<Option<String>, EncoderError> {
    let convert_error = |source: io::Error| EncoderError::OpenFile { path: path.into(), source };
    let mut file = BufReader::with_capacity(READ_BYTES, File::open(path).map_err(convert_error)?);
    if !is_transport_stream(file.fill_buf().map_err(convert_error)?) {
        return play_with_ffmpeg(feed, Some(path));
    }
    let mut sink = FeedSink::new_for_file(feed);
    while !feed.is_stopping() {
        let bytes = file.fill_buf().map_err(convert_error)?;
        let length = bytes.len();
        if length == 0 {
            break;
        }
        sink.write_transport_stream(bytes)?;
        file.consume(length);
        sink.wait_for_capacity()?;
    }
    sink.drain_decoders()
}

/// Lets one ffmpeg process per track read the source. Both restart if either must.
fn play_with_ffmpeg(feed: &Arc<Feed>, path: Option<&Path>) -> Result<Option<String>, EncoderError> {
    let session_ms = lock_mutex(&feed.buffer).start_session(0);
    let mut config = DecoderConfig {
        kind: TrackKind::Video,
        input: Input::TestPattern,
        offset_ms: session_ms,
        first_picture_ms: session_ms,
        picture_format: PictureFormat::default(),
    };
    let (mut failed_start_count, mut has_picture) = (0, false);
    loop {
        let (start_time, start_ms) = (Instant::now(), config.offset_ms - session_ms);
        config.input = path.map_or(Input::TestPattern, |path| Input::File { path, start_ms });
        let mut video = Decoder::spawn(feed, &config)?;
        let mut audio = Decoder::spawn(feed, &DecoderConfig { kind: TrackKind::Audio, ..config })?;
        let [video_exit, audio_exit] = watch_decoders(feed, &mut video, &mut audio);
        has_picture |= video.get_end_time().is_some();
        failed_start_count = video.get_end_time().map_or(failed_start_count + 1, |_| 0);

        let killed_status = [video_exit, audio_exit].into_iter().flatten().find(was_killed);
        if feed.is_stopping() {
            return Ok(None);
        } else if let Some(change) = video.get_format_change() {
            (config.picture_format, config.first_picture_ms) = (change.format, change.time_ms - 1);
        } else if let Some(status) =
            killed_status.filter(|_| failed_start_count < MAX_FAILED_START_COUNT)
        {
            tracing::warn!("ffmpeg ended with {status}; restarting it");
            config.first_picture_ms = video.get_end_time().unwrap_or(config.first_picture_ms);
            sleep_until(start_time + RESTART_INTERVAL);
        } else if video.is_stream_missing() {
            return Ok(Some("it has no video stream".into()));
        } else if !has_picture || !video_exit.is_some_and(|status| status.success()) {
            return Ok(Some(video.describe_failure()));
        } else {
            if !audio_exit.is_some_and(|status| status.success()) && !audio.is_stream_missing() {
                tracing::warn!("cannot decode the audio: {}", audio.describe_failure());
            }
            return Ok(None);
        }
        let is_audio_complete = audio_exit.is_some_and(|status| !was_killed(&status));
        let audio_end_ms = audio.get_end_time().unwrap_or(config.offset_ms);
        let resume_ms = if is_audio_complete { i64::MAX } else { audio_end_ms };
        config.offset_ms = resume_ms.min(config.first_picture_ms).max(config.offset_ms);
    }
}

/// Reports the decoders' progress to the buffer until both have ended, or until they must restart.
/// Returns their exit statuses.
fn watch_decoders(
    feed: &Feed,
    video: &mut Decoder,
    audio: &mut Decoder,
) -> [Option<ExitStatus>; 2] {
    loop {
        let exits @ [video_exit, audio_exit] = [video.poll_exit(), audio.poll_exit()];
        let has_video_failed =
            video_exit.is_some_and(|status| !status.success() || video.get_end_time().is_none());
        if feed.is_stopping()
            || has_video_failed
            || video.get_format_change().is_some()
            || audio_exit.as_ref().is_some_and(was_killed)
            || exits.iter().all(Option::is_some)
        {
            return exits;
        }
        // The pictures set the pace from the start of the sound until their own end.
        let has_audio_started = audio_exit.is_some() || audio.get_end_time().is_some();
        let end_ms = if video_exit.is_some() { audio.get_end_time() } else { None };
        if let Some(end_ms) = end_ms.max(video.get_end_time()).filter(|_| has_audio_started) {
            lock_mutex(&feed.buffer).record_input(TrackKind::Video, end_ms, 0);
        }
        thread::sleep(POLL_INTERVAL);
    }
}

fn was_killed(status: &ExitStatus) -> bool {
    // ffmpeg exits with 255 after SIGTERM or SIGINT.
    matches!(status.code(), None | Some(255))
}
