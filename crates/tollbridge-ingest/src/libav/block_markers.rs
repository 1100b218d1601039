//! Detects pictures that a decoder has not written completely.
//!
//! A corrupt HEVC slice usually ends early. libavcodec then leaves the remaining blocks as they were in
//! the buffer, and sets no flag. So each buffer gets markers, which an intact picture overwrites.

use std::ffi::c_int;

use ffmpeg_next::{Frame, codec, ffi};

/// Arbitrary bytes, which are also valid samples of 10 bits.
const MARKER: [u8; 8] = [0x81, 0x01, 0xfe, 0x02, 0x3c, 0x00, 0xc5, 0x03];
/// The size of the smallest coding tree block.
const ROW_INTERVAL: usize = 16;

/// Call it before `context` is opened.
pub(crate) fn enable_block_markers(context: &mut codec::Context) {
    // SAFETY: the user may set this callback, which is as thread-safe as the default one.
    unsafe { (*context.as_mut_ptr()).get_buffer2 = Some(allocate_marked_frame) };
}

pub(crate) fn has_undecoded_block(picture: &Frame) -> bool {
    // SAFETY: the pointers are within the first plane, and a byte array needs no alignment.
    unsafe { list_marker_addresses(&*picture.as_ptr()).any(|address| *address == MARKER) }
}

unsafe extern "C" fn allocate_marked_frame(
    context: *mut ffi::AVCodecContext,
    frame: *mut ffi::AVFrame,
    flags: c_int,
) -> c_int {
    // SAFETY: libavcodec passes valid pointers, and no other thread has the new buffer yet.
    unsafe {
        let result = ffi::avcodec_default_get_buffer2(context, frame, flags);
        if result >= 0 {
            // The frame still has its coded size, and is later cropped to that of the context.
            let mut visible = *frame;
            visible.width = visible.width.min((*context).width);
            visible.height = visible.height.min((*context).height);
            list_marker_addresses(&visible).for_each(|address| *address = MARKER);
        }
        result
    }
}

/// Returns the end of one line in each row of blocks. A slice that ends early leaves the end of a row.
fn list_marker_addresses(frame: &ffi::AVFrame) -> impl Iterator<Item = *mut [u8; MARKER.len()]> {
    // SAFETY: a decoder's frame has a valid pixel format, and the function only computes.
    let row_bytes = unsafe {
        ffi::av_image_get_linesize(
            std::mem::transmute::<c_int, ffi::AVPixelFormat>(frame.format),
            frame.width,
            0,
        )
    };
    let column = row_bytes as isize - MARKER.len() as isize;
    let rows = (0..frame.height as isize).rev().step_by(ROW_INTERVAL).filter(move |_| column >= 0);
    rows.map(move |row| {
        frame.data[0].wrapping_offset(row * frame.linesize[0] as isize + column).cast()
    })
}
