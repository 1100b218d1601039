//! Load that converges on the origins: rushes of joins, and the return of an audience after an outage.

use std::ops::Range;
use std::path::Path;

use tollbridge_gate::{SEEDS, check_seeds, check_seeds_and_summary};
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::{LinkId, Scenario};

use crate::harness::{AllLayersRun, PROMISED_GAP_S, build_options};

pub fn load_scenario(name: &str, seed: u64) -> Scenario {
    let path = format!("{}/../../scenarios/rushes/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    Scenario { seed, ..Scenario::load_file(Path::new(&path)).unwrap() }
}

/// Returns the mean rate in kbit/s at which `viewers` played the chunks published in `interval_s`.
fn compute_played_kbps(
    run: &AllLayersRun,
    scenario: &Scenario,
    viewers: &[LinkId],
    interval_s: Range<f64>,
) -> f64 {
    let logs: Vec<_> = viewers.iter().map(|&link| run.get_log(link)).collect();
    let lines = logs.iter().flat_map(|log| log.iter_lines(&interval_s));
    let rates: Vec<_> = lines
        .map(|line| {
            line.layer_count.checked_sub(1).map_or(0.0, |top| scenario.layer_kbps[top].into())
        })
        .collect();
    rates.iter().sum::<f64>() / rates.len() as f64
}

#[test]
fn earlier_viewers_keep_their_rate_in_a_rush_of_joins() {
    check_seeds_and_summary(
        &SEEDS,
        |seed, checks| {
            let scenario = load_scenario("join-rush", seed);
            let mut run = AllLayersRun::new(&scenario, build_options());
            run.run_until(14.9);
            let earlier = run.list_links(PeerRole::Viewer);
            run.play_until(21.5);
            run.check_no_skip(checks, &earlier, 12.0..21.5);
            let delays_s = run.list_links(PeerRole::Viewer).into_iter().map(|link| {
                let delay = run.get_log(link).first_picture_delay;
                delay.map_or(f64::INFINITY, |delay| delay.as_secs_f64())
            });
            let late_count = delays_s.filter(|&delay_s| delay_s > 4.0).count();
            checks.check_value("first pictures after over 4 s", late_count, ..=4);
            let [before, during] = [11.0..14.0, 15.0..21.5]
                .map(|interval_s| compute_played_kbps(&run, &scenario, &earlier, interval_s));
            (during / before).min(1.0)
        },
        |shares, checks| {
            let mean_share = shares.iter().sum::<f64>() / shares.len() as f64;
            checks.check_value("mean share of the earlier rate", mean_share, 0.9..);
        },
    );
}

#[test]
fn rush_of_symmetric_nats_leaves_no_queue_and_every_stripe_a_reachable_seed() {
    check_seeds(&SEEDS, |seed, checks| {
        let scenario = load_scenario("symmetric-nat-rush", seed);
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.run_until(20.0);
        let delays_ms = run.list_links(PeerRole::Origin).into_iter().map(|link| {
            let status = run.get_status(link);
            (format!("link {}", link.0), status.backlog_bytes * 8 / status.uplink_estimate_kbps)
        });
        checks.check_each("upload queue in ms", delays_ms, ..500);
        run.play_until(30.0);
        // Only the viewers behind cone NATs, a fifth of all, can reach a relay.
        let count = (run.list_links(PeerRole::Viewer).into_iter())
            .filter(|&link| compute_played_kbps(&run, &scenario, &[link], 25.0..30.0) > 2_000.0)
            .count();
        checks.check_value("viewers above 2,000 kbit/s", count, 32..);
    });
}

#[test]
fn audience_with_few_relays_has_the_base_layer_within_3_s_of_a_restart_of_all_origins() {
    check_seeds(&SEEDS, |seed, checks| {
        let scenario = load_scenario("origin-restart-with-few-relays", seed);
        let mut run = AllLayersRun::new(&scenario, build_options());
        run.play_until(23.0);
        // The origins return at 18 s, when the chunks from 15 s on are not yet due.
        let delays_s = run.list_links(PeerRole::Viewer).into_iter().map(|link| {
            let log = run.get_log(link);
            let times_s = log.iter_lines(&(15.0..23.0)).filter_map(|line| line.outcome.ok());
            (format!("link {}", link.0), times_s.fold(f64::INFINITY, f64::min) - 18.0)
        });
        checks.check_each("time to the first base segment in s", delays_s, ..=PROMISED_GAP_S);
    });
}
