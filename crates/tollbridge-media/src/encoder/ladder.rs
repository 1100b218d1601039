//! The picture size of each layer.

use tollbridge_proto::LAYER_COUNT;

/// The heights that the top layer can have, ascending. All pictures are 16:9.
pub(super) const HEIGHTS: [u32; 4] = [360, 540, 720, 1080];
pub(super) const MIN_HEIGHT: u32 = HEIGHTS[0];

/// The picture height and the libvpx speed of one layer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct LayerFormat {
    pub(super) height: u32,
    /// Speed 5 gains about 3 VMAF points over speed 7, for up to twice the CPU time.
    pub(super) speed: i32,
}

/// Returns the largest format of each layer, for a top layer of `height` rows.
///
/// The layers have full or half size, since libvpx scales worse by other factors. The alternatives
/// are compared in journal/video-layers.md.
pub(super) fn get_layer_formats(height: u32) -> [LayerFormat; LAYER_COUNT] {
    let formats = match round_height_down(height) {
        1080 => [(540, 5), (540, 7), (540, 7), (1080, 7), (1080, 7)],
        720 => [(360, 5), (720, 7), (720, 7), (720, 7), (720, 7)],
        540 => [(540, 7); LAYER_COUNT],
        _ => [(360, 7); LAYER_COUNT],
    };
    formats.map(|(height, speed)| LayerFormat { height, speed })
}

/// Returns the heights that a layer may fall back to under a top layer of `height` rows,
/// descending.
pub(super) fn list_scaled_heights(height: u32) -> impl DoubleEndedIterator<Item = u32> {
    // A height that is a multiple of 18 gives an even width at 16:9.
    [1, 2, 3, 4, 6]
        .into_iter()
        .map(move |divisor| height / divisor)
        .filter(|scaled| scaled % 18 == 0)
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

/// Returns the next supported height above `height`, or `height` itself.
pub(super) fn get_higher_height(height: u32) -> u32 {
    HEIGHTS.into_iter().find(|&supported| supported > height).unwrap_or(height)
}
