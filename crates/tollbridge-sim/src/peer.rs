//! The interface between the engine and a peer implementation.

use std::sync::Arc;

use tollbridge_proto::stream::Segment;
use tollbridge_proto::{
    Bitrate, Event, Instant, Locator, PacketBuffer, Peer, PeerConfig, SigningState, SourceState,
    Status, Transmit, ViewerLimits,
};

use crate::SimulatedSuite;

/// A state machine that the engine can run. Each method has the contract of the [`Peer`] method of
/// the same name. A benchmark implements it to run another protocol on the same links.
#[expect(missing_docs, reason = "`Peer` documents each method")]
pub trait SimulatedPeer: Send + 'static {
    fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self;
    fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]);
    fn handle_timeout(&mut self, now: Instant);
    fn poll_transmit(&mut self, now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit>;
    fn poll_event(&mut self) -> Option<Event>;
    fn poll_timeout(&self) -> Instant;
    fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>);
    fn get_status(&self, now: Instant) -> Status;

    /// Handles a datagram that took `wire_bytes` on the link, which includes its elided payload.
    fn handle_packet(
        &mut self,
        now: Instant,
        source: Locator,
        datagram: &mut [u8],
        _wire_bytes: usize,
    ) {
        self.handle_datagram(now, source, datagram);
    }
    /// `None` lets the publisher sign every chunk, in the default epoch.
    fn get_signing_state(&self, _now: Instant) -> Option<SigningState> {
        None
    }
    fn record_source(&mut self, _now: Instant, _source: SourceState) {}
    fn poll_urgent_timeout(&self) -> Instant {
        self.poll_timeout()
    }
    fn set_limits(&mut self, _now: Instant, _limits: ViewerLimits) {}
    fn set_fixed_budget(&mut self, _budget: Option<Bitrate>) {}
    fn start_drain(&mut self, _now: Instant) {}
    fn is_drained(&self) -> bool {
        true
    }
}

impl SimulatedPeer for Peer<SimulatedSuite> {
    fn new(config: PeerConfig, seed: [u8; 32], now: Instant) -> Self {
        Self::new(config, seed, now)
    }

    fn handle_datagram(&mut self, now: Instant, source: Locator, datagram: &mut [u8]) {
        self.handle_datagram(now, source, datagram);
    }

    fn handle_timeout(&mut self, now: Instant) {
        self.handle_timeout(now);
    }

    fn poll_transmit(&mut self, now: Instant, buffer: &mut impl PacketBuffer) -> Option<Transmit> {
        self.poll_transmit(now, buffer)
    }

    fn poll_event(&mut self) -> Option<Event> {
        self.poll_event()
    }

    fn poll_timeout(&self) -> Instant {
        self.poll_timeout()
    }

    fn poll_urgent_timeout(&self) -> Instant {
        self.poll_urgent_timeout()
    }

    fn publish_chunk(&mut self, now: Instant, segments: Vec<Arc<Segment>>) {
        self.publish_chunk(now, segments);
    }

    fn get_status(&self, now: Instant) -> Status {
        self.get_status(now)
    }

    fn get_signing_state(&self, now: Instant) -> Option<SigningState> {
        self.get_signing_state(now)
    }

    fn record_source(&mut self, now: Instant, source: SourceState) {
        self.record_source(now, source);
    }

    fn set_limits(&mut self, now: Instant, limits: ViewerLimits) {
        self.set_limits(now, limits);
    }

    fn set_fixed_budget(&mut self, budget: Option<Bitrate>) {
        self.set_fixed_budget(budget);
    }

    fn start_drain(&mut self, now: Instant) {
        self.start_drain(now);
    }

    fn is_drained(&self) -> bool {
        self.is_drained()
    }
}
