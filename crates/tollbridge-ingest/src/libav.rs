//! The parts of libav that the binding lacks. All unsafe calls of libav are here.
#![allow(unsafe_code)]

mod block_markers;
mod gray_samples;

use std::ffi::{CStr, CString, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::{self, NonNull};
use std::slice;

use ffmpeg_next::codec::{self, Parameters};
use ffmpeg_next::format::context::{Input, StreamIo};
use ffmpeg_next::{Dictionary, Error, Packet, Rational, ffi, filter, frame, log};

pub(crate) use block_markers::{enable_block_markers, has_undecoded_block};
pub(crate) use gray_samples::measure_gray_share;

/// The largest picture that is decoded. It holds 8K.
pub(crate) const MAX_PICTURE_SIZE: (i64, i64) = (8192, 4352);
pub(crate) const MAX_PIXEL_COUNT: i64 = MAX_PICTURE_SIZE.0 * MAX_PICTURE_SIZE.1;
/// Holds a plane of the largest picture. It also binds the decoders that libavformat opens itself.
const MAX_ALLOCATION_BYTES: usize = 112 << 20;

pub(crate) fn initialize_libraries() {
    ffmpeg_next::init().expect("initialization only fills the table of error messages");
    log::set_level(log::Level::Error);
    // SAFETY: the function stores its argument.
    unsafe { ffi::av_max_alloc(MAX_ALLOCATION_BYTES) };
}

fn check_result(result: c_int) -> Result<(), Error> {
    if result < 0 { Err(result.into()) } else { Ok(()) }
}

pub(crate) fn build_options<'a>(pairs: &[(&str, &str)]) -> Dictionary<'a> {
    pairs.iter().collect()
}

/// Opens a file and analyses its streams. Unlike the binding, it accepts any path.
pub(crate) fn open_file(path: &Path) -> Result<Input, Error> {
    // The prefix and the allowlist keep a file name or playlist from opening a connection.
    let url = CString::new([b"file:", path.as_os_str().as_bytes()].concat())
        .map_err(|_| Error::InvalidData)?;
    let mut context = ptr::null_mut();
    // SAFETY: a failed call frees the context, and the dictionary is owned again after the call.
    unsafe {
        let mut options = build_options(&[("protocol_whitelist", "file")]).disown();
        let result =
            ffi::avformat_open_input(&mut context, url.as_ptr(), ptr::null(), &mut options);
        Dictionary::own(options);
        check_result(result)?;
        let mut input = Input::wrap(context);
        check_result(ffi::avformat_find_stream_info(input.as_mut_ptr(), ptr::null_mut()))?;
        Ok(input)
    }
}

/// Opens a transport stream without analysing its streams, which would take seconds.
pub(crate) fn open_transport_stream(mut io: StreamIo, options: Dictionary) -> Result<Input, Error> {
    // SAFETY: as in `open_file`. The context does not free a reader that the caller has set, and
    // the result keeps that reader alive.
    unsafe {
        let mut context = ffi::avformat_alloc_context();
        assert!(!context.is_null(), "out of memory");
        (*context).pb = io.as_mut_ptr();
        let (format, mut options) =
            (ffi::av_find_input_format(c"mpegts".as_ptr()), options.disown());
        let result = ffi::avformat_open_input(&mut context, c"".as_ptr(), format, &mut options);
        Dictionary::own(options);
        check_result(result)?;
        Ok(Input::wrap_with_custom_io(context, io))
    }
}

/// Returns the name of the format that libavformat recognizes in `bytes`, and whether it is certain.
pub(crate) fn probe_format(bytes: &[u8]) -> Option<(&'static str, bool)> {
    let mut padded = [bytes, &[0; ffi::AVPROBE_PADDING_SIZE as usize]].concat();
    let data = ffi::AVProbeData {
        filename: c"".as_ptr(),
        buf: padded.as_mut_ptr(),
        buf_size: bytes.len() as c_int,
        mime_type: ptr::null(),
    };
    let mut score = 0;
    // SAFETY: the buffer has the required padding, and a format's name is a static string.
    let name =
        unsafe { CStr::from_ptr(ffi::av_probe_input_format3(&data, 1, &mut score).as_ref()?.name) };
    // libavformat accepts a stream's codec from the same score on.
    Some((name.to_str().ok()?, score >= ffi::AVPROBE_SCORE_MAX / 4))
}

/// Returns the byte offset at which the last read has found the end of the file, if it has.
pub(crate) fn get_end_offset(input: &Input) -> Option<u64> {
    // SAFETY: `pb` is null, or valid while the context is open.
    let reader = unsafe { (*input.as_ptr()).pb.as_ref() }?;
    u64::try_from(reader.pos).ok().filter(|_| reader.eof_reached != 0)
}

/// What a container says about its timestamps.
pub(crate) struct ContainerTiming {
    pub(crate) may_jump: bool,
    pub(crate) start_ms: i64,
    /// The duration, if the header states it.
    pub(crate) duration_ms: Option<i64>,
}

pub(crate) fn get_container_timing(input: &Input) -> ContainerTiming {
    // SAFETY: an open context has a format.
    let (context, format) = unsafe { (&*input.as_ptr(), &*(*input.as_ptr()).iformat) };
    let convert_time = |time_us: i64| (time_us != ffi::AV_NOPTS_VALUE).then_some(time_us / 1000);
    let is_stated = context.duration_estimation_method
        == ffi::AVDurationEstimationMethod::AVFMT_DURATION_FROM_STREAM;
    ContainerTiming {
        may_jump: format.flags & ffi::AVFMT_TS_DISCONT != 0,
        start_ms: convert_time(context.start_time).unwrap_or(0),
        duration_ms: convert_time(context.duration).filter(|_| is_stated),
    }
}

/// Returns `None` for the zero that stands for an unknown ratio.
pub(crate) fn convert_ratio(ratio: Rational) -> Option<f64> {
    (ratio.numerator() > 0 && ratio.denominator() > 0).then(|| ratio.into())
}

pub(crate) fn get_sample_aspect_ratio(stream: &ffmpeg_next::Stream) -> Option<f64> {
    // SAFETY: the pointer is valid while `stream` lives.
    convert_ratio(unsafe { (*stream.as_ptr()).sample_aspect_ratio }.into())
}

pub(crate) fn get_configuration(parameters: &Parameters) -> &[u8] {
    // SAFETY: the parameters own `extradata_size` bytes at `extradata`.
    unsafe {
        let parameters = &*parameters.as_ptr();
        match parameters.extradata_size {
            ..=0 => &[],
            length => slice::from_raw_parts(parameters.extradata, length as usize),
        }
    }
}

pub(crate) fn get_declared_size(parameters: &Parameters) -> (i64, i64) {
    // SAFETY: the pointer is valid while `parameters` lives.
    let parameters = unsafe { &*parameters.as_ptr() };
    (parameters.width.into(), parameters.height.into())
}

pub(crate) fn get_decoded_size(context: &codec::Context) -> (i64, i64) {
    // SAFETY: the pointer is valid while `context` lives.
    let context = unsafe { &*context.as_ptr() };
    (context.width.into(), context.height.into())
}

pub(crate) fn find_codec_id(name: &str) -> Option<codec::Id> {
    let name = CString::new(name).ok()?;
    // SAFETY: the result is null or a static descriptor.
    unsafe { Some(ffi::avcodec_descriptor_get_by_name(name.as_ptr()).as_ref()?.id.into()) }
}

/// Returns the name of the channel layout of `frame`, or `None` if it has only a channel count.
pub(crate) fn describe_channels(frame: &frame::Audio) -> Option<String> {
    let mut text = [0; 256];
    // SAFETY: the function terminates the string within the given length.
    unsafe {
        let layout = &(*frame.as_ptr()).ch_layout;
        if layout.order == ffi::AVChannelOrder::AV_CHANNEL_ORDER_UNSPEC {
            return None;
        }
        ffi::av_channel_layout_describe(layout, text.as_mut_ptr(), text.len());
        Some(CStr::from_ptr(text.as_ptr()).to_string_lossy().into())
    }
}

pub(crate) fn create_frame() -> ffmpeg_next::Frame {
    // SAFETY: every accessor that this crate calls is valid for a frame without data.
    unsafe { ffmpeg_next::Frame::empty() }
}

/// A filter graph with one output and at most one input.
pub(crate) struct FilterChain(filter::Graph);

impl FilterChain {
    /// `description` ends with a sink named `@out`, and may start with a source named `@in`.
    pub(crate) fn parse(description: &str, thread_count: usize) -> Result<Self, Error> {
        let mut graph = filter::Graph::new();
        // SAFETY: the field may be set before the first filter is added.
        unsafe { (*graph.as_mut_ptr()).nb_threads = thread_count as c_int };
        graph.parse(description)?;
        graph.validate()?;
        Ok(Self(graph))
    }

    fn find_filter(&mut self, names: [&str; 2]) -> filter::Context {
        names.into_iter().find_map(|name| self.0.get(name)).expect("the description names it")
    }

    /// Passes a frame, or the end of the input.
    pub(crate) fn send_frame(&mut self, frame: Option<&ffmpeg_next::Frame>) -> Result<(), Error> {
        let mut source = self.find_filter(["buffer@in", "abuffer@in"]);
        match frame {
            Some(frame) => source.source().add(frame),
            None => source.source().flush(),
        }
    }

    /// Returns the next frame with its time in milliseconds, or `None` if there is none yet.
    pub(crate) fn receive_frame(&mut self) -> Result<Option<(i64, ffmpeg_next::Frame)>, Error> {
        let mut sink = self.find_filter(["buffersink@out", "abuffersink@out"]);
        let mut frame = create_frame();
        Ok(convert_receive_result(sink.sink().frame(&mut frame))?
            .then(|| (convert_to_ms(frame.pts().unwrap_or(0), sink.sink().time_base()), frame)))
    }
}

/// Returns whether a call that receives a frame has done so.
pub(crate) fn convert_receive_result(result: Result<(), Error>) -> Result<bool, Error> {
    match result {
        Ok(()) => Ok(true),
        Err(Error::Eof | Error::Other { errno: ffi::EAGAIN }) => Ok(false),
        Err(error) => Err(error),
    }
}

/// The result is limited to 35 years either way, so that no sum of times overflows.
pub(crate) fn convert_to_ms(timestamp: i64, time_base: Rational) -> i64 {
    ffmpeg_next::Rescale::rescale(&timestamp, time_base, (1, 1000)).clamp(-1 << 40, 1 << 40)
}

/// Splits an elementary stream into frames.
pub(crate) struct Parser {
    parser: NonNull<ffi::AVCodecParserContext>,
    context: codec::decoder::Decoder,
}

impl Parser {
    /// Returns `None` if the codec has no parser.
    pub(crate) fn new(parameters: &Parameters) -> Option<Self> {
        let context = codec::Context::from_parameters(parameters.clone()).ok()?.decoder();
        let id = ffi::AVCodecID::from(parameters.id());
        // SAFETY: the function accepts any id.
        Some(Self { parser: NonNull::new(unsafe { ffi::av_parser_init(id as _) })?, context })
    }

    /// Returns the frames that `input` completes. An empty packet ends the stream.
    pub(crate) fn split_packet(&mut self, input: &Packet) -> Vec<Packet> {
        let (mut data, mut frames) = (input.data().unwrap_or_default(), Vec::new());
        let mut timestamps =
            [input.pts(), input.dts()].map(|time| time.unwrap_or(ffi::AV_NOPTS_VALUE));
        loop {
            let (mut output, mut length) = (ptr::null_mut(), 0);
            // SAFETY: a packet's data has the padding that the parser requires. The output is valid
            // until the next call, and is copied before it.
            let used_length = unsafe {
                let used_length = ffi::av_parser_parse2(
                    self.parser.as_ptr(),
                    self.context.as_mut_ptr(),
                    &mut output,
                    &mut length,
                    data.as_ptr(),
                    data.len() as c_int,
                    timestamps[0],
                    timestamps[1],
                    0,
                );
                if length > 0 {
                    let mut frame = Packet::copy(slice::from_raw_parts(output, length as usize));
                    frame.set_pts(Some(self.parser.as_ref().pts));
                    frame.set_dts(Some(self.parser.as_ref().dts));
                    frames.push(frame);
                }
                used_length
            };
            timestamps = [ffi::AV_NOPTS_VALUE; 2];
            data = data.get(used_length as usize..).unwrap_or_default();
            if data.is_empty() {
                return frames;
            }
        }
    }

    /// Returns the codec, which the parser refines, as from MP3 to MP2.
    pub(crate) fn get_codec_id(&self) -> codec::Id {
        self.context.id()
    }

    /// Returns the parameters, with what the parser has read from the stream.
    pub(crate) fn get_parameters(&self) -> Parameters {
        Parameters::from(&self.context)
    }
}

impl Drop for Parser {
    fn drop(&mut self) {
        // SAFETY: the parser is owned, and not used again.
        unsafe { ffi::av_parser_close(self.parser.as_ptr()) };
    }
}

/// Returns the duration in milliseconds of an audio frame, or `None` for a picture.
pub(crate) fn get_sound_duration(frame: &ffmpeg_next::Frame) -> Option<f64> {
    // SAFETY: the pointer is valid while `frame` lives.
    let frame = unsafe { &*frame.as_ptr() };
    (frame.sample_rate > 0)
        .then(|| 1000.0 * f64::from(frame.nb_samples) / f64::from(frame.sample_rate))
}

/// Returns whether `packet` is decoded only as a reference for the frames of an edit list.
pub(crate) fn is_before_edit(packet: &Packet) -> bool {
    // SAFETY: the pointer is valid while `packet` lives.
    unsafe { (*ffmpeg_next::packet::Ref::as_ptr(packet)).flags & ffi::AV_PKT_FLAG_DISCARD != 0 }
}
