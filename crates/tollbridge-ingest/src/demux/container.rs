//! Reads a file in any container but MPEG-TS.

use std::mem;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use ffmpeg_next::codec::packet::side_data;
use ffmpeg_next::format::stream::{Disposition, Stream};
use ffmpeg_next::{Error, Packet};
use tollbridge_media::ingest_protocol::{Job, Report, TrackKind};

use super::selector::{ProgramTable, Selector};
use super::video_end::VideoEndDetector;
use super::{get_track_kind, report_selection};
use crate::decode::{Geometry, Orientation, StreamFormat};
use crate::libav::{self, convert_to_ms};
use crate::output::Output;
use crate::router::{InputPacket, Router};
use crate::timeline::Timeline;

/// A file that ends this long before the duration in its header is truncated.
const DURATION_TOLERANCE_MS: i64 = 1500;

/// Calls `check_end` with [`libav::get_end_offset`] as soon as the reading ends, which is seconds
/// before the decoding does.
pub(super) fn read_container(
    job: &Job,
    path: &Path,
    start_ms: i64,
    mut has_splice: bool,
    check_end: impl FnOnce(Option<u64>),
    output: &Arc<Output>,
) -> Result<(), String> {
    let mut input = libav::open_file(path).map_err(|error| error.to_string())?;
    let name = input.format().name().to_owned();
    if let Some(program) = job.program {
        return Err(format!(
            "program {program} is selected, but its container is {name}, not mpegts"
        ));
    }
    // MP4 stores durations, so its times step back only for the frames before an edit.
    // That demuxer returns -1 at the end of every file, which only its duration can judge.
    let end_error = if name == "gxf" { Error::from(-1) } else { Error::Eof };
    let may_restart = !name.starts_with("mov,");
    output.send_report(&Report::Container { name, program: None });
    let timing = libav::get_container_timing(&input);
    if start_ms > 0 && !timing.may_jump && !has_splice {
        let time_us = (timing.start_ms + start_ms) * 1000;
        // Without the seek, the router discards the earlier packets.
        let _ = input.seek(time_us, ..time_us);
    }
    let timeline = match timing.may_jump {
        true => Some(Timeline::new(false)),
        false => may_restart.then(Timeline::for_restarts),
    };
    let mut router = Router::new(job, timeline, start_ms, output);
    let (mut selector, mut formats) =
        (Selector::new(job.audio_track, job.selection.clone()), Vec::new());
    let (mut end_ms, mut is_last_corrupt) = (None, false);
    let mut video_end = VideoEndDetector::new(path);
    let error = loop {
        let mut packet = Packet::empty();
        if let Err(error) = packet.read(&mut input) {
            break Some(error).filter(|error| ![Error::Eof, end_error].contains(error));
        }
        // Some containers declare a stream with its first packet.
        if formats.len() != input.nb_streams() as usize {
            formats = input.streams().map(|stream| build_format(&stream).map(Rc::new)).collect();
            selector.set_tables(vec![build_table(&formats)?]);
        }
        let Some(stream) = input.stream(packet.stream()) else { continue };
        let convert_time = |time| convert_to_ms(time, stream.time_base()) - timing.start_ms;
        packet.set_pts(packet.pts().map(convert_time));
        packet.set_dts(packet.dts().map(convert_time));
        packet.set_duration(convert_to_ms(packet.duration(), stream.time_base()));
        end_ms =
            end_ms.max(packet.pts().or(packet.dts()).map(|time_ms| time_ms + packet.duration()));
        is_last_corrupt = packet.is_corrupt();
        output.send_report(&Report::FileRead { byte_count: packet.size() as u64 });
        let Some(format) = formats[packet.stream()].clone() else { continue };
        for input in selector.select_packets(InputPacket { format, packet, arrival_ms: 0 }) {
            if input.packet.is_corrupt() {
                output.send_report(&Report::Loss { packet_count: 1 });
            }
            let offset = input.packet.position();
            if video_end.as_mut().is_some_and(|end| end.record_packet(&input.format, offset)) {
                router.end_video();
            }
            let (kind, time_ms) = (input.format.kind, input.get_decode_time());
            router.route_packet(input);
            let offset_ms = router.get_offset(kind);
            // The header may state the sum of the spliced parts.
            end_ms = end_ms.max(time_ms.map(|time_ms| time_ms + offset_ms));
            if offset_ms != 0 && !mem::replace(&mut has_splice, true) {
                output.send_report(&Report::Splice);
            }
        }
        report_selection(&mut selector, output);
    };
    check_end(libav::get_end_offset(&input));
    selector.take_waiting_packets().into_iter().for_each(|input| router.route_packet(input));
    router.finish_tracks();
    // Some containers count their duration from time 0, and not from their first packet.
    let end_ms = end_ms.map(|end_ms| end_ms + timing.start_ms.max(0));
    if let Some(cause) = explain_truncation(end_ms, timing.duration_ms, error, is_last_corrupt) {
        output.send_report(&Report::Truncation { cause });
    }
    Ok(())
}

fn build_format(stream: &Stream) -> Option<StreamFormat> {
    let kind = get_track_kind(&stream.parameters())?;
    let matrix = stream.side_data().find(|data| data.kind() == side_data::Type::DisplayMatrix);
    let orientation = matrix.map(|matrix| Orientation::from_display_matrix(matrix.data()));
    let geometry = Geometry {
        orientation: orientation.unwrap_or_default(),
        sample_aspect_ratio: libav::get_sample_aspect_ratio(stream),
    };
    let format = StreamFormat::new(kind, stream.index() as u32, stream.parameters().clone());
    let is_cover_art = stream.disposition().contains(Disposition::ATTACHED_PIC);
    (!is_cover_art).then_some(StreamFormat { geometry, ..format })
}

fn build_table(formats: &[Option<Rc<StreamFormat>>]) -> Result<ProgramTable, String> {
    let tracks = formats.iter().flatten().map(|format| (format.id, format.kind));
    let has_video = tracks.clone().any(|(_, kind)| kind == TrackKind::Video);
    has_video
        .then(|| ProgramTable::from_tracks(tracks))
        .ok_or_else(|| "it has no video stream".into())
}

fn explain_truncation(
    end_ms: Option<i64>,
    duration_ms: Option<i64>,
    error: Option<Error>,
    is_last_corrupt: bool,
) -> Option<String> {
    match (end_ms.zip(duration_ms), error) {
        (Some((end_ms, duration_ms)), _) if duration_ms - end_ms > DURATION_TOLERANCE_MS => {
            let [end_s, duration_s] = [end_ms, duration_ms].map(|time_ms| time_ms as f64 / 1e3);
            Some(format!("it ends at {end_s:.1} s, and its header states {duration_s:.1} s"))
        }
        (_, Some(error)) => Some(error.to_string()),
        _ => is_last_corrupt.then(|| "its last packet is incomplete".into()),
    }
}
