//! The ingest executable that belongs to the running program.
//!
//! An upgrade replaces its file with one that refuses this version's jobs. On Linux, the file
//! therefore stays open from its first use, and each process starts from that descriptor.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::LazyLock;

use crate::ingest_protocol::PROGRAM_NAME;

struct Program {
    path: PathBuf,
    #[cfg(target_os = "linux")]
    file: Option<std::fs::File>,
}

static DEFAULT_PROGRAM: LazyLock<Program> = LazyLock::new(|| {
    let path = std::env::current_exe().unwrap_or_default().with_file_name(PROGRAM_NAME);
    Program {
        // Without it, a start by path reports the cause.
        #[cfg(target_os = "linux")]
        file: std::fs::File::open(&path).ok(),
        path,
    }
});

/// Returns the path of the ingest executable beside the running one. The first call opens it.
pub fn get_default_program() -> &'static Path {
    &DEFAULT_PROGRAM.path
}

/// Returns a command that runs `program`. The default one runs as it was when it was opened.
pub fn create_command(program: &Path) -> Command {
    #[cfg(target_os = "linux")]
    if let Some(file) = DEFAULT_PROGRAM.file.as_ref().filter(|_| program == get_default_program()) {
        use std::os::{fd::AsRawFd, unix::process::CommandExt};
        let mut command = Command::new(format!("/proc/self/fd/{}", file.as_raw_fd()));
        command.arg0(program);
        return command;
    }
    Command::new(program)
}
