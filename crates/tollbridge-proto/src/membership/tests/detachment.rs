use crate::audience::{SamplingInterval, SamplingRank};
use crate::membership::{Detachment, DetachmentInput, OriginSummaries, RelayedState};
use crate::session::{PublicKey, SessionId};
use crate::wire::OriginSummary;
use crate::{Duration, Instant};

const STABLE: DetachmentInput = DetachmentInput {
    needs_origin: false,
    is_scarce_relay: false,
    is_base_missing: false,
    is_feed_stalled: false,
    is_isolated: false,
    lacks_layers: false,
    relayed: RelayedState {
        route_count: 5,
        distance: 1,
        is_behind: false,
        stalled_at: None,
        sampling_interval: None,
        has_ended: false,
    },
};

/// A viewer in the samples of the intervals 1 and 2.
struct Viewer {
    detachment: Detachment,
    now: Instant,
}

impl Viewer {
    fn new(interval: u16) -> Self {
        let detachment = Detachment::new(fastrand::Rng::with_seed(1));
        let mut viewer = Self { detachment, now: Instant::from_test_millis(100_000) };
        viewer.record_answer(interval);
        viewer
    }

    fn record_answer(&mut self, interval: u16) {
        let rank = SamplingRank::from(&PublicKey([100; 32]));
        self.detachment.record_answer(self.now, rank, interval.into());
    }

    /// Returns the time until the viewer detaches or returns, if that is within an hour.
    fn run_until_change(&mut self, input: DetachmentInput) -> Option<u64> {
        let was_detached = self.detachment.is_detached();
        (0..3_600_000).step_by(100).find(|_| {
            self.now += Duration::from_millis(100);
            self.detachment.update_state(self.now, &input);
            self.detachment.is_detached() != was_detached
        })
    }
}

#[test]
fn viewer_detaches_only_outside_the_sample_and_without_a_need() {
    let with_routes = |route_count, distance| DetachmentInput {
        relayed: RelayedState { route_count, distance, ..STABLE.relayed },
        ..STABLE
    };
    for (interval, input, expected_ms) in [
        (3, STABLE, Some(3_000)),
        (2, STABLE, None),
        (3, DetachmentInput { needs_origin: true, ..STABLE }, None),
        (3, DetachmentInput { is_base_missing: true, ..STABLE }, None),
        (64, DetachmentInput { is_scarce_relay: true, ..STABLE }, None),
        (65, DetachmentInput { is_scarce_relay: true, ..STABLE }, Some(3_000)),
        (3, with_routes(2, 1), None),
        (3, with_routes(5, 3), None),
    ] {
        assert_eq!(Viewer::new(interval).run_until_change(input), expected_ms, "{input:?}");
    }
}

#[test]
fn viewer_returns_the_sooner_the_more_local_its_failure_is() {
    let missing = DetachmentInput { is_base_missing: true, ..STABLE };
    let with_relayed = |relayed| DetachmentInput { relayed, ..missing };
    let sampling_interval = Some(SamplingInterval::from(2));
    for (input, expected_ms) in [
        (DetachmentInput { is_isolated: true, ..missing }, 0..=0),
        (with_relayed(RelayedState { route_count: 1, ..STABLE.relayed }), 0..=0),
        (with_relayed(RelayedState { has_ended: true, ..STABLE.relayed }), 0..=0),
        (with_relayed(RelayedState { sampling_interval, ..STABLE.relayed }), 0..=0),
        (with_relayed(RelayedState { is_behind: true, ..STABLE.relayed }), 600..=600),
        (missing, 1_100..=2_200),
        (DetachmentInput { lacks_layers: true, ..STABLE }, 97_000..=300_000),
        (DetachmentInput { is_feed_stalled: true, ..missing }, 597_000..=1_800_000),
    ] {
        let mut viewer = Viewer::new(10);
        viewer.run_until_change(STABLE);
        let delay_ms = viewer.run_until_change(input).unwrap();
        assert!(expected_ms.contains(&delay_ms), "{delay_ms} ms with {input:?}");
    }
}

#[test]
fn neighbours_cause_one_visit_in_20_s() {
    let relayed = RelayedState { sampling_interval: Some(SamplingInterval::ALL), ..STABLE.relayed };
    let mut viewer = Viewer::new(10);
    let end = viewer.now + Duration::from_secs(400);
    let mut visit_count = 0;
    while viewer.now < end {
        (0..2).for_each(|_| _ = viewer.run_until_change(DetachmentInput { relayed, ..STABLE }));
        viewer.record_answer(10);
        visit_count += 1;
    }
    assert!((20..=22).contains(&visit_count), "{visit_count}");
}

#[test]
fn only_newer_chunks_of_a_neighbour_contradict_a_stall() {
    let now = Instant::from_test_millis(100_000);
    let stalled = OriginSummary { stall_age_ms: Some(200), ..OriginSummary::default() };
    for (newest_chunk, expected) in [(50, true), (52, true), (53, false)] {
        let mut summaries = OriginSummaries::default();
        summaries.set_summary(now, SessionId::from_index(0), stalled);
        let live = OriginSummary { newest_chunk, ..OriginSummary::default() };
        summaries.set_summary(now, SessionId::from_index(1), live);
        assert_eq!(summaries.compute_state(now, 50).stalled_at.is_some(), expected);
    }
}

#[test]
fn new_neighbours_that_claim_an_origin_do_not_capture_the_token_checks() {
    let (mut summaries, mut random) = (OriginSummaries::default(), fastrand::Rng::with_seed(1));
    let now = Instant::from_test_millis(100_000);
    for index in 0..200 {
        let summary = OriginSummary { distance: u8::from(index < 4), ..OriginSummary::default() };
        summaries.set_summary(now, SessionId::from_index(index), summary);
    }
    let routes = (0..100).map(|_| summaries.select_old_route(now, &mut random).unwrap());
    let old_count = routes.filter(|id| id.get_index() < 4).count();
    assert!(old_count >= 35, "the four old neighbours get {old_count} of 100 checks");
}
