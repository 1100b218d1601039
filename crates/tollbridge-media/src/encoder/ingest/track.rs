//! Decodes the packets of one track in one format, in as many ffmpeg processes as that takes.
//!
//! A process is replaced when it fails, falls behind, or does not fit the pictures. Its successor
//! first gets the recent packets again, so it need not wait for the next keyframe.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::command::{DecoderConfig, Input};
use super::decoder::Decoder;
use super::packet::{Container, Packet, Timestamps, TrackFormat};
use super::picture_format::PictureFormat;
use super::transport_stream::TransportWriter;
use super::{Feed, RESTART_INTERVAL, flv, matroska};
use crate::encoder::EncoderError;

/// The history starts this long before the last output, which usually includes a keyframe.
const HISTORY_MS: i64 = 2200;
/// These two bound the history of a track that has no output.
const MAX_HISTORY_MS: i64 = 10_000;
const MAX_HISTORY_BYTES: usize = 64 << 20;
/// The timestamp of a process's first packet. It leaves room for earlier ones.
const FIRST_TIMESTAMP_MS: i64 = 20_000;
/// A process is replaced before its timestamps reach the wrap of MPEG-TS at 26.5 hours.
const MAX_TIMESTAMP_MS: i64 = 24 * 3_600_000;
/// A process that takes longer than this to accept its input, or to end after it, is killed.
const BACKLOG_TIMEOUT: Duration = Duration::from_secs(3);

/// A decoder and the state of its input container.
struct Process {
    decoder: Decoder,
    writer: TransportWriter,
    offset_ms: i64,
}

impl Process {
    fn write_packet(&mut self, packet: &Packet) {
        let timestamps = packet.timestamps.map(|times| Timestamps {
            decode_ms: times.decode_ms - self.offset_ms,
            presentation_ms: times.presentation_ms - self.offset_ms,
        });
        let time_ms = timestamps.map_or(0, |times| times.presentation_ms);
        self.decoder.write_input(match packet.format.container {
            Container::TransportStream => self.writer.build_packets(timestamps, &packet.data),
            Container::Matroska => matroska::build_cluster(time_ms, &packet.data),
            Container::Flv => flv::build_tag(packet.format.kind, time_ms, &packet.data),
        });
    }
}

pub(super) struct TrackDecoder {
    feed: Arc<Feed>,
    format: Arc<TrackFormat>,
    picture_format: PictureFormat,
    process: Option<Process>,
    /// The recent packets, each with the presentation time of its frame.
    history: VecDeque<(i64, Packet)>,
    history_byte_count: usize,
    /// The time from which a new process outputs pictures.
    resume_ms: i64,
    next_start_time: Instant,
    close_time: Option<Instant>,
    has_output: bool,
    has_ended: bool,
}

impl TrackDecoder {
    pub(super) fn new(feed: &Arc<Feed>, format: Arc<TrackFormat>) -> Self {
        Self {
            feed: Arc::clone(feed),
            format,
            picture_format: PictureFormat::default(),
            process: None,
            history: VecDeque::new(),
            history_byte_count: 0,
            resume_ms: i64::from(i32::MIN),
            next_start_time: Instant::now(),
            close_time: None,
            has_output: false,
            has_ended: false,
        }
    }

    pub(super) fn get_format(&self) -> &Arc<TrackFormat> {
        &self.format
    }

    pub(super) fn get_backlog(&self) -> Duration {
        self.process.as_ref().map_or(Duration::ZERO, |process| process.decoder.get_backlog())
    }

    pub(super) fn has_output(&self) -> bool {
        self.has_output
    }

    /// Returns whether the input is closed and the decoder has output all that it will.
    pub(super) fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub(super) fn describe_failure(&mut self) -> Option<String> {
        Some(self.process.as_mut()?.decoder.describe_failure())
    }

    /// Queues a packet whose timestamps are on the timeline.
    pub(super) fn write_packet(&mut self, packet: Packet) {
        let previous_ms = self.history.back().map(|(time_ms, _)| *time_ms);
        let Some(time_ms) = packet.timestamps.map(|times| times.presentation_ms).or(previous_ms)
        else {
            return;
        };
        self.process.take_if(|process| time_ms - process.offset_ms > MAX_TIMESTAMP_MS);
        if let Some(process) = &mut self.process {
            process.write_packet(&packet);
        }
        self.trim_history((self.resume_ms - HISTORY_MS).max(time_ms - MAX_HISTORY_MS));
        self.history_byte_count += size_of::<Packet>() + packet.data.len();
        self.history.push_back((time_ms, packet));
    }

    /// Lets the decoder output what it still holds, and end.
    pub(super) fn close_input(&mut self) {
        self.close_time.get_or_insert_with(Instant::now);
    }

    /// Starts or replaces the process if necessary.
    pub(super) fn supervise_process(&mut self) -> Result<(), EncoderError> {
        if let Some(Process { decoder, .. }) = &mut self.process {
            let (kind, has_exited) = (self.format.kind, decoder.poll_exit().is_some());
            self.resume_ms = decoder.get_end_time().unwrap_or(self.resume_ms);
            self.has_output |= decoder.get_end_time().is_some();
            if let Some(change) = decoder.get_format_change() {
                tracing::debug!(format = ?change.format, "the picture format has changed");
                (self.picture_format, self.resume_ms) = (change.format, change.time_ms);
                (self.process, self.next_start_time) = (None, Instant::now());
            } else if self
                .close_time
                .is_some_and(|time| has_exited || time.elapsed() > BACKLOG_TIMEOUT)
            {
                self.has_ended = true;
                return Ok(());
            } else if has_exited {
                tracing::error!(
                    "cannot decode the {kind}: {}; retrying",
                    decoder.describe_failure()
                );
                self.process = None;
            } else if decoder.get_backlog() > BACKLOG_TIMEOUT && self.feed.is_live {
                tracing::error!("the {kind} decoder is {BACKLOG_TIMEOUT:?} behind; restarting it");
                self.process = None;
                self.trim_history(i64::MAX);
            }
        }
        if self.process.is_none() && Instant::now() >= self.next_start_time {
            self.start_process()?;
        }
        if let (Some(process), Some(_)) = (&mut self.process, self.close_time) {
            process.decoder.close_input();
        }
        self.has_ended = self.close_time.is_some() && self.process.is_none();
        Ok(())
    }

    fn start_process(&mut self) -> Result<(), EncoderError> {
        let Some(&(first_ms, _)) = self.history.front() else { return Ok(()) };
        let config = DecoderConfig {
            kind: self.format.kind,
            input: Input::Pipe(self.format.container),
            offset_ms: first_ms - FIRST_TIMESTAMP_MS,
            first_picture_ms: self.resume_ms,
            picture_format: self.picture_format,
        };
        let decoder = Decoder::spawn(&self.feed, &config)?;
        decoder.write_input(self.format.header.clone());
        let writer = TransportWriter::new(self.format.kind);
        let process = self.process.insert(Process { decoder, writer, offset_ms: config.offset_ms });
        self.history.iter().for_each(|(_, packet)| process.write_packet(packet));
        self.next_start_time = Instant::now() + RESTART_INTERVAL;
        Ok(())
    }

    fn trim_history(&mut self, start_ms: i64) {
        while let Some((_, packet)) = self.history.pop_front_if(|(time_ms, _)| {
            *time_ms < start_ms || self.history_byte_count > MAX_HISTORY_BYTES
        }) {
            self.history_byte_count -= size_of::<Packet>() + packet.data.len();
        }
    }
}
