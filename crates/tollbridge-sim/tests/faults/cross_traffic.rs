//! Viewers that share their downlink with a bulk download.

use std::ops::{Range, RangeInclusive};

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::LinkId;
use tollbridge_netem::records::PeerRole;
use tollbridge_netem::scenario::{Direction, LinkClass, Operation};
use tollbridge_proto::{CHUNK_DURATION, LAYER_COUNT};

use crate::harness::{AllLayersRun, PLAYOUT_DELAY_S, build_audience, build_options};

const DOWNLOAD_S: Range<f64> = 15.0..35.0;
const VIEWER_COUNT: u32 = 30;
const MIN_DOWNLOAD_COUNT: usize = 8;

/// The downlink of half of the audience.
struct SharedLink {
    rates_kbps: RangeInclusive<u32>,
    buffer_bytes: u32,
    round_trip_ms: f64,
}

/// Runs until the downloads have started, and returns the viewers that have one. The others relay
/// on fibre, so uplink is ample.
fn start_downloads(seed: u64, link: &SharedLink) -> (AllLayersRun, Vec<LinkId>) {
    let mut scenario = build_audience(seed, VIEWER_COUNT, DOWNLOAD_S.end + 4.0);
    let fiber = scenario.classes.iter().find(|class| class.name == "fiber").unwrap();
    let other_class = LinkClass {
        share: 0.5,
        downlink_kbps: [200_000.0; 2].into(),
        delay_ms: [1.0; 2].into(),
        change_interval_s: None,
        change_factor: None,
        ..fiber.clone()
    };
    let shared_class = LinkClass {
        name: "shared".into(),
        downlink_kbps: [*link.rates_kbps.start(), *link.rates_kbps.end()].map(f64::from).into(),
        // The core and the other peer's link add 3 ms each way.
        delay_ms: [link.round_trip_ms / 2.0 - 3.0; 2].into(),
        relay: false,
        queue_ms: None,
        buffer_bytes: Some(link.buffer_bytes),
        ..other_class.clone()
    };
    (scenario.classes, scenario.core_delay_ms) = (vec![other_class, shared_class], [2.0; 2].into());
    let mut run = AllLayersRun::new(&scenario, build_options());
    run.run_until(DOWNLOAD_S.start);
    let mut viewers = run.list_links(PeerRole::Viewer);
    viewers.retain(|&viewer| {
        let rate_kbps = run.simulation.get_state(viewer).unwrap().downlink.as_kbps();
        link.rates_kbps.contains(&(rate_kbps as u32))
    });
    assert!(viewers.len() >= MIN_DOWNLOAD_COUNT, "seed {seed} has too few shared links");
    let duration_s = DOWNLOAD_S.end - DOWNLOAD_S.start;
    let operation = Operation::CrossTraffic { duration_s, direction: Direction::Down };
    run.simulation.apply_operation(&viewers, operation);
    (run, viewers)
}

/// Requires all layers in every chunk of the download, behind a buffer of 200 ms.
fn check_all_layers(round_trip_ms: f64) {
    let link = SharedLink { rates_kbps: 50_000..=50_000, buffer_bytes: 1_250_000, round_trip_ms };
    check_all_layers_on_link(&link);
}

fn check_all_layers_on_link(link: &SharedLink) {
    check_played_layers(link, 0.0, LAYER_COUNT);
}

/// Requires `min_layer_count` in every chunk from `offset_s` into the download.
fn check_played_layers(link: &SharedLink, offset_s: f64, min_layer_count: usize) {
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = start_downloads(seed, link);
        let mut min_counts = vec![LAYER_COUNT; viewers.len()];
        let mut time_s = DOWNLOAD_S.start + offset_s + PLAYOUT_DELAY_S;
        while time_s < DOWNLOAD_S.end + PLAYOUT_DELAY_S {
            run.run_until(time_s);
            for (min_count, &viewer) in min_counts.iter_mut().zip(&viewers) {
                *min_count = run.get_status(viewer).played_layer_count.min(*min_count);
            }
            time_s += CHUNK_DURATION.as_secs_f64();
        }
        let names = viewers.iter().map(|viewer| format!("link {}", viewer.0));
        checks.check_each("fewest played layers", names.zip(min_counts), min_layer_count..);
    });
}

#[test]
fn fast_viewer_keeps_all_layers_beside_a_download_at_30_ms_of_round_trip() {
    check_all_layers(30.0);
}

#[test]
fn fast_viewer_keeps_all_layers_beside_a_download_at_100_ms_of_round_trip() {
    check_all_layers(100.0);
}

#[test]
fn slow_viewer_skips_at_most_2_s_beside_a_download_that_fills_a_deep_buffer() {
    let link = SharedLink { rates_kbps: 1_200..=2_400, buffer_bytes: 128_000, round_trip_ms: 50.0 };
    check_seeds(&SEEDS, |seed, checks| {
        let (mut run, viewers) = start_downloads(seed, &link);
        run.play_until(DOWNLOAD_S.end);
        run.check_skips(checks, &viewers, DOWNLOAD_S, 10);
    });
}

#[test]
fn viewer_keeps_its_half_of_a_link_with_600_ms_of_buffer_after_a_download_has_started() {
    let link =
        SharedLink { rates_kbps: 10_000..=10_000, buffer_bytes: 750_000, round_trip_ms: 30.0 };
    check_played_layers(&link, 10.0, LAYER_COUNT - 1);
}

/// Known issue: the download's start resembles an overload, and the paused chunks arrive too late.
#[test]
fn viewer_keeps_all_layers_beside_a_download_behind_600_ms_of_buffer() {
    let link =
        SharedLink { rates_kbps: 10_000..=10_000, buffer_bytes: 750_000, round_trip_ms: 30.0 };
    check_all_layers_on_link(&link);
}
