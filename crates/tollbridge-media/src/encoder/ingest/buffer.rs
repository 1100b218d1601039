//! The jitter buffer between the feed's clock and the publisher's.
//!
//! Pictures and sound share one timeline, in milliseconds, and one read position, so nothing here
//! can shift one against the other.

use std::collections::VecDeque;
use std::sync::Arc;

use super::FeedRead;
use crate::encoder::raw::SAMPLES_PER_MS;
use crate::encoder::{Picture, RawChunk};
use crate::payload;

const CHUNK_MS: i64 = payload::CHUNK_MS as i64;
/// The buffered time at which reading starts, and which drift correction maintains.
const TARGET_LEVEL_MS: i64 = 800;
/// The smoothed level may differ this much from the target before drift is corrected.
const LEVEL_TOLERANCE_MS: f64 = 150.0;
/// Above this level, a file is not decoded further.
const FILE_LEVEL_MS: i64 = 1200;
/// A live feed that delivers more than this between two reads is catching up.
const BURST_MS: i64 = 3 * CHUNK_MS;
/// Above this level, a live feed skips ahead, and an underrun makes that gap explicit.
const MAX_LEVEL_MS: i64 = 2000;
/// A timestamp this far from the newest one is a jump of the feed's clock, and is spliced.
const MAX_STEP_MS: i64 = 2000;
/// Audio packets that are within this time of their predecessor's end are contiguous.
const AUDIO_TOLERANCE_MS: i64 = 25;
/// Bounds the memory of a feed whose timestamps do not advance.
const MAX_PICTURE_COUNT: usize = 96;
/// Pictures that are closer than this on average are output at 30 per second, others at 25.
const FAST_PICTURE_INTERVAL_MS: i64 = 36;

pub(super) struct FeedBuffer {
    is_live: bool,
    /// The pictures by time. The first is the one on display at the read position.
    pictures: VecDeque<(i64, Arc<Picture>)>,
    /// The sound from the read position on.
    samples: VecDeque<i16>,
    position_ms: i64,
    /// The time up to which the feed has been received.
    newest_ms: i64,
    /// What to add to a timestamp of the current session, once it has begun.
    offset_ms: Option<i64>,
    smoothed_level_ms: f64,
    /// Whether the next chunk will not continue the previous one.
    is_filling: bool,
    /// The value of `newest_ms` at the previous read.
    previous_newest_ms: i64,
    has_ended: bool,
}

impl FeedBuffer {
    /// Creates a buffer. A feed that `is_live` has a clock of its own and cannot be paused.
    pub(super) fn new(is_live: bool) -> Self {
        Self {
            is_live,
            pictures: VecDeque::new(),
            samples: VecDeque::new(),
            position_ms: 0,
            newest_ms: 0,
            offset_ms: None,
            smoothed_level_ms: 0.0,
            is_filling: true,
            previous_newest_ms: 0,
            has_ended: false,
        }
    }

    /// Appends the next media directly after the buffered media, whatever its timestamp.
    pub(super) fn start_session(&mut self) {
        self.offset_ms = None;
    }

    pub(super) fn end_feed(&mut self) {
        self.has_ended = true;
    }

    /// Returns whether the writer should wait.
    pub(super) fn is_full(&self) -> bool {
        !self.is_live && self.get_level_ms() > FILE_LEVEL_MS && !self.pictures.is_empty()
    }

    pub(super) fn push_picture(&mut self, timestamp_ms: i64, picture: Picture) {
        let time_ms = self.map_timestamp(timestamp_ms, 1);
        if self.pictures.len() == MAX_PICTURE_COUNT {
            self.pictures.pop_front();
        }
        self.pictures.push_back((time_ms, Arc::new(picture)));
        self.limit_level();
    }

    /// Adds sound. Silence fills a gap before it, and the part that overlaps is dropped.
    pub(super) fn push_audio(
        &mut self,
        timestamp_ms: i64,
        samples: impl ExactSizeIterator<Item = i16>,
    ) {
        let time_ms = self.map_timestamp(timestamp_ms, (samples.len() / SAMPLES_PER_MS) as i64);
        let gap_ms = time_ms - self.position_ms - (self.samples.len() / SAMPLES_PER_MS) as i64;
        let is_contiguous = gap_ms.abs() <= AUDIO_TOLERANCE_MS && !self.samples.is_empty();
        let gap_ms = if is_contiguous { 0 } else { gap_ms };
        self.samples.resize(self.samples.len() + count_samples(gap_ms), 0);
        self.samples.extend(samples.skip(count_samples(-gap_ms)));
        self.limit_level();
    }

    /// Takes the next chunk. After an underrun, reading resumes once the target level is reached.
    pub(super) fn read_chunk(&mut self) -> FeedRead {
        let arrived_ms =
            self.newest_ms - std::mem::replace(&mut self.previous_newest_ms, self.newest_ms);
        let level_ms = self.get_level_ms();
        let is_ready = match (self.has_ended, self.is_filling) {
            (true, _) => level_ms > 0,
            // A new ffmpeg process first delivers the backlog from the time it spent probing.
            (false, true) => {
                level_ms >= TARGET_LEVEL_MS && !(self.is_live && arrived_ms > BURST_MS)
            }
            (false, false) => level_ms >= CHUNK_MS,
        };
        if !is_ready || self.pictures.is_empty() {
            self.is_filling = true;
            return if self.has_ended { FeedRead::End } else { FeedRead::Underrun };
        }
        if std::mem::take(&mut self.is_filling) && self.is_live {
            self.advance_position(level_ms - TARGET_LEVEL_MS);
            self.smoothed_level_ms = TARGET_LEVEL_MS as f64;
        }
        let span_ms = CHUNK_MS + self.get_drift_correction_ms();
        let pictures = self.select_pictures(span_ms);
        let samples = self.resample_audio(span_ms);
        self.advance_position(span_ms);
        FeedRead::Chunk(RawChunk { pictures, samples })
    }

    fn get_level_ms(&self) -> i64 {
        self.newest_ms - self.position_ms
    }

    /// Returns the time of a timestamp on the timeline, and extends the timeline to its end.
    fn map_timestamp(&mut self, timestamp_ms: i64, duration_ms: i64) -> i64 {
        let splice_ms = self.newest_ms - timestamp_ms;
        let offset_ms = self.offset_ms.filter(|offset| (offset - splice_ms).abs() <= MAX_STEP_MS);
        let time_ms = timestamp_ms + *self.offset_ms.insert(offset_ms.unwrap_or(splice_ms));
        self.newest_ms = self.newest_ms.max(time_ms + duration_ms);
        time_ms
    }

    fn limit_level(&mut self) {
        let can_skip = self.is_live || self.pictures.is_empty();
        if can_skip && self.get_level_ms() > MAX_LEVEL_MS {
            self.advance_position(self.get_level_ms() - TARGET_LEVEL_MS + CHUNK_MS);
            self.is_filling = true;
        }
    }

    /// Reads a live feed 0.5 % faster or slower while its level is away from the target.
    fn get_drift_correction_ms(&mut self) -> i64 {
        self.smoothed_level_ms += 0.05 * (self.get_level_ms() as f64 - self.smoothed_level_ms);
        let error_ms = self.smoothed_level_ms - TARGET_LEVEL_MS as f64;
        if self.is_live && error_ms.abs() > LEVEL_TOLERANCE_MS {
            error_ms.signum() as i64
        } else {
            0
        }
    }

    /// Returns the nearest picture for each output time in the next `span_ms`.
    fn select_pictures(&self, span_ms: i64) -> Vec<Arc<Picture>> {
        let times = self.pictures.iter().map(|(time_ms, _)| time_ms);
        let intervals = times.clone().zip(times.skip(1)).map(|(earlier, later)| later - earlier);
        let fast_count = intervals.filter(|&interval| interval < FAST_PICTURE_INTERVAL_MS).count();
        let picture_count = if fast_count * 2 > self.pictures.len() { 6 } else { 5 };
        let select_picture = |index: i64| {
            let cutoff_ms = self.position_ms + (2 * index + 1) * span_ms / (2 * picture_count);
            let earlier = self.pictures.iter().take_while(|(time_ms, _)| *time_ms < cutoff_ms);
            Arc::clone(&earlier.last().unwrap_or(&self.pictures[0]).1)
        };
        (0..picture_count).map(select_picture).collect()
    }

    /// Stretches the next `span_ms` of sound to one chunk, by linear interpolation.
    fn resample_audio(&self, span_ms: i64) -> Box<[i16; RawChunk::SAMPLE_COUNT]> {
        let get_sample =
            |index: i64| self.samples.get(index as usize).map_or(0, |&value| value.into());
        Box::new(std::array::from_fn(|index| {
            let scaled_index = index as i64 * span_ms;
            let (whole, fraction) = (scaled_index / CHUNK_MS, scaled_index % CHUNK_MS);
            let (first, second): (i64, i64) = (get_sample(whole), get_sample(whole + 1));
            (first + (second - first) * fraction / CHUNK_MS) as i16
        }))
    }

    fn advance_position(&mut self, span_ms: i64) {
        self.position_ms += span_ms;
        self.samples.drain(..count_samples(span_ms).min(self.samples.len()));
        while self.pictures.get(1).is_some_and(|(time_ms, _)| *time_ms <= self.position_ms) {
            self.pictures.pop_front();
        }
    }
}

/// Returns the number of samples in `duration_ms`, or 0 if it is negative.
fn count_samples(duration_ms: i64) -> usize {
    duration_ms.max(0) as usize * SAMPLES_PER_MS
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Pushes 40 ms of media whose pixels and samples all hold the low bits of `index`.
    fn push_media(buffer: &mut FeedBuffer, timestamp_ms: i64, index: i64) {
        let picture = Picture::new(18, vec![index as u8; Picture::get_byte_count(18)]).unwrap();
        buffer.push_picture(timestamp_ms, picture);
        buffer.push_audio(timestamp_ms, std::iter::repeat_n(i16::from(index as u8), 1920));
    }

    /// Plays a feed for `chunk_count` intervals. Returns the index of each output picture, after
    /// checking it against the sound, and the number of underruns after the first chunk.
    fn play_feed(
        chunk_count: i64,
        clock_error_ppm: i64,
        get_timestamp: impl Fn(i64) -> i64,
    ) -> (Vec<u8>, usize) {
        let mut buffer = FeedBuffer::new(true);
        let (mut next_index, mut indexes, mut underrun_count) = (0, Vec::new(), 0);
        for chunk in 0..chunk_count {
            while next_index * 40_000_000 < chunk * CHUNK_MS * (1_000_000 + clock_error_ppm) {
                push_media(&mut buffer, get_timestamp(next_index), next_index);
                next_index += 1;
            }
            let FeedRead::Chunk(raw) = buffer.read_chunk() else {
                underrun_count += usize::from(!indexes.is_empty());
                continue;
            };
            for (picture, samples) in raw.pictures.iter().zip(raw.samples.chunks(1920)) {
                let index = picture.get_data()[0];
                assert!(samples.contains(&index.into()), "chunk {chunk} is out of sync");
                indexes.push(index);
            }
        }
        (indexes, underrun_count)
    }

    fn get_largest_step(indexes: &[u8]) -> u8 {
        indexes.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])).max().unwrap()
    }

    #[test]
    fn clock_drift_causes_no_underrun_or_skip_in_an_hour() {
        for clock_error_ppm in [-1000, 0, 1000] {
            let (indexes, underrun_count) = play_feed(18_000, clock_error_ppm, |index| index * 40);
            assert_eq!(underrun_count, 0, "{clock_error_ppm} ppm");
            assert_eq!(get_largest_step(&indexes), if clock_error_ppm > 0 { 2 } else { 1 });
        }
    }

    #[test]
    fn timestamp_jumps_lose_no_picture() {
        let jumps_ms = [0, 3_600_000, -50_000, 7000];
        let (indexes, underrun_count) =
            play_feed(80, 0, |index| index * 40 + jumps_ms[index as usize / 100]);
        assert_eq!(underrun_count, 0);
        assert!(indexes.len() > 350);
        assert!(indexes.windows(2).all(|pair| pair[1] == pair[0].wrapping_add(1)));
    }

    #[test]
    fn unread_live_feed_uses_bounded_memory() {
        for step_ms in [0, 40] {
            let mut buffer = FeedBuffer::new(true);
            (0..10_000).for_each(|index| push_media(&mut buffer, index * step_ms, index));
            assert!(buffer.pictures.len() <= MAX_PICTURE_COUNT);
            assert!(buffer.samples.len() <= count_samples(MAX_LEVEL_MS));
        }
    }
}
