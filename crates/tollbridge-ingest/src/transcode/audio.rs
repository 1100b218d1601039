//! The AAC track of a segment. Frames start at multiples of their length on the stream clock, so
//! segments that were encoded separately neither overlap nor leave a gap.

use std::ops::Range;

use ffmpeg_next::format::{Sample, sample};
use ffmpeg_next::{Error, codec, encoder, frame};
use tollbridge_media::payload::AUDIO_SAMPLE_RATE;
use tollbridge_media::transcode_protocol::AUDIO_KBPS;

use super::{Track, decode_packets, encode_frame};
use crate::libav::{FilterChain, build_options, describe_channels};

const FRAME_SAMPLE_COUNT: i64 = 1_024;
/// The samples that are encoded and discarded on either side, since each frame overlaps the next.
const MARGIN_SAMPLE_COUNT: i64 = 8 * FRAME_SAMPLE_COUNT;
const TIME_BASE: (i32, i32) = (1, AUDIO_SAMPLE_RATE as i32);

/// Returns the frames that start within `range_ms`. `input` is contiguous from `input_start_ms`.
pub(super) fn transcode_track(
    input: &Track,
    input_start_ms: i64,
    range_ms: Range<i64>,
) -> Result<Track, Error> {
    let [input_start, start, end] = [input_start_ms, range_ms.start, range_ms.end]
        .map(|time_ms| time_ms * i64::from(AUDIO_SAMPLE_RATE / 1_000));
    let first_sample = input_start.max(start - MARGIN_SAMPLE_COUNT);
    let first_sample = first_sample + (-first_sample).rem_euclid(FRAME_SAMPLE_COUNT);
    let mut frames = decode_track(input, first_sample - input_start)?;
    let (mut encoder, mut packets) = (open_encoder()?, Vec::new());
    for position in (first_sample..end + MARGIN_SAMPLE_COUNT).step_by(FRAME_SAMPLE_COUNT as usize) {
        let (_, mut frame) = frames.receive_frame()?.ok_or(Error::Eof)?;
        frame.set_pts(Some(position));
        encode_frame(&mut encoder, Some(&frame), &mut packets)?;
    }
    encode_frame(&mut encoder, None, &mut packets)?;
    packets.retain(|packet| packet.pts().is_some_and(|position| (start..end).contains(&position)));
    Ok(Track { parameters: (&encoder).into(), time_base: TIME_BASE.into(), packets })
}

/// Returns a source of stereo frames from the sample `offset` on, followed by endless silence.
fn decode_track(input: &Track, offset: i64) -> Result<FilterChain, Error> {
    let mut frames = Vec::new();
    decode_packets(&input.parameters, &input.packets, |frame| {
        frames.push(frame::Audio::from(frame));
        Ok(())
    })?;
    let layout = frames.first().and_then(describe_channels).ok_or(Error::InvalidData)?;
    let description = format!(
        "abuffer@in=sample_rate={AUDIO_SAMPLE_RATE}:sample_fmt={}:channel_layout={layout},\
         aformat=sample_fmts=fltp:channel_layouts=stereo,atrim=start_sample={offset},apad,\
         asetnsamples={FRAME_SAMPLE_COUNT},abuffersink@out",
        frames[0].format().name(),
    );
    let mut chain = FilterChain::parse(&description, 1)?;
    frames.iter().try_for_each(|frame| chain.send_frame(Some(frame)))?;
    chain.send_frame(None)?;
    Ok(chain)
}

fn open_encoder() -> Result<encoder::Audio, Error> {
    let codec = encoder::find_by_name("aac").ok_or(Error::EncoderNotFound)?;
    let mut encoder = codec::Context::new_with_codec(codec).encoder().audio()?;
    encoder.set_rate(AUDIO_SAMPLE_RATE as i32);
    encoder.set_format(Sample::F32(sample::Type::Planar));
    encoder.set_time_base(TIME_BASE);
    encoder.open_with(build_options(&[("ch_layout", "stereo"), ("b", &format!("{AUDIO_KBPS}k"))]))
}
