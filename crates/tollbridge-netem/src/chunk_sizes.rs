//! Chunk sizes that were recorded from the video encoder, for a scenario to replay.

use std::array;
use std::fmt::{self, Display, Formatter};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tollbridge_proto::stream::{Layout, SizeFactors};
use tollbridge_proto::{CHUNK_DURATION, LAYER_COUNT};

use crate::scenario::{deserialize_rates, read_bounded_text};

const BUILTIN_SOURCE: &str = "builtin";
/// The recordings of `builtin`, by their number of chunks from one keyframe to the next.
const BUILTIN_RECORDINGS: [(u32, &str); 2] = [
    (5, include_str!("../recordings/pitch-1s.toml")),
    (10, include_str!("../recordings/pitch-2s.toml")),
];
/// The largest payload over its nominal size. The encoder's limit is 6.25.
const MAX_SIZE_FACTOR: f64 = 25.0;

/// The payload sizes of consecutive chunks, of which the first is a keyframe chunk.
#[derive(Debug, Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SizeRecording {
    /// The cumulative nominal rates that the encoder was given.
    #[serde(deserialize_with = "deserialize_rates")]
    pub layer_kbps: [u32; LAYER_COUNT],
    /// Number of chunks from one keyframe to the next.
    pub keyframe_interval_chunks: u32,
    /// For each chunk, the bytes of each layer.
    pub payload_bytes: Vec<Vec<u32>>,
}

impl SizeRecording {
    /// Returns the size of each payload over its nominal size. The error names the invalid key.
    pub fn compute_factors(&self) -> Result<SizeFactors, String> {
        let layout =
            Layout::new(self.layer_kbps).map_err(|error| format!("layer_kbps: {error}"))?;
        let (chunk_count, interval) = (self.payload_bytes.len(), self.keyframe_interval_chunks);
        if chunk_count == 0 || !chunk_count.is_multiple_of(interval as usize) {
            return Err(format!(
                "payload_bytes has {chunk_count} chunks, expected a positive multiple of \
                 keyframe_interval_chunks, which is {interval}"
            ));
        }
        let convert_chunk = |(index, sizes): (usize, &Vec<u32>)| {
            let sizes = <[u32; LAYER_COUNT]>::try_from(sizes.as_slice()).map_err(|_| {
                format!("payload_bytes[{index}] has {} sizes, expected {LAYER_COUNT}", sizes.len())
            })?;
            let factors: [f64; LAYER_COUNT] = array::from_fn(|layer| {
                let nominal_bytes = layout.get_layer_rate(layer).get_transfer_bytes(CHUNK_DURATION);
                f64::from(sizes[layer]) / nominal_bytes as f64
            });
            match factors.iter().position(|&factor| factor > MAX_SIZE_FACTOR) {
                Some(layer) => Err(format!(
                    "payload_bytes[{index}][{layer}] is {}, over {MAX_SIZE_FACTOR} times the \
                     nominal size",
                    sizes[layer]
                )),
                None => Ok(factors),
            }
        };
        self.payload_bytes.iter().enumerate().map(convert_chunk).collect()
    }
}

/// Writes the content of a recording's file, with one line per chunk.
impl Display for SizeRecording {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        writeln!(output, "layer_kbps = {:?}", self.layer_kbps)?;
        writeln!(output, "keyframe_interval_chunks = {}", self.keyframe_interval_chunks)?;
        writeln!(output, "payload_bytes = [")?;
        self.payload_bytes.iter().try_for_each(|sizes| writeln!(output, "  {sizes:?},"))?;
        writeln!(output, "]")
    }
}

/// The value of a scenario's `chunk_sizes`. A scenario file holds only the source.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ChunkSizes {
    /// `builtin`, or the path of a recording. It is absolute once the recording is loaded.
    source: PathBuf,
    /// Zero and empty between deserialization and [`load_recording`](Self::load_recording).
    #[serde(skip)]
    keyframe_interval_chunks: u32,
    #[serde(skip)]
    factors: SizeFactors,
}

impl ChunkSizes {
    /// Creates the value for `source`, without loading it.
    pub fn new(source: PathBuf) -> Self {
        Self { source, keyframe_interval_chunks: 0, factors: Arc::default() }
    }

    /// Reads the file, relative to `directory`, or the built-in recording that has
    /// `keyframe_interval_chunks`. The error names the file.
    pub fn load_recording(
        &mut self,
        directory: &Path,
        keyframe_interval_chunks: u32,
    ) -> Result<(), String> {
        let text = if self.source.as_os_str() == BUILTIN_SOURCE {
            (BUILTIN_RECORDINGS.iter().find(|entry| entry.0 == keyframe_interval_chunks))
                .map(|entry| entry.1.to_owned())
                .ok_or("it needs a keyframe_interval_s of 1 or 2".to_owned())
        } else {
            let path = directory.join(&self.source);
            self.source =
                std::path::absolute(&path).map_err(|error| format!("{path:?}: {error}"))?;
            read_bounded_text(&self.source).map_err(|error| error.to_string())
        };
        let parse_text = |text: String| -> Result<_, String> {
            let recording: SizeRecording =
                toml::from_str(&text).map_err(|error| error.message().to_owned())?;
            Ok((recording.keyframe_interval_chunks, recording.compute_factors()?))
        };
        (self.keyframe_interval_chunks, self.factors) = (text.and_then(parse_text))
            .map_err(|cause| format!("{}: {cause}", self.source.display()))?;
        Ok(())
    }

    /// Returns the recording's number of chunks from one keyframe to the next.
    pub fn get_keyframe_interval_chunks(&self) -> u32 {
        self.keyframe_interval_chunks
    }

    /// Returns the size of each recorded payload over its nominal size.
    pub fn get_factors(&self) -> SizeFactors {
        Arc::clone(&self.factors)
    }

    /// Returns each layer's mean factor over `chunk_count` chunks of the repeating recording.
    pub(crate) fn compute_mean_factors(&self, chunk_count: usize) -> [f64; LAYER_COUNT] {
        let iterate_chunks = || self.factors.iter().cycle().take(chunk_count);
        array::from_fn(|layer| {
            iterate_chunks().map(|factors| factors[layer]).sum::<f64>() / chunk_count as f64
        })
    }
}
