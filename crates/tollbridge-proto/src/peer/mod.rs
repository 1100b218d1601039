//! The peer state machine.
#![allow(unused_variables)]

use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::Arc;

use crate::stream::Segment;
use crate::{Duration, Event, Instant, PeerConfig, Status, Suite, Transmit, ViewerLimits};

/// The publisher, an origin or a viewer.
///
/// After any number of `handle_*` calls, call [`poll_transmit`](Self::poll_transmit) and
/// [`poll_event`](Self::poll_event) until each returns `None`, then arm a timer for
/// [`poll_timeout`](Self::poll_timeout).
pub struct Peer<S: Suite>(PhantomData<S>);

impl<S: Suite> Peer<S> {
    /// Creates a peer. Outside a simulator, `seed` must come from the operating system.
    pub fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        Self(PhantomData)
    }

    /// Processes a datagram that arrived at `now`, and decrypts it in place.
    pub fn handle_datagram(&mut self, now: Instant, source: SocketAddr, datagram: &mut [u8]) {}

    /// Runs the timers that are due at `now`.
    pub fn handle_timeout(&mut self, now: Instant) {}

    /// Appends the next datagram to `buffer`, if the pacer allows one at `now`.
    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut Vec<u8>) -> Option<Transmit> {
        None
    }

    /// Returns the next output for the player.
    pub fn poll_event(&mut self) -> Option<Event> {
        None
    }

    /// Returns when [`handle_timeout`](Self::handle_timeout) is next due.
    pub fn poll_timeout(&self) -> Instant {
        Instant::NEVER
    }

    /// At the publisher, sends the signed segments of one chunk to the origins.
    pub fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) {}

    /// Replaces the user's limits. Children beyond them are handed over first.
    pub fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {}

    /// Starts to hand children over. Keep driving the peer until it [is drained](Self::is_drained).
    pub fn start_drain(&mut self, now: Instant) {}

    /// Returns whether the drain is complete, which takes at most 3 s.
    pub fn is_drained(&self) -> bool {
        true
    }

    /// Returns the time since the publication of chunk 0, once the clock is synchronized.
    pub fn get_stream_time(&self, now: Instant) -> Option<Duration> {
        None
    }

    /// Returns a snapshot of the peer.
    pub fn get_status(&self, now: Instant) -> Status {
        Status::default()
    }

    /// Starts or ends misbehaviour.
    #[cfg(feature = "fault-injection")]
    pub fn set_fault(&mut self, fault: Option<crate::Fault>) {}
}
