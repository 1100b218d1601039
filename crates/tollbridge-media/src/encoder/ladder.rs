//! The picture size of each layer.

use tollbridge_proto::LAYER_COUNT;

/// The heights that the top layer can have, ascending. All pictures are 16:9.
pub(super) const HEIGHTS: [u32; 4] = [360, 540, 720, 1080];
pub(super) const MIN_HEIGHT: u32 = HEIGHTS[0];

/// Returns the divisor of each layer's width and height, for a top layer of `height` rows.
pub(super) fn get_scale_divisors(height: u32) -> [u32; LAYER_COUNT] {
    match height {
        ..=360 => [2, 2, 1, 1, 1],
        361..=540 => [2, 2, 1, 1, 1],
        541..=720 => [2, 2, 2, 1, 1],
        721.. => [4, 2, 2, 1, 1],
    }
}

/// Returns the height that `core_count` cores are expected to encode beside their other work.
pub(super) fn get_height_for_cores(core_count: usize) -> u32 {
    match core_count {
        ..=2 => 360,
        3 => 540,
        4.. => 720,
    }
}

/// Returns the largest supported height up to `height`, or the smallest one.
pub(super) fn round_height_down(height: u32) -> u32 {
    HEIGHTS.into_iter().rfind(|&supported| supported <= height).unwrap_or(MIN_HEIGHT)
}

/// Returns the next supported height above `height`, or `height` itself.
pub(super) fn get_higher_height(height: u32) -> u32 {
    HEIGHTS.into_iter().find(|&supported| supported > height).unwrap_or(height)
}
