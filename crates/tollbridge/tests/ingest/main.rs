//! Tests of the publisher's ingest, with ffmpeg as the sender and as the reference decoder. They are
//! in this package because it builds the ingest executable.
#![cfg(feature = "encoder")]
#![allow(clippy::unwrap_used)]

mod decoding;
mod h264;
mod real_time;
#[expect(dead_code, reason = "the tests of the encoder use the rest")]
#[path = "../../../tollbridge-media/tests/media/support.rs"]
mod support;

const INGEST_PROGRAM: &str = env!("CARGO_BIN_EXE_tollbridge-ingest");
