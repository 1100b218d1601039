//! Carries the set-up messages of two viewers' transports through the peer that introduced them.

use std::collections::VecDeque;

use crate::session::{Contact, PublicKey, SessionId};
use crate::transport::{Locator, MAX_SIGNAL_BYTES, Signal, SignalError};

/// The routes that are remembered, and the signals that wait for the driver. The oldest is dropped.
const CAPACITY: usize = 64;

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
