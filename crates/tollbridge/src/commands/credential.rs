//! `tollbridge credential`.

use std::path::PathBuf;
use std::process::ExitCode;

use tollbridge_node::ControlCredential;
use tollbridge_node::files::read_key_file;
use tollbridge_proto::session::SecretKey;

use crate::output::write_output;

const EXAMPLES: &str = "\
Examples:
  tollbridge credential match/feed.key | curl -H @- -X POST http://127.0.0.1:7482/end
  tollbridge credential match/origin-0.key |
    curl -H @- --data-binary @viewer.token http://127.0.0.1:7481/tokens/revoke";

/// Print the HTTP header that a request needs to change an origin or a publisher
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The origin's secret key, or feed.key for a publisher
    key_file: PathBuf,
}

/// Writes the header to standard output.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let key = SecretKey(read_key_file(&arguments.key_file)?);
    let value = ControlCredential::derive_from_key(&key).format_header_value();
    write_output(|output| writeln!(output, "Authorization: {value}"))?;
    Ok(ExitCode::SUCCESS)
}
