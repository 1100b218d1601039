//! The event loop's end of the WebSockets, which the public listener's thread reads and writes.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::mpsc;
use tollbridge_proto::transport::TransportProperties;
use tollbridge_proto::{Instant, Locator, Peer, StandardSuite};

use super::{DatagramHandler, Transport};
use crate::DatagramSocket;

const EVENT_QUEUE_LENGTH: usize = 4_096;

pub(crate) enum WebSocketEvent {
    Opened(Locator, WebSocketQueue),
    Received(Locator, Instant, Vec<u8>),
    Closed(Locator),
}

/// The datagrams that wait for one WebSocket.
pub(crate) struct WebSocketQueue {
    pub datagrams: mpsc::Sender<Vec<u8>>,
    pub byte_count: Arc<AtomicUsize>,
}

pub(crate) struct WebSocketTransport {
    events: mpsc::Receiver<WebSocketEvent>,
    next_event: Option<WebSocketEvent>,
    queues: HashMap<Locator, WebSocketQueue>,
    /// The connections whose last reported queue was not empty.
    buffering: BTreeSet<Locator>,
}

impl WebSocketTransport {
    pub fn new() -> (Self, mpsc::Sender<WebSocketEvent>) {
        let (sender, events) = mpsc::channel(EVENT_QUEUE_LENGTH);
        (
            Self { events, next_event: None, queues: HashMap::new(), buffering: BTreeSet::new() },
            sender,
        )
    }
}

impl Transport for WebSocketTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties::WEBSOCKET
    }

    fn receive_until(&mut self, time: Instant, handle_datagram: DatagramHandler<'_>) {
        while let Some(event) = self.next_event.take().or_else(|| self.events.try_recv().ok()) {
            match event {
                WebSocketEvent::Received(_, arrival, _) if arrival > time => {
                    self.next_event = Some(event);
                    break;
                }
                WebSocketEvent::Received(source, arrival, mut datagram) => {
                    handle_datagram(arrival, source, &mut datagram)
                }
                WebSocketEvent::Opened(locator, queue) => drop(self.queues.insert(locator, queue)),
                WebSocketEvent::Closed(locator) => drop(self.queues.remove(&locator)),
            }
        }
    }

    fn send_datagram(
        &mut self,
        _socket: &mut dyn DatagramSocket,
        _now: Instant,
        destination: Locator,
        datagram: &[u8],
    ) -> Option<usize> {
        let Some(queue) = self.queues.get(&destination) else { return Some(0) };
        if let Ok(permit) = queue.datagrams.try_reserve() {
            queue.byte_count.fetch_add(datagram.len(), Ordering::Relaxed);
            permit.send(datagram.to_vec());
        }
        self.buffering.insert(destination);
        Some(queue.byte_count.load(Ordering::Relaxed))
    }

    fn update_connections(
        &mut self,
        _socket: &mut dyn DatagramSocket,
        _now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        self.buffering.retain(|&locator| {
            let byte_count = self
                .queues
                .get(&locator)
                .map_or(0, |queue| queue.byte_count.load(Ordering::Relaxed));
            peer.set_buffered_bytes(locator, byte_count);
            byte_count > 0
        });
    }
}
