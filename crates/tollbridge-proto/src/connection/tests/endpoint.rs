use proptest::collection::vec;
use proptest::prelude::*;

use super::{EndpointPair, START};
use crate::connection::ConnectionEvent;
use crate::wire::{Bids, Message};
use crate::{Duration, MAX_DATAGRAM_BYTES};

#[test]
fn close_is_reported_once_at_each_end() {
    let mut pair = EndpointPair::connect();
    pair.ends[0].close_connection(START, pair.ids[0]);
    pair.exchange_datagrams();
    for (end, expected_id) in pair.ends.iter_mut().zip(pair.ids) {
        let event = end.poll_event();
        assert!(
            matches!(event, Some(ConnectionEvent::Removed { id, was_established: true, .. }) if id == expected_id)
        );
        assert_eq!((end.poll_event(), end.get_connections().get_count()), (None, 0));
    }
}

#[test]
fn expiry_of_a_session_keeps_the_handshake_that_replaces_it() {
    let mut pair = EndpointPair::connect();
    let contact = pair.ends[0].get_contact(pair.ids[0]).unwrap();
    pair.ends[0].remove_connection(pair.ids[0]);
    pair.ends[0].connect(START, contact).unwrap();
    let mut initiation = Vec::new();
    pair.ends[0].poll_transmit(START, &mut initiation).unwrap();
    pair.receive_datagram(1, &mut initiation, |_| ());
    pair.ends[1].close_expired_connections(START + Duration::from_secs(60));
    pair.exchange_datagrams();
    let event = std::iter::from_fn(|| pair.ends[1].poll_event()).last();
    assert!(matches!(event, Some(ConnectionEvent::Established { .. })), "{event:?}");
}

#[test]
fn reordered_bids_are_dropped() {
    let mut pair = EndpointPair::connect();
    let mut datagrams = [(); 2].map(|()| {
        let mut datagram = Vec::new();
        pair.ends[0].send_message(START, pair.ids[0], &Message::Bids(Bids::default()));
        pair.ends[0].poll_transmit(START, &mut datagram).unwrap();
        datagram
    });
    let counts = [1, 0].map(|index| pair.receive_datagram(1, &mut datagrams[index], |_| ()).len());
    assert_eq!(counts, [1, 0]);
}

#[test]
fn challenge_ends_the_answer_lag_only_after_a_silence() {
    for (silence_ms, expected_has_lag) in [(1_000, false), (2_000, true)] {
        let EndpointPair { ends: [mut endpoint, _], ids: [id, _], .. } = EndpointPair::connect();
        let now = START + Duration::from_millis(1_500);
        endpoint.expect_answer(START, id);
        endpoint.record_challenge(now, id, Duration::from_millis(silence_ms));
        assert_eq!(endpoint.get_answer_lag(now) > Duration::ZERO, expected_has_lag);
        assert!(endpoint.get_connections()[id].is_responsive());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(32))]

    #[test]
    fn messages_arrive_in_order_until_one_datagram_is_full(sizes in vec(0..=256_usize, 1..12)) {
        let mut pair = EndpointPair::connect();
        let contact = pair.ends[0].get_contact(pair.ids[0]).unwrap();
        for &size in &sizes {
            let message = Message::Introduction { contact, signal: &[0; 256][..size] };
            pair.ends[0].send_message(START, pair.ids[0], &message);
        }
        let mut datagram = Vec::new();
        pair.ends[0].poll_transmit(START, &mut datagram).unwrap();
        prop_assert!(datagram.len() <= MAX_DATAGRAM_BYTES);
        let received = pair.receive_datagram(1, &mut datagram, |message| match message {
            Message::Introduction { signal, .. } => signal.len(),
            _ => usize::MAX,
        });
        prop_assert!(received.starts_with(&sizes[..sizes.len().min(3)]));
        let mut remaining = sizes.iter();
        prop_assert!(received.iter().all(|size| remaining.any(|other| other == size)));
    }
}
