//! The wire version, and the detection of peers that speak version 1.
//!
//! The version is part of the handshake's prologue, so a peer of another version fails
//! authentication. Version 1 then sends nothing. To name the cause, a responder tries the prologue
//! of version 1 too, and an initiator that gets no response probes with it.

use std::net::SocketAddr;

use rand_chacha::rand_core::RngCore;

use super::handshake::write_response;
use super::packet::{self, Initiation, InitiationReference, Parameters, TRANSPORT_FLAG};
use super::sessions::generate_seed;
use super::{
    Contact, DropReason, INITIATION_OVERHEAD_BYTES, Mac, SessionConfig, SessionCrypto, Sessions,
};
use crate::{Duration, Instant, Suite};

/// The version of every format that travels between peers.
pub(super) const WIRE_VERSION: u8 = 2;
const PREVIOUS_VERSION: u8 = 1;
/// Least time between two probes, and between two log lines.
const MISMATCH_INTERVAL: Duration = Duration::from_secs(3);
/// The sequence of a probe. A real initiation has a sequence of at least 1.
const PROBE_SEQUENCE: u32 = 0;

/// Returns the local handshake identity for wire version `version`.
pub(super) fn create_identity<S: SessionCrypto>(
    config: &SessionConfig,
    version: u8,
) -> S::Identity {
    let label = format!("tollbridge session {version}");
    S::create_identity(&config.secret_key, &[label.as_bytes(), &config.stream_key.0].concat())
}

pub(super) struct VersionDetector<S: SessionCrypto> {
    identity: S::Identity,
    probe: Option<(S::Initiator, InitiationReference, SocketAddr)>,
    probe_at: Instant,
    log_at: Instant,
}

impl<S: SessionCrypto> VersionDetector<S> {
    pub fn new(config: &SessionConfig) -> Self {
        let identity = create_identity::<S>(config, PREVIOUS_VERSION);
        Self { identity, probe: None, probe_at: Instant::ZERO, log_at: Instant::ZERO }
    }

    fn report_mismatch(&mut self, now: Instant, address: SocketAddr) -> DropReason {
        if now >= self.log_at {
            self.log_at = now + MISMATCH_INTERVAL;
            tracing::error!(
                "the node at {address} speaks wire version {PREVIOUS_VERSION} and this node speaks \
                 version {WIRE_VERSION}; upgrade the node at {address}"
            );
        }
        DropReason::VersionMismatch
    }
}

impl<S: Suite> Sessions<S> {
    /// Sends `contact`, which has not responded, an initiation of the previous version.
    pub(super) fn send_version_probe(&mut self, now: Instant, contact: Contact) -> Option<()> {
        if now < self.version_detector.probe_at || !self.access.is_exempt(&contact.key) {
            return None;
        }
        let index = TRANSPORT_FLAG | self.random.next_u32();
        let payload =
            Parameters { index, incarnation: 0, sequence: PROBE_SEQUENCE, reset_token: 0 }
                .encode(self.access.get_local_credential());
        let mut message = vec![0; INITIATION_OVERHEAD_BYTES + payload.len()];
        let (detector, seed) = (&mut self.version_detector, generate_seed(&mut self.random));
        let initiator =
            S::write_initiation(&detector.identity, &contact.key, seed, &payload, &mut message)?;
        let prefix = packet::encode_initiation_prefix(index, &message);
        let mac1 = self.guard.compute_mac1(&contact.key, &prefix);
        let reference = InitiationReference { sender_index: index, mac1 };
        detector.probe = Some((initiator, reference, contact.address));
        detector.probe_at = now + MISMATCH_INTERVAL;
        self.queue_transmit(contact.address, [&prefix[..], &mac1, &Mac::default()].concat());
        Some(())
    }

    /// Returns [`DropReason::VersionMismatch`] if the response is a valid one to the probe.
    pub(super) fn check_probe_response(
        &mut self,
        now: Instant,
        reference: InitiationReference,
        message: &[u8],
    ) -> Result<(), DropReason> {
        let detector = &mut self.version_detector;
        if let Some((mut initiator, _, address)) = detector.probe.take_if(|p| p.1 == reference)
            && S::read_response(&mut initiator, message, &mut vec![0; self.payload_bytes]).is_some()
        {
            return Err(detector.report_mismatch(now, address));
        }
        Ok(())
    }

    /// Returns why `initiation` failed authentication. One of the previous version gets a refusal,
    /// which is the only error that its sender can display.
    pub(super) fn refuse_previous_version(
        &mut self,
        now: Instant,
        source: SocketAddr,
        initiation: &Initiation<'_>,
    ) -> DropReason {
        let mut payload = vec![0; self.payload_bytes];
        let (identity, seed) = (&self.version_detector.identity, generate_seed(&mut self.random));
        let Some((responder, _)) =
            S::read_initiation(identity, seed, initiation.message, &mut payload)
        else {
            return DropReason::AuthenticationFailed;
        };
        if Parameters::parse(&payload).is_none_or(|(remote, _)| remote.sequence == PROBE_SEQUENCE) {
            return DropReason::UnknownSession;
        }
        payload.fill(0);
        if let Ok((_, refusal)) = write_response::<S>(responder, initiation.reference, &payload) {
            self.queue_transmit(source, refusal);
        }
        self.version_detector.report_mismatch(now, source)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StandardSuite;
    use crate::session::{SecretKey, SessionEvent, SessionLimits};
    use crate::stream::VerifyingKey;

    type Node = Sessions<StandardSuite>;

    fn get_contact(index: u8) -> Contact {
        let key = StandardSuite::derive_public_key(&SecretKey([index + 1; 32]));
        Contact { key, address: ([198, 51, 100, index], 7000).into() }
    }

    /// A node of the previous version knows no other version.
    fn create_node(index: u8, version: u8) -> Node {
        let config = SessionConfig {
            secret_key: SecretKey([index + 1; 32]),
            stream_key: VerifyingKey([7; 32]),
            token_key: None,
            token: None,
            exempt_keys: vec![get_contact(1).key],
            shared_key: None,
            limits: SessionLimits::VIEWER,
        };
        let mut node = Node::new(config.clone(), [index; 32], Instant::ZERO);
        node.identity = create_identity::<StandardSuite>(&config, version);
        node.version_detector.identity = create_identity::<StandardSuite>(&config, version - 1);
        node
    }

    /// Lets node 0 connect to node 1, which misses the first `loss_count` datagrams. Returns
    /// whether each node detected a mismatch, and the event of node 0.
    fn run_handshake(versions: [u8; 2], mut loss_count: usize) -> ([bool; 2], SessionEvent) {
        let mut nodes = [0, 1].map(|index| create_node(index, versions[usize::from(index)]));
        nodes[0].connect(Instant::ZERO, get_contact(1));
        let mut has_detected = [false; 2];
        for now in (0..40).map(|step| Instant::ZERO + Duration::from_millis(50 * step)) {
            for sender in 0..2 {
                nodes[sender].handle_timeout(now);
                let mut datagram = Vec::new();
                while nodes[sender].poll_transmit(now, &mut datagram).is_some() {
                    if loss_count == 0 {
                        let source = get_contact(sender as u8).address;
                        let result = nodes[1 - sender].handle_datagram(now, source, &mut datagram);
                        has_detected[1 - sender] |= result == Err(DropReason::VersionMismatch);
                    }
                    loss_count = loss_count.saturating_sub(1);
                    datagram.clear();
                }
            }
        }
        (has_detected, nodes[0].poll_event().unwrap())
    }

    #[test]
    fn initiator_detects_a_responder_of_the_previous_version() {
        let (has_detected, event) = run_handshake([WIRE_VERSION, PREVIOUS_VERSION], 0);
        assert_eq!(has_detected, [true, false]);
        assert!(matches!(event, SessionEvent::ConnectFailed { .. }));
    }

    #[test]
    fn responder_detects_and_refuses_an_initiator_of_the_previous_version() {
        let (has_detected, event) = run_handshake([PREVIOUS_VERSION, WIRE_VERSION], 0);
        assert_eq!(has_detected, [false, true]);
        assert!(matches!(event, SessionEvent::Unauthorized { .. }));
    }

    #[test]
    fn probe_after_packet_loss_is_no_mismatch() {
        let (has_detected, event) = run_handshake([WIRE_VERSION; 2], 3);
        assert_eq!(has_detected, [false, false]);
        assert!(matches!(event, SessionEvent::Established { .. }));
    }
}
