//! Standard output, whose reader may exit early, as `head` does.
//!
//! A closed pipe is not an error, so a command still writes its files and returns its own exit
//! status. `anstream::eprintln` does the same for standard error.

use std::fmt::Display;
use std::io::{self, BufWriter, ErrorKind, Write};

use anyhow::Context;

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
