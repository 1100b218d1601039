//! The ingest executable, which `tollbridge publish` runs. It is in this package so that whatever
//! builds or installs `tollbridge` puts it in the same directory.

fn main() -> std::process::ExitCode {
    // A process that starts from a file descriptor has its number as a name. Only `ps` shows it.
    #[cfg(target_os = "linux")]
    let _ = std::fs::write("/proc/self/comm", env!("CARGO_BIN_NAME"));
    tollbridge_ingest::run_process()
}
