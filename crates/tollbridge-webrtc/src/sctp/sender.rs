//! The sending half of an association: no retransmission, and no state per chunk.

use super::packet::{
    ChunkParts, DATA, FLAG_BEGIN, FLAG_END, FLAG_UNORDERED, FORWARD_TSN, Sack, encode_packet,
    is_after,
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
        self.sent_tsn = self.get_next_tsn();
        let flags = FLAG_UNORDERED | FLAG_BEGIN | FLAG_END;
        let [forward_tsn, tsn] = [self.forward_tsn, self.sent_tsn].map(u32::to_be_bytes);
        let chunks: [ChunkParts<'_>; 2] =
            [(FORWARD_TSN, 0, &[&forward_tsn]), (DATA, flags, &[&tsn, &DATA_FIELDS, datagram])];
        encode_packet(packet, tag, &chunks[usize::from(self.companion_tsn != self.sent_tsn)..]);
    }

    pub fn get_next_tsn(&self) -> u32 {
        self.sent_tsn.wrapping_add(1)
    }

    /// Abandons every chunk that has been sent.
    pub fn abandon_chunks(&mut self) {
        (self.forward_tsn, self.companion_tsn) = (self.sent_tsn, self.get_next_tsn());
    }

    pub fn handle_sack(&mut self, sack: &Sack<'_>) {
        let [start, end] = sack.iter_blocks().next_back().unwrap_or_default();
        let cumulative_tsn = sack.cumulative_tsn;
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
        let was_lost = !is_after(self.companion_tsn, sack.get_highest_tsn());
        if skipped_count > 0 && (is_new || was_lost) {
            (self.forward_tsn, self.companion_tsn) = (forward_tsn, self.get_next_tsn());
        }
    }
}
