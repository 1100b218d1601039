//! The properties of a decoded picture, and the filters that convert it to progressive 16:9 BT.709.

use std::fmt;

use ffmpeg_next::codec::Id;
use ffmpeg_next::color::{self, Space, TransferCharacteristic};
use ffmpeg_next::frame;

use crate::libav::convert_ratio;

const OUTPUT_ASPECT_RATIO: f64 = 16.0 / 9.0;
/// The row counts of standard-definition television, whole and halved.
const STANDARD_DEFINITION_HEIGHTS: [u32; 7] = [240, 288, 480, 486, 512, 576, 608];
const MAX_STANDARD_DEFINITION_WIDTH: u32 = 1024;
/// One field of a 4:3 picture has a ratio of 2.67, and no whole television picture exceeds 2.4.
const MIN_FIELD_ASPECT_RATIO: f64 = 2.5;

/// How luma and chroma derive from red, green and blue.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Matrix {
    Bt709,
    Bt601,
    Bt2020,
    Smpte240,
}

/// The primaries. Those of BT.601 count as BT.709, as they do in broadcast practice.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Primaries {
    Bt709,
    Bt2020,
    DciP3,
    DisplayP3,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Transfer {
    Sdr,
    Hlg,
    Pq,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Scan {
    Progressive,
    /// A picture may hold two fields.
    Interlaced,
    /// Each picture is one field, as HEVC codes interlaced video.
    Fields,
}

/// How a picture is turned for display: it is transposed first, and then mirrored.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Orientation {
    is_transposed: bool,
    is_mirrored_horizontally: bool,
    is_mirrored_vertically: bool,
}

impl Orientation {
    /// Returns the nearest orientation to a display matrix, which maps the point `(x, y)` to
    /// `(ax + cy, bx + dy)`.
    pub(crate) fn from_display_matrix(bytes: &[u8]) -> Self {
        let values: Vec<_> =
            bytes.as_chunks().0.iter().map(|&value| i32::from_ne_bytes(value)).collect();
        let [a, b, _, c, d, ..] = values[..] else { return Self::default() };
        let is_transposed = b.unsigned_abs() > a.unsigned_abs();
        Self {
            is_transposed,
            is_mirrored_horizontally: if is_transposed { c < 0 } else { a < 0 },
            is_mirrored_vertically: if is_transposed { b < 0 } else { d < 0 },
        }
    }

    /// Returns the orientation that the bitstream states with `frame`.
    pub(super) fn from_frame(frame: &frame::Frame) -> Option<Self> {
        let matrix = frame.side_data(frame::side_data::Type::DisplayMatrix)?;
        Some(Self::from_display_matrix(matrix.data()))
    }

    fn build_filters(self) -> String {
        [
            (self.is_transposed, "transpose=cclock_flip,"),
            (self.is_mirrored_horizontally, "hflip,"),
            (self.is_mirrored_vertically, "vflip,"),
        ]
        .map(|(is_needed, filter)| if is_needed { filter } else { "" })
        .concat()
    }
}

/// How a container says that its pictures are displayed.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Geometry {
    /// An orientation in the bitstream overrides it.
    pub(crate) orientation: Orientation,
    /// It overrides the ratio in the bitstream.
    pub(crate) sample_aspect_ratio: Option<f64>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct PictureFormat {
    width: u32,
    height: u32,
    pixel_format: &'static str,
    sample_aspect_ratio: f64,
    matrix: Matrix,
    primaries: Primaries,
    transfer: Transfer,
    is_full_range: bool,
    orientation: Orientation,
    pub(super) scan: Scan,
}

impl PictureFormat {
    pub(super) fn from_picture(picture: &frame::Video, codec_id: Id, geometry: Geometry) -> Self {
        let (width, height) = (picture.width(), picture.height());
        let transfer = match picture.color_transfer_characteristic() {
            TransferCharacteristic::ARIB_STD_B67 => Transfer::Hlg,
            TransferCharacteristic::SMPTE2084 => Transfer::Pq,
            _ => Transfer::Sdr,
        };
        let is_standard_definition =
            STANDARD_DEFINITION_HEIGHTS.contains(&height) && width <= MAX_STANDARD_DEFINITION_WIDTH;
        let matrix = match picture.color_space() {
            Space::BT470BG | Space::SMPTE170M | Space::FCC => Matrix::Bt601,
            Space::BT2020NCL | Space::BT2020CL => Matrix::Bt2020,
            Space::SMPTE240M => Matrix::Smpte240,
            Space::Unspecified if transfer != Transfer::Sdr => Matrix::Bt2020,
            Space::Unspecified if is_standard_definition => Matrix::Bt601,
            _ => Matrix::Bt709,
        };
        let primaries = match picture.color_primaries() {
            color::Primaries::BT2020 => Primaries::Bt2020,
            color::Primaries::SMPTE431 => Primaries::DciP3,
            color::Primaries::SMPTE432 => Primaries::DisplayP3,
            color::Primaries::Unspecified if matrix == Matrix::Bt2020 => Primaries::Bt2020,
            _ => Primaries::Bt709,
        };
        let sample_aspect_ratio =
            geometry.sample_aspect_ratio.or(convert_ratio(picture.aspect_ratio())).unwrap_or(1.0);
        let aspect_ratio = f64::from(width) * sample_aspect_ratio / f64::from(height);
        let scan = match picture.is_interlaced() {
            true if codec_id == Id::HEVC && aspect_ratio > MIN_FIELD_ASPECT_RATIO => Scan::Fields,
            true => Scan::Interlaced,
            false => Scan::Progressive,
        };
        let pixel_format = picture.format().descriptor().map_or("none", |format| format.name());
        Self {
            width,
            height,
            pixel_format,
            sample_aspect_ratio,
            matrix,
            primaries,
            transfer,
            is_full_range: picture.color_range() == color::Range::JPEG
                || pixel_format.starts_with("yuvj"),
            orientation: geometry.orientation,
            scan,
        }
    }

    /// Returns a chain that letterboxes into the lowest of `heights` that holds the picture, or into
    /// the last. If `is_field_rate`, each field of an interlaced picture becomes a picture.
    pub(super) fn build_filters(&self, heights: &[u32], is_field_rate: bool) -> String {
        let (width, height) = self.get_display_size();
        let required_height = height.max(width / OUTPUT_ASPECT_RATIO);
        let fitting_height =
            heights.iter().find(|&&height| f64::from(height) + 0.01 >= required_height);
        let output_height = fitting_height.or(heights.last()).copied().unwrap_or(0);
        let [scaled_width, scaled_height] = [width, height].map(|length| {
            let scaled_length = length * f64::from(output_height) / required_height;
            2 * ((scaled_length / 2.0 - 0.01).ceil() as u32).max(1)
        });
        let mode = if is_field_rate { "send_field" } else { "send_frame" };
        let deinterlacer = match self.scan {
            Scan::Progressive => String::new(),
            // bwdif holds one picture, even a progressive one.
            Scan::Interlaced => format!("bwdif=mode={mode}:deint=interlaced,"),
            Scan::Fields => format!("weave=first_field=top,bwdif=mode={mode}:parity=tff,"),
        };
        format!(
            "buffer@in=time_base=1/1000:video_size={}x{}:pix_fmt={},{deinterlacer}{}\
             scale=w={scaled_width}:h={scaled_height}:in_range={}:out_range=tv:{},format=yuv420p,\
             pad=w={}:h={output_height}:x=-1:y=-1,buffersink@out",
            self.width,
            self.height,
            self.pixel_format,
            self.orientation.build_filters(),
            if self.is_full_range { "pc" } else { "tv" },
            self.build_colour_conversion(),
            output_height * 16 / 9,
        )
    }

    /// Returns the width and the height in square pixels.
    fn get_display_size(&self) -> (f64, f64) {
        let width = f64::from(self.width) * self.sample_aspect_ratio;
        let height = f64::from(self.height) * if self.scan == Scan::Fields { 2.0 } else { 1.0 };
        if self.orientation.is_transposed { (height, width) } else { (width, height) }
    }

    /// Returns the colour options of `scale`, followed by any further filters.
    fn build_colour_conversion(&self) -> String {
        let (scale_matrix, zscale_matrix) = match self.matrix {
            Matrix::Bt709 => ("bt709", "bt709"),
            Matrix::Bt601 => ("bt601", "smpte170m"),
            Matrix::Bt2020 => ("bt2020", "bt2020nc"),
            Matrix::Smpte240 => ("smpte240m", "smpte240m"),
        };
        if (self.primaries, self.transfer) == (Primaries::Bt709, Transfer::Sdr) {
            let flags =
                if self.matrix == Matrix::Bt709 { "" } else { ":flags=bicubic+accurate_rnd" };
            return format!("in_color_matrix={scale_matrix}:out_color_matrix=bt709{flags}");
        }
        let primaries = match self.primaries {
            Primaries::Bt709 => "bt709",
            Primaries::Bt2020 => "bt2020",
            Primaries::DciP3 => "smpte431",
            Primaries::DisplayP3 => "smpte432",
        };
        // HDR reference white is 203 cd/m² (BT.2408). Up to 60 % of it the light is unchanged, and
        // the range from there to 1000 cd/m² is compressed.
        let tone_mapper = "tonemap=mobius:param=0.6:peak=4.93:desat=0,";
        let (transfer, tone_mapper) = match self.transfer {
            Transfer::Sdr => ("bt709", ""),
            Transfer::Hlg => ("arib-std-b67", tone_mapper),
            Transfer::Pq => ("smpte2084", tone_mapper),
        };
        format!(
            "in_color_matrix={scale_matrix}:out_color_matrix={scale_matrix},format=yuv420p10le,\
             setparams=range=tv:colorspace={zscale_matrix}:color_primaries={primaries}:color_trc={transfer},\
             zscale=m=gbr:r=pc:p=bt709:t=linear:npl=203,format=gbrpf32le,{tone_mapper}\
             zscale=m=bt709:r=tv:t=bt709"
        )
    }
}

impl fmt::Display for PictureFormat {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        let Self { width, height, pixel_format, matrix, transfer, scan, .. } = self;
        let properties = format!("{scan:?}, {pixel_format}, {matrix:?}, {transfer:?}");
        write!(formatter, "{width}x{height}, {}", properties.to_lowercase())
    }
}

#[cfg(test)]
mod tests {
    use ffmpeg_next::format::Pixel;

    use super::*;

    fn get_format(width: u32, height: u32, adjust: impl Fn(&mut frame::Video)) -> PictureFormat {
        let mut picture = frame::Video::new(Pixel::YUV420P, width, height);
        adjust(&mut picture);
        PictureFormat::from_picture(&picture, Id::H264, Geometry::default())
    }

    #[test]
    fn untagged_properties_follow_from_the_size_and_the_tagged_ones() {
        for (width, height) in [(720, 576), (704, 480), (720, 486), (352, 288), (1024, 576)] {
            assert_eq!(get_format(width, height, |_| {}).matrix, Matrix::Bt601);
            let tagged = get_format(width, height, |picture| picture.set_color_space(Space::BT709));
            assert_eq!(tagged.matrix, Matrix::Bt709);
        }
        for (width, height) in [(640, 360), (960, 540), (1280, 720), (1382, 576)] {
            assert_eq!(get_format(width, height, |_| {}).matrix, Matrix::Bt709);
        }
        let format = get_format(720, 576, |picture| {
            picture.set_color_transfer_characteristic(TransferCharacteristic::SMPTE2084);
        });
        assert_eq!((format.matrix, format.primaries), (Matrix::Bt2020, Primaries::Bt2020));
    }

    #[test]
    fn picture_fits_the_lowest_height_that_holds_it() {
        for (width, height, expected_scale, expected_pad) in [
            (320, 180, "scale=w=640:h=360:", "pad=w=640:h=360:"),
            (640, 480, "scale=w=720:h=540:", "pad=w=960:h=540:"),
            (3840, 1600, "scale=w=1280:h=534:", "pad=w=1280:h=720:"),
            (16_000, 2, "scale=w=1280:h=2:", "pad=w=1280:h=720:"),
        ] {
            let filters = get_format(width, height, |_| {}).build_filters(&[360, 540, 720], false);
            assert!(
                filters.contains(expected_scale) && filters.contains(expected_pad),
                "{filters}"
            );
        }
    }
}
