//! Reads every peer's standard output and every viewer's player interface, on threads of its own,
//! so that starting processes does not delay a timestamp.

use std::io;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use serde::Deserialize;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpStream, unix::pipe};
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;
use tollbridge_netem::records::LayerDigest;
use tollbridge_node::read_clock;
use tollbridge_proto::Instant;

use super::peer::{LayoutChange, PeerMessage, PeerSample};

/// On a saturated host, the share of the CPU that reading gets grows with its number of threads.
const THREAD_COUNT: usize = 8;
/// Several seconds of the output of 2,000 viewers.
const QUEUE_LENGTH: usize = 1 << 16;
/// An HTTP/1.0 response has no chunked encoding, so its body is the lines themselves.
const CHUNKS_REQUEST: &[u8] = b"GET /chunks?payload=sha256 HTTP/1.0\r\nHost: localhost\r\n\r\n";

/// Something that one process delivered.
#[derive(Debug)]
pub enum Output {
    /// It serves HTTP at this address.
    #[cfg_attr(not(feature = "encoder"), expect(dead_code, reason = "only the demo reads it"))]
    Ready(SocketAddr),
    /// It serves `/watch` at this address.
    #[cfg_attr(not(feature = "encoder"), expect(dead_code, reason = "only the demo reads it"))]
    PublicListener(SocketAddr),
    /// Its periodic sample.
    Sample(Box<PeerSample>),
    /// It is the publisher, and has changed the layer rates.
    LayoutChange(LayoutChange),
    /// A line of its player interface.
    Chunk(ChunkLine),
    /// Output that breaks the contract of the interface.
    Invalid(io::Error),
    /// It has exited. This is its last output.
    Closed,
}

/// A line of `GET /chunks?payload=sha256`.
#[derive(Debug, Deserialize)]
#[serde(untagged)]
pub enum ChunkLine {
    Played {
        chunk: u32,
        layers: Vec<LayerDigest>,
        base_received_ms: f64,
    },
    Skipped {
        chunk: u32,
        #[serde(rename = "skip")]
        _reason: String,
    },
}

/// An output, with its process and the time when it was read.
#[derive(Debug)]
pub struct TimedOutput {
    pub slot_index: usize,
    pub read_at: Instant,
    pub output: Output,
}

/// The reading threads.
#[derive(Debug)]
pub struct Reader {
    runtime: Runtime,
    sender: mpsc::Sender<TimedOutput>,
    receiver: mpsc::Receiver<TimedOutput>,
    is_interrupted: Arc<AtomicBool>,
    continued_at: Arc<Mutex<Vec<Instant>>>,
}

impl Reader {
    /// Starts the threads, and installs a handler for SIGCONT.
    pub fn start() -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREAD_COUNT)
            .enable_io()
            .build()?;
        let continued_at = Arc::<Mutex<Vec<Instant>>>::default();
        let kind = SignalKind::from_raw(rustix::process::Signal::CONT.as_raw());
        let (mut signals, times) =
            (runtime.block_on(async { signal(kind) })?, continued_at.clone());
        runtime.spawn(async move {
            while signals.recv().await.is_some() {
                times.lock().expect("no holder panics").push(read_clock());
            }
        });
        let (sender, receiver) = mpsc::channel(QUEUE_LENGTH);
        Ok(Self { runtime, sender, receiver, is_interrupted: Arc::default(), continued_at })
    }

    /// Installs handlers for SIGINT, SIGTERM and SIGHUP, which end the process until then.
    pub fn install_interrupt_handlers(&self) -> io::Result<()> {
        // A handler would undo `nohup`.
        let hangup = (!is_ignored(SignalKind::hangup())?).then(SignalKind::hangup);
        for kind in [SignalKind::interrupt(), SignalKind::terminate()].into_iter().chain(hangup) {
            let _context = self.runtime.enter();
            let (mut signals, is_interrupted) = (signal(kind)?, self.is_interrupted.clone());
            self.runtime.spawn(async move {
                signals.recv().await;
                is_interrupted.store(true, Ordering::Relaxed);
            });
        }
        Ok(())
    }

    /// Returns whether this process has handled a SIGCONT within `period`.
    pub fn has_continued(&self, period: Range<Instant>) -> bool {
        self.continued_at.lock().expect("no holder panics").iter().any(|time| period.contains(time))
    }

    /// Returns whether this process has received SIGINT, SIGTERM or SIGHUP.
    pub fn is_interrupted(&self) -> bool {
        self.is_interrupted.load(Ordering::Relaxed)
    }

    /// Starts to read the standard output `stdout` of a process, and a viewer's chunks.
    pub fn add_process(&self, slot_index: usize, stdout: OwnedFd, is_viewer: bool) {
        let sink = Sink { slot_index, sender: self.sender.clone() };
        self.runtime.spawn(async move {
            let result = read_messages(stdout, is_viewer, &sink).await;
            sink.send_error(result).await;
            sink.send_output(Output::Closed).await;
        });
    }

    /// Returns the next output that has been read.
    pub fn poll_output(&mut self) -> Option<TimedOutput> {
        self.receiver.try_recv().ok()
    }
}

fn is_ignored(kind: SignalKind) -> io::Result<bool> {
    let status = procfs::process::Process::myself().and_then(|process| process.status());
    Ok(status.map_err(io::Error::other)?.sigign & (1 << (kind.as_raw_value() - 1)) != 0)
}

#[derive(Clone)]
struct Sink {
    slot_index: usize,
    sender: mpsc::Sender<TimedOutput>,
}

impl Sink {
    async fn send_output(&self, output: Output) {
        let output = TimedOutput { slot_index: self.slot_index, read_at: read_clock(), output };
        // The receiver is closed only when the run is over.
        let _ = self.sender.send(output).await;
    }

    /// A connection that fails is not an error in itself: that is how a killed viewer's ends.
    async fn send_error(&self, result: io::Result<()>) {
        use io::ErrorKind::{BrokenPipe, ConnectionRefused, ConnectionReset};
        if let Err(error) = result
            && !matches!(error.kind(), BrokenPipe | ConnectionRefused | ConnectionReset)
        {
            self.send_output(Output::Invalid(error)).await;
        }
    }
}

async fn read_messages(stdout: OwnedFd, is_viewer: bool, sink: &Sink) -> io::Result<()> {
    let mut input = BufReader::new(pipe::Receiver::from_owned_fd(stdout)?);
    let mut line = String::new();
    while read_complete_line(&mut input, &mut line).await? {
        match serde_json::from_str(&line)? {
            PeerMessage::Ready(address) => {
                sink.send_output(Output::Ready(address)).await;
                if is_viewer {
                    let sink = sink.clone();
                    tokio::spawn(async move {
                        sink.send_error(read_chunks(address, &sink).await).await;
                    });
                }
            }
            PeerMessage::PublicListener(address) => {
                sink.send_output(Output::PublicListener(address)).await
            }
            PeerMessage::Sample(sample) => sink.send_output(Output::Sample(sample)).await,
            PeerMessage::LayoutChange(change) => {
                sink.send_output(Output::LayoutChange(change)).await
            }
        }
    }
    Ok(())
}

async fn read_chunks(address: SocketAddr, sink: &Sink) -> io::Result<()> {
    let mut input = BufReader::new(TcpStream::connect(address).await?);
    input.write_all(CHUNKS_REQUEST).await?;
    let mut line = String::new();
    if read_complete_line(&mut input, &mut line).await? && line.split(' ').nth(1) != Some("200") {
        return Err(io::Error::other(format!("GET /chunks returned {}", line.trim_end())));
    }
    while read_complete_line(&mut input, &mut line).await? && line != "\r\n" {}
    while read_complete_line(&mut input, &mut line).await? {
        sink.send_output(Output::Chunk(serde_json::from_str(&line)?)).await;
    }
    Ok(())
}

/// Replaces `line` by the next one. Returns `false` at the end, which a kill may put inside a line.
async fn read_complete_line(
    input: &mut (impl AsyncBufReadExt + Unpin),
    line: &mut String,
) -> io::Result<bool> {
    line.clear();
    input.read_line(line).await?;
    Ok(line.ends_with('\n'))
}
