//! An audience that waits for the first chunk, or for the return of the feed.

use tollbridge_gate::{Checks, SEEDS, check_seeds, get_replicate};
use tollbridge_netem::Scenario;
use tollbridge_netem::records::{DeliveryRun, Outcome, PeerRole, RunRecords};
use tollbridge_netem::scenario::{Event, EventKind};
use tollbridge_sim::{Options, Simulation};
use tollbridge_testbed::check::check_run;

use crate::gates::load_scenario;

const VIEWER_COUNT: u32 = 200;

/// Half of the viewers are browsers, and the origin has the processor time per viewer of one with 20,000.
fn build_scenario(seed: u64, duration_s: f64) -> Scenario {
    let mut scenario = Scenario { seed, duration_s, ..load_scenario("rushes/kick-off") };
    scenario.rescale_without_origin_floor(VIEWER_COUNT).expect("the count is valid");
    // A smaller origin has no room for a seed of each stripe beside the symmetric NATs' base layers.
    scenario.origins.uplink_kbps = 20_000.0;
    scenario.set_browser_share(0.5).expect("the share is valid");
    scenario
}

fn start_simulation(scenario: &Scenario) -> Simulation {
    let options = Options { thread_count: 1, replicate: get_replicate(), ..Options::default() };
    Simulation::new(scenario, options).expect("the scenario is valid")
}

fn run_until(simulation: &mut Simulation, scenario: &Scenario, time_s: f64) {
    simulation
        .run_until(scenario.get_clock().convert_to_instant(time_s))
        .expect("it selects no peer");
}

/// Returns the bytes that the viewers have sent, and the mean number of layers with a parent.
fn inspect_viewers(simulation: &Simulation) -> (u64, f64) {
    let viewers = simulation.list_states().filter(|state| state.role == PeerRole::Viewer);
    let statuses: Vec<_> = viewers.filter_map(|state| simulation.get_status(state.link)).collect();
    let layer_count: usize = statuses.iter().map(|status| status.target_layer_count).sum();
    let sent_bytes = statuses.iter().map(|status| status.counters.sent.get_total()).sum();
    (sent_bytes, layer_count as f64 / statuses.len() as f64)
}

fn compute_origin_load(records: &RunRecords, interval_s: std::ops::Range<f64>) -> f32 {
    let rows = records.origin_loads.iter().filter(|row| interval_s.contains(&row.time_s));
    rows.clone().map(|row| row.loop_cpu_share).sum::<f32>() / rows.count() as f32
}

fn check_promises(records: &RunRecords, checks: &mut Checks) {
    let result = check_run(records).expect("the records are consistent");
    assert_eq!([1, 2].map(|promise| result.promises[&promise]), [Some(true); 2]);
    let waiting = result.waiting.expect("viewers have waited");
    let first_picture_s = waiting.first_picture_p99_s.unwrap_or(f64::INFINITY);
    checks.check_value("99th percentile of the first picture in s", first_picture_s, ..=1.0);
    checks.check_value("early efficiency", waiting.early_efficiency.unwrap_or(0.0), 0.6..);
}

#[test]
fn waiting_audience_plays_the_first_chunks_without_a_rush() {
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_scenario(seed, 8.0);
        scenario.events[0].at_s = -40.0;
        let mut simulation = start_simulation(&scenario);
        let [(earlier_bytes, _), (sent_bytes, layer_count)] = [-10.0, 0.0].map(|time_s| {
            run_until(&mut simulation, &scenario, time_s);
            inspect_viewers(&simulation)
        });
        let records = simulation.run_to_end().expect("it selects no peer");
        check_promises(&records, checks);
        checks.check_value("mean layers with parents at the first chunk", layer_count, 3.0..);
        let viewer_count = u64::from(VIEWER_COUNT);
        checks.check_value("kB per viewer until then", sent_bytes / viewer_count / 1_000, ..=300);
        let kbps = (sent_bytes - earlier_bytes) / viewer_count / 1_250;
        checks.check_value("kbit/s per viewer in the last 10 s", kbps, ..=20);
        let [waiting, playing] =
            [-9.0..0.5, 4.0..9.0].map(|times_s| compute_origin_load(&records, times_s));
        checks.check_value("origin's load while waiting, over playing", waiting / playing, ..0.7);
    });
}

#[test]
fn viewers_that_join_in_an_outage_play_as_soon_as_the_feed_returns() {
    const RETURN_CHUNK: u32 = 125;
    check_seeds(&SEEDS, |seed, checks| {
        let mut scenario = build_scenario(seed, 31.0);
        let joins = [(0.0, 0.25, 2.0), (8.0, 0.75, 8.0)];
        scenario.events = Vec::from(joins.map(|(at_s, fraction, over_s)| Event {
            at_s,
            kind: EventKind::Join { fraction, over_s },
        }));
        let mut simulation = start_simulation(&scenario);
        run_until(&mut simulation, &scenario, 6.0);
        simulation.crash_publisher();
        run_until(&mut simulation, &scenario, f64::from(RETURN_CHUNK) * 0.2);
        simulation.start_publisher();
        let records = simulation.run_to_end().expect("it selects no peer");
        let result = check_run(&records).expect("the records are consistent");
        assert_eq!(result.promises[&1], Some(true));
        let is_back = |runs: &[DeliveryRun]| {
            runs.iter().any(|run| {
                matches!(run.outcome, Outcome::Played(_))
                    && (run.first_chunk..=run.last_chunk).contains(&(RETURN_CHUNK + 5))
            })
        };
        let late_count = records.deliveries.iter().filter(|row| !is_back(&row.runs)).count();
        checks.check_value("viewers without the chunk 1 s after the return", late_count, ..=2);
    });
}
