use crate::membership::UpdateExchange;
use crate::session::{PublicKey, SessionId};
use crate::stream::{SigningKey, StreamCrypto};
use crate::update::{SignedUpdate, StreamUpdate, UpdatedOrigin};
use crate::wire::{Message, UpdateMessage};
use crate::{Duration, Instant, StandardSuite};

const SIGNING_KEY: SigningKey = SigningKey([1; 32]);

fn create_exchange() -> UpdateExchange {
    UpdateExchange::new(StandardSuite::derive_verifying_key(&SIGNING_KEY))
}

/// Returns an update of eight parts.
fn sign_update(number: u64, signing_key: &SigningKey) -> SignedUpdate {
    let origin =
        UpdatedOrigin { key: PublicKey([2; 32]), address: "a".repeat(55), resolved: Vec::new() };
    let update = StreamUpdate { number, origins: vec![origin; 64], revoked_relays: Vec::new() };
    update.sign::<StandardSuite>(signing_key).unwrap()
}

/// Runs the exchanges that the announcements of `sender` start in 30 s, and returns the number of
/// messages. `is_lost` takes each message's index.
fn run_transfer(
    sender: &mut UpdateExchange,
    receiver: &mut UpdateExchange,
    mut is_lost: impl FnMut(usize) -> bool,
) -> usize {
    let (id, mut message_count) = (SessionId::from_index(0), 0);
    let encode = |message: UpdateMessage<'_>| {
        let mut bytes = Vec::new();
        Message::Update(message).encode(&mut bytes);
        bytes
    };
    for second in 0..30 {
        let now = Instant::ZERO + Duration::from_secs(second);
        let mut pending = sender.poll_announcement(now, id).map(encode);
        let mut ends = [&mut *receiver, &mut *sender];
        while let Some(bytes) = pending.take() {
            message_count += 1;
            if let Some(Message::Update(message)) = Message::decode(&mut &bytes[..])
                && !is_lost(message_count)
            {
                pending = ends[0].handle_message::<StandardSuite>((id, true), message).map(encode);
                ends.reverse();
            }
        }
    }
    message_count
}

#[test]
fn update_of_several_parts_arrives_despite_loss_and_is_then_announced_no_more() {
    let (mut sender, mut receiver) = (create_exchange(), create_exchange());
    assert_eq!(run_transfer(&mut sender, &mut receiver, |_| false), 0);
    sender.offer_update(sign_update(7, &SIGNING_KEY));
    run_transfer(&mut sender, &mut receiver, |index| index % 5 == 0);
    assert_eq!(receiver.get_update(), sender.get_update());
    let later = Instant::ZERO + Duration::from_secs(60);
    assert_eq!(sender.poll_announcement(later, SessionId::from_index(0)), None);
}

#[test]
fn older_update_replaces_nothing_and_its_sender_takes_the_newer_one() {
    let (mut sender, mut receiver) = (create_exchange(), create_exchange());
    sender.offer_update(sign_update(7, &SIGNING_KEY));
    receiver.offer_update(sign_update(8, &SIGNING_KEY));
    receiver.offer_update(sign_update(7, &SIGNING_KEY));
    run_transfer(&mut sender, &mut receiver, |_| false);
    assert_eq!([sender.get_number(), receiver.get_number()], [8, 8]);
}

#[test]
fn update_below_the_number_of_a_url_or_with_another_signature_is_refused() {
    for (number, signing_key, expected) in
        [(7, SIGNING_KEY, 0), (8, SIGNING_KEY, 8), (9, SigningKey([3; 32]), 0)]
    {
        let (mut sender, mut receiver) = (create_exchange(), create_exchange());
        receiver.raise_min_number(8);
        sender.offer_update(sign_update(number, &signing_key));
        run_transfer(&mut sender, &mut receiver, |_| false);
        assert_eq!(receiver.get_number(), expected);
    }
}

#[test]
fn false_announcements_of_viewers_do_not_interrupt_the_download_from_a_server() {
    let (mut receiver, server) = (create_exchange(), SessionId::from_index(0));
    let update = sign_update(7, &SIGNING_KEY);
    receiver
        .handle_message::<StandardSuite>((server, true), UpdateMessage::Announcement { number: 7 });
    for index in 1..100 {
        let announcement = UpdateMessage::Announcement { number: u64::MAX };
        receiver
            .handle_message::<StandardSuite>((SessionId::from_index(index), false), announcement);
    }
    let part =
        UpdateMessage::Part { number: 7, offset: 0, is_last: true, bytes: update.get_bytes() };
    receiver.handle_message::<StandardSuite>((server, true), part);
    assert_eq!(receiver.get_number(), 7);
}
