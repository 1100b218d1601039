//! H.264 layers: their payload, and the single H.264 stream that a viewer builds from them.
//!
//! A payload carries slice data without headers. The viewer writes the parameter sets and the slice
//! headers, so it can leave out frames, repeat a picture and change layers between keyframes, and
//! still give its decoder a conforming High-profile stream. See journal/h264-layers.md.

mod blank;
mod layer_switch;
mod payload;
mod samples;
mod syntax;

pub use blank::{BLANK_HEIGHT, build_blank_payload};
pub use payload::{
    AUDIO_FRAME_SAMPLE_COUNT, Frame, FrameKind, LayerPayload, MAX_QP, VERSION, is_valid_height,
};
pub(crate) use samples::{CHUNK_TICKS, SampleWriter, TIMESCALE, VideoSample};
pub(crate) use syntax::ParameterSets;
pub use syntax::{get_level, get_width, is_repeat_slice};
