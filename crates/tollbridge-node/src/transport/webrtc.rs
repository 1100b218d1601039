//! The WebRTC connections on a node's UDP socket, and their signalling.

use std::cell::OnceCell;
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::net::{IpAddr, SocketAddr};

use str0m::IceCreds;
use str0m::ice::StunMessage;
use tollbridge_proto::stream::VerifyingKey;
use tollbridge_proto::transport::{
    Signal, Ticket, TransportId, TransportProperties, get_client_network,
};
use tollbridge_proto::{Duration, Instant, Locator, Peer, StandardSuite};

use super::control_limiter::{ControlLimiter, PacketClass};
use super::data_channel::{ChannelOutput, DataChannel};
use super::{Certificate, DatagramHandler, Transport, is_dtls, stun};
use crate::{DatagramBatch, DatagramSocket};

const MAX_ORIGIN_CONNECTION_COUNT: usize = 8_192;
const MAX_VIEWER_CONNECTION_COUNT: usize = 256;
/// A client address gets a further connection only while this many are free for each that it holds.
/// A large NAT can then fill a fifth of an idle origin, and a new address gets the last connection.
const FREE_COUNT_PER_HELD_CONNECTION: usize = 4;
/// In a full table, an address below this number of connections replaces one of an address above it.
const GUARANTEED_CONNECTION_COUNT: usize = 4;
/// DTLS handshakes run on the event loop, so at most 1,000 start per second, and 32 at once.
const ACCEPT_INTERVAL: Duration = Duration::from_millis(1);
const ACCEPT_BURST_COUNT: usize = 32;
const SIGNAL_INTERVAL: Duration = Duration::from_millis(500);
const SIGNAL_COUNT: u32 = 6;
/// The source addresses that one connection may use.
const MAX_ADDRESS_COUNT: usize = 16;

pub(crate) struct WebRtcTransport {
    stream_key: VerifyingKey,
    is_origin: bool,
    /// Derived at first use, which a native audience never reaches.
    certificate: OnceCell<Certificate>,
    connections: HashMap<Locator, Box<Connection>>,
    locators_by_ufrag: HashMap<String, Locator>,
    locators_by_address: HashMap<SocketAddr, Locator>,
    counts_by_client: HashMap<IpAddr, usize>,
    deadlines: BTreeSet<(Instant, Locator)>,
    dials: BTreeMap<Locator, Dial>,
    /// An origin's connectivity checks that belong to no connection yet.
    first_checks: VecDeque<(SocketAddr, Vec<u8>)>,
    /// The connections whose unsent bytes have changed since the last report.
    unreported: BTreeSet<Locator>,
    next_accept_at: Instant,
    output: ChannelOutput,
    limiter: ControlLimiter,
}

struct Connection {
    channel: DataChannel,
    local: IceCreds,
    remote_ufrag: String,
    addresses: Vec<SocketAddr>,
}

/// A ticket that has not been answered.
struct Dial {
    local: IceCreds,
    first_datagram: Vec<u8>,
    signal_at: Instant,
    signal_count: u32,
}

impl Transport for WebRtcTransport {
    fn get_properties(&self) -> TransportProperties {
        TransportProperties::WEBRTC
    }

    fn is_idle(&self) -> bool {
        self.connections.is_empty() && self.dials.is_empty()
    }

    fn handle_packet(
        &mut self,
        now: Instant,
        source: SocketAddr,
        packet: &[u8],
        handle_datagram: DatagramHandler<'_>,
    ) {
        let locator = if is_dtls(packet) {
            self.locators_by_address.get(&source)
        } else if let Some((local_ufrag, _)) = parse_ufrags(packet) {
            let locator = self.locators_by_ufrag.get(&local_ufrag);
            if locator.is_none() && self.is_origin && self.first_checks.len() < ACCEPT_BURST_COUNT {
                self.first_checks.push_back((source, packet.to_vec()));
            }
            locator
        } else {
            let answer = stun::encode_answer(packet, source).filter(|_| self.is_origin);
            return self
                .output
                .packets
                .extend(answer.map(|answer| (source, answer, PacketClass::Setup)));
        };
        let Some(&locator) = locator else { return };
        let Some(connection) = self.connections.get_mut(&locator) else { return };
        // A check may have a forged source, so it takes no address from another connection.
        if connection.channel.handle_packet(source, packet)
            && !self.locators_by_address.contains_key(&source)
            && connection.addresses.len() < MAX_ADDRESS_COUNT
        {
            connection.addresses.push(source);
            self.locators_by_address.insert(source, locator);
        }
        self.poll_connection(now, locator);
        for mut datagram in self.output.datagrams.drain(..) {
            handle_datagram(now, locator, &mut datagram);
        }
    }

    fn handle_signal(&mut self, now: Instant, peer: &mut Peer<StandardSuite>, signal: &Signal) {
        if let Some(ticket) = Ticket::decode(&signal.payload).filter(|ticket| !ticket.is_ice_lite) {
            self.handle_ticket(now, peer, signal.source, ticket);
        }
    }

    /// Without a connection, a viewer starts a dial.
    fn send_datagram(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        locator: Locator,
        datagram: Vec<u8>,
    ) -> usize {
        if let Some(connection) = self.connections.get_mut(&locator) {
            connection.channel.queue_datagram(datagram);
        } else if !self.is_origin && self.dials.len() < MAX_VIEWER_CONNECTION_COUNT {
            self.dials.entry(locator).or_insert_with(|| Dial {
                local: IceCreds::new(),
                first_datagram: datagram,
                signal_at: now,
                signal_count: 0,
            });
        }
        self.poll_connection(now, locator);
        self.send_packets(socket, now);
        self.get_unsent_bytes(locator)
    }

    fn update_connections(
        &mut self,
        socket: &mut dyn DatagramSocket,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
    ) {
        while let Some((source, packet)) = self.first_checks.pop_front() {
            self.accept_first_check(now, peer, source, &packet);
        }
        self.repeat_dials(now, peer);
        let due: Vec<_> =
            self.deadlines.iter().take_while(|entry| entry.0 <= now).copied().collect();
        for (_, locator) in due {
            match self.connections[&locator].channel.is_expired(now) {
                true => self.remove_connection(locator),
                false => self.poll_connection(now, locator),
            }
        }
        while let Some(locator) = self.unreported.pop_first() {
            peer.set_buffered_bytes(locator, self.get_unsent_bytes(locator));
        }
        self.limiter.set_max_upload(peer.get_max_upload());
        self.send_packets(socket, now);
        peer.record_transport_bytes(now, self.limiter.take_unreported_bytes());
    }

    fn poll_timeout(&self) -> Instant {
        let deadline = self.deadlines.first().map_or(Instant::NEVER, |entry| entry.0);
        self.dials.values().map(|dial| dial.signal_at).fold(deadline, Instant::min)
    }
}

impl WebRtcTransport {
    pub fn new(stream_key: VerifyingKey, is_origin: bool) -> Self {
        Self {
            stream_key,
            is_origin,
            certificate: OnceCell::new(),
            connections: HashMap::new(),
            locators_by_ufrag: HashMap::new(),
            locators_by_address: HashMap::new(),
            counts_by_client: HashMap::new(),
            deadlines: BTreeSet::new(),
            dials: BTreeMap::new(),
            first_checks: VecDeque::new(),
            unreported: BTreeSet::new(),
            next_accept_at: Instant::ZERO,
            output: ChannelOutput::default(),
            limiter: ControlLimiter::default(),
        }
    }

    fn accept_first_check(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        source: SocketAddr,
        packet: &[u8],
    ) {
        let Some((local, remote)) = parse_ufrags(packet) else { return };
        let locator = Locator::new(TransportId::WEBRTC, source);
        // The password is public, so a check with a forged source must not replace a connection.
        if !self.connections.contains_key(&locator) && !self.locators_by_ufrag.contains_key(&local)
        {
            let credentials = [local, remote]
                .map(|ufrag| IceCreds { ufrag, pass: Ticket::ORIGIN_PASSWORD.into() });
            if self.insert_connection(now, peer, locator, credentials).is_some() {
                self.handle_packet(now, source, packet, &mut |_, _, _| {});
            }
        }
    }

    fn handle_ticket(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
        ticket: Ticket,
    ) {
        let dialled = self.dials.get(&locator).map(|dial| dial.local.clone());
        let is_answer = ticket.answered_ufrag.is_some();
        if is_answer && ticket.answered_ufrag.as_ref() != dialled.as_ref().map(|own| &own.ufrag) {
            return;
        }
        let remote = IceCreds { ufrag: ticket.ufrag, pass: ticket.password };
        if self.connections.get(&locator).is_none_or(|own| own.remote_ufrag != remote.ufrag) {
            let first_datagram = self.dials.get(&locator).map(|dial| dial.first_datagram.clone());
            let credentials = [dialled.unwrap_or_else(IceCreds::new), remote.clone()];
            let Some(channel) = self.insert_connection(now, peer, locator, credentials) else {
                return;
            };
            if let Some(datagram) = first_datagram {
                channel.queue_datagram(datagram);
                self.dials.remove(&locator);
            }
        }
        let local = &self.connections[&locator].local;
        for address in ticket.candidates.into_iter().filter(|&own| peer.is_address_allowed(own)) {
            let check = stun::encode_check(&local.ufrag, &remote);
            self.output.packets.extend(check.map(|check| (address, check, PacketClass::Setup)));
        }
        if !is_answer {
            self.send_ticket(now, peer, locator, local, Some(remote.ufrag));
        }
    }

    fn repeat_dials(&mut self, now: Instant, peer: &mut Peer<StandardSuite>) {
        let mut dials = std::mem::take(&mut self.dials);
        dials.retain(|_, dial| now < dial.signal_at || dial.signal_count < SIGNAL_COUNT);
        for (&locator, dial) in dials.iter_mut().filter(|(_, dial)| dial.signal_at <= now) {
            (dial.signal_at, dial.signal_count) = (now + SIGNAL_INTERVAL, dial.signal_count + 1);
            self.send_ticket(now, peer, locator, &dial.local, None);
        }
        self.dials = dials;
    }

    fn send_ticket(
        &self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
        local: &IceCreds,
        answered_ufrag: Option<String>,
    ) {
        let ticket = Ticket {
            ufrag: local.ufrag.clone(),
            password: local.pass.clone(),
            fingerprint: self.get_certificate().get_fingerprint(),
            is_ice_lite: true,
            candidates: Vec::new(),
            answered_ufrag,
        };
        if let Err(error) = peer.send_signal(now, locator, &ticket.encode()) {
            tracing::debug!(%error, "cannot send a ticket");
        }
    }

    /// Replaces the connection to `locator`, if the limits admit a new one.
    fn insert_connection(
        &mut self,
        now: Instant,
        peer: &mut Peer<StandardSuite>,
        locator: Locator,
        [local, remote]: [IceCreds; 2],
    ) -> Option<&mut DataChannel> {
        let capacity =
            if self.is_origin { MAX_ORIGIN_CONNECTION_COUNT } else { MAX_VIEWER_CONNECTION_COUNT };
        let client = get_client_network(locator.get_address().ip());
        let held_count = self.counts_by_client.get(&client).copied().unwrap_or(0);
        if self.next_accept_at >= now + ACCEPT_INTERVAL * ACCEPT_BURST_COUNT as u64 {
            return None;
        }
        let is_full =
            self.connections.len() + held_count * FREE_COUNT_PER_HELD_CONNECTION >= capacity;
        let may_evict = is_full && held_count < GUARANTEED_CONNECTION_COUNT;
        let evicted = may_evict.then(|| self.find_evicted_connection(now)).flatten();
        if (is_full && evicted.is_none()) || !peer.admit_transport_handshake(now) {
            return None;
        }
        self.next_accept_at = self.next_accept_at.max(now) + ACCEPT_INTERVAL;
        let remote_ufrag = remote.ufrag.clone();
        let channel =
            DataChannel::accept(now, self.get_certificate().clone(), local.clone(), remote)
                .inspect_err(|error| tracing::warn!(%error, "cannot create a WebRTC connection"))
                .ok()?;
        evicted.into_iter().chain([locator]).for_each(|old| self.remove_connection(old));
        self.deadlines.insert((channel.get_deadline(), locator));
        self.locators_by_ufrag.insert(local.ufrag.clone(), locator);
        *self.counts_by_client.entry(client).or_default() += 1;
        let connection = Connection { channel, local, remote_ufrag, addresses: Vec::new() };
        Some(&mut self.connections.entry(locator).or_insert(Box::new(connection)).channel)
    }

    /// Returns a connection of the address with the most. The search counts as one handshake.
    fn find_evicted_connection(&mut self, now: Instant) -> Option<Locator> {
        self.next_accept_at = self.next_accept_at.max(now) + ACCEPT_INTERVAL;
        let largest = self.counts_by_client.iter().max_by_key(|(_, count)| **count);
        let (client, _) = largest.filter(|(_, count)| **count > GUARANTEED_CONNECTION_COUNT)?;
        self.connections
            .keys()
            .copied()
            .find(|own| get_client_network(own.get_address().ip()) == *client)
    }

    fn remove_connection(&mut self, locator: Locator) {
        let Some(connection) = self.connections.remove(&locator) else { return };
        self.deadlines.remove(&(connection.channel.get_deadline(), locator));
        self.locators_by_ufrag.remove(&connection.local.ufrag);
        for address in &connection.addresses {
            self.locators_by_address.remove(address);
        }
        let client = get_client_network(locator.get_address().ip());
        if let Entry::Occupied(count) =
            self.counts_by_client.entry(client).and_modify(|count| *count -= 1)
            && *count.get() == 0
        {
            count.remove();
        }
        self.unreported.insert(locator);
    }

    fn poll_connection(&mut self, now: Instant, locator: Locator) {
        let Some(connection) = self.connections.get_mut(&locator) else { return };
        let channel = &mut connection.channel;
        let unsent_bytes = channel.get_unsent_bytes();
        self.deadlines.remove(&(channel.get_deadline(), locator));
        self.output.datagrams.clear();
        channel.poll_output(now, &mut self.output);
        self.deadlines.insert((channel.get_deadline(), locator));
        if channel.get_unsent_bytes() != unsent_bytes {
            self.unreported.insert(locator);
        }
    }

    fn send_packets(&mut self, socket: &mut dyn DatagramSocket, now: Instant) {
        for (destination, packet, class) in self.output.packets.drain(..) {
            let wire_bytes = packet.len() + Locator::from(destination).get_header_bytes();
            if !self.limiter.admit_packet(now, class, wire_bytes) {
                continue;
            }
            socket.send(
                now,
                DatagramBatch { destination, contents: &packet, datagram_bytes: packet.len() },
            );
        }
    }

    fn get_unsent_bytes(&self, locator: Locator) -> usize {
        self.connections.get(&locator).map_or(0, |connection| connection.channel.get_unsent_bytes())
    }

    fn get_certificate(&self) -> &Certificate {
        self.certificate.get_or_init(|| Certificate::derive(self.stream_key))
    }
}

/// Returns the local and the remote username fragment of a connectivity check.
fn parse_ufrags(packet: &[u8]) -> Option<(String, String)> {
    let message = StunMessage::parse(packet).ok().filter(StunMessage::is_binding_request)?;
    message.split_username().map(|(local, remote)| (local.into(), remote.into()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::read_clock;
    use crate::test_config::{STREAM_KEY, build_config};

    #[test]
    fn one_client_address_holds_at_most_a_fifth_of_the_connections() {
        let mut now = read_clock();
        let origin: SocketAddr = "192.0.2.9:1000".parse().unwrap();
        let mut peer = Peer::new(build_config(origin.into()), [3; 32], now);
        let mut transport = WebRtcTransport::new(STREAM_KEY, false);
        let mut count_admitted = |format_address: fn(usize) -> String| {
            let is_admitted = |&index: &usize| {
                now += Duration::from_secs(1);
                let locator =
                    Locator::new(TransportId::WEBRTC, format_address(index).parse().unwrap());
                let credentials = [IceCreds::new(), IceCreds::new()];
                transport.insert_connection(now, &mut peer, locator, credentials).is_some()
            };
            (1..=MAX_VIEWER_CONNECTION_COUNT).filter(is_admitted).count()
        };
        assert_eq!(count_admitted(|index| format!("192.0.2.1:{index}")), 52);
        assert_eq!(count_admitted(|index| format!("[2001:db8::{index}]:1000")), 41);
        // New addresses get the free connections, and then all but four of each address above.
        assert_eq!(count_admitted(|index| format!("[2001:db8:{index}::1]:1000")), 163 + 48 + 37);
        assert_eq!(transport.connections.len(), MAX_VIEWER_CONNECTION_COUNT);
        assert_eq!(transport.counts_by_client.values().max(), Some(&GUARANTEED_CONNECTION_COUNT));
        let locators: Vec<_> = transport.connections.keys().copied().collect();
        locators.into_iter().for_each(|locator| transport.remove_connection(locator));
        assert!(transport.counts_by_client.is_empty());
    }

    #[test]
    fn idle_connections_of_a_few_addresses_leave_room_for_a_new_client() {
        let mut now = read_clock();
        let mut peer = Peer::new(build_config(([192, 0, 2, 99], 1000).into()), [3; 32], now);
        let mut transport = WebRtcTransport::new(STREAM_KEY, false);
        let mut connect_client = |host, port| {
            now += ACCEPT_INTERVAL * 5;
            let locator = Locator::new(TransportId::WEBRTC, ([192, 0, 2, host], port).into());
            let credentials = [IceCreds::new(), IceCreds::new()];
            transport.insert_connection(now, &mut peer, locator, credentials).is_some()
        };
        for host in 1..=24 {
            (1000..2000).all(|port| connect_client(host, port));
        }
        assert!(connect_client(25, 1000), "idle connections have filled the table");
    }

    #[test]
    fn check_from_the_address_of_another_connection_does_not_take_it() {
        let [first, second]: [SocketAddr; 2] =
            ["192.0.2.1:1000", "192.0.2.2:1000"].map(|text| text.parse().unwrap());
        let now = read_clock();
        let mut peer = Peer::new(build_config(first.into()), [3; 32], now);
        let mut transport = WebRtcTransport::new(STREAM_KEY, true);
        let checks = [(first, "aaaaaaaa"), (second, "bbbbbbbb")].map(|(source, ufrag)| {
            let origin = IceCreds { ufrag: ufrag.into(), pass: Ticket::ORIGIN_PASSWORD.into() };
            let check = stun::encode_check("cccccccc", &origin).unwrap();
            transport.accept_first_check(now, &mut peer, source, &check);
            check
        });
        transport.handle_packet(now, first, &checks[1], &mut |_, _, _| {});
        for source in [first, second] {
            let expected = Locator::new(TransportId::WEBRTC, source);
            assert_eq!(transport.locators_by_address[&source], expected);
        }
    }
}
