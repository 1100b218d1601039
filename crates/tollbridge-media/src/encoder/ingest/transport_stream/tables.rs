//! Follows the program tables (PAT and PMT) of a transport stream.
//!
//! Every section is applied, whatever its version number: a restarted encoder sends different
//! tables under the same version.

use std::collections::HashMap;

use mpeg2ts_reader::descriptor::{Descriptor, DescriptorError};
use mpeg2ts_reader::packet::{Packet, Pid};
use mpeg2ts_reader::psi::pat::{PatSection, ProgramDescriptor};
use mpeg2ts_reader::psi::pmt::{PmtSection, StreamInfo};
use mpeg2ts_reader::psi::{
    BufferSectionSyntaxParser, CrcCheckWholeSectionSyntaxPayloadParser, CurrentNext,
    SectionCommonHeader, SectionPacketConsumer, SectionSyntaxSectionProcessor, TableSyntaxHeader,
    WholeSectionSyntaxPayloadParser,
};

use crate::encoder::ingest::packet::TrackKind;

pub(super) const PAT_TABLE_ID: u8 = 0;
pub(super) const PMT_TABLE_ID: u8 = 2;
const CRC_BYTES: usize = 4;
/// The stream type whose descriptors name the codec.
const PRIVATE_STREAM_TYPE: u8 = 0x06;

/// A video or audio entry of a PMT.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct ElementaryStream {
    pub(super) kind: TrackKind,
    pub(super) pid: Pid,
    pub(super) stream_type: u8,
    /// The encoded descriptors, if they name the codec.
    pub(super) descriptors: Vec<u8>,
}

type SectionReader = SectionPacketConsumer<
    SectionSyntaxSectionProcessor<
        BufferSectionSyntaxParser<CrcCheckWholeSectionSyntaxPayloadParser<SectionCollector>>,
    >,
>;

#[derive(Default)]
pub(super) struct ProgramTables {
    readers: HashMap<Pid, SectionReader>,
    /// The number and the PMT's PID of each program, in the order of the PAT.
    programs: Vec<(u16, Pid)>,
    /// The streams by program number. A removed program stays until another has a PMT.
    streams: HashMap<u16, Vec<ElementaryStream>>,
    selected_program: Option<u16>,
}

impl ProgramTables {
    /// Returns whether `packet` completed a section.
    pub(super) fn read_packet(&mut self, packet: &Packet) -> bool {
        let pid = packet.pid();
        if pid != Pid::PAT && self.programs.iter().all(|&(_, map_pid)| map_pid != pid) {
            return false;
        }
        let mut sections = Vec::new();
        self.readers.entry(pid).or_insert_with(create_reader).consume(&mut sections, packet);
        for section in &sections {
            self.apply_section(pid, section);
        }
        !sections.is_empty()
    }

    /// Returns the first stream of `kind` in the selected program.
    pub(super) fn select_stream(&self, kind: TrackKind) -> Option<&ElementaryStream> {
        self.find_stream(self.selected_program?, kind)
    }

    fn find_stream(&self, program: u16, kind: TrackKind) -> Option<&ElementaryStream> {
        self.streams.get(&program)?.iter().find(|stream| stream.kind == kind)
    }

    fn apply_section(&mut self, pid: Pid, section: &Section) {
        if section.table_id == PAT_TABLE_ID && pid == Pid::PAT {
            let programs =
                PatSection::new(&section.body).programs().filter_map(|entry| match entry {
                    ProgramDescriptor::Program { program_number, pid } => {
                        Some((program_number, pid))
                    }
                    ProgramDescriptor::Network { .. } => None,
                });
            self.programs = programs.collect();
        } else if section.table_id == PMT_TABLE_ID
            && self.programs.contains(&(section.id, pid))
            && let Ok(map) = PmtSection::from_bytes(&section.body)
        {
            self.streams.insert(section.id, map.streams().filter_map(parse_stream).collect());
            let numbers = || self.programs.iter().map(|&(number, _)| number);
            self.streams.retain(|program, _| numbers().any(|number| number == *program));
            // The first program with video, or else the first with audio.
            self.selected_program =
                [TrackKind::Video, TrackKind::Audio].into_iter().find_map(|kind| {
                    numbers().find(|&number| self.find_stream(number, kind).is_some())
                });
        }
    }
}

fn parse_stream(info: StreamInfo) -> Option<ElementaryStream> {
    let stream_type = u8::from(info.stream_type());
    let descriptors: Vec<_> = match stream_type {
        PRIVATE_STREAM_TYPE => {
            info.descriptors::<RawDescriptor>().flatten().map(|raw| raw.0).collect()
        }
        _ => Vec::new(),
    };
    let kind = match stream_type {
        // MPEG-1, MPEG-2, MPEG-4 Visual, H.264, JPEG 2000, HEVC, VVC, AVS, Dirac, AVS2, VC-1
        0x01 | 0x02 | 0x10 | 0x1b | 0x21 | 0x24 | 0x33 | 0x42 | 0xd1 | 0xd2 | 0xea => {
            TrackKind::Video
        }
        // MPEG-1, MPEG-2, AAC in ADTS, AAC in LATM, AC-3, E-AC-3, DTS
        0x03 | 0x04 | 0x0f | 0x11 | 0x81 | 0x87 | 0x8a => TrackKind::Audio,
        _ => descriptors.iter().find_map(|descriptor| classify_descriptor(descriptor))?,
    };
    let descriptors = descriptors.concat();
    Some(ElementaryStream { kind, pid: info.elementary_pid(), stream_type, descriptors })
}

fn classify_descriptor(descriptor: &[u8]) -> Option<TrackKind> {
    match descriptor {
        // The AC-3, E-AC-3 and DTS descriptors of ETSI EN 300 468
        [0x6a | 0x7a | 0x7b, ..] => Some(TrackKind::Audio),
        // The registration descriptor
        [0x05, _, identifier @ ..] => match identifier.first_chunk()? {
            b"AC-3" | b"EAC3" | b"BSSD" | b"Opus" | [b'D', b'T', b'S', _] => Some(TrackKind::Audio),
            b"HEVC" | b"VC-1" | b"drac" => Some(TrackKind::Video),
            _ => None,
        },
        _ => None,
    }
}

/// A descriptor with its tag and length.
struct RawDescriptor<'a>(&'a [u8]);

impl<'a> Descriptor<'a> for RawDescriptor<'a> {
    fn from_bytes(bytes: &'a [u8]) -> Result<Self, DescriptorError> {
        Ok(Self(bytes))
    }
}

struct Section {
    table_id: u8,
    id: u16,
    body: Vec<u8>,
}

/// Collects the sections that apply now and have a correct CRC.
struct SectionCollector;

impl WholeSectionSyntaxPayloadParser for SectionCollector {
    type Context = Vec<Section>;

    fn section<'a>(
        &mut self,
        sections: &mut Vec<Section>,
        header: &SectionCommonHeader,
        syntax_header: &TableSyntaxHeader<'a>,
        bytes: &'a [u8],
    ) {
        if syntax_header.current_next_indicator() == CurrentNext::Current {
            let start = SectionCommonHeader::SIZE + TableSyntaxHeader::SIZE;
            let body = bytes[start..bytes.len() - CRC_BYTES].to_vec();
            sections.push(Section { table_id: header.table_id, id: syntax_header.id(), body });
        }
    }
}

fn create_reader() -> SectionReader {
    let parser = CrcCheckWholeSectionSyntaxPayloadParser::new(SectionCollector);
    SectionPacketConsumer::new(SectionSyntaxSectionProcessor::new(BufferSectionSyntaxParser::new(
        parser,
    )))
}
