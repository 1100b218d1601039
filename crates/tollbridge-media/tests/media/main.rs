//! Tests of the encoder and muxer against ffmpeg as the sender and as the reference decoder.
#![cfg(feature = "encoder")]
#![allow(clippy::unwrap_used)]

mod muxing;
mod rates;
mod real_time;
mod support;
