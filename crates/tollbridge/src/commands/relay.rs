//! `tollbridge relay`.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::UNIX_EPOCH;

use anyhow::{Context, ensure};
use tollbridge_node::quantity::parse_rate_setting;
use tollbridge_node::{ControlCredential, ServiceConfig, create_viewer_config, read_unix_time};
use tollbridge_proto::transport::MIN_PEER_PORT;
use tollbridge_proto::{Bitrate, PeerConfig, Role, StandardSuite, ViewerLimits};

use crate::node_options::{NodeOptions, start_resolver};
use crate::stream_files::read_relay_credential;

const DEFAULT_UDP_PORT: u16 = 7410;
/// A drain takes up to this long, and ends before the origins refuse the credential.
const EXPIRY_MARGIN: tollbridge_proto::Duration = tollbridge_proto::Duration::from_secs(3);
const EXAMPLES: &str = "\
Examples:
  tollbridge relay stream.toml --credential relay.credential
  tollbridge relay tollbridge://AQx3... --credential relay.credential --max-upload 900Mbit";

/// Add this server's uplink to a stream, at any time
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    /// A file with the output of `tollbridge relay-credential`
    #[arg(long, env = "TOLLBRIDGE_CREDENTIAL", value_name = "FILE")]
    credential: PathBuf,
    /// The highest rate to send at, such as 900Mbit [default: the measured uplink]
    #[arg(long, env = "TOLLBRIDGE_MAX_UPLOAD", value_name = "RATE")]
    #[arg(value_parser = parse_rate_setting)]
    max_upload: Option<Bitrate>,
}

/// Runs the relay until it is drained. It is an error if its credential has expired or is revoked.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let descriptor = arguments.node.load_descriptor()?;
    let credential = read_relay_credential(&arguments.credential, &descriptor)?;
    let (id, expiry) = (credential.get_id::<StandardSuite>(), credential.get_expiry());
    let path = arguments.credential.display();
    let check_expiry = || {
        ensure!(
            read_unix_time() + EXPIRY_MARGIN < expiry,
            "{path}: the relay credential expired at {}; issue another with `tollbridge relay-credential`",
            humantime::format_rfc3339_seconds(UNIX_EPOCH + std::time::Duration::from(expiry))
        );
        Ok(())
    };
    let revocation_message = format!("{path}: the relay credential {id} is revoked");
    check_expiry()?;
    let update = descriptor.verify_update()?;
    let is_revoked = update.is_some_and(|own| own.get_content().revoked_relays.contains(&id));
    ensure!(!is_revoked, revocation_message);
    let port = arguments.node.find_listen_address(DEFAULT_UDP_PORT)?.port();
    ensure!(
        port == 0 || port >= MIN_PEER_PORT,
        "--listen: viewers dial no relay below port {MIN_PEER_PORT}, found {port}"
    );

    let resolver = start_resolver(&descriptor);
    let service = ServiceConfig {
        control_credential: Some(ControlCredential::derive_for_relay(&credential)),
        ..ServiceConfig::default()
    };
    let config = PeerConfig {
        role: Role::Relay,
        token: Some(credential.into_token()),
        limits: ViewerLimits { max_upload: arguments.max_upload, ..ViewerLimits::default() },
        ..create_viewer_config(resolver.get_stream_descriptor())?
    };
    let (mut node, service) =
        arguments.node.start_node_with_service(config, DEFAULT_UDP_PORT, service)?;
    resolver.forward_changes(node.get_handle())?;
    let result = loop {
        match node.run_once() {
            Ok(true) if read_unix_time() + EXPIRY_MARGIN >= expiry => node.start_drain(),
            Ok(true) => {}
            result => break result,
        }
    };
    let is_revoked = node.is_retired();
    drop(node);
    service.wait_until_finished();
    result.context("the socket failed")?;
    ensure!(!is_revoked, revocation_message);
    check_expiry().map(|()| ExitCode::SUCCESS)
}
