//! Delivers SRTP packets in any order, repeated, changed or forged. Only an unchanged packet may be
//! accepted, and only once.
#![no_main]

use std::collections::HashSet;

use tollbridge_webrtc::{DtlsRole, SrtpProfile, create_contexts};

/// A payload to seal, the index of a sealed packet to deliver, and a mask to apply to it.
type Step<'a> = (&'a [u8], u16, &'a [u8]);

libfuzzer_sys::fuzz_target!(|input: (u8, Vec<Step<'_>>)| {
    let profile = SrtpProfile::ALL[usize::from(input.0) % SrtpProfile::ALL.len()];
    let material = Vec::from_iter(0..profile.keying_material_len() as u8);
    let (mut sender, _) = create_contexts(profile, &material, DtlsRole::Server);
    let (_, mut receiver) = create_contexts(profile, &material, DtlsRole::Client);
    let (mut sealed, mut accepted) = (Vec::new(), HashSet::new());
    for (payload, index, mask) in input.1 {
        let mut packet = Vec::new();
        sender.seal_payload(payload, &mut packet);
        sealed.push((payload, packet));
        assert!(receiver.open_packet(&mut mask.to_vec()).is_none());

        let index = usize::from(index) % sealed.len();
        let (payload, original) = &sealed[index];
        let mut packet = original.clone();
        packet.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
        let is_unchanged = packet == *original;
        match receiver.open_packet(&mut packet) {
            Some(opened) => assert!(is_unchanged && opened == *payload && accepted.insert(index)),
            None => assert!(!is_unchanged || index + 1 < sealed.len()),
        }
    }
});
