//! Standard output, whose reader may exit early, as `head` does.
//!
//! A closed pipe is not an error, so a command still writes its files and returns its own exit
//! status. `anstream::eprintln` does the same for standard error.

use std::fmt::Display;
use std::io::{self, BufWriter, ErrorKind, Write};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::Context;

/// The longest wait of a node for a reader of its output.
const WRITE_TIMEOUT: Duration = Duration::from_millis(500);

/// Calls `write` with a buffered standard output, and flushes it.
pub fn write_output(write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> anyhow::Result<()> {
    let mut output = BufWriter::new(io::stdout().lock());
    match write(&mut output).and_then(|()| output.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Writes `line` and a newline to standard output.
pub fn print_line(line: impl Display) -> anyhow::Result<()> {
    write_output(|output| writeln!(output, "{line}"))
}

/// Like [`print_line`], for a node, which must start although the write stalls or fails.
pub fn print_line_with_timeout(line: String) {
    if let Some(Err(error)) = run_with_timeout(|| print_line(line)) {
        tracing::warn!("{error:#}");
    }
}

/// Returns the result of `write`, or `None` after [`WRITE_TIMEOUT`], when it continues on its thread.
pub fn run_with_timeout<T: Send + 'static>(
    write: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let (sender, receiver) = mpsc::channel();
    std::thread::spawn(move || sender.send(write()));
    receiver.recv_timeout(WRITE_TIMEOUT).ok()
}
