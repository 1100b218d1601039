//! The receiving half of an association.

use std::collections::BTreeMap;

use tollbridge_proto::session::ReplayWindow;
use tollbridge_proto::{Duration, Instant, MAX_DATAGRAM_BYTES};

use super::packet::{FLAG_BEGIN, FLAG_END};

/// Nothing is buffered for the reader, so the window never shrinks.
pub const WINDOW_BYTES: u32 = 4 << 20;
/// The delay of a SACK for at least [`BULK_BYTES`], whose sender may be waiting for its window.
const BULK_SACK_DELAY: Duration = Duration::from_millis(20);
const BULK_BYTES: usize = 1_000;
/// The delay of any other SACK. RFC 9260, section 6.2, recommends at most 200 ms.
const SACK_DELAY: Duration = Duration::from_millis(100);
/// The fragments that wait for the rest of their datagrams.
const MAX_FRAGMENT_COUNT: usize = 8;

/// Acknowledges everything up to the highest TSN, received or not, and still delivers a late chunk.
/// The sender's congestion window then shrinks only after a retransmission timeout.
pub struct Receiver {
    /// The TSN before the sender's first. The other fields count from it.
    base_tsn: u32,
    highest_number: u32,
    window: ReplayWindow,
    /// The flags and the bytes of each. A browser splits even a small message to fill a packet.
    fragments: BTreeMap<u32, (u8, Vec<u8>)>,
    unacknowledged_count: u32,
    unacknowledged_bytes: usize,
    sack_at: Instant,
}

impl Receiver {
    pub fn new(initial_tsn: u32) -> Self {
        Self {
            base_tsn: initial_tsn.wrapping_sub(1),
            highest_number: 0,
            window: ReplayWindow::default(),
            fragments: BTreeMap::new(),
            unacknowledged_count: 0,
            unacknowledged_bytes: 0,
            sack_at: Instant::NEVER,
        }
    }

    pub fn get_sack_time(&self) -> Instant {
        self.sack_at
    }

    /// Counts a packet with DATA or FORWARD TSN. Each `sack_packet_count` of them make a SACK due.
    pub fn record_packet(&mut self, now: Instant, packet_bytes: usize, sack_packet_count: u32) {
        self.unacknowledged_count += 1;
        self.unacknowledged_bytes += packet_bytes;
        let delay = match self.unacknowledged_bytes {
            _ if self.unacknowledged_count >= sack_packet_count => Duration::ZERO,
            BULK_BYTES.. => BULK_SACK_DELAY,
            _ => SACK_DELAY,
        };
        self.sack_at = self.sack_at.min(now + delay);
    }

    /// Returns the value of a SACK.
    pub fn take_sack(&mut self) -> [[u8; 4]; 3] {
        (self.unacknowledged_count, self.unacknowledged_bytes) = (0, 0);
        self.sack_at = Instant::NEVER;
        [self.base_tsn.wrapping_add(self.highest_number), WINDOW_BYTES, 0].map(u32::to_be_bytes)
    }

    /// Raises the cumulative TSN to `tsn`, and returns its number unless it precedes the first.
    pub fn record_tsn(&mut self, tsn: u32) -> Option<u32> {
        let distance = tsn.wrapping_sub(self.base_tsn).wrapping_sub(self.highest_number);
        let number = self.highest_number.checked_add_signed(distance.cast_signed())?;
        self.highest_number = self.highest_number.max(number);
        Some(number)
    }

    /// Passes the datagram that a DATA chunk completes, if any, to `deliver`.
    pub fn handle_data(&mut self, tsn: u32, flags: u8, bytes: &[u8], deliver: impl FnOnce(&[u8])) {
        let Some(number) = self.record_tsn(tsn).filter(|&own| self.window.is_fresh(own)) else {
            return;
        };
        self.window.record_counter(number);
        if bytes.len() > MAX_DATAGRAM_BYTES {
            return;
        }
        if flags & (FLAG_BEGIN | FLAG_END) == FLAG_BEGIN | FLAG_END {
            return deliver(bytes);
        }
        self.fragments.insert(number, (flags, bytes.to_vec()));
        match self.take_message(number) {
            Some(message) if message.len() <= MAX_DATAGRAM_BYTES => deliver(&message),
            None if self.fragments.len() > MAX_FRAGMENT_COUNT => drop(self.fragments.pop_first()),
            _ => {}
        }
    }

    /// Removes and joins the fragments around `number`, if none is missing.
    fn take_message(&mut self, number: u32) -> Option<Vec<u8>> {
        let find_edge = |numbers: &mut dyn Iterator<Item = u32>, flag| {
            let mut run = numbers.map_while(|own| self.fragments.get_key_value(&own));
            run.find(|(_, (flags, _))| flags & flag != 0).map(|(&own, _)| own)
        };
        let first = find_edge(&mut (0..=number).rev(), FLAG_BEGIN)?;
        let last = find_edge(&mut (number..=u32::MAX), FLAG_END)?;
        let fragments = self.fragments.extract_if(first..=last, |_, _| true);
        Some(fragments.flat_map(|(_, (_, bytes))| bytes).collect())
    }
}
