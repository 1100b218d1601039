//! The H.264 encoder and the MP4 muxer, without a feed.

mod muxing;
mod overload;
#[path = "../../../../tollbridge-media/tests/media/rates.rs"]
mod rates;
#[path = "../../../../tollbridge-media/tests/media/sound.rs"]
mod sound;
mod support;
