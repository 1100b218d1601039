//! What a driver needs for transports other than UDP. [`crate::transport`] states the contract.

use std::net::SocketAddr;

use super::{Peer, RoleState};
use crate::session::Contact;
use crate::transport::{
    AddressPolicy, ConnectionProperties, Locator, Reachability, Signal, SignalError,
    TransportProperties,
};
use crate::{Bitrate, Instant, Suite};

impl<S: Suite> Peer<S> {
    /// Replaces the transports, which are UDP alone at first. The peer dials over no other.
    pub fn set_transports(&mut self, transports: &[TransportProperties]) {
        self.endpoint.set_transports(transports);
    }

    /// Describes the connection to `locator`. Call it when the connection opens, when a carrier
    /// changes, and with `None` when it closes. If another connection takes over the locator, call
    /// it before any further datagram is passed to or polled from the peer.
    pub fn set_connection_properties(
        &mut self,
        locator: Locator,
        properties: Option<ConnectionProperties>,
    ) {
        self.endpoint.set_connection_properties(locator, properties);
    }

    /// Sets what a viewer without a UDP socket advertises of its NAT: the result of its
    /// [`IceNatTest`](crate::transport::IceNatTest).
    pub fn set_reachability(&mut self, reachability: Reachability) {
        if let RoleState::Viewer(viewer) = &mut self.role {
            viewer.membership.set_reachability(reachability);
        }
    }

    /// Returns what a viewer advertises of its NAT.
    pub fn get_reachability(&self, now: Instant) -> Option<Reachability> {
        let RoleState::Viewer(viewer) = &self.role else { return None };
        Some(viewer.membership.get_reachability(now))
    }

    /// Records the bytes that wait in the transport's connection to `destination`. With a congestion
    /// window, call it after each change and soon after each datagram, which counts as buffered until
    /// then, and with 0 when that connection closes or does not exist.
    /// While too many wait, only the base layer and control messages are added.
    pub fn set_buffered_bytes(&mut self, destination: Locator, buffered_bytes: usize) {
        self.endpoint.set_buffered_bytes(destination, buffered_bytes);
    }

    /// Returns a connection to close, because its congestion window holds the datagrams of a session
    /// that has ended. Nothing else discards them, and they would take seconds of a collapsed downlink.
    pub fn poll_obsolete_connection(&mut self) -> Option<Locator> {
        self.endpoint.poll_obsolete_connection()
    }

    /// Returns the rate that the user's limit sustains.
    pub fn get_max_upload(&self) -> Option<Bitrate> {
        self.endpoint.get_max_upload()
    }

    /// Counts `wire_bytes` that a transport has sent on its own toward the upload limit and quota.
    pub fn record_transport_bytes(&mut self, now: Instant, wire_bytes: usize) {
        self.endpoint.record_transport_bytes(now, wire_bytes);
    }

    /// Ends the sessions whose locator satisfies `predicate`, because their connection has closed.
    pub fn remove_sessions(&mut self, now: Instant, predicate: impl Fn(Locator) -> bool) {
        let ids: Vec<_> = self.endpoint.get_connections().iter().map(|own| own.get_id()).collect();
        for id in ids {
            if self.endpoint.get_contact(id).is_some_and(|contact| predicate(contact.locator)) {
                self.endpoint.remove_connection(id);
            }
        }
        self.process_connection_events(now);
    }

    /// Sends `payload` to the transport of a viewer that this one has dialled, or has had a signal
    /// from. It may be lost.
    pub fn send_signal(
        &mut self,
        now: Instant,
        destination: Locator,
        payload: &[u8],
    ) -> Result<(), SignalError> {
        let RoleState::Viewer(viewer) = &self.role else {
            return Err(SignalError::NoIntroducer(destination));
        };
        viewer.membership.send_signal(&mut self.endpoint, now, destination, payload)
    }

    /// Returns whether a transport may send to `address`, which a signal has named. A private or
    /// loopback address is allowed only if the origins have such addresses.
    pub fn is_address_allowed(&self, address: SocketAddr) -> bool {
        let origins = self.get_origins().iter().map(|origin| origin.locator);
        AddressPolicy::new(origins).is_allowed(address.into())
    }

    /// Returns the origins' current addresses.
    pub fn get_origins(&self) -> &[Contact] {
        self.endpoint.get_directory().get_origins()
    }

    /// Returns the relay servers that this viewer dials or is connected to. A transport opens such a
    /// connection as it opens one to an origin, without signals.
    pub fn iter_relay_locators(&self) -> impl Iterator<Item = Locator> {
        self.endpoint.iter_relay_locators()
    }

    /// Returns the next signal for a transport. Drain it after each datagram.
    pub fn poll_signal(&mut self) -> Option<Signal> {
        let RoleState::Viewer(viewer) = &mut self.role else { return None };
        viewer.membership.poll_signal()
    }
}
