//! Decoded pictures and sound by time. Reading repeats a picture, or gives silence, where a track
//! has no data, so neither track waits for the other.

use std::collections::VecDeque;
use std::sync::Arc;

use super::audio_clock::{AudioClock, interpolate_sample};
use crate::encoder::raw::SAMPLES_PER_MS;
use crate::encoder::{Picture, RawChunk};
use crate::ingest_protocol::StereoSample;
use crate::payload::CHUNK_MS;

/// These two bound the memory of a feed that is not read, or whose timestamps do not advance.
const MAX_CHUNK_COUNT: usize = 18;
const MAX_SEGMENT_COUNT: usize = 2048;
/// Contiguous sound is joined into segments of at least this length.
const MIN_SEGMENT_MS: usize = 20;
/// After an interval of at most the first of these, an interval above the second is a gap.
const MAX_MOTION_INTERVAL_MS: i64 = 100;
const MIN_PICTURE_GAP_MS: i64 = 600;

struct AudioSegment {
    /// The index on the timeline of the first sample.
    start_index: i64,
    samples: Vec<StereoSample>,
}

impl AudioSegment {
    fn get_end_index(&self) -> i64 {
        self.start_index + self.samples.len() as i64
    }
}

#[derive(Default)]
pub(super) struct MediaQueue {
    /// The pictures by time. The first stays on display until the second is due.
    pictures: VecDeque<(i64, Arc<Picture>)>,
    /// The sound in the order of decoding. Where segments overlap, the later one counts.
    segments: VecDeque<AudioSegment>,
    audio_clock: AudioClock,
    /// The time between the last two pushed pictures.
    last_interval_ms: i64,
    /// The times at which the last pushed picture and the last pushed sound end.
    picture_end_ms: i64,
    sound_end_ms: i64,
    /// The time of the last picture that was discarded for lack of room.
    overflow_ms: Option<i64>,
    /// The time from the predecessor of the first picture to that picture.
    first_interval_ms: Option<i64>,
}

impl MediaQueue {
    pub(super) fn push_picture(&mut self, time_ms: i64, picture: Picture) {
        // Pictures come in order, so a last one that this picture precedes had a wrong timestamp.
        let mut times = self.pictures.iter().rev().map(|(time_ms, _)| *time_ms);
        if times.next() > Some(time_ms) && times.next() < Some(time_ms) {
            self.pictures.pop_back();
        }
        // A decoder that replaces another may repeat its pictures, or overtake it.
        match self.pictures.binary_search_by_key(&time_ms, |(time_ms, _)| *time_ms) {
            Ok(index) => self.pictures[index].1 = Arc::new(picture),
            Err(index) => self.pictures.insert(index, (time_ms, Arc::new(picture))),
        }
        if self.pictures.len() > MAX_CHUNK_COUNT * self.get_chunk_picture_count() as usize {
            self.overflow_ms = self.pictures.pop_front().map(|(time_ms, _)| time_ms);
        }
        self.last_interval_ms = time_ms + 1 - self.picture_end_ms;
        self.picture_end_ms = time_ms + 1;
    }

    pub(super) fn push_audio(&mut self, time_ms: i64, samples: Vec<StereoSample>) {
        let (start_index, samples) = self.audio_clock.align_samples(time_ms, samples);
        self.sound_end_ms = (start_index + samples.len() as i64) / SAMPLES_PER_MS as i64;
        let previous =
            self.segments.back_mut().filter(|previous| previous.get_end_index() == start_index);
        match previous {
            // A frame of some codecs lasts less than a millisecond.
            Some(previous) if previous.samples.len() < MIN_SEGMENT_MS * SAMPLES_PER_MS => {
                previous.samples.extend(samples);
            }
            _ => {
                self.segments.push_back(AudioSegment { start_index, samples });
            }
        }
        if self.segments.len() > MAX_SEGMENT_COUNT {
            self.segments.pop_front();
        }
    }

    /// Returns the time at which the media that was last pushed ends.
    pub(super) fn get_end_time(&self) -> i64 {
        self.picture_end_ms.max(self.sound_end_ms)
    }

    /// Returns the end time if the last picture lasts as long as its predecessor.
    pub(super) fn get_display_end_time(&self) -> i64 {
        self.get_end_time().max(self.picture_end_ms - 1 + self.last_interval_ms)
    }

    /// Returns the time of the last pushed picture.
    pub(super) fn get_last_picture_time(&self) -> i64 {
        self.picture_end_ms - 1
    }

    /// Returns, for the pictures and for the sound, the time up to which a reader needs nothing more.
    pub(super) fn get_complete_times(&self) -> [i64; 2] {
        let interval_ms = i64::from(CHUNK_MS) / self.get_chunk_picture_count();
        [self.picture_end_ms + interval_ms * 3 / 2 - 1, self.sound_end_ms - 1]
    }

    /// Returns whether the last picture came long after its predecessor.
    pub(super) fn has_sparse_pictures(&self) -> bool {
        self.last_interval_ms > MAX_MOTION_INTERVAL_MS
    }

    /// Returns how many milliseconds of `span_ms` from `position_ms` have samples, rounded up.
    pub(super) fn measure_sound(&self, position_ms: i64, span_ms: i64) -> i64 {
        let sample_counts = self.segments.iter().map(|segment| {
            let end_index = segment.get_end_index().min(get_sample_index(position_ms + span_ms));
            (end_index - segment.start_index.max(get_sample_index(position_ms))).max(0) as usize
        });
        span_ms.min(sample_counts.sum::<usize>().div_ceil(SAMPLES_PER_MS) as i64)
    }

    /// Returns whether a picture from `position_ms` on was discarded for lack of room.
    pub(super) fn has_overflowed(&self, position_ms: i64) -> bool {
        self.overflow_ms >= Some(position_ms)
    }

    /// Returns whether the pictures have stopped at `position_ms`, and do not just have a low rate.
    pub(super) fn is_picture_missing(&self, position_ms: i64) -> bool {
        self.first_interval_ms.is_some_and(|interval_ms| interval_ms <= MAX_MOTION_INTERVAL_MS)
            && self
                .get_first_picture_time()
                .is_some_and(|time_ms| position_ms - time_ms > MIN_PICTURE_GAP_MS)
    }

    pub(super) fn get_first_picture_time(&self) -> Option<i64> {
        self.pictures.front().map(|(time_ms, _)| *time_ms)
    }

    /// Returns the time of the first picture or sound from `position_ms` on.
    pub(super) fn find_next_time(&self, position_ms: i64) -> Option<i64> {
        let picture_times = self.pictures.iter().map(|(time_ms, _)| *time_ms);
        let audio_times =
            self.segments.iter().map(|segment| segment.start_index / SAMPLES_PER_MS as i64);
        picture_times.chain(audio_times).filter(|&time_ms| time_ms >= position_ms).min()
    }

    /// Returns `span_ms` from `position_ms` as one chunk, or `None` if there is no picture.
    pub(super) fn build_chunk(&self, position_ms: i64, span_ms: i64) -> Option<RawChunk> {
        let pictures = self.select_pictures(position_ms, span_ms)?;
        Some(RawChunk { pictures, samples: self.resample_audio(position_ms, span_ms) })
    }

    /// Discards what a reader at `position_ms` no longer needs.
    pub(super) fn discard_before(&mut self, position_ms: i64) {
        self.segments.retain(|segment| segment.get_end_index() > get_sample_index(position_ms));
        while self.pictures.get(1).is_some_and(|(time_ms, _)| *time_ms <= position_ms) {
            self.first_interval_ms = Some(self.pictures[1].0 - self.pictures[0].0);
            self.pictures.pop_front();
        }
    }

    pub(super) fn discard_pictures(&mut self) {
        self.pictures.clear();
    }

    /// Returns the pictures in a chunk at the nearest of 25, 30, 50 and 60 frames/s.
    fn get_chunk_picture_count(&self) -> i64 {
        let times = self.pictures.iter().map(|(time_ms, _)| time_ms);
        // Spans of two intervals halve the effect of rounded or jittery timestamps.
        let mut spans_ms: Vec<_> =
            times.clone().zip(times.skip(2)).map(|(earlier, later)| later - earlier).collect();
        spans_ms.sort_unstable();
        match spans_ms.get(spans_ms.len() / 2) {
            Some(..37) => 12,
            Some(37..56) => 10,
            Some(56..72) => 6,
            Some(72..) | None => 5,
        }
    }

    /// Returns the nearest picture for each output time.
    fn select_pictures(&self, position_ms: i64, span_ms: i64) -> Option<Vec<Arc<Picture>>> {
        let picture_count = self.get_chunk_picture_count();
        // Output times halfway between pictures would alternate between repeating and dropping one.
        let margin_ms = span_ms / (2 * picture_count) + 1;
        let start_ms = (self.pictures.iter().map(|(time_ms, _)| *time_ms))
            .find(|time_ms| (time_ms - position_ms).abs() < margin_ms)
            .unwrap_or(position_ms);
        let select_picture = |index: i64| {
            let cutoff_ms = start_ms + (2 * index + 1) * span_ms / (2 * picture_count);
            let earlier = self.pictures.iter().take_while(|(time_ms, _)| *time_ms < cutoff_ms);
            Some(Arc::clone(&earlier.last().or(self.pictures.front())?.1))
        };
        (0..picture_count).map(select_picture).collect()
    }

    /// Stretches `span_ms` of sound to one chunk, by linear interpolation.
    fn resample_audio(
        &self,
        position_ms: i64,
        span_ms: i64,
    ) -> Box<[StereoSample; RawChunk::SAMPLE_COUNT]> {
        let first_index = get_sample_index(position_ms);
        let mut input = vec![[0; 2]; get_sample_index(span_ms) as usize + 2];
        for segment in &self.segments {
            let offset = segment.start_index - first_index;
            let samples = segment.samples.iter().skip((-offset).max(0) as usize);
            for (target, &sample) in input.iter_mut().skip(offset.max(0) as usize).zip(samples) {
                *target = sample;
            }
        }
        Box::new(std::array::from_fn(|index| {
            interpolate_sample(&input, index * span_ms as usize, CHUNK_MS.into())
        }))
    }
}

fn get_sample_index(time_ms: i64) -> i64 {
    time_ms * SAMPLES_PER_MS as i64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn picture_with_a_future_timestamp_is_never_shown() {
        let mut queue = MediaQueue::default();
        for time_ms in [0, 40, 5900, 120, 160] {
            queue.push_picture(
                time_ms,
                Picture::new(18, vec![0; Picture::get_byte_count(18)]).unwrap(),
            );
        }
        assert_eq!((queue.get_end_time(), queue.find_next_time(161)), (161, None));
    }

    #[test]
    fn unread_media_uses_bounded_memory() {
        for step_ms in [0, 40] {
            let mut queue = MediaQueue::default();
            for index in 0..10_000 {
                let picture = Picture::new(18, vec![0; Picture::get_byte_count(18)]).unwrap();
                queue.push_picture(index * step_ms, picture);
                queue.push_audio(index * step_ms, vec![[0; 2]; 1920]);
            }
            assert!(queue.pictures.len() <= MAX_CHUNK_COUNT * 5);
            assert!(queue.segments.len() <= MAX_SEGMENT_COUNT);
        }
    }

    #[test]
    fn sound_is_contiguous_and_in_sync_despite_timestamp_jitter_and_drift() {
        for (jitter_ms, drift_ppm) in [(40, 0), (90, 0), (0, 5000), (0, -5000), (40, 4000)] {
            let (mut queue, mut random) = (MediaQueue::default(), 1);
            for index in 0..1900 {
                random = random * 48_271 % 0x7fff_ffff;
                let time_ms = index * 20 * (1_000_000 + drift_ppm) / 1_000_000;
                queue.push_audio(time_ms + random % (jitter_ms + 1), vec![[1; 2]; 960]);
                let error_ms = queue.sound_end_ms - (time_ms + 20 + jitter_ms / 2);
                assert!(
                    index < 500 || error_ms.abs() <= 20,
                    "{jitter_ms}, {drift_ppm}: {error_ms} ms"
                );
            }
            queue.discard_before(1000);
            let mut pairs = queue.segments.make_contiguous().windows(2);
            assert!(
                pairs.all(|pair| pair[0].get_end_index() == pair[1].start_index),
                "{jitter_ms}, {drift_ppm}"
            );
        }
    }

    #[test]
    fn recurring_loss_of_sound_is_no_jitter() {
        let mut queue = MediaQueue::default();
        for time_ms in (0..5000).step_by(20).filter(|time_ms| time_ms % 200 < 160) {
            queue.push_audio(time_ms, vec![[1; 2]; 960]);
            assert_eq!(queue.sound_end_ms, time_ms + 20);
        }
    }
}
