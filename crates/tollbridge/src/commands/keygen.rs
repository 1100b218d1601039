//! `tollbridge keygen`.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{anyhow, ensure};
use tollbridge_node::files::{
    Descriptor, NewFile, Origin, OriginAddress, PUBLIC_FILE_MODE, PublisherState, SECRET_FILE_MODE,
    create_files, format_key_file,
};
use tollbridge_node::generate_random_bytes;
use tollbridge_proto::stream::VerifyingKey;

use crate::output::print_line;
use crate::stream_files::{
    DESCRIPTOR_FILE, FEED_KEY_FILE, SIGNING_KEY_FILE, STATE_FILE, TOKEN_KEY_FILE, URL_FILE,
    derive_session_key, derive_verifying_key,
};

const EXAMPLES: &str = "\
Examples:
  tollbridge keygen --output match --origin 127.0.0.1:7400
  tollbridge keygen --output match --origin a.example:7400 --origin b.example:7400 --require-token
  tollbridge keygen --output match --origin '192.0.2.1:7400,[2001:db8::1]:7400'";

/// Create the keys and the descriptor of a new stream, and print its URL
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    /// The directory to write to. No file is ever replaced
    #[arg(long, short, value_name = "DIR")]
    output: PathBuf,
    /// The public address of one origin, or its several addresses, with one port, separated by commas
    #[arg(long, required = true, value_name = "HOST:PORT", value_parser = parse_origin)]
    origin: Vec<OriginAddresses>,
    /// Time from the publication of a chunk to its playout, 2000 to 10000
    #[arg(long, default_value_t = 3000, value_name = "MS")]
    playout_delay_ms: u32,
    /// Admit only viewers that hold a token from `tollbridge token`
    #[arg(long)]
    require_token: bool,
}

/// The addresses of one origin.
pub type OriginAddresses = Vec<OriginAddress>;

/// The files to write.
#[derive(Default)]
struct FileSet(Vec<NewFile>);

/// Writes the files, unless any of them exists. After an error, none of them remains.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut files = FileSet::default();
    let descriptor = create_stream(&arguments, &mut files)?;
    let url = descriptor.format_url();
    let state = PublisherState::format_initial_file(VerifyingKey(descriptor.verifying_key.0));
    files.add_file(STATE_FILE.into(), state, SECRET_FILE_MODE);
    files.add_file(URL_FILE.into(), format!("{url}\n"), PUBLIC_FILE_MODE);
    files.add_file(DESCRIPTOR_FILE.into(), descriptor.format_toml(), PUBLIC_FILE_MODE);

    let directory = &arguments.output;
    let created = create_files(directory, &files.0).map_err(|error| match error.cause.kind() {
        ErrorKind::AlreadyExists => anyhow!("{error}; choose another --output"),
        _ => error.into(),
    })?;
    print_line(url)?;
    created.keep_files();
    tracing::info!(directory = %directory.display(), file_count = files.0.len(), "created a stream");
    Ok(ExitCode::SUCCESS)
}

fn create_stream(arguments: &Arguments, files: &mut FileSet) -> anyhow::Result<Descriptor> {
    let mut origins: Vec<Origin> = Vec::new();
    for (index, addresses) in arguments.origin.iter().enumerate() {
        let key = derive_session_key(files.generate_key(format!("origin-{index}.key"))?);
        for address in addresses.iter().cloned() {
            let is_new = origins.iter().all(|origin| origin.address != address);
            ensure!(is_new, "--origin: {address} is given twice");
            origins.push(Origin { address, key });
        }
    }
    let token_secret = arguments.require_token.then(|| files.generate_key(TOKEN_KEY_FILE.into()));
    let descriptor = Descriptor {
        version: Descriptor::VERSION,
        verifying_key: derive_verifying_key(files.generate_key(SIGNING_KEY_FILE.into())?),
        feed_key: derive_session_key(files.generate_key(FEED_KEY_FILE.into())?),
        token_key: token_secret.transpose()?.map(derive_verifying_key),
        playout_delay_ms: arguments.playout_delay_ms,
        update: None,
        update_number: 0,
        origins,
    };
    descriptor.validate_fields()?;
    Ok(descriptor)
}

impl FileSet {
    fn add_file(&mut self, name: String, contents: String, mode: u32) {
        self.0.push(NewFile { name, contents, mode });
    }

    fn generate_key(&mut self, name: String) -> std::io::Result<[u8; 32]> {
        let key = generate_random_bytes()?;
        self.add_file(name, format_key_file(&key), SECRET_FILE_MODE);
        Ok(key)
    }
}

/// Parses the addresses of one origin.
pub fn parse_origin(text: &str) -> anyhow::Result<OriginAddresses> {
    let addresses: OriginAddresses = text.split(',').map(str::parse).collect::<Result<_, _>>()?;
    for [first, second] in addresses.array_windows() {
        ensure!(
            first.get_port() == second.get_port(),
            "an origin listens on one port, but the ports of {first} and {second} differ"
        );
    }
    Ok(addresses)
}
