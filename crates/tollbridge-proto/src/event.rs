//! What a peer returns to its caller.

use std::sync::Arc;

use serde::Serialize;

use crate::stream::{Epoch, Segment};
use crate::{Duration, Instant, Locator};

/// One datagram that [`Peer::poll_transmit`](crate::Peer::poll_transmit) appended to the buffer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transmit {
    /// Where to send it.
    pub destination: Locator,
    /// Size of the whole IP packet, including payload bytes that the suite elides.
    pub wire_bytes: usize,
}

/// The buffer to which a peer appends its datagrams, usually a `Vec<u8>`.
pub trait PacketBuffer {
    /// Returns the contents.
    fn get_bytes(&mut self) -> &mut Vec<u8>;

    /// Runs before the bytes from index `_start` on are encrypted. A testbed changes them here.
    fn edit_plaintext(&mut self, _start: usize) {}
}

impl PacketBuffer for Vec<u8> {
    fn get_bytes(&mut self) -> &mut Vec<u8> {
        self
    }
}

/// An output for the player. From its first chunk on, a viewer reports every chunk once, in order.
/// If it has had to change to another stream clock, its numbers differ from the signed ones.
#[derive(Debug, Clone)]
pub enum Event {
    /// A chunk is due, and at least its base layer is present.
    Played(PlayedChunk),
    /// A chunk is due and cannot be played.
    Skipped {
        /// The chunk number.
        chunk: u32,
        /// Why the base layer is absent.
        reason: SkipReason,
    },
    /// The last chunk of the broadcast has been reported.
    Ended,
}

/// The verified layers of one chunk.
#[derive(Debug, Clone)]
pub struct PlayedChunk {
    /// The chunk number, which exceeds that of the previous event by 1.
    pub chunk: u32,
    /// Number of layers, from 1. It rises only at a switch point of each added layer.
    pub layer_count: usize,
    /// The segments of those layers, in stripe order.
    pub segments: Vec<Arc<Segment>>,
    /// When the base layer became complete, on the caller's clock.
    pub base_received_at: Instant,
    /// The same moment on the stream clock, shifted as `chunk` is from the signed number.
    pub base_received_stream_time: Duration,
}

impl PlayedChunk {
    /// Returns the epoch in which the chunk was signed.
    pub fn get_epoch(&self) -> Epoch {
        self.segments[0].get_header().epoch
    }

    /// Returns the number under which the chunk was signed.
    pub fn get_signed_chunk(&self) -> u32 {
        self.segments[0].get_chunk()
    }

    /// Returns the number that, with `chunk`, identifies the content at every viewer. It is that of
    /// the epoch, shifted as `chunk` is, so it is as unlikely to collide as two epochs are.
    pub fn get_reported_epoch(&self) -> u64 {
        let chunk_offset = self.chunk.wrapping_sub(self.get_signed_chunk());
        self.get_epoch().number.wrapping_add(chunk_offset.into())
    }
}

/// Why a chunk was skipped.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum SkipReason {
    /// The base layer did not arrive before the playout deadline.
    Late,
    /// No origin answers, and no neighbour delivers the base layer.
    Disconnected,
    /// The origins and relays have no uplink left for another base layer, or the origins are too busy
    /// to admit the viewer.
    NoCapacity,
    /// The origins receive nothing from the publisher.
    NoFeed,
    /// The process did not run at the playout time.
    Suspended,
    /// The chunk belongs to another epoch than the last played one, and is no keyframe.
    EpochChange,
}
