use proptest::collection::vec;
use proptest::prelude::*;

use super::neighbours::create_viewers;
use crate::allocation::{Need, Supplier};
use crate::connection::{ConnectionTable, PeerKind};
use crate::membership::{Introducer, Neighbours, OfferContext};
use crate::session::{Contact, PublicKey, SessionId};
use crate::stream::Layout;
use crate::wire::{Advertisement, Query, Reachability};
use crate::{Duration, Instant};

const START: Instant = Instant::from_test_millis(0);
const HORIZON: Duration = Duration::from_secs(2);
const ASKER: SessionId = SessionId::from_index(0);

/// An introducer with one viewer for each advertisement, of which the first is [`ASKER`].
struct Fixture {
    introducer: Introducer,
    neighbours: Neighbours,
    connections: ConnectionTable,
    now: Instant,
    ineligible_index: Option<usize>,
    suspect_silence_ms: Option<u16>,
}

impl Fixture {
    fn new(advertisements: &[Advertisement]) -> Self {
        let (neighbours, connections) = create_viewers(advertisements);
        let introducer = Introducer::new(fastrand::Rng::with_seed(1));
        Self {
            introducer,
            neighbours,
            connections,
            now: START,
            ineligible_index: None,
            suspect_silence_ms: None,
        }
    }

    /// Returns the session indices of the offers for `stripe`.
    fn select_offers(
        &mut self,
        stripe: usize,
        reachability: Reachability,
        count: u8,
    ) -> Vec<usize> {
        let contact = Contact { key: PublicKey([0; 32]), locator: ([192, 0, 2, 1], 7000).into() };
        let context = OfferContext {
            now: self.now,
            connections: &self.connections,
            layout: Layout::default(),
            horizon: HORIZON,
            servers: &[],
            find_contact: &|id, _| {
                (Some(id.get_index()) != self.ineligible_index).then_some(contact)
            },
        };
        let demand = Need::for_leaf(stripe).get_demand();
        let query = Query {
            demand,
            subtree_size: 1,
            reachability,
            offer_count: count,
            suspect_silence_ms: self.suspect_silence_ms,
        };
        let offers = self.introducer.select_offers(&context, &mut self.neighbours, ASKER, &query);
        offers.iter().map(|offer| offer.id.get_index()).collect()
    }
}

#[test]
fn offers_are_the_cheapest_viewers_other_than_the_asker() {
    let mut fixture =
        Fixture::new(&[0, 6_000, 0, 2_000, 4_000].map(Advertisement::for_idle_uplink));
    fixture.connections.insert_established(START, SessionId::from_index(2), PeerKind::Origin);
    assert_eq!(fixture.select_offers(0, Reachability::Cone, 2), [3, 4]);
}

#[test]
fn ineligible_viewer_does_not_use_up_an_offer() {
    let mut fixture = Fixture::new(&[0, 0, 2_000, 4_000].map(Advertisement::for_idle_uplink));
    fixture.ineligible_index = Some(1);
    assert_eq!(fixture.select_offers(0, Reachability::Cone, 2), [2, 3]);
}

#[test]
fn last_slot_of_the_best_offer_is_not_offered_again() {
    let mut advertisements = [0, 0, 3_000].map(Advertisement::for_idle_uplink);
    advertisements[1].spare_kbps = Need::for_leaf(0).rate.as_kbps() as u32 + 1;
    let mut fixture = Fixture::new(&advertisements);
    assert_eq!(fixture.select_offers(0, Reachability::Cone, 2), [1, 2]);
    assert_eq!(fixture.select_offers(0, Reachability::Cone, 2), [2]);
}

#[test]
fn holder_without_room_for_a_grant_is_offered_last_and_for_the_base_layer_only() {
    let mut advertisements = [0, 0, 2_000].map(Advertisement::for_idle_uplink);
    advertisements[1].spare_kbps = 100;
    let mut fixture = Fixture::new(&advertisements);
    assert_eq!(fixture.select_offers(1, Reachability::Cone, 4), [2]);
    assert_eq!(fixture.select_offers(0, Reachability::Cone, 4), [2, 1]);
}

#[test]
fn open_asker_without_another_offer_is_referred_to_one_open_holder() {
    let mut advertisements = [8_000; 5].map(Advertisement::for_idle_uplink);
    advertisements[1] = Advertisement::default();
    advertisements[..4].iter_mut().for_each(|other| other.reachability = Reachability::Open);
    let mut fixture = Fixture::new(&advertisements);
    for _ in 0..20 {
        assert!(matches!(fixture.select_offers(1, Reachability::Open, 3)[..], [2 | 3]));
    }
    assert!(fixture.select_offers(1, Reachability::Cone, 3).is_empty());
    advertisements[4].price = 0;
    assert_eq!(Fixture::new(&advertisements).select_offers(1, Reachability::Open, 3), [4]);
}

#[test]
fn recently_heard_viewer_precedes_a_cheaper_one_for_the_base_layer_only() {
    let mut fixture = Fixture::new(&[0, 0, 1_000].map(Advertisement::for_idle_uplink));
    fixture.now += Duration::from_secs(1);
    fixture.connections.insert_established(fixture.now, SessionId::from_index(2), PeerKind::Viewer);
    assert_eq!(fixture.select_offers(0, Reachability::Cone, 2), [2, 1]);
    assert_eq!(fixture.select_offers(1, Reachability::Cone, 2), [1, 2]);
}

#[test]
fn viewer_heard_since_the_failure_of_the_asker_precedes_any_cheaper_one() {
    let mut fixture = Fixture::new(&[0, 0, 8_000].map(Advertisement::for_idle_uplink));
    fixture.now += Duration::from_secs(1);
    fixture.connections.insert_established(fixture.now, SessionId::from_index(2), PeerKind::Viewer);
    for (suspect_silence_ms, expected) in [(800, [2, 1]), (1_200, [1, 2])] {
        fixture.suspect_silence_ms = Some(suspect_silence_ms);
        assert_eq!(fixture.select_offers(0, Reachability::Cone, 2), expected);
    }
}

proptest! {
    #[test]
    fn offers_are_reachable_and_affordable_or_a_referral_whatever_is_advertised(
        advertisements in vec(any::<Advertisement>(), 1..20),
        stripe in 0..2_usize,
        count in 0..8_u8,
    ) {
        let (reachability, need) = (advertisements[0].reachability, Need::for_leaf(stripe));
        let is_eligible = |&index: &usize| {
            let supplier = Supplier::new(ASKER, &advertisements[index]);
            let is_holder = stripe == 0 && supplier.get_request_cost(&need, HORIZON).is_some();
            index != ASKER.get_index()
                && supplier.advertisement.reachability.can_reach(reachability)
                && (supplier.get_ask(&need).is_some() || is_holder)
        };
        let offers = Fixture::new(&advertisements).select_offers(stripe, reachability, count);
        let mut expected: Vec<_> = (0..advertisements.len()).filter(is_eligible).collect();
        let mut max_count = count.min(4);
        if expected.is_empty() && stripe > 0 && reachability == Reachability::Open {
            expected.extend((1..advertisements.len()).filter(|&index| {
                let holder = &advertisements[index];
                holder.reachability == Reachability::Open && holder.get_lag(stripe).is_some()
            }));
            max_count = count.min(1);
        }
        prop_assert!(offers.iter().all(|index| expected.contains(index)));
        prop_assert_eq!(offers.len(), expected.len().min(max_count.into()));
    }
}
