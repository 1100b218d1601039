//! Datagrams as RTP payloads (RFC 3550) under SRTP (RFC 3711, RFC 7714). RTCP is neither sent nor
//! read.

use aws_lc_rs::aead::{self, Aad, LessSafeKey, Nonce, UnboundKey};
use aws_lc_rs::cipher::{self, EncryptingKey, EncryptionContext, UnboundCipherKey};
use aws_lc_rs::{constant_time, hmac};
use dimpl::SrtpProfile;
use tollbridge_proto::session::ReplayWindow;

use crate::DtlsRole;

const HEADER_BYTES: usize = 12;
/// Version 2, and the static payload type of PCMU, which every browser offers.
const HEADER_PREFIX: [u8; 2] = [0x80, 0];
const PADDING_FLAG: u8 = 0x20;
const EXTENSION_FLAG: u8 = 0x10;
/// The second byte of an RTCP packet (RFC 5761, section 4).
const RTCP_TYPES: std::ops::Range<u8> = 192..224;
/// 10 ms at 8 kHz.
const SAMPLES_PER_PACKET: u32 = 80;
/// The sources of one receiver. A page has one.
const MAX_SOURCE_COUNT: usize = 8;
const HMAC_TAG_BYTES: usize = 10;
const GCM_TAG_BYTES: usize = 16;

/// Seals the packets of one direction.
pub struct SrtpSender {
    key: SessionKey,
    ssrc: u32,
    /// The rollover counter and the sequence number of the last packet.
    index: u32,
}

/// Opens the packets of one direction, each at most once.
pub struct SrtpReceiver {
    key: SessionKey,
    sources: Vec<Source>,
}

struct Source {
    ssrc: u32,
    highest_index: u32,
    window: ReplayWindow,
}

struct SessionKey {
    cipher: Cipher,
    /// Padded with zeros on the right.
    salt: u128,
}

enum Cipher {
    Gcm(LessSafeKey),
    Counter(EncryptingKey, Box<hmac::Key>),
}

/// Splits the `material` that DTLS has exported (RFC 5764, section 4.2) into this end's contexts.
///
/// # Panics
/// If `material` does not have the length of `profile`.
pub fn create_contexts(
    profile: SrtpProfile,
    material: &[u8],
    role: DtlsRole,
) -> (SrtpSender, SrtpReceiver) {
    let salt_bytes = if profile == SrtpProfile::AES128_CM_SHA1_80 { 14 } else { 12 };
    let (keys, salts) = material.split_at(material.len() - 2 * salt_bytes);
    let (client_key, server_key) = keys.split_at(keys.len() / 2);
    let client = SessionKey::derive(profile, client_key, &salts[..salt_bytes]);
    let server = SessionKey::derive(profile, server_key, &salts[salt_bytes..]);
    let (local, remote, ssrc) = match role {
        DtlsRole::Server => (server, client, 1),
        DtlsRole::Client => (client, server, 2),
    };
    (SrtpSender { key: local, ssrc, index: 0 }, SrtpReceiver { key: remote, sources: Vec::new() })
}

impl SrtpSender {
    /// Returns the bytes that a packet has beyond its payload.
    pub fn get_overhead_bytes(&self) -> usize {
        HEADER_BYTES + self.key.get_tag_bytes()
    }

    /// Appends the packet of `payload` to `output`. After 2^32 packets it appends nothing, since an
    /// index must not repeat.
    pub fn seal_payload(&mut self, payload: &[u8], output: &mut Vec<u8>) {
        let Some(index) = self.index.checked_add(1) else { return };
        self.index = index;
        let (start, timestamp) = (output.len(), index.wrapping_mul(SAMPLES_PER_PACKET));
        output.extend_from_slice([HEADER_PREFIX, (index as u16).to_be_bytes()].as_flattened());
        output.extend_from_slice([timestamp, self.ssrc].map(u32::to_be_bytes).as_flattened());
        output.extend_from_slice(payload);
        output.resize(output.len() + self.key.get_tag_bytes(), 0);
        self.key.seal_packet(self.ssrc, index, &mut output[start..]);
    }
}

impl SrtpReceiver {
    /// Decrypts `packet` in place, and returns its payload. Returns `None` for RTCP, and for a
    /// malformed, forged or repeated packet.
    pub fn open_packet<'a>(&mut self, packet: &'a mut [u8]) -> Option<&'a mut [u8]> {
        let &[flags, kind, high, low, _, _, _, _, ssrc @ ..] =
            packet.first_chunk::<HEADER_BYTES>()?;
        if RTCP_TYPES.contains(&kind) {
            return None;
        }
        let mut header_bytes = HEADER_BYTES + 4 * usize::from(flags & 0x0f);
        if flags & EXTENSION_FLAG != 0 {
            let word_count = u16::from_be_bytes(*packet.get(header_bytes + 2..)?.first_chunk()?);
            header_bytes += 4 + 4 * usize::from(word_count);
        }
        let (ssrc, sequence_number) = (u32::from_be_bytes(ssrc), u16::from_be_bytes([high, low]));
        let source_index = self.sources.iter().position(|source| source.ssrc == ssrc);
        let index = match source_index {
            Some(source_index) => self.sources[source_index].find_fresh_index(sequence_number)?,
            None if self.sources.len() < MAX_SOURCE_COUNT => sequence_number.into(),
            None => return None,
        };
        let (header, body) = packet.split_at_mut_checked(header_bytes)?;
        let payload = self.key.open_body(ssrc, index, header, body)?;

        let source_index = source_index.unwrap_or_else(|| {
            self.sources.push(Source { ssrc, highest_index: index, window: Default::default() });
            self.sources.len() - 1
        });
        let source = &mut self.sources[source_index];
        if source.window.record_counter(index) {
            source.highest_index = index;
        }
        let padding_bytes = if flags & PADDING_FLAG != 0 { *payload.last()? } else { 0 };
        let length = payload.len().checked_sub(padding_bytes.into())?;
        Some(&mut payload[..length])
    }
}

impl Source {
    /// Returns the index with `sequence_number` that is nearest to the highest one (RFC 3711,
    /// section 3.3.1), unless the replay window rejects it.
    fn find_fresh_index(&self, sequence_number: u16) -> Option<u32> {
        let distance = sequence_number.wrapping_sub(self.highest_index as u16).cast_signed();
        let index = self.highest_index.checked_add_signed(distance.into())?;
        self.window.is_fresh(index).then_some(index)
    }
}

impl SessionKey {
    /// RFC 3711, section 4.3, with a key derivation rate of 0.
    fn derive(profile: SrtpProfile, master_key: &[u8], master_salt: &[u8]) -> Self {
        let generator = create_counter_key(master_key);
        let [key, tag_key, salt] = [(0, master_key.len()), (1, 20), (2, master_salt.len())]
            .map(|(label, length)| derive_bytes(&generator, master_salt, label, length));
        Self::new(profile, &key, &tag_key, &salt)
    }

    fn new(profile: SrtpProfile, key: &[u8], tag_key: &[u8], salt: &[u8]) -> Self {
        let cipher = if profile == SrtpProfile::AES128_CM_SHA1_80 {
            let tag_key = hmac::Key::new(hmac::HMAC_SHA1_FOR_LEGACY_USE_ONLY, tag_key);
            Cipher::Counter(create_counter_key(key), Box::new(tag_key))
        } else {
            let algorithm = if key.len() == 16 { &aead::AES_128_GCM } else { &aead::AES_256_GCM };
            let key = UnboundKey::new(algorithm, key).expect("the key has 16 or 32 bytes");
            Cipher::Gcm(LessSafeKey::new(key))
        };
        Self { cipher, salt: pad_salt(salt) }
    }

    fn get_tag_bytes(&self) -> usize {
        match self.cipher {
            Cipher::Gcm(_) => GCM_TAG_BYTES,
            Cipher::Counter(..) => HMAC_TAG_BYTES,
        }
    }

    /// `packet` has a header of [`HEADER_BYTES`], the plaintext, and space for the tag.
    fn seal_packet(&self, ssrc: u32, index: u32, packet: &mut [u8]) {
        let (header, body) = packet.split_at_mut(HEADER_BYTES);
        let (payload, tag) = body.split_at_mut(body.len() - self.get_tag_bytes());
        match &self.cipher {
            Cipher::Gcm(key) => {
                let nonce = self.build_nonce(ssrc, index);
                let sealed = key.seal_in_place_separate_tag(nonce, Aad::from(header), payload);
                tag.copy_from_slice(sealed.expect("a packet is below GCM's limit").as_ref());
            }
            Cipher::Counter(key, tag_key) => {
                apply_keystream(key, self.build_counter(ssrc, index), payload);
                let digest = compute_digest(tag_key, header, payload, index);
                tag.copy_from_slice(&digest.as_ref()[..HMAC_TAG_BYTES]);
            }
        }
    }

    fn open_body<'a>(
        &self,
        ssrc: u32,
        index: u32,
        header: &[u8],
        body: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        match &self.cipher {
            Cipher::Gcm(key) => {
                key.open_in_place(self.build_nonce(ssrc, index), Aad::from(header), body).ok()
            }
            Cipher::Counter(key, tag_key) => {
                let (payload, tag) = body.split_last_chunk_mut::<HMAC_TAG_BYTES>()?;
                let digest = compute_digest(tag_key, header, payload, index);
                constant_time::verify_slices_are_equal(&digest.as_ref()[..tag.len()], tag).ok()?;
                apply_keystream(key, self.build_counter(ssrc, index), payload);
                Some(payload)
            }
        }
    }

    /// RFC 3711, section 4.1.1.
    fn build_counter(&self, ssrc: u32, index: u32) -> u128 {
        self.salt ^ (u128::from(ssrc) << 48 | u128::from(index)) << 16
    }

    /// RFC 7714, section 8.1.
    fn build_nonce(&self, ssrc: u32, index: u32) -> Nonce {
        let [nonce @ .., _, _, _, _] =
            (self.salt ^ (u128::from(ssrc) << 48 | u128::from(index)) << 32).to_be_bytes();
        Nonce::assume_unique_for_key(nonce)
    }
}

fn pad_salt(salt: &[u8]) -> u128 {
    let mut padded = [0; 16];
    padded[..salt.len()].copy_from_slice(salt);
    u128::from_be_bytes(padded)
}

fn create_counter_key(key: &[u8]) -> EncryptingKey {
    let algorithm = if key.len() == 16 { &cipher::AES_128 } else { &cipher::AES_256 };
    (UnboundCipherKey::new(algorithm, key).and_then(EncryptingKey::ctr))
        .expect("the key has 16 or 32 bytes")
}

fn derive_bytes(generator: &EncryptingKey, salt: &[u8], label: u8, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    apply_keystream(generator, pad_salt(salt) ^ u128::from(label) << 64, &mut bytes);
    bytes
}

fn apply_keystream(key: &EncryptingKey, counter: u128, bytes: &mut [u8]) {
    key.less_safe_encrypt(bytes, EncryptionContext::Iv128(counter.to_be_bytes().into()))
        .expect("counter mode takes any length");
}

/// RFC 3711, section 4.2: the rollover counter follows the packet.
fn compute_digest(key: &hmac::Key, header: &[u8], payload: &[u8], index: u32) -> hmac::Tag {
    let mut context = hmac::Context::with_key(key);
    for part in [header, payload, &(index >> 16).to_be_bytes()] {
        context.update(part);
    }
    context.sign()
}

#[cfg(test)]
mod tests;
