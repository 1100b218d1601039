//! Uncompressed media.

use std::sync::Arc;

use fast_image_resize::images::{Image, ImageRef};
use fast_image_resize::{FilterType, PixelType, ResizeAlg, ResizeOptions, Resizer};

use crate::ingest_protocol::StereoSample;
use crate::payload::{AUDIO_SAMPLE_RATE, CHUNK_MS};

pub(super) const SAMPLES_PER_MS: usize = AUDIO_SAMPLE_RATE as usize / 1000;

/// A 16:9 picture in planar YUV 4:2:0, BT.709 with limited range.
#[derive(Debug, Clone)]
pub struct Picture {
    height: u32,
    data: Vec<u8>,
}

impl Picture {
    /// Wraps three contiguous planes, or returns `None` unless `height` is a multiple of 18 and
    /// `data` has the matching length.
    pub fn new(height: u32, data: Vec<u8>) -> Option<Self> {
        let is_valid = height > 0 && height.is_multiple_of(18);
        (is_valid && data.len() == Self::get_byte_count(height)).then_some(Self { height, data })
    }

    /// Returns the length of the planes of a picture with `height` rows.
    pub fn get_byte_count(height: u32) -> usize {
        get_width(height) as usize * height as usize * 3 / 2
    }

    /// Returns the number of rows.
    pub fn get_height(&self) -> u32 {
        self.height
    }

    /// Returns the number of columns.
    pub fn get_width(&self) -> u32 {
        get_width(self.height)
    }

    /// Returns the three planes.
    pub fn get_data(&self) -> &[u8] {
        &self.data
    }

    /// Returns a copy with `height` rows, which must be a multiple of 18.
    pub fn scale_to_height(&self, height: u32) -> Self {
        let options = ResizeOptions::new().resize_alg(ResizeAlg::Convolution(FilterType::Lanczos3));
        let mut resizer = Resizer::new();
        let mut data = Vec::with_capacity(Self::get_byte_count(height));
        let mut planes = self.data.as_slice();
        for divisor in [1, 2, 2] {
            let (columns, rows) = (get_width(self.height) / divisor, self.height / divisor);
            let plane;
            (plane, planes) = planes.split_at((columns * rows) as usize);
            let input = ImageRef::new(columns, rows, plane, PixelType::U8)
                .expect("the constructor checked the plane sizes");
            let mut output =
                Image::new(get_width(height) / divisor, height / divisor, PixelType::U8);
            resizer.resize(&input, &mut output, &options).expect("the pixel types are equal");
            data.extend_from_slice(output.buffer());
        }
        Self { height, data }
    }
}

pub(super) fn get_width(height: u32) -> u32 {
    height * 16 / 9
}

/// The uncompressed media of one chunk.
#[derive(Debug, Clone)]
pub struct RawChunk {
    /// The pictures, evenly spaced: 5, 6, 10 or 12 for 25, 30, 50 or 60 frames per second.
    pub pictures: Vec<Arc<Picture>>,
    /// Audio at 48 kHz.
    pub samples: Box<[StereoSample; Self::SAMPLE_COUNT]>,
}

impl RawChunk {
    /// Number of audio samples in a chunk.
    pub const SAMPLE_COUNT: usize = CHUNK_MS as usize * SAMPLES_PER_MS;
}
