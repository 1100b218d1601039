//! The picture size, the frame rate and the libvpx speed of each layer.
//!
//! The alternatives are compared in journal/parallel-layers.md.

use tollbridge_proto::LAYER_COUNT;

/// The heights that the top layer can have, ascending. All pictures are 16:9.
pub(super) const HEIGHTS: [u32; 4] = [360, 540, 720, 1080];
pub(super) const MIN_HEIGHT: u32 = HEIGHTS[0];
/// The heights for a layer whose rate cannot carry [`MIN_HEIGHT`], ascending. A multiple of 18 gives
/// an even width.
const FALLBACK_HEIGHTS: [u32; 3] = [90, 180, 270];
/// The most pictures in a chunk of a layer below the top one, which is 30 frames/s.
pub const MAX_STANDARD_PICTURE_COUNT: usize = 6;
/// With fewer cores, no layer has more than 30 frames/s by default.
pub(super) const MIN_HIGH_FRAME_RATE_CORE_COUNT: usize = 4;
/// libvpx gives each thread rows of 64 pixels in turn, so small pictures keep few threads busy.
const ROWS_PER_THREAD: usize = 135;
/// The number of settings of [`ChunkPlan::speed_level`](super::ChunkPlan::speed_level).
pub const SPEED_LEVEL_COUNT: usize = SPEEDS.len();
/// libvpx's speed for each layer, from the best picture to the least CPU time. The top layer takes
/// longest, so its speed rises first. Speed 5 gains 3 to 6 VMAF points over speed 7.
const SPEEDS: [[u8; LAYER_COUNT]; 8] = [
    [5, 5, 5, 5, 5],
    [5, 5, 5, 5, 5],
    [5, 5, 5, 5, 5],
    [5, 5, 5, 5, 7],
    [5, 5, 5, 5, 8],
    [5, 7, 7, 7, 8],
    [7, 8, 8, 8, 8],
    [8, 9, 9, 9, 9],
];
/// The highest of libvpx's speeds that compares modes by their true rate and distortion. A keyframe
/// takes several times as long, and the pictures up to the next one gain 2 to 3 VMAF points.
const THOROUGH_SPEED: u8 = 4;
/// For each speed level, the number of layers from the base on with such keyframes.
const THOROUGH_LAYER_COUNTS: [usize; SPEED_LEVEL_COUNT] = [5, 3, 0, 0, 0, 0, 0, 0];

/// Returns the largest height of each layer, for a top layer of `height` rows.
pub(super) fn get_max_heights(height: u32) -> [u32; LAYER_COUNT] {
    let height = round_height_down(height);
    [540, 540, 540, 720, 1080].map(|max_height| height.min(max_height))
}

pub(super) fn get_speeds(speed_level: usize) -> [u8; LAYER_COUNT] {
    SPEEDS[speed_level.min(SPEED_LEVEL_COUNT - 1)]
}

pub(super) fn get_keyframe_speeds(speed_level: usize) -> [u8; LAYER_COUNT] {
    let mut speeds = get_speeds(speed_level);
    speeds[..THOROUGH_LAYER_COUNTS[speed_level.min(SPEED_LEVEL_COUNT - 1)]].fill(THOROUGH_SPEED);
    speeds
}

/// Returns the heights up to `max_height` that a layer may have, descending.
pub fn list_layer_heights(max_height: u32) -> impl Iterator<Item = u32> {
    FALLBACK_HEIGHTS.into_iter().chain(HEIGHTS).rev().filter(move |&height| height <= max_height)
}

/// Returns the number of libvpx threads for one layer of `height` rows.
pub(super) fn get_thread_count(height: u32, core_count: usize) -> usize {
    (height as usize / ROWS_PER_THREAD).clamp(1, core_count.div_ceil(2).max(1))
}

/// Returns the height that `core_count` cores are expected to encode beside their other work.
pub(super) fn get_height_for_cores(core_count: usize) -> u32 {
    match core_count {
        ..=2 => 360,
        3..=4 => 540,
        5..=7 => 720,
        8.. => 1080,
    }
}

/// Returns the largest supported height up to `height`, or the smallest one.
pub(super) fn round_height_down(height: u32) -> u32 {
    HEIGHTS.into_iter().rfind(|&supported| supported <= height).unwrap_or(MIN_HEIGHT)
}
