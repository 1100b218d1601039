//! A safe wrapper of libvpx's VP9 encoder.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::{ptr, slice};

use vpx_sys::vp8e_enc_control_id as Control;
use vpx_sys::*;

use super::EncoderError;
use super::raw::{Picture, get_width};

const MAX_QUANTIZER: u8 = 63;
/// Only the last frame is a reference. The other two would cost 15 % more CPU time and gain little.
const INTER_FRAME_FLAGS: u32 =
    VP8_EFLAG_NO_REF_GF | VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_GF | VP8_EFLAG_NO_UPD_ARF;

/// What a frame predicts from.
#[derive(Clone, Copy)]
pub(super) enum Reference<'a> {
    /// Nothing: it is a keyframe.
    None,
    /// The encoder's frames since its last frame with another kind of reference.
    EarlierFrames,
    /// Only this picture, which another encoder's frame decodes to.
    Picture(&'a Picture),
}

/// One stream of one picture size, with quantizers that the caller chooses.
pub(super) struct VpxEncoder {
    context: Box<vpx_codec_ctx_t>,
    // libvpx keeps a pointer to the configuration.
    config: Box<vpx_codec_enc_cfg_t>,
    frame_count: i64,
}

// SAFETY: libvpx keeps no thread-local state, and `&mut self` serializes all calls.
unsafe impl Send for VpxEncoder {}

impl VpxEncoder {
    /// Creates an encoder for pictures of `height` rows.
    pub(super) fn new(height: u32, thread_count: usize) -> Result<Self, EncoderError> {
        let config = build_config(height, thread_count);
        let mut encoder = Self { context: Box::default(), config, frame_count: 0 };
        // SAFETY: both boxes outlive the codec instance.
        check_result(unsafe {
            let (context, config) = (&mut *encoder.context, &*encoder.config);
            let version = VPX_ENCODER_ABI_VERSION as _;
            vpx_codec_enc_init_ver(context, vpx_codec_vp9_cx(), config, 0, version)
        })?;
        for (control, value) in [
            (Control::VP9E_SET_AQ_MODE, 0),
            (Control::VP9E_SET_ROW_MT, 1),
            // Two threads share the rows of a tile. Further tiles would cost a VMAF point.
            (Control::VP9E_SET_TILE_COLUMNS, thread_count.div_ceil(2).ilog2() as c_int),
            (Control::VP9E_SET_COLOR_SPACE, vpx_color_space::VPX_CS_BT_709 as c_int),
        ] {
            encoder.set_integer_control(control, value)?;
        }
        Ok(encoder)
    }

    pub(super) fn get_height(&self) -> u32 {
        self.config.g_h
    }

    /// Sets libvpx's speed, from 4 to 9, for the next frames.
    pub(super) fn set_speed(&mut self, speed: u8) -> Result<(), EncoderError> {
        self.set_integer_control(Control::VP8E_SET_CPUUSED, speed.into())
    }

    /// Encodes a picture of the encoder's height into one shown frame.
    pub(super) fn encode_picture(
        &mut self,
        picture: &Picture,
        quantizer: u8,
        reference: Reference,
    ) -> Result<Vec<u8>, EncoderError> {
        let flags = match reference {
            Reference::None => VPX_EFLAG_FORCE_KF,
            Reference::EarlierFrames => INTER_FRAME_FLAGS,
            Reference::Picture(reference) => {
                self.replace_last_frame(reference)?;
                INTER_FRAME_FLAGS
            }
        };
        let image = self.wrap_picture(picture);
        self.config.rc_min_quantizer = quantizer.into();
        self.config.rc_max_quantizer = quantizer.into();
        self.frame_count += 1;
        let context = &mut *self.context;
        // SAFETY: libvpx only reads the picture, during the call. The packet stays valid until the
        // next call on the context, and its kind selects the member of the union.
        unsafe {
            check_result(vpx_codec_enc_config_set(context, &*self.config))?;
            let (flags, deadline) = (flags as _, VPX_DL_REALTIME as _);
            check_result(vpx_codec_encode(context, &image, self.frame_count, 1, flags, deadline))?;
            let packet = (vpx_codec_get_cx_data(context, &mut ptr::null()).as_ref())
                .filter(|packet| packet.kind == vpx_codec_cx_pkt_kind::VPX_CODEC_CX_FRAME_PKT)
                .ok_or_else(|| EncoderError::Video("a picture has no frame".into()))?;
            let frame = packet.data.frame;
            Ok(slice::from_raw_parts(frame.buf.cast(), frame.sz as _).to_vec())
        }
    }

    /// Returns the picture that the last frame decodes to.
    pub(super) fn read_reconstruction(&mut self) -> Result<Picture, EncoderError> {
        let (width, height) = (self.config.g_w as usize, self.config.g_h);
        // SAFETY: the image stays valid until the next call on the context.
        let image = unsafe { vpx_codec_get_preview_frame(&mut *self.context).as_ref() }
            .ok_or_else(|| EncoderError::Video("a frame has no reconstruction".into()))?;
        let mut data = Vec::with_capacity(Picture::get_byte_count(height));
        for (plane, divisor) in [1, 2, 2].into_iter().enumerate() {
            for row in 0..height as usize / divisor {
                // SAFETY: the image has the configured size, in planar YUV 4:2:0.
                data.extend_from_slice(unsafe {
                    let start = image.planes[plane].add(row * image.stride[plane] as usize);
                    slice::from_raw_parts(start, width / divisor)
                });
            }
        }
        Ok(Picture::new(height, data).expect("the encoder has the size of a picture"))
    }

    fn replace_last_frame(&mut self, picture: &Picture) -> Result<(), EncoderError> {
        if self.frame_count == 0 {
            // libvpx allocates its reference frames with a keyframe.
            self.encode_picture(picture, MAX_QUANTIZER, Reference::None)?;
        }
        let img = self.wrap_picture(picture);
        let mut frame = vpx_ref_frame_t { frame_type: vpx_ref_frame_type::VP8_LAST_FRAME, img };
        let control = vp8_com_control_id::VP8_SET_REFERENCE as c_int;
        // SAFETY: the control takes this structure, and copies the picture during the call.
        check_result(unsafe { vpx_codec_control_(&mut *self.context, control, &raw mut frame) })
    }

    /// Returns an image that points into `picture`.
    fn wrap_picture(&self, picture: &Picture) -> vpx_image_t {
        assert_eq!(picture.get_height(), self.get_height());
        let (mut image, format) = (vpx_image_t::default(), vpx_img_fmt::VPX_IMG_FMT_I420);
        let data = picture.get_data().as_ptr().cast_mut();
        // SAFETY: the picture has the configured size.
        unsafe { vpx_img_wrap(&mut image, format, self.config.g_w, self.config.g_h, 1, data) };
        image
    }

    fn set_integer_control(&mut self, control: Control, value: c_int) -> Result<(), EncoderError> {
        // SAFETY: this module passes only controls that take an int.
        check_result(unsafe { vpx_codec_control_(&mut *self.context, control as c_int, value) })
    }
}

impl Drop for VpxEncoder {
    fn drop(&mut self) {
        // SAFETY: libvpx accepts a context that is initialized or zeroed.
        unsafe { vpx_codec_destroy(&mut *self.context) };
    }
}

fn build_config(height: u32, thread_count: usize) -> Box<vpx_codec_enc_cfg_t> {
    let mut config = Box::<vpx_codec_enc_cfg_t>::default();
    // SAFETY: `config` is a valid, writable configuration.
    unsafe { vpx_codec_enc_config_default(vpx_codec_vp9_cx(), &mut *config, 0) };
    (config.g_w, config.g_h) = (get_width(height), height);
    config.g_timebase = vpx_rational { num: 1, den: 25 };
    config.g_threads = thread_count as u32;
    config.g_lag_in_frames = 0;
    // A frame then depends only on the pixels of its references. That lets it predict from another
    // encoder's frame, and lets the muxer hide frames and insert repeats.
    config.g_error_resilient = 1;
    config.kf_mode = vpx_kf_mode::VPX_KF_DISABLED;
    // The CBR mode takes shortcuts in its mode search that cost about one VMAF point.
    config.rc_end_usage = vpx_rc_mode::VPX_VBR;
    config.kf_max_dist = 1 << 30;
    (config.rc_dropframe_thresh, config.rc_resize_allowed) = (0, 0);
    config
}

fn check_result(result: vpx_codec_err_t) -> Result<(), EncoderError> {
    if result == VPX_CODEC_OK {
        return Ok(());
    }
    // SAFETY: libvpx returns a static string for every code.
    let message = unsafe { CStr::from_ptr(vpx_codec_err_to_string(result)) };
    Err(EncoderError::Video(message.to_string_lossy().into_owned()))
}
