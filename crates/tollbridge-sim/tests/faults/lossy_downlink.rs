//! Viewers whose downlink loses packets: at a policer, at random, or in a short or shared queue.

use std::ops::Range;

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::LinkClass;
use tollbridge_proto::{Bitrate, Duration, LAYER_COUNT};

use crate::harness::{AllLayersRun, build_fiber_audience, build_join, build_options};
use crate::ingress::Shaper;

/// Half of the viewers relay from the start. The others join together at `JOIN_S`.
const VIEWER_COUNT: u32 = 12;
const JOIN_S: f64 = 5.0;
const STEADY_S: Range<f64> = JOIN_S + 30.0..JOIN_S + 65.0;

/// Runs until `JOIN_S`, and returns the viewers that have just joined.
fn join_viewers(seed: u64, loss: f64) -> (AllLayersRun, Vec<LinkId>) {
    let mut scenario = build_fiber_audience(seed, VIEWER_COUNT, STEADY_S.end + 45.0);
    (scenario.classes[0].delay_ms, scenario.classes[0].loss) = ([5.0, 20.0].into(), loss);
    scenario.events = vec![build_join(0.0, 0.5, 1.0), build_join(JOIN_S, 0.5, 0.0)];
    let mut run = AllLayersRun::new(&scenario, build_options());
    run.run_until(JOIN_S + 0.01);
    let viewers = run.list_links(PeerRole::Viewer).split_off(VIEWER_COUNT as usize / 2);
    run.set_relaying(&viewers, false);
    (run, viewers)
}

/// Puts all of `viewers` behind one shaper.
fn add_shaper(run: &AllLayersRun, viewers: &[LinkId], kbps: u64, burst_bytes: u64, queue_ms: u64) {
    let shaper =
        Shaper::new(Bitrate::from_kbps(kbps), burst_bytes, Duration::from_millis(queue_ms));
    for &viewer in viewers {
        run.modify_ingress(viewer, |ingress| ingress.shaper = Some(shaper.clone()));
    }
}

/// Checks viewers behind a policer that carries `layer_count` layers, and after its removal.
fn check_policer(kbps: u64, burst_bytes: u64, layer_count: usize) {
    check_token_bucket(kbps, burst_bytes, 0, layer_count);
}

/// The same with a queue of `queue_ms` in front of the token bucket.
fn check_token_bucket(kbps: u64, burst_bytes: u64, queue_ms: u64, layer_count: usize) {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = join_viewers(seed, 0.002);
        viewers.chunks(1).for_each(|viewer| add_shaper(&run, viewer, kbps, burst_bytes, queue_ms));
        run.run_until(STEADY_S.end);
        let estimates = viewers.iter().map(|&viewer| {
            (format!("link {}", viewer.0), run.get_status(viewer).downlink_estimate_kbps)
        });
        checks.check_each("downlink estimate in kbit/s", estimates, kbps / 2..kbps * 4);
        viewers.iter().for_each(|&link| run.modify_ingress(link, |ingress| ingress.shaper = None));
        let recovered_s = STEADY_S.end + 30.0..STEADY_S.end + 35.0;
        run.play_until(recovered_s.end);
        run.check_no_skip(checks, &viewers, JOIN_S + 2.0..recovered_s.end);
        run.check_layers(checks, &viewers, STEADY_S, (layer_count - 1).max(1));
        run.check_layers(checks, &viewers, recovered_s, LAYER_COUNT);
    });
}

#[test]
fn viewer_behind_a_policer_of_500_kbps_skips_nothing() {
    check_policer(500, 60_000, 1);
}

#[test]
fn viewer_behind_a_policer_of_1_mbps_skips_nothing() {
    check_policer(1_000, 250_000, 2);
}

#[test]
fn viewer_behind_a_policer_of_2_mbps_stays_within_one_layer() {
    check_policer(2_000, 30_000, 3);
}

#[test]
fn viewer_behind_a_policer_of_3500_kbps_stays_within_one_layer() {
    check_policer(3_500, 500_000, 4);
}

#[test]
fn viewer_behind_a_token_bucket_with_a_short_queue_skips_nothing() {
    check_token_bucket(1_000, 250_000, 30, 2);
    check_token_bucket(2_000, 250_000, 60, 3);
}

#[test]
fn random_loss_is_no_policer() {
    check_seeds(&SEEDS, |seed, checks| {
        // A packet between two viewers passes two lossy links.
        let (mut run, viewers) = join_viewers(seed, [0.05, 0.1][seed as usize % 2]);
        run.play_until(STEADY_S.end);
        run.check_layers(checks, &viewers, STEADY_S, LAYER_COUNT - 1);
    });
}

#[test]
fn upgrade_trial_behind_a_queue_of_200_ms_costs_no_chunk() {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = join_viewers(seed, 0.0);
        viewers.chunks(1).for_each(|viewer| add_shaper(&run, viewer, 1_450, 3_000, 200));
        run.play_until(STEADY_S.end);
        run.check_no_skip(checks, &viewers, JOIN_S + 2.0..STEADY_S.end);
    });
}

#[test]
fn two_viewers_that_share_a_deep_queue_skip_nothing() {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = join_viewers(seed, 0.0);
        viewers.chunks(2).for_each(|household| add_shaper(&run, household, 1_000, 0, 1_500));
        run.play_until(STEADY_S.end);
        run.check_no_skip(checks, &viewers, STEADY_S);
    });
}

/// Each viewer takes the others for a download.
#[test]
fn eight_viewers_that_share_a_deep_queue_skip_nothing() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_fiber_audience(seed, 14, STEADY_S.end + 5.0);
        (scenario.classes[0].delay_ms, scenario.classes[0].loss) = ([5.0, 20.0].into(), 0.0);
        scenario.events =
            vec![build_join(0.0, 6.0 / 14.0, 1.0), build_join(JOIN_S, 8.0 / 14.0, 0.0)];
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.run_until(JOIN_S + 0.01);
        let viewers = run.list_links(PeerRole::Viewer).split_off(6);
        run.set_relaying(&viewers, false);
        add_shaper(&run, &viewers, 12_000, 0, [800, 400, 1_500, 800][seed as usize % 4]);
        let mut layer_counts = Vec::new();
        for second in STEADY_S.start as u32..STEADY_S.end as u32 {
            run.play_until(f64::from(second + 1));
            layer_counts
                .extend(viewers.iter().map(|&link| run.get_status(link).played_layer_count));
        }
        run.check_no_skip(checks, &viewers, STEADY_S);
        // An equal share holds two layers, and nearly three.
        let mean_count = layer_counts.iter().sum::<usize>() as f64 / layer_counts.len() as f64;
        checks.check_value("mean played layers", mean_count, 1.75..);
    });
}

/// An unpaced segment overflows this queue.
#[test]
fn viewer_at_400_kbps_behind_a_short_queue_skips_nothing() {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = join_viewers(seed, 0.0);
        viewers.chunks(1).for_each(|viewer| add_shaper(&run, viewer, 400, 1_200, 60));
        run.play_until(STEADY_S.end);
        run.check_no_skip(checks, &viewers, STEADY_S);
    });
}

/// Known issue: about one viewer in a hundred skips. None does behind a queue of 1.5 s.
#[test]
fn no_viewer_of_many_at_400_kbps_skips_behind_a_queue_of_80_ms() {
    check_seeds(&SEEDS, |seed, checks| {
        let (relay_count, interval_s) = (24, STEADY_S.start..60.0);
        let mut scenario = build_fiber_audience(seed, 4 * relay_count, 125.0);
        (scenario.classes[0].delay_ms, scenario.classes[0].loss) = ([5.0, 20.0].into(), 0.002);
        scenario.events = vec![build_join(0.0, 0.25, 1.0), build_join(JOIN_S, 0.75, 0.0)];
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.run_until(JOIN_S + 0.01);
        let viewers = run.list_links(PeerRole::Viewer).split_off(relay_count as usize);
        run.set_relaying(&viewers, false);
        viewers.chunks(1).for_each(|viewer| add_shaper(&run, viewer, 400, 0, 80));
        run.play_until(interval_s.end);
        run.check_no_skip(checks, &viewers, interval_s);
    });
}

/// Known issue: the spikes cost a viewer whose downlink carries four layers two or three of them.
#[test]
fn delay_spikes_cost_at_most_one_layer_behind_a_queue_of_6_kb() {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = join_viewers(seed, 0.0);
        viewers.chunks(1).for_each(|viewer| add_shaper(&run, viewer, 3_500, 1_600, 14));
        let links = [PeerRole::Origin, PeerRole::Viewer].map(|role| run.list_links(role)).concat();
        for start_s in (12..STEADY_S.end as u32).step_by(5) {
            for (time_s, delay_ms) in [(start_s, 155), (start_s + 1, 0)] {
                run.run_until(time_s.into());
                let delays = links.iter().map(|&link| (link, Duration::from_millis(delay_ms)));
                for &viewer in &viewers {
                    run.modify_ingress(viewer, |ingress| {
                        ingress.route_delays.extend(delays.clone())
                    });
                }
            }
        }
        run.play_until(STEADY_S.end);
        run.check_layers(checks, &viewers, STEADY_S, 3);
    });
}

#[test]
fn random_loss_at_most_viewers_leaves_the_origin_budget_for_the_others() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_fiber_audience(seed, 10, STEADY_S.end + 4.0);
        (scenario.origins.count, scenario.origins.uplink_kbps) = (1, 200_000.0);
        let healthy = LinkClass { share: 0.3, relay: false, ..scenario.classes[0].clone() };
        let lossy = LinkClass {
            name: "lossy".into(),
            share: 0.7,
            loss: 0.15,
            downlink_kbps: [99_000.0; 2].into(),
            ..healthy.clone()
        };
        scenario.classes = vec![healthy, lossy];
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.play_until(STEADY_S.end);
        let mut viewers = run.list_links(PeerRole::Viewer);
        viewers.retain(|&link| run.simulation.get_state(link).unwrap().downlink.as_kbps() > 99_000);
        run.check_layers(checks, &viewers, STEADY_S, LAYER_COUNT - 1);
    });
}
