//! The evidence for promises 1 and 2: what was published, and what each player received.
//!
//! A digest per played layer would take a gigabyte at 40,000 viewers. A viewer's row holds two
//! sums per layer instead, which the checker recomputes from the published digests. They act as
//! the syndromes of an error-correcting code: any mismatch shows wrong bytes, and if one chunk is
//! wrong, the two differences give its position and the digest of what was played in its stead.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use serde_with::formats::SpaceSeparator;
use serde_with::{DeserializeFromStr, SerializeDisplay, StringWithSeparator, serde_as};
use tollbridge_proto::LAYER_COUNT;

use super::PlaybackRow;

/// 64 bits of a hash of one layer of one chunk. One run uses one hash function throughout.
#[derive(
    Debug,
    Clone,
    Copy,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    SerializeDisplay,
    DeserializeFromStr,
)]
pub struct LayerDigest(pub u64);

impl LayerDigest {
    /// Returns the first 64 bits of `sha256`.
    pub fn from_sha256(sha256: &[u8; 32]) -> Self {
        Self(u64::from_be_bytes(std::array::from_fn(|index| sha256[index])))
    }
}

impl fmt::Display for LayerDigest {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

/// Parses the first 64 bits of a hexadecimal digest, such as those of `/chunks?payload=sha256`.
impl FromStr for LayerDigest {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let value = text.get(..16).and_then(|prefix| u64::from_str_radix(prefix, 16).ok());
        value.map(Self).ok_or_else(|| format!("digest {text:?} lacks 16 hexadecimal digits"))
    }
}

/// The digests of one published chunk.
#[serde_as]
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PublishedRow {
    /// The chunk number.
    pub chunk: u32,
    /// One digest per layer, from the base layer up.
    #[serde_as(as = "StringWithSeparator::<SpaceSeparator, LayerDigest>")]
    pub digests: Vec<LayerDigest>,
}

/// Every line that one viewer's player interface delivered.
#[serde_as]
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeliveryRow {
    /// The viewer.
    pub peer: u32,
    /// The lines in their order of delivery, run-length encoded.
    #[serde_as(as = "StringWithSeparator::<SpaceSeparator, DeliveryRun>")]
    pub runs: Vec<DeliveryRun>,
    /// One checksum for each position in the lines' layer lists, up to the longest list.
    #[serde_as(as = "StringWithSeparator::<SpaceSeparator, LayerChecksum>")]
    pub checksums: Vec<LayerChecksum>,
}

impl DeliveryRow {
    /// Returns the layers played on time among the first `chunk_count` chunks of the run.
    ///
    /// An omitted chunk counts as 0, and a repeated or misordered line does not count.
    pub fn to_playback(&self, chunk_count: usize) -> Option<PlaybackRow> {
        let first_chunk = self.runs.first()?.first_chunk;
        let max_length = chunk_count.checked_sub(first_chunk as usize)?;
        let mut layers = String::new();
        let mut fill_to = |end_chunk: u32, layer_count: u8| {
            let length = (end_chunk.saturating_sub(first_chunk) as usize).min(max_length);
            let digit = char::from(b'0' + layer_count.min(LAYER_COUNT as u8));
            layers.extend(std::iter::repeat_n(digit, length.saturating_sub(layers.len())));
        };
        for run in &self.runs {
            let layer_count = if let Outcome::Played(count) = run.outcome { count } else { 0 };
            fill_to(run.first_chunk, 0);
            fill_to(run.last_chunk.saturating_add(1), layer_count);
        }
        Some(PlaybackRow { peer: self.peer, first_chunk, layers })
    }
}

/// What a line of the player interface held.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    /// That many layers, on time.
    Played(u8),
    /// That many layers, more than 300 ms after the chunk was due.
    Late(u8),
    /// An explicit skip.
    Skipped,
}

impl Outcome {
    /// Returns the number of layers in the line, or `None` for a skip.
    pub fn get_layer_count(self) -> Option<usize> {
        match self {
            Self::Played(count) | Self::Late(count) => Some(count.into()),
            Self::Skipped => None,
        }
    }
}

/// Lines with consecutive chunk numbers and one outcome: `7-20:3`, `21-21:late3` or `22-24:skip`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DeliveryRun {
    /// The chunk number in the first line.
    pub first_chunk: u32,
    /// The chunk number in the last line.
    pub last_chunk: u32,
    /// What each line held.
    pub outcome: Outcome,
}

impl fmt::Display for DeliveryRun {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}:", self.first_chunk, self.last_chunk)?;
        match self.outcome {
            Outcome::Played(layer_count) => write!(formatter, "{layer_count}"),
            Outcome::Late(layer_count) => write!(formatter, "late{layer_count}"),
            Outcome::Skipped => formatter.write_str("skip"),
        }
    }
}

impl FromStr for DeliveryRun {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        parse_run(text).ok_or_else(|| format!("run {text:?} is not FIRST-LAST:OUTCOME"))
    }
}

fn parse_run(text: &str) -> Option<DeliveryRun> {
    let (range, outcome) = text.split_once(':')?;
    let (first, last) = range.split_once('-')?;
    let (first_chunk, last_chunk) = (first.parse().ok()?, last.parse().ok()?);
    let outcome = match outcome.strip_prefix("late") {
        Some(layer_count) => Outcome::Late(layer_count.parse().ok()?),
        None if outcome == "skip" => Outcome::Skipped,
        None => Outcome::Played(outcome.parse().ok()?),
    };
    (first_chunk <= last_chunk).then_some(DeliveryRun { first_chunk, last_chunk, outcome })
}

/// Two sums, modulo 2^64, over the digests that a viewer played at one layer position.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LayerChecksum {
    /// The sum of the digests.
    pub sum: u64,
    /// The sum of each digest times its chunk number.
    pub weighted_sum: u64,
}

impl LayerChecksum {
    /// Adds the `digest` that was played for `chunk`.
    pub fn add_digest(&mut self, chunk: u32, digest: LayerDigest) {
        self.sum = self.sum.wrapping_add(digest.0);
        self.weighted_sum = self.weighted_sum.wrapping_add(digest.0.wrapping_mul(chunk.into()));
    }
}

impl fmt::Display for LayerChecksum {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}:{:016x}", self.sum, self.weighted_sum)
    }
}

impl FromStr for LayerChecksum {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let (sum, weighted_sum) = text
            .split_once(':')
            .ok_or_else(|| format!("checksum {text:?} is not SUM:WEIGHTED_SUM"))?;
        let parse_sum = |text: &str| text.parse().map(|LayerDigest(sum)| sum);
        Ok(Self { sum: parse_sum(sum)?, weighted_sum: parse_sum(weighted_sum)? })
    }
}
