//! Test vectors and their mutations.

pub fn decode_hex(text: &str) -> Vec<u8> {
    hex::decode(text.split_whitespace().collect::<String>()).unwrap()
}

/// Returns every proper prefix of `packet`, and `packet` with each single bit inverted.
pub fn iter_mutations(packet: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let prefixes = (0..packet.len()).map(|length| packet[..length].to_vec());
    prefixes.chain((0..packet.len() * 8).map(|bit_index| {
        let mut changed = packet.to_vec();
        changed[bit_index / 8] ^= 1 << (bit_index % 8);
        changed
    }))
}
