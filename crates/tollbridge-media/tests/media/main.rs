//! Tests of the encoder and muxer against ffmpeg as the reference decoder.
#![cfg(feature = "encoder")]
#![allow(clippy::unwrap_used)]

mod cores;
mod muxing;
mod rates;
mod sound;
mod support;
