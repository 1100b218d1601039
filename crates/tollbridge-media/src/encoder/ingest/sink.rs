//! Passes one sender's session to an ingest process, and replaces a process that fails.

use std::net::SocketAddr;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use super::process::IngestProcess;
use super::receiver::{compute_lead_ms, explain_excess_lead};
use super::{Feed, POLL_INTERVAL, RESTART_INTERVAL};
use crate::encoder::lock_mutex;
use crate::ingest_protocol::{Frame, Input, Request, TrackKind};

/// A sender whose feed gives no picture for this long is reported in the log.
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(10);
/// A process that takes longer than this to accept its input, or to end after it, is killed.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(3);
/// It holds [`BACKLOG_TIMEOUT`] of a feed of 170 Mbit/s.
const MAX_BACKLOG_BYTES: usize = 64 << 20;

/// Why a sender must be disconnected.
#[derive(Debug, thiserror::Error)]
#[error("the feed is refused: {0}")]
pub(super) struct Refusal(String);

/// One session of a sender. No call blocks, except dropping it.
pub(super) struct FeedSink {
    feed: Arc<Feed>,
    sender: SocketAddr,
    input: Input,
    /// `None` between a failure and `next_start_time`.
    process: Option<IngestProcess>,
    next_start_time: Instant,
    /// The feed's time at the start of the last process.
    process_start_ms: i64,
    /// The sender's lead over the lives of the failed processes. Each measures only its own part.
    lead_ms: i64,
    has_picture: bool,
    is_refused: bool,
    report_time: Instant,
}

impl FeedSink {
    pub(super) fn new(feed: &Arc<Feed>, sender: SocketAddr, input: Input) -> Self {
        tracing::info!(%sender, "an encoder has connected");
        lock_mutex(&feed.monitor).start_session();
        lock_mutex(&feed.selection).start_connection();
        Self {
            feed: Arc::clone(feed),
            sender,
            input,
            process: None,
            next_start_time: Instant::now(),
            process_start_ms: 0,
            lead_ms: 0,
            has_picture: false,
            is_refused: false,
            report_time: Instant::now() + FIRST_PICTURE_TIMEOUT,
        }
    }

    /// Writes the next bytes of a transport stream.
    pub(super) fn write_bytes(&mut self, data: Vec<u8>) -> Result<(), Refusal> {
        self.send_request(data.len(), |arrival_ms| Request::Bytes { arrival_ms, data })
    }

    pub(super) fn write_frame(&mut self, frame: Frame) -> Result<(), Refusal> {
        self.send_request(frame.data.len(), |arrival_ms| Request::Frame { arrival_ms, frame })
    }

    pub(super) fn record_decode_error(&self, kind: TrackKind, cause: &str) {
        lock_mutex(&self.feed.monitor).record_decode_error(
            self.feed.get_current_time(),
            kind,
            cause,
        );
    }

    /// Records that the caller closes the connection and logs the cause, so that the missing
    /// picture is not reported with another cause.
    pub(super) fn mark_refused(&mut self) {
        self.is_refused = true;
    }

    fn send_request(
        &mut self,
        byte_count: usize,
        build_request: impl FnOnce(i64) -> Request,
    ) -> Result<(), Refusal> {
        let arrival_ms = self.feed.get_current_time();
        lock_mutex(&self.feed.monitor).record_bytes(arrival_ms, byte_count as u64);
        if let Err(refusal) = self.supervise_process() {
            (self.is_refused, self.process) = (true, None);
            return Err(refusal);
        }
        if let Some(process) = &self.process {
            process.send_request(&build_request(arrival_ms));
        }
        if Instant::now() > self.report_time {
            self.report_time = Instant::now() + FIRST_PICTURE_TIMEOUT;
            self.report_missing_picture();
        }
        Ok(())
    }

    fn supervise_process(&mut self) -> Result<(), Refusal> {
        if let Some(process) = &mut self.process {
            let (exit_status, outcome) = (process.poll_exit(), process.get_outcome());
            let (backlog_bytes, backlog_age) = process.get_backlog();
            self.has_picture |= outcome.has_picture;
            let failure = match (outcome.refusal, exit_status) {
                (Some(cause), _) => return Err(Refusal(cause)),
                _ if backlog_bytes > MAX_BACKLOG_BYTES => {
                    return Err(Refusal(format!(
                        "over {} MiB of it wait for the decoder; the sender must pace it, as ffmpeg \
                         does with -re",
                        MAX_BACKLOG_BYTES >> 20
                    )));
                }
                (_, Some(status)) => process.append_messages(format!("has ended with {status}")),
                _ if backlog_age > BACKLOG_TIMEOUT => {
                    format!("is {BACKLOG_TIMEOUT:?} behind the feed")
                }
                _ => return Ok(()),
            };
            let elapsed_ms = self.feed.get_current_time() - self.process_start_ms;
            self.lead_ms =
                (self.lead_ms + compute_lead_ms(outcome.last_decode_ms, elapsed_ms)).max(0);
            if let Some(cause) = explain_excess_lead(self.lead_ms) {
                return Err(Refusal(cause));
            }
            self.process = None;
            self.feed.report_restart(&failure);
        }
        if Instant::now() >= self.next_start_time {
            self.next_start_time = Instant::now() + RESTART_INTERVAL;
            self.process_start_ms = self.feed.get_current_time();
            match IngestProcess::spawn(&self.feed, self.input.clone(), None) {
                Ok(process) => self.process = Some(process),
                Err(error) => tracing::error!(error = &error as &dyn std::error::Error, "retrying"),
            }
        }
        Ok(())
    }

    fn report_missing_picture(&self) {
        let Some(process) = self.process.as_ref().filter(|_| !self.is_refused) else { return };
        let outcome = process.get_outcome();
        let cause = outcome.explain_missing_picture().filter(|_| !self.has_picture);
        if let Some(cause) = outcome.refusal.or(cause.map(|cause| process.append_messages(cause))) {
            tracing::error!(sender = %self.sender, "cannot decode the feed: {cause}");
        }
    }
}

impl Drop for FeedSink {
    /// Waits until the decoders have output all that they hold.
    fn drop(&mut self) {
        if let Some(process) = &mut self.process {
            process.close_input();
            let deadline = Instant::now() + BACKLOG_TIMEOUT;
            while process.poll_exit().is_none()
                && Instant::now() < deadline
                && !self.feed.is_aborted()
            {
                thread::sleep(POLL_INTERVAL / 10);
            }
        }
        if !self.feed.is_stopping() {
            self.report_missing_picture();
            tracing::warn!(sender = %self.sender, "the encoder has disconnected");
        }
        self.process = None;
        lock_mutex(&self.feed.buffer).end_session();
    }
}
