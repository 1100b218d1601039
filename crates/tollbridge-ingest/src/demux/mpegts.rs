//! Demultiplexes a transport stream, with a new libavformat demuxer for each version of its tables.

use std::collections::BTreeMap;
use std::io::{self, Read};
use std::rc::Rc;
use std::sync::{Arc, Mutex, MutexGuard};

use ffmpeg_next::Packet;
use ffmpeg_next::Stream;
use ffmpeg_next::codec::Id;
use ffmpeg_next::format::context::{Input, StreamIo};
use tollbridge_media::ingest_protocol::{
    Job, Report, Selection, StreamContent, TableEntry, TrackKind,
};

use super::codec_probe::CodecProbe;
use super::packet_filter::PacketFilter;
use super::selector::{ProgramTable, Selector};
use super::tables::{DeclaredStream, Program};
use super::video_end::VideoEndDetector;
use super::{get_track_kind, report_selection};
use crate::decode::StreamFormat;
use crate::libav;
use crate::output::Output;
use crate::router::{InputPacket, Router};
use crate::timeline::Timeline;

const TICKS_PER_MS: i64 = 90;
const TIMESTAMP_BITS: u32 = 33;
const DEMUXER_OPTIONS: [(&str, &str); 5] = [
    // The decoder threads split the packets, and derive missing timestamps.
    ("fflags", "+noparse+nofillin"),
    ("correct_ts_overflow", "0"),
    // While libavformat probes one stream's codec, it holds the packets of all streams.
    ("max_probe_packets", "1"),
    ("probesize", "65536"),
    // A large picture is passed on in parts, the first of which completes its predecessor.
    // libavformat limits its buffers to this size, but fills them up to a declared PES length, so
    // a value below the largest such length overflows the heap.
    ("max_packet_size", "65536"),
];
/// How long a live feed may lack the selected program before that is reported.
const PROGRAM_TIMEOUT_MS: i64 = 2000;

/// The parts of the input, each after its arrival time.
type Parts = Box<dyn Iterator<Item = (i64, Vec<u8>)> + Send>;

/// The filtered input, which the demuxer reads and the caller of the demuxer inspects.
#[derive(Clone)]
struct SharedInput(Arc<Mutex<(Parts, PacketFilter)>>);

impl SharedInput {
    fn lock_state(&self) -> MutexGuard<'_, (Parts, PacketFilter)> {
        self.0.lock().expect("a panic aborts the process")
    }

    /// Returns the programs of the current tables, and a demuxer that reads until they change.
    fn open_demuxer(&self) -> Result<(Vec<Program>, Input), ffmpeg_next::Error> {
        let programs = self.lock_state().1.restart_output();
        let io = StreamIo::from_read(self.clone())?;
        Ok((programs, libav::open_transport_stream(io, libav::build_options(&DEMUXER_OPTIONS))?))
    }

    /// Reads until there are tables, and returns whether there are. Fails if they lack `program`.
    fn wait_for_tables(&self, program: Option<u16>) -> Result<bool, String> {
        let (parts, filter) = &mut *self.lock_state();
        if filter.skip_to_map() {
            return Ok(true);
        }
        let mut first_table_ms = None;
        for (arrival_ms, bytes) in parts {
            filter.push_input(arrival_ms, &bytes);
            if filter.skip_to_map() {
                return Ok(true);
            }
            let numbers = filter.list_program_numbers();
            if program.is_some_and(|program| !numbers.is_empty() && !numbers.contains(&program))
                && arrival_ms - *first_table_ms.get_or_insert(arrival_ms) > PROGRAM_TIMEOUT_MS
            {
                break;
            }
        }
        match (program, filter.list_program_numbers()) {
            (Some(program), numbers) if !numbers.is_empty() && !numbers.contains(&program) => {
                Err(format!("it has no program {program}, only {numbers:?}"))
            }
            _ => Ok(false),
        }
    }
}

impl Read for SharedInput {
    /// Returns 0 at the end of the input, and where the tables change.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (parts, filter) = &mut *self.lock_state();
        loop {
            let length = filter.read_output(buffer);
            if length > 0 || filter.have_tables_changed() {
                return Ok(length);
            }
            let Some((arrival_ms, bytes)) = parts.next() else { return Ok(0) };
            filter.push_input(arrival_ms, &bytes);
        }
    }
}

pub(super) fn read_transport_stream(
    job: &Job,
    parts: Parts,
    start_ms: i64,
    video_end: Option<VideoEndDetector>,
    output: &Arc<Output>,
) -> Result<(), String> {
    let input =
        SharedInput(Arc::new(Mutex::new((Box::new(parts.fuse()), PacketFilter::new(job.program)))));
    // A file is read from its start again, which repeats the choices of the previous process.
    let selection = if output.is_live() { job.selection.clone() } else { Selection::default() };
    let mut reader = TransportReader {
        input,
        selector: Selector::new(job.audio_track, selection),
        counts_unknown_audio: job.audio_track.is_some(),
        reported_absence: None,
        router: Router::new(job, Some(Timeline::new(output.is_live())), start_ms, output),
        video_end,
        last_ticks: 0,
        reported_program: None,
        output,
    };
    let result = reader.read_input(job.program);
    let TransportReader { input, mut selector, mut router, .. } = reader;
    selector.take_waiting_packets().into_iter().for_each(|packet| router.route_packet(packet));
    router.finish_tracks();
    result?;
    if !output.is_live() && input.lock_state().1.has_partial_packet() {
        output.send_report(&Report::Truncation { cause: "it ends within a packet".into() });
    }
    Ok(())
}

struct TransportReader<'a> {
    input: SharedInput,
    selector: Selector,
    /// Whether audio in an unknown codec is a candidate, so that it has its track number.
    counts_unknown_audio: bool,
    router: Router,
    /// `None` unless the input is a regular file.
    video_end: Option<VideoEndDetector>,
    /// The last timestamp that has played, unwrapped. Other programs have their own clocks.
    last_ticks: i64,
    reported_program: Option<u16>,
    reported_absence: Option<u16>,
    output: &'a Output,
}

impl TransportReader<'_> {
    fn read_input(&mut self, program: Option<u16>) -> Result<(), String> {
        while self.input.wait_for_tables(program)? {
            self.read_until_table_change()
                .map_err(|error| format!("its tables are invalid: {error}"))?;
            if !self.input.lock_state().1.have_tables_changed() {
                break;
            }
        }
        Ok(())
    }

    fn read_until_table_change(&mut self) -> Result<(), ffmpeg_next::Error> {
        let (programs, mut demuxer) = self.input.open_demuxer()?;
        // The format of each stream that has had a packet, by PID. That packet can change its codec.
        let mut formats = BTreeMap::new();
        let mut probes = BTreeMap::<_, CodecProbe>::new();
        while let Some(packet) = read_packet(&mut demuxer)? {
            let Some(stream) = demuxer.stream(packet.stream()) else { continue };
            let mut parameters = stream.parameters();
            if parameters.id() == Id::BIN_DATA {
                let probe = probes.entry(stream.id()).or_default();
                let was_data = probe.has_found_data();
                let id = probe.add_packet(packet.data().unwrap_or_default(), packet.pts());
                parameters.set_id(id.unwrap_or(Id::BIN_DATA));
                if id.is_some() || probe.has_found_data() != was_data {
                    formats.remove(&stream.id());
                }
            }
            let format = formats.entry(stream.id()).or_insert_with(|| {
                self.declare_streams(convert_tables(
                    &programs,
                    &demuxer,
                    &probes,
                    self.counts_unknown_audio,
                ));
                build_format(&programs, &stream).map(Rc::new)
            });
            if let Some(format) = format.clone() {
                self.handle_packet(format, packet);
            }
        }
        Ok(())
    }

    fn declare_streams(&mut self, tables: Vec<ProgramTable>) {
        self.selector.set_tables(tables);
        let absence = self.selector.get_absent_program();
        if let Some(program) = absence.filter(|_| absence != self.reported_absence) {
            let declared_programs = self.selector.list_programs();
            self.output.send_report(&Report::ProgramAbsence { program, declared_programs });
        }
        self.reported_absence = absence;
    }

    fn handle_packet(&mut self, format: Rc<StreamFormat>, mut packet: Packet) {
        let (arrival_ms, lost_count, input_offset) = {
            let filter = &mut self.input.lock_state().1;
            (
                filter.take_arrival_time(packet.position() as usize),
                filter.take_loss_count(format.id as u16),
                // It is beyond the start of the PES packet that has completed this one.
                filter.get_input_byte_count() as isize,
            )
        };
        let mut last_ticks = self.last_ticks;
        let mut convert_ticks =
            |ticks| unwrap_ticks(ticks, &mut last_ticks).div_euclid(TICKS_PER_MS);
        packet.set_dts(packet.dts().map(&mut convert_ticks));
        packet.set_pts(packet.pts().map(&mut convert_ticks));
        let selected = self.selector.select_packets(InputPacket { format, packet, arrival_ms });
        if !selected.is_empty() {
            self.last_ticks = last_ticks;
        }
        report_selection(&mut self.selector, self.output);
        let program = self.selector.get_program();
        if program.is_some() && program != self.reported_program {
            self.reported_program = program;
            self.output.send_report(&Report::Container { name: "mpegts".into(), program });
        }
        if lost_count > 0 && !selected.is_empty() {
            self.output.send_report(&Report::Loss { packet_count: lost_count });
        }
        for input in selected {
            let video_end = self.video_end.as_mut();
            if video_end.is_some_and(|end| end.record_packet(&input.format, input_offset)) {
                self.router.end_video();
            }
            self.router.route_packet(input);
        }
    }
}

/// Returns the next valid packet, or `None` at the end of the input of `demuxer`.
fn read_packet(demuxer: &mut Input) -> Result<Option<Packet>, ffmpeg_next::Error> {
    loop {
        let mut packet = Packet::empty();
        match packet.read(demuxer) {
            Ok(()) => return Ok(Some(packet)),
            Err(ffmpeg_next::Error::InvalidData) => {}
            Err(ffmpeg_next::Error::Eof) => return Ok(None),
            Err(error) => return Err(error),
        }
    }
}

/// Returns the streams of each program that are tracks, or that a probe may recognize as such.
fn convert_tables(
    programs: &[Program],
    demuxer: &Input,
    probes: &BTreeMap<i32, CodecProbe>,
    counts_unknown_audio: bool,
) -> Vec<ProgramTable> {
    let find_content = |stream: &Stream| match build_format(programs, stream) {
        Some(format) => Some(StreamContent::Track(format.kind)),
        None if probes.get(&stream.id()).is_some_and(CodecProbe::has_found_data) => {
            Some(StreamContent::Data)
        }
        None => matches!(stream.parameters().id(), Id::None | Id::BIN_DATA)
            .then_some(StreamContent::Unknown),
    };
    let contents: BTreeMap<_, _> = (demuxer.streams())
        .filter_map(|stream| Some((stream.id(), find_content(&stream)?)))
        .collect();
    let build_entry = |&DeclaredStream { pid, stream_type, is_audio }: &DeclaredStream| {
        let content = match is_audio && counts_unknown_audio {
            true => StreamContent::Track(TrackKind::Audio),
            false if is_data_type(stream_type) => return None,
            false => *contents.get(&pid.into())?,
        };
        Some(TableEntry {
            id: pid.into(),
            private_type: (!is_audio).then_some(stream_type),
            content,
        })
    };
    let build_table = |Program { number, streams }: &Program| ProgramTable {
        number: *number,
        entries: streams.as_ref().map(|streams| streams.iter().filter_map(build_entry).collect()),
    };
    programs.iter().map(build_table).collect()
}

/// Returns whether `stream_type` is metadata, or a private type other than those of AC-3, DTS, Blu-ray,
/// AVS, Dirac and VC-1. The probe of libavformat can mistake such a stream for sound.
fn is_data_type(stream_type: u8) -> bool {
    matches!(stream_type, 0x15 | 0x89 | 0x8b..=0xa0 | 0xa3..=0xd0 | 0xd5..=0xe9 | 0xeb..)
}

/// Returns `None` unless `stream` is video or audio.
fn build_format(programs: &[Program], stream: &Stream) -> Option<StreamFormat> {
    let mut declarations = programs.iter().flat_map(|program| &program.streams).flatten();
    let &DeclaredStream { pid, stream_type, .. } =
        declarations.find(|entry| i32::from(entry.pid) == stream.id())?;
    let mut parameters = stream.parameters().clone();
    // libavformat leaves these to a probe, for which one packet is not enough.
    let id = match stream_type {
        0x11 => Id::AAC_LATM,
        0x82 | 0x85 | 0x88 => Id::DTS,
        0x84 | 0x87 => Id::EAC3,
        0x83 => Id::TRUEHD,
        _ if is_data_type(stream_type) => return None,
        _ => parameters.id(),
    };
    parameters.set_id(id);
    parameters.set_medium(id.medium());
    let format = StreamFormat::new(get_track_kind(&parameters)?, pid.into(), parameters);
    Some(StreamFormat { is_framed: false, ..format })
}

/// Advances `last_ticks` to the nearest value whose low 33 bits are `ticks`, and returns it.
fn unwrap_ticks(ticks: i64, last_ticks: &mut i64) -> i64 {
    let shift = i64::BITS - TIMESTAMP_BITS;
    *last_ticks += (ticks - *last_ticks) << shift >> shift;
    *last_ticks
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::tables::tests::build_tables;
    use super::*;

    const PID: u8 = 0x41;
    const PACKET_BYTES: usize = 188;
    /// The stream types, each with its PES stream ID.
    const H264: (u8, u8) = (0x1b, 0xe0);
    const AAC: (u8, u8) = (0x0f, 0xc0);

    /// Returns the tables, and `pes_count` PES packets with a timestamp and `payload`.
    fn build_stream((stream_type, stream_id): (u8, u8), pes_count: u8, payload: &[u8]) -> Vec<u8> {
        let (mut bytes, mut counter) = (build_tables(&[(PID, stream_type)]), 0);
        // A length of 0 is unbounded.
        let [high, low] = u16::try_from(payload.len() + 8).unwrap_or(0).to_be_bytes();
        for pes_index in 0..pes_count {
            let header = [0, 0, 1, stream_id, high, low, 0x80, 0x80, 5, 0x21, 0, 1, pes_index, 1];
            for (index, part) in [&header, payload].concat().chunks(PACKET_BYTES - 4).enumerate() {
                let start_flag = if index == 0 { 0x40 } else { 0 };
                let mut packet = vec![0x47, start_flag, PID, 0x10 | counter];
                if let Some(adaptation_length) = (PACKET_BYTES - 5).checked_sub(part.len()) {
                    packet[3] |= 0x20;
                    packet.extend([adaptation_length as u8, 0]);
                    packet.resize(PACKET_BYTES - part.len(), 0xff);
                }
                bytes.extend([&packet, part].concat());
                counter = (counter + 1) % 16;
            }
        }
        bytes
    }

    /// Passes `bytes` in parts of `part_bytes` through the packet filter and libavformat.
    fn demultiplex_stream(bytes: &[u8], part_bytes: usize) -> Vec<Packet> {
        ffmpeg_next::log::set_level(ffmpeg_next::log::Level::Quiet);
        let parts: Vec<_> = bytes.chunks(part_bytes).map(|part| (0, part.to_vec())).collect();
        let parts: Parts = Box::new(parts.into_iter());
        let input = SharedInput(Arc::new(Mutex::new((parts, PacketFilter::new(None)))));
        let mut packets = Vec::new();
        while input.wait_for_tables(None).unwrap() {
            let (_, mut demuxer) = input.open_demuxer().unwrap();
            packets.extend(std::iter::from_fn(|| read_packet(&mut demuxer).unwrap()));
            if !input.lock_state().1.have_tables_changed() {
                break;
            }
        }
        packets
    }

    #[test]
    fn packet_with_the_largest_declared_length_stays_intact() {
        let payload = vec![1; usize::from(u16::MAX) - 8];
        let packets = demultiplex_stream(&build_stream(H264, 3, &payload), 1316);
        assert!(packets.iter().filter_map(Packet::data).eq([&payload[..]; 3]));
    }

    proptest! {
        #[test]
        fn payload_survives_any_split(payload in vec(any::<u8>(), 1..70_000), part_bytes in 1..3000usize) {
            let packets = demultiplex_stream(&build_stream(H264, 2, &payload), part_bytes);
            prop_assert_eq!(packets.iter().filter(|packet| packet.pts().is_some()).count(), 2);
            let parts: Vec<_> = packets.iter().filter_map(Packet::data).collect();
            prop_assert!(parts.concat() == payload.repeat(2), "{} bytes differ", payload.len());
        }

        #[test]
        fn reading_resumes_after_corruption(errors in vec((any::<usize>(), 0..24usize, any::<u8>()), 1..200)) {
            let mut bytes = build_stream(AAC, 50, &[1; 300]);
            let packet_count = bytes.len() / PACKET_BYTES;
            for (index, offset, value) in errors {
                bytes[index % packet_count * PACKET_BYTES + offset] = value;
            }
            bytes.extend(build_stream(AAC, 1, &[2; 300]));
            let packets = demultiplex_stream(&bytes, 1316);
            prop_assert_eq!(packets.last().and_then(Packet::data), Some(&[2; 300][..]));
        }
    }

    #[test]
    fn timestamps_continue_across_the_wrap() {
        let (limit, mut last_ticks) = (1 << TIMESTAMP_BITS, 0);
        let ticks =
            [limit - 100, 20, limit - 20, 60].map(|ticks| unwrap_ticks(ticks, &mut last_ticks));
        assert_eq!(ticks, [-100, 20, -20, 60]);
    }
}
