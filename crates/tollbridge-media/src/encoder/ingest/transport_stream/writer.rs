//! Writes the transport stream of one track, with fixed PIDs, for that track's decoder.

use mpeg2ts_reader::mpegts_crc;
use mpeg2ts_reader::packet::Packet;

use super::tables::{ElementaryStream, PAT_TABLE_ID, PMT_TABLE_ID};
use super::{PACKET_BYTES, TICKS_PER_MS};
use crate::encoder::ingest::packet::{Timestamps, TrackKind};

const MAP_PID: u16 = 0x1000;
const MEDIA_PID: u16 = 0x100;
const NULL_PID: u16 = 0x1fff;
const PAYLOAD_BYTES: usize = PACKET_BYTES - 4;
/// Keeps `PES_packet_length` within 16 bits.
const MAX_PES_PAYLOAD_BYTES: usize = 65_000;
/// ffmpeg reads up to 8 KiB to detect the packet size, which a low bit rate is slow to supply.
const PADDING_PACKET_COUNT: usize = 44;

/// Returns a PAT and a PMT that announce the codec of `stream`, followed by null packets.
pub(super) fn build_tables(stream: &ElementaryStream) -> Vec<u8> {
    let encode_pid = |pid: u16| (0xe000 | pid).to_be_bytes();
    let encode_length = |length: usize| (0xf000 | length as u16).to_be_bytes();
    let association = [[0, 1], encode_pid(MAP_PID)].concat();
    let map = [
        &encode_pid(NULL_PID)[..], // The stream has no PCR.
        &encode_length(0),
        &[stream.stream_type],
        &encode_pid(MEDIA_PID),
        &encode_length(stream.descriptors.len()),
        &stream.descriptors,
    ];
    [
        packetize_unit(0, &mut 0, &build_section(PAT_TABLE_ID, &association)),
        packetize_unit(MAP_PID, &mut 0, &build_section(PMT_TABLE_ID, &map.concat())),
        packetize_unit(NULL_PID, &mut 0, &[0xff; PADDING_PACKET_COUNT * PAYLOAD_BYTES]),
    ]
    .concat()
}

/// Returns a pointer field and the only section of a table whose identifier extension is 1.
fn build_section(table_id: u8, body: &[u8]) -> Vec<u8> {
    let length = (0xb000 | (body.len() as u16 + 9)).to_be_bytes();
    let section = [&[table_id][..], &length, &[0, 1, 0xc1, 0, 0], body].concat();
    [&[0][..], &section, &mpegts_crc::sum32(&section).to_be_bytes()].concat()
}

pub(in crate::encoder::ingest) struct TransportWriter {
    stream_id: u8,
    continuity_counter: u8,
}

impl TransportWriter {
    pub(in crate::encoder::ingest) fn new(kind: TrackKind) -> Self {
        let stream_id = if kind == TrackKind::Video { 0xe0 } else { 0xc0 };
        Self { stream_id, continuity_counter: 0 }
    }

    /// Returns `data` in PES packets of known length, which ffmpeg passes on without waiting.
    pub(in crate::encoder::ingest) fn build_packets(
        &mut self,
        mut timestamps: Option<Timestamps>,
        data: &[u8],
    ) -> Vec<u8> {
        let build_pes_packet = |payload: &[u8]| {
            let header = timestamps.take().map_or(vec![0x80, 0, 0], |times| {
                let (pts, dts) =
                    (encode_time(3, times.presentation_ms), encode_time(1, times.decode_ms));
                [&[0x80, 0xc0, 10][..], &pts, &dts].concat()
            });
            let length = ((header.len() + payload.len()) as u16).to_be_bytes();
            let unit = [&[0, 0, 1, self.stream_id][..], &length, &header, payload].concat();
            packetize_unit(MEDIA_PID, &mut self.continuity_counter, &unit)
        };
        data.chunks(MAX_PES_PAYLOAD_BYTES).flat_map(build_pes_packet).collect()
    }
}

/// Returns a PTS or DTS field: `prefix`, then 3, 15 and 15 bits, each followed by a marker bit.
fn encode_time(prefix: u8, time_ms: i64) -> [u8; 5] {
    let ticks = time_ms * TICKS_PER_MS;
    let [middle, low] = [15, 0].map(|shift| (((ticks >> shift) << 1) as u16 | 1).to_be_bytes());
    [prefix << 4 | ((ticks >> 30) as u8 & 7) << 1 | 1, middle[0], middle[1], low[0], low[1]]
}

/// Splits `unit` into transport packets, and fills the last one with an adaptation field.
fn packetize_unit(pid: u16, continuity_counter: &mut u8, unit: &[u8]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(unit.len().div_ceil(PAYLOAD_BYTES) * PACKET_BYTES);
    for (index, payload) in unit.chunks(PAYLOAD_BYTES).enumerate() {
        let field_bytes = PAYLOAD_BYTES - payload.len();
        let [pid_high, pid_low] = (u16::from(index == 0) << 14 | pid).to_be_bytes();
        let control = if field_bytes == 0 { 0x10 } else { 0x30 } | *continuity_counter;
        bytes.extend([Packet::SYNC_BYTE, pid_high, pid_low, control]);
        let field =
            [field_bytes.saturating_sub(1) as u8, 0].into_iter().chain(std::iter::repeat(0xff));
        bytes.extend(field.take(field_bytes));
        bytes.extend_from_slice(payload);
        *continuity_counter = (*continuity_counter + 1) % 16;
    }
    bytes
}
