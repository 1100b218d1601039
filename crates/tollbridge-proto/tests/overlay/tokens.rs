//! A modified viewer that ignores the origin's refusal of its token.

use tollbridge_proto::link::Stamp;
use tollbridge_proto::session::TokenId;
use tollbridge_proto::tokens::{Claim, DeviceId, SignedClaim, TokenLedger, TokenMessage};
use tollbridge_proto::wire::{Demand, Message};
use tollbridge_proto::{Duration, Instant, Phase};

use crate::TestSuite;
use crate::common::swarm::{
    HOSTILE, ORIGIN, PUBLISHER, Swarm, UNIX_TIME, build_plaintext, issue_token,
};

const RELAY: usize = 2;

fn send_message(swarm: &mut Swarm, target: usize, message: &Message<'_>) {
    let plaintext = build_plaintext(swarm.now - Instant::ZERO, swarm.next_chunk as u8, message);
    swarm.send_plaintext(target, &plaintext);
}

/// Requests the base layer from `target` for `seconds`, and returns the number of received blocks.
fn request_blocks(swarm: &mut Swarm, target: usize, seconds: usize) -> usize {
    let request_chunk = |_| {
        let (demand, chunk) = (Demand { stripe: 0, value: u16::MAX }, swarm.next_chunk.max(4) - 4);
        send_message(swarm, target, &Message::Request { demand, chunk, blocks: 0 });
        let plaintexts = (0..20).flat_map(|_| swarm.run_step());
        let is_block =
            |bytes: &[u8]| matches!(Message::decode(&mut &*bytes), Some(Message::Block(_)));
        plaintexts.filter(|(_, plaintext)| is_block(&plaintext[Stamp::BYTES..])).count()
    };
    (0..5 * seconds).map(request_chunk).sum()
}

#[test]
fn displaced_or_revoked_device_gets_no_media_from_an_origin_or_a_relay() {
    let token = issue_token(HOSTILE as u8).get_id::<TestSuite>();
    let time_ms = UNIX_TIME.as_millis();
    let later_claim = Claim { time_ms: time_ms + 1, device: DeviceId([9; 8]) };
    let changes: [&dyn Fn(&mut TokenLedger); 2] =
        [&|ledger| ledger.claim_token(UNIX_TIME, token, later_claim).unwrap(), &|ledger| {
            ledger.revoke_token(token)
        }];
    for change_ledger in changes {
        let mut swarm = Swarm::with_tokens(true);
        assert_eq!(request_blocks(&mut swarm, ORIGIN, 6), 0, "the device has made no claim");
        send_message(
            &mut swarm,
            ORIGIN,
            &Message::Token(Box::new(TokenMessage::Claim { time_ms, age_ms: 6_000 })),
        );
        for target in [ORIGIN, RELAY] {
            assert!(request_blocks(&mut swarm, target, 2) > 0, "node {target}");
        }

        change_ledger(swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap());
        request_blocks(&mut swarm, RELAY, 3);
        for target in [RELAY, ORIGIN] {
            assert_eq!(request_blocks(&mut swarm, target, 6), 0, "node {target}");
        }
        let status = swarm.nodes[RELAY].peer.get_status(swarm.now);
        assert!(Duration::from_millis(status.base_age_ms.unwrap()) < Duration::from_secs(1));
        assert_eq!(status.counters.skipped_chunk_count, 0);
    }
}

#[test]
fn origin_refuses_the_oldest_of_100_000_revoked_tokens_before_the_list_has_arrived() {
    let token = issue_token(HOSTILE as u8).get_id::<TestSuite>();
    let claim = TokenMessage::Claim { time_ms: UNIX_TIME.as_millis(), age_ms: 0 };
    for is_claimed_before_the_session in [false, true] {
        let mut swarm = Swarm::with_tokens(true);
        let ledger = swarm.nodes[PUBLISHER].peer.get_token_ledger_mut().unwrap();
        ledger.revoke_token(token);
        (1..100_000_u64).for_each(|number| ledger.revoke_token(TokenId(number.to_be_bytes())));
        if is_claimed_before_the_session {
            let claim =
                Claim { time_ms: UNIX_TIME.as_millis(), device: swarm.get_hostile_device() };
            let ledger = swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap();
            ledger.claim_token(UNIX_TIME, token, claim).unwrap();
            // An origin that reached no server has admitted the device, until the answer.
            request_blocks(&mut swarm, ORIGIN, 1);
        }
        for _ in 0..8 {
            send_message(&mut swarm, ORIGIN, &Message::Token(Box::new(claim.clone())));
            assert_eq!(request_blocks(&mut swarm, ORIGIN, 1), 0, "the revoked token is admitted");
        }
        let tokens = swarm.nodes[ORIGIN].peer.get_status(swarm.now).tokens.unwrap();
        assert!(tokens.revoked_count < 50_000, "the list is too short for this test");
        let counters = swarm.nodes[RELAY].peer.get_status(swarm.now).counters;
        assert!(counters.played_chunk_count >= 15 && counters.skipped_chunk_count == 0);
    }
}

#[test]
fn device_with_the_time_of_a_slow_origin_holds_the_token_only_if_it_started_last() {
    let token = issue_token(HOSTILE as u8).get_id::<TestSuite>();
    for (age_ms, expected) in [(1_000, true), (6_000, false)] {
        let mut swarm = Swarm::with_tokens(true);
        let holder = Claim { time_ms: UNIX_TIME.as_millis(), device: DeviceId([9; 8]) };
        let ledger = swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap();
        ledger.claim_token(UNIX_TIME, token, holder).unwrap();
        request_blocks(&mut swarm, ORIGIN, 5);
        let claim = TokenMessage::Claim { time_ms: holder.time_ms - 600_000, age_ms };
        send_message(&mut swarm, ORIGIN, &Message::Token(Box::new(claim)));
        assert_eq!(request_blocks(&mut swarm, ORIGIN, 2) > 0, expected, "age_ms {age_ms}");
    }
}

#[test]
fn device_that_makes_no_claim_gets_no_media_from_a_relay() {
    let mut swarm = Swarm::with_tokens(true);
    let claim = Claim { time_ms: UNIX_TIME.as_millis(), device: DeviceId([9; 8]) };
    let ledger = swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap();
    ledger.claim_token(UNIX_TIME, issue_token(HOSTILE as u8).get_id::<TestSuite>(), claim).unwrap();
    request_blocks(&mut swarm, RELAY, 10);
    assert_eq!(request_blocks(&mut swarm, RELAY, 4), 0, "a second device gets media");
}

#[test]
fn device_that_reaches_no_origin_claims_its_token_through_a_relay() {
    let token = issue_token(HOSTILE as u8);
    let holder = Claim { time_ms: UNIX_TIME.as_millis(), device: DeviceId([9; 8]) };
    for (case, time_ms, signed_time_ms, expected) in [
        ("later", holder.time_ms + 1, holder.time_ms + 1, true),
        ("earlier", holder.time_ms - 1, holder.time_ms - 1, false),
        ("altered", holder.time_ms + 1, holder.time_ms - 1, false),
    ] {
        let mut swarm = Swarm::with_tokens(true);
        let ledger = swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap();
        ledger.claim_token(UNIX_TIME, token.get_id::<TestSuite>(), holder).unwrap();
        request_blocks(&mut swarm, RELAY, 12);
        let claim = Claim { time_ms: signed_time_ms, device: swarm.get_hostile_device() };
        let signed = SignedClaim {
            claim: Claim { time_ms, ..claim },
            ..SignedClaim::new::<TestSuite>(&token, claim)
        };
        let message = Message::Token(Box::new(TokenMessage::SignedClaim(signed)));
        for _ in 0..3 {
            send_message(&mut swarm, RELAY, &message);
            request_blocks(&mut swarm, RELAY, 1);
        }
        request_blocks(&mut swarm, RELAY, 10);
        assert_eq!(request_blocks(&mut swarm, RELAY, 4) > 0, expected, "{case}");
        let tokens = swarm.nodes[ORIGIN].peer.get_status(swarm.now).tokens.unwrap();
        assert_eq!(tokens.takeover_count, u64::from(expected), "{case}");
    }
}

#[test]
fn viewer_signs_its_claim_for_a_neighbour_and_an_origin_records_no_forged_one() {
    let mut swarm = Swarm::with_tokens(true);
    let claim = TokenMessage::Claim { time_ms: UNIX_TIME.as_millis(), age_ms: 0 };
    for target in [ORIGIN, RELAY] {
        request_blocks(&mut swarm, target, 1);
        send_message(&mut swarm, target, &Message::Token(Box::new(claim.clone())));
    }
    send_message(&mut swarm, RELAY, &Message::Token(Box::new(TokenMessage::ClaimRequest)));
    let plaintexts: Vec<_> = (0..5).flat_map(|_| swarm.run_step()).collect();
    let mut messages = plaintexts.iter().flat_map(|(_, plaintext)| {
        let mut rest = &plaintext[Stamp::BYTES..];
        std::iter::from_fn(move || Message::decode(&mut rest))
    });
    let signed = messages.find_map(|message| match message {
        Message::Token(token) => match *token {
            TokenMessage::SignedClaim(signed) => Some(signed),
            _ => None,
        },
        _ => None,
    });
    let signed = signed.expect("the relay has sent no claim");
    assert_eq!(signed.claim.device, DeviceId::from(&swarm.keys[RELAY]));
    assert_eq!(signed, SignedClaim::new::<TestSuite>(&issue_token(RELAY as u8), signed.claim));

    let forged =
        SignedClaim { claim: Claim { time_ms: u64::MAX, device: DeviceId([9; 8]) }, ..signed };
    send_message(&mut swarm, ORIGIN, &Message::Token(Box::new(TokenMessage::SignedClaim(forged))));
    request_blocks(&mut swarm, ORIGIN, 1);
    assert_eq!(swarm.nodes[ORIGIN].peer.get_status(swarm.now).tokens.unwrap().takeover_count, 0);
}

#[test]
fn device_whose_monotonic_clock_omits_a_sleep_does_not_displace_a_later_one() {
    let mut swarm = Swarm::with_tokens(true);
    swarm.nodes[RELAY].peer.set_unix_time(swarm.now, UNIX_TIME);
    (0..300).for_each(|_| drop(swarm.run_step()));
    let [later_start, wake_time] = [30, 60].map(|seconds| UNIX_TIME + Duration::from_secs(seconds));
    for node in [ORIGIN, RELAY] {
        swarm.nodes[node].peer.set_unix_time(swarm.now, wake_time);
    }
    // The origin has restarted during the sleep, and knows only the later device.
    let token = issue_token(RELAY as u8).get_id::<TestSuite>();
    let claim = Claim { time_ms: later_start.as_millis(), device: DeviceId([9; 8]) };
    let ledger = swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap();
    *ledger = TokenLedger::default();
    ledger.claim_token(later_start, token, claim).unwrap();
    (0..300).for_each(|_| drop(swarm.run_step()));
    assert_eq!(swarm.nodes[RELAY].peer.get_status(swarm.now).phase, Phase::Displaced);
}

fn run_seconds(swarm: &mut Swarm, seconds: usize) {
    (0..100 * seconds).for_each(|_| drop(swarm.run_step()));
}

#[test]
fn viewer_with_a_new_token_plays_on_and_depends_only_on_that_token() {
    let mut swarm = Swarm::with_tokens(true);
    run_seconds(&mut swarm, 8);
    let [old_id, new_id] = [RELAY as u8, 99].map(|seed| issue_token(seed).get_id::<TestSuite>());
    swarm.nodes[RELAY].peer.set_token(swarm.now, issue_token(99));
    run_seconds(&mut swarm, 1);
    swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap().revoke_token(old_id);
    run_seconds(&mut swarm, 10);
    for viewer in [RELAY, RELAY + 1] {
        let status = swarm.nodes[viewer].peer.get_status(swarm.now);
        assert_eq!((status.phase, status.counters.skipped_chunk_count), (Phase::Live, 0));
    }
    swarm.nodes[ORIGIN].peer.get_token_ledger_mut().unwrap().revoke_token(new_id);
    run_seconds(&mut swarm, 3);
    assert_eq!(swarm.nodes[RELAY].peer.get_status(swarm.now).phase, Phase::Revoked);
}

#[test]
fn origin_learns_the_access_secret_from_the_publisher() {
    let mut swarm = Swarm::with_tokens(true);
    let get_secret = |swarm: &mut Swarm, index: usize| {
        swarm.nodes[index].peer.get_token_ledger_mut().unwrap().get_access_secret()
    };
    assert_eq!(get_secret(&mut swarm, ORIGIN), None);
    run_seconds(&mut swarm, 1);
    let expected = get_secret(&mut swarm, PUBLISHER).unwrap();
    assert_eq!(get_secret(&mut swarm, ORIGIN), Some(expected));
}
