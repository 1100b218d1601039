//! A safe wrapper of libvpx's VP9 encoder in its scalable mode.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::{mem, ptr, slice};

use tollbridge_proto::LAYER_COUNT;
use vpx_sys::vp8e_enc_control_id as Control;
use vpx_sys::vp9e_temporal_layering_mode::VP9E_TEMPORAL_LAYERING_MODE_BYPASS as BYPASS_MODE;
use vpx_sys::*;

use super::EncoderError;
use super::ladder::LayerFormat;
use super::raw::{Picture, get_width};

/// The VP9 frames of one picture, base layer first.
pub(super) type LayerFrames = [Vec<u8>; LAYER_COUNT];

/// Five spatial layers with quantizers that the caller chooses. Layer `k` keeps its last frame in
/// reference slot `k`, and predicts from that and from layer `k - 1` of the same picture.
pub(super) struct VpxEncoder {
    context: Box<vpx_codec_ctx_t>,
    // libvpx keeps a pointer to the configuration.
    config: Box<vpx_codec_enc_cfg_t>,
    formats: [LayerFormat; LAYER_COUNT],
    picture_count: i64,
}

// SAFETY: libvpx keeps no thread-local state, and `&mut self` serializes all calls.
unsafe impl Send for VpxEncoder {}

impl VpxEncoder {
    /// Creates an encoder for input pictures of `height` rows.
    pub(super) fn new(
        height: u32,
        formats: [LayerFormat; LAYER_COUNT],
        thread_count: usize,
    ) -> Result<Self, EncoderError> {
        let config = build_config(height, thread_count);
        let mut encoder = Self { context: Box::default(), config, formats, picture_count: 0 };
        // SAFETY: both boxes outlive the codec instance.
        let result = unsafe {
            let (context, config) = (&mut *encoder.context, &*encoder.config);
            vpx_codec_enc_init_ver(
                context,
                vpx_codec_vp9_cx(),
                config,
                0,
                VPX_ENCODER_ABI_VERSION as _,
            )
        };
        check_result(result)?;
        for (control, value) in [
            (Control::VP9E_SET_SVC, 1),
            (Control::VP8E_SET_CPUUSED, formats[LAYER_COUNT - 1].speed),
            (Control::VP9E_SET_SVC_INTER_LAYER_PRED, 0), // 0 means on every picture.
            (Control::VP9E_SET_SVC_GF_TEMPORAL_REF, 0),
            (Control::VP9E_SET_AQ_MODE, 0),
            (Control::VP9E_SET_ROW_MT, 1),
            (Control::VP9E_SET_TILE_COLUMNS, 2),
            (Control::VP9E_SET_COLOR_SPACE, vpx_color_space::VPX_CS_BT_709 as c_int),
        ] {
            // SAFETY: each of these controls takes an int.
            check_result(unsafe {
                vpx_codec_control_(&mut *encoder.context, control as c_int, value)
            })?;
        }
        Ok(encoder)
    }

    pub(super) fn get_height(&self) -> u32 {
        self.config.g_h
    }

    pub(super) fn get_formats(&self) -> [LayerFormat; LAYER_COUNT] {
        self.formats
    }

    /// Encodes a picture of the encoder's height. The first picture must be a keyframe.
    pub(super) fn encode_picture(
        &mut self,
        picture: &Picture,
        quantizers: [u8; LAYER_COUNT],
        is_keyframe: bool,
    ) -> Result<LayerFrames, EncoderError> {
        assert_eq!(picture.get_height(), self.get_height());
        self.configure_layers(quantizers, is_keyframe)?;
        let mut image = vpx_image_t::default();
        let flags = if is_keyframe { VPX_EFLAG_FORCE_KF } else { 0 };
        // SAFETY: the picture has the configured size, and libvpx only reads it, during this call.
        check_result(unsafe {
            let data = picture.get_data().as_ptr().cast_mut();
            let (width, height) = (self.config.g_w, self.config.g_h);
            vpx_img_wrap(&mut image, vpx_img_fmt::VPX_IMG_FMT_I420, width, height, 1, data);
            vpx_codec_encode(
                &mut *self.context,
                &image,
                self.picture_count,
                1,
                flags as _,
                VPX_DL_REALTIME as _,
            )
        })?;
        self.picture_count += 1;
        let frames = self.read_superframe().and_then(split_superframe);
        frames.ok_or_else(|| EncoderError::Video("a picture has missing layers".into()))
    }

    fn configure_layers(
        &mut self,
        quantizers: [u8; LAYER_COUNT],
        is_keyframe: bool,
    ) -> Result<(), EncoderError> {
        // SAFETY: the structures hold only integers.
        let (mut parameters, mut layer_id, mut references): (
            vpx_svc_extra_cfg_t,
            vpx_svc_layer_id_t,
            vpx_svc_ref_frame_config_t,
        ) = unsafe { mem::zeroed() };
        parameters.temporal_layering_mode = BYPASS_MODE as c_int;
        for (layer, format) in self.formats.iter().enumerate() {
            parameters.min_quantizers[layer] = quantizers[layer].into();
            parameters.max_quantizers[layer] = quantizers[layer].into();
            parameters.scaling_factor_num[layer] = 1;
            parameters.scaling_factor_den[layer] = (self.get_height() / format.height) as c_int;
            parameters.speed_per_layer[layer] = format.speed;

            let lower = layer.saturating_sub(1) as c_int;
            references.lst_fb_idx[layer] = if is_keyframe { lower } else { layer as c_int };
            references.gld_fb_idx[layer] = lower;
            references.alt_fb_idx[layer] = if is_keyframe { layer as c_int } else { lower };
            references.update_buffer_slot[layer] = 1 << layer;
            references.reference_last[layer] = 1;
            references.reference_golden[layer] = c_int::from(layer > 0 && !is_keyframe);
            references.duration[layer] = 1;
        }
        // SAFETY: each control takes the structure that is passed to it.
        unsafe {
            self.set_control(Control::VP9E_SET_SVC_PARAMETERS, &mut parameters)?;
            self.set_control(Control::VP9E_SET_SVC_LAYER_ID, &mut layer_id)?;
            self.set_control(Control::VP9E_SET_SVC_REF_FRAME_CONFIG, &mut references)
        }
    }

    fn read_superframe(&mut self) -> Option<&[u8]> {
        // SAFETY: the packet stays valid until the next call on the context, which the borrow of
        // `self` prevents, and its kind selects the member of the union.
        unsafe {
            let packet = vpx_codec_get_cx_data(&mut *self.context, &mut ptr::null()).as_ref()?;
            (packet.kind == vpx_codec_cx_pkt_kind::VPX_CODEC_CX_FRAME_PKT).then(|| {
                slice::from_raw_parts(packet.data.frame.buf.cast(), packet.data.frame.sz as _)
            })
        }
    }

    /// # Safety
    /// `T` must be the structure that `control` takes.
    unsafe fn set_control<T>(
        &mut self,
        control: Control,
        value: &mut T,
    ) -> Result<(), EncoderError> {
        // SAFETY: the caller guarantees the type.
        let result = unsafe {
            vpx_codec_control_(&mut *self.context, control as c_int, ptr::from_mut(value))
        };
        check_result(result)
    }
}

impl Drop for VpxEncoder {
    fn drop(&mut self) {
        // SAFETY: libvpx accepts a context that is initialized or zeroed.
        unsafe { vpx_codec_destroy(&mut *self.context) };
    }
}

fn build_config(height: u32, thread_count: usize) -> Box<vpx_codec_enc_cfg_t> {
    // libvpx skips a layer without a rate. The value has no other effect at fixed quantizers.
    const LAYER_KBPS: u32 = 1000;
    let mut config = Box::<vpx_codec_enc_cfg_t>::default();
    // SAFETY: `config` is a valid, writable configuration.
    unsafe { vpx_codec_enc_config_default(vpx_codec_vp9_cx(), &mut *config, 0) };
    (config.g_w, config.g_h) = (get_width(height), height);
    config.g_timebase = vpx_rational { num: 1, den: 25 };
    config.g_threads = thread_count as u32;
    config.g_lag_in_frames = 0;
    // Otherwise a frame's entropy coding depends on the higher layers of the previous picture.
    config.g_error_resilient = 1;
    config.kf_mode = vpx_kf_mode::VPX_KF_DISABLED;
    config.ss_number_layers = LAYER_COUNT as u32;
    config.ts_number_layers = 1;
    config.temporal_layering_mode = BYPASS_MODE as c_int;
    // The CBR mode takes shortcuts in its mode search that cost about one VMAF point.
    config.rc_end_usage = vpx_rc_mode::VPX_VBR;
    (config.rc_min_quantizer, config.rc_max_quantizer) = (0, 63);
    (config.rc_dropframe_thresh, config.rc_resize_allowed) = (0, 0);
    config.layer_target_bitrate[..LAYER_COUNT].fill(LAYER_KBPS);
    config.ss_target_bitrate.fill(LAYER_KBPS);
    config.rc_target_bitrate = LAYER_KBPS * LAYER_COUNT as u32;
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

/// Splits a superframe by its trailing index (annex B of the VP9 specification).
fn split_superframe(superframe: &[u8]) -> Option<LayerFrames> {
    let (&marker, rest) = superframe.split_last()?;
    if marker & 0b1110_0111 != 0b1100_0000 | (LAYER_COUNT as u8 - 1) {
        return None;
    }
    let size_length = usize::from(marker >> 3 & 3) + 1;
    let (mut data, sizes) = rest.split_at(rest.len().checked_sub(size_length * LAYER_COUNT)?);
    let mut frames = LayerFrames::default();
    for (frame, size_bytes) in frames.iter_mut().zip(sizes.chunks(size_length)) {
        let size = size_bytes.iter().rfold(0, |size, &byte| size << 8 | usize::from(byte));
        *frame = data.split_off(..size)?.to_vec();
    }
    Some(frames)
}
