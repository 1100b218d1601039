//! The framing of SCTP packets (RFC 9260, section 3).

pub const DATA: u8 = 0;
pub const INIT: u8 = 1;
pub const INIT_ACK: u8 = 2;
pub const SACK: u8 = 3;
pub const HEARTBEAT: u8 = 4;
pub const HEARTBEAT_ACK: u8 = 5;
pub const ABORT: u8 = 6;
pub const SHUTDOWN: u8 = 7;
pub const COOKIE_ECHO: u8 = 10;
pub const COOKIE_ACK: u8 = 11;
pub const FORWARD_TSN: u8 = 192;

pub const FLAG_END: u8 = 1;
pub const FLAG_BEGIN: u8 = 2;
pub const FLAG_UNORDERED: u8 = 4;

pub const HEADER_BYTES: usize = 12;
/// Both ports are 5000.
const PORTS: [u8; 4] = [0x13, 0x88, 0x13, 0x88];

/// A chunk's type, its flags and the parts of its value.
pub type ChunkParts<'a> = (u8, u8, &'a [&'a [u8]]);

/// Replaces the contents of `packet`.
pub fn encode_packet(packet: &mut Vec<u8>, tag: [u8; 4], chunks: &[ChunkParts<'_>]) {
    packet.clear();
    packet.extend_from_slice([PORTS, tag, [0; 4]].as_flattened());
    for &(kind, flags, parts) in chunks {
        let length = 4 + parts.iter().map(|part| part.len()).sum::<usize>();
        packet.extend_from_slice([[kind, flags], (length as u16).to_be_bytes()].as_flattened());
        parts.iter().for_each(|part| packet.extend_from_slice(part));
        packet.resize(packet.len().next_multiple_of(4), 0);
    }
    write_checksum(packet);
}

/// The checksum field of `packet` must be zero (RFC 9260, appendix A).
pub fn write_checksum(packet: &mut [u8]) {
    let checksum = crc32c::crc32c(packet);
    packet[8..HEADER_BYTES].copy_from_slice(&checksum.to_le_bytes());
}

/// Returns the first two bytes and the value of each chunk or parameter, up to a malformed one.
pub fn iter_fields(mut bytes: &[u8]) -> impl Iterator<Item = ([u8; 2], &[u8])> {
    std::iter::from_fn(move || {
        let &[first, second, length @ ..] = bytes.first_chunk::<4>()?;
        let length = usize::from(u16::from_be_bytes(length));
        let value = bytes.get(4..length)?;
        bytes = bytes.get(length.next_multiple_of(4)..).unwrap_or_default();
        Some(([first, second], value))
    })
}

/// Compares two TSNs by serial number arithmetic (RFC 1982).
pub fn is_after(tsn: u32, other: u32) -> bool {
    tsn.wrapping_sub(other).cast_signed() > 0
}

/// The value of a SACK chunk.
pub struct Sack<'a> {
    pub cumulative_tsn: u32,
    blocks: &'a [[u8; 4]],
}

impl<'a> Sack<'a> {
    pub fn parse(value: &'a [u8]) -> Option<Self> {
        let (&[tsn, _, [high, low, _, _]], rest) = value.as_chunks().0.split_first_chunk()?;
        let blocks = rest.get(..u16::from_be_bytes([high, low]).into())?;
        Some(Self { cumulative_tsn: u32::from_be_bytes(tsn), blocks })
    }

    /// Returns the first and the last offset from the cumulative TSN of each run beyond a gap.
    pub fn iter_blocks(&self) -> impl DoubleEndedIterator<Item = [u32; 2]> {
        self.blocks
            .iter()
            .map(|&block| u32::from_be_bytes(block))
            .map(|own| [own >> 16, own & 0xffff])
    }

    pub fn get_highest_tsn(&self) -> u32 {
        self.cumulative_tsn.wrapping_add(self.iter_blocks().next_back().map_or(0, |[_, end]| end))
    }

    pub fn contains_tsn(&self, tsn: u32) -> bool {
        let offset = tsn.wrapping_sub(self.cumulative_tsn);
        !is_after(tsn, self.cumulative_tsn)
            || self.iter_blocks().any(|[start, end]| (start..=end).contains(&offset))
    }
}
