//! Converts the chunks of one HLS segment from VP9 and Opus to H.264 and AAC in MPEG-TS.

mod audio;
mod video;

use std::io::{self, Cursor};
use std::process::ExitCode;

use ffmpeg_next::codec::{self, Parameters};
use ffmpeg_next::format::context::StreamIo;
use ffmpeg_next::{Error, Frame, Packet, Rational, format, media};
use tollbridge_media::ingest_protocol::read_message;
use tollbridge_media::payload::CHUNK_MS;
use tollbridge_media::transcode_protocol::TranscodeJob;

use crate::libav;

/// The packets of one track, with timestamps on the stream clock.
struct Track {
    parameters: Parameters,
    time_base: Rational,
    packets: Vec<Packet>,
}

/// Runs the job on standard input.
pub(crate) fn run_process() -> ExitCode {
    libav::initialize_libraries();
    match read_message(&mut io::stdin()).and_then(|job| run_job(job).map_err(io::Error::other)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("{error}");
            ExitCode::FAILURE
        }
    }
}

fn run_job(job: TranscodeJob) -> Result<(), Error> {
    let [webm_start_ms, start_ms, end_ms] =
        [job.webm_start_chunk, job.chunks.start, job.chunks.end]
            .map(|chunk| i64::from(chunk) * i64::from(CHUNK_MS));
    let mut input =
        format::input_from_stream(StreamIo::from_read(Cursor::new(job.webm))?, None, None)?;
    let mut packets: Vec<_> = input.packets().map(|(_, packet)| packet).collect();
    for packet in &mut packets {
        packet.set_pts(packet.pts().map(|time_ms| webm_start_ms + time_ms));
        packet.set_dts(packet.pts());
    }
    let mut take_track = |kind| {
        let stream = input.streams().best(kind).ok_or(Error::StreamNotFound)?;
        let packets = packets.extract_if(.., |packet| packet.stream() == stream.index()).collect();
        Ok::<_, Error>(Track {
            parameters: stream.parameters(),
            time_base: stream.time_base(),
            packets,
        })
    };
    write_transport_stream([
        video::transcode_track(&take_track(media::Type::Video)?, start_ms..end_ms, job.format)?,
        audio::transcode_track(&take_track(media::Type::Audio)?, webm_start_ms, start_ms..end_ms)?,
    ])
}

fn decode_packets(
    parameters: &Parameters,
    packets: &[Packet],
    mut handle_frame: impl FnMut(Frame) -> Result<(), Error>,
) -> Result<(), Error> {
    let context = codec::Context::from_parameters(parameters.clone())?;
    let mut decoder = context.decoder().open_as(parameters.id())?;
    for packet in packets.iter().map(Some).chain([None]) {
        match packet {
            Some(packet) => decoder.send_packet(packet)?,
            None => decoder.send_eof()?,
        }
        let mut frame = libav::create_frame();
        while libav::convert_receive_result(decoder.receive_frame(&mut frame))? {
            handle_frame(std::mem::replace(&mut frame, libav::create_frame()))?;
        }
    }
    Ok(())
}

/// Appends the packets that are ready after `frame`, or after the end of the input, to `packets`.
fn encode_frame(
    encoder: &mut codec::encoder::Encoder,
    frame: Option<&Frame>,
    packets: &mut Vec<Packet>,
) -> Result<(), Error> {
    match frame {
        Some(frame) => encoder.send_frame(frame)?,
        None => encoder.send_eof()?,
    }
    let mut packet = Packet::empty();
    while libav::convert_receive_result(encoder.receive_packet(&mut packet))? {
        packets.push(std::mem::replace(&mut packet, Packet::empty()));
    }
    Ok(())
}

fn write_transport_stream(tracks: [Track; 2]) -> Result<(), Error> {
    let writer = StreamIo::from_write(io::stdout())?;
    let mut output = format::output_to_stream(writer, None, Some("mpegts"))?;
    for track in &tracks {
        output.add_stream(track.parameters.id())?.set_parameters(track.parameters.clone());
    }
    output.write_header_with(libav::build_options(&[
        // Each segment restarts the continuity counters.
        ("mpegts_flags", "initial_discontinuity"),
        // The clock reference leads by these microseconds, and timestamps gain twice as much.
        ("max_delay", "500000"),
    ]))?;
    for (index, track) in tracks.into_iter().enumerate() {
        let time_base = output.stream(index).ok_or(Error::StreamNotFound)?.time_base();
        for mut packet in track.packets {
            packet.set_stream(index);
            packet.rescale_ts(track.time_base, time_base);
            packet.write_interleaved(&mut output)?;
        }
    }
    output.write_trailer()
}
