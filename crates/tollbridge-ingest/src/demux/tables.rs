//! The current program tables (PAT and PMT) of a transport stream, by ISO/IEC 13818-1.
//!
//! libavformat keeps the first codec of a PID for ever, and lets each section of a PAT replace the
//! others. So the tables are followed here, whatever their version number: a restarted encoder sends
//! different tables under the same one.

use std::collections::BTreeMap;

use mpeg2ts_reader::descriptor::{Descriptor, DescriptorError};
use mpeg2ts_reader::mpegts_crc;
use mpeg2ts_reader::packet::Packet;
use mpeg2ts_reader::psi::pat::{PatSection, ProgramDescriptor};
use mpeg2ts_reader::psi::pmt::{PmtSection, StreamInfo};

const PAT_PID: u16 = 0;
const PAT_TABLE_ID: u8 = 0;
const PMT_TABLE_ID: u8 = 2;
const STUFFING_TABLE_ID: u8 = 0xff;
/// The bytes up to and including `section_length`, and up to and including `last_section_number`.
const PREFIX_BYTES: usize = 3;
const HEADER_BYTES: usize = 8;
const CRC_BYTES: usize = 4;
/// Later programs are ignored, unless one of them is the selected one.
const MAX_PROGRAM_COUNT: usize = 256;

/// A declared program.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(super) struct Program {
    /// 0 stands for the programs of a section of the PAT that has not arrived.
    pub(super) number: u16,
    /// `None` until the PMT arrives.
    pub(super) streams: Option<Vec<DeclaredStream>>,
}

/// An entry of a PMT.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct DeclaredStream {
    pub(super) pid: u16,
    pub(super) stream_type: u8,
    /// Whether the entry declares audio, even in a codec that libavformat does not know.
    pub(super) is_audio: bool,
}

impl DeclaredStream {
    fn from_info(info: &StreamInfo) -> Self {
        let stream_type = u8::from(info.stream_type());
        // MPEG-1, MPEG-2, AAC, LATM, raw MPEG-4, the two of MPEG-H, and ATSC's AC-3.
        let is_audio = matches!(stream_type, 0x03 | 0x04 | 0x0f | 0x11 | 0x1c | 0x2d | 0x2e | 0x81)
            || info.descriptors().flatten().any(|descriptor: StreamDescriptor| descriptor.is_audio);
        Self { pid: info.elementary_pid().into(), stream_type, is_audio }
    }
}

struct StreamDescriptor {
    is_audio: bool,
}

impl Descriptor<'_> for StreamDescriptor {
    fn from_bytes(bytes: &[u8]) -> Result<Self, DescriptorError> {
        let is_audio = match bytes {
            // A registration of AC-3, AC-4, E-AC-3, DTS, Opus or SMPTE 302M.
            [0x05, _, name @ ..] => [&b"AC-3"[..], b"AC-4", b"EAC3", b"DTS", b"Opus", b"BSSD"]
                .iter()
                .any(|prefix| name.starts_with(prefix)),
            // AC-3, E-AC-3, DTS and AAC in ETSI EN 300 468.
            [0x6a | 0x7a..=0x7c, ..] => true,
            // Its extensions: supplementary audio, DTS-HD, DTS Neural, AC-4, preselection, DTS-UHD.
            [0x7f, _, 0x06 | 0x0e | 0x0f | 0x15 | 0x19 | 0x21, ..] => true,
            _ => false,
        };
        Ok(Self { is_audio })
    }
}

/// A whole section that applies now and has a correct CRC.
struct Section(Vec<u8>);

impl Section {
    fn parse(bytes: Vec<u8>) -> Option<Self> {
        let is_valid = bytes.len() >= HEADER_BYTES + CRC_BYTES && mpegts_crc::sum32(&bytes) == 0;
        (is_valid && bytes[5] & 1 == 1).then_some(Self(bytes))
    }

    fn get_table_id(&self) -> u8 {
        self.0[0]
    }

    fn get_program_number(&self) -> u16 {
        u16::from_be_bytes([self.0[3], self.0[4]])
    }

    /// Returns the number of this section and of the table's last one.
    fn get_numbers(&self) -> (u8, u8) {
        (self.0[6], self.0[7].max(self.0[6]))
    }

    fn get_body(&self) -> &[u8] {
        &self.0[HEADER_BYTES..self.0.len() - CRC_BYTES]
    }
}

/// The sections of one table, by number.
#[derive(Default)]
struct Table(BTreeMap<u8, Section>);

impl Table {
    /// Returns whether the content has changed.
    fn insert_section(&mut self, section: Section) -> bool {
        let (number, last_number) = section.get_numbers();
        let is_known = self.0.get(&number).is_some_and(|known| {
            (known.get_body(), known.get_numbers()) == (section.get_body(), section.get_numbers())
        });
        self.0.insert(number, section);
        self.0.retain(|&other, _| other <= last_number);
        !is_known
    }
}

#[derive(Default)]
pub(super) struct ProgramTables {
    /// The only program to follow.
    selected_program: Option<u16>,
    /// The incomplete section of each PID.
    partial_sections: BTreeMap<u16, Vec<u8>>,
    association: Table,
    /// The number and the PMT's PID of each followed program, in the order of the PAT.
    programs: Vec<(u16, u16)>,
    maps: BTreeMap<(u16, u16), Table>,
}

impl ProgramTables {
    pub(super) fn new(selected_program: Option<u16>) -> Self {
        Self { selected_program, ..Self::default() }
    }

    /// Returns whether `packet` has changed the tables, and they now have a PMT or have lost a program.
    pub(super) fn read_packet(&mut self, packet: &Packet) -> bool {
        let pid = u16::from(packet.pid());
        let is_table = pid == PAT_PID || self.programs.iter().any(|&(_, map_pid)| map_pid == pid);
        let Some(payload) = packet.payload().filter(|_| is_table) else { return false };
        let mut bytes = self.partial_sections.remove(&pid).unwrap_or_default();
        let mut sections = Vec::new();
        if packet.payload_unit_start_indicator() {
            let parts = payload
                .split_first()
                .and_then(|(&offset, rest)| rest.split_at_checked(offset.into()));
            let Some((tail, head)) = parts else { return false };
            bytes.extend(tail);
            sections.extend(split_section(&mut bytes));
            bytes = head.to_vec();
        } else if !bytes.is_empty() {
            bytes.extend(payload);
        }
        sections.extend(std::iter::from_fn(|| split_section(&mut bytes)));
        if bytes.first().is_some_and(|&table_id| table_id != STUFFING_TABLE_ID) {
            self.partial_sections.insert(pid, bytes);
        }
        let sections = sections.into_iter().filter_map(Section::parse);
        let previous_programs = self.programs.clone();
        let change_count = sections
            .map(|section| self.apply_section(pid, section))
            .filter(|&is_changed| is_changed)
            .count();
        let is_removed = |old: &(u16, u16)| self.programs.iter().all(|new| new.0 != old.0);
        change_count > 0 && (self.has_map() || previous_programs.iter().any(is_removed))
    }

    /// Returns whether a followed program has a PMT.
    pub(super) fn has_map(&self) -> bool {
        !self.maps.is_empty()
    }

    /// Returns the followed programs in the order of the PAT.
    pub(super) fn list_programs(&self) -> Vec<Program> {
        let list_streams = |table: &Table| {
            let mut streams = Vec::new();
            for map in table
                .0
                .values()
                .filter_map(|section| PmtSection::from_bytes(section.get_body()).ok())
            {
                streams.extend(map.streams().map(|info| DeclaredStream::from_info(&info)));
            }
            streams
        };
        let programs = (self.programs.iter())
            .map(|key| Program { number: key.0, streams: self.maps.get(key).map(list_streams) });
        let sections = &self.association.0;
        let has_gap = self.selected_program.is_none()
            && sections.keys().next_back().is_some_and(|&last| usize::from(last) >= sections.len());
        has_gap
            .then_some(Program { number: 0, streams: None })
            .into_iter()
            .chain(programs)
            .collect()
    }

    /// Returns the number of every program in the PAT.
    pub(super) fn list_program_numbers(&self) -> Vec<u16> {
        self.parse_association().map(|(number, _)| number).collect()
    }

    /// Returns the tables as transport packets.
    pub(super) fn build_packets(&self) -> Vec<u8> {
        let maps = self.maps.iter().map(|(&(_, pid), table)| (pid, table));
        let mut bytes = Vec::new();
        for (pid, table) in [(PAT_PID, &self.association)].into_iter().chain(maps) {
            table.0.values().for_each(|section| bytes.extend(packetize_section(pid, &section.0)));
        }
        bytes
    }

    fn apply_section(&mut self, pid: u16, section: Section) -> bool {
        let key = (section.get_program_number(), pid);
        match section.get_table_id() {
            PMT_TABLE_ID if self.programs.contains(&key) => {
                self.maps.entry(key).or_default().insert_section(section)
            }
            PAT_TABLE_ID if pid == PAT_PID && self.association.insert_section(section) => {
                let is_followed = |entry: &(u16, u16)| {
                    self.selected_program.is_none_or(|number| number == entry.0)
                };
                self.programs =
                    self.parse_association().filter(is_followed).take(MAX_PROGRAM_COUNT).collect();
                self.maps.retain(|key, _| self.programs.contains(key));
                true
            }
            _ => false,
        }
    }

    fn parse_association(&self) -> impl Iterator<Item = (u16, u16)> {
        let sections = self.association.0.values();
        sections.flat_map(|section| PatSection::new(section.get_body()).programs()).filter_map(
            |entry| match entry {
                ProgramDescriptor::Program { program_number, pid } => {
                    Some((program_number, pid.into()))
                }
                ProgramDescriptor::Network { .. } => None,
            },
        )
    }
}

/// Removes the section at the start of `bytes`, if it is complete.
fn split_section(bytes: &mut Vec<u8>) -> Option<Vec<u8>> {
    let &[table_id, high, low] = bytes.first_chunk::<PREFIX_BYTES>()?;
    let length = PREFIX_BYTES + usize::from(u16::from_be_bytes([high & 0xf, low]));
    (table_id != STUFFING_TABLE_ID && bytes.len() >= length)
        .then(|| bytes.drain(..length).collect())
}

fn packetize_section(pid: u16, section: &[u8]) -> Vec<u8> {
    let [high, low] = pid.to_be_bytes();
    let mut bytes = Vec::new();
    for (index, part) in [&[0], section].concat().chunks(Packet::SIZE - 4).enumerate() {
        let start_flag = if index == 0 { 0x40 } else { 0 };
        bytes.extend([Packet::SYNC_BYTE, start_flag | high, low, 0x10 | (index as u8 & 0xf)]);
        bytes.extend(part);
        bytes.resize(bytes.len().next_multiple_of(Packet::SIZE), STUFFING_TABLE_ID);
    }
    bytes
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;

    fn build_section(table_id: u8, id: u16, numbers: [u8; 2], body: &[u8]) -> Vec<u8> {
        let length = 0xb000 | (body.len() as u16 + 9);
        let bytes =
            [&[table_id][..], &length.to_be_bytes(), &id.to_be_bytes(), &[0xc1], &numbers, body]
                .concat();
        [&bytes[..], &mpegts_crc::sum32(&bytes).to_be_bytes()].concat()
    }

    /// Every program has its PMT on PID 0x20.
    fn build_association(numbers: [u8; 2], program: u8) -> Vec<u8> {
        build_section(PAT_TABLE_ID, 1, numbers, &[0, program, 0xe0, 0x20])
    }

    fn build_map(program: u16, streams: &[(u8, u8)]) -> Vec<u8> {
        let entries =
            streams.iter().flat_map(|&(pid, stream_type)| [stream_type, 0xe0, pid, 0xf0, 0]);
        let body: Vec<_> = [0xff, 0xff, 0xf0, 0].into_iter().chain(entries).collect();
        build_section(PMT_TABLE_ID, program, [0, 0], &body)
    }

    /// Returns the packets that declare one program with `streams`, as `(PID, stream type)`.
    pub(in crate::demux) fn build_tables(streams: &[(u8, u8)]) -> Vec<u8> {
        [
            packetize_section(0, &build_association([0, 0], 1)),
            packetize_section(0x20, &build_map(1, streams)),
        ]
        .concat()
    }

    fn count_changes(tables: &mut ProgramTables, bytes: &[u8]) -> usize {
        bytes.chunks(Packet::SIZE).filter(|bytes| tables.read_packet(&Packet::new(bytes))).count()
    }

    #[test]
    fn only_a_new_content_is_a_change_even_under_the_same_version() {
        let mut tables = ProgramTables::default();
        let bytes =
            [0x1b, 0x1b, 0x24, 0x24].map(|stream_type| build_tables(&[(0x41, stream_type)]));
        assert_eq!(bytes.map(|bytes| count_changes(&mut tables, &bytes)), [1, 0, 1, 0]);
        let mut corrupt = build_tables(&[(0x41, 0x02)]);
        corrupt[Packet::SIZE + 18] ^= 1;
        assert_eq!(count_changes(&mut tables, &corrupt), 0);
        assert_eq!(
            tables.list_programs(),
            [Program {
                number: 1,
                streams: Some(vec![DeclaredStream {
                    pid: 0x41,
                    stream_type: 0x24,
                    is_audio: false
                }])
            }]
        );
    }

    #[test]
    fn sections_may_share_packets_span_them_and_split_a_table() {
        let many_streams: Vec<_> = (0x50..0xb0).map(|pid| (pid, 0x0f)).collect();
        let bytes = [
            packetize_section(
                0,
                &[build_association([1, 1], 2), build_association([0, 1], 1)].concat(),
            ),
            packetize_section(
                0x20,
                &[build_map(2, &many_streams), build_map(1, &[(0x41, 0x1b)])].concat(),
            ),
        ]
        .concat();
        for (selected_program, expected) in
            [(None, vec![(1, 1), (2, 96)]), (Some(2), vec![(2, 96)])]
        {
            let mut tables = ProgramTables::new(selected_program);
            assert!(count_changes(&mut tables, &bytes) > 0);
            assert_eq!(count_changes(&mut tables, &bytes), 0);
            let mut copy = ProgramTables::new(selected_program);
            count_changes(&mut copy, &tables.build_packets());
            let summary = copy
                .list_programs()
                .into_iter()
                .map(|program| (program.number, program.streams.unwrap().len()));
            assert_eq!(summary.collect::<Vec<_>>(), expected);
        }
    }

    #[test]
    fn missing_earlier_section_is_listed_as_an_unknown_program() {
        let mut tables = ProgramTables::default();
        count_changes(&mut tables, &packetize_section(0, &build_association([1, 1], 2)));
        assert_eq!(tables.list_programs(), [0, 2].map(|number| Program { number, streams: None }));
    }
}
