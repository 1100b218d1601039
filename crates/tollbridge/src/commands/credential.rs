//! `tollbridge credential`.

use std::path::PathBuf;
use std::process::ExitCode;

use crate::output::write_output;
use crate::stream_files::read_control_credential;

const EXAMPLES: &str = "\
Examples:
  tollbridge credential match/feed.key | curl -H @- -X POST http://127.0.0.1:7482/end
  tollbridge credential match/origin-0.key |
    curl -H @- --data-binary @viewer.token http://127.0.0.1:7481/tokens/revoke";

/// Print the HTTP header that a request needs to change an origin, a relay or a publisher
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The origin's secret key, the relay's credential file, or feed.key for a publisher
    key_file: PathBuf,
}

/// Writes the header to standard output.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let value = read_control_credential(&arguments.key_file)?.0.format_header_value();
    write_output(|output| writeln!(output, "Authorization: {value}"))?;
    Ok(ExitCode::SUCCESS)
}
