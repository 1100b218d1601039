//! Ed25519 signatures by an X25519 session key, with the conversion of keys that XEdDSA specifies.
//!
//! Any XEdDSA verifier accepts them. Unlike in XEdDSA, the nonce is deterministic, so signing needs no
//! random numbers, and verification rejects keys of small order and non-canonical signatures.

use curve25519_dalek::scalar::clamp_integer;
use curve25519_dalek::{EdwardsPoint, MontgomeryPoint, Scalar};
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use sha2::{Digest, Sha256, Sha512};

use super::{PublicKey, SecretKey};
use crate::stream::Signature;

/// Signs `message` with the Edwards key whose sign bit is 0, since an X25519 key has none.
pub(super) fn sign_message(secret_key: &SecretKey, message: &[u8]) -> Signature {
    let scalar = Scalar::from_bytes_mod_order(clamp_integer(secret_key.0));
    let point = EdwardsPoint::mul_base(&scalar);
    let is_negative = point.compress().0[31] >> 7 == 1;
    let (scalar, point) = if is_negative { (-scalar, -point) } else { (scalar, point) };
    // As in Ed25519, the nonce is the hash of a secret prefix and the message.
    let hash_prefix =
        Sha256::new_with_prefix("tollbridge signature nonce").chain_update(secret_key.0).finalize();
    let key = ExpandedSecretKey { scalar, hash_prefix: hash_prefix.into() };
    raw_sign::<Sha512>(&key, message, &VerifyingKey::from(point)).to_bytes()
}

pub(super) fn verify_signature(key: &PublicKey, message: &[u8], signature: &Signature) -> bool {
    let signature = ed25519_dalek::Signature::from_bytes(signature);
    (MontgomeryPoint(key.0).to_edwards(0))
        .is_some_and(|point| VerifyingKey::from(point).verify_strict(message, &signature).is_ok())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::StandardSuite;
    use crate::session::SessionCrypto;

    #[test]
    fn signature_verifies_only_for_its_key_and_message() {
        // These keys have Edwards points of both signs.
        let keys: Vec<_> = (1..=16).map(|byte| SecretKey([byte; 32])).collect();
        for pair in keys.windows(2) {
            let [own, other] = [&pair[0], &pair[1]].map(StandardSuite::derive_public_key);
            let signature = sign_message(&pair[0], b"state");
            assert!(verify_signature(&own, b"state", &signature));
            assert!(!verify_signature(&own, b"other state", &signature));
            assert!(!verify_signature(&other, b"state", &signature));
        }
    }

    /// The crate `xeddsa` 1.1.0 has made these signatures. The second key has a negative Edwards point.
    #[test]
    fn signature_of_another_xeddsa_implementation_verifies() {
        for (key_byte, text) in [
            (
                1,
                "beba3e75afa8fe2e09f791dd8d32348ac8ee47dbb621de54236871ce7b90a072\
                 fc1fadb8daaa57be0e6a0eff6e5eb0b115abcfbd2f1dd12c8916213fff4bb30f",
            ),
            (
                3,
                "2a3451b6706604dcb1125eb70c9b851551dc90d797dd47917d7726fd51ab7892\
                 3ab28a0821987492773c307e3aceefddfd5a4b96df0c4855781f95dddc374e0d",
            ),
        ] {
            let parse_byte = |index| u8::from_str_radix(&text[2 * index..][..2], 16).unwrap();
            let key = StandardSuite::derive_public_key(&SecretKey([key_byte; 32]));
            assert!(verify_signature(&key, b"state", &std::array::from_fn(parse_byte)));
        }
    }

    /// Two signatures with one nonce would reveal the key.
    #[test]
    fn nonce_depends_on_the_key_and_the_message() {
        let get_commitment =
            |byte, message| sign_message(&SecretKey([byte; 32]), message)[..32].to_vec();
        assert_ne!(get_commitment(1, b"state"), get_commitment(1, b"other"));
        assert_ne!(get_commitment(1, b"state"), get_commitment(2, b"state"));
    }
}
