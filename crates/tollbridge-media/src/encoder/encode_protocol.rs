//! The messages between the publisher and the ingest executable that encodes its H.264 layers.
//!
//! The process reads [`EncodeSettings`], and then answers each chunk with an [`EncodeResponse`].
//! Messages are framed as in [`ingest_protocol`](crate::ingest_protocol). The planes of a chunk's
//! pictures follow its request without framing, which saves two copies of them.

use std::io::{self, Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use super::{ChunkPlan, ChunkReport, EncodedChunk, Picture, RawChunk};
use crate::ingest_protocol::{StereoSample, encode_message, read_message};

/// The only argument of the executable, which refuses a publisher of another version.
pub const ENCODE_ARGUMENT: &str = concat!("--encoder-version=", env!("CARGO_PKG_VERSION"));

/// The settings that last for the life of the process.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct EncodeSettings {
    /// The threads that may encode at the same time.
    pub core_count: usize,
    /// Chunks whose number is a multiple of this value start with a keyframe.
    pub keyframe_interval_chunks: u32,
}

/// An encoded chunk, or the cause for which the process exits.
pub type EncodeResponse = Result<(EncodedChunk, ChunkReport), String>;

#[derive(Serialize, Deserialize)]
struct EncodeRequest {
    plan: ChunkPlan,
    /// The time until the plan's deadline.
    timeout: Option<Duration>,
    samples: Vec<StereoSample>,
    picture_heights: Vec<u32>,
}

/// Writes the request for one chunk.
pub fn write_request(output: &mut impl Write, raw: &RawChunk, plan: &ChunkPlan) -> io::Result<()> {
    output.write_all(&encode_message(&EncodeRequest {
        plan: plan.clone(),
        timeout: plan.deadline.map(|deadline| deadline.saturating_duration_since(Instant::now())),
        samples: raw.samples.to_vec(),
        picture_heights: raw.pictures.iter().map(|picture| picture.get_height()).collect(),
    }))?;
    raw.pictures.iter().try_for_each(|picture| output.write_all(picture.get_data()))
}

/// Reads the request for one chunk. The end of `input` is the error `UnexpectedEof`.
pub fn read_request(input: &mut impl Read) -> io::Result<(RawChunk, ChunkPlan)> {
    let request: EncodeRequest = read_message(input)?;
    let deadline = request.timeout.map(|timeout| Instant::now() + timeout);
    let read_picture = |height| {
        let mut data = vec![0; Picture::get_byte_count(height)];
        input.read_exact(&mut data)?;
        let picture = Picture::new(height, data).map(Arc::new);
        picture.ok_or_else(|| io::Error::other(format!("a picture has {height} rows")))
    };
    let pictures =
        request.picture_heights.into_iter().map(read_picture).collect::<Result<_, _>>()?;
    let samples = (request.samples.try_into())
        .map_err(|samples: Vec<_>| io::Error::other(format!("{} audio samples", samples.len())))?;
    Ok((RawChunk { pictures, samples }, ChunkPlan { deadline, ..request.plan }))
}
