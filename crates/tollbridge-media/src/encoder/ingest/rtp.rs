//! MPEG-TS in RTP (RFC 2250): restores the order of the datagrams, and drops repeated ones.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rtp_types::RtpPacket;

/// How long the datagrams after a gap wait for it to fill. The jitter buffer absorbs the wait.
const REORDER_TIMEOUT: Duration = Duration::from_millis(200);
/// It holds [`REORDER_TIMEOUT`] at 200 Mbit/s.
const MAX_WAITING_BYTES: usize = 5 << 20;
/// After this many consecutive datagrams from the past, and [`REORDER_TIMEOUT`] without another, the
/// sender has restarted its sequence.
const MAX_STALE_COUNT: u32 = 16;
/// A sequence number that is further ahead is corrupt or the start of a new sequence.
const MAX_DROPOUT: i16 = 8192;
const SYNC_BYTE: u8 = 0x47;
/// Each size of a transport packet, with the index of its sync byte.
const PACKET_LAYOUTS: [(usize, usize); 3] = [(188, 0), (192, 4), (204, 0)];

/// Returns `None` unless `datagram` is RTP with whole transport packets.
pub(super) fn parse_datagram(datagram: &[u8]) -> Option<RtpPacket<'_>> {
    RtpPacket::parse(datagram).ok().filter(|packet| {
        let payload = packet.payload();
        let has_layout = |&(size, index): &(usize, usize)| {
            payload.len().is_multiple_of(size) && payload.get(index) == Some(&SYNC_BYTE)
        };
        PACKET_LAYOUTS.iter().any(has_layout)
    })
}

#[derive(Default)]
pub(super) struct ReorderBuffer {
    /// The SSRC of the current sequence.
    source_id: Option<u32>,
    /// The next sequence number to release, unwrapped.
    next_index: i64,
    /// The arrival time and the payload of the datagrams after a gap, by index.
    waiting: BTreeMap<i64, (Instant, Vec<u8>)>,
    waiting_byte_count: usize,
    stale_count: u32,
    last_accept_time: Option<Instant>,
    /// The bytes that are in order.
    output: Vec<u8>,
}

impl ReorderBuffer {
    pub(super) fn push_packet(&mut self, packet: &RtpPacket, now: Instant) {
        let mut distance =
            packet.sequence_number().wrapping_sub(self.next_index as u16).cast_signed();
        let is_stale = !(0..=MAX_DROPOUT).contains(&distance);
        self.stale_count = if is_stale { self.stale_count.saturating_add(1) } else { 0 };
        let has_restarted = self.stale_count > MAX_STALE_COUNT
            && self.last_accept_time.is_none_or(|time| now - time > REORDER_TIMEOUT);
        if self.source_id.replace(packet.ssrc()) != Some(packet.ssrc()) || has_restarted {
            self.release_payloads(|_| true);
            (self.next_index, self.stale_count, distance) = (packet.sequence_number().into(), 0, 0);
        } else if is_stale {
            return;
        }
        self.last_accept_time = Some(now);
        self.waiting.entry(self.next_index + i64::from(distance)).or_insert_with(|| {
            self.waiting_byte_count += packet.payload().len();
            (now, packet.payload().to_vec())
        });
    }

    /// Returns the payloads that are in order, or whose gap has timed out at `now`.
    pub(super) fn take_bytes(&mut self, now: Instant) -> Vec<u8> {
        self.release_payloads(|arrival_time| now - arrival_time >= REORDER_TIMEOUT);
        std::mem::take(&mut self.output)
    }

    fn release_payloads(&mut self, has_expired: impl Fn(Instant) -> bool) {
        while let Some(entry) = self.waiting.first_entry()
            && (*entry.key() == self.next_index
                || has_expired(entry.get().0)
                || self.waiting_byte_count > MAX_WAITING_BYTES)
        {
            let (index, (_, payload)) = entry.remove_entry();
            self.next_index = index + 1;
            self.waiting_byte_count -= payload.len();
            self.output.extend(payload);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends a datagram with each `(SSRC, sequence number)`, 10 ms apart, and returns the sequence
    /// numbers in the output.
    fn reorder_datagrams(datagrams: impl IntoIterator<Item = (u8, u16)>) -> Vec<u16> {
        let (mut buffer, mut now, mut output) =
            (ReorderBuffer::default(), Instant::now(), Vec::new());
        for (source_id, number) in datagrams {
            let number = number.to_be_bytes();
            let header = [&[0x80, 33][..], &number, &[0; 7], &[source_id]].concat();
            let datagram = [&header[..], &[SYNC_BYTE], &number, &[0; 185]].concat();
            buffer.push_packet(&parse_datagram(&datagram).unwrap(), now);
            output.extend(buffer.take_bytes(now));
            now += Duration::from_millis(10);
        }
        output.chunks(188).map(|packet| u16::from_be_bytes([packet[1], packet[2]])).collect()
    }

    fn reorder_numbers(numbers: impl IntoIterator<Item = u16>) -> Vec<u16> {
        reorder_datagrams(numbers.into_iter().map(|number| (1, number)))
    }

    #[test]
    fn order_is_restored_across_the_wrap_and_repetitions_are_dropped() {
        let numbers = [65_533, 65_535, 0, 0, 65_534, 65_533, 2, 40_000, 20_000, 1, 1, 3];
        assert_eq!(reorder_numbers(numbers), [65_533, 65_534, 65_535, 0, 1, 2, 3]);
    }

    #[test]
    fn gap_is_given_up_after_the_timeout_and_a_later_datagram_does_not_fill_it() {
        assert_eq!(reorder_numbers([0].into_iter().chain(2..20)), [0]);
        let numbers = [0].into_iter().chain(2..30);
        assert_eq!(reorder_numbers(numbers.clone().chain([1])), Vec::from_iter(numbers));
    }

    #[test]
    fn restarted_sequence_is_followed_but_a_repeated_burst_is_not() {
        assert_eq!(reorder_datagrams([(1, 500), (1, 502), (2, 7), (2, 8)]), [500, 502, 7, 8]);
        for first_number in [100, 30_000] {
            let output = reorder_numbers((500..510).chain(first_number..first_number + 40));
            assert!(output.ends_with(&Vec::from_iter(first_number + 20..first_number + 40)));
        }
        assert_eq!(reorder_numbers((0..19).chain(0..40)), Vec::from_iter(0..40));
    }

    #[test]
    fn plain_transport_packets_and_other_payloads_are_not_taken_for_rtp() {
        let header = [&[0x80, 96][..], &[0; 10]].concat();
        for datagram in
            [vec![SYNC_BYTE; 1316], [header.clone(), vec![SYNC_BYTE; 1460]].concat(), header]
        {
            assert!(parse_datagram(&datagram).is_none());
        }
    }
}
