//! `no_capacity` needs a refusal, and a viewer without a picture.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::Fault;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{NatShares, Operation};
use tollbridge_proto::{Mechanisms, Phase, SkipReason};
use tollbridge_sim::Options;

use crate::harness::{BaseLayerRun, PLAYOUT_DELAY_S, build_audience, build_options, check_links};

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

/// Plays 40 s to 17 viewers whose uplinks are below one stripe, from an origin with fewer slots.
fn play_on_small_uplinks(seed: u64, mechanisms: Mechanisms) -> BaseLayerRun {
    let mut scenario = build_audience(seed, 17, 45.0);
    (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 4_000.0);
    for class in &mut scenario.classes {
        (class.uplink_kbps, class.nat) =
            ([300.0; 2].into(), NatShares { open: 0.0, cone: 1.0, symmetric: 0.0 });
        (class.change_factor, class.change_interval_s) = (None, None);
    }
    let mut run = BaseLayerRun::new(&scenario, Options { mechanisms, ..build_options() });
    run.play_until(40.0);
    run
}

/// With whole stripes, typically 12 or 13 viewers have one.
#[test]
fn chunk_masks_give_nearly_all_viewers_a_base_parent_on_uplinks_below_one_stripe() {
    check_seeds(&SEEDS, |seed, checks| {
        let run = play_on_small_uplinks(seed, Mechanisms::default());
        let mut viewers = run.list_links(PeerRole::Viewer);
        viewers.retain(|&link| {
            run.find_parent(link, 0).is_some()
                && run.get_log(link).count_unplayed_chunks(&(37.0..40.1)) == 0
        });
        checks.check_value("viewers that play from a base parent", viewers.len(), 15..);
    });
}

/// Chunk masks would give these viewers a parent.
#[test]
fn viewer_that_plays_the_base_layer_from_requests_is_live() {
    check_seeds(&SEEDS, |seed, checks| {
        let run = play_on_small_uplinks(seed, Mechanisms { masks: false, ..Mechanisms::default() });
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

/// A new origin offers one base slot until it has measured its uplink.
#[test]
fn restart_of_every_origin_is_no_lack_of_capacity() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_audience(seed, 16, 50.0);
        (scenario.origins.count, scenario.origins.uplink_kbps) = (4, 20_000.0);
        let mut run = BaseLayerRun::new(&scenario, build_options());
        run.run_until(6.0);
        let viewers = run.list_links(PeerRole::Viewer);
        run.set_links(&viewers, 44.0, Some(200.0), Some(400.0));
        let (mut sample_count, mut reasons) = (0, Vec::new());
        for (crash_s, duration_s) in [(12.0, 4.0), (26.0, 1.5), (38.0, 4.0)] {
            run.run_until(crash_s);
            let origins = run.list_links(PeerRole::Origin);
            run.simulation.apply_operation(&origins, Operation::Restart { duration_s });
            let outage_s = crash_s..crash_s + duration_s;
            let times_s = (0..).map(|step| crash_s + f64::from(step) / 5.0);
            for time_s in times_s.take_while(|&time_s| time_s < outage_s.end + PLAYOUT_DELAY_S) {
                run.run_until(time_s);
                sample_count +=
                    run.sum_statuses(&viewers, |s| (s.phase == Phase::NoCapacity).into());
            }
            run.play_until(outage_s.end);
            for log in viewers.iter().map(|&link| run.get_log(link)) {
                reasons.extend(log.iter_lines(&outage_s).filter_map(|line| line.outcome.err()));
            }
        }
        checks.check_value("precondition: skips", reasons.len(), 200..);
        checks.check_value("samples with the phase NoCapacity", sample_count, ..=0);
        reasons.retain(|&reason| reason == SkipReason::NoCapacity);
        checks.check_value("NoCapacity skips", reasons.len(), ..=0);
    });
}
