//! A client's TCP connection, with the limits on its time and bytes.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use super::{IDLE_TIMEOUT, POLL_INTERVAL, Server};

/// The bytes and the time that a client may use before it presents the stream key.
const MAX_SETUP_BYTES: usize = 16 << 10;
const SETUP_TIMEOUT: Duration = Duration::from_secs(10);
/// The time that a refused client has to read the reason and disconnect.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// The same for one that was publishing. ffmpeg reads one message for every ten that it sends.
const PUBLISHER_CLOSE_TIMEOUT: Duration = Duration::from_secs(5);

/// The limits on a client that is not publishing.
struct Budget {
    deadline: Instant,
    byte_count: usize,
}

impl Budget {
    fn for_setup() -> Self {
        Self { deadline: Instant::now() + SETUP_TIMEOUT, byte_count: MAX_SETUP_BYTES }
    }
}

/// Reads end when the feed stops, and fail when the client exceeds a limit.
pub(super) struct ClientSocket<'a> {
    server: &'a Server<'a>,
    stream: &'a TcpStream,
    /// `None` while the client is publishing.
    budget: Option<Budget>,
}

impl<'a> ClientSocket<'a> {
    pub(super) fn new(server: &'a Server, stream: &'a TcpStream) -> io::Result<Self> {
        stream.set_nonblocking(false)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(POLL_INTERVAL))?;
        stream.set_write_timeout(Some(IDLE_TIMEOUT))?;
        Ok(Self { server, stream, budget: Some(Budget::for_setup()) })
    }

    pub(super) fn set_publishing(&mut self, is_publishing: bool) {
        self.budget = (!is_publishing).then(Budget::for_setup);
    }

    /// Discards input until the client disconnects. Closing a socket with unread input sends a
    /// reset, which can discard the server's last message before the client reads it.
    pub(super) fn close_gracefully(&mut self) {
        let timeout = if self.budget.is_none() { PUBLISHER_CLOSE_TIMEOUT } else { CLOSE_TIMEOUT };
        let deadline = Instant::now() + timeout;
        self.budget = Some(Budget { deadline, byte_count: usize::MAX });
        // After any error the connection is closed, as it would be without one.
        let _ = self.stream.shutdown(Shutdown::Write);
        let _ = io::copy(self, &mut io::sink());
    }

    fn check_limits(&self, idle_time: Duration) -> io::Result<()> {
        let problem = match &self.budget {
            Some(budget) if Instant::now() > budget.deadline => {
                format!("no stream key within {SETUP_TIMEOUT:?}")
            }
            Some(budget) if budget.byte_count == 0 => {
                format!("no stream key within {MAX_SETUP_BYTES} bytes")
            }
            // A feed may pause for any time, unless another encoder needs its slot.
            None if idle_time > IDLE_TIMEOUT
                && self.server.waiting_client_count.load(Ordering::Relaxed) > 0 =>
            {
                format!("the encoder sent nothing for {IDLE_TIMEOUT:?}, and another has connected")
            }
            _ => return Ok(()),
        };
        Err(io::Error::other(problem))
    }
}

impl Read for ClientSocket<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let start_time = Instant::now();
        while !self.server.feed.is_stopping() {
            self.check_limits(start_time.elapsed())?;
            match self.stream.read(buffer) {
                Ok(length) => {
                    if let Some(budget) = &mut self.budget {
                        budget.byte_count = budget.byte_count.saturating_sub(length);
                    }
                    return Ok(length);
                }
                Err(error) => match error.kind() {
                    io::ErrorKind::WouldBlock
                    | io::ErrorKind::TimedOut
                    | io::ErrorKind::Interrupted => {}
                    _ => return Err(error),
                },
            }
        }
        Ok(0)
    }
}

impl Write for ClientSocket<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.stream.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.stream.flush()
    }
}
