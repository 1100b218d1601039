use proptest::collection::vec;
use proptest::prelude::*;

use crate::Instant;
use crate::allocation::Supplier;
use crate::membership::{Discovery, Urgency};
use crate::session::SessionId;
use crate::throttle::Throttle;
use crate::wire::{Advertisement, Reachability};

const ORIGIN: SessionId = SessionId::from_index(100);

fn create_discovery() -> Discovery {
    Discovery::new(fastrand::Rng::with_seed(1))
}

/// Polls every 50 ms for 200 s, and returns the receiver of each query.
fn list_queries(
    (urgency, prefers_open): (Urgency, bool),
    origin: Option<SessionId>,
    advertisements: &[Advertisement],
) -> Vec<SessionId> {
    let (mut discovery, suppliers) =
        (create_discovery(), Supplier::from_advertisements(advertisements));
    let poll_query = |now| {
        let id = discovery.poll_query(now, (urgency, prefers_open), origin, &suppliers)?;
        discovery.record_query(now, id, urgency);
        Some(id)
    };
    (0..200_000).step_by(50).map(Instant::from_test_millis).filter_map(poll_query).collect()
}

#[test]
fn throttle_limits_origin_queries_and_those_for_the_base_layer_least() {
    let count_queries = |factor, urgency| {
        let mut discovery = create_discovery();
        discovery.set_throttle(Throttle::from_factor(factor));
        let times = (0..60_000).step_by(50).map(Instant::from_test_millis);
        times.filter(|&now| discovery.take_origin_query(now, urgency)).count()
    };
    assert_eq!(count_queries(1.0, Urgency::Enhancement), 45);
    assert!((4..=12).contains(&count_queries(16.0, Urgency::Enhancement)));
    assert!(count_queries(16.0, Urgency::Base) >= 40);
}

#[test]
fn urgency_raises_the_query_rate_up_to_a_bound() {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    let [base, enhancement, none] = [Urgency::Base, Urgency::Enhancement, Urgency::None]
        .map(|urgency| list_queries((urgency, false), Some(ORIGIN), &advertisements).len());
    assert!(0 < none && none < enhancement && none < base && base < 2_000);
}

#[test]
fn viewer_without_neighbours_sends_its_origin_less_than_one_query_a_second() {
    let query_count = list_queries((Urgency::Base, false), Some(ORIGIN), &[]).len();
    assert!((100..150).contains(&query_count), "{query_count} queries in 200 s");
}

#[test]
fn queries_go_to_the_origin_and_mostly_to_large_relays() {
    let mut advertisements = vec![Advertisement::for_idle_uplink(0); 10];
    advertisements[1..].iter_mut().for_each(|advertisement| advertisement.budget_kbps = 500);
    let queries = list_queries((Urgency::Base, false), Some(ORIGIN), &advertisements);
    let count_queries = |id| queries.iter().filter(|&&other| other == id).count();
    assert!((1..queries.len() / 2).contains(&count_queries(ORIGIN)));
    assert!(count_queries(SessionId::from_index(0)) > 5 * count_queries(SessionId::from_index(1)));
}

#[test]
fn open_neighbours_get_most_queries_only_if_they_are_preferred() {
    let mut advertisements = [0; 4].map(Advertisement::for_idle_uplink);
    advertisements[0].reachability = Reachability::Open;
    let [preferred_share, plain_share] = [true, false].map(|prefers_open| {
        let queries = list_queries((Urgency::Enhancement, prefers_open), None, &advertisements);
        queries.iter().filter(|id| id.get_index() == 0).count() as f32 / queries.len() as f32
    });
    assert!(preferred_share > 0.65 && plain_share < 0.35, "{preferred_share} and {plain_share}");
}

#[test]
fn only_a_bounded_number_of_solicited_offers_is_followed() {
    let mut discovery = create_discovery();
    assert!(!discovery.accept_offer(ORIGIN, true));
    let offer_count = discovery.record_query(Instant::from_test_millis(0), ORIGIN, Urgency::Base);
    assert!(!discovery.accept_offer(SessionId::from_index(1), true));
    let accepted_count = (0..100).filter(|_| discovery.accept_offer(ORIGIN, true)).count();
    assert!((1..=usize::from(offer_count)).contains(&accepted_count));
}

proptest! {
    #[test]
    fn queries_go_to_known_neighbours_whatever_they_advertise(advertisements in vec(any::<Advertisement>(), 0..5), has_origin: bool) {
        let origin = has_origin.then_some(ORIGIN);
        let queries = list_queries((Urgency::None, false), origin, &advertisements);
        prop_assert_eq!(queries.is_empty(), advertisements.is_empty() && !has_origin);
        prop_assert!(queries.iter().all(|&id| Some(id) == origin || id.get_index() < advertisements.len()));
    }
}
