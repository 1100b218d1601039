//! Reads each kind of input, and routes the packets of its playing tracks.

mod codec_probe;
mod container;
mod history;
mod mpegts;
mod packet_filter;
mod ranks;
mod selector;
mod tables;
mod video_end;

use std::fs::File;
use std::io::{BufRead, BufReader, Cursor, Read};
use std::iter;
use std::path::Path;
use std::rc::Rc;
use std::sync::Arc;

use ffmpeg_next::codec::{Context, Parameters};
use ffmpeg_next::{Packet, media};
use tollbridge_media::ingest_protocol::{Job, Report, Request, TrackFormat, TrackKind};

use crate::decode::StreamFormat;
use crate::libav;
use crate::output::Output;
use crate::router::{InputPacket, Router};
use crate::timeline::Timeline;
use selector::Selector;
use video_end::VideoEndDetector;

/// The start of a file, by which a transport stream is recognized.
const PROBE_BYTES: u64 = 64 << 10;

fn get_track_kind(parameters: &Parameters) -> Option<TrackKind> {
    match parameters.medium() {
        media::Type::Video => Some(TrackKind::Video),
        media::Type::Audio => Some(TrackKind::Audio),
        _ => None,
    }
}

fn report_selection(selector: &mut Selector, output: &Output) {
    if let Some(selection) = selector.take_changed_selection() {
        output.send_report(&Report::Selection(selection));
    }
}

pub(crate) fn read_live_transport_stream(
    job: &Job,
    requests: impl Iterator<Item = Request> + Send + 'static,
    output: &Arc<Output>,
) -> Result<(), String> {
    let parts = requests.filter_map(|request| match request {
        Request::Bytes { arrival_ms, data } => Some((arrival_ms, data)),
        _ => None,
    });
    mpegts::read_transport_stream(job, Box::new(parts), 0, None, output)
}

/// A transport stream takes the path of a live feed, because it can change in the same ways.
pub(crate) fn read_file(
    job: &Job,
    path: &Path,
    start_ms: i64,
    has_splice: bool,
    initial_length: u64,
    output: &Arc<Output>,
) -> Result<(), String> {
    let (file, mut head) = (File::open(path).map_err(|error| error.to_string())?, Vec::new());
    let metadata = file.metadata().map_err(|error| error.to_string())?;
    let initial_length = initial_length.max(metadata.len());
    // Without a stated duration, only its length shows that a file was truncated while it played.
    let length_output = Arc::clone(output);
    let check_length = move |length: u64| {
        if length < initial_length {
            let cause = format!("it has shrunk from {initial_length} bytes while it played");
            length_output.send_report(&Report::Truncation { cause });
        }
    };
    (&file).take(PROBE_BYTES).read_to_end(&mut head).map_err(|error| error.to_string())?;
    if !matches!(libav::probe_format(&head), Some(("mpegts", _))) {
        // The length covers a demultiplexer that seeks after the end, which clears `end_offset`.
        let check_end = |end_offset: Option<u64>| {
            let length = file.metadata().ok().map(|metadata| metadata.len());
            if let Some(length) = end_offset.into_iter().chain(length).min() {
                check_length(length);
            }
        };
        return container::read_container(job, path, start_ms, has_splice, check_end, output);
    }
    let (mut file, file_output) =
        (BufReader::new(Cursor::new(head).chain(file)), Arc::clone(output));
    let mut read_byte_count = 0;
    let parts = iter::from_fn(move || {
        let report_error = |error: &_| {
            file_output.send_report(&Report::Truncation { cause: format!("{error}") });
        };
        let data = file.fill_buf().inspect_err(report_error).ok()?.to_vec();
        file.consume(data.len());
        read_byte_count += data.len() as u64;
        if data.is_empty() {
            check_length(read_byte_count);
        }
        file_output.send_report(&Report::FileRead { byte_count: data.len() as u64 });
        (!data.is_empty()).then_some((0, data))
    });
    mpegts::read_transport_stream(
        job,
        Box::new(parts),
        start_ms,
        VideoEndDetector::new(path),
        output,
    )
}

/// Decodes the frames that the publisher's RTMP server has demultiplexed.
pub(crate) fn read_frames(
    job: &Job,
    requests: impl Iterator<Item = Request>,
    output: &Arc<Output>,
) -> Result<(), String> {
    output.send_report(&Report::Container { name: "flv".into(), program: None });
    let mut router = Router::new(job, Some(Timeline::new(true)), 0, output);
    for request in requests {
        let Request::Frame { arrival_ms, frame } = request else { continue };
        let mut packet = Packet::copy(&frame.data);
        packet.set_dts(Some(frame.timestamps.decode_ms));
        packet.set_pts(Some(frame.timestamps.presentation_ms));
        let format = Rc::new(convert_format(frame.format)?);
        router.route_packet(InputPacket { format, packet, arrival_ms });
    }
    router.finish_tracks();
    Ok(())
}

fn convert_format(format: TrackFormat) -> Result<StreamFormat, String> {
    let TrackFormat { kind, codec_name, configuration, options } = format;
    let id = libav::find_codec_id(&codec_name)
        .ok_or_else(|| format!("libavcodec does not know the {kind} codec {codec_name}"))?;
    let mut context = Context::new();
    context.set_extradata(Some(configuration).filter(|bytes| !bytes.is_empty()));
    let mut parameters = Parameters::from(context.decoder());
    parameters.set_medium(id.medium());
    parameters.set_id(id);
    Ok(StreamFormat { options, ..StreamFormat::new(kind, 0, parameters) })
}
