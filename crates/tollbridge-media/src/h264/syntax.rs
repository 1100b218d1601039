//! Writes the parameter sets and the slices of ITU-T H.264. Clause numbers refer to that standard.
//!
//! Each list has one reference, and frames leave the decoded picture buffer by the sliding window.

use std::io::{self, Write};

use h264_reader::rbsp::{BitWrite, BitWriter, ByteWriter};

use super::payload::{Frame, FrameKind, MAX_QP};

const HIGH_PROFILE: u32 = 100;
/// Two anchors, and the reference B frame before each. Level 4.2 holds no more at 1080 rows.
const REFERENCE_COUNT: u32 = 4;
/// An anchor and a reference B frame are decoded before the first B frame.
const REORDER_COUNT: u32 = 2;
/// The width of `frame_num` and of `pic_order_cnt_lsb`.
const COUNTER_BIT_COUNT: u32 = 8;
const INITIAL_QP: i32 = 26;
/// The value of BT.709 in the tables of primaries, transfer functions and matrices.
const BT709: u32 = 1;
/// The quantizer of a repeat slice. It starts `mb_skip_flag` in state 42, with 1 as the most
/// probable symbol (clause 9.3.1.1, context 11).
const REPEAT_QP: u8 = MAX_QP;
/// `rangeTabLPS` (table 9-44), from state 42 to the last adaptive one.
#[rustfmt::skip]
const LPS_RANGES: [[u8; 4]; 21] = [
    [16, 20, 23, 27], [15, 19, 22, 25], [14, 18, 21, 24], [14, 17, 20, 23], [13, 16, 19, 22],
    [12, 15, 18, 21], [12, 14, 17, 20], [11, 14, 16, 19], [11, 13, 15, 18], [10, 12, 15, 17],
    [10, 12, 14, 16], [9, 11, 13, 15], [9, 11, 12, 14], [8, 10, 12, 14], [8, 9, 11, 13],
    [7, 9, 11, 12], [7, 9, 10, 12], [7, 8, 10, 11], [6, 8, 9, 11], [6, 7, 9, 10], [6, 7, 8, 9],
];

/// Returns ten times the level that allows 60 frames/s at `height` rows (table A-1).
pub fn get_level(height: u16) -> u8 {
    if height <= 720 { 32 } else { 42 }
}

/// Returns the columns of a picture with `height` rows.
pub fn get_width(height: u16) -> u16 {
    height / 9 * 16
}

/// The NAL units that configure a decoder.
pub(crate) struct ParameterSets {
    pub(crate) sequence: Vec<u8>,
    pub(crate) picture: Vec<u8>,
}

impl ParameterSets {
    pub(crate) fn new(height: u16) -> Self {
        Self {
            sequence: build_unit(0x67, &[], |bits| write_sequence_parameters(bits, height)),
            picture: build_unit(0x68, &[], |bits| write_picture_parameters(bits)),
        }
    }
}

/// Clause 7.3.2.1.1.
fn write_sequence_parameters(bits: &mut impl BitWrite, height: u16) -> io::Result<()> {
    let (width, level) = (u32::from(get_width(height)), u32::from(get_level(height)));
    let height = u32::from(height);
    bits.write_var(24, HIGH_PROFILE << 16 | level)?;
    write_codes(bits, &[0, 1, 0, 0])?; // Identifier; 4:2:0; 8 bits of luma and of chroma.
    bits.write_var(2, 0_u8)?; // No transform bypass; no scaling matrices.
    write_codes(bits, &[COUNTER_BIT_COUNT - 4, 0, COUNTER_BIT_COUNT - 4, REFERENCE_COUNT])?;
    bits.write_bit(false)?; // No gaps in `frame_num`.
    write_codes(bits, &[width.div_ceil(16) - 1, height.div_ceil(16) - 1])?;
    bits.write_var(3, 0b111_u8)?; // Only frames; direct 8x8 inference; cropping.
    let get_crop = |length: u32| (length.next_multiple_of(16) - length) / 2;
    write_codes(bits, &[0, get_crop(width), 0, get_crop(height)])?;
    bits.write_bit(true)?;
    write_usability_information(bits)?;
    bits.write_rbsp_trailing_bits()
}

/// Clause E.1.1.
fn write_usability_information(bits: &mut impl BitWrite) -> io::Result<()> {
    bits.write_var(9, 1_u32 << 8 | 1)?; // Square samples.
    bits.write_bit(false)?; // No overscan information.
    bits.write_var(6, 0b1101_u8 << 2 | 0b01)?; // An unspecified format, limited range, and colours.
    bits.write_var(24, BT709 << 16 | BT709 << 8 | BT709)?;
    bits.write_var(5, 0_u8)?; // No chroma location, timing, HRD parameters or picture structure.
    bits.write_var(2, 0b11_u8)?; // Restrictions follow; vectors may cross the picture's edges.
    // No limits on sizes and vectors. Without the last two, a decoder delays by its whole buffer.
    write_codes(bits, &[0, 0, 15, 15, REORDER_COUNT, REFERENCE_COUNT])
}

/// Clause 7.3.2.2.
fn write_picture_parameters(bits: &mut impl BitWrite) -> io::Result<()> {
    write_codes(bits, &[0, 0])?; // Identifiers.
    bits.write_var(2, 0b10_u8)?; // CABAC; no order counts of fields.
    write_codes(bits, &[0, 0, 0])?; // One slice group; one reference in each list.
    bits.write_var(3, 0_u8)?; // No weighted prediction.
    write_codes(bits, &[0, 0, 0])?; // `INITIAL_QP` for both kinds of slices; no chroma offset.
    bits.write_var(3, 0_u8)?; // Default deblocking; free intra prediction; no redundant pictures.
    bits.write_var(2, 0b10_u8)?; // The 8x8 transform; no scaling matrices.
    bits.write_se(0)?; // No offset of the second chroma plane.
    bits.write_rbsp_trailing_bits()
}

/// Numbers the frames of one stream, and writes their slices.
#[derive(Default)]
pub(super) struct SliceWriter {
    frame_number: u8,
    anchor_frame_number: u8,
    /// It must differ between consecutive keyframes.
    pub(super) keyframe_id: u8,
}

impl SliceWriter {
    /// Returns the NAL unit of `frame`, which is output as picture `output_index` after a keyframe.
    pub(super) fn write_slice(&mut self, frame: &Frame, output_index: u32) -> Vec<u8> {
        let unit_header = match frame.kind {
            FrameKind::Keyframe => 0x65,
            FrameKind::P | FrameKind::ReferenceB => 0x41,
            FrameKind::B => 0x01,
        };
        if frame.kind == FrameKind::Keyframe {
            self.frame_number = 0;
        }
        let unit = build_unit(unit_header, frame.data, |bits| {
            self.write_header(bits, frame, output_index.wrapping_mul(2) as u8)
        });
        if frame.kind.is_anchor() {
            self.anchor_frame_number = self.frame_number;
        }
        self.frame_number = self.frame_number.wrapping_add(u8::from(frame.kind != FrameKind::B));
        unit
    }

    /// Clause 7.3.3, and the alignment before CABAC data.
    fn write_header(&self, bits: &mut Bits, frame: &Frame, order_count: u8) -> io::Result<()> {
        let slice_type = match frame.kind {
            FrameKind::P => 5,
            FrameKind::ReferenceB | FrameKind::B => 6,
            FrameKind::Keyframe => 7,
        };
        write_codes(bits, &[0, slice_type, 0])?;
        bits.write_var(COUNTER_BIT_COUNT, self.frame_number)?;
        if frame.kind == FrameKind::Keyframe {
            bits.write_ue(self.keyframe_id.into())?;
        }
        bits.write_var(COUNTER_BIT_COUNT, order_count)?;
        match frame.kind {
            FrameKind::Keyframe => bits.write_var(2, 0_u8)?, // Default output and marking.
            FrameKind::P => {
                bits.write_var(2, 0b01_u8)?; // The default length, and a modified list.
                let distance = self.frame_number.wrapping_sub(self.anchor_frame_number);
                write_codes(bits, &[0, distance.wrapping_sub(1).into(), 3])?;
            }
            // Spatial direct prediction. The default lists start with the nearest references.
            FrameKind::ReferenceB | FrameKind::B => bits.write_var(4, 0b1000_u8)?,
        }
        if matches!(frame.kind, FrameKind::P | FrameKind::ReferenceB) {
            bits.write_bit(false)?; // The sliding window.
        }
        if frame.kind != FrameKind::Keyframe {
            bits.write_ue(0)?; // `cabac_init_idc`.
        }
        bits.write_se(i32::from(frame.qp) - INITIAL_QP)?;
        while bits.writer().is_none() {
            bits.write_bit(true)?;
        }
        Ok(())
    }
}

/// The P frame that skips every macroblock, and so equals the previous anchor.
pub(super) struct RepeatSlice(Vec<u8>);

impl RepeatSlice {
    /// Follows clause 9.3.4. Only the final `end_of_slice_flag` is not the most probable symbol, so
    /// the lower bound of the arithmetic coder is 0 until then, and each renormalization writes a 0.
    pub(super) fn new(height: u16) -> Self {
        let [columns, rows] = [get_width(height), height].map(|size| size.div_ceil(16) as usize);
        let (mut range, mut zero_count) = (510_u32, 0_usize);
        let mut reduce_range = |range: u32| {
            zero_count += usize::from(range < 256);
            if range < 256 { 2 * range } else { range }
        };
        for macroblock in 0..columns * rows {
            if macroblock > 0 {
                range = reduce_range(range - 2);
            }
            let lps_ranges = LPS_RANGES[macroblock.min(LPS_RANGES.len() - 1)];
            range = reduce_range(range - u32::from(lps_ranges[range as usize >> 6 & 3]));
        }
        // The nine bits of the final interval follow. The last one is also the stop bit.
        let tail = (((range - 2) | 1) << (7 - zero_count % 8)) as u16;
        Self([&vec![0; zero_count / 8][..], &tail.to_be_bytes()].concat())
    }

    pub(super) fn as_frame(&self, picture_index: u8) -> Frame<'_> {
        Frame { kind: FrameKind::P, picture_index, qp: REPEAT_QP, data: &self.0 }
    }
}

/// Returns whether `frame`, which has `height` rows, decodes to exactly the previous anchor.
pub fn is_repeat_slice(frame: &Frame, height: u16) -> bool {
    frame.is_equivalent(&RepeatSlice::new(height).as_frame(frame.picture_index))
}

type Bits<'a> = BitWriter<ByteWriter<&'a mut Vec<u8>>>;

/// Returns a NAL unit with the bits of `write_fields` and then `data`.
fn build_unit(
    header: u8,
    data: &[u8],
    write_fields: impl FnOnce(&mut Bits) -> io::Result<()>,
) -> Vec<u8> {
    let mut unit = vec![header];
    let mut bits = BitWriter::new(ByteWriter::new(&mut unit));
    (write_fields(&mut bits).and_then(|()| bits.into_writer().write_all(data)))
        .expect("each value fits its field, and writing to a Vec does not fail");
    unit
}

/// Writes each of `values` as an unsigned Exp-Golomb code.
fn write_codes(bits: &mut impl BitWrite, values: &[u32]) -> io::Result<()> {
    values.iter().try_for_each(|&value| bits.write_ue(value))
}
