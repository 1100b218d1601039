//! `no_capacity` needs a refusal, and a viewer without a picture.

use tollbridge_netem::Fault;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{NatShares, Operation};
use tollbridge_proto::{Phase, SkipReason};

use crate::harness::{BaseLayerRun, build_audience, build_options, check_links};
use crate::seeds::{SEEDS, check_seeds};

#[test]
fn downlink_below_the_base_layer_is_no_lack_of_capacity() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_audience(seed, 40, 45.0);
        (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 100_000.0);
        scenario.classes.iter_mut().for_each(|class| class.relay = false);
        let mut run = BaseLayerRun::new(&scenario, build_options());
        run.run_until(10.0);
        // This pins the origin's budget to its true uplink. Slow children can lower its estimate,
        // and it then does refuse them.
        let operation = Operation::Misbehave { duration_s: 35.0, fault: Fault::FalseCapacity };
        run.simulation.apply_operation(&run.list_links(PeerRole::Origin), operation);
        let viewers = run.list_links(PeerRole::Viewer)[..10].to_vec();
        run.set_links(&viewers, 35.0, None, Some(128.0));
        let mut sample_count = 0;
        for second in 11..=40 {
            run.run_until(second.into());
            sample_count += run.sum_statuses(&viewers, |s| (s.phase == Phase::NoCapacity).into());
        }
        let skip_count = run.sum_statuses(&viewers, |status| status.counters.skipped_chunk_count);
        checks.check_value("precondition: skips", skip_count, 500..);
        checks.check_value("samples with the phase NoCapacity", sample_count, ..=0);
        check_links(checks, "has no NoCapacity skip", &viewers, |link| {
            run.get_log(link).lines.iter().all(|line| line.outcome != Err(SkipReason::NoCapacity))
        });
    });
}

#[test]
fn viewer_that_plays_the_base_layer_from_requests_is_live() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_audience(seed, 17, 45.0);
        (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 4_000.0);
        for class in &mut scenario.classes {
            (class.uplink_kbps, class.nat) =
                ([300.0; 2].into(), NatShares { open: 0.0, cone: 1.0, symmetric: 0.0 });
            (class.change_factor, class.change_interval_s) = (None, None);
        }
        let mut run = BaseLayerRun::new(&scenario, build_options());
        run.play_until(40.0);
        let mut viewers = run.list_links(PeerRole::Viewer);
        viewers.retain(|&link| {
            run.find_parent(link, 0).is_none()
                && run.get_log(link).count_unplayed_chunks(&(37.0..40.1)) == 0
        });
        check_links(checks, "the phase is Live", &viewers, |link| {
            run.get_status(link).phase == Phase::Live
        });
    });
}
