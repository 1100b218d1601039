//! Encodes H.264 layers in a child process, so this one links no GPL code and survives its crash.

use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Stdio};
use std::time::Duration;

use super::config::validate_layer_kbps;
use super::encode_protocol::{ENCODE_ARGUMENT, EncodeResponse, EncodeSettings, write_request};
use super::{ChunkPlan, ChunkReport, EncodedChunk, EncoderError, RawChunk};
use crate::ingest_program::create_command;
use crate::ingest_protocol::{encode_message, read_message};

/// A process that neither reads nor answers a chunk with a deadline for this long is replaced.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The H.264 and AAC encoders. Their process exits when this value or this process ends.
///
/// In any five consecutive chunks, the base payloads stay within their rate, and the payloads of
/// each other layer within 1.25 times theirs.
pub struct ProcessEncoder {
    program: PathBuf,
    settings: EncodeSettings,
    process: Option<EncodingProcess>,
}

impl ProcessEncoder {
    /// Starts the ingest executable `program`. It uses up to `core_count` cores, and starts each
    /// chunk whose number is a multiple of `keyframe_interval_chunks` with a keyframe.
    pub fn start(
        program: &Path,
        core_count: usize,
        keyframe_interval_chunks: u32,
    ) -> Result<Self, EncoderError> {
        let settings = EncodeSettings { core_count, keyframe_interval_chunks };
        let process = EncodingProcess::spawn(program, settings)
            .map_err(|source| EncoderError::StartIngest { path: program.into(), source })?;
        Ok(Self { program: program.into(), settings, process: Some(process) })
    }

    /// Encodes one chunk. After [`EncoderError::Process`], the next call starts another process,
    /// and its chunk has a keyframe.
    pub fn encode_chunk(
        &mut self,
        raw: &RawChunk,
        plan: &ChunkPlan,
    ) -> Result<(EncodedChunk, ChunkReport), EncoderError> {
        validate_layer_kbps(plan.layer_kbps)?;
        let mut process = match self.process.take() {
            Some(process) => process,
            None => EncodingProcess::spawn(&self.program, self.settings)
                .map_err(|error| EncoderError::Process(format!("cannot start: {error}")))?,
        };
        let failure = match process.exchange_chunk(raw, plan) {
            Ok(Ok(response)) => {
                self.process = Some(process);
                return Ok(response);
            }
            Ok(Err(cause)) => format!("has failed: {cause}"),
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                format!("has stalled for {} s", STALL_TIMEOUT.as_secs())
            }
            Err(_) => format!("has ended with {}", process.stop()),
        };
        Err(EncoderError::Process(failure))
    }
}

struct EncodingProcess {
    child: Child,
    /// Its standard input and output. Unlike a pipe, a socket has timeouts.
    socket: UnixStream,
}

impl EncodingProcess {
    fn spawn(program: &Path, settings: EncodeSettings) -> io::Result<Self> {
        let (mut socket, child_socket) = UnixStream::pair()?;
        socket.write_all(&encode_message(&settings))?;
        let mut command = create_command(program);
        command.arg(ENCODE_ARGUMENT).stderr(Stdio::inherit());
        command.stdin(OwnedFd::from(child_socket.try_clone()?)).stdout(OwnedFd::from(child_socket));
        // The terminal's interrupt is for the publisher, which then ends this process itself.
        let child = command.process_group(0).spawn()?;
        tracing::debug!(pid = child.id(), "started the encoding process");
        Ok(Self { child, socket })
    }

    fn exchange_chunk(&mut self, raw: &RawChunk, plan: &ChunkPlan) -> io::Result<EncodeResponse> {
        let timeout = plan.deadline.map(|_| STALL_TIMEOUT);
        self.socket.set_write_timeout(timeout)?;
        self.socket.set_read_timeout(timeout)?;
        write_request(&mut self.socket, raw, plan)?;
        read_message(&mut self.socket)
    }

    /// Ends the process, and returns its exit status as text.
    fn stop(&mut self) -> String {
        // It fails only for a process that has ended.
        let _ = self.child.kill();
        self.child.wait().map_or_else(|error| error.to_string(), |status| status.to_string())
    }
}

impl Drop for EncodingProcess {
    fn drop(&mut self) {
        self.stop();
    }
}
