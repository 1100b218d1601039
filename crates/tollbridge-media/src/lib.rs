//! Ingest, layered encoding and WebM muxing for Tollbridge.
//!
//! A viewer needs only [`WebmMuxer`], which turns played chunks into a live WebM stream and uses no
//! native library. The `encoder` feature adds the `encoder` module, which turns a feed into chunks.
//! [`payload`] defines the bytes that pass between the two; the overlay does not read them.

pub mod chunk_line;
#[cfg(feature = "encoder")]
pub mod encoder;
#[cfg(not(target_arch = "wasm32"))]
pub mod ingest_program;
// It names files, which a browser does not have.
#[cfg(not(target_arch = "wasm32"))]
pub mod ingest_protocol;
mod ingest_status;
mod layer_switch;
mod muxer;
pub mod payload;
pub mod transcode_protocol;
mod vp9;
mod webm;

pub use ingest_status::{FeedFault, IngestStatus};
pub use muxer::{CONTENT_TYPE, MuxError, WebmMuxer, check_payload_version};
pub use payload::{is_video_payload, read_ingest_delay_ms};
