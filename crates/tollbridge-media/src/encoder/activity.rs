//! Cheap measures of how hard a picture is to encode, taken before it is encoded.

use super::raw::{Picture, get_width};

const GRID_ROW_COUNT: u32 = 54;
const GRID_COLUMN_COUNT: u32 = 96;
/// A picture starts a new scene if it changes this many times as much as its predecessor did.
const CUT_RATIO: f64 = 2.0;

/// Mean absolute luma differences, plus 1 so that a flat or still picture has a cost too.
#[derive(Debug, Clone, Copy)]
pub struct Activity {
    /// The difference between nearby pixels.
    pub spatial: f64,
    /// The difference from the previous picture.
    pub temporal: f64,
    /// The temporal activity to expect of the next pictures.
    pub(super) expected_temporal: f64,
    pub(super) is_cut: bool,
}

/// Samples each picture on a sparse grid.
#[derive(Default)]
pub struct ActivityMeter {
    previous_samples: Vec<u8>,
    previous_temporal: f64,
}

impl ActivityMeter {
    /// Measures the next picture.
    pub fn measure_picture(&mut self, picture: &Picture) -> Activity {
        let samples = sample_luma_grid(picture, 0);
        let nearby_samples = sample_luma_grid(picture, picture.get_height() / 360);
        let spatial = 1.0 + get_mean_difference(&samples, &nearby_samples);
        let temporal = match self.previous_samples.as_slice() {
            [] => spatial,
            previous_samples => 1.0 + get_mean_difference(&samples, previous_samples),
        };
        let is_cut = temporal > CUT_RATIO * self.previous_temporal;
        let expected_temporal =
            if is_cut { self.previous_temporal.max(spatial).min(temporal) } else { temporal };
        (self.previous_samples, self.previous_temporal) = (samples, temporal);
        Activity { spatial, temporal, expected_temporal, is_cut }
    }
}

/// Returns the luma on a sparse grid, which is moved right and down by `offset` pixels.
pub(super) fn sample_luma_grid(picture: &Picture, offset: u32) -> Vec<u8> {
    let (width, height) = (get_width(picture.get_height()), picture.get_height());
    let rows = (0..GRID_ROW_COUNT).map(|row| row * height / GRID_ROW_COUNT + offset);
    let columns = (0..GRID_COLUMN_COUNT).map(|column| column * width / GRID_COLUMN_COUNT + offset);
    let indexes = rows.flat_map(|row| columns.clone().map(move |column| row * width + column));
    indexes.map(|index| picture.get_data()[index as usize]).collect()
}

fn get_mean_difference(first: &[u8], second: &[u8]) -> f64 {
    let sum: u32 = first.iter().zip(second).map(|(a, b)| u32::from(a.abs_diff(*b))).sum();
    f64::from(sum) / first.len() as f64
}
