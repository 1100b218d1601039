//! Carries the set-up messages of two viewers' transports through the peer that introduced them.

use std::collections::VecDeque;

use super::Locator;
use crate::session::{Contact, PublicKey, SessionId};

/// The largest payload of a signal. The credentials of a WebRTC connection take about 80 bytes.
pub const MAX_SIGNAL_BYTES: usize = 256;
/// The routes that are remembered, and the signals that wait for the driver. The oldest is dropped.
const CAPACITY: usize = 64;

/// Bytes from another viewer's transport, which the peer does not read.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Signal {
    /// The sender. Its datagrams must be passed to the peer with this source.
    pub source: Locator,
    /// At most [`MAX_SIGNAL_BYTES`], which the sender and the introducer may have forged.
    pub payload: Vec<u8>,
}

/// Why a signal was not sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SignalError {
    /// The payload is too long.
    #[error("the signal has {0} bytes, and the limit is {MAX_SIGNAL_BYTES}")]
    TooLong(usize),
    /// The peer has neither dialled the destination nor had a signal from it, or the session with
    /// the introducer has ended.
    #[error("no neighbour has introduced {0}")]
    NoIntroducer(Locator),
}

#[derive(Debug, Default)]
pub struct Signalling {
    /// Each remote viewer with its introducer, oldest first.
    routes: VecDeque<(Contact, SessionId)>,
    received: VecDeque<Signal>,
}

impl Signalling {
    /// Sends later signals for `contact` through `introducer`.
    pub fn add_route(&mut self, contact: Contact, introducer: SessionId) {
        self.routes.retain(|(other, _)| other.locator != contact.locator);
        if self.routes.len() == CAPACITY {
            self.routes.pop_front();
        }
        self.routes.push_back((contact, introducer));
    }

    pub fn has_route(&self, contact: Contact, introducer: SessionId) -> bool {
        self.routes.contains(&(contact, introducer))
    }

    /// Returns the introducer and the remote key for a signal of `payload` to `destination`.
    pub fn find_route(
        &self,
        destination: Locator,
        payload: &[u8],
    ) -> Result<(SessionId, PublicKey), SignalError> {
        if payload.len() > MAX_SIGNAL_BYTES {
            return Err(SignalError::TooLong(payload.len()));
        }
        let route = self.routes.iter().find(|(contact, _)| contact.locator == destination);
        route.map(|&(contact, id)| (id, contact.key)).ok_or(SignalError::NoIntroducer(destination))
    }

    pub fn remove_introducer(&mut self, id: SessionId) {
        self.routes.retain(|(_, introducer)| *introducer != id);
    }

    /// Queues a signal from `contact` for the driver, whose answer takes the same route.
    pub fn receive_signal(&mut self, contact: Contact, introducer: SessionId, payload: &[u8]) {
        self.add_route(contact, introducer);
        if self.received.len() == CAPACITY {
            self.received.pop_front();
        }
        self.received.push_back(Signal { source: contact.locator, payload: payload.to_vec() });
    }

    pub fn poll_signal(&mut self) -> Option<Signal> {
        self.received.pop_front()
    }
}
