//! `tollbridge origin`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use tollbridge_node::ServerNames;
use tollbridge_node::files::{EndStore, read_key_file};
use tollbridge_node::quantity::parse_rate_setting;
use tollbridge_proto::session::SecretKey;
use tollbridge_proto::{Bitrate, Mechanisms, PeerConfig, Role, ViewerLimits};

use crate::node_options::{NodeOptions, run_node, start_resolver};
#[cfg(feature = "public")]
use crate::public_options::{PublicOptions, start_public_listener};
use crate::state_directory::{format_key_prefix, get_state_directory};
use crate::stream_files::derive_session_key;

const EXAMPLES: &str = "\
Examples:
  tollbridge origin match/stream.toml --key match/origin-0.key
  tollbridge origin --config /etc/tollbridge/tollbridge.toml --log-format json";

/// Seed the stream to viewers, and serve the dashboard
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    /// This origin's secret key
    #[arg(long, env = "TOLLBRIDGE_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The highest rate to send at, such as 900Mbit [default: the measured uplink]
    #[arg(long, env = "TOLLBRIDGE_MAX_UPLOAD", value_name = "RATE")]
    #[arg(value_parser = parse_rate_setting)]
    max_upload: Option<Bitrate>,
    /// The most viewers that keep a session without needing one [default: 65536, or half of the WebRTC connections]
    #[arg(long, env = "TOLLBRIDGE_SAMPLE_SIZE", value_name = "N")]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    sample_size: Option<u32>,
    #[cfg(feature = "public")]
    #[command(flatten)]
    public: PublicOptions,
}

/// Runs the origin until it is drained.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let descriptor = arguments.node.load_descriptor()?;
    let secret = read_key_file(&arguments.key)?;
    let key = derive_session_key(secret);
    let origin = descriptor.origins.iter().find(|origin| origin.key == key).with_context(|| {
        let source = if descriptor.update_number == 0 { "" } else { " after its latest update" };
        format!(
            "{}: does not match any origin's key in the descriptor{source}",
            arguments.key.display()
        )
    })?;
    let port = origin.address.get_port();
    for other in descriptor.origins.iter().filter(|other| other.key == key) {
        if other.address.get_port() != port {
            tracing::warn!("an origin listens on one port; forward {} to that port", other.address);
        }
    }
    #[cfg(feature = "public")]
    let public_config = arguments.public.build_config()?;
    let resolver = start_resolver(&descriptor);
    let config = PeerConfig {
        role: Role::Origin,
        descriptor: resolver.get_stream_descriptor(),
        secret_key: SecretKey(secret),
        token: None,
        limits: ViewerLimits { max_upload: arguments.max_upload, ..ViewerLimits::default() },
        mechanisms: Mechanisms::default(),
    };
    let (mut node, service) =
        arguments.node.start_node(config, port, ServerNames::new(&descriptor, None))?;
    if let Some(sample_size) = arguments.sample_size {
        node.set_sample_size(sample_size);
    }
    let [stream_id, origin_id] = [descriptor.verifying_key.0, key.0].map(format_key_prefix);
    let end_path = get_state_directory().join(format!("end-{stream_id}-{origin_id}.toml"));
    node.set_end_store(EndStore::open(end_path));
    #[cfg(feature = "public")]
    if let Some(config) = public_config {
        start_public_listener(&mut node, config)?;
    }
    run_node(node, service, resolver)?;
    Ok(ExitCode::SUCCESS)
}
