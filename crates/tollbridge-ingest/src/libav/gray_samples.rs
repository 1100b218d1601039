//! Measures how much of a picture has the gray that libavcodec substitutes for a missing reference.

use ffmpeg_next::{Frame, ffi};

/// The number of sampled rows, and of sampled columns.
const GRID_SIZE: i32 = 64;
/// The largest distance of Y, U and V from 128, at 8 bits.
const TOLERANCES: [i32; 3] = [8, 2, 2];

/// Returns the share of the samples of `picture` that are near the middle of each component's range.
pub(crate) fn measure_gray_share(picture: &Frame) -> f64 {
    // SAFETY: the pointer is valid while `picture` lives, and a descriptor is static.
    let (frame, descriptor) = unsafe {
        let frame = &*picture.as_ptr();
        let format = std::mem::transmute::<std::ffi::c_int, ffi::AVPixelFormat>(frame.format);
        (frame, ffi::av_pix_fmt_desc_get(format).as_ref().expect("a decoded picture has a format"))
    };
    let read_sample = |component: usize, mut x: i32, mut y: i32| {
        if component > 0 {
            (x, y) = (x >> descriptor.log2_chroma_w, y >> descriptor.log2_chroma_h);
        }
        let (mut planes, mut sample) = (frame.data.map(|plane| plane.cast_const()), 0);
        // SAFETY: the format has `component`, the position is within its plane, and the call writes
        // one sample.
        unsafe {
            let (planes, strides) = (planes.as_mut_ptr(), frame.linesize.as_ptr());
            let component = component as i32;
            ffi::av_read_image_line(
                &mut sample,
                planes,
                strides,
                descriptor,
                x,
                y,
                component,
                1,
                0,
            );
        }
        (i32::from(sample) << 8) >> descriptor.comp[component].depth
    };
    let is_gray = |index: &i32| {
        let x = index % GRID_SIZE * frame.width / GRID_SIZE;
        let y = index / GRID_SIZE * frame.height / GRID_SIZE;
        (0..descriptor.nb_components.into())
            .zip(TOLERANCES)
            .all(|(component, tolerance)| (read_sample(component, x, y) - 128).abs() <= tolerance)
    };
    let sample_count = GRID_SIZE * GRID_SIZE;
    (0..sample_count).filter(is_gray).count() as f64 / f64::from(sample_count)
}
