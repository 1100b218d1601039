//! What browsers need from the core. Each scenario makes one kind of failure frequent.

use crate::gates::{assert_gates_and_summary, compute_mean};

#[test]
fn browsers_that_an_origin_leaves_to_the_relays_have_a_first_picture_in_time() {
    assert_gates_and_summary("scenarios/rushes/browser-joins.toml", |runs, checks| {
        let delay_s = compute_mean(runs, "first_picture_p95_s");
        checks.check_value("mean first_picture_p95_s", delay_s, ..3.6);
    });
}
