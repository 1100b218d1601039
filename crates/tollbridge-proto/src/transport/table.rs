//! The transports of one peer, and the bytes that wait in them.

use std::collections::BTreeSet;

use smallvec::SmallVec;

use super::{Locator, TransportProperties, TransportSet};
use crate::Duration;

/// A connection that holds more than about two segments has reached its own rate limit.
const MAX_BUFFERED_BYTES: usize = 16_000;

#[derive(Debug)]
pub struct TransportTable {
    transports: SmallVec<[TransportProperties; 1]>,
    backlogged: BTreeSet<Locator>,
}

impl TransportTable {
    pub fn new(transports: &[TransportProperties]) -> Self {
        Self { transports: transports.into(), backlogged: BTreeSet::new() }
    }

    /// Returns the transports over which the peer connects to viewers.
    pub fn get_viewer_transports(&self) -> TransportSet {
        self.transports.iter().filter(|own| own.connects_viewers).map(|own| own.id).collect()
    }

    /// Returns the coarsest resolution of any transport's arrival times.
    pub fn get_timestamp_precision(&self) -> Duration {
        self.transports.iter().map(|own| own.timestamp_precision).max().unwrap_or_default()
    }

    /// Returns the bytes that a datagram to or from `locator` takes on the link beyond its size.
    pub fn get_overhead_bytes(&self, locator: Locator) -> usize {
        locator.get_header_bytes()
            + self.find_transport(locator).map_or(0, |own| own.overhead_bytes)
    }

    /// Returns the set-up time of a connection to `locator`, or `None` without its transport.
    pub fn get_setup_time(&self, locator: Locator) -> Option<Duration> {
        self.find_transport(locator).map(|own| own.setup_time)
    }

    pub fn set_buffered_bytes(&mut self, locator: Locator, buffered_bytes: usize) {
        match buffered_bytes > MAX_BUFFERED_BYTES {
            true => self.backlogged.insert(locator),
            false => self.backlogged.remove(&locator),
        };
    }

    /// Returns whether the connection to `locator` carries less than it is given.
    pub fn is_backlogged(&self, locator: Locator) -> bool {
        self.backlogged.contains(&locator)
    }

    fn find_transport(&self, locator: Locator) -> Option<&TransportProperties> {
        self.transports.iter().find(|own| own.id == locator.get_transport())
    }
}
