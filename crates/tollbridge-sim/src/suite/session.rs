//! Session cryptography, replaced by keyed checksums in messages of the same sizes.
//!
//! Nothing is encrypted. A transport tag covers the header and the length but not the body,
//! because the simulated network loses and reorders packets but does not alter them.

use std::cell::Cell;

use tollbridge_proto::session::{
    HEADER_BYTES, Mac, PublicKey, SecretKey, SessionCrypto, TAG_BYTES,
};
use tollbridge_proto::stream::Signature;

use super::SimulatedSuite;
use super::stream::compute_checksum;

const KEY_BYTES: usize = 32;

thread_local! {
    /// The suite's functions take no context, so the work that they stand for is counted here.
    static KEY_EXCHANGE_COUNT: Cell<u64> = const { Cell::new(0) };
}

/// Calls `run`, and returns its result with the number of initiations that it has read.
pub fn count_key_exchanges<T>(run: impl FnOnce() -> T) -> (T, u64) {
    KEY_EXCHANGE_COUNT.set(0);
    (run(), KEY_EXCHANGE_COUNT.get())
}

/// The local key and a checksum of the prologue.
pub struct Identity {
    public_key: PublicKey,
    prologue_checksum: u64,
}

/// One key for each direction.
pub struct TransportKeys {
    send: u32,
    receive: u32,
}

/// A handshake message is a random ephemeral key, in an initiation the static key, the payload,
/// and a checksum in place of the tags. The state of a handshake is its last checksum.
impl SessionCrypto for SimulatedSuite {
    type Identity = Identity;
    type Initiator = u64;
    type Responder = (u64, [u8; 32]);
    type TransportKeys = TransportKeys;

    fn derive_public_key(secret_key: &SecretKey) -> PublicKey {
        PublicKey(secret_key.0)
    }

    fn derive_shared_secret(secret_key: &SecretKey, remote_key: &PublicKey) -> Option<[u8; 32]> {
        Some(std::array::from_fn(|index| secret_key.0[index] ^ remote_key.0[index]))
    }

    fn sign_with_session_key(secret_key: &SecretKey, message: &[u8]) -> Signature {
        compute_checksum(0, &[&secret_key.0, message])
    }

    fn verify_session_signature(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        *signature == compute_checksum(0, &[&key.0, message])
    }

    fn create_identity(secret_key: &SecretKey, prologue: &[u8]) -> Identity {
        Identity {
            public_key: Self::derive_public_key(secret_key),
            prologue_checksum: mix_state(0, prologue),
        }
    }

    fn write_initiation(
        identity: &Identity,
        remote_key: &PublicKey,
        seed: [u8; 32],
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<u64> {
        let state = mix_state(identity.prologue_checksum, &remote_key.0);
        Some(write_message(state, &[&seed, &identity.public_key.0, payload], message))
    }

    fn read_initiation(
        identity: &Identity,
        seed: [u8; 32],
        message: &[u8],
        payload: &mut [u8],
    ) -> Option<(Self::Responder, PublicKey)> {
        KEY_EXCHANGE_COUNT.set(KEY_EXCHANGE_COUNT.get() + 1);
        let state = mix_state(identity.prologue_checksum, &identity.public_key.0);
        let state = read_message(state, message, 2 * KEY_BYTES, payload)?;
        Some(((state, seed), PublicKey(*message[KEY_BYTES..].first_chunk()?)))
    }

    fn write_response(
        (state, seed): Self::Responder,
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<TransportKeys> {
        let state = write_message(state, &[&seed, payload], message);
        Some(TransportKeys { send: (state >> 32) as u32, receive: state as u32 })
    }

    fn read_response(state: &mut u64, message: &[u8], payload: &mut [u8]) -> Option<TransportKeys> {
        let state = read_message(*state, message, KEY_BYTES, payload)?;
        Some(TransportKeys { send: state as u32, receive: (state >> 32) as u32 })
    }

    #[inline]
    fn seal_packet(
        keys: &TransportKeys,
        header: [u8; HEADER_BYTES],
        body: &mut [u8],
    ) -> [u8; TAG_BYTES] {
        compute_tag(keys.send, header, body.len())
    }

    #[inline]
    fn open_packet(
        keys: &TransportKeys,
        header: [u8; HEADER_BYTES],
        body: &mut [u8],
        tag: [u8; TAG_BYTES],
    ) -> bool {
        tag == compute_tag(keys.receive, header, body.len())
    }

    fn compute_mac(key: &[u8], parts: &[&[u8]]) -> Mac {
        compute_checksum(mix_state(0, key), parts)
    }
}

#[inline]
fn compute_tag(key: u32, header: [u8; HEADER_BYTES], body_bytes: usize) -> [u8; TAG_BYTES] {
    let header = u128::from(u64::from_le_bytes(header));
    (header << 64 | (body_bytes as u128) << 32 | u128::from(key)).to_le_bytes()
}

fn mix_state(state: u64, bytes: &[u8]) -> u64 {
    u64::from_le_bytes(compute_checksum(state, &[bytes]))
}

/// Writes `parts`, fills the rest of `message` with their checksum, and returns the checksum.
fn write_message(state: u64, parts: &[&[u8]], message: &mut [u8]) -> u64 {
    let mut length = 0;
    for part in parts {
        message[length..length + part.len()].copy_from_slice(part);
        length += part.len();
    }
    let (content, trailer) = message.split_at_mut(length);
    let state = mix_state(state, content);
    trailer.as_chunks_mut().0.fill(state.to_le_bytes());
    state
}

/// Verifies `message`, copies `payload` from `payload_offset`, and returns the checksum.
fn read_message(
    state: u64,
    message: &[u8],
    payload_offset: usize,
    payload: &mut [u8],
) -> Option<u64> {
    let (content, trailer) = message.split_at_checked(payload_offset + payload.len())?;
    let state = mix_state(state, content);
    payload.copy_from_slice(&content[payload_offset..]);
    trailer.as_chunks().0.iter().all(|word| *word == state.to_le_bytes()).then_some(state)
}
