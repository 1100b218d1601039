//! Decodes the packets of one track, through any change of their format, and reports the result.

mod change_limit;
mod codec;
mod converter;
mod framer;
mod join;
mod nal_units;
mod picture_format;
mod sequence_tags;

use ffmpeg_next::codec::{Id, Parameters};
use ffmpeg_next::{Frame, Packet};
use tollbridge_media::ingest_protocol::{Job, Report, TrackKind};

use crate::libav;
use crate::output::Output;
use change_limit::ChangeLimit;
use codec::{Codec, check_picture_size};
use converter::Converter;
pub(crate) use converter::send_filtered_frames;
use framer::Framer;
use join::Join;
pub(crate) use picture_format::{Geometry, Orientation};
use sequence_tags::SequenceTags;

/// What a decoder needs before the first packet. A different value requires a new decoder.
#[derive(Clone)]
pub(crate) struct StreamFormat {
    pub(crate) kind: TrackKind,
    /// The PID in a transport stream, and otherwise the index.
    pub(crate) id: u32,
    pub(crate) parameters: Parameters,
    /// Options of the decoder.
    pub(crate) options: Vec<(String, String)>,
    /// Whether each packet is one frame, and not any part of an elementary stream.
    pub(crate) is_framed: bool,
    pub(crate) geometry: Geometry,
}

impl StreamFormat {
    /// Returns the format of whole frames, about which the container says nothing else.
    pub(crate) fn new(kind: TrackKind, id: u32, parameters: Parameters) -> Self {
        Self {
            kind,
            id,
            parameters,
            options: Vec::new(),
            is_framed: true,
            geometry: Geometry::default(),
        }
    }
}

impl PartialEq for StreamFormat {
    fn eq(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|Self { id, parameters, options, .. }| {
            (id, parameters.id(), libav::get_configuration(parameters), options)
        });
        own == other
    }
}

/// The decoding of one [`StreamFormat`].
struct Stream {
    format: StreamFormat,
    framer: Framer,
    codec: Option<Codec>,
    join: Join,
    tags: SequenceTags,
    /// The header of the frame at which `codec` started, or `None` if that was no IDR or BLA picture.
    sequence_set: Option<nal_units::SequenceHeader>,
    /// Whether `format` has every parameter set of the stream so far.
    is_configured: bool,
}

pub(crate) struct TrackDecoder<'a> {
    kind: TrackKind,
    stream: Option<Stream>,
    converter: Converter<'a>,
    change_limit: ChangeLimit,
    sequence_limit: ChangeLimit,
    output: &'a Output,
}

impl<'a> TrackDecoder<'a> {
    pub(crate) fn new(kind: TrackKind, job: &'a Job, output: &'a Output) -> Self {
        let converter = Converter::new(kind, job, output);
        Self {
            kind,
            stream: None,
            converter,
            change_limit: ChangeLimit::new(output.is_live()),
            sequence_limit: ChangeLimit::new(output.is_live()),
            output,
        }
    }

    /// Decodes `packet`, whose timestamps are on the timeline. The first has a `new_format`.
    pub(crate) fn write_packet(&mut self, new_format: Option<StreamFormat>, packet: &Packet) {
        if let Some(format) = new_format {
            self.finish_stream();
            self.enforce_picture_size(libav::get_declared_size(&format.parameters));
            let (framer, join) = (Framer::new(&format), Join::new(&format, self.output.is_live()));
            self.stream = Some(Stream {
                is_configured: !libav::get_configuration(&format.parameters).is_empty(),
                format,
                framer,
                codec: None,
                join,
                tags: SequenceTags::default(),
                sequence_set: None,
            });
        }
        let Some(mut stream) = self.stream.take() else { return };
        stream.join.record_packet(packet);
        match stream.framer.split_packet(packet) {
            Ok(frames) => frames.iter().for_each(|frame| self.decode_frame(&mut stream, frame)),
            Err(cause) => self.report_error(cause),
        }
        self.stream = Some(stream);
    }

    /// Outputs all that the decoder and the filters hold.
    pub(crate) fn finish_track(mut self) {
        self.finish_stream();
        self.converter.finish_chain();
    }

    fn finish_stream(&mut self) {
        let Some(mut stream) = self.stream.take() else { return };
        for frame in stream.framer.take_remainder() {
            self.decode_frame(&mut stream, &frame);
        }
        for result in stream.codec.take().into_iter().flat_map(Codec::drain_frames) {
            self.handle_result(&mut stream, result);
        }
    }

    fn decode_frame(&mut self, stream: &mut Stream, packet: &Packet) {
        self.follow_sequence_change(stream, packet);
        if stream.codec.is_none() {
            if let Some(parameters) = stream.framer.get_audio_parameters() {
                stream.format.parameters = parameters;
            }
            match self.change_limit.admit_change().and_then(|()| Codec::open(&stream.format)) {
                Ok(codec) => stream.codec = Some(codec),
                Err(cause) if self.kind == TrackKind::Video && !self.output.is_live() => {
                    self.output.refuse_input(cause)
                }
                Err(cause) => self.report_error(cause),
            }
        }
        let Some(codec) = &mut stream.codec else { return };
        let results = codec.decode_packet(&stream.format, packet);
        self.enforce_picture_size(codec.get_picture_size());
        results.into_iter().for_each(|result| self.handle_result(stream, result));
    }

    /// Replaces the decoder at a new header, because libavcodec keeps the colour tags that it omits.
    /// Any header is new to a decoder that started within a sequence.
    fn follow_sequence_change(&mut self, stream: &mut Stream, packet: &Packet) {
        let (parameters, data) = (&stream.format.parameters, packet.data().unwrap_or_default());
        stream.is_configured =
            stream.is_configured && !nal_units::overrides_configuration(parameters, data);
        let Some(set) = nal_units::find_sequence_start(parameters, data, stream.is_configured)
        else {
            return;
        };
        if stream.codec.is_none() {
            stream.sequence_set = Some(set);
        } else if stream.sequence_set.as_ref() != Some(&set)
            && self.sequence_limit.admit_change().is_ok()
            && let Ok(codec) = Codec::open(&stream.format)
        {
            stream.sequence_set = Some(set);
            for result in stream.codec.replace(codec).into_iter().flat_map(Codec::drain_frames) {
                self.handle_result(stream, result);
            }
        }
    }

    fn handle_result(&mut self, stream: &mut Stream, result: Result<Frame, ffmpeg_next::Error>) {
        let codec_id = stream.framer.get_codec_id();
        let is_joining = stream.join.record_result(result.as_ref().ok());
        let outcome = match result {
            _ if is_joining => Ok(()),
            Ok(frame) => {
                if frame.is_corrupt()
                    || frame.has_decode_errors()
                    || (codec_id == Id::HEVC && libav::has_undecoded_block(&frame))
                {
                    self.report_error("the decoder concealed a corrupt frame".into());
                }
                self.converter.convert_frame(
                    frame,
                    codec_id,
                    stream.format.geometry,
                    &mut stream.tags,
                )
            }
            Err(error) => Err(error.to_string()),
        };
        outcome.unwrap_or_else(|cause| self.report_error(cause));
    }

    fn enforce_picture_size(&self, size: (i64, i64)) {
        check_picture_size(size).unwrap_or_else(|cause| self.output.refuse_input(cause));
    }

    fn report_error(&self, cause: String) {
        self.output.send_report(&Report::DecodeError { kind: self.kind, cause });
    }
}
