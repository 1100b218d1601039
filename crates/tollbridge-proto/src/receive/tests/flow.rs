use proptest::collection::vec;
use proptest::prelude::*;

use crate::allocation::Credit;
use crate::delivery::tests::base_layer::create_base_layer;
use crate::link::{DownlinkEstimate, Link, LinkEstimate};
use crate::receive::flow::{FlowController, FlowInput};
use crate::stream::Layout;
use crate::{Bitrate, Duration, Instant, LAYER_COUNT};

const ROUND_TRIP: Duration = Duration::from_millis(50);
const FULL_CREDIT: Credit = Credit { has_base: true, layer_count: LAYER_COUNT };

/// The controller of a viewer that receives all layers.
#[derive(Default)]
struct Viewer {
    flow: FlowController,
    now: Instant,
}

impl Viewer {
    fn create_input<'a>(&self, link: &'a LinkEstimate, base_age_ms: u64) -> FlowInput<'a> {
        FlowInput {
            now: self.now,
            link,
            base: create_base_layer(base_age_ms),
            layout: Layout::default(),
            received_count: LAYER_COUNT,
            is_lower_layer_late: false,
            is_base_pushed: false,
        }
    }

    /// Makes the calls of one tick, and returns its credit.
    fn run_tick(&mut self, link: &LinkEstimate, base_age_ms: u64) -> Credit {
        self.now += Link::UPDATE_INTERVAL;
        let input = self.create_input(link, base_age_ms);
        let is_slow = link.downlink.capacity < Bitrate::from_kbps(500);
        self.flow.detect_collapse(self.now, &link.downlink, is_slow, input.base, true);
        self.flow.update_window(self.now, link, Bitrate::ZERO, ROUND_TRIP);
        self.flow.detect_overload(&link.downlink, &input.layout, LAYER_COUNT);
        self.flow.record_repairs(self.now, &link.downlink, 0);
        self.flow.update_credit(&input, None)
    }
}

fn create_queued_link(kbps: u64, queue_ms: u64) -> LinkEstimate {
    let mut link = LinkEstimate::for_idle_link(kbps);
    link.downlink.queue_delay = Duration::from_millis(queue_ms);
    link
}

#[test]
fn own_queue_pauses_layers_and_another_flows_queue_does_not() {
    let mut link = create_queued_link(6_000, 600);
    let mut viewer = Viewer::default();
    assert!(viewer.run_tick(&link, 0).layer_count < LAYER_COUNT);
    assert_eq!(viewer.flow.get_window_bytes(), None);
    link.downlink.cross_traffic_delay = link.downlink.queue_delay;
    let mut viewer = Viewer::default();
    assert_eq!(viewer.run_tick(&link, 0), FULL_CREDIT);
    assert!(viewer.flow.get_window_bytes().is_some());
}

#[test]
fn congestion_closes_the_window_only_below_half_of_the_pushed_rate() {
    for (kbps, expected) in [(1_000, true), (4_000, false)] {
        let (mut viewer, mut link) = (Viewer::default(), LinkEstimate::for_idle_link(kbps));
        link.downlink.is_congested = true;
        viewer.run_tick(&link, 0);
        assert_eq!(viewer.flow.get_state().is_closed, expected, "{kbps} kbit/s");
    }
}

#[test]
fn stale_blocks_close_the_window_unless_another_flow_dominates() {
    for has_dominant_cross_traffic in [false, true] {
        let (mut viewer, mut link) = (Viewer::default(), LinkEstimate::for_idle_link(6_000));
        link.answer_lag = Duration::from_secs(2);
        link.downlink.has_dominant_cross_traffic = has_dominant_cross_traffic;
        viewer.flow.record_arrival(Duration::from_secs(2), Duration::from_millis(1_800));
        viewer.run_tick(&link, 0);
        assert_eq!(viewer.flow.get_state().is_closed, !has_dominant_cross_traffic);
    }
}

#[test]
fn top_layer_yields_requests_and_credit_to_a_late_lower_layer() {
    let (mut viewer, link) = (Viewer::default(), LinkEstimate::for_idle_link(6_000));
    let input = FlowInput { is_lower_layer_late: true, ..viewer.create_input(&link, 0) };
    let top_stripe = input.layout.get_stripes(LAYER_COUNT - 1).start;
    assert_eq!(viewer.flow.limit_requests(&input).end_stripe, Some(top_stripe));
    assert_eq!(viewer.flow.update_credit(&input, None).layer_count, LAYER_COUNT - 1);
}

#[test]
fn overflow_of_a_collapsed_downlink_replaces_base_pushes_by_single_requests() {
    let (mut viewer, link) = (Viewer::default(), create_queued_link(400, 150));
    viewer.flow.detect_base_overflow(viewer.now, || 3);
    assert!(!viewer.flow.get_state().is_catching_up);
    assert!([0, 0].map(|age_ms| viewer.run_tick(&link, age_ms))[1].has_base);
    viewer.flow.detect_base_overflow(viewer.now, || 3);
    let input = viewer.create_input(&link, 0);
    assert_eq!(viewer.flow.limit_requests(&input).min_base_window_bytes, Some(1));
    assert!(!viewer.flow.update_credit(&input, None).has_base);
}

#[test]
fn only_gaps_since_the_last_round_start_pacing_across_a_reset_and_a_wrap() {
    for (gap_count, expected) in [(u32::MAX, false), (20, true)] {
        let (mut flow, now) = (FlowController::default(), Instant::from_test_millis(0));
        let downlink = DownlinkEstimate { gap_count: u32::MAX, ..Default::default() };
        flow.record_repairs(now, &downlink, 0);
        flow.reset_stripe_state();
        flow.record_repairs(now, &DownlinkEstimate { gap_count, ..downlink }, 20);
        assert_eq!(flow.needs_pacing(now), expected, "gap count {gap_count}");
    }
}

#[test]
fn reset_keeps_a_collapse() {
    let (mut viewer, link) = (Viewer::default(), create_queued_link(400, 600));
    viewer.run_tick(&link, 0);
    viewer.run_tick(&link, 0);
    viewer.flow.reset_stripe_state();
    let state = viewer.flow.get_state();
    assert!(state.is_base_only && !state.is_closed);
}

/// Generates the link and the age of the base layer at each tick.
fn generate_history() -> impl Strategy<Value = Vec<(LinkEstimate, u64)>> {
    vec((any::<LinkEstimate>(), prop_oneof![Just(0), 0..5_000_u64]), 0..40)
}

proptest! {
    #[test]
    fn idle_link_restores_all_credit_within_two_seconds(history in generate_history()) {
        let (mut viewer, idle_link) = (Viewer::default(), LinkEstimate::for_idle_link(20_000));
        for (link, base_age_ms) in history {
            viewer.run_tick(&link, base_age_ms);
        }
        let credits = [0; 20].map(|age_ms| viewer.run_tick(&idle_link, age_ms));
        prop_assert_eq!(credits[19], FULL_CREDIT);
        prop_assert_eq!(viewer.flow.get_state(), Default::default());
    }

    #[test]
    fn base_layer_is_never_paused_and_may_always_be_requested_after_a_gap(
        history in generate_history(),
    ) {
        let mut viewer = Viewer::default();
        for (link, base_age_ms) in history {
            prop_assert!(viewer.run_tick(&link, base_age_ms).layer_count >= 1);
            let limits = viewer.flow.limit_requests(&viewer.create_input(&link, 1_000));
            prop_assert!(limits.min_base_window_bytes > Some(0));
        }
    }
}
