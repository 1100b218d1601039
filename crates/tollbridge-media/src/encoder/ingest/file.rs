//! Plays a file or the test pattern. The buffer's read position paces the decoding.

use std::path::Path;
use std::process::ExitStatus;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use super::process::IngestProcess;
use super::{Feed, POLL_INTERVAL, RESTART_INTERVAL};
use crate::encoder::{EncoderError, lock_mutex, sleep_until};
use crate::ingest_protocol::{Input, Request, Selection};

/// Number of times that the process may crash before the first picture.
const MAX_FAILED_START_COUNT: i64 = 3;
/// After a crash, decoding starts this much earlier, which usually includes a keyframe.
const REWIND_MS: i64 = 10_000;
/// Each further crash at the same time moves the start this much later, past the cause.
const SKIP_MS: i64 = 2000;

/// Plays `path`, or the test pattern for `None`.
pub(super) fn play_file(
    feed: &Arc<Feed>,
    path: Option<&Path>,
    is_looping: bool,
) -> Result<(), EncoderError> {
    loop {
        *lock_mutex(&feed.selection) = Selection::default();
        play_once(feed, path)?;
        if !is_looping || feed.is_stopping() {
            return Ok(());
        }
    }
}

/// Plays the source to its end, in as many processes as that takes.
fn play_once(feed: &Arc<Feed>, path: Option<&Path>) -> Result<(), EncoderError> {
    let build_error = |cause| EncoderError::UnreadableFeed { name: feed.source.to_string(), cause };
    let mut offset_ms = lock_mutex(&feed.buffer).start_session(0);
    let (mut start_ms, mut progress_ms, mut failure_count, mut has_picture) = (0, 0, 0, false);
    loop {
        let input =
            path.map_or(Input::TestPattern, |path| Input::File { path: path.into(), start_ms });
        let start_time = Instant::now();
        let mut process = IngestProcess::spawn(feed, input, Some(offset_ms))?;
        let Some(status) = pace_process(feed, &mut process, offset_ms) else { return Ok(()) };
        let outcome = process.get_outcome();
        has_picture |= outcome.has_picture;
        let missing_picture = outcome.explain_missing_picture().filter(|_| !has_picture);
        match (outcome.refusal, missing_picture) {
            (Some(cause), _) => return Err(build_error(process.append_messages(cause))),
            (_, Some(cause)) if status.success() => {
                return Err(build_error(process.append_messages(cause)));
            }
            _ if status.success() => return Ok(()),
            _ => {}
        }
        let failure = process.append_messages(format!("has ended with {status}"));
        failure_count = if outcome.progress_ms > progress_ms { 1 } else { failure_count + 1 };
        if failure_count >= MAX_FAILED_START_COUNT && !has_picture {
            return Err(build_error(format!("the ingest process {failure}")));
        }
        feed.report_restart(&failure);
        progress_ms = progress_ms.max(outcome.progress_ms);
        start_ms = progress_ms
            + if failure_count == 1 { -REWIND_MS } else { SKIP_MS * (failure_count - 1) };
        start_ms = start_ms.max(0);
        if path.is_none() {
            offset_ms = lock_mutex(&feed.buffer).start_session(0);
        }
        sleep_until(start_time + RESTART_INTERVAL);
    }
}

/// Returns the exit status of `process`, or `None` if the feed stops first.
fn pace_process(feed: &Feed, process: &mut IngestProcess, offset_ms: i64) -> Option<ExitStatus> {
    while !feed.is_stopping() {
        if let Some(status) = process.poll_exit() {
            return Some(status);
        }
        let time_ms = lock_mutex(&feed.buffer).get_read_limit() - offset_ms;
        process.send_request(&Request::SetReadLimit { time_ms });
        thread::sleep(POLL_INTERVAL);
    }
    None
}
