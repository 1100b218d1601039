//! What a driver needs for transports other than UDP. [`crate::transport`] states the contract.

use super::{Peer, RoleState};
use crate::transport::{Locator, Signal, SignalError, TransportProperties};
use crate::{Instant, Suite};

impl<S: Suite> Peer<S> {
    /// Replaces the transports, which are UDP alone at first. The peer dials over no other.
    pub fn set_transports(&mut self, transports: &[TransportProperties]) {
        self.endpoint.set_transports(transports);
    }

    /// Records the bytes that wait in the transport's connection to `destination`. Call it after
    /// each change, and with 0 when that connection closes. While too many wait, only the base
    /// layer and control messages are added.
    pub fn set_buffered_bytes(&mut self, destination: Locator, buffered_bytes: usize) {
        self.endpoint.set_buffered_bytes(destination, buffered_bytes);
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

    /// Returns the next signal for a transport. Drain it after each datagram.
    pub fn poll_signal(&mut self) -> Option<Signal> {
        let RoleState::Viewer(viewer) = &mut self.role else { return None };
        viewer.membership.poll_signal()
    }
}
