//! The flags that limit a viewer, and the default file of its saved limits.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use tollbridge_node::files::{Descriptor, FileError};
use tollbridge_node::limits::{LimitSet, LimitsLocation, LimitsStore, validate_upload_limit};
use tollbridge_node::quantity::{parse_rate_setting, parse_size_setting};
use tollbridge_proto::{Bitrate, LAYER_COUNT, Role};

use crate::node_options::get_http_port;

/// The flags of a viewer's limits.
#[derive(Debug, clap::Args)]
pub struct LimitOptions {
    /// The highest rate to send at, from 50kbit up, such as 2Mbit [default: the measured uplink]
    #[arg(long, env = "TOLLBRIDGE_MAX_UPLOAD", value_name = "RATE")]
    #[arg(value_parser = parse_rate_setting)]
    max_upload: Option<Bitrate>,
    /// The highest layer to receive; 0 is the base layer [default: 4]
    #[arg(long, env = "TOLLBRIDGE_MAX_LAYER", value_name = "LAYER")]
    #[arg(value_parser = clap::value_parser!(u8).range(0..=LAYER_COUNT as i64 - 1))]
    max_layer: Option<u8>,
    /// Send no media to other viewers
    #[arg(long, env = "TOLLBRIDGE_NO_RELAY", value_parser = clap::builder::BoolishValueParser::new())]
    no_relay: bool,
    /// Stop relaying after this much has been sent over all runs, such as 500MB or 5GB
    #[arg(long, env = "TOLLBRIDGE_UPLOAD_QUOTA", value_name = "SIZE")]
    #[arg(value_parser = parse_size_setting)]
    upload_quota: Option<u64>,
    /// The file that keeps the limits set on the page [default: in ~/.local/state/tollbridge]
    #[arg(long, env = "TOLLBRIDGE_LIMITS_FILE", value_name = "FILE")]
    limits_file: Option<PathBuf>,
}

impl LimitOptions {
    /// Opens the saved limits of the viewer of `descriptor` that serves `http_address`.
    pub fn open_store(
        &self,
        descriptor: &Descriptor,
        http_address: SocketAddr,
    ) -> anyhow::Result<LimitsStore> {
        // The value parser would also check the `[view]` section for an origin that shares the file.
        let max_upload_kbps = (self.max_upload.map(Bitrate::as_kbps).map(validate_upload_limit))
            .transpose()
            .context("--max-upload, TOLLBRIDGE_MAX_UPLOAD or view.max_upload")?;
        let configured = LimitSet {
            relay: self.no_relay.then_some(false),
            max_upload_kbps,
            max_layer: self.max_layer.map(usize::from),
            upload_quota_bytes: self.upload_quota,
        };
        let location = match &self.limits_file {
            Some(path) => Ok(LimitsLocation::select_file(path.clone())),
            None => select_default_location(descriptor, http_address),
        };
        location.and_then(|location| LimitsStore::open(location, configured)).context(
            "cannot read the saved limits; correct or delete the file, or set --limits-file",
        )
    }
}

/// The viewer on the default address keeps its limits for every stream. Any further viewer is
/// identified by its stream and its HTTP address, which no two running viewers share.
fn select_default_location(
    descriptor: &Descriptor,
    http_address: SocketAddr,
) -> Result<LimitsLocation, FileError> {
    let directory = get_state_directory();
    let (ip, port) = (http_address.ip(), http_address.port());
    let stream_id = u64::from_be_bytes(std::array::from_fn(|i| descriptor.verifying_key.0[i]));
    let stem = format!("limits-{stream_id:016x}-{ip}-{port}");
    match port {
        0 => LimitsLocation::select_unused_file(directory.join(stem)),
        _ if port == get_http_port(Role::Viewer)
            && (ip == Ipv4Addr::LOCALHOST || ip.is_unspecified()) =>
        {
            Ok(LimitsLocation::select_file(directory.join("limits.toml")))
        }
        _ => Ok(LimitsLocation::select_file(directory.join(stem + ".toml"))),
    }
}

/// The XDG Base Directory Specification says to ignore a relative `XDG_STATE_HOME`.
fn get_state_directory() -> PathBuf {
    (std::env::var_os("XDG_STATE_HOME").map(PathBuf::from).filter(|path| path.is_absolute()))
        .unwrap_or_else(|| std::env::home_dir().unwrap_or_default().join(".local/state"))
        .join("tollbridge")
}
