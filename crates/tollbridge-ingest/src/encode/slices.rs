//! Takes the slice data out of x264's NAL units. The viewer writes headers of its own.

use h264_reader::Context;
use h264_reader::nal::pps::PicParameterSet;
use h264_reader::nal::slice::{SliceFamily, SliceHeader};
use h264_reader::nal::sps::SeqParameterSet;
use h264_reader::nal::{NalHeader, UnitType};
use h264_reader::rbsp::{BitReader, decode_nal};
use tollbridge_media::h264::{Frame, FrameKind};

/// A [`Frame`] that owns its data.
#[derive(Clone)]
pub(super) struct CodedFrame {
    pub(super) kind: FrameKind,
    pub(super) picture_index: u8,
    pub(super) qp: u8,
    pub(super) data: Vec<u8>,
}

impl CodedFrame {
    pub(super) fn as_frame(&self) -> Frame<'_> {
        Frame { kind: self.kind, picture_index: self.picture_index, qp: self.qp, data: &self.data }
    }
}

#[derive(Default)]
pub(super) struct SliceReader(Context);

impl SliceReader {
    /// Stores `unit` if it is a parameter set.
    pub(super) fn read_parameter_set(&mut self, unit: &[u8]) -> Result<(), String> {
        let (header, body) = split_unit(unit)?;
        let bits = BitReader::new(body.as_slice());
        match header.nal_unit_type() {
            UnitType::SeqParameterSet => {
                self.0.put_seq_param_set(SeqParameterSet::from_bits(bits).map_err(format_error)?);
            }
            UnitType::PicParameterSet => {
                let set = PicParameterSet::from_bits(&self.0, bits).map_err(format_error)?;
                self.0.put_pic_param_set(set);
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the frame of the slice `unit`, with picture index 0.
    pub(super) fn read_frame(&self, unit: &[u8]) -> Result<CodedFrame, String> {
        let (header, mut body) = split_unit(unit)?;
        let mut bits = BitReader::new(body.as_slice());
        let (slice, _, picture_set) =
            SliceHeader::from_bits(&self.0, &mut bits, header, None).map_err(format_error)?;
        let kind = match slice.slice_type.family {
            SliceFamily::I | SliceFamily::SI => FrameKind::Keyframe,
            SliceFamily::P | SliceFamily::SP => FrameKind::P,
            SliceFamily::B if header.nal_ref_idc() > 0 => FrameKind::ReferenceB,
            SliceFamily::B => FrameKind::B,
        };
        let qp = (26 + picture_set.pic_init_qp_minus26 + slice.slice_qp_delta) as u8;
        let data = body.split_off(bits.bits_read().div_ceil(8) as usize);
        Ok(CodedFrame { kind, picture_index: 0, qp, data })
    }
}

/// Returns the header of `unit`, and its other bytes without emulation prevention.
fn split_unit(unit: &[u8]) -> Result<(NalHeader, Vec<u8>), String> {
    let header = NalHeader::new(unit.first().copied().unwrap_or(0)).map_err(format_error)?;
    Ok((header, decode_nal(unit).map_err(format_error)?.into_owned()))
}

fn format_error(error: impl std::fmt::Debug) -> String {
    format!("x264 has written an invalid NAL unit: {error:?}")
}
