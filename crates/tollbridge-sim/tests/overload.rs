//! An origin whose processor is the limit: the model, and the two feedback loops that it must show.

use std::collections::BTreeMap;
use std::ops::Range;

use tollbridge_gate::{SEEDS, check_seeds, check_seeds_and_summary, get_replicate};
use tollbridge_netem::records::RunRecords;
use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_proto::Duration;
use tollbridge_sim::{CpuCosts, Options, Simulation};

const VIEWER_COUNT: u32 = 120;
const CHUNKS_PER_SECOND: u32 = 5;
/// A quarter of the audience plays when the rest joins, within a second from 12 s.
const RUSH_EVENTS: &str = "{ at_s = 0, action = 'join', fraction = 0.25, over_s = 5 },
    { at_s = 12, action = 'join', fraction = 0.75, over_s = 1 }";
/// At this factor, the rush stands for about 13,000 joins in a second.
const RUSH_CPU_FACTOR: f64 = 0.007;

fn build_scenario(seed: u64, duration_s: u32, origin_keys: &str, events: &str) -> Scenario {
    let text = format!(
        "name = 'overload'\nseed = {seed}\nduration_s = {duration_s}\nviewers = {VIEWER_COUNT}
        layer_kbps = [300, 400, 500, 600, 700]\ncore_delay_ms = [2, 27]
        origins = {{ count = 1, uplink_kbps = 12000, {origin_keys} }}
        event = [{events}]
        [[class]]\nname = 'broadband'\nshare = 1\ndelay_ms = [10, 30]\nqueue_ms = 200
        downlink_kbps = [20000, 100000]\nuplink_kbps = [500, 3000]\njitter_ms = 2\nloss = 0.001
        nat = {{ open = 0.17, cone = 0.64, symmetric = 0.19 }}"
    );
    Scenario::parse_text(&text).expect("the scenario is valid")
}

fn build_rush(seed: u64, duration_s: u32) -> Scenario {
    build_scenario(seed, duration_s, &format!("cpu_factor = {RUSH_CPU_FACTOR}"), RUSH_EVENTS)
}

fn create_simulation(scenario: &Scenario, options: Options) -> Simulation {
    Simulation::new(scenario, Options { thread_count: 1, ..options })
        .expect("the scenario is valid")
}

fn run_scenario(scenario: &Scenario, options: Options) -> RunRecords {
    create_simulation(scenario, options).run_to_end().expect("no selection is empty")
}

/// Returns the options of the replicate that the gate is running.
fn build_options() -> Options {
    Options { replicate: get_replicate(), ..Options::default() }
}

/// Returns the chunks published during `seconds` that the first `viewer_count` viewers did not play.
fn count_missed_chunks(records: &RunRecords, viewer_count: u32, seconds: Range<u32>) -> usize {
    let chunks = seconds.start * CHUNKS_PER_SECOND..seconds.end * CHUNKS_PER_SECOND;
    let played = (records.playback.iter().filter(|row| row.peer <= viewer_count))
        .flat_map(|row| (row.first_chunk..).zip(row.layers.bytes()))
        .filter(|(chunk, layers)| chunks.contains(chunk) && *layers != b'0');
    viewer_count as usize * chunks.len() - played.count()
}

fn count_saturated_seconds(records: &RunRecords, seconds: Range<f64>) -> usize {
    let rows = records.origin_loads.iter().filter(|row| seconds.contains(&row.time_s));
    rows.filter(|row| row.loop_cpu_share > 0.95).count()
}

/// The first loop: control displaces media, and the missing media causes more control.
#[test]
fn viewers_keep_playing_while_a_rush_saturates_the_event_loop() {
    check_seeds(&SEEDS, |seed, checks| {
        let records = run_scenario(&build_rush(seed, 32), build_options());
        let saturated_count = count_saturated_seconds(&records, 12.0..18.0);
        checks.check_value("precondition: saturated seconds", saturated_count, 2..);
        // The rush also exhausts the uplinks, which costs up to 3 of these 3,000 chunks at any CPU.
        let missed_count = count_missed_chunks(&records, VIEWER_COUNT / 4, 8..28);
        checks.check_value("missed chunks of earlier viewers", missed_count, ..=15);
        let missed_count = count_missed_chunks(&records, VIEWER_COUNT, 24..28);
        checks.check_value("missed chunks after the rush", missed_count, ..=0);
        let saturated_count = count_saturated_seconds(&records, 28.0..33.0);
        checks.check_value("saturated seconds after the rush", saturated_count, ..=0);
    });
}

/// A full socket drops the renewals of viewers that play like any other datagrams.
#[test]
fn saturated_event_loop_sheds_a_rush_by_priority_and_not_at_its_socket() {
    check_seeds(&SEEDS, |seed, checks| {
        let scenario = build_scenario(seed, 24, "cpu_factor = 0.005", RUSH_EVENTS);
        let records = run_scenario(&scenario, build_options());
        let saturated_count = count_saturated_seconds(&records, 12.0..18.0);
        checks.check_value("precondition: saturated seconds", saturated_count, 3..);
        let drop_count: u64 = records.origin_loads.iter().map(|row| row.socket_drop_count).sum();
        checks.check_value("datagrams dropped by the socket", drop_count, ..=0);
    });
}

/// The second loop: every viewer redials, and the origin pays for handshakes that have timed out.
#[test]
fn audience_recovers_from_an_outage_with_more_dials_than_the_origin_can_answer() {
    let events = "{ at_s = 0, action = 'join', fraction = 1.0, over_s = 8 },
        { at_s = 12, action = 'pause', select = 'origins', count = 1, duration_s = 6 }";
    check_seeds(&SEEDS, |seed, checks| {
        // The one worker needs about 5 s for the whole audience, which is three handshake timeouts.
        let scenario = build_scenario(seed, 32, "cpu_factor = 0.01, handshake_workers = 1", events);
        let records = run_scenario(&scenario, build_options());
        let loads = || records.origin_loads.iter().filter(|row| row.time_s > 18.0);
        let busy_count = loads().filter(|row| row.worker_cpu_share > 0.5).count();
        checks.check_value("precondition: seconds with a busy worker", busy_count, 1..);
        let handshake_count: u64 = loads().map(|row| row.handshake_count).sum();
        checks.check_value("handshakes", handshake_count, ..=u64::from(VIEWER_COUNT) * 5 / 4);
        let missed_count = count_missed_chunks(&records, VIEWER_COUNT, 23..28);
        checks.check_value("missed chunks", missed_count, ..=0);
    });
}

/// The third loop: viewers that lack layers query more, and queries keep the origin from serving them.
#[test]
fn overload_by_a_share_of_a_million_viewers_ends_by_itself() {
    let events = "{ at_s = 0, action = 'join', fraction = 1.0, over_s = 10 }";
    check_seeds(&SEEDS, |seed, checks| {
        // Each of 200 viewers stands for 500.
        let mut scenario = build_scenario(seed, 58, "cpu_factor = 0.002", events);
        (scenario.viewers, scenario.origins.uplink_kbps) = (200, 2_000.0);
        let records = run_scenario(&scenario, build_options());
        let saturated_count = count_saturated_seconds(&records, 0.0..12.0);
        checks.check_value("precondition: saturated seconds", saturated_count, 8..);
        let rows = records.origin_loads.iter().filter(|row| row.time_s > 48.0);
        let load_percent = rows.map(|row| row.loop_cpu_share * 10.0).sum::<f32>() as u32;
        checks.check_value("load of the last 10 s, in percent", load_percent, ..=92);
        let missed_count = count_missed_chunks(&records, 200, 50..54);
        checks.check_value("missed chunks of 4,000", missed_count, ..=80);
        checks.check_value("viewers that report chunks", records.playback.len(), 200..);
    });
}

#[test]
fn costs_that_grow_with_the_children_saturate_an_origin_that_flat_costs_do_not() {
    // At a factor of 0.015, flat costs use about two thirds of the event loop.
    check_seeds(&SEEDS, |seed, checks| {
        let saturated_count = count_with_costs(seed, 0.015, CpuCosts::default());
        checks.check_value("saturated seconds with flat costs", saturated_count, ..=0);
        let saturated_count = count_with_costs(seed, 0.015, build_scan_costs());
        checks.check_value("saturated seconds with scan costs", saturated_count, 3..);
    });
}

/// What an origin pays if each bid scans all children and all waiting transfers.
fn build_scan_costs() -> CpuCosts {
    CpuCosts { new_bid_per_child_us: 0.088, bids_per_backlog_mb_us: 1.7, ..CpuCosts::default() }
}

fn count_with_costs(seed: u64, cpu_factor: f64, costs: CpuCosts) -> usize {
    let events = "{ at_s = 0, action = 'join', fraction = 1.0, over_s = 6 }";
    let scenario = build_scenario(seed, 10, &format!("cpu_factor = {cpu_factor}"), events);
    let options = Options { origin_costs: Some(costs), ..build_options() };
    count_saturated_seconds(&run_scenario(&scenario, options), 0.0..11.0)
}

#[test]
fn costs_that_grow_with_the_children_begin_to_saturate_a_faster_origin() {
    // At 0.02, scan costs begin to saturate it, so the limit applies to the median.
    check_seeds_and_summary(
        &SEEDS,
        |seed, _| count_with_costs(seed, 0.02, build_scan_costs()),
        |counts, checks| {
            let mut counts = counts.to_vec();
            counts.sort_unstable();
            checks.check_value("median of saturated seconds", counts[(counts.len() - 1) / 2], 3..);
        },
    );
}

#[test]
fn origin_sends_no_more_than_its_threads_can() {
    let events = "{ at_s = 0, action = 'join', fraction = 1.0, over_s = 6 }";
    let scenario = build_scenario(1, 10, "handshake_workers = 1", events);
    let costs = CpuCosts { send_call_us: 0.0, send_datagram_us: 5_000.0, ..CpuCosts::default() };
    let records =
        run_scenario(&scenario, Options { origin_costs: Some(costs), ..Options::default() });
    let sent_bytes = records.traffic.iter().find(|row| row.peer == 0).unwrap().sent_bytes;
    assert!(sent_bytes <= 200 * 10 * 1280, "{sent_bytes}");
    assert!(records.origin_loads.iter().any(|row| row.sender_cpu_share > 0.95));
    assert!(records.origin_loads.iter().all(|row| row.sender_cpu_share <= 1.0));
}

#[test]
fn rescaled_origin_has_the_load_of_the_full_size_one() {
    let events = "{ at_s = 0, action = 'join', fraction = 1.0, over_s = 6 }";
    let mut scenario = build_scenario(1, 20, "cpu_factor = 0.02", events);
    let compute_mean_share = |scenario: &Scenario| {
        let rows = run_scenario(scenario, Options::default()).origin_loads;
        rows.iter().map(|row| row.loop_cpu_share).sum::<f32>() / rows.len() as f32
    };
    let expected_share = compute_mean_share(&scenario);
    scenario.rescale_without_origin_floor(VIEWER_COUNT / 3).unwrap();
    let ratio = compute_mean_share(&scenario) / expected_share;
    assert!((0.7..1.4).contains(&ratio), "{ratio} of {expected_share}");
}

#[test]
fn paused_origin_drops_what_its_socket_cannot_hold() {
    let events = "{ at_s = 0, action = 'join', fraction = 1.0, over_s = 1 },
        { at_s = 3, action = 'pause', select = 'origins', count = 1, duration_s = 2 }";
    let mut simulation =
        create_simulation(&build_scenario(1, 6, "cpu_factor = 0.05", events), Options::default());
    let mut get_received_bytes_at = |time_s| {
        simulation.run_until(convert_seconds(time_s)).unwrap();
        simulation.get_status(LinkId(0)).unwrap().counters.received_bytes
    };
    assert_eq!(get_received_bytes_at(3.0), get_received_bytes_at(5.0));
    let rows = simulation.run_to_end().unwrap().origin_loads;
    let [first_count, feed_count] =
        [3, 4].map(|i| rows[i].datagram_count - rows[i].socket_drop_count);
    // It holds 500 datagrams of viewers at this factor, and in both seconds all of the feed.
    assert!((480..520).contains(&(first_count - feed_count)) && feed_count > 90, "{rows:?}");
    assert!(rows[4].socket_drop_count > 0, "{rows:?}");
}

#[test]
fn records_of_a_saturated_origin_do_not_depend_on_threads_or_steps() {
    let scenario = build_rush(1, 16);
    let write_records = |thread_count, step| {
        let options = Options { thread_count, ..Options::default() };
        let mut simulation = Simulation::new(&scenario, options).unwrap();
        while simulation.get_time() < scenario.get_end_time() {
            simulation.run_until(simulation.get_time() + step).unwrap();
        }
        let mut records = simulation.run_to_end().unwrap();
        assert!(count_saturated_seconds(&records, 0.0..17.0) > 0);
        let directory = tempfile::tempdir().unwrap();
        records.write(directory.path()).unwrap();
        let entries = std::fs::read_dir(directory.path()).unwrap().map(Result::unwrap);
        (entries.map(|entry| (entry.file_name(), std::fs::read(entry.path()).unwrap())))
            .collect::<BTreeMap<_, _>>()
    };
    assert!(
        write_records(1, Duration::from_millis(1)) == write_records(3, Duration::from_secs(16))
    );
}
