use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::membership::OriginSelector;
use crate::session::SessionId;
use crate::{Duration, Instant};

const ORIGIN_COUNT: usize = 10;
const TICK_MS: u64 = 50;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum OriginState {
    Live,
    Stalled,
    Down,
}

/// A selector whose origins answer pings and dials within one tick.
struct Viewer {
    selector: OriginSelector,
    origins: [OriginState; ORIGIN_COUNT],
    is_base_silent: bool,
    now: Instant,
    dials: Vec<usize>,
}

impl Viewer {
    /// Creates a viewer that has joined, and has an empty list of dials.
    fn new(seed: u64) -> Self {
        let mut viewer = Self {
            selector: OriginSelector::new(fastrand::Rng::with_seed(seed)),
            origins: [OriginState::Live; ORIGIN_COUNT],
            is_base_silent: false,
            now: Instant::from_test_millis(0),
            dials: Vec::new(),
        };
        viewer.run_for(3_000);
        assert_eq!(std::mem::take(&mut viewer.dials).len(), 2);
        viewer
    }

    fn run_for(&mut self, millis: u64) {
        for _ in 0..millis / TICK_MS {
            let ping =
                self.selector.poll_ping(self.now, self.is_base_silent, Duration::from_millis(200));
            let dials: Vec<_> =
                self.selector.poll_dials(self.now, self.is_base_silent, ORIGIN_COUNT).collect();
            self.now += Duration::from_millis(TICK_MS);
            self.dials.extend(&dials);
            for index in ping.map(SessionId::get_index).into_iter().chain(dials) {
                if self.origins[index] != OriginState::Down {
                    let is_stalled = self.origins[index] == OriginState::Stalled;
                    self.selector.handle_pong(
                        self.now,
                        SessionId::from_index(index as u16),
                        is_stalled,
                    );
                }
            }
        }
    }

    fn get_primary_index(&self) -> Option<usize> {
        self.selector.get_primary().map(SessionId::get_index)
    }
}

#[test]
fn answering_primary_is_kept_for_a_while_and_then_rotated() {
    let mut viewer = Viewer::new(1);
    let primary = viewer.get_primary_index();
    viewer.run_for(20_000);
    assert_eq!((viewer.get_primary_index(), viewer.dials.len()), (primary, 0));
    viewer.run_for(600_000);
    assert!((2..20).contains(&viewer.dials.len()), "{:?}", viewer.dials);
}

#[test]
fn stall_of_every_origin_causes_no_urgent_search() {
    let mut viewer = Viewer::new(1);
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Stalled; ORIGIN_COUNT], true);
    viewer.run_for(60_000);
    assert!(viewer.selector.is_feed_stalled());
    assert!(viewer.dials.len() < 40, "{:?}", viewer.dials);
}

#[test]
fn refused_token_pauses_dials_until_an_origin_accepts_it() {
    let mut viewer = Viewer::new(1);
    viewer.is_base_silent = true;
    viewer.selector.remove_origin(viewer.now, viewer.selector.get_primary().unwrap(), true);
    viewer.run_for(2_000);
    assert!(viewer.selector.is_unauthorized() && viewer.dials.is_empty());
    viewer.run_for(20_000);
    assert!(!viewer.selector.is_unauthorized() && viewer.get_primary_index().is_some());
}

#[test]
fn urgent_search_dials_every_origin() {
    let mut viewer = Viewer::new(1);
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Down; ORIGIN_COUNT], true);
    viewer.run_for(1_500);
    assert_eq!(BTreeSet::from_iter(&viewer.dials).len(), ORIGIN_COUNT);
    assert_eq!(viewer.get_primary_index(), None);
}

proptest! {
    #[test]
    fn only_surviving_origin_becomes_primary(seed: u64, survivor in 0..ORIGIN_COUNT, is_base_silent: bool) {
        let mut viewer = Viewer::new(seed);
        (viewer.origins, viewer.is_base_silent) = ([OriginState::Down; ORIGIN_COUNT], is_base_silent);
        viewer.origins[survivor] = OriginState::Live;
        viewer.run_for(if is_base_silent { 1_500 } else { 10_000 });
        prop_assert_eq!(viewer.get_primary_index(), Some(survivor));
    }

    #[test]
    fn primary_that_loses_its_feed_alone_is_replaced(seed: u64) {
        let mut viewer = Viewer::new(seed);
        let stalled = viewer.get_primary_index().unwrap();
        (viewer.origins[stalled], viewer.is_base_silent) = (OriginState::Stalled, true);
        viewer.run_for(1_500);
        prop_assert!(viewer.get_primary_index().is_some_and(|index| index != stalled));
        prop_assert!(!viewer.selector.is_feed_stalled());
    }

    #[test]
    fn dial_rate_is_bounded(seed: u64, phases in vec((prop::array::uniform10(prop_oneof![0..3_usize, Just(2)]), any::<bool>()), 30)) {
        let mut viewer = Viewer::new(seed);
        for (states, is_base_silent) in phases {
            viewer.origins = states.map(|state| [OriginState::Live, OriginState::Stalled, OriginState::Down][state]);
            viewer.is_base_silent = is_base_silent;
            viewer.run_for(1_000);
        }
        prop_assert!(viewer.dials.len() <= ORIGIN_COUNT + 30 * 3);
    }
}
