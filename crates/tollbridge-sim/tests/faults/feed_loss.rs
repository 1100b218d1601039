//! Several origins that are adjacent in the descriptor lose their path to the publisher.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;

use crate::harness::{BaseLayerRun, PROMISED_GAP_S, build_audience, build_join, build_options};
use crate::logged_peer::BlockedSources;

const FAULT_S: f64 = 15.0;
const JOIN_S: f64 = FAULT_S + 5.0;
const END_S: f64 = JOIN_S + 15.0;
const MAX_FIRST_PICTURE_DELAY_S: f64 = 4.0;

/// Cuts `lost_count` of ten origins off. No viewer relays, so each must find another origin itself.
fn check_feed_loss(lost_count: usize) {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_audience(seed, 80, END_S + 5.0);
        scenario.origins.uplink_kbps = 100_000.0;
        scenario.classes.iter_mut().for_each(|class| class.relay = false);
        scenario.events = vec![build_join(0.0, 0.5, 5.0), build_join(JOIN_S, 0.5, 5.0)];
        let mut run = BaseLayerRun::new(&scenario, build_options());
        run.run_until(FAULT_S);
        let viewers = run.list_links(PeerRole::Viewer);
        for &origin in &run.list_links(PeerRole::Origin)[..lost_count] {
            run.block_sources(origin, BlockedSources::Only(LinkId::PUBLISHER));
        }
        run.play_until(END_S);
        run.check_gaps(checks, &viewers, FAULT_S - 1.0..END_S, PROMISED_GAP_S);
        run.check_no_skip(checks, &viewers, FAULT_S - 1.0..END_S);

        let mut new_viewers = run.list_links(PeerRole::Viewer);
        new_viewers.retain(|link| !viewers.contains(link));
        let delays_s = new_viewers.iter().map(|&link| {
            let delay = run.get_log(link).first_picture_delay;
            (format!("link {}", link.0), delay.map_or(f64::INFINITY, |delay| delay.as_secs_f64()))
        });
        checks.check_each("first picture delay in s", delays_s, ..=MAX_FIRST_PICTURE_DELAY_S);
    });
}

#[test]
fn five_origins_that_lose_the_feed_cost_no_skip() {
    check_feed_loss(5);
}

#[test]
fn eight_origins_that_lose_the_feed_cost_no_skip() {
    check_feed_loss(8);
}
