//! The ingest executable, which `tollbridge publish` runs. It is in this package so that whatever
//! builds or installs `tollbridge` puts it in the same directory.

fn main() -> std::process::ExitCode {
    tollbridge_ingest::run_process()
}
