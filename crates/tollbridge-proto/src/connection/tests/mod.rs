//! Tests of each component, and the builders that the tests of other modules share.

mod acknowledgement_load;
mod answer_clock;
mod directory;
mod endpoint;
mod send_limit;
mod session_map;
mod session_timers;
mod silence_backoff;
mod table;
mod transport;

use super::{ConnectionEvent, ConnectionTable, Endpoint, PeerKind, RoundTrip};
use crate::session::{Contact, PublicKey, SecretKey, SessionCrypto, SessionId};
use crate::stream::VerifyingKey;
use crate::transport::TransportProperties;
use crate::wire::Message;
use crate::{
    Duration, Instant, Locator, Mechanisms, PeerConfig, Role, StandardSuite, StreamDescriptor,
    ViewerLimits,
};

const START: Instant = Instant::from_test_millis(0);

impl Instant {
    /// Returns the instant `millis` after the start of a test, which is not the zero of the clock.
    pub(crate) const fn from_test_millis(millis: u64) -> Self {
        Self::from_micros((1_000_000 + millis) * 1_000)
    }
}

impl ConnectionTable {
    /// Adds an established connection with a round trip of 50 ms.
    pub(crate) fn insert_established(&mut self, now: Instant, id: SessionId, kind: PeerKind) {
        let key = PublicKey([id.get_index() as u8; 32]);
        self.insert(now, id, key, kind, RoundTrip::new(Duration::from_millis(50)));
        self[id].establish(now, None);
    }
}

/// Two viewers' endpoints with an established connection. Their clocks stay at one instant.
pub(crate) struct EndpointPair {
    pub ends: [Endpoint<StandardSuite>; 2],
    /// The session of each end.
    pub ids: [SessionId; 2],
    /// The locator of each end.
    pub locators: [Locator; 2],
}

impl EndpointPair {
    pub fn connect() -> Self {
        Self::connect_over(TransportProperties::UDP)
    }

    pub fn connect_over(transport: TransportProperties) -> Self {
        let ends = [1, 2].map(|number| {
            let descriptor = StreamDescriptor {
                verifying_key: VerifyingKey([0; 32]),
                feed_key: StandardSuite::derive_public_key(&SecretKey([9; 32])),
                origins: Vec::new(),
                playout_delay: Duration::from_secs(3),
                token_key: None,
            };
            let config = PeerConfig {
                role: Role::Viewer,
                descriptor,
                secret_key: SecretKey([number; 32]),
                token: None,
                limits: ViewerLimits::default(),
                mechanisms: Mechanisms::default(),
            };
            let mut end = Endpoint::new(&config, [number; 32], START);
            end.set_transports(&[transport]);
            end
        });
        let locators =
            [0, 1].map(|side| Locator::new(transport.id, Self::get_locator(side).get_address()));
        let mut pair = Self { ends, locators, ids: [SessionId::from_index(0); 2] };
        let contact = Contact { key: pair.ends[1].get_local_key(), locator: locators[1] };
        pair.ends[0].connect(START, contact).unwrap();
        pair.exchange_datagrams();
        pair.ids = pair.ends.each_mut().map(|end| match end.poll_event() {
            Some(ConnectionEvent::Established { id, .. }) => id,
            event => panic!("the handshake ended with {event:?}"),
        });
        pair
    }

    pub fn get_locator(side: usize) -> Locator {
        ([192, 0, 2, 1], 7_000 + side as u16).into()
    }

    /// Delivers the datagrams of two round trips.
    pub fn exchange_datagrams(&mut self) {
        for side in [0, 1, 0, 1] {
            let mut datagram = Vec::new();
            while self.ends[side].poll_transmit(START, &mut datagram).is_some() {
                self.receive_datagram(1 - side, &mut std::mem::take(&mut datagram), |_| ());
            }
        }
    }

    /// Passes `datagram` to the end `side`, and returns `convert` of each message for its role.
    pub fn receive_datagram<T>(
        &mut self,
        side: usize,
        datagram: &mut [u8],
        convert: impl Fn(Message<'_>) -> T,
    ) -> Vec<T> {
        let end = &mut self.ends[side];
        let mut packet = end.receive_datagram(START, self.locators[1 - side], datagram);
        std::iter::from_fn(|| end.read_message(START, packet.as_mut()?)).map(convert).collect()
    }
}
