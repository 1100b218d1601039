//! Encodes a publisher's chunks as five H.264 layers with AAC sound.
//!
//! [`tollbridge_media::encoder::encode_protocol`] defines the input and the output.

mod audio;
mod chunk;
mod ladder;
mod layer;
mod rate_control;
mod scene;
mod size_model;
mod slices;
mod structure;
mod x264;

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsFd;

use tollbridge_media::encoder::encode_protocol::{EncodeResponse, read_request};
use tollbridge_media::ingest_protocol::{encode_message, read_message};

use chunk::ChunkEncoder;

/// Answers the requests on standard input, until the publisher is gone or an encoder fails.
pub(crate) fn serve_requests() -> io::Result<()> {
    // The buffers of the standard streams would only add a copy.
    let mut input = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let mut output = File::from(io::stdout().as_fd().try_clone_to_owned()?);
    let mut encoder = ChunkEncoder::new(read_message(&mut input)?).map_err(io::Error::other)?;
    loop {
        let (raw, plan) = read_request(&mut input)?;
        let response: EncodeResponse = encoder.encode_chunk(&raw, &plan);
        output.write_all(&encode_message(&response))?;
        response.map_err(io::Error::other)?;
    }
}
