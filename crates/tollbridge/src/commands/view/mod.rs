//! `tollbridge view`.

mod limit_options;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::builder::ArgPredicate;
use tollbridge_node::files::{normalize_pasted_text, read_text_file};
use tollbridge_node::{ListenerUrl, ServiceConfig};
use tollbridge_proto::session::ViewerToken;
use tollbridge_proto::{PeerConfig, Role};

use crate::node_options::{NodeOptions, run_node, start_resolver};
use limit_options::LimitOptions;

const EXAMPLES: &str = "\
Examples:
  tollbridge view tollbridge://AQx3...        then open http://127.0.0.1:7480/
  tollbridge view stream.toml --max-upload 2Mbit --upload-quota 5GB
  tollbridge view stream.toml --no-relay --max-layer 1 --token-file viewer.token";

/// Watch a stream, and relay it to other viewers
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    #[command(flatten)]
    limits: LimitOptions,
    /// The viewer token itself; it overrides --token-file. Other users can see a flag's value
    // The configuration file sets defaults, which clap applies in the order of the fields. So only
    // a `token_file` from a flag or a variable is present here, and cancels the file's `token`.
    #[arg(long, env = "TOLLBRIDGE_TOKEN", hide_env_values = true)]
    #[arg(
        default_value_if("token_file", ArgPredicate::IsPresent, None),
        hide_default_value = true
    )]
    token: Option<String>,
    /// A file that holds the viewer token
    #[arg(long, env = "TOLLBRIDGE_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The stream's CDN or an origin's public listener, to play where UDP is blocked [default: the CDN that an origin names]
    #[arg(long, env = "TOLLBRIDGE_CDN_URL", value_name = "URL", value_delimiter = ',')]
    cdn_url: Vec<ListenerUrl>,
}

/// Runs the viewer until the broadcast ends or the viewer is drained.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let descriptor = arguments.node.load_descriptor()?;
    let token = load_token(&arguments)?;
    ensure!(
        token.is_some() || descriptor.token_key.is_none(),
        "this stream requires a viewer token; set --token-file or TOLLBRIDGE_TOKEN"
    );
    let http_address = arguments.node.find_http_address(Role::Viewer)?;
    let store = arguments.limits.open_store(&descriptor, http_address)?;
    let limits = store.get_initial_limits();
    let resolver = start_resolver(&descriptor);
    let defaults = tollbridge_node::create_viewer_config(resolver.get_stream_descriptor())?;
    let config = PeerConfig { token, limits, ..defaults };
    let (mut node, service) = arguments.node.start_node_with_service(
        config,
        0,
        ServiceConfig { limits_store: Some(store), ..Default::default() },
    )?;
    node.set_cdn_urls(arguments.cdn_url);
    run_node(node, service, resolver)?;
    Ok(ExitCode::SUCCESS)
}

/// The token is parsed here because the argument parser would print a mistyped secret.
fn load_token(arguments: &Arguments) -> anyhow::Result<Option<ViewerToken>> {
    // Shells and container files express an unset variable as an empty one.
    let inline_token = arguments.token.as_ref().filter(|text| !text.is_empty());
    let token = match (inline_token, &arguments.token_file) {
        (Some(text), _) => parse_token(text).context("--token or TOLLBRIDGE_TOKEN")?,
        (_, Some(path)) => {
            parse_token(&read_text_file(path)?).context(path.display().to_string())?
        }
        (None, None) => return Ok(None),
    };
    Ok(Some(token))
}

fn parse_token(text: &str) -> anyhow::Result<ViewerToken> {
    let token_count = text.lines().filter(|line| line.parse::<ViewerToken>().is_ok()).count();
    ensure!(token_count <= 1, "expected one viewer token, found {token_count}");
    Ok(normalize_pasted_text(text).parse()?)
}
