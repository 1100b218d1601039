//! Demultiplexes the picture and the sound of an MPEG transport stream (ISO/IEC 13818-1).

mod tables;
mod writer;

use std::mem;
use std::sync::Arc;

use mpeg2ts_reader::packet::Packet as TransportPacket;
use mpeg2ts_reader::pes::{PesContents, PesHeader, PesLength, PtsDts};

use super::packet::{Container, Packet, Timestamps, TrackFormat, TrackKind};
use tables::{ElementaryStream, ProgramTables};
pub(super) use writer::TransportWriter;

const PACKET_BYTES: usize = TransportPacket::SIZE;
const TICKS_PER_MS: i64 = 90;
const TIMESTAMP_BITS: u32 = 33;
/// The bytes of a PES packet up to and including `PES_packet_length`.
const PES_PREFIX_BYTES: usize = 6;
/// The bytes of a PES packet up to and including `PES_header_data_length`.
const PES_FIXED_HEADER_BYTES: usize = 9;

/// Returns whether `bytes` starts with five transport packets.
pub(super) fn is_transport_stream(bytes: &[u8]) -> bool {
    (0..5).all(|index| bytes.get(index * PACKET_BYTES) == Some(&TransportPacket::SYNC_BYTE))
}

/// Follows the first video stream and the first audio stream of one program, wherever the current
/// tables place them.
#[derive(Default)]
pub(super) struct TransportDemuxer {
    /// The bytes after the last complete transport packet.
    remainder: Vec<u8>,
    is_synchronized: bool,
    tables: ProgramTables,
    readers: [Option<PesReader>; 2],
    /// The last timestamp, unwrapped.
    last_ticks: i64,
}

impl TransportDemuxer {
    /// Returns the media in `bytes`, which may start and end anywhere in the stream.
    pub(super) fn read_packets(&mut self, bytes: &[u8]) -> Vec<Packet> {
        let mut input = mem::take(&mut self.remainder);
        input.extend_from_slice(bytes);
        let (mut rest, mut packets) = (input.as_slice(), Vec::new());
        while rest.len() >= PACKET_BYTES {
            // The sync byte also occurs in payloads, so resynchronization checks the next one too.
            let is_confirmed = self.is_synchronized
                || rest.get(PACKET_BYTES).is_none_or(|&byte| TransportPacket::is_sync_byte(byte));
            let packet = TransportPacket::try_new(&rest[..PACKET_BYTES]).filter(|_| is_confirmed);
            self.is_synchronized = packet.is_some();
            rest = &rest[if self.is_synchronized { PACKET_BYTES } else { 1 }..];
            if let Some(packet) = packet {
                self.read_transport_packet(&packet, &mut packets);
            }
        }
        self.remainder = rest.to_vec();
        // The end of a video PES packet shows only when the next one starts, a whole frame later.
        if let Some(reader) = &mut self.readers[TrackKind::Video as usize] {
            packets.extend(reader.take_packet());
        }
        packets
    }

    fn read_transport_packet(&mut self, packet: &TransportPacket, packets: &mut Vec<Packet>) {
        if packet.transport_error_indicator() {
            return;
        }
        if self.tables.read_packet(packet) {
            for kind in [TrackKind::Video, TrackKind::Audio] {
                let (reader, stream) =
                    (&mut self.readers[kind as usize], self.tables.select_stream(kind));
                if reader.as_ref().map(|reader| &reader.stream) != stream {
                    let previous = mem::replace(reader, stream.cloned().map(PesReader::new));
                    packets.extend(previous.and_then(|mut previous| previous.take_packet()));
                }
            }
        }
        let mut readers = self.readers.iter_mut().flatten();
        if let Some(reader) = readers.find(|reader| reader.stream.pid == packet.pid()) {
            reader.read_transport_packet(packet, &mut self.last_ticks, packets);
        }
    }
}

enum PesState {
    /// Waiting for the start of a PES packet.
    Idle,
    Header,
    /// Reading a payload, of `byte_count` bytes if its length is known and it is passed on whole.
    Payload {
        byte_count: Option<usize>,
    },
}

/// Reassembles the PES packets of one elementary stream.
struct PesReader {
    stream: ElementaryStream,
    format: Arc<TrackFormat>,
    state: PesState,
    timestamps: Option<Timestamps>,
    data: Vec<u8>,
    previous_packet: Vec<u8>,
}

impl PesReader {
    fn new(stream: ElementaryStream) -> Self {
        let pid = u16::from(stream.pid);
        tracing::debug!(kind = ?stream.kind, pid, stream.stream_type, "selected a stream");
        let header = writer::build_tables(&stream);
        let format =
            TrackFormat { kind: stream.kind, container: Container::TransportStream, header };
        Self {
            stream,
            format: Arc::new(format),
            state: PesState::Idle,
            timestamps: None,
            data: Vec::new(),
            previous_packet: Vec::new(),
        }
    }

    fn read_transport_packet(
        &mut self,
        packet: &TransportPacket,
        last_ticks: &mut i64,
        packets: &mut Vec<Packet>,
    ) {
        // A multiplexer may send a packet twice, with the same continuity counter.
        let is_duplicate = self.previous_packet == packet.buffer();
        packet.buffer().clone_into(&mut self.previous_packet);
        let Some(payload) = packet.payload().filter(|_| !is_duplicate) else { return };
        if packet.payload_unit_start_indicator() {
            packets.extend(self.take_packet());
            self.data.clear();
            self.state = PesState::Header;
        }
        if matches!(self.state, PesState::Idle) {
            return;
        }
        self.data.extend_from_slice(payload);
        if matches!(self.state, PesState::Header) {
            self.state = self.parse_header(last_ticks).unwrap_or(PesState::Idle);
        }
        match self.state {
            PesState::Payload { byte_count: Some(count) } if self.data.len() >= count => {
                self.data.truncate(count);
                packets.extend(self.take_packet());
                self.state = PesState::Idle;
            }
            PesState::Payload { byte_count: None } if self.stream.kind == TrackKind::Audio => {
                packets.extend(self.take_packet());
            }
            _ => {}
        }
    }

    /// Removes a complete header from `data`. Returns the next state, or `None` if it is invalid.
    fn parse_header(&mut self, last_ticks: &mut i64) -> Option<PesState> {
        let optional_bytes = self.data.get(PES_FIXED_HEADER_BYTES - 1).copied().unwrap_or(0);
        let header_bytes = PES_FIXED_HEADER_BYTES + usize::from(optional_bytes);
        if self.data.len() < header_bytes {
            return Some(PesState::Header);
        }
        let header = PesHeader::from_bytes(&self.data)?;
        let PesContents::Parsed(Some(contents)) = header.contents() else { return None };
        let ticks = match contents.pts_dts() {
            Ok(PtsDts::PtsOnly(Ok(pts)) | PtsDts::Both { pts: Ok(pts), dts: Err(_) }) => {
                Some([pts, pts])
            }
            Ok(PtsDts::Both { pts: Ok(pts), dts: Ok(dts) }) => Some([dts, pts]),
            _ => None,
        };
        self.timestamps = ticks.map(|ticks| {
            let [decode_ms, presentation_ms] =
                ticks.map(|ticks| unwrap_ticks(ticks.value(), last_ticks).div_euclid(TICKS_PER_MS));
            Timestamps { decode_ms, presentation_ms }
        });
        let byte_count = match header.pes_packet_length() {
            PesLength::Bounded(length) if self.stream.kind == TrackKind::Audio => {
                Some((PES_PREFIX_BYTES + usize::from(length.get())).checked_sub(header_bytes)?)
            }
            _ => None,
        };
        self.data.drain(..header_bytes);
        Some(PesState::Payload { byte_count })
    }

    /// Returns the payload that has been read since the last call.
    fn take_packet(&mut self) -> Option<Packet> {
        (matches!(self.state, PesState::Payload { .. }) && !self.data.is_empty()).then(|| Packet {
            format: Arc::clone(&self.format),
            timestamps: self.timestamps.take(),
            data: mem::take(&mut self.data),
        })
    }
}

/// Advances `last_ticks` to the nearest value whose low 33 bits are `ticks`, and returns it.
fn unwrap_ticks(ticks: u64, last_ticks: &mut i64) -> i64 {
    let shift = i64::BITS - TIMESTAMP_BITS;
    *last_ticks += (ticks as i64 - *last_ticks) << shift >> shift;
    *last_ticks
}

#[cfg(test)]
mod tests {
    use mpeg2ts_reader::packet::Pid;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const WRAP_MS: i64 = (1 << TIMESTAMP_BITS) / TICKS_PER_MS;

    /// Returns tables for `stream_type`, and one PES packet of `data` for each of `times_ms`.
    fn build_stream(kind: TrackKind, stream_type: u8, times_ms: &[i64], data: &[u8]) -> Vec<u8> {
        let stream = ElementaryStream { kind, pid: Pid::new(0), stream_type, descriptors: vec![] };
        let mut writer = TransportWriter::new(kind);
        let packets = times_ms.iter().flat_map(|&decode_ms| {
            let timestamps = Timestamps { decode_ms, presentation_ms: decode_ms + 80 };
            writer.build_packets(Some(timestamps), data)
        });
        writer::build_tables(&stream).into_iter().chain(packets).collect()
    }

    fn read_in_parts(bytes: &[u8], part_bytes: usize) -> Vec<Packet> {
        let mut demuxer = TransportDemuxer::default();
        bytes.chunks(part_bytes).flat_map(|part| demuxer.read_packets(part)).collect()
    }

    #[test]
    fn timestamps_continue_across_the_wrap() {
        let times_ms = [WRAP_MS - 100, WRAP_MS - 60, WRAP_MS - 20, WRAP_MS + 20];
        let packets = read_in_parts(&build_stream(TrackKind::Video, 0x1b, &times_ms, &[1]), 1316);
        let timestamps: Vec<_> = packets.iter().filter_map(|packet| packet.timestamps).collect();
        assert_eq!(timestamps.len(), times_ms.len());
        assert!(timestamps.windows(2).all(|pair| pair[1].decode_ms - pair[0].decode_ms == 40));
        assert!(timestamps.iter().all(|times| times.presentation_ms - times.decode_ms == 80));
    }

    #[test]
    fn tables_apply_without_a_new_version_number() {
        let streams =
            [(TrackKind::Video, 0x1b), (TrackKind::Video, 0x24), (TrackKind::Audio, 0x0f)];
        let bytes = streams.map(|(kind, stream_type)| build_stream(kind, stream_type, &[0], &[1]));
        let packets = read_in_parts(&bytes.concat(), 1316);
        let kinds: Vec<_> = packets.iter().map(|packet| packet.format.kind).collect();
        assert_eq!(kinds, streams.map(|(kind, _)| kind));
        assert_ne!(packets[0].format, packets[1].format);
    }

    #[test]
    fn duplicate_packets_and_interposed_headers_are_ignored() {
        let data: Vec<u8> = (0..1000).map(|index| (index % 61) as u8).collect();
        let bytes = build_stream(TrackKind::Audio, 0x0f, &[0], &data);
        let datagrams =
            bytes.chunks(PACKET_BYTES).map(|packet| [&[0; 12], packet, packet].concat());
        let packets = read_in_parts(&datagrams.collect::<Vec<_>>().concat(), 12 + 2 * PACKET_BYTES);
        assert_eq!(packets.into_iter().map(|packet| packet.data).collect::<Vec<_>>(), [data]);
    }

    proptest! {
        #[test]
        fn payload_survives_any_split(data in vec(any::<u8>(), 1..70_000), part_bytes in 1..3000usize) {
            let bytes = build_stream(TrackKind::Video, 0x1b, &[0, 40], &data);
            let packets = read_in_parts(&bytes, part_bytes);
            prop_assert_eq!(packets.iter().filter(|packet| packet.timestamps.is_some()).count(), 2);
            let payload: Vec<_> = packets.into_iter().flat_map(|packet| packet.data).collect();
            prop_assert_eq!(payload, data.repeat(2));
        }

        #[test]
        fn reading_resumes_after_corruption(errors in vec((any::<usize>(), 0..24usize, any::<u8>()), 1..200)) {
            let mut bytes = build_stream(TrackKind::Audio, 0x0f, &[0; 50], &[1; 300]);
            let packet_count = bytes.len() / PACKET_BYTES;
            for (index, offset, value) in errors {
                bytes[index % packet_count * PACKET_BYTES + offset] = value;
            }
            bytes.extend(build_stream(TrackKind::Audio, 0x0f, &[0], &[2; 300]));
            prop_assert_eq!(read_in_parts(&bytes, 1316).pop().map(|packet| packet.data), Some(vec![2; 300]));
        }
    }
}
