//! Turns played chunks of H.264 layers into fragmented MP4.

mod boxes;

use std::iter;

use tollbridge_proto::LAYER_COUNT;

use crate::h264::{AUDIO_FRAME_SAMPLE_COUNT, CHUNK_TICKS, LayerPayload, SampleWriter, VideoSample};
use crate::payload::{AUDIO_SAMPLE_RATE, CHUNK_MS};
use crate::{MuxError, VideoCodec};
pub use boxes::build_initialization_segment;
use boxes::{TrackRun, build_media_segment};

const CHUNK_SAMPLE_COUNT: i64 = AUDIO_SAMPLE_RATE as i64 / 1000 * CHUNK_MS as i64;
const AUDIO_FRAME_DURATION: i64 = AUDIO_FRAME_SAMPLE_COUNT as i64;

/// One chunk as fragmented MP4.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Fragment {
    /// A media segment with the chunk's frames before a change of size. It is usually empty.
    pub earlier_media: Vec<u8>,
    /// The initialization segment, in the first fragment and whenever the picture size changes.
    pub initialization: Option<Vec<u8>>,
    /// One `moof` box and its `mdat` box.
    pub media: Vec<u8>,
}

impl Fragment {
    /// Returns what this fragment adds to a continuous stream.
    pub fn into_bytes(self) -> Vec<u8> {
        match self.initialization {
            Some(initialization) => [self.earlier_media, initialization, self.media].concat(),
            None => self.media,
        }
    }
}

/// The fragmented MP4 stream of one client.
///
/// The output starts at the first keyframe, and each chunk adds one fragment of 200 ms. Pictures are
/// presented one chunk after the decoding time of their fragment, so the first one is at 0.2 s.
/// Skipped chunks take no time on the output timeline: a player waits while they pass and resumes
/// with the same delay, and audio stays contiguous, which players need for lip sync. From a skip to
/// the next keyframe, the sound plays and the last picture is held.
#[derive(Default)]
pub struct Mp4Muxer {
    video: SampleWriter,
    has_stream_time: bool,
    previous_chunk: Option<u32>,
    /// The decoding time of the next fragment, in chunks.
    elapsed_count: u32,
    /// The end of the last audio frame, in samples.
    audio_end: Option<i64>,
}

impl Mp4Muxer {
    /// Returns a muxer whose decoding times are the stream time, so that skipped chunks leave a gap.
    /// A fragment then depends only on the chunks since the last keyframe.
    pub fn with_stream_time() -> Self {
        Self { has_stream_time: true, ..Self::default() }
    }

    /// Returns the fragment of `chunk`, or `None` before the first keyframe.
    ///
    /// `layers` holds the played payloads of `chunk`, base layer first. A `chunk` that does not
    /// follow the previous one marks a skip.
    pub fn push_chunk(
        &mut self,
        chunk: u32,
        layers: &[impl AsRef<[u8]>],
    ) -> Result<Option<Fragment>, MuxError> {
        if self.previous_chunk.take().is_none_or(|previous| previous.wrapping_add(1) != chunk) {
            self.video.record_skip();
        }
        VideoCodec::H264.check_payload(layers.first().map_or(&[], AsRef::as_ref))?;
        let layers: Vec<_> = (layers.iter().take(LAYER_COUNT))
            .map_while(|layer| LayerPayload::parse(layer.as_ref()))
            .collect();
        if layers.is_empty() {
            return Err(MuxError::InvalidPayload);
        }
        if self.has_stream_time {
            (self.elapsed_count, self.audio_end) = (chunk, None);
        }
        let previous_height = self.video.get_height();
        let samples = self.video.write_chunk(self.elapsed_count, &layers);
        if samples.is_empty() {
            return Ok(None);
        }
        let new_height = self.video.get_height().filter(|&height| Some(height) != previous_height);
        let size_change = new_height.and_then(|_| samples.iter().position(|own| own.is_keyframe));
        let (earlier_samples, samples) = samples.split_at(size_change.unwrap_or(0));
        let earlier_runs = [self.build_video_run(earlier_samples), TrackRun::default()];
        let runs = [self.build_video_run(samples), self.build_audio_run(&layers)];
        self.elapsed_count = self.elapsed_count.wrapping_add(1);
        self.previous_chunk = Some(chunk);
        let number = self.elapsed_count.wrapping_mul(2);
        Ok(Some(Fragment {
            earlier_media: match earlier_samples {
                [] => Vec::new(),
                _ => build_media_segment(number.wrapping_sub(1), earlier_runs)?,
            },
            initialization: new_height.map(build_initialization_segment).transpose()?,
            media: build_media_segment(number, runs)?,
        }))
    }

    fn build_video_run(&self, samples: &[VideoSample]) -> TrackRun {
        let mut decode_ticks = samples.iter().map(|sample| sample.offset_ticks).min().unwrap_or(0);
        let chunk_start = u64::from(self.elapsed_count) * u64::from(CHUNK_TICKS);
        let mut run = TrackRun::new(chunk_start + u64::from(decode_ticks));
        for sample in samples {
            let delay = CHUNK_TICKS + sample.offset_ticks - decode_ticks;
            run.push_sample(&sample.data, sample.duration_ticks, delay, sample.is_keyframe);
            decode_ticks += sample.duration_ticks;
        }
        run
    }

    /// Appends the best sound of `layers` to the earlier frames. A skip or another publisher shifts
    /// the frames against the chunks. A frame is then omitted or repeated, which keeps the sound
    /// within half a frame of the pictures.
    fn build_audio_run(&mut self, layers: &[LayerPayload]) -> TrackRun {
        let Some(layer) = layers.iter().rfind(|layer| !layer.audio_frames.is_empty()) else {
            self.audio_end = None;
            return TrackRun::default();
        };
        let chunk_start = (i64::from(self.elapsed_count) + 1) * CHUNK_SAMPLE_COUNT;
        let expected_start = (chunk_start + i64::from(layer.audio_offset)).max(0);
        let start = self.audio_end.unwrap_or(expected_start);
        let gap_count =
            (expected_start - start + AUDIO_FRAME_DURATION / 2).div_euclid(AUDIO_FRAME_DURATION);
        let frames = iter::repeat_n(&layer.audio_frames[0], gap_count.max(0) as usize)
            .chain(layer.audio_frames.iter().skip((-gap_count).max(0) as usize));
        let (mut run, mut end) = (TrackRun::new(start as u64), start);
        for frame in frames {
            run.push_sample(frame, AUDIO_FRAME_DURATION as u32, 0, true);
            end += AUDIO_FRAME_DURATION;
        }
        self.audio_end = Some(end);
        run
    }
}
