use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::{Need, Supplier};
use crate::connection::{ConnectionTable, PeerKind};
use crate::membership::Neighbours;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Advertisement, Reachability};
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const PLAYOUT_DELAY: Duration = Duration::from_secs(2);
const ASKER: SessionId = SessionId::from_index(0);

/// One viewer for each advertisement, of which the first is [`ASKER`].
#[derive(Default)]
struct Introducer {
    neighbours: Neighbours,
    connections: ConnectionTable,
}

impl Introducer {
    fn new(advertisements: &[Advertisement]) -> Self {
        let mut introducer = Self::default();
        for (id, advertisement) in (0..).map(SessionId::from_index).zip(advertisements) {
            introducer.connections.insert_established(START, id, PeerKind::Viewer);
            introducer.neighbours.set_advertisement(id, advertisement.clone());
        }
        introducer
    }

    /// Returns the session indices of the offers for the base layer.
    fn select_offers(&mut self, reachability: Reachability, count: usize) -> Vec<usize> {
        let offers = self.neighbours.select_offers(
            START,
            &self.connections,
            (ASKER, reachability),
            (&Need::for_leaf(0), PLAYOUT_DELAY),
            (count, &mut fastrand::Rng::with_seed(1)),
        );
        offers.iter().map(|(id, _)| id.get_index()).collect()
    }

    fn list_suppliers(&self, now: Instant) -> Vec<usize> {
        let suppliers = self.neighbours.list_suppliers(now, &self.connections);
        suppliers.iter().map(|supplier| supplier.id.get_index()).collect()
    }
}

#[test]
fn removed_unresponsive_and_silent_neighbours_are_no_suppliers() {
    let mut introducer = Introducer::new(&[0; 3].map(Advertisement::for_idle_uplink));
    introducer.neighbours.remove_neighbour(SessionId::from_index(1));
    introducer.connections[SessionId::from_index(2)].record_timeout(START);
    assert_eq!(introducer.list_suppliers(START), [0]);
    assert_eq!(introducer.list_suppliers(START + Duration::from_secs(10)), [0; 0]);
}

#[test]
fn offers_are_the_cheapest_viewers_other_than_the_asker() {
    let mut introducer =
        Introducer::new(&[0, 6_000, 0, 2_000, 4_000].map(Advertisement::for_idle_uplink));
    introducer.connections.insert_established(START, SessionId::from_index(2), PeerKind::Origin);
    assert_eq!(introducer.select_offers(Reachability::Cone, 2), [3, 4]);
}

#[test]
fn last_slot_of_the_best_offer_is_not_offered_again() {
    let mut advertisements = [0, 0, 3_000].map(Advertisement::for_idle_uplink);
    advertisements[1].spare_kbps = Need::for_leaf(0).rate.as_kbps() as u32 + 1;
    let mut introducer = Introducer::new(&advertisements);
    assert_eq!(introducer.select_offers(Reachability::Cone, 2), [1, 2]);
    assert_eq!(introducer.select_offers(Reachability::Cone, 2), [2]);
}

#[test]
fn shorter_interval_advances_the_next_advertisement() {
    let mut neighbours = Neighbours::default();
    let mut take_turn = |millis, interval_ms| {
        neighbours.take_advertisement_turn(
            Instant::from_test_millis(millis),
            ASKER,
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

proptest! {
    #[test]
    fn offers_are_reachable_and_affordable_whatever_is_advertised(advertisements in vec(any::<Advertisement>(), 1..20), count in 0..5_usize) {
        let reachability = advertisements[0].reachability;
        let is_eligible = |&index: &usize| {
            let advertisement = &advertisements[index];
            index != ASKER.get_index()
                && advertisement.reachability.can_reach(reachability)
                && Supplier::new(ASKER, advertisement).get_ask(&Need::for_leaf(0)).is_some()
        };
        let offers = Introducer::new(&advertisements).select_offers(reachability, count);
        prop_assert!(offers.iter().all(is_eligible));
        prop_assert_eq!(offers.len(), (0..advertisements.len()).filter(is_eligible).count().min(count));
    }
}
