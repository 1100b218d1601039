//! The receive buffers of an origin: one for the viewers, and one for the publishers that it knows.

use std::collections::VecDeque;

use tollbridge_proto::inbox::QueuedInput;

/// Linux doubles the 4 MiB that the node requests, and charges about 832 bytes for a small datagram.
const CAPACITY: f64 = 10_000.0;

/// No datagram weighs more, so that the buffer of the smallest run still absorbs a burst.
const MAX_WEIGHT: f64 = 40.0;

/// Two drop-tail queues. A datagram's weight is the number of a full-size origin's that it stands for.
#[derive(Debug, Default)]
pub struct SocketBuffer {
    /// The shared queue, and the feed's.
    queues: [Queue; 2],
}

#[derive(Debug, Default)]
struct Queue {
    datagrams: VecDeque<(QueuedInput, f64)>,
    total_weight: f64,
}

impl SocketBuffer {
    /// Returns `false` if the datagram's queue is full.
    pub fn push_datagram(&mut self, input: QueuedInput, weight: f64, is_feed: bool) -> bool {
        let queue = &mut self.queues[usize::from(is_feed)];
        let has_room = queue.total_weight < CAPACITY;
        if has_room {
            let weight = weight.min(MAX_WEIGHT);
            queue.total_weight += weight;
            queue.datagrams.push_back((input, weight));
        }
        has_room
    }

    /// Returns the oldest datagram, or with `is_feed_only` the oldest of the feed.
    pub fn pop_datagram(&mut self, is_feed_only: bool) -> Option<(QueuedInput, f64)> {
        let queues = self.queues[usize::from(is_feed_only)..].iter_mut();
        let (_, queue) = (queues
            .filter_map(|queue| Some((queue.datagrams.front()?.0.arrival, queue))))
        .min_by_key(|(arrival, _)| *arrival)?;
        queue.datagrams.pop_front().inspect(|(_, weight)| queue.total_weight -= weight)
    }

    pub fn is_empty(&self) -> bool {
        self.queues.iter().all(|queue| queue.datagrams.is_empty())
    }
}

#[cfg(test)]
mod tests {
    use tollbridge_proto::Instant;

    use super::*;

    #[test]
    fn flood_neither_drops_nor_delays_the_feed() {
        let create_input = |micros| QueuedInput {
            arrival: Instant::from_micros(micros),
            source: ([192, 0, 2, 1], 1).into(),
            datagram: Vec::new(),
        };
        let mut socket = SocketBuffer::default();
        assert!(!(0..1_000).all(|micros| socket.push_datagram(create_input(micros), 40.0, false)));
        assert!(socket.push_datagram(create_input(2_000), 1.0, true));
        let mut pop_arrival =
            |is_feed_only| Some(socket.pop_datagram(is_feed_only)?.0.arrival.as_micros());
        assert_eq!([false, true, true].map(&mut pop_arrival), [Some(0), Some(2_000), None]);
    }
}
