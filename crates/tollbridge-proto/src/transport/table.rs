//! The transports of one peer, and the bytes that wait in them.

use std::collections::BTreeMap;

use foldhash::HashMap;
use smallvec::SmallVec;

use super::{CarrierProperties, ConnectionProperties, Locator, TransportProperties, TransportSet};
use crate::Duration;

/// The bytes that a connection has reported, and those that it has been given since.
#[derive(Debug)]
struct SendBuffer<Id> {
    byte_count: usize,
    /// The session whose segments wait for this buffer to drain.
    waiter: Option<Id>,
    /// The session of the last datagram.
    sender: Option<Id>,
}

impl<Id> Default for SendBuffer<Id> {
    fn default() -> Self {
        Self { byte_count: 0, waiter: None, sender: None }
    }
}

/// `Id` identifies a session.
#[derive(Debug)]
pub struct TransportTable<Id> {
    transports: SmallVec<[TransportProperties; 1]>,
    /// It is never iterated, so hashing affects no output.
    connections: HashMap<Locator, ConnectionProperties>,
    buffers: BTreeMap<Locator, SendBuffer<Id>>,
    drained_ids: Vec<Id>,
}

impl<Id: Copy> TransportTable<Id> {
    pub fn new(transports: &[TransportProperties]) -> Self {
        Self {
            transports: transports.into(),
            connections: HashMap::default(),
            buffers: BTreeMap::new(),
            drained_ids: Vec::new(),
        }
    }

    /// Replaces the transport's defaults for the connection to `locator`, or restores them.
    pub fn set_connection(&mut self, locator: Locator, properties: Option<ConnectionProperties>) {
        match properties {
            Some(properties) => self.connections.insert(locator, properties),
            None => self.connections.remove(&locator),
        };
    }

    /// Returns the carrier of the datagrams to `locator`.
    pub fn get_outbound_carrier(&self, locator: Locator) -> CarrierProperties {
        self.find_connection(locator)
            .map_or_else(|| self.get_properties(locator).get_carrier(), |own| own.outbound)
    }

    /// Returns the carrier of the datagrams from `locator`.
    pub fn get_inbound_carrier(&self, locator: Locator) -> CarrierProperties {
        self.find_connection(locator)
            .map_or_else(|| self.get_properties(locator).get_carrier(), |own| own.inbound)
    }

    /// Returns the transports over which the peer connects to viewers.
    pub fn get_viewer_transports(&self) -> TransportSet {
        self.transports.iter().filter(|own| own.connects_viewers).map(|own| own.id).collect()
    }

    /// Returns the least set-up time of a connection to a viewer.
    pub fn get_viewer_setup_time(&self) -> Duration {
        let transports = self.transports.iter().filter(|own| own.connects_viewers);
        transports.map(|own| own.setup_time).min().unwrap_or_default()
    }

    /// Returns the coarsest resolution of any transport's arrival times.
    pub fn get_timestamp_precision(&self) -> Duration {
        self.transports.iter().map(|own| own.timestamp_precision).max().unwrap_or_default()
    }

    /// Returns the bytes that a datagram to `locator` takes on the link beyond its size.
    pub fn get_overhead_bytes(&self, locator: Locator) -> usize {
        locator.get_header_bytes() + self.get_outbound_carrier(locator).overhead_bytes
    }

    /// Returns the set-up time of a connection to `locator`, or `None` without its transport.
    pub fn get_setup_time(&self, locator: Locator) -> Option<Duration> {
        self.find_transport(locator).map(|own| own.setup_time)
    }

    /// Returns the properties of the transport to `locator`, or UDP's without it.
    pub fn get_properties(&self, locator: Locator) -> &TransportProperties {
        self.find_transport(locator).unwrap_or(&TransportProperties::UDP)
    }

    /// Returns the session whose datagrams the connection to `locator` has buffered.
    pub fn set_buffered_bytes(&mut self, locator: Locator, buffered_bytes: usize) -> Option<Id> {
        let mut buffer = self.buffers.remove(&locator).unwrap_or_default();
        let sender = buffer.sender;
        if buffered_bytes <= self.get_max_buffered_bytes(locator) {
            self.drained_ids.extend(buffer.waiter.take());
        }
        if buffered_bytes > 0 {
            self.buffers.insert(locator, SendBuffer { byte_count: buffered_bytes, ..buffer });
        }
        sender
    }

    /// Counts a datagram of `id` as buffered until its connection, which has a window, next reports.
    pub fn record_datagram(&mut self, locator: Locator, id: Id, datagram_bytes: usize) {
        let buffer = self.buffers.entry(locator).or_default();
        (buffer.byte_count, buffer.sender) = (buffer.byte_count + datagram_bytes, Some(id));
    }

    /// Returns whether the connection to `locator` buffers too much. If it does,
    /// [`Self::poll_drained_session`] returns `id` once it no longer does.
    pub fn defer_session(&mut self, locator: Locator, id: Id) -> bool {
        if !self.buffers.contains_key(&locator) {
            return false;
        }
        let max_bytes = self.get_max_buffered_bytes(locator);
        let buffer = self.buffers.get_mut(&locator).filter(|own| own.byte_count > max_bytes);
        buffer.map(|buffer| buffer.waiter = Some(id)).is_some()
    }

    pub fn poll_drained_session(&mut self) -> Option<Id> {
        self.drained_ids.pop()
    }

    fn get_max_buffered_bytes(&self, locator: Locator) -> usize {
        match self.get_outbound_carrier(locator).has_window {
            true => self.get_properties(locator).max_buffered_bytes,
            false => TransportProperties::UDP.max_buffered_bytes,
        }
    }

    fn find_connection(&self, locator: Locator) -> Option<&ConnectionProperties> {
        locator.needs_signalling().then(|| self.connections.get(&locator)).flatten()
    }

    fn find_transport(&self, locator: Locator) -> Option<&TransportProperties> {
        self.transports.iter().find(|own| own.id == locator.get_transport())
    }
}
