//! What an origin sees of a viewer that plays from others: a real connection and session with the
//! periodic control messages. It costs a hundredth of a node, so one machine runs 100,000.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};

use tollbridge_node::create_viewer_config;
use tollbridge_proto::link::{Link, LinkPath, PacketKind, Stamp};
use tollbridge_proto::session::{Contact, HEADER_BYTES, SessionConfig, SessionId, Sessions};
use tollbridge_proto::transport::{Carrier, CarrierSelector, Fingerprints, Ticket, TransportId};
use tollbridge_proto::wire::{Advertisement, Demand, Message, Query, Reachability, StripeSet};
use tollbridge_proto::{Duration, Instant, Locator, StandardSuite, StreamDescriptor};
use tollbridge_webrtc::stun::{self, Password};
use tollbridge_webrtc::{
    Behaviour, Certificate, Channel, ChannelEvent, ChannelProfile, DtlsRole, IceCredentials,
    SrtpReceiver, SrtpSender,
};

use crate::joins::Client;

const PING_INTERVAL: Duration = Duration::from_secs(2);
/// One ping in this many comes with a report for the audience's summary, or with a query.
const REPORT_DIVISOR: u32 = 2;
const QUERY_DIVISOR: u32 = 5;
/// Chromium's intervals between checks, before and after the first answer.
const CHECK_INTERVALS: [Duration; 2] = [Duration::from_millis(250), Duration::from_millis(2_500)];
const REDIAL_INTERVAL: Duration = Duration::from_secs(1);

static PASSWORD: LazyLock<Password> = LazyLock::new(|| Password::new(Ticket::ORIGIN_PASSWORD));
static PROFILE: LazyLock<ChannelProfile> = LazyLock::new(|| ChannelProfile {
    role: DtlsRole::Client,
    certificate: Arc::new(Certificate::from_seed([1; 32])),
    behaviour: Behaviour::Browser,
});

pub type PacketSender<'a> = &'a mut dyn FnMut(&[u8]);

pub struct ControlClient {
    origin: Contact,
    sessions: Sessions<StandardSuite>,
    session: Option<SessionId>,
    browser: Option<BrowserConnection>,
    path: LinkPath,
    /// When the next ping or dial is due.
    send_at: Instant,
    pub ping_count: u32,
}

struct BrowserConnection {
    has_rtp: bool,
    ufrag: String,
    check_at: Instant,
    channel: Option<Box<Channel>>,
    srtp: Option<(SrtpSender, SrtpReceiver)>,
    selector: CarrierSelector,
}

impl ControlClient {
    pub fn new(descriptor: &StreamDescriptor, client: Client, now: Instant) -> Self {
        let (config, mut origin) =
            (create_viewer_config(descriptor.clone()).unwrap(), descriptor.origins[0]);
        let browser = match client {
            Client::Native => None,
            Client::Browser(rtp) => {
                origin.locator = Locator::new(TransportId::WEBRTC, origin.locator.get_address());
                Some(BrowserConnection {
                    has_rtp: rtp.sends,
                    ufrag: IceCredentials::generate().ufrag,
                    check_at: now,
                    channel: None,
                    srtp: None,
                    selector: CarrierSelector::default(),
                })
            }
        };
        let sessions = Sessions::new(SessionConfig::from(&config), config.secret_key.0, now);
        Self {
            origin,
            sessions,
            session: None,
            browser,
            path: LinkPath::default(),
            send_at: now,
            ping_count: 0,
        }
    }

    pub fn get_origin_address(&self) -> SocketAddr {
        self.origin.locator.get_address()
    }

    /// Returns the round trip of the ping that `packet` answers. Many clients may share `link`.
    pub fn handle_packet(
        &mut self,
        now: Instant,
        link: &mut Link,
        packet: &mut [u8],
        send: PacketSender<'_>,
    ) -> Option<Duration> {
        let mut datagram = match &mut self.browser {
            Some(browser) => browser.open_packet(now, packet, send)?,
            None => packet.to_vec(),
        };
        let (_, plaintext) =
            self.sessions.handle_datagram(now, self.origin.locator, &mut datagram).ok()??;
        let (stamp, mut messages) = plaintext.split_first_chunk()?;
        link.handle_packet(now, &mut self.path, Stamp::from_bytes(*stamp), plaintext.len(), false);
        std::iter::from_fn(|| Message::decode(&mut messages)).find_map(|message| match message {
            Message::Pong(pong) => Some(now - (Instant::ZERO + pong.ping_sent_at)),
            _ => None,
        })
    }

    /// Sends what is due, and returns when to call it again.
    pub fn send_packets(
        &mut self,
        now: Instant,
        link: &mut Link,
        send: PacketSender<'_>,
    ) -> Instant {
        let mut deadline = Instant::NEVER;
        if let Some(browser) = &mut self.browser {
            if let Some(fingerprints) = browser.run_timers(now, send) {
                self.sessions.set_fingerprints(self.origin.locator, Some(fingerprints));
            }
            deadline = browser.poll_timeout();
            if !browser.channel.as_ref().is_some_and(|channel| channel.is_open()) {
                return deadline;
            }
        }
        self.sessions.handle_timeout(now);
        while self.sessions.poll_event().is_some() {}
        let established = self.session.filter(|&id| self.sessions.is_established(id));
        let mut messages =
            Vec::from_iter(link.take_report(now, &mut self.path).map(Message::Report));
        match established {
            Some(_) if now >= self.send_at || self.ping_count == 0 => {
                (self.send_at, self.ping_count) = (now + PING_INTERVAL, self.ping_count + 1);
                messages.extend(build_ping_messages(now, self.ping_count));
            }
            None if now >= self.send_at => {
                self.send_at = now + REDIAL_INTERVAL;
                self.session = self.sessions.connect(now, self.origin);
            }
            _ => {}
        }
        let mut datagram = Vec::new();
        if let Some(id) = established.filter(|_| !messages.is_empty()) {
            // No bytes count, so that the shared link predicts no queue.
            let stamp = link.stamp_packet(now, &mut self.path, 0, PacketKind::Control);
            datagram = [&[0; HEADER_BYTES][..], &stamp.to_bytes()].concat();
            messages.iter().for_each(|message| message.encode(&mut datagram));
            self.sessions.seal(now, id, &mut datagram, 0);
        }
        while !datagram.is_empty() || self.sessions.poll_transmit(now, &mut datagram).is_some() {
            match &mut self.browser {
                Some(browser) => browser.send_datagram(now, &datagram, send),
                None => send(&datagram),
            }
            datagram.clear();
        }
        deadline.min(self.send_at).min(self.sessions.poll_timeout())
    }
}

impl BrowserConnection {
    fn poll_timeout(&self) -> Instant {
        self.check_at.min(self.channel.as_ref().map_or(Instant::NEVER, |own| own.poll_timeout()))
    }

    /// Returns the fingerprints when the DTLS handshake is complete.
    fn run_timers(&mut self, now: Instant, send: PacketSender<'_>) -> Option<Fingerprints> {
        if now >= self.check_at {
            self.check_at = now + CHECK_INTERVALS[usize::from(self.channel.is_some())];
            let id = stun::generate_transaction_id();
            send(&stun::encode_check(id, (&self.ufrag, "client"), &PASSWORD, true));
        }
        let channel = self.channel.as_mut()?;
        if now >= channel.poll_timeout() {
            let result = channel.handle_timeout(now, &mut |event| _ = handle_event(event, send));
            self.channel.take_if(|_| result.is_err());
        }
        let keys = self.channel.as_mut()?.take_keys()?;
        self.srtp = keys.srtp.filter(|_| self.has_rtp);
        if self.srtp.is_some() {
            self.selector.enable_rtp();
        }
        let local = PROFILE.certificate.get_fingerprint();
        Some(Fingerprints { local, remote: keys.remote_fingerprint })
    }

    fn open_packet(
        &mut self,
        now: Instant,
        packet: &mut [u8],
        send: PacketSender<'_>,
    ) -> Option<Vec<u8>> {
        let (carrier, payload) = match packet[0] {
            0..20 => {
                self.channel.get_or_insert_with(|| Box::new(Channel::new(now, &PROFILE)));
                return None;
            }
            20..128 => {
                let mut payload = None;
                let mut emit = |event: ChannelEvent<'_>| {
                    payload = handle_event(event, send).or(payload.take());
                };
                let result = self.channel.as_mut()?.handle_packet(now, packet, &mut emit);
                self.channel.take_if(|_| result.is_err());
                (Carrier::Channel, payload?)
            }
            128.. => (Carrier::Rtp, self.srtp.as_mut()?.1.open_packet(packet)?.to_vec()),
        };
        let offset = self.selector.handle_payload(carrier, &payload)?;
        Some(payload[offset..].to_vec())
    }

    fn send_datagram(&mut self, now: Instant, datagram: &[u8], send: PacketSender<'_>) {
        let plan = self.selector.plan_datagram(now, datagram.len());
        let probe = plan.sends_probe.then(|| (Carrier::Rtp, CarrierSelector::PROBE.to_vec()));
        let payloads = probe.into_iter().chain([(plan.carrier, [plan.prefix, datagram].concat())]);
        for (carrier, payload) in payloads {
            let mut packet = Vec::new();
            match (carrier, &mut self.srtp, &mut self.channel) {
                (Carrier::Rtp, Some((sender, _)), _) => sender.seal_payload(&payload, &mut packet),
                (_, _, Some(channel)) => channel.seal_datagram(&payload, &mut packet),
                _ => continue,
            }
            send(&packet);
        }
    }
}

/// Sends the packet of `event`, or returns its payload.
fn handle_event(event: ChannelEvent<'_>, send: PacketSender<'_>) -> Option<Vec<u8>> {
    match event {
        ChannelEvent::Packet(packet) | ChannelEvent::DataPacket(packet) => send(packet),
        ChannelEvent::Datagram(payload) => return Some(payload.to_vec()),
    }
    None
}

/// Returns the ping `number`, from 1, with the messages that accompany it.
fn build_ping_messages(now: Instant, number: u32) -> impl Iterator<Item = Message<'static>> {
    let mut advertisement = Advertisement::default();
    (advertisement.budget_kbps, advertisement.spare_kbps) = (3_000, 600);
    (advertisement.reachability, advertisement.subscribable) =
        (Reachability::Cone, StripeSet::from_count(1));
    advertisement.transports = [TransportId::WEBRTC].into_iter().collect();
    let query = Query {
        demand: Demand { stripe: 0, value: 1_000 },
        subtree_size: 1,
        reachability: Reachability::Cone,
        offer_count: 4,
        suspect_silence_ms: None,
    };
    let messages = [
        Some(Message::Ping { sent_at: now - Instant::ZERO }),
        Some(Message::Advertisement(advertisement)),
        number.is_multiple_of(REPORT_DIVISOR).then(|| Message::Audience(Box::default())),
        (number % QUERY_DIVISOR == 1).then_some(Message::Query(query)),
    ];
    messages.into_iter().flatten()
}
