//! Ingest, layered encoding and muxing for Tollbridge.
//!
//! A viewer needs only [`StreamMuxer`], which turns played chunks into live WebM or MP4 and uses no
//! native library. The `encoder` feature adds the `encoder` module, which turns a feed into chunks.
//! [`payload`] and [`h264`] define the bytes that pass between the two; the overlay does not read them.

pub mod chunk_line;
mod codec;
#[cfg(feature = "encoder")]
pub mod encoder;
pub mod h264;
#[cfg(not(target_arch = "wasm32"))]
pub mod ingest_program;
// It names files, which a browser does not have.
#[cfg(not(target_arch = "wasm32"))]
pub mod ingest_protocol;
mod ingest_status;
mod layer_switch;
mod mp4;
mod muxer;
pub mod payload;
pub mod transcode_protocol;
mod vp9;
mod webm;

pub use codec::{MuxError, StreamMuxer, VideoCodec};
pub use ingest_status::{FeedFault, IngestStatus};
pub use mp4::{Fragment, Mp4Muxer, build_initialization_segment};
pub use muxer::WebmMuxer;
pub use payload::{is_video_payload, read_ingest_delay_ms};
