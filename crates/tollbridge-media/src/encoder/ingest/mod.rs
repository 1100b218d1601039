//! Receives a feed and decodes it into a buffer of pictures and sound.
//!
//! The listeners run here, so that a sender stays connected whatever its feed does to a decoder.
//! The [`sink`] passes a sender's bytes or frames to an ingest [`process`], which demultiplexes and
//! decodes them with libav. Its output fills the [`buffer`], and the [`monitor`] judges the result.
//! libavformat's own listeners are not used: its RTMP server accepts any stream key.

mod arrivals;
mod audio_clock;
mod buffer;
mod dropouts;
mod file;
mod flv;
mod lateness;
mod media_queue;
mod monitor;
mod process;
mod receiver;
mod rtmp;
mod rtp;
mod sink;
mod srt;
mod still_image;
mod udp;

use std::fs::File;
use std::io;
use std::num::NonZero;
use std::os::unix::fs::FileTypeExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use super::{
    DatagramSource, EncoderConfig, EncoderError, RawChunk, ScopedThread, Source, ladder, lock_mutex,
};
use crate::IngestStatus;
use crate::ingest_protocol::Selection;
use buffer::FeedBuffer;
use monitor::FeedMonitor;
pub(super) use process::get_default_program;
#[cfg(feature = "fuzzing")]
pub use rtmp::fuzzing::parse_rtmp_connection;
use srt::SrtListener;

/// How long a blocked ingest thread takes at most to notice a stop request.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
const MEDIA_POLL_INTERVAL: Duration = Duration::from_millis(2);
/// A sender that is silent for this long has disconnected.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time between two starts of the ingest process, or two calls, after a failure.
const RESTART_INTERVAL: Duration = Duration::from_secs(1);
/// A closed listener still reads for this long, because sent data may be in transit.
const CLOSE_DELAY: Duration = Duration::from_millis(300);

/// The result of reading one chunk interval from the feed.
pub(super) enum FeedRead {
    Chunk(RawChunk),
    Underrun,
    End,
}

/// The state that the ingest threads share with the reader.
struct Feed {
    source: Source,
    /// Whether the source has a clock of its own and cannot be paused.
    is_live: bool,
    is_looping: bool,
    start_time: Instant,
    ingest_program: PathBuf,
    /// The only MPEG-TS program to play.
    program: Option<u16>,
    max_height: u32,
    audio_track: Option<NonZero<u8>>,
    is_high_frame_rate: bool,
    selection: Mutex<Selection>,
    /// The negotiated latency of the last SRT connection that has played, or 0.
    srt_latency_ms: AtomicU32,
    buffer: Mutex<FeedBuffer>,
    monitor: Mutex<FeedMonitor>,
    fatal_error: Mutex<Option<EncoderError>>,
    /// When the source stops reading. The decoder still drains the input that it has.
    close_time: OnceLock<Instant>,
    /// Whether the reader is gone, so that buffered input is discarded.
    is_aborted: AtomicBool,
}

impl Feed {
    /// Returns whether the source must stop reading.
    fn is_stopping(&self) -> bool {
        self.is_aborted() || self.close_time.get().is_some_and(|&time| Instant::now() >= time)
    }

    /// Returns whether the decoder must stop without draining its input.
    fn is_aborted(&self) -> bool {
        self.is_aborted.load(Ordering::Relaxed)
            || (!self.is_live && self.close_time.get().is_some())
    }

    /// Returns `time` in milliseconds of the arrival clock.
    fn get_arrival_time(&self, time: Instant) -> i64 {
        time.saturating_duration_since(self.start_time).as_millis() as i64
    }

    fn get_current_time(&self) -> i64 {
        self.get_arrival_time(Instant::now())
    }

    /// `failure` completes a sentence about the ingest process.
    fn report_restart(&self, failure: &str) {
        tracing::error!("the ingest process {failure}; restarting it");
        lock_mutex(&self.monitor).record_restart(self.get_current_time());
    }
}

type IngestTask = Box<dyn FnOnce(&Arc<Feed>) -> Result<(), EncoderError> + Send>;

/// A running source.
pub(super) struct Ingest {
    feed: Arc<Feed>,
    _thread: ScopedThread,
}

impl Ingest {
    pub(super) fn start(config: &EncoderConfig) -> Result<Self, EncoderError> {
        process::check_program(&config.ingest_program)?;
        let (source, task) = open_source(config).map_err(|source| match &config.source {
            Source::File(path) => EncoderError::OpenFile { path: path.clone(), source },
            listener => EncoderError::Listen { url: listener.to_string(), source },
        })?;
        let is_live = !matches!(source, Source::File(_) | Source::TestPattern);
        if is_live {
            tracing::info!("waiting for a feed on {source}");
        }
        let feed = Arc::new(Feed {
            source,
            is_live,
            is_looping: config.loop_file,
            start_time: Instant::now(),
            ingest_program: config.ingest_program.clone(),
            program: config.program,
            max_height: ladder::round_height_down(config.get_max_height()),
            audio_track: config.audio_track,
            is_high_frame_rate: config.is_high_frame_rate(),
            buffer: Mutex::new(FeedBuffer::new(is_live, config.jitter_buffer_ms.into())),
            monitor: Mutex::new(FeedMonitor::new(is_live, config.audio_track)),
            selection: Mutex::default(),
            srt_latency_ms: AtomicU32::new(0),
            fatal_error: Mutex::default(),
            close_time: OnceLock::new(),
            is_aborted: AtomicBool::new(false),
        });
        let thread_feed = Arc::clone(&feed);
        let _thread = ScopedThread::spawn(move || {
            let result = task(&thread_feed);
            *lock_mutex(&thread_feed.fatal_error) = result.err();
            lock_mutex(&thread_feed.buffer).end_feed();
        });
        Ok(Self { feed, _thread })
    }

    pub(super) fn get_source(&self) -> &Source {
        &self.feed.source
    }

    /// Blocks while media of the chunk to be read at `read_time` is still to come, up to a timeout.
    /// Returns for how long after `read_time` it has seen the media pending.
    pub(super) fn wait_for_chunk(&self, read_time: Instant) -> Duration {
        let (read_ms, mut pending_time) = (self.feed.get_arrival_time(read_time), read_time);
        loop {
            let (deadline_ms, now) =
                (lock_mutex(&self.feed.buffer).get_media_deadline(read_ms), Instant::now());
            if deadline_ms <= Some(self.feed.get_arrival_time(now)) {
                return pending_time - read_time;
            }
            pending_time = now;
            thread::sleep(MEDIA_POLL_INTERVAL);
        }
    }

    pub(super) fn is_picture_frozen(&self) -> bool {
        lock_mutex(&self.feed.buffer).is_picture_frozen()
    }

    /// Counts a restart of the encoding process like one of the decoding process.
    pub(super) fn record_restart(&self) {
        lock_mutex(&self.feed.monitor).record_restart(self.feed.get_current_time());
    }

    pub(super) fn get_status(&self) -> IngestStatus {
        lock_mutex(&self.feed.monitor).get_status()
    }

    /// Lets `update` set the fields of the status that describe the encoder.
    pub(super) fn update_status(&self, update: impl FnOnce(&mut IngestStatus)) {
        update(lock_mutex(&self.feed.monitor).get_status_mut());
    }

    /// Returns how long before `due_time` the end of the last chunk arrived, or 0 for a file.
    pub(super) fn get_delay_ms(&self, due_time: Instant) -> u16 {
        let due_ms = self.feed.get_arrival_time(due_time);
        let latency_ms = self.feed.srt_latency_ms.load(Ordering::Relaxed);
        let delay_ms = lock_mutex(&self.feed.buffer).get_delay(due_ms) + i64::from(latency_ms);
        delay_ms.clamp(0, u16::MAX.into()) as u16
    }

    /// Ends the feed after the input that has been sent so far.
    pub(super) fn close_source(&self) {
        self.feed.close_time.get_or_init(|| Instant::now() + CLOSE_DELAY);
        if !self.feed.is_live {
            lock_mutex(&self.feed.buffer).close_file();
        }
    }

    /// Takes the next 200 ms of the feed, without blocking. `read_time` is when this call was
    /// scheduled, so that a late reader does not look like an early feed.
    pub(super) fn read_chunk(&self, read_time: Instant) -> Result<FeedRead, EncoderError> {
        let now_ms = self.feed.get_arrival_time(read_time);
        let mut buffer = lock_mutex(&self.feed.buffer);
        match read_monitored_chunk(&mut buffer, &mut lock_mutex(&self.feed.monitor), now_ms) {
            // An error follows the media before it, unless the caller has ended the feed meanwhile.
            FeedRead::End if self.feed.close_time.get().is_none() => {
                lock_mutex(&self.feed.fatal_error).take().map_or(Ok(FeedRead::End), Err)
            }
            read => Ok(read),
        }
    }
}

impl Drop for Ingest {
    fn drop(&mut self) {
        self.feed.is_aborted.store(true, Ordering::Relaxed);
    }
}

fn read_monitored_chunk(
    buffer: &mut FeedBuffer,
    monitor: &mut FeedMonitor,
    now_ms: i64,
) -> FeedRead {
    let read = buffer.read_chunk(now_ms);
    // A still image in a file is its content.
    if let (FeedRead::Chunk(chunk), true) = (&read, buffer.is_live()) {
        monitor.record_picture(&chunk.pictures[0]);
    }
    monitor.record_dropout(buffer.get_last_dropout());
    monitor.record_read(now_ms, buffer.get_last_sound());
    read
}

/// Returns the source with its bound address, and the task that reads it.
fn open_source(config: &EncoderConfig) -> io::Result<(Source, IngestTask)> {
    let secret = config.secret.clone();
    Ok(match config.source.clone() {
        Source::TestPattern => (Source::TestPattern, Box::new(|feed| file::play_file(feed, None))),
        Source::File(path) => {
            // Closing a pipe would end its writer.
            if !path.metadata()?.file_type().is_fifo() {
                File::open(&path)?;
            }
            let source = Source::File(path.clone());
            (source, Box::new(move |feed| file::play_file(feed, Some(&path))))
        }
        Source::Srt { address, latency_ms } => {
            let listener = SrtListener::bind_address(address, secret, latency_ms)?;
            let source = Source::Srt { address: listener.get_address(), latency_ms };
            (source, box_live_task(move |feed| srt::serve_callers(feed, listener)))
        }
        Source::SrtCaller { authority, latency_ms, stream_id } => {
            let call = srt::Call { authority, latency_ms, stream_id, passphrase: secret };
            (config.source.clone(), box_live_task(move |feed| srt::call_sender(feed, &call)))
        }
        Source::Rtmp(address) => {
            let listener = rtmp::bind_listener(address)?;
            let source = Source::Rtmp(listener.local_addr()?);
            (
                source,
                box_live_task(move |feed| rtmp::serve_clients(feed, &listener, secret.as_ref())),
            )
        }
        Source::Udp(source) => {
            let socket = udp::bind_socket(&source)?;
            let source = DatagramSource { address: socket.local_addr()?, ..source };
            (
                Source::Udp(source),
                box_live_task(move |feed| udp::receive_datagrams(feed, socket, &source)),
            )
        }
    })
}

/// No sender can make a live source fail.
fn box_live_task(task: impl FnOnce(&Arc<Feed>) + Send + 'static) -> IngestTask {
    Box::new(|feed| {
        task(feed);
        Ok(())
    })
}
