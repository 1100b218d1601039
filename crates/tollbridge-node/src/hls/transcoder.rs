//! Runs one child process at a lower priority for each segment and rendition that is needed.

use std::io;
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use rustix::process::{Pid, getpriority_process, setpriority_process};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use tokio::sync::Semaphore;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use tollbridge_media::WebmMuxer;
use tollbridge_media::ingest_program::{create_command, get_default_program};
use tollbridge_media::ingest_protocol::encode_message;
use tollbridge_media::transcode_protocol::{TRANSCODE_ARGUMENT, TranscodeJob};
use tollbridge_proto::stream::join_layer;

use super::window::MediaSegment;
use super::{RENDITIONS, Rendition};

const LIVE_PROCESS_COUNT: usize = 4;
const BACKLOG_PROCESS_COUNT: usize = 3;
/// A process gets a third of the CPU weight of the origin's threads. At nice 19 it would get 1.5 %,
/// and any busy process on the host would stop HLS.
const NICE_INCREMENT: i32 = 5;
const QUEUE_TIMEOUT: Duration = Duration::from_secs(4);
/// A live player has used up its buffer by then.
const PROCESS_TIMEOUT: Duration = Duration::from_secs(12);

/// The process slots. Requests for old segments have their own, so they delay no live one.
pub(super) struct Transcoder {
    live_slots: Arc<Semaphore>,
    backlog_slots: Arc<Semaphore>,
}

impl Transcoder {
    pub fn new() -> Self {
        // This opens the executable, before an upgrade can replace it.
        get_default_program();
        Self {
            live_slots: Arc::new(Semaphore::new(LIVE_PROCESS_COUNT)),
            backlog_slots: Arc::new(Semaphore::new(BACKLOG_PROCESS_COUNT)),
        }
    }

    /// Returns a task that yields the MPEG-TS of `segment`, or logs why it cannot. Concurrent tasks
    /// share one process, which also completes after its client has disconnected.
    pub fn start_job(
        &self,
        segment: Arc<MediaSegment>,
        rendition: usize,
        is_live: bool,
    ) -> JoinHandle<Option<Bytes>> {
        let slots = Arc::clone(if is_live { &self.live_slots } else { &self.backlog_slots });
        let queue_deadline = tokio::time::Instant::now() + QUEUE_TIMEOUT;
        tokio::spawn(async move {
            let transcode = || async {
                let _slot = tokio::time::timeout_at(queue_deadline, slots.acquire()).await?;
                let job = build_job(&segment, &RENDITIONS[rendition])?;
                timeout(PROCESS_TIMEOUT, run_process(&job)).await?
            };
            let result = segment.outputs[rendition].get_or_try_init(transcode).await;
            let (rendition, chunk) = (RENDITIONS[rendition].name, segment.chunks.start);
            result.inspect_err(|error| tracing::warn!(%error, rendition, chunk, "cannot encode an HLS segment")).ok().cloned()
        })
    }
}

fn build_job(segment: &MediaSegment, rendition: &Rendition) -> io::Result<TranscodeJob> {
    let (mut muxer, mut webm) = (WebmMuxer::default(), Vec::new());
    for chunk in &segment.input {
        let layer_count = rendition.layer_count.min(chunk[chunk.len() - 1].get_layer() + 1);
        let layers: Vec<_> = (0..layer_count).map(|layer| join_layer(chunk, layer)).collect();
        webm.extend(muxer.push_chunk(chunk[0].get_chunk(), &layers).map_err(io::Error::other)?);
    }
    let (webm_start_chunk, chunks) = (segment.input[0][0].get_chunk(), segment.chunks.clone());
    Ok(TranscodeJob { webm, webm_start_chunk, chunks, format: rendition.format })
}

async fn run_process(job: &TranscodeJob) -> io::Result<Bytes> {
    let program = get_default_program();
    let create_error = |cause: String| io::Error::other(format!("{}: {cause}", program.display()));
    let mut command = Command::from(create_command(program));
    command.arg(TRANSCODE_ARGUMENT).kill_on_drop(true);
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().map_err(|error| create_error(error.to_string()))?;
    if let Some(process_id) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        setpriority_process(Some(process_id), getpriority_process(None)? + NICE_INCREMENT)?;
    }
    if let Some(mut stdin) = child.stdin.take() {
        // The write fails only if the process has exited, and its output then has the cause.
        let _ = stdin.write_all(&encode_message(job)).await;
    }
    let output = child.wait_with_output().await?;
    let message = String::from_utf8_lossy(&output.stderr);
    match output.status.success() {
        true => Ok(output.stdout.into_boxed_slice().into()),
        false => Err(create_error(format!("{}: {}", output.status, message.trim()))),
    }
}
