//! Passes one sender's packets to one decoder per track, so that no track waits for another.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{mem, thread};

use super::packet::{Packet, TrackKind};
use super::timeline::{FILE_TOLERANCE_MS, LIVE_TOLERANCE_MS, Timeline};
use super::track::TrackDecoder;
use super::transport_stream::TransportDemuxer;
use super::{Feed, POLL_INTERVAL};
use crate::encoder::{EncoderError, lock_mutex};

/// A sender whose feed gives no picture for this long is reported in the log.
const FIRST_PICTURE_TIMEOUT: Duration = Duration::from_secs(10);
/// Bounds the processes of a feed whose formats change faster than decoders end.
const MAX_DRAINING_COUNT: usize = 4;

/// One session of a sender, or one pass through a transport stream file.
pub(super) struct FeedSink {
    feed: Arc<Feed>,
    sender: Option<SocketAddr>,
    demuxer: TransportDemuxer,
    /// Created by the first packet.
    timeline: Option<Timeline>,
    tracks: [Option<TrackDecoder>; 2],
    /// The decoders of earlier formats, until they have output what they hold.
    draining_tracks: Vec<TrackDecoder>,
    /// The decode time of the last packet.
    time_ms: i64,
    has_picture: bool,
    /// Why the last video decoder had no output.
    failure_cause: Option<String>,
    is_refused: bool,
    report_time: Instant,
}

impl FeedSink {
    pub(super) fn new(feed: &Arc<Feed>, sender: SocketAddr) -> Self {
        tracing::info!(%sender, "an encoder has connected");
        let mut sink = Self::new_for_file(feed);
        sink.sender = Some(sender);
        sink
    }

    pub(super) fn new_for_file(feed: &Arc<Feed>) -> Self {
        Self {
            feed: Arc::clone(feed),
            sender: None,
            demuxer: TransportDemuxer::default(),
            timeline: None,
            tracks: [None, None],
            draining_tracks: Vec::new(),
            time_ms: 0,
            has_picture: false,
            failure_cause: None,
            is_refused: false,
            report_time: Instant::now() + FIRST_PICTURE_TIMEOUT,
        }
    }

    pub(super) fn get_sender(&self) -> Option<SocketAddr> {
        self.sender
    }

    /// Writes the next bytes of a transport stream, without blocking.
    pub(super) fn write_transport_stream(&mut self, bytes: &[u8]) -> Result<(), EncoderError> {
        for packet in self.demuxer.read_packets(bytes) {
            self.route_packet(packet);
        }
        self.supervise_decoders()
    }

    /// Writes a packet, without blocking.
    pub(super) fn write_packet(&mut self, packet: Packet) -> Result<(), EncoderError> {
        self.route_packet(packet);
        self.supervise_decoders()
    }

    /// Records that the caller closes the connection and logs the cause, so that the missing
    /// picture is not reported with another cause.
    pub(super) fn mark_refused(&mut self) {
        self.is_refused = true;
    }

    /// Blocks while the decoders or the buffer are full.
    pub(super) fn wait_for_capacity(&mut self) -> Result<(), EncoderError> {
        while !self.feed.is_stopping() {
            let is_busy =
                self.tracks.iter().flatten().any(|track| track.get_backlog() > POLL_INTERVAL);
            if !is_busy && !lock_mutex(&self.feed.buffer).is_full(self.time_ms) {
                break;
            }
            thread::sleep(POLL_INTERVAL);
            self.supervise_decoders()?;
        }
        Ok(())
    }

    /// Waits until the decoders have output all that they hold. Returns the cause if the session
    /// had no picture.
    pub(super) fn drain_decoders(&mut self) -> Result<Option<String>, EncoderError> {
        for mut track in mem::take(&mut self.tracks).into_iter().flatten() {
            track.close_input();
            self.draining_tracks.push(track);
        }
        while !self.draining_tracks.is_empty() && !self.feed.is_aborted() {
            self.supervise_decoders()?;
            thread::sleep(POLL_INTERVAL / 5);
        }
        Ok(self.explain_missing_picture())
    }

    fn route_packet(&mut self, mut packet: Packet) {
        let kind = packet.format.kind;
        if let Some(timestamps) = &mut packet.timestamps {
            let (now_ms, is_live) = (self.feed.get_arrival_time(Instant::now()), self.feed.is_live);
            let mut buffer = lock_mutex(&self.feed.buffer);
            let (arrival_ms, tolerance_ms) =
                if is_live { (now_ms, LIVE_TOLERANCE_MS) } else { (0, FILE_TOLERANCE_MS) };
            let timeline = (self.timeline)
                .get_or_insert_with(|| Timeline::new(buffer.start_session(now_ms), tolerance_ms));
            *timestamps = timeline.map_timestamps(kind, *timestamps, arrival_ms);
            self.time_ms = timestamps.decode_ms;
            buffer.record_input(kind, self.time_ms, now_ms);
        }
        let track = &mut self.tracks[kind as usize];
        let is_replaced = |track: &mut TrackDecoder| *track.get_format() != packet.format;
        if let Some(mut previous) = track.take_if(is_replaced) {
            tracing::info!("the feed's {kind} format has changed");
            previous.close_input();
            self.draining_tracks.insert(0, previous);
            self.draining_tracks.truncate(MAX_DRAINING_COUNT);
        }
        track
            .get_or_insert_with(|| TrackDecoder::new(&self.feed, Arc::clone(&packet.format)))
            .write_packet(packet);
    }

    fn supervise_decoders(&mut self) -> Result<(), EncoderError> {
        for track in self.tracks.iter_mut().flatten().chain(&mut self.draining_tracks) {
            track.supervise_process()?;
            if !self.has_picture && track.get_format().kind == TrackKind::Video {
                self.has_picture = track.has_output();
                self.failure_cause = track.describe_failure().or(self.failure_cause.take());
            }
        }
        self.draining_tracks.retain(|track| !track.has_ended());
        if Instant::now() > self.report_time {
            self.report_time = Instant::now() + FIRST_PICTURE_TIMEOUT;
            self.report_missing_picture();
        }
        Ok(())
    }

    fn explain_missing_picture(&self) -> Option<String> {
        let cause =
            self.failure_cause.as_deref().unwrap_or("it has no video stream of a known type");
        (!self.has_picture).then(|| cause.into())
    }

    fn report_missing_picture(&self) {
        if let Some(cause) = self.explain_missing_picture().filter(|_| !self.is_refused) {
            let sender = self.sender.map(tracing::field::display);
            tracing::error!(sender, "cannot decode the feed: {cause}");
        }
    }
}

impl Drop for FeedSink {
    fn drop(&mut self) {
        if let Err(error) = self.drain_decoders() {
            tracing::error!("cannot decode the end of the feed: {error}");
        }
        lock_mutex(&self.feed.buffer).end_session();
        if let Some(sender) = self.sender.filter(|_| !self.feed.is_stopping()) {
            self.report_missing_picture();
            tracing::warn!(%sender, "the encoder has disconnected");
        }
    }
}
