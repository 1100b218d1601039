//! The H.264 track of a segment: one group of pictures.

use std::ops::Range;

use ffmpeg_next::{Error, Packet, codec, color, encoder, format, frame, picture};
use tollbridge_media::transcode_protocol::VideoFormat;

use super::{Track, decode_packets, encode_frame};
use crate::libav::{FilterChain, build_options};

/// Returns the pictures of `input` within `range_ms`.
pub(super) fn transcode_track(
    input: &Track,
    range_ms: Range<i64>,
    format: VideoFormat,
) -> Result<Track, Error> {
    let packets = &input.packets;
    let [start, end] = [range_ms.start, range_ms.end]
        .map(|time_ms| packets.partition_point(|packet| packet.pts() < Some(time_ms)));
    let keyframe = packets.iter().take(start + 1).rposition(Packet::is_key);
    let frame_rate = (end - start) as i64 * 1_000 / (range_ms.end - range_ms.start).max(1);
    let mut encoder = open_encoder(format, frame_rate.clamp(1, 60) as i32)?;
    let (mut scaler, mut output) = (None, Vec::new());
    decode_packets(
        &input.parameters,
        &packets[keyframe.ok_or(Error::InvalidData)?..end],
        |frame| {
            let mut picture = frame::Video::from(frame);
            if picture.pts() < Some(range_ms.start) {
                return Ok(());
            }
            // The encoder would otherwise repeat each keyframe of the input.
            picture.set_kind(picture::Type::None);
            let size = (picture.width(), picture.height());
            let mut chain = match scaler.take() {
                Some((previous_size, chain)) if previous_size == size => chain,
                _ => create_scaler(size, format)?,
            };
            chain.send_frame(Some(&picture))?;
            while let Some((_, scaled)) = chain.receive_frame()? {
                encode_frame(&mut encoder, Some(&scaled), &mut output)?;
            }
            scaler = Some((size, chain));
            Ok(())
        },
    )?;
    encode_frame(&mut encoder, None, &mut output)?;
    Ok(Track { parameters: (&encoder).into(), time_base: input.time_base, packets: output })
}

fn create_scaler((width, height): (u32, u32), format: VideoFormat) -> Result<FilterChain, Error> {
    let source = format!("buffer@in=video_size={width}x{height}:pix_fmt=yuv420p:time_base=1/1000");
    let VideoFormat { width, height, .. } = format;
    FilterChain::parse(&format!("{source},scale={width}:{height},setsar=1,buffersink@out"), 1)
}

fn open_encoder(format: VideoFormat, frame_rate: i32) -> Result<encoder::Video, Error> {
    let codec = encoder::find_by_name("libx264").ok_or(Error::EncoderNotFound)?;
    let mut encoder = codec::Context::new_with_codec(codec).encoder().video()?;
    encoder.set_width(format.width);
    encoder.set_height(format.height);
    encoder.set_aspect_ratio((1, 1));
    encoder.set_format(format::Pixel::YUV420P);
    encoder.set_colorspace(color::Space::BT709);
    encoder.set_time_base((1, 1_000));
    encoder.set_frame_rate(Some((frame_rate, 1)));
    let max_rate = format!("{}k", format.max_kbps);
    encoder.open_with(build_options(&[
        ("preset", "veryfast"),
        ("profile", "high"),
        ("level", "3.2"),
        ("crf", "21"),
        ("maxrate", &max_rate),
        ("bufsize", &max_rate),
        ("color_primaries", "bt709"),
        ("color_trc", "bt709"),
        // Rate control is reproducible only on one thread.
        ("threads", "1"),
        // B-frames would let decode times overlap the previous segment when the frame rate falls.
        // A fuller buffer at the start would let every segment exceed `maxrate`.
        ("x264-params", "bframes=0:vbv-init=0.5"),
    ]))
}
