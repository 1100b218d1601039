//! Properties that only real cryptography has.

use tollbridge_proto::session::{Contact, PublicKey, SecretKey, SessionCrypto};

use crate::TestSuite;
use crate::common::network::{GREETING, Network, create_address};

#[test]
fn public_key_matches_rfc_7748() {
    let decode_key = |high: u128, low: u128| -> [u8; 32] {
        [high.to_be_bytes(), low.to_be_bytes()].concat().try_into().unwrap()
    };
    let secret = decode_key(0x77076d0a7318a57d3c16c17251b26645, 0xdf4c2f87ebc0992ab177fba51db92c2a);
    let public = decode_key(0x8520f0098930a754748b7ddcb43ef75a, 0x0dbf3a0d26381af4eba4a98eaa9b4e6a);
    assert_eq!(TestSuite::derive_public_key(&SecretKey(secret)), PublicKey(public));
}

#[test]
fn connect_refuses_key_of_low_order() {
    let mut network = Network::create_pair();
    let contact = Contact { key: PublicKey([0; 32]), locator: create_address(1) };
    assert_eq!(network.nodes[0].sessions.connect(network.now, contact), None);
    assert_eq!(network.nodes[0].sessions.get_session_count(), 0);
}

#[test]
fn wire_reveals_neither_plaintext_nor_static_keys() {
    let mut network = Network::create_pair();
    network.connect(0, 1);
    network.run_for_millis(100);
    for secret in [GREETING, &network.get_contact(0).key.0, &network.get_contact(1).key.0] {
        let mut windows = network.log.iter().flat_map(|sent| sent.bytes.windows(secret.len()));
        assert!(windows.all(|window| window != secret));
    }
}

#[test]
fn every_altered_byte_is_rejected_and_handshake_continues() {
    // No MAC covers `mac2` and the transmission number at the end of an initiation.
    const TRAILER_BYTES: usize = 17;
    let mut network = Network::create_pair();
    network.loss_ratio = 1.0;
    network.connect(0, 1);
    for (receiver, unchecked_bytes) in [(1, TRAILER_BYTES), (0, 0), (1, 0)] {
        let datagram = network.log.pop().unwrap();
        network.clear_records();
        let checked_bytes = datagram.bytes.len() - unchecked_bytes;
        for offset in 0..checked_bytes {
            let mut altered = datagram.clone();
            altered.bytes[offset] ^= 0x10;
            network.deliver(altered);
        }
        assert_eq!(network.nodes[receiver].drops.len(), checked_bytes);
        assert_eq!(network.nodes[receiver].events, []);
        network.deliver(datagram);
    }
    assert_eq!(network.nodes[1].received, [GREETING]);
}
