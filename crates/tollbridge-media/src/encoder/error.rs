//! The errors of ingest and encoding.

use std::io;
use std::path::PathBuf;

use tollbridge_proto::LAYER_COUNT;

/// Why the encoder cannot start or continue. No message holds the passphrase or stream key.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum EncoderError {
    /// The source URL is malformed, or unsafe as configured.
    #[error("invalid source: {0}")]
    InvalidSource(String),
    /// The layer rates cannot be encoded.
    #[error(
        "invalid layer_kbps {layer_kbps:?}: the base rate must be at least {minimum_base} and each \
         further rate at least {minimum_step} above the previous one, up to {maximum} kbit/s"
    )]
    InvalidLayerRates {
        /// The rejected cumulative rates.
        layer_kbps: [u32; LAYER_COUNT],
        /// The lowest base rate.
        minimum_base: u32,
        /// The lowest rate of one enhancement layer.
        minimum_step: u32,
        /// The highest total rate.
        maximum: u32,
    },
    /// A numeric setting is too low.
    #[error("invalid {name} {value}: it must be at least {minimum}")]
    InvalidSetting {
        /// The field of the configuration.
        name: &'static str,
        /// The rejected value.
        value: u64,
        /// The lowest valid value.
        minimum: u64,
    },
    /// The source file cannot be opened.
    #[error("cannot open the source file {}", path.display())]
    OpenFile {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The listener cannot be bound.
    #[error("cannot listen on {url}")]
    Listen {
        /// The source URL.
        url: String,
        /// The cause.
        source: io::Error,
    },
    /// The ingest executable cannot be started.
    #[error("cannot run {}, which is built and installed with tollbridge", path.display())]
    StartIngest {
        /// The executable.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The source cannot be decoded.
    #[error("cannot decode {name}: {cause}")]
    UnreadableFeed {
        /// The source.
        name: String,
        /// The diagnosis.
        cause: String,
    },
    /// libvpx returned an error.
    #[error("the VP9 encoder failed: {0}")]
    Video(String),
    /// The process that encodes H.264 has failed on one chunk. The next chunk starts another.
    #[error("the encoding process {0}")]
    Process(String),
    /// libopus returned an error.
    #[error("the Opus encoder failed: {0}")]
    Audio(&'static str),
    /// The encoder has already returned its end or an error.
    #[error("the encoder has stopped")]
    Stopped,
}
