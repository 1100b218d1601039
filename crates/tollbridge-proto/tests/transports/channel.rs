//! A transport with connections, like WebRTC data channels: it has more overhead than UDP, opens
//! late, needs a ticket from each viewer, and limits each connection's rate.

use std::collections::{BTreeMap, VecDeque};

use tollbridge_proto::transport::{Signal, TransportId, TransportProperties};
use tollbridge_proto::{Bitrate, Duration, Instant, Locator};

pub const CHANNEL: TransportProperties = TransportProperties {
    id: TransportId::new(1).unwrap(),
    overhead_bytes: 50,
    // This exceeds the timeout of a handshake over UDP.
    setup_time: Duration::from_millis(1_800),
    timestamp_precision: Duration::from_millis(5),
    ..TransportProperties::UDP
};
/// The part of the set-up time that follows the exchange of tickets.
const OPENING_DURATION: Duration = Duration::from_millis(1_600);
const TICKET_BYTES: usize = 78;
const INITIATION_TYPE: u8 = 1;

#[derive(Default)]
struct Connection {
    /// When the next datagram may leave. It is `None` until the remote ticket is known.
    send_at: Option<Instant>,
    buffer: VecDeque<Vec<u8>>,
    is_open: bool,
}

/// The connections of one node.
#[derive(Default)]
pub struct Channels {
    connections: BTreeMap<Locator, Connection>,
    /// The rate of each connection, if it is limited.
    pub max_rate: Option<Bitrate>,
    /// Bytes that every buffer reports beyond its datagrams.
    pub stuck_bytes: usize,
    /// The most initiations that have waited for a connection to a viewer to open.
    pub max_early_count: usize,
}

impl Channels {
    /// Queues `datagram`, and returns whether the destination must be sent the local ticket.
    pub fn send_datagram(
        &mut self,
        now: Instant,
        destination: Locator,
        is_origin: bool,
        datagram: Vec<u8>,
    ) -> bool {
        let is_new = !self.connections.contains_key(&destination);
        let connection = self.connections.entry(destination).or_default();
        connection.buffer.push_back(datagram);
        if !is_origin && !connection.is_open {
            let initiations = connection.buffer.iter().filter(|bytes| bytes[0] == INITIATION_TYPE);
            self.max_early_count = self.max_early_count.max(initiations.count());
        }
        if is_new && is_origin {
            connection.send_at = Some(now + OPENING_DURATION);
        }
        is_new && !is_origin
    }

    /// Starts to open a connection, and returns whether its sender must be sent the local ticket.
    pub fn handle_signal(&mut self, now: Instant, signal: &Signal) -> bool {
        assert_eq!(signal.payload, create_ticket(signal.source));
        let is_new = !self.connections.contains_key(&signal.source);
        self.connections
            .entry(signal.source)
            .or_default()
            .send_at
            .get_or_insert(now + OPENING_DURATION);
        is_new
    }

    /// Returns whether a datagram from `source` arrives. Only an origin needs no ticket for that.
    pub fn accept_datagram(&mut self, now: Instant, source: Locator, is_origin: bool) -> bool {
        if is_origin {
            self.connections.entry(source).or_default().send_at.get_or_insert(now);
        }
        self.connections.get(&source).is_some_and(|connection| connection.send_at.is_some())
    }

    /// Returns the datagrams that leave within `step` from `now`.
    pub fn take_due_datagrams(&mut self, now: Instant, step: Duration) -> Vec<(Locator, Vec<u8>)> {
        let mut due = Vec::new();
        for (&destination, Connection { send_at, buffer, is_open }) in &mut self.connections {
            while let Some(time) = send_at.filter(|&time| time < now + step)
                && let Some(datagram) = buffer.pop_front()
            {
                let rate = self.max_rate.unwrap_or(Bitrate::MAX);
                *send_at = Some(time.max(now) + rate.get_transfer_time(datagram.len() as u64));
                *is_open = true;
                due.push((destination, datagram));
            }
        }
        due
    }

    pub fn iter_buffered_bytes(&self) -> impl Iterator<Item = (Locator, usize)> {
        (self.connections.iter()).map(|(&locator, connection)| {
            (locator, connection.buffer.iter().map(Vec::len).sum::<usize>() + self.stuck_bytes)
        })
    }
}

/// Returns the credentials of the node at `locator`.
pub fn create_ticket(locator: Locator) -> Vec<u8> {
    locator.get_address().to_string().bytes().cycle().take(TICKET_BYTES).collect()
}
