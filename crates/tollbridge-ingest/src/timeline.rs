//! Maps a sender's timestamps to a timeline without jumps, before the packets are decoded.
//!
//! A step in one track is a gap, and is kept, if as much time has passed on the arrival clock or in
//! the other track. Any other large step is a jump of the sender's clock, and is removed by a shift of
//! that track's offset. The other track takes the same shift with the first packet that it brings
//! closer to the track's usual lead, which keeps lip sync even if a pause hides the jump.

mod hold_queue;

use std::collections::VecDeque;

use tollbridge_media::ingest_protocol::{Timestamps, TrackKind};

pub(crate) use hold_queue::HoldQueue;

/// How far a live track may step beyond the time that has passed.
const LIVE_TOLERANCE_MS: i64 = 500;
/// The same for a file, in which no time passes between packets.
const FILE_TOLERANCE_MS: i64 = 2000;
/// The same for a file's only track, whose pauses no other track can confirm.
const SINGLE_TRACK_TOLERANCE_MS: i64 = 10_000;
/// Senders that omit decode timestamps step back this far with reordered pictures.
const MAX_REORDER_MS: i64 = 200;
/// How far a multiplexer may send one track ahead of the other.
const MAX_SKEW_MS: i64 = 2000;
/// How much of a track may repeat or be omitted, so that it stays in sync with the other.
const MAX_OVERLAP_MS: i64 = 1000;
/// A presentation time further than this after the decode time is corrupt.
const MAX_PRESENTATION_DELAY_MS: i64 = 10_000;

/// The error of an expected time, from network jitter and the sender's batches.
const JITTER_MS: i64 = 200;
/// The usual lead of a track is the median of this many samples.
const LEAD_SAMPLE_COUNT: usize = 128;
/// Bounds the memory and the time for timestamps that jump with every packet.
const MAX_SPLICE_COUNT: usize = 16;

/// A jump that one track has removed.
#[derive(Debug, Clone, Copy)]
struct Splice {
    /// The change of the track's offset.
    shift_ms: i64,
    /// The decode time of the packet after it.
    time_ms: i64,
}

/// The last packet of a track.
#[derive(Debug, Clone, Copy)]
struct TrackState {
    /// The timeline's time minus the sender's.
    offset_ms: i64,
    /// When `offset_ms` last changed.
    splice_ms: i64,
    /// The decode time.
    time_ms: i64,
    /// The latest presentation time since `splice_ms`.
    presentation_ms: i64,
    arrival_ms: i64,
    /// The decode time that the other track had reached.
    other_time_ms: Option<i64>,
    /// The result of [`Timeline::is_delayed_picture`].
    is_delayed: bool,
    /// The shorter of the last two steps, which is not a gap.
    interval_ms: i64,
    step_ms: i64,
}

impl TrackState {
    /// Returns the time of a packet that arrives at `arrival_ms` with the same delay as the last.
    fn predict_time(&self, arrival_ms: i64) -> i64 {
        self.time_ms + arrival_ms - self.arrival_ms
    }

    /// Returns whether this track's offset puts the other track's `decode_ms` near this track.
    fn is_near(&self, decode_ms: i64, arrival_ms: i64) -> bool {
        (decode_ms + self.offset_ms - self.predict_time(arrival_ms)).abs() <= MAX_SKEW_MS
    }

    /// Returns whether the sender's `decode_ms` follows the last packet without a gap.
    fn is_contiguous(&self, decode_ms: i64) -> bool {
        let step_ms = decode_ms + self.offset_ms - self.time_ms;
        (step_ms - self.interval_ms).abs() <= self.interval_ms / 2
    }

    /// Returns how far the other track, which is at `other_ms`, has advanced since the last packet.
    fn measure_progress(&self, other_ms: Option<i64>) -> i64 {
        other_ms.zip(self.other_time_ms).map_or(0, |(now_ms, earlier_ms)| now_ms - earlier_ms)
    }

    fn shift_offset(&mut self, shift_ms: i64) {
        self.offset_ms += shift_ms;
        self.time_ms += shift_ms;
        self.presentation_ms += shift_ms;
    }
}

/// The offset of each track from the sender's timestamps.
pub(crate) struct Timeline {
    is_live: bool,
    is_restart_only: bool,
    tracks: [Option<TrackState>; 2],
    /// The state of each track before its last packet.
    previous_tracks: [Option<TrackState>; 2],
    /// For each track, the recent splices of the other that it has not taken, oldest first.
    pending_splices: [Vec<Splice>; 2],
    /// For each track, how far its recent packets were ahead of the other track.
    leads_ms: [VecDeque<i64>; 2],
    /// For each track, the expected time of its next packet, if that has been held.
    resume_times_ms: [Option<i64>; 2],
    /// How far the sender's video timestamps were ahead of its audio timestamps under one offset.
    usual_skew_ms: Option<i64>,
    /// The time of each track since which the offsets have differed despite the usual skew.
    mismatch_start_ms: Option<[i64; 2]>,
}

impl Timeline {
    /// The packets of a feed that `is_live` have arrival times. Those of a file all arrive at 0.
    /// The first packet gets the time 0.
    pub(crate) fn new(is_live: bool) -> Self {
        Self {
            is_live,
            is_restart_only: false,
            tracks: [None; 2],
            previous_tracks: [None; 2],
            pending_splices: Default::default(),
            leads_ms: Default::default(),
            resume_times_ms: [None; 2],
            usual_skew_ms: None,
            mismatch_start_ms: None,
        }
    }

    /// Returns a timeline for a file that keeps its times and its pauses, and splices only steps back.
    pub(crate) fn for_restarts() -> Self {
        Self { is_restart_only: true, ..Self::new(false) }
    }

    pub(crate) fn is_restart_only(&self) -> bool {
        self.is_restart_only
    }

    pub(crate) fn get_offset(&self, kind: TrackKind) -> i64 {
        self.tracks[kind as usize].map_or(0, |track| track.offset_ms)
    }

    pub(crate) fn map_timestamps(
        &mut self,
        kind: TrackKind,
        timestamps: Timestamps,
        arrival_ms: i64,
    ) -> Timestamps {
        let Timestamps { decode_ms, presentation_ms } = timestamps;
        let is_valid =
            (-MAX_REORDER_MS..=MAX_PRESENTATION_DELAY_MS).contains(&(presentation_ms - decode_ms));
        let presentation_ms =
            if is_valid || self.is_restart_only { presentation_ms } else { decode_ms };
        self.forget_first_outlier(kind, decode_ms);
        self.forget_outlier(kind, decode_ms);
        self.restore_sync();
        let delayed = self.tracks[kind as usize]
            .filter(|_| self.is_delayed_picture(kind, decode_ms, arrival_ms));
        let offset_ms = match delayed {
            Some(track) => track.offset_ms,
            None => self.choose_offset(kind, Timestamps { decode_ms, presentation_ms }, arrival_ms),
        };
        let (time_ms, presentation_ms) = (decode_ms + offset_ms, presentation_ms + offset_ms);

        self.record_lead(kind, time_ms, arrival_ms);
        let other_time_ms = match delayed {
            Some(track) => track.other_time_ms,
            None => self.tracks[1 - kind as usize].map(|other| other.time_ms),
        };
        let track = &mut self.tracks[kind as usize];
        self.previous_tracks[kind as usize] = *track;
        let unspliced = track.filter(|track| track.offset_ms == offset_ms);
        let step_ms = track.map_or(0, |track| (time_ms - track.time_ms).max(0));
        *track = Some(TrackState {
            offset_ms,
            splice_ms: unspliced.map_or(time_ms, |track| track.splice_ms),
            time_ms,
            presentation_ms: unspliced
                .map_or(presentation_ms, |track| track.presentation_ms.max(presentation_ms)),
            arrival_ms,
            other_time_ms,
            is_delayed: delayed.is_some(),
            interval_ms: track.map_or(0, |track| track.step_ms.min(step_ms)),
            step_ms,
        });
        Timestamps { decode_ms: time_ms, presentation_ms }
    }

    /// Returns whether `decode_ms` is that of the last picture before a pause, which a demultiplexer
    /// passes on after the pause.
    fn is_delayed_picture(&self, kind: TrackKind, decode_ms: i64, arrival_ms: i64) -> bool {
        let [Some(video), Some(audio)] = self.tracks else { return false };
        let is_delayed = match self.is_live {
            true => audio.arrival_ms - arrival_ms > JITTER_MS,
            false => video.measure_progress(Some(audio.time_ms)) > LIVE_TOLERANCE_MS,
        };
        kind == TrackKind::Video
            && is_delayed
            && self.resume_times_ms[kind as usize].is_none()
            && !video.is_delayed
            && video.is_contiguous(decode_ms)
    }

    /// Forgets the track's only packet if `decode_ms` is far before it, so that the track joins the other
    /// one again.
    fn forget_first_outlier(&mut self, kind: TrackKind, decode_ms: i64) {
        let index = kind as usize;
        let (Some(first), None) = (self.tracks[index], self.previous_tracks[index]) else { return };
        let Some(other) = &mut self.tracks[1 - index] else { return };
        let step_ms = decode_ms + first.offset_ms - first.time_ms;
        if step_ms >= -MAX_REORDER_MS {
            return;
        }
        if first.time_ms == 0 && other.offset_ms == first.offset_ms {
            // The outlier has defined the time 0, before which nothing is published.
            other.shift_offset(-step_ms);
        }
        (self.tracks[index], self.leads_ms, self.usual_skew_ms) = Default::default();
    }

    /// Forgets the track's last packet if `decode_ms` continues the one before, and not that one.
    fn forget_outlier(&mut self, kind: TrackKind, decode_ms: i64) {
        let other_ms = self.tracks[1 - kind as usize].map(|other| other.time_ms);
        let (track, previous) =
            (&mut self.tracks[kind as usize], self.previous_tracks[kind as usize]);
        let get_step = |track: &TrackState| decode_ms + track.offset_ms - track.time_ms;
        // A pause and a jump back of the same size also continue an earlier packet.
        let is_near = |track: &TrackState| {
            (0..=LIVE_TOLERANCE_MS).contains(&get_step(track))
                && track.measure_progress(other_ms) <= MAX_OVERLAP_MS
        };
        let is_far =
            |track: &TrackState| !(-MAX_REORDER_MS..=LIVE_TOLERANCE_MS).contains(&get_step(track));
        if previous.as_ref().is_some_and(is_near) && track.as_ref().is_some_and(is_far) {
            let outlier_ms = track.map(|track| track.time_ms);
            self.pending_splices[1 - kind as usize]
                .pop_if(|splice| Some(splice.time_ms) == outlier_ms);
            *track = previous;
        }
    }

    /// Gives the audio the video's offset once the sender's timestamps show that the tracks have taken
    /// the same steps. That ends the errors that several jumps, pauses and stalls at once can cause.
    fn restore_sync(&mut self) {
        let [Some(video), Some(audio)] = &mut self.tracks else { return };
        let error_ms = video.offset_ms - audio.offset_ms;
        let skew_ms = video.time_ms - audio.time_ms - error_ms;
        if error_ms == 0 && skew_ms.abs() <= MAX_SKEW_MS + LIVE_TOLERANCE_MS {
            // It approaches the median, so a step or a pause hardly moves it.
            let usual_ms = self.usual_skew_ms.get_or_insert(skew_ms);
            *usual_ms += (skew_ms - *usual_ms).signum();
        }
        let is_mismatch = (self.usual_skew_ms).is_some_and(|usual_ms| {
            (skew_ms - usual_ms).abs() < MAX_OVERLAP_MS.min(error_ms.abs() / 2)
        });
        let start_ms = self.mismatch_start_ms.unwrap_or([video.time_ms, audio.time_ms]);
        self.mismatch_start_ms = is_mismatch.then_some(start_ms);
        if is_mismatch
            && (video.time_ms - start_ms[0]).min(audio.time_ms - start_ms[1]) > MAX_OVERLAP_MS
        {
            audio.shift_offset(error_ms);
            self.previous_tracks[TrackKind::Audio as usize] = Some(*audio);
            self.pending_splices = Default::default();
        }
    }

    fn record_lead(&mut self, kind: TrackKind, time_ms: i64, arrival_ms: i64) {
        if let Some(other_ms) = self.read_other_clock(kind, arrival_ms) {
            let leads_ms = &mut self.leads_ms[kind as usize];
            leads_ms.truncate(LEAD_SAMPLE_COUNT - 1);
            leads_ms.push_front(time_ms - other_ms);
        }
    }

    /// Returns the time of the other track at `arrival_ms`, if that has advanced since the last packet
    /// of `kind`.
    fn read_other_clock(&self, kind: TrackKind, arrival_ms: i64) -> Option<i64> {
        let (own, other) = (self.tracks[kind as usize]?, self.tracks[1 - kind as usize]?);
        (own.other_time_ms != Some(other.time_ms)).then(|| other.predict_time(arrival_ms))
    }

    /// Returns the time of a packet of `kind` that has the track's usual lead at `arrival_ms`.
    fn compute_usual_time(&self, kind: TrackKind, arrival_ms: i64) -> Option<i64> {
        let other_ms = self.read_other_clock(kind, arrival_ms)?;
        let mut leads_ms = Vec::from(self.leads_ms[kind as usize].clone());
        let index = leads_ms.len().checked_sub(1)? / 2;
        Some(other_ms + *leads_ms.select_nth_unstable(index).1)
    }

    fn choose_offset(&mut self, kind: TrackKind, timestamps: Timestamps, arrival_ms: i64) -> i64 {
        let decode_ms = timestamps.decode_ms;
        let other = self.tracks[1 - kind as usize];
        let Some(own) = self.tracks[kind as usize] else {
            return match other {
                None if self.is_restart_only => 0,
                None => -decode_ms,
                Some(other) if self.is_restart_only || other.is_near(decode_ms, arrival_ms) => {
                    other.offset_ms
                }
                Some(other) => other.predict_time(arrival_ms) - decode_ms,
            };
        };
        let splices = &mut self.pending_splices[kind as usize];
        let common_ms = own.time_ms.min(other.unwrap_or(own).time_ms);
        splices.retain(|splice| common_ms - splice.time_ms <= MAX_SKEW_MS + MAX_OVERLAP_MS);
        let is_ordinary = splices.is_empty() && own.is_contiguous(decode_ms);
        let next_ms = own.predict_time(arrival_ms).max(own.time_ms + own.interval_ms);
        let expected_ms = (self.resume_times_ms[kind as usize].take())
            .or_else(|| (!is_ordinary).then(|| self.compute_usual_time(kind, arrival_ms))?)
            .unwrap_or(next_ms);
        let is_continuous = self.is_continuous(&own, other, timestamps, arrival_ms, expected_ms);
        if let Some(offset_ms) =
            self.take_splices(kind, &own, decode_ms, expected_ms, is_continuous)
        {
            return offset_ms;
        }
        if is_continuous {
            // A small step that the other track has not followed was the sender's sync correction.
            let reference = other.filter(|other| {
                (1..=MAX_OVERLAP_MS).contains(&(own.offset_ms - other.offset_ms).abs())
                    && own.splice_ms > other.splice_ms
                    && other.time_ms - own.splice_ms > MAX_SKEW_MS
            });
            return reference
                .inspect(|_| self.pending_splices = Default::default())
                .unwrap_or(own)
                .offset_ms;
        }
        let reference = other.filter(|other| {
            other.offset_ms != own.offset_ms
                && other.is_near(decode_ms, arrival_ms)
                && own.time_ms - (decode_ms + other.offset_ms) <= MAX_OVERLAP_MS
        });
        let time_ms = match reference {
            Some(other) => decode_ms + other.offset_ms,
            None if expected_ms - next_ms > LIVE_TOLERANCE_MS => expected_ms,
            None => next_ms,
        };
        if reference.is_some() {
            self.pending_splices[kind as usize].clear();
        }
        // A track that only catches up with the other leaves nothing for that one to take.
        let splices = &mut self.pending_splices[1 - kind as usize];
        if reference.is_none() || !splices.is_empty() {
            splices.push(Splice { shift_ms: time_ms - decode_ms - own.offset_ms, time_ms });
        }
        if splices.len() > MAX_SPLICE_COUNT {
            let first = splices.remove(0);
            splices[0].shift_ms += first.shift_ms;
        }
        time_ms - decode_ms
    }

    /// Takes the pending splices of `kind` that bring `decode_ms` closest to `expected_ms`, if any do,
    /// and returns the new offset.
    fn take_splices(
        &mut self,
        kind: TrackKind,
        own: &TrackState,
        decode_ms: i64,
        expected_ms: i64,
        is_continuous: bool,
    ) -> Option<i64> {
        let other_ms = self.tracks[1 - kind as usize].map(|other| other.time_ms);
        let has_paused = own.measure_progress(other_ms) > own.interval_ms + JITTER_MS;
        let splices = &mut self.pending_splices[kind as usize];
        if own.is_contiguous(decode_ms) && !has_paused && own.time_ms < splices.first()?.time_ms {
            // The track has yet to reach the jump.
            return None;
        }
        let measure_error = |offset_ms: i64| {
            let is_contiguous = TrackState { offset_ms, ..*own }.is_contiguous(decode_ms);
            match (decode_ms + offset_ms - expected_ms).abs() {
                // An offset that closes a step exactly is right even if a stall has delayed the packet.
                _ if is_contiguous && offset_ms != own.offset_ms => 0,
                error_ms if is_contiguous => error_ms,
                error_ms => error_ms + JITTER_MS,
            }
        };
        let offsets = splices.iter().scan(own.offset_ms, |offset_ms, splice| {
            *offset_ms += splice.shift_ms;
            Some(*offset_ms)
        });
        let (index, offset_ms) = (offsets.enumerate())
            .filter(|&(_, offset_ms)| own.time_ms - (decode_ms + offset_ms) <= MAX_OVERLAP_MS)
            .min_by_key(|&(_, offset_ms)| measure_error(offset_ms))?;
        let is_better = match is_continuous {
            true => measure_error(offset_ms) < measure_error(own.offset_ms).min(MAX_OVERLAP_MS),
            false => {
                let time_ms = decode_ms + offset_ms;
                (own.time_ms - MAX_OVERLAP_MS..=own.time_ms.max(expected_ms) + MAX_OVERLAP_MS)
                    .contains(&time_ms)
            }
        };
        is_better.then(|| {
            splices.drain(..=index);
            offset_ms
        })
    }

    /// Returns whether `timestamps` follow those of `own` directly or after a gap.
    fn is_continuous(
        &self,
        own: &TrackState,
        other: Option<TrackState>,
        timestamps: Timestamps,
        arrival_ms: i64,
        expected_ms: i64,
    ) -> bool {
        let tolerance_ms = match other {
            _ if self.is_live => LIVE_TOLERANCE_MS,
            _ if self.is_restart_only => i64::MAX / 2,
            Some(_) => FILE_TOLERANCE_MS,
            None => SINGLE_TRACK_TOLERANCE_MS,
        };
        let predictions = [Some(*own), other].into_iter().flatten();
        let latest_ms =
            predictions.map(|track| track.predict_time(arrival_ms)).fold(expected_ms, i64::max);
        let decode_range = own.time_ms - MAX_REORDER_MS..=latest_ms + tolerance_ms;
        // A change of the frame rate or the reordering depth steps the decode times only.
        let presentation_range = 1..=arrival_ms - own.arrival_ms + tolerance_ms;
        decode_range.contains(&(timestamps.decode_ms + own.offset_ms))
            || presentation_range
                .contains(&(timestamps.presentation_ms + own.offset_ms - own.presentation_ms))
    }
}

#[cfg(test)]
mod tests;
