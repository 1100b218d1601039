//! Prepares a transport stream for libavformat, which gets one version of the tables per demuxer.
//!
//! The output for one demuxer is those tables, and then the declared streams' packets of 188 bytes,
//! without duplicates. It ends where the tables change.

use std::collections::{BTreeMap, VecDeque};
use std::io::Read;
use std::mem;

use mpeg2ts_reader::packet::Packet;

use super::tables::{DeclaredStream, Program, ProgramTables};

/// The distances between packets: plain, after a timecode, after an RTP header, or with parity.
const PACKET_STRIDES: [usize; 5] = [188, 192, 200, 204, 208];
/// The sync byte also occurs in payloads, so it takes this many at one stride to synchronize.
const SYNC_PACKET_COUNT: usize = 3;
/// libavformat detects the packet size from this many packets.
const NULL_PACKET_COUNT: usize = 12;
const NULL_PID: u16 = 0x1fff;
const COUNTER_MODULUS: u8 = 16;
/// Bounds the arrival times of PES packets that libavformat has discarded.
const MAX_ARRIVAL_COUNT: usize = 4096;

/// The state of a declared stream.
#[derive(Default)]
struct Stream {
    stream_type: u8,
    last_packet: Vec<u8>,
    has_started: bool,
    /// Whether the previous demuxer got the start of the current PES packet.
    is_interrupted: bool,
    lost_packet_count: u64,
}

#[derive(Default)]
pub(super) struct PacketFilter {
    input: Vec<u8>,
    /// The index of the next packet, which can be past the end of `input`.
    input_index: usize,
    input_byte_count: usize,
    arrival_ms: i64,
    stride: Option<usize>,
    tables: ProgramTables,
    have_tables_changed: bool,
    streams: BTreeMap<u16, Stream>,
    output: VecDeque<u8>,
    /// The bytes that the current demuxer has read.
    read_byte_count: usize,
    /// The arrival time of each PES packet, by its position in the output.
    arrivals: BTreeMap<usize, i64>,
}

impl PacketFilter {
    /// Passes only `selected_program`, if there is one.
    pub(super) fn new(selected_program: Option<u16>) -> Self {
        Self { tables: ProgramTables::new(selected_program), ..Self::default() }
    }

    /// Takes bytes that may start and end anywhere in the stream.
    pub(super) fn push_input(&mut self, arrival_ms: i64, bytes: &[u8]) {
        let used_length = self.input_index.min(self.input.len());
        self.input.drain(..used_length);
        self.input_index -= used_length;
        self.input.extend_from_slice(bytes);
        self.input_byte_count += bytes.len();
        self.arrival_ms = arrival_ms;
    }

    pub(super) fn get_input_byte_count(&self) -> usize {
        self.input_byte_count
    }

    /// Returns 0 if it needs more input, or if [`Self::have_tables_changed`].
    pub(super) fn read_output(&mut self, buffer: &mut [u8]) -> usize {
        while !self.have_tables_changed
            && let Some(bytes) = self.take_packet()
        {
            self.filter_packet(&Packet::new(&bytes));
        }
        let length = self.output.read(buffer).unwrap_or(0);
        self.read_byte_count += length;
        length
    }

    pub(super) fn have_tables_changed(&self) -> bool {
        self.have_tables_changed
    }

    /// Starts the output for a new demuxer, and returns the programs that it will have.
    pub(super) fn restart_output(&mut self) -> Vec<Program> {
        let programs = self.tables.list_programs();
        let mut previous = mem::take(&mut self.streams);
        for &DeclaredStream { pid, stream_type, .. } in
            programs.iter().flat_map(|program| &program.streams).flatten()
        {
            let stream = previous.remove(&pid).filter(|stream| stream.stream_type == stream_type);
            let stream = (self.streams.entry(pid))
                .or_insert(stream.unwrap_or(Stream { stream_type, ..Stream::default() }));
            stream.is_interrupted = stream.has_started;
            // New tables may come from a restarted encoder, whose counters start anew.
            stream.last_packet.clear();
        }
        self.output = self.tables.build_packets().into();
        self.output.extend(build_packet(NULL_PID, &[]).repeat(NULL_PACKET_COUNT));
        (self.have_tables_changed, self.read_byte_count) = (false, 0);
        self.arrivals.clear();
        programs
    }

    /// Discards the input so far up to a PMT of a followed program. Returns whether there is one.
    pub(super) fn skip_to_map(&mut self) -> bool {
        while !self.tables.has_map() {
            self.streams.clear();
            let Some(bytes) = self.take_packet() else { break };
            self.filter_packet(&Packet::new(&bytes));
        }
        self.tables.has_map()
    }

    pub(super) fn list_program_numbers(&self) -> Vec<u16> {
        self.tables.list_program_numbers()
    }

    /// Returns when the PES packet at `position` of the output arrived, or else the latest input.
    pub(super) fn take_arrival_time(&mut self, position: usize) -> i64 {
        self.arrivals.remove(&position).unwrap_or(self.arrival_ms)
    }

    /// Returns the least number of packets that `pid` has lost since the last call. The continuity
    /// counter gives the length of a gap only modulo [`COUNTER_MODULUS`].
    pub(super) fn take_loss_count(&mut self, pid: u16) -> u64 {
        self.streams.get_mut(&pid).map_or(0, |stream| mem::take(&mut stream.lost_packet_count))
    }

    /// Returns whether the input so far ends within a packet.
    pub(super) fn has_partial_packet(&self) -> bool {
        self.stride.is_some() && self.input.get(self.input_index) == Some(&Packet::SYNC_BYTE)
    }

    fn take_packet(&mut self) -> Option<[u8; Packet::SIZE]> {
        loop {
            let rest = self.input.get(self.input_index..)?;
            let bytes = *rest.first_chunk()?;
            if !Packet::is_sync_byte(bytes[0]) {
                (self.stride, self.input_index) = (None, self.input_index + 1);
                continue;
            }
            // An error means that the input is too short to tell.
            let find_stride = || {
                for stride in PACKET_STRIDES {
                    let last_byte = *rest.get(stride * (SYNC_PACKET_COUNT - 1)).ok_or(())?;
                    if Packet::is_sync_byte(last_byte) && Packet::is_sync_byte(rest[stride]) {
                        return Ok::<_, ()>(Some(stride));
                    }
                }
                Ok(None)
            };
            self.stride = self.stride.map_or_else(find_stride, |stride| Ok(Some(stride))).ok()?;
            self.input_index += self.stride.unwrap_or(1);
            if self.stride.is_some() {
                return Some(bytes);
            }
        }
    }

    fn filter_packet(&mut self, packet: &Packet) {
        // The continuity counter of the next packet shows these as lost.
        if packet.transport_error_indicator()
            || packet.transport_scrambling_control().is_scrambled()
        {
            return;
        }
        self.have_tables_changed = self.tables.read_packet(packet);
        let pid = u16::from(packet.pid());
        let Some(stream) = self.streams.get_mut(&pid) else { return };
        if packet.adaptation_field().is_some_and(|field| field.discontinuity_indicator()) {
            stream.last_packet.clear();
        }
        let Some(payload) = packet.payload() else { return };
        if let Some(last) =
            (!stream.last_packet.is_empty()).then(|| Packet::new(&stream.last_packet))
        {
            let step =
                packet.continuity_counter().count().wrapping_sub(last.continuity_counter().count());
            // A multiplexer may send a packet twice.
            if step == 0 && last.payload() == Some(payload) {
                return;
            }
            stream.lost_packet_count += u64::from(step.wrapping_sub(1) % COUNTER_MODULUS);
        }
        packet.buffer().clone_into(&mut stream.last_packet);
        let is_start = packet.payload_unit_start_indicator();
        stream.has_started |= is_start;
        if mem::take(&mut stream.is_interrupted) && !is_start {
            // A header without timestamps or length makes the new demuxer pass the rest on.
            self.output.extend(build_packet(pid, b"\0\0\x01\xe0\0\0\x80\0\0"));
        }
        if is_start {
            self.arrivals.insert(self.read_byte_count + self.output.len(), self.arrival_ms);
            if self.arrivals.len() > MAX_ARRIVAL_COUNT {
                self.arrivals.pop_first();
            }
        }
        self.output.extend(packet.buffer());
    }
}

/// Returns a packet that starts a payload unit with `payload`, of at most 182 bytes.
fn build_packet(pid: u16, payload: &[u8]) -> Vec<u8> {
    let [high, low] = pid.to_be_bytes();
    let stuffing_length = Packet::SIZE - 6 - payload.len();
    let header = [Packet::SYNC_BYTE, 0x40 | high, low, 0x30, stuffing_length as u8 + 1, 0];
    [&header[..], &vec![0xff; stuffing_length], payload].concat()
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::super::tables::tests::build_tables;
    use super::*;

    const PID: u8 = 0x41;

    /// Returns packets with each of `indexes` as the payload and the continuity counter.
    fn build_stream(indexes: impl IntoIterator<Item = u8>) -> Vec<u8> {
        let build_indexed_packet = |index: u8| {
            let mut packet = build_packet(PID.into(), &[index]);
            packet[3] |= index % COUNTER_MODULUS;
            packet
        };
        let packets = indexes.into_iter().flat_map(build_indexed_packet);
        build_tables(&[(PID, 0x1b)]).into_iter().chain(packets).collect()
    }

    /// Returns the last payload byte of each output packet of [`PID`], and its loss count.
    fn filter_stream(bytes: &[u8], part_bytes: usize) -> (Vec<u8>, u64) {
        let (mut filter, mut output, mut buffer) = (PacketFilter::new(None), Vec::new(), [0; 1000]);
        for part in bytes.chunks(part_bytes) {
            filter.push_input(0, part);
            loop {
                match filter.read_output(&mut buffer) {
                    0 if filter.have_tables_changed() => drop(filter.restart_output()),
                    0 => break,
                    length => output.extend(&buffer[..length]),
                }
            }
        }
        let packets = output.chunks(Packet::SIZE).filter(|packet| packet[2] == PID);
        (
            packets.map(|packet| packet[Packet::SIZE - 1]).collect(),
            filter.take_loss_count(PID.into()),
        )
    }

    #[test]
    fn duplicates_are_dropped_and_gaps_are_counted() {
        let (payloads, loss_count) =
            filter_stream(&build_stream([14, 15, 15, 16, 20, 21, 23]), 1316);
        assert_eq!((payloads, loss_count), (vec![14, 15, 16, 20, 21, 23], 4));
    }

    #[test]
    fn header_before_each_datagram_loses_no_packet() {
        let bytes = build_stream(0..68);
        let datagrams: Vec<_> =
            bytes.chunks(1316).map(|packets| [&[0x80; 12], packets].concat()).collect();
        assert_eq!(filter_stream(&datagrams.concat(), 1328), (Vec::from_iter(0..68), 0));
    }

    proptest! {
        #[test]
        fn packets_of_any_size_survive_any_split(
            stride in prop::sample::select(&PACKET_STRIDES[..]),
            offset in 0..188usize,
            part_bytes in 1..3000usize,
        ) {
            let mut bytes = vec![0; offset];
            for packet in build_stream(0..60).chunks(Packet::SIZE) {
                bytes.extend([packet, &vec![0; stride - Packet::SIZE]].concat());
            }
            prop_assert_eq!(filter_stream(&bytes, part_bytes), (Vec::from_iter(0..60), 0));
        }

        #[test]
        fn reading_resumes_after_corruption(errors in vec((0..52usize, 0..24usize, any::<u8>()), 1..200)) {
            let mut bytes = build_stream(0..50);
            for (index, offset, value) in errors {
                bytes[index * Packet::SIZE + offset] = value;
            }
            bytes.extend(build_stream(100..110).repeat(2));
            prop_assert!(filter_stream(&bytes, 1316).0.ends_with(&Vec::from_iter(100..110)));
        }
    }

    #[test]
    fn loss_count_is_the_shortest_gap_that_the_counter_allows() {
        for gap_length in 0..100 {
            let (payloads, loss_count) =
                filter_stream(&build_stream([0, 1, 2, 3 + gap_length, 4 + gap_length]), 1316);
            assert_eq!((payloads.len(), loss_count), (5, u64::from(gap_length % COUNTER_MODULUS)));
        }
    }
}
