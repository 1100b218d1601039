//! Encodes frames of given kinds and quantizers with libx264's public interface, without delay.
//!
//! x264 holds back as many pictures as it allows B frames and further threads, and takes no more input
//! once it has been flushed. *Fillers* therefore push the last frames of a chunk out. A filler is a P
//! frame whose macroblocks are all marked as constant, so it equals the anchor before it, and the
//! stream stays exact without it. See journal/h264-layers.md.
#![allow(unsafe_code)]

use std::ffi::{CString, c_int};
use std::mem::MaybeUninit;
use std::ptr::{self, NonNull};
use std::slice;
use std::sync::Arc;

use tollbridge_media::encoder::Picture;
use tollbridge_media::h264::{FrameKind, MAX_QP, get_level, is_repeat_slice};

use super::ladder::SPEED_OPTIONS;
use super::slices::{CodedFrame, SliceReader};
use super::structure::MAX_GROUP_LENGTH;

#[allow(dead_code, non_camel_case_types, non_upper_case_globals)]
mod ffi {
    include!(concat!(env!("OUT_DIR"), "/x264.rs"));
}

/// The options that the viewer's parameter sets and slice headers assume, and those that turn off
/// x264's own decisions. Constant-QP mode permits the QPs between its I and B values, here 11 to 51.
const FIXED_OPTIONS: &str = "ref=1 b-pyramid=normal weightp=0 weightb=0 direct=spatial 8x8dct=1 \
    cabac=1 deblock=0:0 chroma-qp-offset=0 keyint=infinite scenecut=0 b-adapt=0 sync-lookahead=0 \
    force-cfr=1 fps=60 qp=31 ipratio=10 pbratio=10 repeat-headers=0 annexb=0 log=0";
/// The length before each NAL unit.
const LENGTH_BYTES: usize = 4;
/// The timestamp of a filler is odd, and that of any other frame even.
const TIMESTAMP_STEP: i64 = 2;

/// One picture to encode.
#[derive(Clone)]
pub(super) struct FrameRequest {
    pub(super) picture: Arc<Picture>,
    pub(super) picture_index: u8,
    pub(super) kind: FrameKind,
    pub(super) qp: u8,
    /// An index of [`SPEED_OPTIONS`].
    pub(super) speed_level: usize,
}

pub(super) struct X264Encoder {
    handle: NonNull<ffi::x264_t>,
    height: u32,
    /// For each speed level, the parameters of B frames and of anchors. x264 keeps pointers to them.
    parameters: Vec<[ffi::x264_param_t; 2]>,
    /// `X264_MBINFO_CONSTANT` for each macroblock. x264 keeps pointers to it.
    constant_flags: Vec<u8>,
    slices: SliceReader,
    next_timestamp: i64,
}

// SAFETY: x264 does not bind an encoder to a thread, and each call has exclusive access to it.
unsafe impl Send for X264Encoder {}

impl X264Encoder {
    pub(super) fn open(height: u32, thread_count: usize) -> Result<Self, String> {
        let mut parameters = MaybeUninit::uninit();
        // SAFETY: the call initializes every field, and fails only for unknown names.
        let mut parameters = unsafe {
            let (preset, tuning) = (c"medium".as_ptr(), c"psnr".as_ptr());
            ffi::x264_param_default_preset(parameters.as_mut_ptr(), preset, tuning);
            parameters.assume_init()
        };
        (parameters.i_width, parameters.i_height) = ((height * 16 / 9) as c_int, height as c_int);
        parameters.analyse.b_mb_info = 1;
        let (level, b_frame_count) = (get_level(height as u16), MAX_GROUP_LENGTH - 1);
        let options = format!("level={level} bframes={b_frame_count} threads={thread_count}");
        parse_options(&mut parameters, &format!("{FIXED_OPTIONS} {options}"))?;
        // SAFETY: the parameters are initialized, and the encoder copies them.
        let handle = NonNull::new(unsafe { ffi::x264_encoder_open(&mut parameters) })
            .ok_or_else(|| format!("x264 refuses {height} rows with {options}"))?;
        let macroblock_count = height.div_ceil(16) * (height * 16 / 9).div_ceil(16);
        let mut encoder = Self {
            handle,
            height,
            parameters: Vec::new(),
            constant_flags: vec![ffi::X264_MBINFO_CONSTANT as u8; macroblock_count as usize],
            slices: SliceReader::default(),
            next_timestamp: 0,
        };
        // SAFETY: the encoder is open, and writes its validated parameters.
        unsafe { ffi::x264_encoder_parameters(handle.as_ptr(), &mut parameters) };
        for level_options in SPEED_OPTIONS {
            let mut pair = [parameters; 2];
            for (parameters, options) in pair.iter_mut().zip(level_options) {
                parse_options(parameters, options)?;
            }
            encoder.parameters.push(pair);
        }
        encoder.read_parameter_sets()?;
        Ok(encoder)
    }

    pub(super) fn get_height(&self) -> u32 {
        self.height
    }

    /// Encodes `requests`, which are in display order and end with an anchor, and returns their frames
    /// in decoding order. An anchor's bytes depend only on the anchors since the last keyframe.
    pub(super) fn encode_frames(
        &mut self,
        requests: &[FrameRequest],
    ) -> Result<Vec<CodedFrame>, String> {
        let Some(last_request) = requests.last() else { return Ok(Vec::new()) };
        let (mut request_timestamps, mut outputs) = (Vec::new(), Vec::new());
        for request in requests {
            request_timestamps.push(self.next_timestamp);
            outputs.extend(self.push_picture(request, false)?);
            // The next anchor would otherwise start its search from this one's motion vectors.
            if request.kind.is_anchor() {
                outputs.extend(self.push_picture(request, true)?);
            }
        }
        // SAFETY: the encoder is open.
        let delay = unsafe { ffi::x264_encoder_maximum_delayed_frames(self.handle.as_ptr()) };
        for _ in 1..delay {
            outputs.extend(self.push_picture(last_request, true)?);
        }
        let match_request = |(timestamp, frame): (i64, CodedFrame)| {
            let request = &requests[request_timestamps.binary_search(&timestamp).ok()?];
            ((frame.kind, frame.qp) == (request.kind, request.qp))
                .then_some(CodedFrame { picture_index: request.picture_index, ..frame })
        };
        let frames: Vec<_> = outputs.into_iter().filter_map(match_request).collect();
        if frames.len() != requests.len() {
            let (count, expected_count) = (frames.len(), requests.len());
            return Err(format!(
                "x264 has encoded {count} of {expected_count} frames as requested"
            ));
        }
        Ok(frames)
    }

    /// Returns the frame that x264 outputs in return, with its timestamp, unless that is a filler.
    fn push_picture(
        &mut self,
        request: &FrameRequest,
        is_filler: bool,
    ) -> Result<Option<(i64, CodedFrame)>, String> {
        let mut input = self.build_input(request, is_filler);
        self.next_timestamp += TIMESTAMP_STEP;
        let mut output = input;
        let (mut units, mut unit_count) = (ptr::null_mut(), 0);
        // SAFETY: the planes have the encoder's size, and x264 copies them during the call. The
        // parameters and the flags live as long as the encoder. The units last until the next call.
        let units = unsafe {
            let handle = self.handle.as_ptr();
            let result = ffi::x264_encoder_encode(
                handle,
                &mut units,
                &mut unit_count,
                &mut input,
                &mut output,
            );
            if result < 0 {
                return Err(format!("x264 has returned {result} for a {:?} frame", request.kind));
            }
            list_units(units, unit_count)
        };
        let Some(unit) = units.last() else { return Ok(None) };
        let frame = self.slices.read_frame(unit)?;
        if output.i_pts % TIMESTAMP_STEP == 0 {
            return Ok(Some((output.i_pts, frame)));
        }
        match is_repeat_slice(&frame.as_frame(), self.height as u16) {
            true => Ok(None),
            false => Err("x264 has not skipped the macroblocks that are marked as constant".into()),
        }
    }

    fn build_input(&mut self, request: &FrameRequest, is_filler: bool) -> ffi::x264_picture_t {
        let picture = &request.picture;
        assert_eq!(picture.get_height(), self.height, "the caller scales each picture");
        let mut input = MaybeUninit::uninit();
        // SAFETY: the call initializes every field.
        let mut input = unsafe {
            ffi::x264_picture_init(input.as_mut_ptr());
            input.assume_init()
        };
        let (luma, chroma) = picture.get_data().split_at(picture.get_data().len() * 2 / 3);
        let (blue, red) = chroma.split_at(chroma.len() / 2);
        let width = picture.get_width() as c_int;
        input.img = ffi::x264_image_t {
            i_csp: ffi::X264_CSP_I420 as c_int,
            i_plane: 3,
            i_stride: [width, width / 2, width / 2, 0],
            plane: [luma.as_ptr(), blue.as_ptr(), red.as_ptr(), ptr::null()]
                .map(<*const _>::cast_mut),
        };
        let (kind, qp) =
            if is_filler { (FrameKind::P, MAX_QP) } else { (request.kind, request.qp) };
        input.i_type = match kind {
            FrameKind::Keyframe => ffi::X264_TYPE_IDR,
            FrameKind::P => ffi::X264_TYPE_P,
            FrameKind::ReferenceB => ffi::X264_TYPE_BREF,
            FrameKind::B => ffi::X264_TYPE_B,
        } as c_int;
        input.i_qpplus1 = c_int::from(qp) + 1;
        input.i_pts = self.next_timestamp + i64::from(is_filler);
        if is_filler {
            input.prop.mb_info = self.constant_flags.as_mut_ptr();
        } else {
            let pairs = self.parameters.as_mut_ptr().wrapping_add(request.speed_level);
            assert!(request.speed_level < self.parameters.len(), "the caller limits the level");
            input.param = pairs.cast::<ffi::x264_param_t>().wrapping_add(kind.is_anchor().into());
        }
        input
    }

    fn read_parameter_sets(&mut self) -> Result<(), String> {
        let (mut units, mut unit_count) = (ptr::null_mut(), 0);
        // SAFETY: the encoder is open, and the units last until its next call.
        let units = unsafe {
            if ffi::x264_encoder_headers(self.handle.as_ptr(), &mut units, &mut unit_count) < 0 {
                return Err("x264 cannot write its parameter sets".into());
            }
            list_units(units, unit_count)
        };
        units.iter().try_for_each(|unit| self.slices.read_parameter_set(unit))
    }
}

impl Drop for X264Encoder {
    fn drop(&mut self) {
        // SAFETY: the encoder is open, and is closed before the fields that it points to are dropped.
        unsafe { ffi::x264_encoder_close(self.handle.as_ptr()) };
    }
}

/// Applies `options`, which are pairs `name=value` between spaces.
fn parse_options(parameters: &mut ffi::x264_param_t, options: &str) -> Result<(), String> {
    for option in options.split_whitespace() {
        let mut parse_option = || {
            let (name, value) = option.split_once('=')?;
            let (name, value) = (CString::new(name).ok()?, CString::new(value).ok()?);
            // SAFETY: the strings are terminated, and no option in use keeps a pointer to them.
            Some(unsafe { ffi::x264_param_parse(parameters, name.as_ptr(), value.as_ptr()) })
        };
        if parse_option() != Some(0) {
            return Err(format!("x264 refuses the option {option}"));
        }
    }
    Ok(())
}

/// Returns the bytes of each NAL unit, after its length.
///
/// # Safety
///
/// `units` and `count` must be the output of x264's last call, and `'a` must end before its next.
unsafe fn list_units<'a>(units: *const ffi::x264_nal_t, count: c_int) -> Vec<&'a [u8]> {
    let get_bytes = |index| {
        // SAFETY: the caller guarantees `count` units, each with `i_payload` bytes.
        unsafe {
            let unit = &*units.add(index);
            &slice::from_raw_parts(unit.p_payload, unit.i_payload as usize)[LENGTH_BYTES..]
        }
    };
    (0..count as usize).map(get_bytes).collect()
}
