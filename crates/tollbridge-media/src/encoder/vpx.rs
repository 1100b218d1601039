//! A safe wrapper of libvpx's VP9 encoder in its scalable mode.
#![allow(unsafe_code)]

use std::ffi::{CStr, c_int};
use std::{mem, ptr, slice};

use tollbridge_proto::LAYER_COUNT;
use vpx_sys::vp8e_enc_control_id as Control;
use vpx_sys::vp9e_temporal_layering_mode::VP9E_TEMPORAL_LAYERING_MODE_BYPASS as BYPASS_MODE;
use vpx_sys::*;

use super::raw::{Picture, get_width};
use super::{EncoderError, ladder};

const SPEED: c_int = 7;
const MIN_QUANTIZER: u32 = 2;
const MAX_QUANTIZER: u32 = 63;

pub(super) struct VpxEncoder {
    context: Box<vpx_codec_ctx_t>,
    // libvpx keeps a pointer to the configuration.
    config: Box<vpx_codec_enc_cfg_t>,
    time_ms: i64,
}

// SAFETY: libvpx keeps no thread-local state, and `&mut self` serializes all calls.
unsafe impl Send for VpxEncoder {}

impl VpxEncoder {
    pub(super) fn new(
        height: u32,
        thread_count: usize,
        kbps: [u32; LAYER_COUNT],
    ) -> Result<Self, EncoderError> {
        let mut config = Box::<vpx_codec_enc_cfg_t>::default();
        // SAFETY: `config` is a valid, writable configuration.
        unsafe { vpx_codec_enc_config_default(vpx_codec_vp9_cx(), &mut *config, 0) };
        (config.g_w, config.g_h) = (get_width(height), height);
        config.g_timebase = vpx_rational { num: 1, den: 1000 };
        config.g_threads = thread_count as u32;
        config.g_lag_in_frames = 0;
        config.g_error_resilient = 1;
        config.kf_mode = vpx_kf_mode::VPX_KF_DISABLED;
        config.ss_number_layers = LAYER_COUNT as u32;
        config.ts_number_layers = 1;
        config.temporal_layering_mode = BYPASS_MODE as c_int;
        config.rc_end_usage = vpx_rc_mode::VPX_CBR;
        (config.rc_min_quantizer, config.rc_max_quantizer) = (MIN_QUANTIZER, MAX_QUANTIZER);
        (config.rc_buf_initial_sz, config.rc_buf_optimal_sz, config.rc_buf_sz) = (150, 180, 300);
        (config.rc_undershoot_pct, config.rc_overshoot_pct) = (100, 15);
        (config.rc_dropframe_thresh, config.rc_resize_allowed) = (0, 0);
        config.layer_target_bitrate[..LAYER_COUNT].copy_from_slice(&kbps);
        config.ss_target_bitrate = kbps;
        config.rc_target_bitrate = kbps.iter().sum();

        let mut encoder = Self { context: Box::default(), config, time_ms: 0 };
        // SAFETY: both boxes outlive the codec instance.
        let result = unsafe {
            let abi_version = VPX_ENCODER_ABI_VERSION as c_int;
            vpx_codec_enc_init_ver(
                &mut *encoder.context,
                vpx_codec_vp9_cx(),
                &*encoder.config,
                0,
                abi_version,
            )
        };
        encoder.check_result(result)?;
        for (control, value) in [
            (Control::VP9E_SET_SVC, 1),
            (Control::VP8E_SET_CPUUSED, SPEED),
            (Control::VP9E_SET_SVC_INTER_LAYER_PRED, 0),
            (Control::VP9E_SET_SVC_GF_TEMPORAL_REF, 0),
            (Control::VP9E_SET_AQ_MODE, 0),
            (Control::VP9E_SET_ROW_MT, 1),
            (Control::VP9E_SET_TILE_COLUMNS, 2),
            (Control::VP8E_SET_MAX_INTRA_BITRATE_PCT, 250),
            (Control::VP9E_SET_COLOR_SPACE, vpx_color_space::VPX_CS_BT_709 as c_int),
        ] {
            // SAFETY: each of these controls takes an int.
            let result =
                unsafe { vpx_codec_control_(&mut *encoder.context, control as c_int, value) };
            encoder.check_result(result)?;
        }
        // SAFETY: the structure holds only integers.
        let mut parameters: vpx_svc_extra_cfg_t = unsafe { mem::zeroed() };
        parameters.temporal_layering_mode = BYPASS_MODE as c_int;
        for (layer, divisor) in ladder::get_scale_divisors(height).into_iter().enumerate() {
            parameters.min_quantizers[layer] = MIN_QUANTIZER as c_int;
            parameters.max_quantizers[layer] = MAX_QUANTIZER as c_int;
            parameters.scaling_factor_num[layer] = 1;
            parameters.scaling_factor_den[layer] = divisor as c_int;
            parameters.speed_per_layer[layer] = SPEED;
        }
        // SAFETY: the control takes this structure.
        unsafe { encoder.set_control(Control::VP9E_SET_SVC_PARAMETERS, &mut parameters)? };
        Ok(encoder)
    }

    pub(super) fn get_height(&self) -> u32 {
        self.config.g_h
    }

    pub(super) fn encode_picture(
        &mut self,
        picture: &Picture,
        duration_ms: u8,
        is_keyframe: bool,
    ) -> Result<[Vec<u8>; LAYER_COUNT], EncoderError> {
        assert_eq!(picture.get_height(), self.get_height());
        // SAFETY: the structures hold only integers, and each control takes its structure.
        unsafe {
            let mut references: vpx_svc_ref_frame_config_t = mem::zeroed();
            for layer in 0..LAYER_COUNT {
                let lower = layer.saturating_sub(1) as c_int;
                references.lst_fb_idx[layer] = if is_keyframe { lower } else { layer as c_int };
                references.gld_fb_idx[layer] = lower;
                references.alt_fb_idx[layer] = lower;
                references.update_buffer_slot[layer] = 1 << layer;
                references.reference_last[layer] = 1;
                references.reference_golden[layer] = c_int::from(layer > 0 && !is_keyframe);
                references.duration[layer] = duration_ms.into();
            }
            self.set_control(
                Control::VP9E_SET_SVC_LAYER_ID,
                &mut mem::zeroed::<vpx_svc_layer_id_t>(),
            )?;
            self.set_control(Control::VP9E_SET_SVC_REF_FRAME_CONFIG, &mut references)?;
        }
        let mut image = vpx_image_t::default();
        let flags = if is_keyframe { VPX_EFLAG_FORCE_KF } else { 0 };
        // SAFETY: the picture has the configured size, and libvpx only reads it, during this call.
        let result = unsafe {
            let data = picture.get_data().as_ptr().cast_mut();
            vpx_img_wrap(
                &mut image,
                vpx_img_fmt::VPX_IMG_FMT_I420,
                self.config.g_w,
                self.config.g_h,
                1,
                data,
            );
            vpx_codec_encode(
                &mut *self.context,
                &image,
                self.time_ms,
                duration_ms.into(),
                flags.into(),
                VPX_DL_REALTIME.into(),
            )
        };
        self.check_result(result)?;
        self.time_ms += i64::from(duration_ms);
        self.read_superframe()
            .and_then(split_superframe)
            .ok_or_else(|| EncoderError::Video("a picture has missing layers".into()))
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
        self.check_result(result)
    }

    fn check_result(&mut self, result: vpx_codec_err_t) -> Result<(), EncoderError> {
        if result == VPX_CODEC_OK {
            return Ok(());
        }
        // SAFETY: libvpx returns a static string for every code.
        let message = unsafe { CStr::from_ptr(vpx_codec_err_to_string(result)) };
        Err(EncoderError::Video(message.to_string_lossy().into_owned()))
    }
}

impl Drop for VpxEncoder {
    fn drop(&mut self) {
        // SAFETY: libvpx accepts a context that is initialized or zeroed.
        unsafe { vpx_codec_destroy(&mut *self.context) };
    }
}

/// Splits a superframe by its trailing index (annex B of the VP9 specification).
fn split_superframe(superframe: &[u8]) -> Option<[Vec<u8>; LAYER_COUNT]> {
    let (&marker, rest) = superframe.split_last()?;
    if marker & 0b1110_0111 != 0b1100_0000 | (LAYER_COUNT as u8 - 1) {
        return None;
    }
    let size_length = usize::from(marker >> 3 & 3) + 1;
    let (mut data, sizes) = rest.split_at(rest.len().checked_sub(size_length * LAYER_COUNT)?);
    let mut frames = <[Vec<u8>; LAYER_COUNT]>::default();
    for (frame, size_bytes) in frames.iter_mut().zip(sizes.chunks(size_length)) {
        let size = size_bytes.iter().rfold(0, |size, &byte| size << 8 | usize::from(byte));
        *frame = data.split_off(..size)?.to_vec();
    }
    Some(frames)
}
