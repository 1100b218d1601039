//! The receiving half of an association.

use std::collections::BTreeMap;

use tollbridge_proto::MAX_DATAGRAM_BYTES;
use tollbridge_proto::session::ReplayWindow;

use super::Behaviour;
use super::acknowledger::Acknowledger;
use super::packet::{FLAG_BEGIN, FLAG_END};

/// The fragments that wait for the rest of their datagrams.
const MAX_FRAGMENT_COUNT: usize = 8;

/// Delivers each datagram once, also if it arrives after its acknowledgement.
pub struct Receiver {
    pub acknowledger: Acknowledger,
    /// The TSN before the sender's first. The other fields count from it.
    base_tsn: u32,
    window: ReplayWindow,
    /// The flags and the bytes of each. A browser splits even a small message to fill a packet.
    fragments: BTreeMap<u32, (u8, Vec<u8>)>,
}

impl Receiver {
    pub fn new(initial_tsn: u32, behaviour: Behaviour) -> Self {
        Self {
            acknowledger: Acknowledger::new(behaviour),
            base_tsn: initial_tsn.wrapping_sub(1),
            window: ReplayWindow::default(),
            fragments: BTreeMap::new(),
        }
    }

    /// Returns the value of a SACK.
    pub fn take_sack(&mut self) -> Vec<[u8; 4]> {
        self.acknowledger.take_sack(self.base_tsn)
    }

    pub fn handle_forward_tsn(&mut self, tsn: u32) {
        self.acknowledger.skip_to(self.find_number(tsn).unwrap_or(0));
    }

    /// Passes the datagram that a DATA chunk completes, if any, to `deliver`.
    pub fn handle_data(&mut self, tsn: u32, flags: u8, bytes: &[u8], deliver: impl FnOnce(&[u8])) {
        let Some(number) = self.find_number(tsn).filter(|&own| self.window.is_fresh(own)) else {
            return;
        };
        self.window.record_counter(number);
        self.acknowledger.record_chunk(number);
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

    /// Returns the number of the chunk with `tsn`, unless that precedes the first.
    fn find_number(&self, tsn: u32) -> Option<u32> {
        let reference = self.acknowledger.get_cumulative_number();
        let distance = tsn.wrapping_sub(self.base_tsn).wrapping_sub(reference);
        reference.checked_add_signed(distance.cast_signed()).filter(|&number| number > 0)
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
