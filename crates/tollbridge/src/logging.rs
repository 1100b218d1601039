//! Structured logs on standard error.

use std::io::{self, Write};
use std::num::NonZeroU32;

use governor::{DefaultKeyedRateLimiter, Quota};
use serde_json::json;
use tracing::callsite::Identifier;
use tracing::level_filters::LevelFilter;
use tracing::{Event, Subscriber};
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::{FormatTime, SystemTime};
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::layer::{Context, Layer, SubscriberExt};
use tracing_subscriber::util::SubscriberInitExt;

use crate::output::run_with_timeout;

/// The lines of a node that wait for a stalled reader. Further ones are dropped.
const MAX_QUEUED_LINE_COUNT: usize = 4_096;
/// What one log statement of a node may write, so that no remote input causes unbounded output.
/// The burst has room for a line about each of the 128 readers.
const STATEMENT_QUOTA: Quota =
    Quota::per_second(NonZeroU32::MIN).allow_burst(NonZeroU32::new(200).unwrap());

/// The logging flags, which every subcommand accepts.
#[derive(Debug, clap::Args)]
#[group(id = "logging")]
#[command(next_help_heading = "Logging")]
pub struct Arguments {
    /// The least severe level to log: off, error, warn, info, debug or trace
    #[arg(long, global = true, env = "TOLLBRIDGE_LOG_LEVEL", default_value = "info")]
    #[arg(value_name = "LEVEL", display_order = 900)]
    log_level: LevelFilter,
    /// The format of each log line
    #[arg(long, global = true, env = "TOLLBRIDGE_LOG_FORMAT", default_value = "text")]
    #[arg(value_name = "FORMAT", display_order = 901)]
    log_format: LogFormat,
}

#[derive(Debug, Clone, Copy, Default, clap::ValueEnum)]
enum LogFormat {
    #[default]
    Text,
    Json,
}

impl LogFormat {
    fn format_error(self, message: &str) -> String {
        match self {
            Self::Text => format!("error: {message}\n"),
            Self::Json => {
                let mut timestamp = String::new();
                // Writing to a string cannot fail.
                let _ = SystemTime.format_time(&mut Writer::new(&mut timestamp));
                let line = json!({"timestamp": timestamp, "level": "ERROR", "message": message});
                format!("{line}\n")
            }
        }
    }
}

/// Standard error. A node writes it on a thread of its own, so that a stalled reader blocks no other.
#[derive(Default)]
pub struct ErrorOutput {
    queue: Option<(NonBlocking, WorkerGuard)>,
    format: LogFormat,
}

impl ErrorOutput {
    /// Writes the queued lines and then the fatal `error`, at any log level. A node does not wait for
    /// a stalled reader.
    pub fn finish_output(self, error: Option<&str>) {
        let line = error.map_or_else(String::new, |error| self.format.format_error(error));
        let Some((mut writer, guard)) = self.queue else { return anstream::eprint!("{line}") };
        // Dropping the guard flushes the queue, and reports a full one on standard output.
        run_with_timeout(move || writer.write_all(line.as_bytes()).map(|()| drop(guard)));
    }
}

/// Drops the events of a statement that exceeds [`STATEMENT_QUOTA`].
struct RateLimit(DefaultKeyedRateLimiter<Identifier>);

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        self.0.check_key(&event.metadata().callsite()).is_ok()
    }
}

/// Sends this process's log events to standard error. With `is_node`, logging never blocks.
pub fn install_subscriber(arguments: &Arguments, is_node: bool) -> ErrorOutput {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT);
    let queue = is_node.then(|| builder.finish(io::stderr()));
    let writer = match &queue {
        Some((writer, _)) => BoxMakeWriter::new(writer.clone()),
        None => BoxMakeWriter::new(io::stderr),
    };
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(writer)
        // The report of a failed write would go to standard error too, and panic.
        .log_internal_errors(false)
        // A workspace build enables the `ansi` feature, and with it escape codes even in files.
        .with_ansi(false)
        .with_target(false);
    let layer = match arguments.log_format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    // Libraries warn about each malformed part of a stranger's packet.
    let is_debugging = arguments.log_level >= LevelFilter::DEBUG;
    let library_level = if is_debugging { arguments.log_level } else { LevelFilter::OFF };
    let targets = Targets::new().with_target("tollbridge", arguments.log_level);
    let rate_limit = RateLimit(DefaultKeyedRateLimiter::keyed(STATEMENT_QUOTA));
    tracing_subscriber::registry()
        .with(layer)
        .with((is_node && !is_debugging).then_some(rate_limit))
        .with(targets.with_default(library_level))
        .init();
    ErrorOutput { queue, format: arguments.log_format }
}
