//! One decoder of libavcodec, with as many threads as its pictures need.

use std::mem;

use ffmpeg_next::codec::{Context, Id, decoder};
use ffmpeg_next::{Error, Frame, Packet};

use super::StreamFormat;
use crate::libav::{self, MAX_PICTURE_SIZE, MAX_PIXEL_COUNT};

/// Larger pictures are decoded on several threads. Each further thread delays them by one frame.
const PIXELS_PER_THREAD: u64 = 1280 * 720;
const MAX_THREAD_COUNT: u64 = 8;
/// The interval between pictures without timestamps, if the bitstream states no rate.
const DEFAULT_INTERVAL_MS: f64 = 40.0;

pub(super) fn check_picture_size((width, height): (i64, i64)) -> Result<(), String> {
    let (max_width, max_height) = MAX_PICTURE_SIZE;
    (width * height <= MAX_PIXEL_COUNT).then_some(()).ok_or_else(|| {
        format!("its pictures of {width}x{height} have more pixels than {max_width}x{max_height}")
    })
}

pub(super) struct Codec {
    decoder: decoder::Opened,
    thread_count: u64,
    /// The time at which the last frame ends.
    next_ms: Option<f64>,
}

impl Codec {
    pub(super) fn open(format: &StreamFormat) -> Result<Self, String> {
        let id = format.parameters.id();
        Self::open_with_threads(format, 1)
            .map_err(|error| format!("the {} codec {}: {error}", format.kind, id.name()))
    }

    fn open_with_threads(format: &StreamFormat, thread_count: u64) -> Result<Self, Error> {
        let mut decoder = Context::from_parameters(format.parameters.clone())?.decoder();
        decoder.set_packet_time_base((1, 1000));
        if format.parameters.id() == Id::HEVC {
            libav::enable_block_markers(&mut decoder);
        }
        let mut options = libav::build_options(&[
            ("threads", &thread_count.to_string()),
            ("max_pixels", &MAX_PIXEL_COUNT.to_string()),
        ]);
        format.options.iter().for_each(|(name, value)| options.set(name, value));
        let decoder = decoder.open_as_with(format.parameters.id(), options)?;
        Ok(Self { decoder, thread_count, next_ms: None })
    }

    pub(super) fn get_picture_size(&self) -> (i64, i64) {
        libav::get_decoded_size(&self.decoder)
    }

    /// Returns the frames that are ready after `packet`, each with its time as `pts`, and any errors.
    pub(super) fn decode_packet(
        &mut self,
        format: &StreamFormat,
        packet: &Packet,
    ) -> Vec<Result<Frame, Error>> {
        let error = self.decoder.send_packet(packet).err();
        let size @ (width, height) = self.get_picture_size();
        let thread_count =
            ((width * height) as u64).div_ceil(PIXELS_PER_THREAD).min(MAX_THREAD_COUNT);
        // A decoder on one thread shows a new size with the packet that has the parameter sets, so
        // its successor can start with that packet.
        if self.thread_count == 1
            && thread_count > 1
            && check_picture_size(size).is_ok()
            && let Ok(successor) = Self::open_with_threads(format, thread_count)
        {
            let mut results = mem::replace(self, successor).drain_frames();
            results.retain(|result| result.as_ref().is_ok_and(|frame| frame.pts() < packet.pts()));
            results.extend(self.decode_packet(format, packet));
            return results;
        }
        self.next_ms = self.next_ms.or(packet.pts().map(|time_ms| time_ms as f64));
        error.map(Err).into_iter().chain(self.receive_frames()).collect()
    }

    /// Returns the frames that the decoder still holds.
    pub(super) fn drain_frames(mut self) -> Vec<Result<Frame, Error>> {
        let mut results = self.receive_frames();
        // It fails only for a decoder that has ended already.
        let _ = self.decoder.send_eof();
        results.extend(self.receive_frames());
        results
    }

    fn receive_frames(&mut self) -> Vec<Result<Frame, Error>> {
        let mut results = Vec::new();
        loop {
            let mut frame = libav::create_frame();
            match libav::convert_receive_result(self.decoder.receive_frame(&mut frame)) {
                Ok(true) => results.push(Ok(self.assign_time(frame))),
                Ok(false) => return results,
                // A decoder may repeat an error for ever, or have further frames after it.
                Err(_) if results.last().is_some_and(Result::is_err) => return results,
                Err(error) => results.push(Err(error)),
            }
        }
    }

    /// A frame without a timestamp follows the previous one.
    fn assign_time(&mut self, mut frame: Frame) -> Frame {
        let time_ms =
            frame.timestamp().map(|time_ms| time_ms as f64).or(self.next_ms).unwrap_or(0.0);
        let duration_ms = libav::get_sound_duration(&frame)
            .or(self.decoder.frame_rate().map(|rate| 1000.0 / f64::from(rate)))
            .filter(|duration_ms| duration_ms.is_normal())
            .unwrap_or(DEFAULT_INTERVAL_MS);
        self.next_ms = Some(time_ms + duration_ms);
        frame.set_pts(Some(time_ms.round() as i64));
        frame
    }
}
