//! `tollbridge token`.

use std::num::NonZeroU32;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use tollbridge_node::files::Descriptor;
use tollbridge_node::{generate_random_bytes, read_unix_time};
use tollbridge_proto::StandardSuite;
use tollbridge_proto::session::ViewerToken;
use tollbridge_proto::stream::{SigningKey, VerifyingKey};

use crate::output::write_output;
use crate::stream_files::{TOKEN_KEY_FILE, derive_verifying_key, locate_file, read_matching_key};

const EXAMPLES: &str = "\
Examples:
  tollbridge token match/stream.toml --valid-for 3h > viewer.token
  tollbridge token match/stream.toml --valid-for 2days --count 40000 > tokens.txt";

/// Issue viewer tokens for a stream created with --require-token, one per line
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The stream: a descriptor file or a tollbridge:// URL
    #[arg(env = "TOLLBRIDGE_STREAM", value_hint = clap::ValueHint::FilePath, hide_env_values = true)]
    stream: String,
    /// The secret token key [default: token.key beside the descriptor]
    #[arg(long, env = "TOLLBRIDGE_TOKEN_KEY", value_name = "FILE")]
    token_key: Option<PathBuf>,
    /// The time from now until the tokens expire
    #[arg(long, default_value = "6h", value_name = "DURATION")]
    valid_for: humantime::Duration,
    /// The number of tokens
    #[arg(long, default_value = "1")]
    count: NonZeroU32,
}

/// Writes the tokens to standard output.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let valid_for = arguments.valid_for;
    ensure!(valid_for.as_secs() > 0, "--valid-for: expected at least 1s, found {valid_for}");
    let descriptor = Descriptor::load(&arguments.stream)?;
    let expected = (descriptor.token_key)
        .context("the descriptor has no token_key, so its viewers need no token")?;
    let path = locate_file(arguments.token_key.as_deref(), &arguments.stream, TOKEN_KEY_FILE)?;
    let key = SigningKey(read_matching_key(&path, derive_verifying_key, expected, "token_key")?);
    let stream_key = VerifyingKey(descriptor.verifying_key.0);
    let expiry = read_unix_time() + (*valid_for).into();

    write_output(|output| {
        (0..arguments.count.get()).try_for_each(|_| {
            let seed = generate_random_bytes()?;
            let token = ViewerToken::issue::<StandardSuite>(&key, &stream_key, expiry, seed);
            writeln!(output, "{token}")
        })
    })?;
    Ok(ExitCode::SUCCESS)
}
