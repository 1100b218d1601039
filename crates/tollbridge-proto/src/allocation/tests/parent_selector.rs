use proptest::collection::vec;
use proptest::prelude::*;

use super::PLAYOUT_DELAY;
use crate::allocation::{Need, ParentSelector, Supplier};
use crate::parameters::Deadlines;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Advertisement, PeerTag, StripeSet, TreePath};
use crate::{Duration, Instant};

const STRIPE: usize = 1;
const CHEAP: SessionId = SessionId::from_index(0);
const EXPENSIVE: SessionId = SessionId::from_index(1);

/// A selector that needs [`STRIPE`], and the advertisements of [`CHEAP`] and [`EXPENSIVE`].
struct Viewer {
    selector: ParentSelector,
    advertisements: Vec<Advertisement>,
    need: Need,
    now: Instant,
}

impl Viewer {
    fn new() -> Self {
        Self {
            selector: ParentSelector::new(fastrand::Rng::with_seed(1)),
            advertisements: [0, 3_000].map(Advertisement::for_idle_uplink).to_vec(),
            need: Need::for_leaf(STRIPE),
            now: Instant::from_test_millis(0),
        }
    }

    /// Creates a viewer whose parent is [`CHEAP`].
    fn with_parent() -> Self {
        let mut viewer = Self::new();
        assert_eq!(viewer.place_bid(), Some(CHEAP));
        assert!(
            !viewer
                .selector
                .handle_grant(viewer.now, CHEAP, STRIPE, &TreePath::default())
                .unwrap()
                .is_parent_change
        );
        viewer.drain_changed();
        viewer
    }

    /// Returns the receiver of a new bid.
    fn place_bid(&mut self) -> Option<SessionId> {
        let deadlines =
            Deadlines { stream_time: Duration::from_secs(60), playout_delay: PLAYOUT_DELAY };
        let mut suppliers = Supplier::from_advertisements(&self.advertisements);
        let has_bid =
            self.selector.place_bid(self.now, &deadlines, (&self.need, 0), &mut suppliers);
        self.selector.get_bid_receiver(self.need.stripe).filter(|_| has_bid)
    }

    fn drain_changed(&mut self) -> Vec<SessionId> {
        std::iter::from_fn(|| self.selector.poll_changed_supplier()).collect()
    }

    fn record_deliveries(&mut self, count: usize, is_on_time: bool) {
        (0..count).for_each(|_| self.selector.record_delivery(STRIPE, is_on_time));
    }
}

#[test]
fn only_the_receiver_of_the_one_pending_bid_can_grant() {
    let mut viewer = Viewer::new();
    assert_eq!(viewer.place_bid(), Some(CHEAP));
    assert_eq!(viewer.place_bid(), None);
    assert_eq!(
        viewer.selector.handle_grant(viewer.now, EXPENSIVE, STRIPE, &TreePath::default()),
        None
    );
    assert!(
        viewer.selector.handle_grant(viewer.now, CHEAP, STRIPE, &TreePath::default()).is_some()
    );
    let renewal = viewer.selector.build_bid(CHEAP, &Need::for_leaf(STRIPE), false).unwrap();
    assert_eq!((renewal.max_price, renewal.first_chunk), (None, None));
}

#[test]
fn second_stripe_avoids_a_parent_whose_window_it_would_share() {
    for (has_window, expected) in [(false, CHEAP), (true, EXPENSIVE)] {
        let mut viewer = Viewer::with_parent();
        viewer.advertisements[EXPENSIVE.get_index()].price = 500;
        let mut suppliers = Supplier::from_advertisements(&viewer.advertisements);
        for supplier in &mut suppliers {
            (supplier.has_window, supplier.round_trip) = (has_window, Duration::from_millis(100));
        }
        let deadlines =
            Deadlines { stream_time: Duration::from_secs(60), playout_delay: PLAYOUT_DELAY };
        let need = Need::for_leaf(STRIPE + 1);
        assert!(viewer.selector.place_bid(viewer.now, &deadlines, (&need, 0), &mut suppliers));
        assert_eq!(viewer.selector.get_bid_receiver(need.stripe), Some(expected));
    }
}

#[test]
fn relay_becomes_a_seed_only_when_it_lacks_a_working_parent() {
    let mut viewer = Viewer::with_parent();
    viewer.need.expected_subtree_size = 4.0;
    viewer.now += Duration::from_secs(60);
    viewer.advertisements[CHEAP.get_index()].price = 3_000;
    viewer.advertisements[EXPENSIVE.get_index()].unseeded.insert(STRIPE);
    assert_eq!(viewer.place_bid(), None);
    viewer.selector.set_responsive(STRIPE, false);
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
}

#[test]
fn refused_base_bid_is_repeated_sooner_than_another() {
    for (stripe, expected) in [(0, CHEAP), (STRIPE, EXPENSIVE)] {
        let mut viewer = Viewer { need: Need::for_leaf(stripe), ..Viewer::new() };
        assert_eq!(viewer.place_bid(), Some(CHEAP));
        viewer.selector.handle_revocation(viewer.now, CHEAP, stripe, false);
        viewer.now += Duration::from_millis(400);
        assert_eq!(viewer.place_bid(), Some(expected));
    }
}

#[test]
fn failed_parent_gets_a_bid_soon_only_if_its_replacement_carries_another_epoch() {
    for (foreign_id, expected) in [(EXPENSIVE, Some(CHEAP)), (SessionId::from_index(2), None)] {
        let mut viewer = Viewer::with_parent();
        viewer.selector.set_responsive(STRIPE, false);
        assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
        viewer.selector.handle_grant(viewer.now, EXPENSIVE, STRIPE, &TreePath::default());
        viewer.selector.set_responsive(STRIPE, false);
        viewer.selector.record_foreign_epoch(viewer.now, foreign_id);
        assert_eq!(viewer.place_bid(), None);
        viewer.now += Duration::from_secs(1);
        viewer.selector.record_foreign_epoch(viewer.now, foreign_id);
        assert_eq!(viewer.place_bid(), expected);
    }
}

#[test]
fn only_a_new_bid_of_the_own_supplier_crosses() {
    let mut viewer = Viewer::new();
    assert_eq!(viewer.place_bid(), Some(CHEAP));
    let bid = viewer.selector.build_bid(CHEAP, &viewer.need, true).unwrap();
    assert!(viewer.selector.is_crossing_bid(CHEAP, &bid));
    assert!(!viewer.selector.is_crossing_bid(EXPENSIVE, &bid));
    viewer.selector.handle_grant(viewer.now, CHEAP, STRIPE, &TreePath::default());
    assert!(viewer.selector.is_crossing_bid(CHEAP, &bid));
    let renewal = viewer.selector.build_bid(CHEAP, &viewer.need, true).unwrap();
    assert!(!viewer.selector.is_crossing_bid(CHEAP, &renewal));
}

#[test]
fn refusal_and_timeout_back_a_supplier_off_for_a_while() {
    let mut viewer = Viewer::new();
    viewer.place_bid();
    assert!(viewer.selector.handle_revocation(viewer.now, CHEAP, STRIPE, false).is_some());
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
    assert_eq!(viewer.selector.expire_bid(viewer.now, STRIPE), None);
    let sent_at = viewer.now;
    viewer.now += Duration::from_millis(300);
    assert_eq!(viewer.selector.expire_bid(viewer.now, STRIPE), Some((EXPENSIVE, sent_at)));
    assert_eq!(viewer.place_bid(), None);
    viewer.now += Duration::from_secs(5);
    assert_eq!(viewer.place_bid(), Some(CHEAP));
}

#[test]
fn working_parent_is_left_only_for_a_large_gain_and_not_at_once() {
    let mut viewer = Viewer::with_parent();
    viewer.advertisements = [3_000, 0].map(Advertisement::for_idle_uplink).to_vec();
    assert_eq!(viewer.place_bid(), None);
    viewer.now += Duration::from_secs(10);
    viewer.advertisements[0].price = 100;
    assert_eq!(viewer.place_bid(), None);
    viewer.advertisements[0].price = 3_000;
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
    assert!(viewer.selector.has_working_parent(STRIPE));
}

#[test]
fn base_layer_moves_only_to_a_similar_lag_soon_after_a_forced_move() {
    let deadlines =
        Deadlines { stream_time: Duration::from_secs(60), playout_delay: PLAYOUT_DELAY };
    for (stripe, subtree_size, lag_ms, (is_forced, age_s), expected) in [
        (0, 2, 200, (true, 5), true),
        (0, 2, 220, (true, 5), false),
        (0, 1, 400, (true, 5), true),
        (0, 1, 420, (true, 5), false),
        (0, 1, 420, (true, 10), true),
        (0, 1, 420, (false, 5), true),
        (0, 2, 220, (true, 10), true),
        (0, 2, 420, (true, 10), false),
        (0, 2, 420, (false, 5), false),
        (1, 2, 420, (true, 5), true),
    ] {
        let Viewer { mut selector, mut advertisements, now, .. } = Viewer::new();
        let need = Need { subtree_size, lag: Duration::from_millis(300), ..Need::for_leaf(stripe) };
        let place_bid = |selector: &mut ParentSelector, now, advertisements: &[Advertisement]| {
            let mut suppliers = Supplier::from_advertisements(advertisements);
            selector.place_bid(now, &deadlines, (&need, 0), &mut suppliers)
        };
        for _ in 0..=u8::from(is_forced) {
            selector.release_parent(now, stripe);
            place_bid(&mut selector, now, &advertisements);
            selector.handle_grant(now, CHEAP, stripe, &TreePath::default()).unwrap();
        }
        for (advertisement, (price, lag_ms)) in
            advertisements.iter_mut().zip([(1_400, 200), (0, lag_ms)])
        {
            advertisement.price = price;
            advertisement.set_lag(stripe, Duration::from_millis(lag_ms));
        }
        let has_bid = place_bid(&mut selector, now + Duration::from_secs(age_s), &advertisements);
        assert_eq!(has_bid, expected, "stripe {stripe}, {subtree_size} peers, lag {lag_ms} ms");
    }
}

#[test]
fn parent_with_a_low_delivery_ratio_is_replaced_and_backed_off() {
    let mut viewer = Viewer::with_parent();
    viewer.record_deliveries(1, false);
    assert!(viewer.selector.has_working_parent(STRIPE));
    viewer.record_deliveries(15, false);
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
    assert!(
        viewer
            .selector
            .handle_grant(viewer.now, EXPENSIVE, STRIPE, &TreePath::default())
            .unwrap()
            .is_parent_change
    );
    assert!(viewer.drain_changed().contains(&CHEAP));
    viewer.now += Duration::from_secs(5);
    assert_eq!(viewer.place_bid(), None);
}

#[test]
fn failed_parent_cannot_reset_its_delivery_ratio_by_a_revocation() {
    let mut viewer = Viewer::with_parent();
    viewer.record_deliveries(15, false);
    viewer.selector.handle_revocation(viewer.now, CHEAP, STRIPE, false);
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
}

#[test]
fn delivery_ratio_outlasts_a_revocation_and_a_new_session() {
    let key = PublicKey([7; 32]);
    let mut viewer = Viewer::with_parent();
    viewer.record_deliveries(2, false);
    viewer.selector.handle_revocation(viewer.now, CHEAP, STRIPE, false);
    viewer.selector.remove_supplier(viewer.now, CHEAP, key);
    viewer.selector.add_supplier(CHEAP, key);
    viewer.now += Duration::from_secs(2);
    assert_eq!(viewer.place_bid(), Some(CHEAP));
    viewer.selector.handle_grant(viewer.now, CHEAP, STRIPE, &TreePath::default());
    assert!(viewer.selector.has_working_parent(STRIPE));
    viewer.record_deliveries(4, false);
    assert!(!viewer.selector.has_working_parent(STRIPE));
}

#[test]
fn backoff_follows_the_key_and_not_the_session_identifier() {
    for (new_key, expected) in [(7, EXPENSIVE), (8, CHEAP)] {
        let mut viewer = Viewer::with_parent();
        viewer.record_deliveries(15, false);
        viewer.selector.remove_supplier(viewer.now, CHEAP, PublicKey([7; 32]));
        viewer.selector.add_supplier(CHEAP, PublicKey([new_key; 32]));
        viewer.now += Duration::from_secs(10);
        assert_eq!(viewer.place_bid(), Some(expected));
    }
}

#[test]
fn draining_parent_stays_while_the_viewer_bids_elsewhere() {
    let mut viewer = Viewer::with_parent();
    viewer.selector.handle_revocation(viewer.now, CHEAP, STRIPE, true);
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
    assert!(viewer.selector.is_parent(STRIPE, CHEAP));
}

#[test]
fn child_of_a_draining_parent_does_not_move_to_its_sibling() {
    let [parent_tag, sibling_tag] = [1, 2].map(|byte| PeerTag::from(&PublicKey([byte; 32])));
    let own_path = TreePath::default().append_tag(parent_tag);
    for (sibling_path, expected) in [(own_path.clone(), CHEAP), (TreePath::default(), EXPENSIVE)] {
        let mut viewer = Viewer::with_parent();
        viewer.selector.set_path(viewer.now, STRIPE, &own_path, false);
        viewer.selector.handle_revocation(viewer.now, CHEAP, STRIPE, true);
        assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
        let path = sibling_path.append_tag(sibling_tag);
        viewer.selector.handle_grant(viewer.now, EXPENSIVE, STRIPE, &path);
        assert!(viewer.selector.is_parent(STRIPE, expected));
    }
}

#[test]
fn loop_ends_the_subscription() {
    let mut viewer = Viewer::with_parent();
    viewer.selector.set_path(viewer.now, STRIPE, &TreePath::default(), true);
    assert_eq!(viewer.drain_changed(), [CHEAP]);
    assert_eq!(viewer.place_bid(), Some(EXPENSIVE));
}

#[test]
fn credit_only_advances_and_a_release_tells_the_parent() {
    let mut viewer = Viewer::with_parent();
    viewer.selector.advance_credit(STRIPE, 500);
    viewer.selector.advance_credit(STRIPE, 400);
    assert_eq!(viewer.selector.get_push_start(STRIPE, true), Some(500));
    assert_eq!(viewer.drain_changed(), [CHEAP]);
    viewer.selector.retain_stripes(viewer.now, StripeSet::EMPTY);
    assert_eq!(viewer.drain_changed(), [CHEAP]);
    assert_eq!(viewer.selector.build_bid(CHEAP, &Need::for_leaf(STRIPE), true), None);
}

proptest! {
    #[test]
    fn bid_covers_the_ask_and_never_exceeds_the_value(
        steps in vec((vec(any::<Advertisement>(), 4), 0..5_u8, 0..4_u16, 0..4_000_u64), 1..20),
    ) {
        let (mut viewer, need) = (Viewer::new(), Need::for_leaf(STRIPE));
        for (advertisements, operation, index, elapsed_ms) in steps {
            viewer.advertisements = advertisements;
            viewer.now += Duration::from_millis(elapsed_ms);
            viewer.selector.expire_bid(viewer.now, STRIPE);
            if let Some(id) = viewer.place_bid() {
                let ask = Supplier::new(id, &viewer.advertisements[id.get_index()]).get_ask(&need).unwrap();
                let max_price = viewer.selector.build_bid(id, &need, true).unwrap().max_price.unwrap();
                prop_assert!((ask..=need.value).contains(&max_price), "ask {}, max_price {}", ask, max_price);
                prop_assert!(!viewer.selector.is_parent(STRIPE, id) && viewer.drain_changed().contains(&id));
            }
            let id = SessionId::from_index(index);
            match (operation, viewer.selector.get_bid_receiver(STRIPE)) {
                (0, _) => {
                    viewer.selector.remove_supplier(viewer.now, id, PublicKey([index as u8; 32]));
                    prop_assert!(viewer.selector.build_bid(id, &need, true).is_none() && !viewer.drain_changed().contains(&id));
                }
                (1, _) => _ = viewer.selector.handle_revocation(viewer.now, id, STRIPE, false),
                (_, receiver) => _ = viewer.selector.handle_grant(viewer.now, receiver.unwrap_or(id), STRIPE, &TreePath::default()),
            }
        }
    }
}
