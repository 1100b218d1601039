//! H.264 layers: their payload, and the single H.264 stream that a viewer builds from them.
//!
//! A payload carries slice data without headers. The viewer writes the parameter sets and the slice
//! headers, so it can leave out frames, repeat a picture and change layers between keyframes, and
//! still give its decoder a conforming High-profile stream. See journal/h264-layers.md.

mod layer_switch;
mod payload;
mod samples;
mod syntax;

pub use payload::{AUDIO_FRAME_SAMPLE_COUNT, Frame, FrameKind, LayerPayload, MAX_QP, VERSION};
pub(crate) use samples::{CHUNK_TICKS, SampleWriter, TIMESCALE, VideoSample};
pub(crate) use syntax::{ParameterSets, get_width};
pub use syntax::{get_level, is_repeat_slice};
