//! The picture size, the frame rate and the effort of each layer.
//!
//! The alternatives are compared in journal/h264-layers.md.

use tollbridge_media::encoder::SPEED_LEVEL_COUNT;
use tollbridge_proto::LAYER_COUNT;

/// The largest height of each layer.
pub(super) const MAX_HEIGHTS: [u32; LAYER_COUNT] = [540, 540, 720, 720, 1080];
/// The lowest layer with more than 30 frames/s.
pub(super) const HIGH_FRAME_RATE_LAYER: usize = 2;
/// x264's threads encode consecutive frames, each a few rows behind its references.
const ROWS_PER_THREAD: usize = 180;

/// x264's options for B frames and for anchors, from the best picture to the least CPU time. They
/// change the preset `medium`, and may differ from frame to frame.
pub(super) const SPEED_OPTIONS: [[&str; 2]; SPEED_LEVEL_COUNT] = [
    [
        "me=umh subme=9 trellis=2 dct-decimate=0",
        "me=umh merange=32 subme=9 trellis=2 fast-pskip=0 dct-decimate=0",
    ],
    ["me=umh subme=7", "me=umh merange=24 subme=9 trellis=2 fast-pskip=0 dct-decimate=0"],
    ["subme=7", "me=umh merange=24 subme=8 trellis=2 fast-pskip=0 dct-decimate=0"],
    ["subme=7 partitions=i8x8", "me=umh merange=24 subme=7 dct-decimate=0"],
    ["subme=4", "me=umh subme=6 dct-decimate=0"],
    ["subme=3 partitions=i8x8", "me=umh subme=6 partitions=i8x8 dct-decimate=0"],
    ["subme=2 trellis=0 partitions=i8x8", "me=umh subme=4 partitions=i8x8"],
    ["me=dia subme=1 trellis=0 partitions=none", "me=dia subme=1 trellis=0 partitions=i8x8"],
];

/// Returns the speed level of a layer with `picture_step`. One with half of the pictures finishes long
/// before the others, so it gives way last.
pub(super) fn get_speed_level(chunk_level: usize, picture_step: usize) -> usize {
    const LAST_LEVEL: usize = SPEED_LEVEL_COUNT - 1;
    match chunk_level {
        LAST_LEVEL.. => LAST_LEVEL,
        _ if picture_step > 1 => chunk_level.saturating_sub(2),
        _ => chunk_level,
    }
}

/// Returns the number of x264 threads for one layer of `height` rows.
pub(super) fn get_thread_count(height: u32, core_count: usize) -> usize {
    (height as usize / ROWS_PER_THREAD).clamp(1, core_count.div_ceil(2).max(1))
}
