//! The keys that describe the published stream.

use std::path::{Path, PathBuf};

use tollbridge_proto::stream::get_chunk_time;
use tollbridge_proto::{CHUNK_DURATION, LAYER_COUNT};

use super::Scenario;
use super::validation::{KeyError, MAX_SECONDS, check_between, check_condition};
use crate::chunk_sizes::ChunkSizes;

const CHUNK_SIZES_KEY: &str = "chunk_sizes";

impl Scenario {
    /// Returns the number of chunks from one keyframe to the next.
    pub fn get_keyframe_chunk_count(&self) -> u32 {
        (self.keyframe_interval_s / CHUNK_DURATION.as_secs_f64()).round() as u32
    }

    /// Replaces the chunk sizes, and the keyframe interval too, by those of `source`. A path is
    /// relative to the working directory.
    pub fn set_chunk_sizes(&mut self, source: PathBuf) -> Result<(), KeyError> {
        self.chunk_sizes = Some(ChunkSizes::new(source));
        self.load_chunk_sizes(Path::new(""))?;
        if let Some(sizes) = &self.chunk_sizes {
            let chunk_count = sizes.get_keyframe_interval_chunks();
            self.keyframe_interval_s = get_chunk_time(chunk_count).as_secs_f64();
            self.keyframe_factor = 1.0;
        }
        self.validate_stream()
    }

    /// Returns the cumulative rates that are published, on average over the run, under the nominal
    /// rates `layer_kbps`. A run is scored against them.
    pub fn compute_published_kbps(&self, layer_kbps: [u32; LAYER_COUNT]) -> [f64; LAYER_COUNT] {
        let Some(sizes) = &self.chunk_sizes else { return layer_kbps.map(f64::from) };
        let chunk_count = (self.duration_s / CHUNK_DURATION.as_secs_f64()).ceil() as usize;
        let factors = sizes.compute_mean_factors(chunk_count);
        let (mut lower_kbps, mut published_kbps) = (0, 0.0);
        std::array::from_fn(|layer| {
            let added_kbps =
                layer_kbps[layer] - std::mem::replace(&mut lower_kbps, layer_kbps[layer]);
            published_kbps += f64::from(added_kbps) * factors[layer];
            (published_kbps * 10.0).round() / 10.0
        })
    }

    pub(super) fn load_chunk_sizes(&mut self, directory: &Path) -> Result<(), KeyError> {
        let chunk_count = self.get_keyframe_chunk_count();
        let Some(sizes) = &mut self.chunk_sizes else { return Ok(()) };
        sizes.load_recording(directory, chunk_count).map_err(|cause| KeyError {
            key: CHUNK_SIZES_KEY.to_owned(),
            cause: format!("cannot be loaded: {cause}"),
        })
    }

    pub(super) fn validate_stream(&self) -> Result<(), KeyError> {
        let rates = self.layer_kbps;
        check_condition("layer_kbps", rates[0] > 0 && rates.is_sorted_by(|a, b| a < b), || {
            format!("must be positive and increasing, but is {rates:?}")
        })?;
        let chunk_s = CHUNK_DURATION.as_secs_f64();
        let interval_s = self.keyframe_interval_s;
        check_between("keyframe_interval_s", interval_s, chunk_s, 60.0)?;
        let chunk_count = f64::from(self.get_keyframe_chunk_count());
        let is_multiple = (chunk_count * chunk_s - interval_s).abs() < 1e-6;
        check_condition("keyframe_interval_s", is_multiple, || {
            format!("must be a multiple of {chunk_s}, but is {interval_s}")
        })?;
        // Beyond this factor, the keyframe alone exceeds the bytes of its whole interval.
        check_between("keyframe_factor", self.keyframe_factor, 0.01, chunk_count)?;
        self.validate_chunk_sizes()?;
        check_between("playout_delay_ms", self.playout_delay_ms as f64, 0.0, MAX_SECONDS * 1e3)
    }

    fn validate_chunk_sizes(&self) -> Result<(), KeyError> {
        let Some(sizes) = &self.chunk_sizes else { return Ok(()) };
        let chunk_count = sizes.get_keyframe_interval_chunks();
        let is_same = chunk_count == self.get_keyframe_chunk_count();
        check_condition("keyframe_interval_s", is_same, || {
            let expected_s = get_chunk_time(chunk_count).as_secs_f64();
            let actual_s = self.keyframe_interval_s;
            format!("must be {expected_s}, as in {CHUNK_SIZES_KEY}, but is {actual_s}")
        })?;
        let rates = self.compute_published_kbps(self.layer_kbps);
        check_condition(CHUNK_SIZES_KEY, rates[0] > 0.0 && rates.is_sorted_by(|a, b| a < b), || {
            format!("must have bytes in every layer, but the cumulative rates are {rates:?} kbit/s")
        })
    }
}
