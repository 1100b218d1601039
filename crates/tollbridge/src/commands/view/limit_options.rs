//! The flags that limit a viewer, and the default file of its saved limits.

use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;

use anyhow::Context;
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use tollbridge_node::files::{Descriptor, FileError};
use tollbridge_node::limits::{
    LimitSet, LimitsLocation, LimitsStore, raise_upload_limit, validate_upload_limit,
};
use tollbridge_node::quantity::{parse_rate_setting, parse_size_setting};
use tollbridge_proto::{Bitrate, LAYER_COUNT, Role};

use crate::node_options::get_http_port;
use crate::state_directory::{format_key_prefix, get_state_directory};

/// The flags of a viewer's limits.
#[derive(Debug, clap::Args)]
pub struct LimitOptions {
    #[command(flatten)]
    max_upload: UploadLimitOption,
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
        let configured = LimitSet {
            relay: self.no_relay.then_some(false),
            max_upload_kbps: self.max_upload.resolve_kbps()?,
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

/// `--max-upload` with the source of its value, which a derived parser discards.
#[derive(Debug)]
struct UploadLimitOption {
    rate: Option<Bitrate>,
    is_from_config_file: bool,
}

impl UploadLimitOption {
    const ID: &str = "max_upload";

    /// A rate below the minimum is an error in a flag or a variable. In the configuration file it is
    /// raised, because released versions accepted such files.
    fn resolve_kbps(&self) -> anyhow::Result<Option<u64>> {
        let Some(kbps) = self.rate.map(Bitrate::as_kbps) else { return Ok(None) };
        if self.is_from_config_file {
            return Ok(Some(raise_upload_limit(kbps, "view.max_upload")));
        }
        validate_upload_limit(kbps).map(Some).context("--max-upload or TOLLBRIDGE_MAX_UPLOAD")
    }
}

impl clap::Args for UploadLimitOption {
    fn augment_args(command: Command) -> Command {
        let help = "The highest rate to send at, from 50kbit up, such as 2Mbit \
                    [default: the measured uplink]";
        let argument = Arg::new(Self::ID).long("max-upload").env("TOLLBRIDGE_MAX_UPLOAD");
        command.arg(argument.value_name("RATE").value_parser(parse_rate_setting).help(help))
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for UploadLimitOption {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        // The configuration file supplies the flag's only default value.
        let is_from_config_file = matches.value_source(Self::ID) == Some(ValueSource::DefaultValue);
        Ok(Self { rate: matches.get_one(Self::ID).copied(), is_from_config_file })
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        if matches.contains_id(Self::ID) {
            *self = Self::from_arg_matches(matches)?;
        }
        Ok(())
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
    let stem = format!("limits-{}-{ip}-{port}", format_key_prefix(descriptor.verifying_key.0));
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
