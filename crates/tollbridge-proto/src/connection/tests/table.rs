use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;

use crate::connection::{Connection, ConnectionTable, PeerKind};
use crate::session::SessionId;
use crate::wire::{Bids, Message};
use crate::{Duration, Instant, MAX_DATAGRAM_BYTES};

const ID: SessionId = SessionId::from_index(3);
const START: Instant = Instant::from_test_millis(0);

fn create_table() -> ConnectionTable {
    let mut table = ConnectionTable::default();
    table.insert_established(START, ID, PeerKind::Viewer);
    table
}

fn flush_outbox(table: &mut ConnectionTable, id: SessionId) -> Vec<u8> {
    let mut buffer = Vec::new();
    table[id].flush_outbox(&mut buffer);
    buffer
}

#[test]
fn session_needs_both_packets_and_a_lease() {
    let later = START + Duration::from_secs(30);
    for (has_packet, has_lease) in [(false, false), (true, false), (false, true), (true, true)] {
        let connection = &mut create_table()[ID];
        if has_packet {
            connection.record_packet(later, Duration::ZERO);
        }
        if has_lease {
            connection.renew_lease(later);
        }
        assert_eq!(connection.is_expired(later), !(has_packet && has_lease));
    }
}

#[test]
fn timeout_counts_only_without_a_later_packet() {
    let connection = &mut create_table()[ID];
    connection.record_timeout(START);
    assert!(!connection.is_responsive());
    connection.record_packet(START + Duration::from_secs(1), Duration::ZERO);
    connection.record_timeout(START);
    assert!(connection.is_responsive());
}

#[test]
fn packet_from_before_a_timeout_neither_prevents_nor_ends_it() {
    let (connection, second) = (&mut create_table()[ID], Duration::from_secs(1));
    connection.record_packet(START + second * 3, second * 3);
    connection.record_timeout(START + second);
    assert!(!connection.is_responsive());
    connection.record_packet(START + second * 4, second * 4);
    assert!(!connection.is_responsive());
    connection.record_packet(START + second * 5, second * 3);
    assert!(connection.is_responsive());
}

#[test]
fn feedback_age_includes_the_queue_delay() {
    let (connection, now) = (&mut create_table()[ID], START + Duration::from_secs(1));
    connection.record_packet(now, Duration::from_millis(300));
    connection.record_packet(now, Duration::MAX);
    assert_eq!(connection.get_silence(now), Duration::ZERO);
    assert_eq!(connection.get_feedback_age(now), Duration::from_millis(300));
}

#[test]
fn close_is_the_last_message() {
    let mut table = create_table();
    table.start_close(START, ID);
    table.send_message(START, ID, &Message::DialBackRequest);
    assert_eq!(table.pop_due_flush(START), Some(ID));
    let mut bytes = &flush_outbox(&mut table, ID)[..];
    assert_eq!(Message::decode(&mut bytes), Some(Message::Close));
    assert!(bytes.is_empty() && table[ID].is_closing());
}

#[test]
fn connection_is_listed_from_its_expiry_until_its_removal() {
    let mut table = create_table();
    table[ID].record_packet(START + Duration::from_secs(2), Duration::ZERO);
    table[ID].renew_lease(START + Duration::from_secs(3));
    let is_listed = |&millis: &u64| {
        if millis == 7_300 {
            table.remove(ID);
        }
        table.list_expired(Instant::from_test_millis(millis)).contains(&ID)
    };
    assert_eq!((0..20_000).step_by(100).filter(is_listed).collect::<Vec<_>>(), [7_100, 7_200]);
}

#[test]
fn reordered_bids_are_refused_and_those_after_a_long_loss_are_not() {
    let (mut sender, mut receiver) = (create_table(), create_table());
    let send_bids = |_| {
        sender.send_message(START, ID, &Message::Bids(Bids::default()));
        match Message::decode(&mut &flush_outbox(&mut sender, ID)[..]) {
            Some(Message::Bids(bids)) => bids,
            message => panic!("expected Bids, got {message:?}"),
        }
    };
    let sent: Vec<_> = (0..300).map(send_bids).collect();
    let order = [1, 0, 2, 200, 199, 256, 253, 257];
    let accepted = order.into_iter().filter(|&index| receiver[ID].accept_bids(&sent[index]));
    assert_eq!(accepted.collect::<Vec<_>>(), [1, 2, 200, 256, 257]);
}

proptest! {
    #[test]
    fn outbox_holds_whole_messages_that_fit_one_datagram(sizes in vec(0..600_usize, 1..20)) {
        let mut table = create_table();
        for size in sizes {
            table.send_message(START, ID, &Message::Padding(&[0; 600][..size]));
        }
        let mut bytes = &flush_outbox(&mut table, ID)[..];
        prop_assert!((1..MAX_DATAGRAM_BYTES).contains(&bytes.len()));
        while !bytes.is_empty() {
            prop_assert!(Message::decode(&mut bytes).is_some());
        }
        prop_assert_eq!(table[ID].get_pending_bytes(), None);
    }

    #[test]
    fn accepted_work_follows_the_clock(cost_ms in 5..500_u64) {
        let connection = &mut create_table()[ID];
        let is_accepted = |&millis: &u64| connection.charge_work(Instant::from_test_millis(millis), Duration::from_millis(cost_ms));
        let work_ms = (0..10_000).filter(is_accepted).count() as u64 * cost_ms;
        prop_assert!((10_000..13_000).contains(&work_ms), "work_ms is {}", work_ms);
    }

    #[test]
    fn each_connection_flushes_once_at_its_earliest_deadline(
        steps in vec((0..4_u8, 0..8_u16, 0..50_u64), 0..80),
        seed: u64,
    ) {
        let (mut table, mut expected) = (ConnectionTable::default(), BTreeMap::new());
        for (operation, index, millis) in steps {
            let (id, deadline) = (SessionId::from_index(index), Instant::from_test_millis(millis));
            if operation == 0 {
                table.insert_established(START, id, PeerKind::Viewer);
                expected.insert(id, Instant::NEVER);
            } else if operation == 1 {
                prop_assert_eq!(table.remove(id).is_some(), expected.remove(&id).is_some());
            } else {
                table.send_message(deadline, id, &Message::DialBackRequest);
                expected.entry(id).and_modify(|earliest| *earliest = deadline.min(*earliest));
            }
            prop_assert_eq!(table.get_count(), expected.len());
        }
        let sample: BTreeSet<_> = table.sample(&mut fastrand::Rng::with_seed(seed), 4).map(Connection::get_id).collect();
        prop_assert_eq!(sample.len(), expected.len().min(4));
        for now in (0..50).map(Instant::from_test_millis) {
            while let Some(id) = table.pop_due_flush(now) {
                prop_assert_eq!(expected.remove(&id), Some(now));
                flush_outbox(&mut table, id);
            }
        }
        prop_assert!(expected.values().all(|deadline| *deadline == Instant::NEVER));
    }
}
