use crate::Duration;
use crate::allocation::tests::subscriptions::{Subtree, create_context, run_upgrades};
use crate::allocation::{Credit, Need};
use crate::delivery::StripePlan;
use crate::link::DownlinkEstimate;
use crate::receive::flow::FlowState;
use crate::receive::requests::plan_stripe;
use crate::stream::Layout;
use crate::wire::Advertisement;

const RECEIVED_COUNT: usize = 3;

/// Returns the plan for the first stripe of `layer`, at a viewer with credit for `pushed_count` layers.
fn plan_layer(layer: usize, pushed_count: usize, flow: FlowState) -> Option<StripePlan> {
    let advertisements = [Advertisement::for_idle_uplink(0)];
    let mut context = create_context(RECEIVED_COUNT, &Subtree(1), &advertisements);
    let mut subscriptions = run_upgrades(&mut context);
    let credit = Credit { has_base: true, layer_count: pushed_count };
    subscriptions.set_credit(&context, credit, |_| None);
    let need = Need::for_leaf(Layout::default().get_stripes(layer).start);
    let link = (&DownlinkEstimate::default(), &flow);
    plan_stripe(&context, &subscriptions, link, &need, context.suppliers.first())
}

#[test]
fn stripe_above_the_received_layers_has_no_plan() {
    assert!(plan_layer(RECEIVED_COUNT, RECEIVED_COUNT, FlowState::default()).is_none());
}

#[test]
fn paused_stripe_expects_no_push_and_is_requested_at_once() {
    let [pushed, paused] = [3, 2].map(|count| plan_layer(2, count, FlowState::default()).unwrap());
    assert!(pushed.push.is_some() && pushed.request_age > Duration::ZERO);
    assert_eq!((paused.push, paused.request_age), (None, Duration::ZERO));
}

#[test]
fn only_layers_below_the_top_are_hedged_and_none_behind_a_queue() {
    for (is_queued, expected) in [(false, [true, true, false]), (true, [false; 3])] {
        let flow = FlowState { is_queued, ..FlowState::default() };
        let is_hedged = |layer| plan_layer(layer, RECEIVED_COUNT, flow).unwrap().is_hedged;
        assert_eq!([0, 1, 2].map(is_hedged), expected);
    }
}

#[test]
fn queue_in_the_downlink_postpones_the_overdue_age() {
    let [idle_ms, queued_ms] = [0, 300].map(|queue_ms| {
        let flow = FlowState { queue_delay: Duration::from_millis(queue_ms), ..Default::default() };
        plan_layer(0, RECEIVED_COUNT, flow).unwrap().push.unwrap().1.as_millis()
    });
    assert_eq!(queued_ms, idle_ms + 300);
}
