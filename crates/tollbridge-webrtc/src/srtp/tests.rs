use super::*;
use crate::test_bytes::{decode_hex, iter_mutations};

const PAYLOAD: &[u8] = b"Gallia est omnis divisa in partes tres";

fn create_pair(profile: SrtpProfile) -> (SrtpSender, SrtpReceiver) {
    let material: Vec<_> = (0..profile.keying_material_len() as u8).collect();
    let (sender, _) = create_contexts(profile, &material, DtlsRole::Server);
    (sender, create_contexts(profile, &material, DtlsRole::Client).1)
}

fn seal_payload(sender: &mut SrtpSender) -> Vec<u8> {
    let mut packet = Vec::new();
    sender.seal_payload(PAYLOAD, &mut packet);
    packet
}

fn is_accepted(receiver: &mut SrtpReceiver, packet: &[u8]) -> bool {
    receiver.open_packet(&mut packet.to_vec()).inspect(|own| assert_eq!(*own, PAYLOAD)).is_some()
}

#[test]
fn keystream_matches_rfc_3711_appendix_b2() {
    let [key, salt] =
        ["2B7E151628AED2A6ABF7158809CF4F3C", "F0F1F2F3F4F5F6F7F8F9FAFBFCFD"].map(decode_hex);
    let mut packet = [0; HEADER_BYTES + 48 + HMAC_TAG_BYTES];
    SessionKey::new(SrtpProfile::AES128_CM_SHA1_80, &key, &[], &salt).seal_packet(
        0,
        0,
        &mut packet,
    );
    let expected = "E03EAD0935C95E80E166B16DD92B4EB4 D23513162B02D0F72A43A2FE4A5F97AB
        41E95B3BB0A2E8DD477901E4FCA894C0";
    assert_eq!(packet[HEADER_BYTES..][..48], decode_hex(expected));
}

#[test]
fn key_derivation_matches_rfc_3711_appendix_b3() {
    let generator = create_counter_key(&decode_hex("E1F97A0D3E018BE0D64FA32C06DE4139"));
    let master_salt = decode_hex("0EC675AD498AFEEBB6960B3AABE6");
    for (label, expected) in [
        (0, "C61E7A93744F39EE10734AFE3FF7A087"),
        (1, "CEBE321F6FF7716B6FD4AB49AF256A156D38BAA4"),
        (2, "30CBBC08863D8C85D49DB34A9AE1"),
    ] {
        let expected = decode_hex(expected);
        assert_eq!(derive_bytes(&generator, &master_salt, label, expected.len()), expected);
    }
}

#[test]
fn gcm_packets_match_rfc_7714_section_16() {
    let header = decode_hex("8040f17b 8041f8d3 5501a0b2");
    for (profile, key_bytes, body) in [
        (
            SrtpProfile::AEAD_AES_128_GCM,
            16,
            "f24de3a3 fb34de6c acba861c 9d7e4bca be633bd5 0d294e6f 42a5f47a 51c7d19b 36de3adf
            8833899d 7f27beb1 6a9152cf 765ee439 0cce",
        ),
        (
            SrtpProfile::AEAD_AES_256_GCM,
            32,
            "32b1de78 a822fe12 ef9f78fa 332e33aa b1801238 9a58e2f3 b50b2a02 76ffae0f 1ba63799
            b87b7aa3 db36dfff d6b0f9bb 7878d7a7 6c13",
        ),
    ] {
        let key = SessionKey::new(profile, &Vec::from_iter(0..key_bytes), &[], b"Quid pro quo");
        let mut packet = [&header, PAYLOAD, &[0; GCM_TAG_BYTES]].concat();
        key.seal_packet(0x5501_a0b2, 0xf17b, &mut packet);
        assert_eq!(packet, [header.clone(), decode_hex(body)].concat());
        assert!(is_accepted(&mut SrtpReceiver { key, sources: Vec::new() }, &packet));
    }
}

#[test]
fn reordered_packets_cross_rollovers_and_are_accepted_once() {
    for &profile in SrtpProfile::ALL {
        let (mut sender, mut receiver) = create_pair(profile);
        let first_packet = seal_payload(&mut sender);
        assert!(is_accepted(&mut receiver, &first_packet));
        while sender.index < 2 << 16 {
            let packets: Vec<_> = (0..100).map(|_| seal_payload(&mut sender)).collect();
            assert!(packets.iter().rev().all(|packet| is_accepted(&mut receiver, packet)));
            assert!(!packets.iter().any(|packet| is_accepted(&mut receiver, packet)));
            assert!(!is_accepted(&mut receiver, &first_packet));
        }
    }
}

#[test]
fn changed_packet_is_rejected_and_leaves_no_state() {
    for &profile in SrtpProfile::ALL {
        let (mut sender, mut receiver) = create_pair(profile);
        // The first packet has no source yet.
        for _ in 0..2 {
            let packet = seal_payload(&mut sender);
            assert!(!iter_mutations(&packet).any(|own| is_accepted(&mut receiver, &own)));
            assert!(is_accepted(&mut receiver, &packet));
        }
    }
}

#[test]
fn sources_are_bounded() {
    let (mut sender, mut receiver) = create_pair(SrtpProfile::AEAD_AES_128_GCM);
    let accepted = (0..100).filter(|&ssrc| {
        sender.ssrc = ssrc;
        is_accepted(&mut receiver, &seal_payload(&mut sender))
    });
    assert_eq!(accepted.count(), MAX_SOURCE_COUNT);
}

#[test]
fn contributing_sources_extension_and_padding_are_skipped() {
    let (sender, mut receiver) = create_pair(SrtpProfile::AEAD_AES_128_GCM);
    let header = decode_hex("b1800007 00000000 00000009 0000000a bede0001 10ff0000");
    let mut body = [PAYLOAD, &[0, 0, 3]].concat();
    let Cipher::Gcm(key) = &sender.key.cipher else { unreachable!() };
    key.seal_in_place_append_tag(sender.key.build_nonce(9, 7), Aad::from(&header), &mut body)
        .unwrap();
    assert!(is_accepted(&mut receiver, &[header, body].concat()));
}

#[test]
fn sender_stops_before_an_index_repeats() {
    let (mut sender, _) = create_pair(SrtpProfile::AES128_CM_SHA1_80);
    sender.index = u32::MAX - 1;
    let lengths = [(); 2].map(|()| seal_payload(&mut sender).len());
    assert_eq!(lengths, [PAYLOAD.len() + sender.get_overhead_bytes(), 0]);
}
