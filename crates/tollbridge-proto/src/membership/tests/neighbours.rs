use crate::connection::{ConnectionTable, PeerKind};
use crate::membership::Neighbours;
use crate::membership::candidates::CandidateSet;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Advertisement, Demand};
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const ID: SessionId = SessionId::from_index(0);

/// Creates one viewer for each advertisement. Its session index is its index in the slice.
pub(super) fn create_viewers(advertisements: &[Advertisement]) -> (Neighbours, ConnectionTable) {
    let (mut neighbours, mut connections) = (Neighbours::new(true), ConnectionTable::default());
    for (id, advertisement) in (0..).map(SessionId::from_index).zip(advertisements) {
        connections.insert_established(START, id, PeerKind::Viewer);
        neighbours.set_advertisement(Instant::ZERO, id, advertisement.clone());
    }
    (neighbours, connections)
}

#[test]
fn removed_unresponsive_and_silent_neighbours_are_no_suppliers() {
    let (mut neighbours, mut connections) =
        create_viewers(&[0; 3].map(Advertisement::for_idle_uplink));
    neighbours.remove_neighbour(SessionId::from_index(1));
    connections[SessionId::from_index(2)].record_timeout(START);
    let list_suppliers = |now| -> Vec<_> {
        neighbours.list_suppliers(now, &connections).iter().map(|supplier| supplier.id).collect()
    };
    assert_eq!(list_suppliers(START), [ID]);
    assert_eq!(list_suppliers(START + Duration::from_secs(10)), []);
}

#[test]
fn suppliers_are_the_last_to_advertise_and_the_needed_ones() {
    let (mut neighbours, connections) = create_viewers(&vec![Advertisement::default(); 1_000]);
    neighbours.set_advertisement(Instant::ZERO, SessionId::from_index(7), Advertisement::default());
    neighbours.limit_suppliers(|id| id == ID);
    let suppliers = neighbours.list_suppliers(START, &connections);
    let indices: Vec<_> = suppliers.iter().map(|supplier| supplier.id.get_index()).collect();
    let expected: Vec<_> =
        [0, 7].into_iter().chain(1_001 - CandidateSet::CAPACITY..1_000).collect();
    assert_eq!(indices, expected);
}

#[test]
fn neighbour_is_due_when_it_is_added_and_after_each_interval_until_it_is_removed() {
    let (mut neighbours, interval) = (Neighbours::default(), Duration::from_secs(1));
    neighbours.add_neighbour(START, ID);
    for now in [START, START + interval] {
        assert_eq!(neighbours.take_due_neighbours(now)[..], [ID]);
        assert!(neighbours.take_advertisement_turn(now, ID, interval));
        assert!(neighbours.take_due_neighbours(now + interval / 2).is_empty());
    }
    neighbours.remove_neighbour(ID);
    assert!(neighbours.take_due_neighbours(START + interval * 9).is_empty());
}

#[test]
fn silent_neighbour_has_no_unmet_demand() {
    let mut advertisement = Advertisement::default();
    advertisement.unmet = Some(Demand { stripe: 1, value: 0 });
    let (neighbours, connections) = create_viewers(&[advertisement.clone()]);
    assert_eq!(neighbours.get_unmet_demand(START, &connections[ID]), advertisement.unmet);
    assert_eq!(
        neighbours.get_unmet_demand(START + Duration::from_secs(10), &connections[ID]),
        None
    );
}

#[test]
fn shorter_interval_advances_the_next_advertisement() {
    let mut neighbours = Neighbours::default();
    let mut take_turn = |millis, interval_ms| {
        neighbours.take_advertisement_turn(
            Instant::from_test_millis(millis),
            ID,
            Duration::from_millis(interval_ms),
        )
    };
    assert!(take_turn(0, 5_000));
    assert!(!take_turn(100, 5_000) && !take_turn(200, 300));
    assert!(take_turn(500, 300));
}

#[test]
fn ban_list_is_bounded_and_keeps_the_newest_keys() {
    let create_key =
        |index: u16| PublicKey(std::array::from_fn(|offset| index.to_le_bytes()[offset % 2]));
    let mut neighbours = Neighbours::default();
    (0..10_000).for_each(|index| neighbours.ban_key(create_key(index)));
    assert!((9_900..10_000).all(|index| neighbours.is_banned(&create_key(index))));
    assert!(!neighbours.is_banned(&create_key(0)) && !neighbours.is_banned(&create_key(10_000)));
}
