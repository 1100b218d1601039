//! What a receiver acknowledges, and when.

use std::collections::BTreeSet;

use tollbridge_proto::{Duration, Instant};

use super::Behaviour;

/// Nothing is buffered for the reader, so the window never shrinks.
pub const WINDOW_BYTES: u32 = 4 << 20;
/// A browser's window grows by one packet per SACK, so rarer SACKs would slow its start.
const SACK_PACKET_COUNT: u32 = 7;
/// The delay of a SACK for at least [`BULK_BYTES`], whose sender may be waiting for its window.
const BULK_SACK_DELAY: Duration = Duration::from_millis(20);
const BULK_BYTES: usize = 1_000;
const SACK_DELAY: Duration = Duration::from_millis(100);
/// RFC 9260, section 6.2.
const BROWSER_SACK_DELAY: Duration = Duration::from_millis(200);
/// A gap that is this many chunks old counts as closed.
const MAX_GAP_AGE: u32 = 4_096;
const MAX_BLOCK_COUNT: usize = 20;

/// It numbers the chunks from 1.
pub struct Acknowledger {
    behaviour: Behaviour,
    cumulative_number: u32,
    /// The received chunks beyond a gap.
    later_numbers: BTreeSet<u32>,
    unacknowledged_count: u32,
    unacknowledged_bytes: usize,
    sack_at: Instant,
}

impl Acknowledger {
    pub fn new(behaviour: Behaviour) -> Self {
        Self {
            behaviour,
            cumulative_number: 0,
            later_numbers: BTreeSet::new(),
            unacknowledged_count: 0,
            unacknowledged_bytes: 0,
            sack_at: Instant::NEVER,
        }
    }

    pub fn get_cumulative_number(&self) -> u32 {
        self.cumulative_number
    }

    pub fn get_sack_time(&self) -> Instant {
        self.sack_at
    }

    pub fn record_chunk(&mut self, number: u32) {
        if self.behaviour == Behaviour::Browser && number - 1 > self.cumulative_number {
            self.later_numbers.insert(number);
            self.skip_to(number.saturating_sub(MAX_GAP_AGE));
        } else {
            self.skip_to(number);
        }
    }

    /// Closes the gaps up to `number`.
    pub fn skip_to(&mut self, number: u32) {
        self.cumulative_number = self.cumulative_number.max(number);
        while let Some(&next) = self.later_numbers.first()
            && next - 1 <= self.cumulative_number
        {
            self.later_numbers.pop_first();
            self.cumulative_number = self.cumulative_number.max(next);
        }
    }

    /// Counts a packet with DATA or FORWARD TSN.
    pub fn record_packet(&mut self, now: Instant, packet_bytes: usize) {
        self.unacknowledged_count += 1;
        self.unacknowledged_bytes += packet_bytes;
        let delay = match (self.behaviour, self.unacknowledged_count) {
            (Behaviour::Browser, 1) if self.later_numbers.is_empty() => BROWSER_SACK_DELAY,
            (Behaviour::Browser, _) | (_, SACK_PACKET_COUNT..) => Duration::ZERO,
            _ if self.unacknowledged_bytes >= BULK_BYTES => BULK_SACK_DELAY,
            _ => SACK_DELAY,
        };
        self.sack_at = self.sack_at.min(now + delay);
    }

    /// Returns the value of a SACK. `base_tsn` is the TSN before the sender's first.
    pub fn take_sack(&mut self, base_tsn: u32) -> Vec<[u8; 4]> {
        (self.unacknowledged_count, self.unacknowledged_bytes) = (0, 0);
        self.sack_at = Instant::NEVER;
        let offsets =
            Vec::from_iter(self.later_numbers.iter().map(|own| own - self.cumulative_number));
        let runs = offsets.chunk_by(|first, second| first + 1 == *second).take(MAX_BLOCK_COUNT);
        let blocks = Vec::from_iter(runs.map(|run| run[0] << 16 | run[run.len() - 1]));
        let fields = [
            base_tsn.wrapping_add(self.cumulative_number),
            WINDOW_BYTES,
            (blocks.len() as u32) << 16,
        ];
        fields.into_iter().chain(blocks).map(u32::to_be_bytes).collect()
    }
}
