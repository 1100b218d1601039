//! Applies the reports of one ingest process to the feed's buffer and its monitor.

use std::io::{BufReader, Read};
use std::sync::{Arc, Mutex};

use super::Feed;
use crate::encoder::{Picture, lock_mutex};
use crate::ingest_protocol::{Report, TrackKind, read_message};

/// How far a live feed may run ahead of real time, beyond a tenth of its duration. It covers a
/// sender that starts with a backlog.
const MAX_LEAD_MS: i64 = 60_000;

/// Returns how far `feed_ms` of a live feed that arrived in `elapsed_ms` count toward the limit.
pub(super) fn compute_lead_ms(feed_ms: i64, elapsed_ms: i64) -> i64 {
    feed_ms - elapsed_ms - elapsed_ms / 10
}

/// Returns the cause of a refusal if `lead_ms` exceeds the limit.
pub(super) fn explain_excess_lead(lead_ms: i64) -> Option<String> {
    (lead_ms > MAX_LEAD_MS).then(|| {
        format!(
            "it is over {} s ahead of real time; the sender must pace it, as ffmpeg does with -re",
            MAX_LEAD_MS / 1000
        )
    })
}

/// What a process has achieved.
#[derive(Debug, Default, Clone)]
pub(super) struct Outcome {
    pub(super) has_picture: bool,
    /// How far a file has been decoded, on the process's timeline.
    pub(super) progress_ms: i64,
    /// The decoding time of a live feed's last packet, on the process's timeline.
    pub(super) last_decode_ms: i64,
    /// The last error of the video decoder.
    pub(super) video_error: Option<String>,
    pub(super) has_video_packet: bool,
    /// Why the input must not be played further.
    pub(super) refusal: Option<String>,
    /// Why a file has ended before its end.
    pub(super) truncation: Option<String>,
    pub(super) has_splice: bool,
    pub(super) report_count: u64,
}

impl Outcome {
    /// Returns the cause if there has been no picture.
    pub(super) fn explain_missing_picture(&self) -> Option<String> {
        let summary = match self.has_video_packet {
            true => "its video has no decodable frame",
            false => "it has no video stream with data",
        };
        (!self.has_picture).then(|| self.video_error.clone().unwrap_or_else(|| summary.into()))
    }
}

pub(super) struct ReportReceiver {
    feed: Arc<Feed>,
    /// The feed's time minus the process's. The first packet of a live feed sets it.
    offset_ms: Option<i64>,
    first_arrival_ms: Option<i64>,
    outcome: Arc<Mutex<Outcome>>,
}

impl ReportReceiver {
    pub(super) fn new(
        feed: &Arc<Feed>,
        offset_ms: Option<i64>,
        outcome: &Arc<Mutex<Outcome>>,
    ) -> Self {
        Self {
            feed: Arc::clone(feed),
            offset_ms,
            first_arrival_ms: None,
            outcome: Arc::clone(outcome),
        }
    }

    /// Returns at the end of `pipe`, or after an invalid report. Closing the pipe ends the process.
    pub(super) fn read_reports(mut self, pipe: impl Read) {
        let mut pipe = BufReader::new(pipe);
        while let Ok(report) = read_message(&mut pipe) {
            self.handle_report(report);
            lock_mutex(&self.outcome).report_count += 1;
        }
    }

    fn handle_report(&mut self, report: Report) {
        let (feed, offset_ms) = (&self.feed, self.offset_ms.unwrap_or(0));
        let (now_ms, monitor) = (feed.get_current_time(), || lock_mutex(&feed.monitor));
        match report {
            Report::Packet { kind, decode_ms, arrival_ms } => {
                self.handle_packet(kind, decode_ms, arrival_ms)
            }
            Report::Picture { time_ms, height, data } => {
                let Some(picture) = Picture::new(height, data) else { return };
                lock_mutex(&feed.buffer).push_picture(offset_ms + time_ms, picture, now_ms);
                lock_mutex(&self.outcome).has_picture = true;
            }
            Report::Sound { time_ms, samples } => {
                lock_mutex(&feed.buffer).push_audio(offset_ms + time_ms, samples, now_ms);
            }
            Report::Progress { time_ms } => {
                lock_mutex(&feed.buffer).record_input(TrackKind::Video, offset_ms + time_ms, 0);
                let progress_ms = &mut lock_mutex(&self.outcome).progress_ms;
                *progress_ms = time_ms.max(*progress_ms);
            }
            Report::FileRead { byte_count } => monitor().record_bytes(now_ms, byte_count),
            Report::Container { name, program } => monitor().set_container(name, program),
            Report::Selection(selection) => *lock_mutex(&feed.selection) = selection,
            Report::ProgramAbsence { program, declared_programs } => tracing::error!(
                "the feed no longer has program {program}, only {declared_programs:?}; waiting for it"
            ),
            Report::Track { kind, description } => monitor().set_track(kind, description),
            Report::Loss { packet_count } => monitor().record_loss(now_ms, packet_count),
            Report::DecodeError { kind, cause } => {
                monitor().record_decode_error(now_ms, kind, &cause);
                if kind == TrackKind::Video {
                    lock_mutex(&self.outcome).video_error = Some(cause);
                }
            }
            Report::Truncation { cause } => {
                tracing::error!("the source file {} is truncated or corrupt: {cause}", feed.source);
                lock_mutex(&self.outcome).truncation = Some(cause);
            }
            Report::Splice => lock_mutex(&self.outcome).has_splice = true,
            Report::VideoEnd if feed.is_live || feed.is_looping => {}
            Report::VideoEnd => lock_mutex(&feed.buffer).end_video(),
            Report::Refusal { cause } => lock_mutex(&self.outcome).refusal = Some(cause),
        }
    }

    fn handle_packet(&mut self, kind: TrackKind, decode_ms: i64, arrival_ms: i64) {
        let feed = &self.feed;
        let offset_ms = *self
            .offset_ms
            .get_or_insert_with(|| lock_mutex(&feed.buffer).start_session(arrival_ms));
        match kind {
            TrackKind::Video => lock_mutex(&self.outcome).has_video_packet = true,
            TrackKind::Audio => lock_mutex(&feed.monitor).expect_sound(offset_ms + decode_ms),
        }
        if !feed.is_live {
            return;
        }
        let now_ms = feed.get_current_time();
        lock_mutex(&feed.buffer).record_held_input(kind, offset_ms + decode_ms, arrival_ms, now_ms);
        let elapsed_ms = arrival_ms - *self.first_arrival_ms.get_or_insert(arrival_ms);
        let mut outcome = lock_mutex(&self.outcome);
        outcome.last_decode_ms = decode_ms;
        if let Some(cause) = explain_excess_lead(compute_lead_ms(decode_ms, elapsed_ms)) {
            outcome.refusal = Some(cause);
        }
    }
}
