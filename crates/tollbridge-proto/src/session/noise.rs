//! `Noise_IK_25519_AESGCM_SHA256`: snow runs the handshake, and ring encrypts packets in place.

use curve25519_dalek::MontgomeryPoint;
use rand_chacha::ChaCha20Rng;
use rand_chacha::rand_core::{RngCore, SeedableRng};
use ring::{aead, hmac};
use snow::HandshakeState;
use snow::params::{CipherChoice, DHChoice, HashChoice};
use snow::resolvers::{CryptoResolver, RingResolver};
use snow::types::{Cipher, Dh, Hash, Random};
use subtle::ConstantTimeEq;
use zeroize::Zeroizing;

use super::{HEADER_BYTES, Mac, PublicKey, SecretKey, SessionCrypto, TAG_BYTES, key_signature};
use crate::StandardSuite;
use crate::stream::Signature;

const PROTOCOL_NAME: &str = "Noise_IK_25519_AESGCM_SHA256";
const KEY_BYTES: usize = 32;

/// The static key pair and the prologue.
pub struct NoiseIdentity {
    key_pair: X25519,
    prologue: Vec<u8>,
}

/// The expanded AES-256-GCM keys of both directions.
pub struct NoiseKeys {
    send: aead::LessSafeKey,
    receive: aead::LessSafeKey,
}

impl SessionCrypto for StandardSuite {
    type Identity = NoiseIdentity;
    type Initiator = HandshakeState;
    type Responder = HandshakeState;
    type TransportKeys = Box<NoiseKeys>;

    fn derive_public_key(secret_key: &SecretKey) -> PublicKey {
        PublicKey(MontgomeryPoint::mul_base_clamped(secret_key.0).0)
    }

    fn derive_shared_secret(secret_key: &SecretKey, remote_key: &PublicKey) -> Option<[u8; 32]> {
        let mut secret = [0; KEY_BYTES];
        X25519::new(secret_key.clone()).dh(&remote_key.0, &mut secret).ok()?;
        Some(secret)
    }

    fn sign_with_session_key(secret_key: &SecretKey, message: &[u8]) -> Signature {
        key_signature::sign_message(secret_key, message)
    }

    fn verify_session_signature(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
        key_signature::verify_signature(key, message, signature)
    }

    fn create_identity(secret_key: &SecretKey, prologue: &[u8]) -> NoiseIdentity {
        NoiseIdentity { key_pair: X25519::new(secret_key.clone()), prologue: prologue.to_vec() }
    }

    fn write_initiation(
        identity: &NoiseIdentity,
        remote_key: &PublicKey,
        seed: [u8; 32],
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<HandshakeState> {
        let builder = create_builder(identity, seed)?.remote_public_key(&remote_key.0).ok()?;
        let mut state = builder.build_initiator().ok()?;
        state.write_message(payload, message).ok()?;
        Some(state)
    }

    fn read_initiation(
        identity: &NoiseIdentity,
        seed: [u8; 32],
        message: &[u8],
        payload: &mut [u8],
    ) -> Option<(HandshakeState, PublicKey)> {
        let mut state = create_builder(identity, seed)?.build_responder().ok()?;
        state.read_message(message, payload).ok()?;
        let remote_key = PublicKey(state.get_remote_static()?.try_into().ok()?);
        Some((state, remote_key))
    }

    fn write_response(
        mut state: HandshakeState,
        payload: &[u8],
        message: &mut [u8],
    ) -> Option<Box<NoiseKeys>> {
        state.write_message(payload, message).ok()?;
        split_keys(&mut state)
    }

    fn read_response(
        state: &mut HandshakeState,
        message: &[u8],
        payload: &mut [u8],
    ) -> Option<Box<NoiseKeys>> {
        state.read_message(message, payload).ok()?;
        split_keys(state)
    }

    fn seal_packet(
        keys: &Box<NoiseKeys>,
        header: [u8; HEADER_BYTES],
        body: &mut [u8],
    ) -> [u8; TAG_BYTES] {
        let tag = keys
            .send
            .seal_in_place_separate_tag(create_nonce(header), aead::Aad::empty(), body)
            .expect("a datagram is shorter than the 64 GiB limit of AES-GCM");
        tag.as_ref().try_into().expect("an AES-GCM tag has 16 bytes")
    }

    fn open_packet(
        keys: &Box<NoiseKeys>,
        header: [u8; HEADER_BYTES],
        body: &mut [u8],
        tag: [u8; TAG_BYTES],
    ) -> bool {
        let nonce = create_nonce(header);
        keys.receive
            .open_in_place_separate_tag(nonce, aead::Aad::empty(), tag.into(), body, 0..)
            .is_ok()
    }

    fn compute_mac(key: &[u8], parts: &[&[u8]]) -> Mac {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, key));
        for part in parts {
            context.update(part);
        }
        let tag = context.sign();
        std::array::from_fn(|index| tag.as_ref()[index])
    }
}

fn create_builder(identity: &NoiseIdentity, seed: [u8; 32]) -> Option<snow::Builder<'_>> {
    let resolver = SeededResolver { key_pair: identity.key_pair.clone(), seed: seed.into() };
    snow::Builder::with_resolver(PROTOCOL_NAME.parse().ok()?, Box::new(resolver))
        .local_private_key(&identity.key_pair.secret_key.0)
        .and_then(|builder| builder.prologue(&identity.prologue))
        .ok()
}

/// Takes the raw keys, because snow's transport state cannot encrypt or decrypt in place.
fn split_keys(state: &mut HandshakeState) -> Option<Box<NoiseKeys>> {
    let raw_keys = Zeroizing::new(state.dangerously_get_raw_split());
    let expand_key = |key: &[u8; KEY_BYTES]| {
        aead::UnboundKey::new(&aead::AES_256_GCM, key).ok().map(aead::LessSafeKey::new)
    };
    let (forward, reverse) = (expand_key(&raw_keys.0)?, expand_key(&raw_keys.1)?);
    let (send, receive) =
        if state.is_initiator() { (forward, reverse) } else { (reverse, forward) };
    Some(Box::new(NoiseKeys { send, receive }))
}

/// Uses the header as Noise's big-endian 64-bit nonce, which authenticates it without associated
/// data.
fn create_nonce(header: [u8; HEADER_BYTES]) -> aead::Nonce {
    let mut nonce = [0; aead::NONCE_LEN];
    nonce[aead::NONCE_LEN - HEADER_BYTES..].copy_from_slice(&header);
    aead::Nonce::assume_unique_for_key(nonce)
}

/// Gives snow ring's primitives, [`X25519`] and randomness that depends only on `seed`.
struct SeededResolver {
    key_pair: X25519,
    seed: Zeroizing<[u8; 32]>,
}

impl CryptoResolver for SeededResolver {
    fn resolve_rng(&self) -> Option<Box<dyn Random>> {
        Some(Box::new(SeededRandom(ChaCha20Rng::from_seed(*self.seed))))
    }

    fn resolve_dh(&self, _choice: &DHChoice) -> Option<Box<dyn Dh>> {
        Some(Box::new(self.key_pair.clone()))
    }

    fn resolve_hash(&self, choice: &HashChoice) -> Option<Box<dyn Hash>> {
        RingResolver.resolve_hash(choice)
    }

    fn resolve_cipher(&self, choice: &CipherChoice) -> Option<Box<dyn Cipher>> {
        RingResolver.resolve_cipher(choice)
    }
}

struct SeededRandom(ChaCha20Rng);

impl Random for SeededRandom {
    fn try_fill_bytes(&mut self, destination: &mut [u8]) -> Result<(), snow::Error> {
        self.0.fill_bytes(destination);
        Ok(())
    }
}

/// Differs from snow's X25519 in three ways: it zeroizes its secret key, rejects points of low
/// order, and does not derive the static public key again for each handshake.
#[derive(Clone)]
struct X25519 {
    secret_key: SecretKey,
    public_key: PublicKey,
}

impl X25519 {
    fn new(secret_key: SecretKey) -> Self {
        Self { public_key: StandardSuite::derive_public_key(&secret_key), secret_key }
    }
}

impl Dh for X25519 {
    fn name(&self) -> &'static str {
        "25519"
    }

    fn pub_len(&self) -> usize {
        KEY_BYTES
    }

    fn priv_len(&self) -> usize {
        KEY_BYTES
    }

    fn set(&mut self, secret_key: &[u8]) {
        if !bool::from(self.secret_key.0.ct_eq(secret_key)) {
            *self = Self::new(SecretKey(std::array::from_fn(|index| secret_key[index])));
        }
    }

    fn generate(&mut self, random: &mut dyn Random) -> Result<(), snow::Error> {
        let mut secret_key = SecretKey([0; KEY_BYTES]);
        random.try_fill_bytes(&mut secret_key.0)?;
        *self = Self::new(secret_key);
        Ok(())
    }

    fn pubkey(&self) -> &[u8] {
        &self.public_key.0
    }

    fn privkey(&self) -> &[u8] {
        &self.secret_key.0
    }

    fn dh(&self, public_key: &[u8], output: &mut [u8]) -> Result<(), snow::Error> {
        let point = MontgomeryPoint(*public_key.first_chunk().ok_or(snow::Error::Dh)?);
        // The Edwards form has a vectorized constant-time multiplication, which is faster than the
        // Montgomery ladder. The conversion fails only for points that no secret key yields.
        let point = point.to_edwards(0).ok_or(snow::Error::Dh)?;
        let shared_secret = Zeroizing::new(point.mul_clamped(self.secret_key.0).to_montgomery().0);
        if shared_secret.ct_eq(&[0; KEY_BYTES]).into() {
            return Err(snow::Error::Dh);
        }
        output[..KEY_BYTES].copy_from_slice(&*shared_secret);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn shared_secret_matches_montgomery_ladder(local: [u8; 32], remote: [u8; 32]) {
            let remote_key = StandardSuite::derive_public_key(&SecretKey(remote));
            let mut shared_secret = [0; KEY_BYTES];
            X25519::new(SecretKey(local)).dh(&remote_key.0, &mut shared_secret).unwrap();
            prop_assert_eq!(shared_secret, MontgomeryPoint(remote_key.0).mul_clamped(local).0);
        }
    }
}
