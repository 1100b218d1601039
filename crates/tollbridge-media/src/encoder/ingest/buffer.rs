//! The jitter buffer between the feed's clock and the publisher's.
//!
//! Pictures and sound share one timeline, in milliseconds, and one read position, so nothing here
//! can shift one against the other. For a live feed, the position follows the arrival of packets,
//! at a distance that covers one chunk and the measured lateness of the media.

use std::mem;

use super::FeedRead;
use super::arrivals::{ArrivalWindow, MAX_AUDIO_BATCH_MS};
use super::dropouts::Dropout;
use super::lateness::{LatenessWindow, MAX_LATENESS_MS};
use super::media_queue::MediaQueue;
use super::monitor::ChunkSound;
use crate::encoder::Picture;
use crate::ingest_protocol::{StereoSample, TrackKind};
use crate::payload;

const CHUNK_MS: i64 = payload::CHUNK_MS as i64;
/// The position may differ this much from its target before drift is corrected.
const DRIFT_TOLERANCE_MS: i64 = 40;
/// Media that arrives up to this far behind the position has not been missed.
const MISS_TOLERANCE_MS: i64 = 20;
/// The position skips ahead if all recent packets, or any one, put its target this much later.
const MAX_STEADY_LAG_MS: i64 = 600;
const MAX_LAG_MS: i64 = 2000;
/// A backlog is played whole if that adds at most this much to the delay. The margin keeps a later
/// read from skipping that time.
const MAX_BACKLOG_DELAY_MS: i64 = MAX_STEADY_LAG_MS - CHUNK_MS;
/// A connected sender has stalled after this long without a packet. It allows 1 frame per second.
const STALL_TIMEOUT_MS: i64 = 1200;
/// A feed has also stalled if this much of it has given neither picture nor sound.
const DECODE_TIMEOUT_MS: i64 = 3000;
/// An underrun waits for a video decoder whose delay falls by at least this much per chunk. A slower
/// decoder, or one that holds a sparse picture or lacks a keyframe, must not stop the sound.
const MIN_DECODER_GAIN_MS: i64 = CHUNK_MS / 2;
/// A read waits this long for media that is overdue. Its chunk is published that much later, within the
/// playout delay, and still within the `EPOCH_TIMEOUT` of the previous one.
const MEDIA_TIMEOUT_MS: i64 = 480;
/// The same at a low frame rate, at which a picture is pending in many chunks.
const SPARSE_PICTURE_TIMEOUT_MS: i64 = 240;
/// The usual bound on the time from the scheduled time of a read to the read.
const MAX_READ_DELAY_MS: i64 = 800;
/// A picture that is repeated for this long counts as frozen.
const FROZEN_PICTURE_MS: i64 = 2000;
/// Reading a file starts once this much input is available.
const FILE_START_LEVEL_MS: i64 = 800;
/// Above this level, a file is not read further.
const FILE_MAX_LEVEL_MS: i64 = 1400;
/// The shortest pass of a looped file. The start of an ingest process takes part of that time.
const MIN_PASS_MS: i64 = 600;
/// A longer pause of both tracks of a file is skipped.
const MAX_FILE_PAUSE_MS: i64 = 60_000;

/// The first packet of a stall's backlog, which has arrived after the chunk for its time was read.
#[derive(Debug, Clone, Copy)]
struct BacklogStart {
    decode_ms: i64,
    arrival_ms: i64,
}

pub(super) struct FeedBuffer {
    is_live: bool,
    media: MediaQueue,
    arrivals: ArrivalWindow,
    lateness: LatenessWindow,
    min_jitter_ms: i64,
    /// Whether, since the last read, media has arrived that an earlier chunk lacked.
    has_missed_media: bool,
    backlog_start: Option<BacklogStart>,
    /// For each track, whether it has had no packet since a stall of the whole feed.
    is_resuming: [bool; 2],
    /// Whether the current underrun only marks an omission, so that the measured lateness still holds.
    is_skipping: bool,
    position_ms: i64,
    /// The time up to which input has reached the decoders.
    input_end_ms: i64,
    /// The decode time of the last video packet.
    video_input_ms: i64,
    /// The time of the last read minus that of the last picture, if that read waited for the decoder.
    decoder_delay_ms: Option<i64>,
    /// Whether pictures beyond the position have been discarded since the last read.
    has_omitted_pictures: bool,
    /// When the demultiplexer last passed on a packet, on the arrival clock.
    last_input_ms: i64,
    /// The sound of the last read, unless that was an underrun.
    last_sound: Option<ChunkSound>,
    last_dropout: Dropout,
    /// Whether the next chunk will not continue the previous one.
    is_filling: bool,
    is_picture_frozen: bool,
    is_connected: bool,
    has_ended: bool,
    /// Whether a file has no video beyond that in its decoder.
    has_video_ended: bool,
    /// The time beyond which a closed file is not read.
    close_ms: i64,
}

impl FeedBuffer {
    /// Creates a buffer. A feed that `is_live` has a clock of its own and cannot be paused.
    pub(super) fn new(is_live: bool, min_jitter_ms: i64) -> Self {
        Self {
            is_live,
            media: MediaQueue::default(),
            arrivals: ArrivalWindow::default(),
            lateness: LatenessWindow::default(),
            min_jitter_ms: min_jitter_ms.min(MAX_LATENESS_MS),
            has_missed_media: false,
            backlog_start: None,
            is_resuming: [false; 2],
            is_skipping: false,
            last_dropout: Dropout::default(),
            position_ms: 0,
            input_end_ms: 0,
            video_input_ms: 0,
            decoder_delay_ms: None,
            has_omitted_pictures: false,
            last_input_ms: 0,
            last_sound: None,
            is_filling: true,
            is_picture_frozen: false,
            is_connected: false,
            has_ended: false,
            has_video_ended: false,
            close_ms: i64::MAX,
        }
    }

    /// Returns the time on the timeline at which a new sender, or a new test pattern, starts.
    pub(super) fn start_session(&mut self, now_ms: i64) -> i64 {
        self.is_connected = true;
        if self.is_live && self.is_filling {
            self.media.discard_pictures();
        }
        let end_ms = self.media.get_end_time().max(self.position_ms);
        self.arrivals.get_feed_time(now_ms).map_or(end_ms, |time_ms| time_ms.max(end_ms))
    }

    /// Ends the pass of a looped file that started at `start_ms`, and returns the start of the next.
    pub(super) fn end_pass(&mut self, start_ms: i64) -> i64 {
        self.input_end_ms =
            self.media.get_display_end_time().max(self.position_ms).max(start_ms + MIN_PASS_MS);
        self.input_end_ms
    }

    pub(super) fn end_video(&mut self) {
        self.has_video_ended = true;
    }

    /// Ends a file at the current read limit. Its decoder may have sent one picture far beyond that.
    pub(super) fn close_file(&mut self) {
        self.close_ms = self.close_ms.min(self.get_read_limit());
    }

    pub(super) fn is_live(&self) -> bool {
        self.is_live
    }

    /// Returns whether the last read was an underrun.
    pub(super) fn is_filling(&self) -> bool {
        self.is_filling
    }

    pub(super) fn end_session(&mut self) {
        self.is_connected = false;
    }

    pub(super) fn end_feed(&mut self) {
        self.has_ended = true;
    }

    /// Records that input up to `decode_ms` on the timeline arrived at `arrival_ms`.
    pub(super) fn record_input(&mut self, kind: TrackKind, decode_ms: i64, arrival_ms: i64) {
        // One packet of sound can cover the time of later packets of the other track.
        let covered_ms = self.input_end_ms.max(self.media.get_end_time() - MISS_TOLERANCE_MS);
        let unplayed_ms = covered_ms + 1..self.position_ms - MISS_TOLERANCE_MS;
        if self
            .arrivals
            .get_last_arrival()
            .is_some_and(|last_ms| arrival_ms - last_ms > MAX_LATENESS_MS)
        {
            self.is_resuming = [true; 2];
        }
        // A track that is sent late has a backlog too, although the other one covers the position.
        let is_resuming = mem::take(&mut self.is_resuming[kind as usize]);
        let is_missed =
            unplayed_ms.contains(&decode_ms) || (is_resuming && decode_ms < unplayed_ms.end);
        let is_first = self.backlog_start.is_none_or(|start| decode_ms < start.decode_ms);
        if self.is_live && !self.is_filling && is_missed && is_first {
            self.backlog_start = Some(BacklogStart { decode_ms, arrival_ms });
        }
        self.input_end_ms = self.input_end_ms.max(decode_ms);
        if kind == TrackKind::Video {
            self.video_input_ms = decode_ms;
        }
        if self.is_live {
            self.arrivals.record_arrival(kind, decode_ms, arrival_ms);
        }
    }

    /// Records a live packet that the demultiplexer has held from `arrival_ms` until `now_ms`.
    pub(super) fn record_held_input(
        &mut self,
        kind: TrackKind,
        decode_ms: i64,
        arrival_ms: i64,
        now_ms: i64,
    ) {
        self.last_input_ms = now_ms;
        // The last picture before a pause says nothing about the sender's clock after it.
        if now_ms - arrival_ms <= STALL_TIMEOUT_MS {
            self.record_input(kind, decode_ms, arrival_ms);
        }
    }

    pub(super) fn push_picture(&mut self, time_ms: i64, picture: Picture, now_ms: i64) {
        self.record_lateness(TrackKind::Video, time_ms, now_ms);
        self.media.push_picture(time_ms, picture);
        self.discard_expired_pictures(now_ms);
    }

    /// Frees the pictures of a live feed that a stalled reader is certain to skip.
    fn discard_expired_pictures(&mut self, now_ms: i64) {
        let Some(clock) = self.arrivals.read_clock(now_ms - MAX_READ_DELAY_MS) else { return };
        let expiry_ms = clock.earliest_ms - self.get_level() - MAX_STEADY_LAG_MS;
        if expiry_ms > self.position_ms {
            self.has_omitted_pictures |= self
                .media
                .find_next_time(self.position_ms)
                .is_some_and(|next_ms| next_ms < expiry_ms);
            self.media.discard_before(expiry_ms);
        }
    }

    /// Returns the distance that the position should keep from the clock of a live feed.
    fn get_level(&self) -> i64 {
        CHUNK_MS + self.lateness.get_peak_ms().max(self.min_jitter_ms)
    }

    pub(super) fn push_audio(&mut self, time_ms: i64, samples: Vec<StereoSample>, now_ms: i64) {
        self.record_lateness(TrackKind::Audio, time_ms, now_ms);
        self.media.push_audio(time_ms, samples);
    }

    fn record_lateness(&mut self, kind: TrackKind, time_ms: i64, now_ms: i64) {
        let Some(clock) = self.arrivals.read_clock(now_ms) else { return };
        self.has_missed_media |= time_ms + MISS_TOLERANCE_MS < self.position_ms;
        if self.is_filling && !self.is_skipping {
            // The first media has also waited for the decoder to start.
            self.lateness.clear_earlier_batches(kind, now_ms);
        }
        let is_hidden = !self.is_filling && !self.has_missed_media;
        self.lateness.record_sample(kind, clock.latest_ms - time_ms, is_hidden, now_ms);
    }

    /// Returns the time until which the read that is scheduled at `read_ms` waits for media, if any is
    /// pending: a track has not paused but lacks part of the chunk, or the whole feed has stalled.
    pub(super) fn get_media_deadline(&self, read_ms: i64) -> Option<i64> {
        if !self.is_live || self.is_filling || !self.is_connected {
            return None;
        }
        let pending_ms = (self.position_ms - CHUNK_MS).max(CHUNK_MS)..=self.position_ms + CHUNK_MS;
        let [is_picture_pending, is_sound_pending] =
            self.media.get_complete_times().map(|time_ms| pending_ms.contains(&time_ms));
        if !(is_picture_pending || is_sound_pending || self.media.get_end_time() < self.position_ms)
        {
            return None;
        }
        let is_overdue = is_sound_pending || !self.media.has_sparse_pictures();
        let timeout_ms = if is_overdue { MEDIA_TIMEOUT_MS } else { SPARSE_PICTURE_TIMEOUT_MS };
        // A standby takes over only after the last chunk of a feed that has failed.
        let last_ms = self.arrivals.get_last_arrival()?.max(self.last_input_ms);
        Some((read_ms + timeout_ms).min(last_ms + STALL_TIMEOUT_MS + CHUNK_MS))
    }

    /// Returns the time up to which a file may be decoded.
    pub(super) fn get_read_limit(&self) -> i64 {
        self.position_ms + FILE_MAX_LEVEL_MS
    }

    /// Returns how long before `now_ms` the end of the last chunk arrived, or 0 for a file.
    pub(super) fn get_delay(&self, now_ms: i64) -> i64 {
        self.arrivals.get_feed_time(now_ms).map_or(0, |time_ms| time_ms - self.position_ms)
    }

    pub(super) fn get_last_sound(&self) -> Option<ChunkSound> {
        self.last_sound
    }

    pub(super) fn get_last_dropout(&self) -> Dropout {
        self.last_dropout
    }

    /// Takes the next chunk. `now_ms` is the scheduled time of the read, on the arrival clock.
    pub(super) fn read_chunk(&mut self, now_ms: i64) -> FeedRead {
        if self.is_live && self.is_filling {
            let first_ms = self.media.get_first_picture_time();
            self.position_ms = self.position_ms.max(first_ms.unwrap_or(i64::MIN));
        }
        if !self.is_live {
            self.skip_long_pause();
        }
        let has_omission = mem::take(&mut self.has_omitted_pictures)
            || (self.has_ended && self.media.has_overflowed(self.position_ms));
        if self.is_live && !self.is_filling && has_omission {
            tracing::warn!("the feed is too far ahead of its reader; skipping that time");
            (self.is_filling, self.is_skipping, self.last_sound) = (true, true, None);
            self.last_dropout = Dropout::WHOLE_CHUNK;
            return FeedRead::Underrun;
        }
        let planned_ms = self.position_ms;
        let span_ms = match (self.has_ended, self.is_live) {
            // The frames that the decoders held since a stall are not worth a chunk after a skip.
            (true, true) if self.arrivals.get_last_arrival().is_none() => None,
            (true, _) => (self.position_ms < self.media.get_end_time().min(self.close_ms))
                .then_some(CHUNK_MS),
            (false, true) => self.plan_live_read(now_ms),
            (false, false) => self.plan_file_read(),
        };
        let read = span_ms.and_then(|span_ms| {
            Some((span_ms, self.media.build_chunk(self.position_ms, span_ms)?))
        });
        self.is_filling = read.is_none();
        self.is_skipping &= self.is_filling;
        self.last_sound = read.as_ref().map(|(span_ms, chunk)| {
            let peak = chunk.samples.iter().flatten().map(|sample| sample.unsigned_abs()).max();
            let has_sound = self.media.measure_sound(self.position_ms, *span_ms) > 0;
            ChunkSound { time_ms: self.position_ms, peak: peak.filter(|_| has_sound) }
        });
        self.last_dropout = match &read {
            Some((span_ms, _)) => self.measure_dropout(*span_ms, planned_ms - self.position_ms),
            None => Dropout::WHOLE_CHUNK,
        };
        let Some((span_ms, chunk)) = read else {
            return if self.has_ended { FeedRead::End } else { FeedRead::Underrun };
        };
        self.position_ms += span_ms;
        self.media.discard_before(self.position_ms);
        self.report_frozen_picture();
        FeedRead::Chunk(chunk)
    }

    /// Returns what `span_ms` from the position lacks, after the position has moved back by `delay_ms`.
    fn measure_dropout(&self, span_ms: i64, delay_ms: i64) -> Dropout {
        if !self.is_live || self.has_ended {
            // The gaps of a file are its content, and the tracks of a feed need not end together.
            return Dropout::default();
        }
        let is_picture_missing = self.media.is_picture_missing(self.position_ms);
        Dropout {
            picture_ms: if is_picture_missing { CHUNK_MS } else { 0 },
            sound_ms: span_ms - self.media.measure_sound(self.position_ms, span_ms),
            delay_ms: delay_ms.max(0),
        }
    }

    /// Corrects the position, and returns the time to read, or `None` for an underrun.
    fn plan_live_read(&mut self, now_ms: i64) -> Option<i64> {
        let backlog_start = self.backlog_start.take();
        let last_decoder_delay_ms = self.decoder_delay_ms.take();
        let clock = self.arrivals.read_clock(now_ms)?;
        let silence_ms = now_ms - self.arrivals.get_last_arrival()?.max(self.last_input_ms);
        let end_ms = self.media.get_end_time();
        let is_silent = !self.is_connected || silence_ms > STALL_TIMEOUT_MS;
        if is_silent && self.position_ms + CHUNK_MS / 2 > self.input_end_ms {
            // A sender that resumes may continue where it stopped.
            self.position_ms = self.position_ms.min(end_ms);
            (self.arrivals, self.lateness, self.is_skipping) = Default::default();
            return None;
        }
        if !self.lateness.has_track(TrackKind::Audio) {
            // Sound that has not been measured may start with a batch.
            self.lateness.record_sample(TrackKind::Audio, MAX_AUDIO_BATCH_MS, false, now_ms);
        }
        let level_ms = self.get_level();
        let target_ms = clock.latest_ms - level_ms;
        let lag_ms = target_ms - self.position_ms;
        let steady_lag_ms = clock.earliest_ms - level_ms - self.position_ms;
        let has_missed_media = mem::take(&mut self.has_missed_media);
        if self.is_filling {
            if lag_ms < -DRIFT_TOLERANCE_MS {
                return None;
            }
            // The position is at the first picture, and stays there if that is near enough.
            if lag_ms > DRIFT_TOLERANCE_MS {
                self.position_ms = target_ms;
            }
            // The decoder may still be working through a backlog.
            let picture_ms = self.media.get_last_picture_time();
            let is_behind = picture_ms < self.position_ms.min(self.video_input_ms);
            let delay_ms = now_ms - picture_ms;
            if is_behind
                && last_decoder_delay_ms
                    .is_none_or(|last_ms| last_ms - delay_ms >= MIN_DECODER_GAIN_MS)
            {
                self.decoder_delay_ms = Some(delay_ms);
                self.media.discard_before(self.position_ms);
                return None;
            }
        } else if steady_lag_ms > MAX_STEADY_LAG_MS || lag_ms > MAX_LAG_MS {
            tracing::warn!("the feed is {lag_ms} ms ahead of its reader; skipping that time");
            let next_ms = self.media.find_next_time(self.position_ms);
            self.position_ms = target_ms;
            if next_ms.is_none_or(|next_ms| next_ms < target_ms) {
                // The underrun shows viewers the omission as a skip.
                self.is_skipping = true;
                return None;
            }
        } else if has_missed_media && lag_ms < -DRIFT_TOLERANCE_MS {
            tracing::warn!("the feed arrives late; delaying it by {} ms", -lag_ms);
            self.position_ms += lag_ms;
        }
        // A single late picture is still shown, so it takes two packets to omit one.
        if let Some(start) = backlog_start.filter(|start| start.decode_ms < self.input_end_ms) {
            let missed_ms = self.position_ms - start.decode_ms;
            self.position_ms = self.position_ms.min(start.decode_ms);
            if missed_ms > MAX_BACKLOG_DELAY_MS {
                tracing::warn!("{missed_ms} ms of the feed are too late for the jitter buffer");
                self.arrivals.discard_before(start.arrival_ms);
                self.is_skipping = true;
                return None;
            }
            // Unless the backlog comes at once, the later reads would wait as long as this one has.
            let wait_ms = (self.arrivals.get_last_arrival()? - now_ms).max(0);
            self.position_ms = self.position_ms.min(self.input_end_ms - wait_ms - CHUNK_MS);
        }
        self.media.discard_before(self.position_ms);
        if self.position_ms - end_ms > DECODE_TIMEOUT_MS {
            self.media.discard_pictures();
        }
        // The feed is read 0.5 % faster or slower while the position is away from its target.
        let error_ms = target_ms - self.position_ms;
        Some(CHUNK_MS + if error_ms.abs() > DRIFT_TOLERANCE_MS { error_ms.signum() } else { 0 })
    }

    fn plan_file_read(&mut self) -> Option<i64> {
        // Nothing is published before the first picture, so a long wait for it is skipped.
        let first_ms = self.media.get_first_picture_time()?;
        if first_ms - self.position_ms > DECODE_TIMEOUT_MS {
            self.position_ms = first_ms;
        }
        let level_ms = if self.is_filling { FILE_START_LEVEL_MS } else { CHUNK_MS };
        (self.input_end_ms - self.position_ms >= level_ms).then_some(CHUNK_MS)
    }

    fn skip_long_pause(&mut self) {
        // A single frame that is far ahead has a wrong timestamp, and no input confirms it.
        let next_ms = self.media.find_next_time(self.position_ms);
        let next_ms = next_ms.filter(|&next_ms| self.has_ended || next_ms <= self.input_end_ms);
        if let Some(next_ms) =
            next_ms.filter(|next_ms| next_ms - self.position_ms > MAX_FILE_PAUSE_MS)
        {
            self.position_ms = next_ms;
        }
    }

    /// Returns whether the last chunk repeated a picture that is over [`FROZEN_PICTURE_MS`] old.
    pub(super) fn is_picture_frozen(&self) -> bool {
        self.is_picture_frozen
    }

    fn report_frozen_picture(&mut self) {
        let picture_ms = self.media.get_first_picture_time().unwrap_or(self.position_ms);
        // The sound of a file may outlast its picture.
        let is_last = self.has_video_ended && picture_ms >= self.media.get_last_picture_time();
        let is_frozen = self.position_ms - picture_ms > FROZEN_PICTURE_MS && !is_last;
        match (mem::replace(&mut self.is_picture_frozen, is_frozen), is_frozen) {
            (false, true) => tracing::warn!("the feed has no new picture; repeating the last one"),
            (true, false) => tracing::info!("the feed has pictures again"),
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests;
