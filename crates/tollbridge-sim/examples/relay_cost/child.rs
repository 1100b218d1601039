//! A scripted child: it has a real session, and sends each kind of message in a datagram of its own.

use tollbridge_proto::link::{Link, LinkPath, PacketKind, Stamp};
use tollbridge_proto::session::{
    Contact, HEADER_BYTES, SessionConfig, SessionEvent, SessionId, Sessions,
};
use tollbridge_proto::stream::get_chunk_at;
use tollbridge_proto::wire::{
    Advertisement, Bid, ChunkMask, Demand, Message, Query, Reachability, StripeSet,
};
use tollbridge_proto::{Duration, Instant, LAYER_COUNT, Role};
use tollbridge_sim::SimulatedSuite;

use super::{STEP, create_config, create_seed};

/// A kind of call into the relay.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Work {
    /// Releases the child's stripe, if it has one, and bids for another.
    NewBid,
    Renewal,
    Request,
    Query,
    Advertisement,
    /// An acknowledgement or a report.
    Feedback,
    Close,
    Handshake,
    /// A datagram from upstream. The last block of a segment queues it for the children.
    Feed,
    Timers,
    Send,
}

/// The interval of each periodic message, in milliseconds.
const SCHEDULE: [(Work, u64); 7] = [
    (Work::NewBid, 3_000),
    (Work::Renewal, 700),
    (Work::Request, 2_000),
    (Work::Query, 2_500),
    (Work::Advertisement, 700),
    (Work::Feedback, 200),
    (Work::Close, 30_000),
];

pub struct Child {
    relay: Contact,
    sessions: Sessions<SimulatedSuite>,
    session: Option<SessionId>,
    path: LinkPath,
    connect_at: Instant,
    /// The bid that the relay has granted or not yet answered.
    bid: Option<Bid>,
    /// Offsets the periodic messages from those of other children, in steps.
    phase: u64,
    random: fastrand::Rng,
}

impl Child {
    pub fn new(number: usize, relay: Contact, connect_at: Instant) -> Self {
        let config = SessionConfig::from(&create_config(Role::Viewer, number));
        let mut random = fastrand::Rng::with_seed(number as u64);
        Self {
            relay,
            sessions: Sessions::new(config, create_seed(number), Instant::ZERO),
            session: None,
            path: LinkPath::default(),
            connect_at,
            bid: None,
            phase: random.u32(..).into(),
            random,
        }
    }

    /// Returns the datagrams that are due at `now`.
    pub fn run_step(&mut self, now: Instant, link: &mut Link) -> Vec<(Work, Vec<u8>)> {
        let mut datagrams = Vec::new();
        let Some(id) = self.session else {
            if now >= self.connect_at {
                self.drive_handshake(now, link, &mut datagrams);
            }
            return datagrams;
        };
        if let Some(report) = link.take_report(now, &mut self.path) {
            datagrams.extend(self.seal_message(
                now,
                link,
                Work::Feedback,
                Some(Message::Report(report)),
            ));
        }
        let step = self.phase + now.as_micros() / STEP.as_micros();
        for (work, interval_ms) in SCHEDULE {
            if step.is_multiple_of(interval_ms / STEP.as_millis()) {
                let message = self.build_message(now, work);
                datagrams.extend(self.seal_message(now, link, work, message));
                if work == Work::Close {
                    self.sessions.close(id);
                    (self.session, self.bid, self.path) = (None, None, LinkPath::default());
                    self.connect_at = now + Duration::from_millis(100);
                }
            }
        }
        datagrams
    }

    pub fn handle_datagram(&mut self, now: Instant, link: &mut Link, datagram: &mut [u8]) {
        let wire_bytes = datagram.len();
        if let Ok(Some((_, plaintext))) =
            self.sessions.handle_datagram(now, self.relay.locator, datagram)
            && let Some((stamp, mut rest)) = plaintext.split_first_chunk()
        {
            link.handle_packet(now, &mut self.path, Stamp::from_bytes(*stamp), wire_bytes, false);
            while let Some(message) = Message::decode(&mut rest) {
                if let Message::Revoke { stripe, .. } = message {
                    self.bid.take_if(|bid| bid.demand.stripe == stripe);
                }
            }
        }
    }

    fn drive_handshake(
        &mut self,
        now: Instant,
        link: &mut Link,
        datagrams: &mut Vec<(Work, Vec<u8>)>,
    ) {
        self.sessions.handle_timeout(now);
        while let Some(event) = self.sessions.poll_event() {
            match event {
                SessionEvent::Established { id, .. } => self.session = Some(id),
                event => self.sessions.close(event.get_id()),
            }
        }
        match self.session {
            // The first packet confirms the keys.
            Some(_) => datagrams.extend(self.seal_message(now, link, Work::Handshake, None)),
            None => drop(self.sessions.connect(now, self.relay)),
        }
        let mut datagram = Vec::new();
        while self.sessions.poll_transmit(now, &mut datagram).is_some() {
            datagrams.push((Work::Handshake, std::mem::take(&mut datagram)));
        }
    }

    fn build_message(&mut self, now: Instant, work: Work) -> Option<Message<'static>> {
        let live_chunk = get_chunk_at(now - Instant::ZERO);
        // The relay limits the value to the range of the stripe's layer.
        let demand = Demand {
            stripe: self.random.u8(..LAYER_COUNT as u8),
            value: self.random.u16(2_500..8_000),
        };
        Some(match work {
            Work::NewBid => {
                let (is_relay, first_chunk) = (self.random.bool(), Some(live_chunk + 1));
                let renewal = Bid {
                    demand,
                    subtree_size: 1,
                    is_relay,
                    max_price: None,
                    first_chunk,
                    chunks: ChunkMask::ALL,
                };
                self.bid = Some(renewal);
                Message::Bids([Bid { max_price: Some(u16::MAX), ..renewal }][..].into())
            }
            Work::Renewal => Message::Bids(self.bid.as_slice().into()),
            Work::Request => {
                Message::Request { demand, chunk: live_chunk.saturating_sub(2), blocks: 0 }
            }
            Work::Query => Message::Query(Query {
                demand,
                subtree_size: 1,
                reachability: Reachability::Cone,
                offer_count: 2,
                suspect_silence_ms: None,
            }),
            Work::Advertisement => {
                let mut advertisement = Advertisement::default();
                (advertisement.budget_kbps, advertisement.spare_kbps) = (2_000, 1_000);
                advertisement.subscribable = StripeSet::from_count(LAYER_COUNT);
                advertisement.unmet = Some(demand).filter(|_| self.bid.is_none());
                (0..LAYER_COUNT).for_each(|stripe| advertisement.set_lag(stripe, STEP));
                Message::Advertisement(advertisement)
            }
            Work::Close => Message::Close,
            _ => return None,
        })
    }

    fn seal_message(
        &mut self,
        now: Instant,
        link: &mut Link,
        work: Work,
        message: Option<Message<'_>>,
    ) -> Option<(Work, Vec<u8>)> {
        let stamp = link.stamp_packet(now, &mut self.path, 0, PacketKind::Control);
        let mut datagram = [&[0; HEADER_BYTES][..], &stamp.to_bytes()].concat();
        if let Some(message) = message {
            message.encode(&mut datagram);
        }
        self.sessions.seal(now, self.session?, &mut datagram, 0)?;
        Some((work, datagram))
    }
}
