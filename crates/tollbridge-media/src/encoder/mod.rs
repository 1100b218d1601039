//! Turns a feed into one layered chunk per 200 ms of the caller's monotonic clock.
//!
//! A child process decodes the feed into a buffer. A worker thread takes 200 ms from that
//! buffer for each chunk number, so the feed's own clock never decides when a chunk is published.
//! [`Encoder`] is that whole pipeline. Its codec stage, which reads no feed, is [`ChunkEncoder`] for
//! VP9 and [`ProcessEncoder`] for H.264.

mod activity;
#[cfg(all(target_os = "linux", target_env = "gnu"))]
mod allocator;
mod audio;
mod chunk;
mod config;
mod core_limit;
mod downmix;
pub mod encode_protocol;
mod error;
mod ingest;
mod ladder;
mod lateness_limit;
mod layer;
mod lead_time;
mod load;
mod plan;
mod process_encoder;
mod rate_control;
mod raw;
mod scaler;
mod source;
mod video;
mod vpx;
mod worker;

use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::Instant;

use serde::Serialize;
use tollbridge_proto::LAYER_COUNT;

pub use chunk::ChunkEncoder;
pub use config::{DEFAULT_LAYER_KBPS, EncoderConfig};
pub use error::EncoderError;
#[cfg(feature = "fuzzing")]
pub use ingest::parse_rtmp_connection;
pub use ladder::SPEED_LEVEL_COUNT;
pub use plan::{ChunkPlan, ChunkReport, EncodedChunk};
pub use process_encoder::ProcessEncoder;
pub use raw::{Picture, RawChunk};
pub use source::{DatagramSource, Secret, Source};

use crate::IngestStatus;
use ingest::Ingest;
use worker::{ChunkClock, Worker};

/// The parts of a codec stage that the H.264 encoder in the ingest executable uses too.
pub mod codec_parts {
    pub use super::activity::{Activity, ActivityMeter};
    pub use super::core_limit::{CoreLimit, CorePermit};
    pub use super::downmix::Downmixer;
    pub use super::ladder::{MAX_STANDARD_PICTURE_COUNT, list_layer_heights};
    pub use super::plan::{ChunkFormat, KeyframeSchedule, Sound};
    pub use super::scaler::ScaledPictures;
}

/// What the publisher does in one chunk interval.
#[derive(Debug)]
pub enum Output {
    /// Publish this chunk now.
    Chunk(EncodedChunk),
    /// Publish nothing, because the feed has not started or has stalled.
    NoFeed,
    /// The source file has ended, or the feed is exhausted after [`Encoder::end_feed`].
    End,
}

/// A snapshot of the encoder.
#[derive(Debug, Clone, Default, Serialize)]
pub struct EncoderStatus {
    /// Whether the last chunk interval had media.
    pub has_feed: bool,
    /// Whether the feed continues but has had no new picture for 2 s.
    pub is_picture_frozen: bool,
    /// The state of the input and of the codecs.
    pub ingest: IngestStatus,
}

/// The state that the caller and the worker thread share.
struct Controls {
    layer_kbps: [u32; LAYER_COUNT],
    keyframe_offset: u32,
    is_keyframe_requested: bool,
    is_end_requested: bool,
    status: EncoderStatus,
}

/// A running feed and its encoder. Dropping it closes the listener and ends the ingest process.
///
/// That process is connected only through pipes, so it also exits when this process is killed.
pub struct Encoder {
    // Field order matters: the worker stops once `outputs` is dropped, and is joined after that.
    outputs: Receiver<Result<(Instant, Output), EncoderError>>,
    _worker: ScopedThread,
    controls: Arc<Mutex<Controls>>,
    source: Source,
}

impl Encoder {
    /// Opens the source. Chunk `first_chunk` is due at `first_chunk_time`, and each later chunk
    /// 200 ms after its predecessor.
    pub fn start(
        config: EncoderConfig,
        first_chunk: u32,
        first_chunk_time: Instant,
    ) -> Result<Self, EncoderError> {
        config.validate()?;
        #[cfg(all(target_os = "linux", target_env = "gnu"))]
        allocator::limit_arena_count();
        let ingest = Ingest::start(&config)?;
        let source = ingest.get_source().clone();
        let controls = Arc::new(Mutex::new(Controls {
            layer_kbps: config.layer_kbps,
            keyframe_offset: 0,
            is_keyframe_requested: false,
            is_end_requested: false,
            status: EncoderStatus::default(),
        }));
        let clock = ChunkClock { first_chunk, first_chunk_time };
        let worker = Worker::new(&config, clock, ingest, Arc::clone(&controls))?;
        let (sender, outputs) = mpsc::sync_channel(worker::QUEUE_LENGTH);
        let _worker = ScopedThread::spawn(move || worker.run(&sender));
        Ok(Self { outputs, _worker, controls, source })
    }

    /// Blocks until the next chunk is due, and returns what to publish.
    ///
    /// Chunk numbers rise, and jump over intervals without a feed or in which the process did not
    /// run. The first chunk after a jump starts with a keyframe. An error is final.
    pub fn wait_for_output(&mut self) -> Result<Output, EncoderError> {
        let (due_time, output) = self.outputs.recv().map_err(|_| EncoderError::Stopped)??;
        sleep_until(due_time);
        Ok(output)
    }

    /// Sets the cumulative layer rates, from the next keyframe on.
    pub fn set_layer_kbps(&self, layer_kbps: [u32; LAYER_COUNT]) -> Result<(), EncoderError> {
        config::validate_layer_kbps(layer_kbps)?;
        lock_mutex(&self.controls).layer_kbps = layer_kbps;
        Ok(())
    }

    /// Starts the next chunk that is encoded with a keyframe.
    pub fn request_keyframe(&self) {
        lock_mutex(&self.controls).is_keyframe_requested = true;
    }

    /// Moves the regular keyframes to the chunks whose number plus `offset`, modulo 2^32, is a multiple
    /// of the interval. A change starts the next chunk with a keyframe.
    pub fn set_keyframe_offset(&self, offset: u32) {
        lock_mutex(&self.controls).keyframe_offset = offset;
    }

    /// Closes the source without blocking. [`Self::wait_for_output`] then returns the chunks of all
    /// input that was sent before this call, followed by [`Output::End`]. Later calls do nothing.
    pub fn end_feed(&self) {
        lock_mutex(&self.controls).is_end_requested = true;
    }

    /// Returns a snapshot of the encoder.
    pub fn get_status(&self) -> EncoderStatus {
        lock_mutex(&self.controls).status.clone()
    }

    /// Returns the source. For a listener on port 0, it holds the port that was assigned.
    pub fn get_source(&self) -> &Source {
        &self.source
    }
}

/// A thread that is joined when its handle is dropped.
struct ScopedThread(Option<JoinHandle<()>>);

impl ScopedThread {
    fn spawn(body: impl FnOnce() + Send + 'static) -> Self {
        Self(Some(thread::spawn(body)))
    }
}

impl Drop for ScopedThread {
    fn drop(&mut self) {
        // The panic hook has already reported a panic of the thread.
        let _ = self.0.take().map(JoinHandle::join);
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

fn sleep_until(deadline: Instant) {
    thread::sleep(deadline.saturating_duration_since(Instant::now()));
}
