//! What stands between a peer and its link: nothing, or a model of the program that drives it.

use std::any::Any;

use tollbridge_proto::{Instant, Peer};

use super::Clock;
use super::late_reader::{LateReader, ReadTiming};
use crate::cpu::{EventLoop, OriginCpu};
use crate::{SimulatedPeer, SimulatedSuite};

/// The model that a process is to have.
#[derive(Debug, Clone, Copy)]
pub enum RuntimeSetup {
    Immediate,
    EventLoop(OriginCpu),
    LateReader { timing: ReadTiming, seed: u64 },
}

pub enum Runtime {
    /// The peer handles each datagram and timer when it is due, in no time.
    Immediate,
    EventLoop(Box<EventLoop>),
    LateReader(Box<LateReader>),
}

impl Runtime {
    pub fn new(
        now: Instant,
        setup: RuntimeSetup,
        clock: Clock,
        peer: &mut impl SimulatedPeer,
    ) -> Self {
        match (setup, downcast_peer(peer)) {
            (RuntimeSetup::EventLoop(cpu), Some(peer)) => {
                Self::EventLoop(Box::new(EventLoop::new(now, cpu, clock, peer)))
            }
            (RuntimeSetup::LateReader { timing, seed }, _) => {
                Self::LateReader(Box::new(LateReader::new(now, timing, clock, seed)))
            }
            // The costs and the event loop of another protocol are unknown.
            (RuntimeSetup::Immediate | RuntimeSetup::EventLoop(_), _) => Self::Immediate,
        }
    }

    /// Returns the local time for a call of the peer at `now` that this runtime does not make.
    pub fn advance_peer_time(&mut self, now: Instant, clock: Clock) -> Instant {
        match self {
            Self::Immediate => clock.convert_to_local(now),
            Self::EventLoop(event_loop) => event_loop.advance_peer_time(now),
            Self::LateReader(reader) => reader.advance_peer_time(now),
        }
    }
}

/// Returns `peer` if it runs Tollbridge's protocol.
pub fn downcast_peer(peer: &mut impl SimulatedPeer) -> Option<&mut Peer<SimulatedSuite>> {
    (peer as &mut dyn Any).downcast_mut()
}
