//! The receive buffer of an origin's socket.

use std::collections::VecDeque;

use tollbridge_proto::inbox::QueuedInput;

/// Linux doubles the 4 MiB that the node requests, and charges about 832 bytes for a small datagram.
const CAPACITY: f64 = 10_000.0;

/// No datagram weighs more, so that the buffer of the smallest run still absorbs a burst.
const MAX_WEIGHT: f64 = 40.0;

/// A drop-tail queue. A datagram's weight is the number of a full-size origin's that it stands for.
#[derive(Debug, Default)]
pub struct SocketBuffer {
    datagrams: VecDeque<(QueuedInput, f64)>,
    total_weight: f64,
}

impl SocketBuffer {
    /// Returns `false` if the buffer is full.
    pub fn push_datagram(&mut self, input: QueuedInput, weight: f64) -> bool {
        let has_room = self.total_weight < CAPACITY;
        if has_room {
            let weight = weight.min(MAX_WEIGHT);
            self.total_weight += weight;
            self.datagrams.push_back((input, weight));
        }
        has_room
    }

    pub fn pop_datagram(&mut self) -> Option<(QueuedInput, f64)> {
        self.datagrams.pop_front().inspect(|(_, weight)| self.total_weight -= weight)
    }

    pub fn is_empty(&self) -> bool {
        self.datagrams.is_empty()
    }
}
