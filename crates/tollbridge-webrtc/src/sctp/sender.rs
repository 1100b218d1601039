//! The sending half of an association: no window, no retransmission and no state per chunk.

use super::packet::{
    ChunkParts, DATA, FLAG_BEGIN, FLAG_END, FLAG_UNORDERED, FORWARD_TSN, encode_packet,
};

pub const INITIAL_TSN: u32 = 1;
/// Stream 0, sequence number 0 and the protocol identifier of a binary message (RFC 8831).
const DATA_FIELDS: [u8; 8] = [0, 0, 0, 0, 0, 0, 0, 53];
/// A receiver may discard a chunk that is far ahead of its cumulative TSN, and then reports no gap.
/// usrsctp, in Firefox, does so from 4,096.
const MAX_UNACKNOWLEDGED_COUNT: u32 = 2_048;

/// Abandons a chunk with a FORWARD TSN (RFC 3758) once a SACK has reported it missing. A chunk that
/// is overtaken by less than a round trip therefore still counts.
#[derive(Default)]
pub struct Sender {
    sent_tsn: u32,
    /// The new cumulative TSN of the latest FORWARD TSN.
    forward_tsn: u32,
    /// The TSN of the chunk with which that travels.
    companion_tsn: u32,
}

impl Sender {
    pub fn encode_datagram(&mut self, packet: &mut Vec<u8>, tag: [u8; 4], datagram: &[u8]) {
        self.sent_tsn = self.sent_tsn.wrapping_add(1);
        let flags = FLAG_UNORDERED | FLAG_BEGIN | FLAG_END;
        let [forward_tsn, tsn] = [self.forward_tsn, self.sent_tsn].map(u32::to_be_bytes);
        let chunks: [ChunkParts<'_>; 2] =
            [(FORWARD_TSN, 0, &[&forward_tsn]), (DATA, flags, &[&tsn, &DATA_FIELDS, datagram])];
        encode_packet(packet, tag, &chunks[usize::from(self.companion_tsn != self.sent_tsn)..]);
    }

    pub fn handle_sack(&mut self, value: &[u8]) {
        let &[cumulative_tsn, _, [high, low, _, _], ref blocks @ ..] = value.as_chunks::<4>().0
        else {
            return;
        };
        let last_block = blocks.iter().take(u16::from_be_bytes([high, low]).into()).next_back();
        let [start, end] = last_block.map_or([1, 0], |&[start @ .., high, low]| {
            [start, [high, low]].map(|offset| u32::from(u16::from_be_bytes(offset)))
        });
        let cumulative_tsn = u32::from_be_bytes(cumulative_tsn);
        let unacknowledged_count = self.sent_tsn.wrapping_sub(cumulative_tsn);
        if unacknowledged_count.cast_signed() < 0 || start.max(end) > unacknowledged_count {
            return;
        }
        let is_far_behind = unacknowledged_count > MAX_UNACKNOWLEDGED_COUNT;
        let skipped_count = match is_far_behind {
            true => unacknowledged_count - MAX_UNACKNOWLEDGED_COUNT / 2,
            false => start.saturating_sub(1),
        };
        // A FORWARD TSN that advances nothing provokes a SACK, so none is repeated while in flight.
        let forward_tsn = cumulative_tsn.wrapping_add(skipped_count);
        let is_new = is_after(forward_tsn, self.forward_tsn);
        let was_lost = !is_after(self.companion_tsn, cumulative_tsn.wrapping_add(end));
        if skipped_count > 0 && (is_new || was_lost) {
            (self.forward_tsn, self.companion_tsn) = (forward_tsn, self.sent_tsn.wrapping_add(1));
        }
    }
}

/// Serial number arithmetic (RFC 1982).
fn is_after(tsn: u32, other: u32) -> bool {
    tsn.wrapping_sub(other).cast_signed() > 0
}
