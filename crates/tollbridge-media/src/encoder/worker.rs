//! The thread that encodes one chunk per interval of the publisher's clock.

use std::mem;
use std::sync::mpsc::SyncSender;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use tollbridge_proto::CHUNK_DURATION;

use super::ingest::{FeedRead, Ingest};
use super::ladder::MAX_STANDARD_PICTURE_COUNT;
use super::lateness_limit::LatenessLimit;
use super::lead_time::LeadTime;
use super::load::{LoadGovernor, OutputFormat};
use super::{
    ChunkEncoder, ChunkPlan, ChunkReport, Controls, EncodedChunk, EncoderConfig, EncoderError,
    Output, ProcessEncoder, RawChunk, lock_mutex, sleep_until,
};
use crate::VideoCodec;

/// The outputs that may wait for their due time.
pub(super) const QUEUE_LENGTH: usize = 3;
const CHUNK_INTERVAL: Duration = Duration::from_micros(CHUNK_DURATION.as_micros());

/// Maps chunk numbers to publication times by multiplication, so no error accumulates.
pub(super) struct ChunkClock {
    pub(super) first_chunk: u32,
    pub(super) first_chunk_time: Instant,
}

impl ChunkClock {
    fn get_due_time(&self, chunk: u32) -> Instant {
        self.first_chunk_time + CHUNK_INTERVAL * (chunk - self.first_chunk)
    }

    /// Returns the last chunk that is due at `now`, or the first chunk.
    fn get_due_chunk(&self, now: Instant) -> u32 {
        let elapsed = now.saturating_duration_since(self.first_chunk_time);
        self.first_chunk + elapsed.div_duration_f64(CHUNK_INTERVAL) as u32
    }
}

enum CodecStage {
    Vp9(Box<ChunkEncoder>),
    H264(ProcessEncoder),
}

impl CodecStage {
    fn new(config: &EncoderConfig) -> Result<Self, EncoderError> {
        let (core_count, interval) = (config.get_core_count(), config.keyframe_interval_chunks);
        Ok(match config.codec {
            VideoCodec::Vp9 => Self::Vp9(Box::new(ChunkEncoder::new(core_count, interval)?)),
            VideoCodec::H264 => {
                Self::H264(ProcessEncoder::start(&config.ingest_program, core_count, interval)?)
            }
        })
    }

    fn encode_chunk(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
    ) -> Result<(EncodedChunk, ChunkReport), EncoderError> {
        match self {
            Self::Vp9(encoder) => Ok((encoder.encode_chunk(raw, plan)?, encoder.get_report())),
            Self::H264(encoder) => encoder.encode_chunk(raw, plan),
        }
    }
}

pub(super) struct Worker {
    clock: ChunkClock,
    ingest: Ingest,
    encoder: CodecStage,
    governor: LoadGovernor,
    lead_time: LeadTime,
    lateness_limit: LatenessLimit,
    controls: Arc<Mutex<Controls>>,
}

impl Worker {
    pub(super) fn new(
        config: &EncoderConfig,
        clock: ChunkClock,
        ingest: Ingest,
        controls: Arc<Mutex<Controls>>,
    ) -> Result<Self, EncoderError> {
        Ok(Self {
            clock,
            ingest,
            encoder: CodecStage::new(config)?,
            governor: LoadGovernor::new(config.get_max_height(), config.is_high_frame_rate()),
            lead_time: LeadTime::new(config.get_max_height()),
            lateness_limit: LatenessLimit::default(),
            controls,
        })
    }

    /// Sends each output with its due time, until the end, an error or the receiver's drop.
    pub(super) fn run(mut self, outputs: &SyncSender<Result<(Instant, Output), EncoderError>>) {
        let mut chunk = self.clock.first_chunk;
        loop {
            chunk = chunk
                .max(self.clock.get_due_chunk(Instant::now() - self.lateness_limit.get_duration()));
            let due_time = self.clock.get_due_time(chunk);
            let output = self.produce_output(chunk, due_time);
            self.lateness_limit.record_output(Instant::now());
            let is_last = matches!(output, Ok(Output::End) | Err(_));
            if outputs.send(output.map(|output| (due_time, output))).is_err() || is_last {
                return;
            }
            chunk += 1;
        }
    }

    fn produce_output(&mut self, chunk: u32, due_time: Instant) -> Result<Output, EncoderError> {
        let read_time = due_time - self.lead_time.get_duration();
        sleep_until(read_time);
        if lock_mutex(&self.controls).is_end_requested {
            self.ingest.close_source();
        }
        let media_delay = self.ingest.wait_for_chunk(read_time);
        self.lateness_limit.record_media_delay(media_delay);
        let output = match self.ingest.read_chunk(read_time)? {
            FeedRead::Chunk(raw) => {
                self.encode_chunk(&raw, chunk, due_time)?.map_or(Output::NoFeed, Output::Chunk)
            }
            FeedRead::Underrun => Output::NoFeed,
            FeedRead::End => return Ok(Output::End),
        };
        let has_feed = matches!(output, Output::Chunk(_));
        let is_picture_frozen = self.ingest.is_picture_frozen();
        let ingest_status = self.ingest.get_status();
        let had_feed = {
            let status = &mut lock_mutex(&self.controls).status;
            (status.is_picture_frozen, status.ingest) = (is_picture_frozen, ingest_status);
            mem::replace(&mut status.has_feed, has_feed)
        };
        match (had_feed, has_feed) {
            (false, true) => tracing::info!(chunk, "the feed is live"),
            (true, false) => tracing::warn!(chunk, "the feed has stalled"),
            _ => {}
        }
        Ok(output)
    }

    /// Returns `None` if the chunk is lost with the encoding process.
    fn encode_chunk(
        &mut self,
        raw: &RawChunk,
        chunk: u32,
        due_time: Instant,
    ) -> Result<Option<EncodedChunk>, EncoderError> {
        let plan = {
            let mut controls = lock_mutex(&self.controls);
            ChunkPlan {
                chunk: chunk.wrapping_add(controls.keyframe_offset),
                is_keyframe_forced: mem::take(&mut controls.is_keyframe_requested),
                layer_kbps: controls.layer_kbps,
                max_height: self.governor.get_format().height,
                is_high_frame_rate: self.governor.get_format().is_high_frame_rate,
                speed_level: self.governor.get_speed_level(),
                ingest_delay_ms: self.ingest.get_delay_ms(due_time),
                deadline: Some(self.lateness_limit.get_deadline(due_time)),
            }
        };
        let (mut start_time, mut has_failed) = (Instant::now(), false);
        let (encoded, report) = loop {
            match self.encoder.encode_chunk(raw, &plan) {
                Err(error @ EncoderError::Process(_)) => {
                    tracing::error!("{error}; restarting it");
                    self.ingest.record_restart();
                }
                result => break result?,
            }
            if mem::replace(&mut has_failed, true) || Some(Instant::now()) > plan.deadline {
                return Ok(None);
            }
            start_time = Instant::now();
        };
        self.lead_time.record_chunk(start_time.elapsed());

        let picture_count = report.picture_count as u32;
        let encoded_count = picture_count - report.late_picture_count as u32;
        let encoding_time = (start_time.elapsed() * picture_count).checked_div(encoded_count);
        let is_high_frame_rate = report.picture_count > MAX_STANDARD_PICTURE_COUNT;
        let format = OutputFormat { height: report.height, is_high_frame_rate };
        self.governor.record_chunk(format, encoding_time.unwrap_or(Duration::MAX));

        let repeats = raw.pictures.windows(2).filter(|pair| Arc::ptr_eq(&pair[0], &pair[1]));
        self.ingest.update_status(|status| {
            status.output_height = report.height;
            status.output_frame_rate = picture_count * 1000 / CHUNK_DURATION.as_millis() as u32;
            status.is_output_reduced = self.governor.is_reduced();
            status.encoder_load = self.governor.get_load();
            status.missing_picture_count += repeats.count() as u64;
            status.late_picture_count += report.late_picture_count as u64;
            status.rate_limited_picture_count += report.rate_limited_picture_count as u64;
            status.delay_ms = plan.ingest_delay_ms;
        });
        Ok(Some(EncodedChunk { chunk, ..encoded }))
    }
}
