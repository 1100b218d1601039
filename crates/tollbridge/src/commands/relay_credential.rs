//! `tollbridge relay-credential`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use tollbridge_node::files::Descriptor;
use tollbridge_node::{generate_random_bytes, read_unix_time};
use tollbridge_proto::StandardSuite;
use tollbridge_proto::session::RelayCredential;

use crate::output::print_line;
use crate::stream_files::read_signing_key;

const EXAMPLES: &str = "\
Examples:
  tollbridge relay-credential match/stream.toml --valid-for 7days > relay.credential";

/// Issue the secret credential with which any number of servers can run `tollbridge relay`
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The stream: a descriptor file or a tollbridge:// URL
    #[arg(env = "TOLLBRIDGE_STREAM", value_hint = clap::ValueHint::FilePath, hide_env_values = true)]
    stream: String,
    /// The secret signing key [default: signing.key beside the descriptor]
    #[arg(long, env = "TOLLBRIDGE_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// The time from now until the credential expires
    #[arg(long, default_value = "30days", value_name = "DURATION")]
    valid_for: humantime::Duration,
}

/// Writes the credential to standard output, and logs its identifier.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let valid_for = arguments.valid_for;
    ensure!(valid_for.as_secs() > 0, "--valid-for: expected at least 1s, found {valid_for}");
    let descriptor = Descriptor::load(&arguments.stream)?;
    let key = read_signing_key(arguments.signing_key.as_deref(), &arguments.stream, &descriptor)?;
    let expiry = read_unix_time() + (*valid_for).into();
    let credential =
        RelayCredential::issue::<StandardSuite>(&key, expiry, generate_random_bytes()?);
    print_line(&credential)?;
    tracing::info!(id = %credential.get_id::<StandardSuite>(), %valid_for, "issued a relay credential");
    Ok(ExitCode::SUCCESS)
}
