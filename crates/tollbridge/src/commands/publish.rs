//! `tollbridge publish`.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::bail;
use clap::builder::BoolishValueParser;
use tollbridge_node::files::{PublisherState, is_absent};
use tollbridge_node::publisher::{ChunkSource, PacedSyntheticSource, Publisher, Schedule};
use tollbridge_node::{ServerNames, read_clock, read_unix_time};
use tollbridge_proto::session::SecretKey;
use tollbridge_proto::stream::{SigningKey, SyntheticSource, get_chunk_time};
use tollbridge_proto::{DEFAULT_PRIORITY, Mechanisms, PeerConfig, Role, ViewerLimits};

use crate::node_options::{NodeOptions, start_resolver};
use crate::stream_files::{
    FEED_KEY_FILE, SIGNING_KEY_FILE, STATE_FILE, derive_session_key, derive_verifying_key,
    locate_file, read_matching_key,
};
use crate::video_options::{StreamOptions, VideoOptions};

const MAX_NAME_BYTES: usize = 64;
const SYNTHETIC_SOURCE: &str = "synthetic";
/// The values of `--source` that are not paths or URLs.
pub const SOURCE_KEYWORDS: [&str; 2] = ["test", SYNTHETIC_SOURCE];

const EXAMPLES: &str = "\
Examples:
  tollbridge publish match/stream.toml --source test
  tollbridge publish match/stream.toml --source final.mp4
  tollbridge publish match/stream.toml --source rtmp://127.0.0.1:1935
  tollbridge publish match/stream.toml --source srt://0.0.0.0:9000 --ingest-secret-file srt.txt
  tollbridge publish match/stream.toml --source 'rtp://232.1.1.1:5000?sender=10.0.0.2' --program 2

Make this standby the live publisher:
  tollbridge credential match/feed.key | curl -H @- -X POST http://127.0.0.1:7482/takeover
End the broadcast, which SIGTERM only interrupts:
  tollbridge credential match/feed.key | curl -H @- -X POST http://127.0.0.1:7482/end";

/// Encode and sign a feed and send it to the origins, or stand by while another publisher does
#[derive(Debug, clap::Args)]
#[command(after_help = EXAMPLES)]
pub struct Arguments {
    #[command(flatten)]
    node: NodeOptions,
    /// A video file; srt://, rtmp://, udp:// or rtp://IP:PORT to listen on; srt-caller://HOST:PORT
    /// to call; `test` for a test picture; or `synthetic` for pseudo-random bytes
    #[arg(long, env = "TOLLBRIDGE_SOURCE", value_hint = clap::ValueHint::FilePath)]
    #[arg(hide_env_values = true)]
    source: String,
    /// The secret signing key [default: signing.key beside the descriptor]
    #[arg(long, env = "TOLLBRIDGE_SIGNING_KEY", value_name = "FILE")]
    signing_key: Option<PathBuf>,
    /// The secret feed key [default: feed.key beside the descriptor]
    #[arg(long, env = "TOLLBRIDGE_FEED_KEY", value_name = "FILE")]
    feed_key: Option<PathBuf>,
    /// The stream clock to use if no origin has one [default: publisher.state beside the
    /// descriptor, if it exists]
    #[arg(long, env = "TOLLBRIDGE_STATE", value_name = "FILE")]
    state: Option<PathBuf>,
    #[command(flatten)]
    format: StreamOptions,
    /// Whether the three middle rates follow the audience [default: true, but false for
    /// `synthetic`]
    #[arg(long, env = "TOLLBRIDGE_ADAPT_RATES", value_name = "BOOL")]
    #[arg(value_parser = BoolishValueParser::new(), hide_possible_values = true)]
    adapt_rates: Option<bool>,
    /// End the broadcast after this time, such as 2h
    #[arg(long, env = "TOLLBRIDGE_DURATION")]
    duration: Option<humantime::Duration>,
    /// Of equally healthy publishers, the one with the highest priority signs. 0 marks a slate,
    /// which replaces no moving picture
    #[arg(long, env = "TOLLBRIDGE_PRIORITY", value_name = "0-255", default_value_t = DEFAULT_PRIORITY)]
    priority: u8,
    /// This publisher's name on the dashboards and in alerts [default: host name and HTTP port]
    #[arg(long, env = "TOLLBRIDGE_NAME", value_parser = parse_name)]
    name: Option<String>,
    /// The seed of the synthetic source
    #[arg(long, env = "TOLLBRIDGE_SEED", default_value_t = 1)]
    seed: u64,
    #[command(flatten)]
    video: VideoOptions,
}

/// Publishes until the broadcast ends or the publisher is drained.
pub fn run_command(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let files = arguments.node.load_descriptor()?;
    let locate =
        |path: &Option<PathBuf>, name| locate_file(path.as_deref(), &arguments.node.stream, name);
    let path = locate(&arguments.signing_key, SIGNING_KEY_FILE)?;
    let signing_key =
        read_matching_key(&path, derive_verifying_key, files.verifying_key, "verifying_key")?;
    let path = locate(&arguments.feed_key, FEED_KEY_FILE)?;
    let feed_key = read_matching_key(&path, derive_session_key, files.feed_key, "feed_key")?;
    let resolver = start_resolver(&files);
    let descriptor = resolver.get_stream_descriptor();
    let state = match locate(&arguments.state, STATE_FILE) {
        Ok(path) if !is_absent(&path) => PublisherState::load(&path, descriptor.verifying_key)?,
        Ok(path) if arguments.state.is_some() => bail!("--state: {} is missing", path.display()),
        _ => PublisherState::new(descriptor.verifying_key),
    };

    let (started_at, stream_time) = (read_clock(), state.get_stream_time(read_unix_time()));
    let schedule = Schedule::from_stream_time(started_at, stream_time);
    let mut source = start_source(&arguments, schedule)?;

    let config = PeerConfig {
        role: Role::Publisher { stream_time: stream_time + (read_clock() - started_at) },
        descriptor,
        secret_key: SecretKey(feed_key),
        token: None,
        limits: ViewerLimits::default(),
        mechanisms: Mechanisms::default(),
    };
    let (node, service) =
        arguments.node.start_node(config, 0, ServerNames::new(&files, arguments.name))?;
    node.get_handle().set_priority(arguments.priority);
    resolver.forward_changes(node.get_handle())?;
    let publisher = Publisher {
        signing_key: SigningKey(signing_key),
        schedule,
        layout: arguments.format.layer_kbps,
        adapts_layer_rates: arguments.adapt_rates.unwrap_or(arguments.source != SYNTHETIC_SOURCE),
        duration: arguments.duration.map(|duration| (*duration).into()),
    };
    let result = publisher.run(node, source.as_mut());
    drop(source);
    service.wait_until_finished();
    result?;
    Ok(ExitCode::SUCCESS)
}

fn parse_name(text: &str) -> anyhow::Result<String> {
    if text.trim().is_empty() || text.len() > MAX_NAME_BYTES || text.contains(char::is_control) {
        bail!("expected 1 to {MAX_NAME_BYTES} bytes of text without control characters");
    }
    Ok(text.into())
}

fn start_source(arguments: &Arguments, schedule: Schedule) -> anyhow::Result<Box<dyn ChunkSource>> {
    if arguments.source != SYNTHETIC_SOURCE {
        return start_video_source(arguments, schedule);
    }
    let keyframe_interval = get_chunk_time(arguments.format.keyframe_interval_chunks);
    let source = SyntheticSource::new(arguments.seed, keyframe_interval, 1.0);
    Ok(Box::new(PacedSyntheticSource::new(source, arguments.format.layer_kbps, schedule)))
}

#[cfg(feature = "encoder")]
fn start_video_source(
    arguments: &Arguments,
    schedule: Schedule,
) -> anyhow::Result<Box<dyn ChunkSource>> {
    let config = arguments.video.build_config(&arguments.source, &arguments.format)?;
    Ok(Box::new(tollbridge_node::publisher::start_encoder(config, schedule)?))
}

#[cfg(not(feature = "encoder"))]
fn start_video_source(_: &Arguments, _: Schedule) -> anyhow::Result<Box<dyn ChunkSource>> {
    bail!("--source: this build lacks the `encoder` feature, so it has only `synthetic`")
}
