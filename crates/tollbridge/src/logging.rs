//! Structured logs on standard error.

use tracing::level_filters::LevelFilter;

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

#[derive(Debug, Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    Text,
    Json,
}

/// Sends this process's log events to standard error.
pub fn install_subscriber(arguments: &Arguments) {
    let builder = tracing_subscriber::fmt()
        .with_writer(std::io::stderr)
        // The report of a failed write would go to standard error too, and panic.
        .log_internal_errors(false)
        // A workspace build enables the `ansi` feature, and with it escape codes even in files.
        .with_ansi(false)
        .with_target(false)
        .with_max_level(arguments.log_level);
    match arguments.log_format {
        LogFormat::Text => builder.init(),
        LogFormat::Json => builder.json().flatten_event(true).init(),
    }
}
