//! Tests of the budget of the layers, and of its probe timer.

use super::super::budget::{Measurement, RateBudget};
use super::super::dispersion::Estimate;
use super::START;
use crate::link::{Link, LinkLoad};
use crate::{Bitrate, Duration, Instant};

const LOW_KBPS: u64 = 1_500;
const HIGH_KBPS: u64 = 2_800;

struct Viewer {
    budget: RateBudget,
    now: Instant,
}

impl Viewer {
    fn new() -> Self {
        Self { budget: RateBudget::default(), now: START }
    }

    /// Runs one update with layers of `kbps`, and an estimate of `estimate_kbps` if there is one.
    fn update(&mut self, kbps: u64, estimate_kbps: Option<u64>, is_congested: bool) {
        self.now += Link::UPDATE_INTERVAL;
        let rate = Bitrate::from_kbps(kbps);
        let next_layer = (kbps < HIGH_KBPS).then(|| Bitrate::from_kbps(HIGH_KBPS));
        let load = LinkLoad { subscribed: rate, received: rate, next_layer, ..LinkLoad::default() };
        let estimate = estimate_kbps
            .map(|kbps| Estimate { rate: Bitrate::from_kbps(kbps), is_confirmed: true });
        let capacity = estimate.map_or(rate, |estimate| estimate.rate);
        let measurement = Measurement { capacity, estimate, is_congested, has_shared_queue: false };
        self.budget.update(self.now, &load, measurement);
    }

    /// Adds the high layer, and loses it in an overload.
    fn fail_upgrade(&mut self, estimate_kbps: Option<u64>) {
        self.update(HIGH_KBPS, estimate_kbps, true);
        self.update(LOW_KBPS, estimate_kbps, false);
    }

    /// Returns the whole seconds until the high layer is allowed.
    fn measure_wait_s(&mut self, estimate_kbps: Option<u64>) -> u64 {
        let started_at = self.now;
        self.update(LOW_KBPS, estimate_kbps, false);
        while self.budget.get_upgrade_limit().as_kbps() < HIGH_KBPS {
            assert!(self.now - started_at < Duration::from_secs(200), "no upgrade in 200 s");
            self.update(LOW_KBPS, estimate_kbps, false);
        }
        (self.now - started_at).as_millis() / 1_000
    }
}

#[test]
fn budget_multiplies_the_rate_without_a_bottleneck_and_follows_the_estimate_of_one() {
    for (estimate_kbps, expected_kbps) in [(None, 6_000), (Some(2_000), 1_940)] {
        let mut viewer = Viewer::new();
        viewer.update(LOW_KBPS, estimate_kbps, false);
        assert_eq!(viewer.budget.get_upgrade_limit().as_kbps(), expected_kbps);
    }
}

#[test]
fn estimate_that_stays_confirmed_still_allows_a_probe_within_30_s() {
    assert_eq!(Viewer::new().measure_wait_s(Some(2_000)), 25);
}

#[test]
fn congestion_at_the_present_rate_postpones_the_probe() {
    let mut viewer = Viewer::new();
    for update_index in 0..600 {
        viewer.update(LOW_KBPS, Some(1_600), update_index % 100 == 0);
        assert!(viewer.budget.get_upgrade_limit().as_kbps() < HIGH_KBPS);
    }
}

#[test]
fn wait_for_a_failed_layer_grows_unless_the_estimate_has_headroom() {
    let mut viewer = Viewer::new();
    let cases = [(3_000, 25), (3_000, 50), (3_000, 100), (3_000, 100), (3_500, 2)];
    for (estimate_kbps, expected_s) in cases {
        viewer.fail_upgrade(Some(3_000));
        assert_eq!(viewer.measure_wait_s(Some(estimate_kbps)), expected_s);
    }
}

#[test]
fn only_lasting_headroom_ends_the_wait() {
    for (headroom_ms, expected) in [(1_500, false), (2_500, true)] {
        let (mut viewer, mut is_allowed) = (Viewer::new(), false);
        viewer.fail_upgrade(Some(3_000));
        while viewer.now - START < Duration::from_secs(12) {
            let has_headroom = (viewer.now - START).as_millis() % 3_000 < headroom_ms;
            viewer.update(LOW_KBPS, Some(if has_headroom { 3_900 } else { 2_950 }), false);
            is_allowed |= viewer.budget.get_upgrade_limit().as_kbps() >= HIGH_KBPS;
        }
        assert_eq!(is_allowed, expected, "headroom for {headroom_ms} ms in every 3 s");
    }
}

#[test]
fn failure_delays_no_lower_layer() {
    let mut viewer = Viewer::new();
    viewer.fail_upgrade(Some(3_000));
    // A drop during the overload would be a failure of the lower layer.
    while viewer.now - START < Duration::from_secs(3) {
        viewer.update(LOW_KBPS, Some(3_000), false);
    }
    viewer.update(700, Some(3_000), false);
    assert!((LOW_KBPS..HIGH_KBPS).contains(&viewer.budget.get_upgrade_limit().as_kbps()));
}

#[test]
fn upgrade_after_congestion_needs_no_estimate() {
    let mut viewer = Viewer::new();
    viewer.update(LOW_KBPS, None, true);
    assert_eq!(viewer.measure_wait_s(None), 2);
}

#[test]
fn failure_that_confirms_the_estimate_has_the_longest_wait() {
    let mut viewer = Viewer::new();
    viewer.fail_upgrade(Some(2_000));
    assert_eq!(viewer.measure_wait_s(Some(2_000)), 100);
}

#[test]
fn loss_caps_the_layers_and_each_probe_is_due_within_14_s() {
    let mut viewer = Viewer::new();
    for expected_s in [3..=7, 7..=14, 7..=14] {
        viewer.update(HIGH_KBPS, None, false);
        viewer.budget.handle_loss(viewer.now, Bitrate::from_kbps(2_000));
        assert_eq!(viewer.budget.get_cap(), Some(Bitrate::from_kbps(1_840)));
        let wait_s = viewer.measure_wait_s(None);
        assert!(expected_s.contains(&wait_s), "waited {wait_s} s, expected {expected_s:?}");
    }
    (0..300).for_each(|_| viewer.update(HIGH_KBPS, None, false));
    assert_eq!(viewer.budget.get_cap(), None);
}
