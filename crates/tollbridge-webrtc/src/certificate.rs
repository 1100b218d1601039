//! The DTLS certificate of a stream's native nodes.
//!
//! A browser must know a certificate's digest before it connects, and origins share no state, so the
//! certificate is a function of the stream's public key. It therefore authenticates nobody: the
//! session inside the connection does. See `journal/browser-transports.md`.

use p256::ecdsa::signature::Signer;
use p256::ecdsa::{DerSignature, SigningKey};
use p256::pkcs8::EncodePrivateKey;
use rcgen::{CertificateParams, DistinguishedName, DnType, SignatureAlgorithm};
use sha2::{Digest, Sha256};
use tollbridge_proto::stream::VerifyingKey;

/// A self-signed ECDSA P-256 certificate and its key, both in DER.
#[derive(Debug, Clone)]
pub struct Certificate {
    /// The certificate.
    pub certificate: Vec<u8>,
    /// Its key, as PKCS #8.
    pub private_key: Vec<u8>,
}

/// Signs with the nonces of RFC 6979, so that equal input gives equal certificates.
struct DeterministicSigner {
    key: SigningKey,
    public_point: Vec<u8>,
}

impl Certificate {
    /// Returns the certificate of the native nodes of the stream with `stream_key`.
    pub fn derive(stream_key: VerifyingKey) -> Self {
        Self::from_seed(
            Sha256::digest([b"tollbridge dtls 1".as_slice(), &stream_key.0].concat()).into(),
        )
    }

    /// Returns the certificate whose key is `seed`. It authenticates only if that is secret.
    pub fn from_seed(mut seed: [u8; 32]) -> Self {
        // Keeps the scalar below the group's order.
        seed[0] &= 0x7f;
        let key = SigningKey::from_slice(&seed).expect("the scalar is in range");
        let private_key = key.to_pkcs8_der().expect("the key is valid").as_bytes().to_vec();
        let public_point = key.verifying_key().to_sec1_point(false).as_bytes().to_vec();

        let mut parameters = CertificateParams::default();
        parameters.serial_number = Some(1.into());
        parameters.not_before = rcgen::date_time_ymd(2000, 1, 1);
        parameters.not_after = rcgen::date_time_ymd(4000, 1, 1);
        parameters.distinguished_name = DistinguishedName::new();
        parameters.distinguished_name.push(DnType::CommonName, "tollbridge");
        let signed = parameters.self_signed(&DeterministicSigner { key, public_point });
        Self { certificate: signed.expect("the parameters are valid").der().to_vec(), private_key }
    }

    /// Returns the SHA-256 digest of the certificate.
    pub fn get_fingerprint(&self) -> [u8; 32] {
        Sha256::digest(&self.certificate).into()
    }
}

impl rcgen::PublicKeyData for DeterministicSigner {
    fn der_bytes(&self) -> &[u8] {
        &self.public_point
    }

    fn algorithm(&self) -> &'static SignatureAlgorithm {
        &rcgen::PKCS_ECDSA_P256_SHA256
    }
}

impl rcgen::SigningKey for DeterministicSigner {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, rcgen::Error> {
        let signature: DerSignature = self.key.sign(message);
        Ok(signature.as_bytes().to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Origins of different releases must agree on it, so a library's upgrade may not change it.
    #[test]
    fn fingerprint_depends_only_on_the_stream_key() {
        let derive = |byte| Certificate::derive(VerifyingKey([byte; 32])).get_fingerprint();
        assert_eq!(
            hex::encode(derive(1)),
            "2dd99e224414e2c1d09ec936323c6cd51dcc3cfb237452019dfcbff9e41453a7"
        );
        assert_ne!(derive(1), derive(2));
    }
}
