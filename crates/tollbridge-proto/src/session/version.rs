//! The wire version, and the detection of peers that speak another one.
//!
//! A probe and its answer name their version. Versions 1 and 2 have no probe, and their initiations
//! are one byte shorter. They ignore an initiation of this version, so an initiator that gets no
//! response sends one of version 2 or 1, in turn, to name the cause.

use std::sync::Arc;

use rand_chacha::rand_core::RngCore;

use super::packet::{self, Initiation, InitiationReference, Parameters, TRANSPORT_FLAG};
use super::sessions::generate_seed;
use super::{
    Contact, DropReason, INITIATION_OVERHEAD_BYTES, Mac, RESPONSE_OVERHEAD_BYTES, SessionConfig,
    SessionCrypto, Sessions,
};
use crate::{Duration, Instant, Locator, Suite};

/// The version of every format that travels between peers.
pub const WIRE_VERSION: u8 = 5;
/// The last version without probes.
const PREVIOUS_VERSION: u8 = 2;
const FIRST_VERSION: u8 = 1;
/// Least time between two log lines, and between the first two version probes.
const MISMATCH_INTERVAL: Duration = Duration::from_secs(3);
/// The interval between version probes doubles up to this.
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(48);
/// The `mac2` of a version probe, by which a responder of this version drops it unread.
const PROBE_MAC2: Mac = [0xff; 16];

/// Returns the local handshake identity for wire version `version`.
pub(super) fn create_identity<S: SessionCrypto>(
    config: &SessionConfig,
    version: u8,
) -> Arc<S::Identity> {
    let prologue =
        [format!("tollbridge session {version}").as_bytes(), &config.stream_key.0].concat();
    Arc::new(S::create_identity(&config.secret_key, &prologue))
}

pub(super) struct VersionDetector<S: SessionCrypto> {
    /// That of the previous version.
    identity: Arc<S::Identity>,
    /// That of version 1.
    first_identity: Arc<S::Identity>,
    probe: Option<(S::Initiator, InitiationReference, Locator)>,
    /// The version of the last probe.
    probe_version: u8,
    probe_at: Instant,
    probe_interval: Duration,
    log_at: Instant,
}

impl<S: SessionCrypto> VersionDetector<S> {
    pub fn new(config: &SessionConfig) -> Self {
        Self {
            identity: create_identity::<S>(config, PREVIOUS_VERSION),
            first_identity: create_identity::<S>(config, FIRST_VERSION),
            probe: None,
            probe_version: FIRST_VERSION,
            probe_at: Instant::ZERO,
            probe_interval: MISMATCH_INTERVAL,
            log_at: Instant::ZERO,
        }
    }

    /// Checks the `version` that the node at `locator` has named.
    pub fn check_version(
        &mut self,
        now: Instant,
        locator: Locator,
        version: u8,
    ) -> Result<(), DropReason> {
        if version == WIRE_VERSION {
            return Ok(());
        }
        self.log_mismatch(now, locator, version, "");
        Err(DropReason::VersionMismatch)
    }

    /// Returns the identity with which to refuse `initiation`, which has an earlier format.
    pub fn check_earlier_initiation(
        &mut self,
        now: Instant,
        source: Locator,
        initiation: &Initiation<'_>,
    ) -> Result<&Arc<S::Identity>, DropReason> {
        if initiation.mac2 == PROBE_MAC2 {
            return Err(DropReason::UnknownSession);
        }
        self.log_mismatch(now, source, PREVIOUS_VERSION, " or earlier");
        Ok(&self.identity)
    }

    /// Returns [`DropReason::VersionMismatch`] if `message` is a valid response to the version probe.
    pub fn check_earlier_response(
        &mut self,
        now: Instant,
        reference: InitiationReference,
        message: &[u8],
    ) -> DropReason {
        let mut payload = vec![0; message.len() - RESPONSE_OVERHEAD_BYTES];
        if let Some((mut initiator, _, locator)) = self.probe.take_if(|probe| probe.1 == reference)
            && S::read_response(&mut initiator, message, &mut payload).is_some()
        {
            self.log_mismatch(now, locator, self.probe_version, "");
            return DropReason::VersionMismatch;
        }
        DropReason::UnknownSession
    }

    fn log_mismatch(&mut self, now: Instant, locator: Locator, version: u8, qualifier: &str) {
        if now >= self.log_at {
            self.log_at = now + MISMATCH_INTERVAL;
            let older_node = match version < WIRE_VERSION {
                true => format!("the node at {locator}"),
                false => "this node".to_owned(),
            };
            tracing::error!(
                "the node at {locator} speaks wire version {version}{qualifier} and this node \
                 speaks version {WIRE_VERSION}; upgrade {older_node}"
            );
        }
    }
}

impl<S: Suite> Sessions<S> {
    /// Sends `contact`, which has not responded, an initiation of the previous version.
    pub(super) fn send_version_probe(&mut self, now: Instant, contact: Contact) -> Option<()> {
        if now < self.version_detector.probe_at {
            return None;
        }
        let index = TRANSPORT_FLAG | self.random.next_u32();
        let payload = Parameters { index, incarnation: 0, sequence: 0, reset_token: 0 }
            .encode(self.access.get_local_credential());
        let mut message = vec![0; INITIATION_OVERHEAD_BYTES + payload.len()];
        let (detector, seed) = (&mut self.version_detector, generate_seed(&mut self.random));
        let (version, identity) = match detector.probe_version {
            PREVIOUS_VERSION => (FIRST_VERSION, &detector.first_identity),
            _ => (PREVIOUS_VERSION, &detector.identity),
        };
        let initiator = S::write_initiation(identity, &contact.key, seed, &payload, &mut message)?;
        let prefix = packet::encode_initiation_prefix(index, &message);
        let mac1 = self.guard.compute_mac1(&contact.key, &prefix);
        let reference = InitiationReference { sender_index: index, mac1 };
        detector.probe = Some((initiator, reference, contact.locator));
        detector.probe_version = version;
        detector.probe_at = now + detector.probe_interval;
        detector.probe_interval = (detector.probe_interval * 2).min(MAX_PROBE_INTERVAL);
        self.queue_transmit(contact.locator, [&prefix[..], &mac1, &PROBE_MAC2].concat());
        // Version 3 and later name their version only to a probe, which a viewer sends anyway.
        if self.guard.is_publisher() {
            self.send_probe(now, contact);
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StandardSuite;
    use crate::session::packet::Packet;
    use crate::session::{SecretKey, SessionEvent, SessionLimits};
    use crate::stream::VerifyingKey;

    type Node = Sessions<StandardSuite>;

    const PAYLOAD_BYTES: usize = Parameters::get_payload_bytes(false);
    const START: Instant = Instant::ZERO;

    fn get_contact(index: u8) -> Contact {
        let key = StandardSuite::derive_public_key(&SecretKey([index + 1; 32]));
        Contact { key, locator: ([198, 51, 100, index], 7000).into() }
    }

    /// Node 1 is an origin, and node 2 a publisher.
    fn create_node(index: u8) -> Node {
        let config = SessionConfig {
            secret_key: SecretKey([index + 1; 32]),
            stream_key: VerifyingKey([7; 32]),
            token_key: None,
            token: None,
            exempt_keys: vec![get_contact(1).key],
            shared_key: Some(get_contact(2).key),
            limits: SessionLimits::VIEWER,
        };
        Node::new(config, [index; 32], START)
    }

    fn take_datagrams(node: &mut Node, now: Instant) -> Vec<Vec<u8>> {
        node.handle_timeout(now);
        let take_datagram = || {
            let mut datagram = Vec::new();
            node.poll_transmit(now, &mut datagram).map(|_| datagram)
        };
        std::iter::from_fn(take_datagram).collect()
    }

    fn deliver_datagram(node: &mut Node, mut datagram: Vec<u8>) -> Option<DropReason> {
        node.handle_datagram(START, get_contact(9).locator, &mut datagram).err()
    }

    /// Returns what node 1 would answer if it spoke `version`, which is 1 or 2.
    fn respond_in_previous_version(datagram: &[u8], version: u8) -> Option<Vec<u8>> {
        let Packet::Initiation(initiation @ Initiation { transmission: None, .. }) =
            Packet::parse_unencrypted(datagram, PAYLOAD_BYTES)?
        else {
            return None;
        };
        let (detector, mut payload) = (create_node(1).version_detector, [0; PAYLOAD_BYTES]);
        let identity = if version == 1 { detector.first_identity } else { detector.identity };
        let (responder, _) =
            StandardSuite::read_initiation(&identity, [0; 32], initiation.message, &mut payload)?;
        let mut message = [0; RESPONSE_OVERHEAD_BYTES + PAYLOAD_BYTES];
        StandardSuite::write_response(responder, &payload, &mut message)?;
        Some(initiation.reference.encode_response(&message, None))
    }

    fn create_version_probe(node: &mut Node) -> Vec<u8> {
        node.send_version_probe(START, get_contact(1));
        take_datagrams(node, START).remove(0)
    }

    #[test]
    fn initiator_detects_a_responder_of_the_previous_version() {
        let (mut dialler, mut prober) = (create_node(0), create_node(0));
        let now = START + Duration::from_millis(800);
        dialler.connect(START, get_contact(1));
        prober.send_probe(START, get_contact(1));
        prober.send_probe(now, get_contact(1));
        for mut node in [dialler, prober] {
            let datagrams = take_datagrams(&mut node, now);
            let response = datagrams.iter().find_map(|sent| respond_in_previous_version(sent, 2));
            let reason = deliver_datagram(&mut node, response.unwrap());
            assert_eq!(reason, Some(DropReason::VersionMismatch));
        }
    }

    #[test]
    fn dial_to_a_responder_of_the_previous_version_fails() {
        let (mut node, mut has_detected) = (create_node(0), false);
        node.connect(START, get_contact(1));
        for now in (0..40).map(|step| START + Duration::from_millis(50 * step)) {
            for datagram in take_datagrams(&mut node, now) {
                if let Some(mut response) = respond_in_previous_version(&datagram, 2) {
                    let result = node.handle_datagram(now, get_contact(1).locator, &mut response);
                    has_detected |= result == Err(DropReason::VersionMismatch);
                }
            }
        }
        assert!(has_detected);
        let event = node.poll_event();
        assert!(matches!(event, Some(SessionEvent::ConnectFailed { .. })), "{event:?}");
    }

    #[test]
    fn second_version_probe_detects_a_responder_of_version_1() {
        let (mut node, now) = (create_node(0), START + MISMATCH_INTERVAL);
        assert_eq!(respond_in_previous_version(&create_version_probe(&mut node), 1), None);
        node.send_version_probe(now, get_contact(1));
        let response = respond_in_previous_version(&take_datagrams(&mut node, now)[0], 1);
        let reason = deliver_datagram(&mut node, response.unwrap());
        assert_eq!(reason, Some(DropReason::VersionMismatch));
    }

    #[test]
    fn responder_detects_and_refuses_an_initiator_of_the_previous_version() {
        let (mut initiator, mut responder) = (create_node(0), create_node(1));
        let mut initiation = create_version_probe(&mut initiator);
        *initiation.last_chunk_mut().unwrap() = Mac::default();
        assert_eq!(deliver_datagram(&mut responder, initiation), Some(DropReason::VersionMismatch));
        assert_eq!(responder.get_session_count(), 0);

        let response = take_datagrams(&mut responder, START).remove(0);
        let Some(Packet::Response { message, transmission: None, .. }) =
            Packet::parse_unencrypted(&response, PAYLOAD_BYTES)
        else {
            panic!("the reply is no response of version 2");
        };
        let (mut state, mut payload) =
            (initiator.version_detector.probe.unwrap().0, [1; PAYLOAD_BYTES]);
        StandardSuite::read_response(&mut state, message, &mut payload).unwrap();
        assert_eq!(payload, [0; PAYLOAD_BYTES]);
        // An initiator reports `Unauthorized` for a response without parameters.
        assert!(Parameters::parse(&payload).is_none());
    }

    #[test]
    fn version_probe_after_packet_loss_is_no_mismatch_and_costs_no_key_exchange() {
        let mut responder = create_node(1);
        let reason = deliver_datagram(&mut responder, create_version_probe(&mut create_node(0)));
        assert_eq!(reason, Some(DropReason::UnknownSession));
        assert_eq!(responder.get_handshake_counters().key_exchange_count, 0);
        assert!(take_datagrams(&mut responder, START).is_empty());
    }

    #[test]
    fn handshake_completes_without_a_mismatch_after_packet_loss() {
        let mut nodes = [0, 1].map(create_node);
        nodes[0].connect(START, get_contact(1));
        let mut datagram_count = 0;
        for now in (0..40).map(|step| START + Duration::from_millis(50 * step)) {
            for sender in 0..2 {
                for mut datagram in take_datagrams(&mut nodes[sender], now) {
                    datagram_count += 1;
                    if datagram_count > 3 {
                        let source = get_contact(sender as u8).locator;
                        let result = nodes[1 - sender].handle_datagram(now, source, &mut datagram);
                        assert_ne!(result, Err(DropReason::VersionMismatch));
                    }
                }
            }
        }
        assert!(matches!(nodes[0].poll_event(), Some(SessionEvent::Established { .. })));
    }

    #[test]
    fn version_probes_back_off() {
        let mut node = create_node(0);
        let seconds = (0..150).filter(|&second| {
            node.send_version_probe(START + Duration::from_secs(second), get_contact(1)).is_some()
        });
        assert_eq!(seconds.collect::<Vec<_>>(), [0, 3, 9, 21, 45, 93, 141]);
    }

    #[test]
    fn publisher_detects_an_origin_that_drops_its_initiations_as_another_version() {
        let (mut publisher, mut origin) = (create_node(2), create_node(1));
        publisher.connect(START, get_contact(1));
        let probe = take_datagrams(&mut publisher, START + Duration::from_millis(800))
            .into_iter()
            .find(|sent| {
                matches!(Packet::parse_unencrypted(sent, PAYLOAD_BYTES), Some(Packet::Probe { .. }))
            });
        deliver_datagram(&mut origin, probe.expect("the publisher has sent no probe"));
        let mut answer = take_datagrams(&mut origin, START).remove(0);
        answer[1] -= 1;
        assert_eq!(deliver_datagram(&mut publisher, answer), Some(DropReason::VersionMismatch));
    }

    #[test]
    fn both_sides_of_a_probe_detect_a_later_version() {
        let (mut viewer, mut origin) = (create_node(0), create_node(1));
        let mut probe = packet::encode_probe_prefix(WIRE_VERSION + 1, 0);
        probe.extend(viewer.guard.compute_mac1(&get_contact(1).key, &probe));
        assert_eq!(deliver_datagram(&mut origin, probe), Some(DropReason::VersionMismatch));
        assert_eq!(take_datagrams(&mut origin, START)[0][1], WIRE_VERSION);

        viewer.send_probe(START, get_contact(1));
        deliver_datagram(&mut origin, take_datagrams(&mut viewer, START).remove(0));
        let mut answer = take_datagrams(&mut origin, START).remove(0);
        answer[1] += 1;
        assert_eq!(deliver_datagram(&mut viewer, answer), Some(DropReason::VersionMismatch));
        assert_eq!(viewer.poll_probe_answer(), None);
    }
}
