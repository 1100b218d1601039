use std::collections::BTreeSet;

use proptest::collection::vec;
use proptest::prelude::*;

use crate::membership::{Attempt, OriginSelector};
use crate::session::SessionId;
use crate::throttle::Throttle;
use crate::{Duration, Instant};

const ORIGIN_COUNT: usize = 10;
const TICK_MS: u64 = 50;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum OriginState {
    Live,
    Stalled,
    /// Refuses each probe and dial for `retry_after`.
    Busy,
    Down,
}

/// A selector whose origins answer pings, probes and dials within one tick.
struct Viewer {
    selector: OriginSelector,
    origins: [OriginState; ORIGIN_COUNT],
    /// The origins whose states each stalled origin knows.
    reported_indices: Vec<usize>,
    is_base_silent: bool,
    throttle: Throttle,
    retry_after: Duration,
    now: Instant,
    probes: Vec<usize>,
    dials: Vec<usize>,
}

impl Viewer {
    /// Creates a viewer that has joined, and has an empty list of dials.
    fn new(seed: u64) -> Self {
        let mut viewer = Self {
            selector: OriginSelector::new(fastrand::Rng::with_seed(seed)),
            origins: [OriginState::Live; ORIGIN_COUNT],
            reported_indices: Vec::new(),
            is_base_silent: false,
            throttle: Throttle::NONE,
            retry_after: Duration::from_secs(1),
            now: Instant::from_test_millis(0),
            probes: Vec::new(),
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
            let attempts = self.selector.poll_attempts(self.now, self.is_base_silent, ORIGIN_COUNT);
            self.now += Duration::from_millis(TICK_MS);
            let dials: Vec<_> = attempts.filter_map(|attempt| self.make_attempt(attempt)).collect();
            self.dials.extend(&dials);
            for index in ping.map(SessionId::get_index).into_iter().chain(dials) {
                if matches!(self.origins[index], OriginState::Live | OriginState::Stalled) {
                    self.answer_ping(index);
                }
            }
        }
    }

    fn answer_ping(&mut self, index: usize) {
        let id = SessionId::from_index(index as u16);
        let is_stalled = self.origins[index] == OriginState::Stalled;
        self.selector.handle_pong(self.now, id, is_stalled, self.throttle);
        let states = (self.reported_indices.iter())
            .filter(|&&other| is_stalled && other != index)
            .map(|&other| (other, self.origins[other] != OriginState::Stalled));
        self.selector.record_feed_states(id, states);
    }

    /// Returns the origin that `attempt` leads to a dial of.
    fn make_attempt(&mut self, attempt: Attempt) -> Option<usize> {
        let index = match attempt {
            Attempt::Dial(index) => return Some(index),
            Attempt::Probe(index) => index,
        };
        self.probes.push(index);
        if self.origins[index] == OriginState::Busy {
            self.selector.record_refusal(index, self.now + self.retry_after);
        }
        let is_accepted = matches!(self.origins[index], OriginState::Live | OriginState::Stalled);
        let has_feed = self.origins[index] == OriginState::Live;
        (is_accepted && self.selector.take_dial(self.now, has_feed)).then_some(index)
    }

    fn get_primary_index(&self) -> Option<usize> {
        self.selector.get_primary().map(SessionId::get_index)
    }
}

#[test]
fn join_probes_no_other_origin_while_its_connections_open() {
    let mut selector = OriginSelector::new(fastrand::Rng::with_seed(1));
    let count_attempts = |selector: &mut OriginSelector, millis| {
        selector.poll_attempts(Instant::from_test_millis(millis), true, ORIGIN_COUNT).count()
    };
    assert_eq!(count_attempts(&mut selector, 0), 2);
    selector.allow_setup(Instant::from_test_millis(0), Duration::from_millis(900));
    assert_eq!(count_attempts(&mut selector, 899), 0);
    assert!(count_attempts(&mut selector, 900) > 0);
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
fn primary_that_supplies_no_base_layer_is_replaced_at_once_if_most_origins_are_down() {
    let mut viewer = Viewer::new(1);
    viewer.run_for(10_000);
    let primary = viewer.get_primary_index().unwrap();
    // The origin before the last dialled one has the last turn.
    let other = (primary + ORIGIN_COUNT - 1) % ORIGIN_COUNT;
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Down; ORIGIN_COUNT], true);
    (viewer.origins[primary], viewer.origins[other]) = (OriginState::Live, OriginState::Live);
    viewer.selector.limit_primary_duration(viewer.now, Duration::ZERO);
    viewer.run_for(400);
    assert_eq!(viewer.get_primary_index(), Some(other));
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
fn long_stall_costs_a_transport_with_a_setup_one_connection_in_about_4_s() {
    let mut viewer = Viewer::new(1);
    viewer.selector.allow_setup(viewer.now, Duration::from_millis(900));
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Stalled; ORIGIN_COUNT], true);
    viewer.run_for(60_000);
    assert!(viewer.probes.len() <= ORIGIN_COUNT + 20, "{:?}", viewer.probes);
}

/// Requires that a viewer finds, within 3 s, the one origin at which the feed returns after 20 s.
/// The primary origin knows the states of the first `reported_count` origins.
fn check_partial_feed_return(setup_ms: u64, reported_count: usize) {
    for live_index in 0..ORIGIN_COUNT {
        let mut viewer = Viewer::new(1);
        viewer.reported_indices = (0..reported_count).collect();
        viewer.selector.allow_setup(viewer.now, Duration::from_millis(setup_ms));
        (viewer.origins, viewer.is_base_silent) = ([OriginState::Stalled; ORIGIN_COUNT], true);
        viewer.run_for(20_000);
        viewer.origins[live_index] = OriginState::Live;
        viewer.run_for(3_000);
        assert_eq!(viewer.get_primary_index(), Some(live_index), "the search takes over 3 s");
    }
}

#[test]
fn feed_that_the_primary_origin_reports_is_found_within_3_s() {
    check_partial_feed_return(0, ORIGIN_COUNT);
    check_partial_feed_return(900, ORIGIN_COUNT);
}

#[test]
fn feed_at_one_of_two_unreported_origins_is_found_within_3_s() {
    check_partial_feed_return(0, ORIGIN_COUNT - 2);
}

/// Known issue: after its first round, a search probes one unreported origin per 400 ms.
#[test]
#[should_panic(expected = "the search takes over 3 s")]
fn feed_that_returns_at_one_origin_is_found_within_3_s() {
    check_partial_feed_return(0, 0);
}

/// Known issue: without a report, a transport with a set-up tries one origin in about 4 s.
#[test]
#[should_panic(expected = "the search takes over 3 s")]
fn feed_that_returns_at_one_origin_is_found_within_3_s_by_a_browser() {
    check_partial_feed_return(900, 0);
}

#[test]
fn long_stall_costs_few_probes_to_origins_that_are_reported_to_lack_the_feed() {
    let mut viewer = Viewer::new(1);
    viewer.reported_indices = (0..ORIGIN_COUNT).collect();
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Stalled; ORIGIN_COUNT], true);
    viewer.run_for(60_000);
    assert!(viewer.probes.len() <= 90, "{} probes", viewer.probes.len());
}

#[test]
fn busy_origin_that_is_reported_to_have_the_feed_gets_no_early_probe() {
    let mut viewer = Viewer::new(1);
    viewer.reported_indices = (0..ORIGIN_COUNT).collect();
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Stalled; ORIGIN_COUNT], true);
    let busy_index = (viewer.get_primary_index().unwrap() + 1) % ORIGIN_COUNT;
    viewer.origins[busy_index] = OriginState::Busy;
    viewer.selector.record_refusal(busy_index, Instant::NEVER);
    viewer.run_for(20_000);
    assert!(!viewer.probes.contains(&busy_index), "{:?}", viewer.probes);
}

#[test]
fn rotation_dials_no_origin_without_the_feed() {
    let mut viewer = Viewer::new(1);
    let primary = viewer.get_primary_index().unwrap();
    viewer.origins = [OriginState::Stalled; ORIGIN_COUNT];
    viewer.origins[primary] = OriginState::Live;
    viewer.run_for(600_000);
    assert_eq!(viewer.get_primary_index(), Some(primary));
    assert!(viewer.dials.iter().all(|&index| index == primary), "{:?}", viewer.dials);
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
fn urgent_search_probes_every_origin_and_dials_none_that_is_silent() {
    let mut viewer = Viewer::new(1);
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Down; ORIGIN_COUNT], true);
    viewer.run_for(1_500);
    assert_eq!(BTreeSet::from_iter(&viewer.probes).len(), ORIGIN_COUNT);
    assert_eq!((viewer.get_primary_index(), viewer.dials.len()), (None, 0));
}

#[test]
fn urgent_search_repeats_each_probe_within_2_s() {
    let mut viewer = Viewer::new(1);
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Down; ORIGIN_COUNT], true);
    viewer.run_for(2_000);
    let count_probes = |index| viewer.probes.iter().filter(|other| *other == index).count();
    assert!(viewer.probes.iter().all(|index| count_probes(index) >= 2), "{:?}", viewer.probes);
    assert!((ORIGIN_COUNT..3 * ORIGIN_COUNT).contains(&viewer.probes.len()));
}

#[test]
fn suspected_primary_is_lost_only_with_an_unanswered_ping() {
    let mut viewer = Viewer::new(1);
    viewer.selector.suspect_primary();
    assert!(viewer.get_primary_index().is_some());
    let later = viewer.now + Duration::from_secs(2);
    assert!(viewer.selector.poll_ping(later, true, Duration::from_millis(200)).is_some());
    viewer.selector.suspect_primary();
    assert_eq!(viewer.get_primary_index(), None);
}

#[test]
fn busy_origin_gets_no_attempt_before_the_time_that_it_names() {
    let mut viewer = Viewer::new(1);
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Busy; ORIGIN_COUNT], true);
    (1..ORIGIN_COUNT).for_each(|index| viewer.selector.record_refusal(index, Instant::NEVER));
    viewer.run_for(20_000);
    assert!(viewer.probes.iter().all(|&index| index == 0) && viewer.dials.is_empty());
    assert!((15..=20).contains(&viewer.probes.len()), "{:?}", viewer.probes);
}

#[test]
fn viewer_that_ten_origins_refuse_retries_once_in_2_s_at_most() {
    let mut viewer = Viewer::new(1);
    (viewer.origins, viewer.is_base_silent) = ([OriginState::Busy; ORIGIN_COUNT], true);
    viewer.retry_after = Duration::from_secs(8);
    viewer.run_for(60_000);
    assert!(viewer.probes.len() <= 30, "{} probes in 60 s", viewer.probes.len());
    viewer.origins = [OriginState::Live; ORIGIN_COUNT];
    viewer.run_for(3_000);
    assert!(viewer.get_primary_index().is_some());
}

#[test]
fn throttle_outlasts_its_origin_and_limits_probes_and_replacements() {
    let mut viewer = Viewer::new(1);
    (viewer.throttle, viewer.is_base_silent) = (Throttle::from_factor(16.0), true);
    for _ in 0..600 {
        viewer.selector.limit_primary_duration(viewer.now, Duration::from_secs(3));
        viewer.run_for(100);
    }
    assert!(viewer.dials.len() <= 3, "{} dials in 60 s", viewer.dials.len());
    (viewer.origins, viewer.probes) = ([OriginState::Down; ORIGIN_COUNT], Vec::new());
    viewer.run_for(60_000);
    assert!((30..=60).contains(&viewer.probes.len()), "{} probes in 60 s", viewer.probes.len());
}

#[test]
fn join_that_no_origin_answers_slows_to_one_probe_in_2_s() {
    let selector = OriginSelector::new(fastrand::Rng::with_seed(1));
    let origins = [OriginState::Down; ORIGIN_COUNT];
    let mut viewer = Viewer { selector, origins, is_base_silent: true, ..Viewer::new(1) };
    viewer.run_for(20_000);
    viewer.probes.clear();
    viewer.run_for(60_000);
    assert!((25..=40).contains(&viewer.probes.len()), "{} probes in 60 s", viewer.probes.len());
}

#[test]
fn viewer_that_keeps_replacing_its_origin_can_still_recover_from_its_loss() {
    let mut viewer = Viewer::new(1);
    viewer.is_base_silent = true;
    for _ in 0..600 {
        viewer.selector.limit_primary_duration(viewer.now, Duration::ZERO);
        viewer.run_for(100);
    }
    assert!(viewer.dials.len() <= 4 + 60 / 4, "{} dials in 60 s", viewer.dials.len());
    let lost_index = viewer.get_primary_index().unwrap();
    viewer.origins[lost_index] = OriginState::Down;
    viewer.run_for(1_500);
    assert!(viewer.get_primary_index().is_some_and(|index| index != lost_index));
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
    fn primary_that_loses_its_feed_alone_is_replaced(seed: u64, is_next_down: bool) {
        let mut viewer = Viewer::new(seed);
        let stalled = viewer.get_primary_index().unwrap();
        // The next two origins in turn are down, and the primary one keeps answering meanwhile.
        if is_next_down {
            (2..4).for_each(|offset| viewer.origins[(stalled + offset) % ORIGIN_COUNT] = OriginState::Down);
        }
        (viewer.origins[stalled], viewer.is_base_silent) = (OriginState::Stalled, true);
        viewer.run_for(1_500);
        prop_assert!(viewer.get_primary_index().is_some_and(|index| index != stalled));
        prop_assert!(!viewer.selector.is_feed_stalled());
    }

    #[test]
    fn only_origin_with_the_feed_becomes_primary(seed: u64, live_index in 0..ORIGIN_COUNT) {
        let mut viewer = Viewer::new(seed);
        (viewer.origins, viewer.is_base_silent) = ([OriginState::Stalled; ORIGIN_COUNT], true);
        viewer.origins[live_index] = OriginState::Live;
        viewer.run_for(1_000);
        prop_assert_eq!(viewer.get_primary_index(), Some(live_index));
        prop_assert!(viewer.dials.len() <= 2);
    }

    #[test]
    fn dial_rate_is_bounded(seed: u64, phases in vec((prop::array::uniform10(prop_oneof![0..3_usize, Just(2)]), any::<bool>()), 30)) {
        let mut viewer = Viewer::new(seed);
        for (states, is_base_silent) in phases {
            viewer.origins = states.map(|state| [OriginState::Live, OriginState::Stalled, OriginState::Down][state]);
            viewer.is_base_silent = is_base_silent;
            viewer.run_for(1_000);
        }
        prop_assert!(viewer.probes.len() <= ORIGIN_COUNT + 30 * 3);
        prop_assert!(viewer.dials.len() <= 6 + 30 / 4);
    }
}
