//! Plays a file or the test pattern. The buffer's read position paces the decoding.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::ExitStatus;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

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
/// How far beyond the read limit the next pass of a looped file may start.
const MAX_PASS_LEAD_MS: i64 = 200;
/// A process hangs if it reports nothing for this long while the buffer is empty. The time doubles
/// after each hang without progress, so that a file on slow storage still opens.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(3);

/// Why a process is no longer paced.
enum ProcessEnd {
    Exit(ExitStatus),
    Timeout,
    FeedStop,
}

/// Plays `path`, or the test pattern for `None`.
pub(super) fn play_file(feed: &Arc<Feed>, path: Option<&Path>) -> Result<(), EncoderError> {
    let mut offset_ms = lock_mutex(&feed.buffer).start_session(0);
    loop {
        *lock_mutex(&feed.selection) = Selection::default();
        play_once(feed, path, offset_ms)?;
        if !feed.is_looping || feed.is_stopping() {
            return Ok(());
        }
        offset_ms = lock_mutex(&feed.buffer).end_pass(offset_ms);
        // A process sends its first picture whatever its read limit is.
        while offset_ms > lock_mutex(&feed.buffer).get_read_limit() + MAX_PASS_LEAD_MS
            && !feed.is_stopping()
        {
            thread::sleep(POLL_INTERVAL);
        }
    }
}

/// Plays the source from `offset_ms` of the timeline to its end, in as many processes as that takes.
fn play_once(
    feed: &Arc<Feed>,
    path: Option<&Path>,
    mut offset_ms: i64,
) -> Result<(), EncoderError> {
    let build_error = |cause| EncoderError::UnreadableFeed { name: feed.source.to_string(), cause };
    // The writer of a pipe may pause, and a new process could not read the same bytes again.
    let base_timeout =
        if path.is_none_or(Path::is_file) { PROGRESS_TIMEOUT } else { Duration::MAX };
    let (mut timeout, mut has_splice) = (base_timeout, false);
    let (mut start_ms, mut progress_ms, mut failure_count, mut has_picture) = (0, 0, 0, false);
    let initial_metadata = path.and_then(|path| path.metadata().ok());
    loop {
        let input = path.map_or(Input::TestPattern, |path| Input::File {
            path: path.into(),
            start_ms,
            has_splice,
            initial_length: get_initial_length(path, initial_metadata.as_ref()).unwrap_or(0),
        });
        let start_time = Instant::now();
        let mut process = IngestProcess::spawn(feed, input, Some(offset_ms))?;
        let status = match pace_process(feed, &mut process, offset_ms, timeout) {
            ProcessEnd::Exit(status) => Some(status),
            ProcessEnd::Timeout => None,
            ProcessEnd::FeedStop => return Ok(()),
        };
        let is_success = status.is_some_and(|status| status.success());
        let outcome = process.get_outcome();
        has_picture |= outcome.has_picture;
        has_splice |= outcome.has_splice;
        let missing_picture = outcome.explain_missing_picture().filter(|_| !has_picture);
        match (outcome.refusal, missing_picture) {
            (Some(cause), _) => return Err(build_error(process.append_messages(cause))),
            (_, Some(cause)) if is_success => {
                return Err(build_error(process.append_messages(cause)));
            }
            _ if is_success => {
                // A looped file ends nothing, so its readable part repeats.
                let truncation = outcome.truncation.filter(|_| !feed.is_looping);
                return truncation.map_or(Ok(()), |cause| {
                    Err(build_error(format!("it is truncated or corrupt: {cause}")))
                });
            }
            _ => {}
        }
        let failure = process.append_messages(match status {
            Some(status) => format!("has ended with {status}"),
            None => format!("has made no progress for {timeout:?}"),
        });
        drop(process);
        timeout = if outcome.progress_ms > progress_ms {
            base_timeout
        } else {
            timeout.saturating_mul(2)
        };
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

/// Returns the length in `initial_metadata`, unless `path` names another file by now.
fn get_initial_length(path: &Path, initial_metadata: Option<&Metadata>) -> Option<u64> {
    let (initial, current) = (initial_metadata?, path.metadata().ok()?);
    ((initial.dev(), initial.ino()) == (current.dev(), current.ino())).then_some(initial.len())
}

fn pace_process(
    feed: &Feed,
    process: &mut IngestProcess,
    offset_ms: i64,
    timeout: Duration,
) -> ProcessEnd {
    // It is a sum of poll intervals, so that a pause of the publisher does not count.
    let (mut idle_time, mut last_report_count) = (Duration::ZERO, 0);
    while !feed.is_stopping() {
        if let Some(status) = process.poll_exit() {
            return ProcessEnd::Exit(status);
        }
        let report_count = process.get_outcome().report_count;
        let is_idle = report_count == last_report_count && lock_mutex(&feed.buffer).is_filling();
        idle_time = if is_idle { idle_time + POLL_INTERVAL } else { Duration::ZERO };
        last_report_count = report_count;
        if idle_time > timeout {
            return ProcessEnd::Timeout;
        }
        let time_ms = lock_mutex(&feed.buffer).get_read_limit() - offset_ms;
        process.send_request(&Request::SetReadLimit { time_ms });
        thread::sleep(POLL_INTERVAL);
    }
    ProcessEnd::FeedStop
}
