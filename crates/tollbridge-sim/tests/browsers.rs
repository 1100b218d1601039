//! The WebRTC model with the real peer.

use tollbridge_netem::records::{PeerRole, RunRecords};
use tollbridge_netem::{LinkId, Scenario, convert_seconds};
use tollbridge_proto::transport::Reachability;
use tollbridge_proto::{Instant, Status};
use tollbridge_sim::{Options, Simulation};

const BROWSER: &str = "client = 'browser'";
const SCTP_BROWSER: &str = "client = 'browser-sctp'";
const NATIVE: &str = "client = 'native'";
/// The first join precedes the origin's stream clock, and the second follows it.
const JOIN_TIMES_S: [f64; 2] = [0.0, 2.0];

/// Returns a scenario of one origin and one viewer per element of `classes`, which join 5 s apart.
fn build_scenario(origin_kbps: u32, join_s: f64, classes: &[String]) -> Scenario {
    let count = classes.len();
    let mut text = format!(
        "name = 'browsers'\nseed = 1\nduration_s = 30\nviewers = {count}
        layer_kbps = [300, 700, 1400, 2600, 4500]\ncore_delay_ms = [10, 10]
        origins = {{ count = 1, uplink_kbps = {origin_kbps} }}
        [[event]]\nat_s = {join_s}\naction = 'join'\nfraction = 1\nover_s = {}\n",
        5 * count
    );
    for (index, keys) in classes.iter().enumerate() {
        text += &format!(
            "[[class]]\nname = 'class{index}'\nshare = {}\ndownlink_kbps = [50000, 50000]
            uplink_kbps = [20000, 20000]\ndelay_ms = [20, 20]\njitter_ms = 0\nqueue_ms = 100\n{keys}\n",
            1.0 / count as f64
        );
    }
    Scenario::parse_text(&text).expect("the scenario is valid")
}

/// Returns when a lone viewer connects, the layers that it plays later, and its bytes.
///
/// At `join_s` 0, a native viewer's first clock request precedes the origin's clock, and the next
/// follows 0.5 s later. There, the session counts as the connection, and otherwise the clock.
fn run_lone_viewer(client: &str, loss: f64, join_s: f64) -> (f64, usize, u64) {
    let scenario = build_scenario(100_000, join_s, &[format!("{client}\nloss = {loss}")]);
    let mut simulation = Simulation::new(&scenario, Options::default()).expect("the run starts");
    let is_connected = |status: Status| {
        if join_s == 0.0 { status.neighbour_count > 0 } else { status.stream_time_ms.is_some() }
    };
    let mut steps = (1..2000).map(|index| f64::from(index) / 100.0);
    let connected_s = steps.find(|&time_s| {
        simulation.run_until(convert_seconds(time_s)).expect("the scenario has no selector");
        simulation.get_status(LinkId(1)).is_some_and(is_connected)
    });
    simulation.run_until(convert_seconds(29.0)).expect("the scenario has no selector");
    let layer_count = simulation.get_status(LinkId(1)).expect("the viewer runs").played_layer_count;
    let records = simulation.run_to_end().expect("the scenario has no selector");
    let sent_bytes =
        records.traffic.iter().find(|row| row.peer == 1).expect("it has a row").sent_bytes;
    (connected_s.expect("the viewer connects"), layer_count, sent_bytes)
}

#[test]
fn browser_connects_four_round_trips_later_and_acknowledges_only_the_data_channel() {
    for join_s in JOIN_TIMES_S {
        let (native_s, native_layer_count, native_bytes) = run_lone_viewer(NATIVE, 0.0, join_s);
        for (client, expected_kbps) in [(BROWSER, 0..15), (SCTP_BROWSER, 130..220)] {
            let (browser_s, layer_count, bytes) = run_lone_viewer(client, 0.0, join_s);
            assert_eq!([native_layer_count, layer_count], [5, 5]);
            let round_trip_count = (browser_s - native_s) / 0.062;
            assert!((3.5..5.5).contains(&round_trip_count), "{round_trip_count} round trips");
            let added_kbps = bytes.saturating_sub(native_bytes) * 8 / 30_000;
            assert!(expected_kbps.contains(&added_kbps), "{client}: {added_kbps} kbit/s");
        }
    }
}

#[test]
fn loss_limits_no_connection_from_an_origin() {
    for join_s in JOIN_TIMES_S {
        for client in [NATIVE, BROWSER, SCTP_BROWSER] {
            assert_eq!(run_lone_viewer(client, 0.02, join_s).1, 5, "{client}");
        }
    }
}

/// Returns the statuses of the viewers of `scenario` at 29 s.
fn list_final_statuses(scenario: &Scenario) -> Vec<Status> {
    let mut simulation = Simulation::new(scenario, Options::default()).expect("the run starts");
    simulation.run_until(convert_seconds(29.0)).expect("the scenario has no selector");
    let viewers = simulation.list_states().filter(|state| state.role == PeerRole::Viewer);
    viewers.filter_map(|state| simulation.get_status(state.link)).collect()
}

/// The origin carries the stream once, so the viewers relay most of it.
#[test]
fn loss_limits_only_the_data_channel_between_two_browsers() {
    let [rtp_bytes, channel_bytes] = [BROWSER, SCTP_BROWSER].map(|client| {
        let classes = [0, 1].map(|_| format!("{client}\nloss = 0.01\nnat.cone = 1"));
        let statuses = list_final_statuses(&build_scenario(6500, 2.0, &classes));
        statuses.iter().map(|status| status.counters.sent.media).sum::<u64>()
    });
    assert!(
        channel_bytes > 0 && rtp_bytes > channel_bytes * 3 / 2,
        "{rtp_bytes}, {channel_bytes} bytes"
    );
}

#[test]
fn browser_finds_its_nat() {
    for (nat, expected) in [
        ("open", Reachability::Open),
        ("cone", Reachability::Cone),
        ("symmetric", Reachability::Symmetric),
    ] {
        let classes = [0; 4].map(|_| format!("{BROWSER}\nloss = 0\nnat.{nat} = 1"));
        let mut scenario = build_scenario(4000, 2.0, &classes);
        scenario.origins.count = 2;
        let mut simulation = Simulation::new(&scenario, Options::default()).unwrap();
        simulation.run_until(convert_seconds(29.0)).unwrap();
        // A browser's result does not depend on the time.
        let inspect_link = |link| {
            simulation.inspect_peer(LinkId(link), |peer| peer.get_reachability(Instant::ZERO))
        };
        let results: Vec<_> = (2..6).map(|link| inspect_link(link).unwrap()).collect();
        // An open browser counts as behind a cone NAT until it has had a connection to a viewer.
        assert!(results.contains(&Some(expected)), "{nat}: {results:?}");
        assert!(
            results
                .iter()
                .all(|&own| own == Some(expected)
                    || (nat == "open" && own == Some(Reachability::Cone))),
            "{nat}: {results:?}"
        );
    }
}

#[test]
fn declining_browsers_connect_only_to_the_origin() {
    let classes = [0, 1].map(|_| format!("{BROWSER}\nloss = 0\ndeclining_share = 1"));
    for status in list_final_statuses(&build_scenario(6500, 2.0, &classes)) {
        assert_eq!((status.neighbour_count, status.counters.sent.media), (1, 0));
        assert!(status.played_layer_count > 0);
    }
}

/// The origin carries the stream once, so both viewers play all layers only if one relays.
#[test]
fn two_viewers_connect_if_their_nats_allow_it() {
    for (viewers, is_reachable) in [
        ([(BROWSER, "cone"), (BROWSER, "cone")], true),
        ([(BROWSER, "cone"), (SCTP_BROWSER, "cone")], true),
        ([(BROWSER, "cone"), (NATIVE, "cone")], true),
        ([(BROWSER, "symmetric"), (NATIVE, "open")], true),
        ([(BROWSER, "symmetric"), (BROWSER, "open")], true),
        ([(BROWSER, "symmetric"), (BROWSER, "cone")], false),
        ([(BROWSER, "symmetric"), (NATIVE, "cone")], false),
    ] {
        let classes = viewers.map(|(client, nat)| format!("{client}\nloss = 0\nnat.{nat} = 1"));
        for join_s in JOIN_TIMES_S {
            let statuses = list_final_statuses(&build_scenario(6500, join_s, &classes));
            let relayed_bytes: u64 = statuses.iter().map(|status| status.counters.sent.media).sum();
            assert_eq!(
                relayed_bytes > 1_000_000,
                is_reachable,
                "{viewers:?}: {relayed_bytes} bytes"
            );
        }
    }
}

#[test]
fn records_do_not_depend_on_the_thread_count() {
    let mut scenario = Scenario::parse_text(include_str!("../../../scenarios/smoke.toml")).unwrap();
    scenario.rescale_viewers(32).unwrap();
    scenario.set_browser_share(0.8).unwrap();
    let [first, second] = [1, 2].map(|thread_count| {
        let options = Options { thread_count, ..Options::default() };
        let RunRecords { traffic, .. } =
            Simulation::new(&scenario, options).unwrap().run_to_end().unwrap();
        let mut rows: Vec<_> = traffic.iter().map(|row| (row.peer, row.sent_bytes)).collect();
        rows.sort_unstable();
        rows
    });
    assert_eq!(first, second);
}

/// Returns the mean rate in kbit/s that the first viewer grants from 20 to 29 s. It has 200 Mbit/s of
/// uplink, and the 20 others relay nothing and need 98 Mbit/s.
fn measure_granted_kbps(client: &str) -> u64 {
    let classes = [format!("{client}\nloss = 0"), format!("{BROWSER}\nloss = 0\nrelay = false")];
    let mut scenario = build_scenario(8_000, 0.0, &classes);
    scenario.viewers = 21;
    (scenario.classes[0].share, scenario.classes[1].share) = (1.0 / 21.0, 20.0 / 21.0);
    scenario.classes[0].uplink_kbps = [200_000.0; 2].into();
    let mut simulation = Simulation::new(&scenario, Options::default()).expect("the run starts");
    let rates_kbps = (20..30).map(|time_s| {
        simulation.run_until(convert_seconds(time_s.into())).expect("the scenario has no selector");
        let viewers = simulation.list_states().filter(|state| state.role == PeerRole::Viewer);
        let statuses = viewers.filter_map(|state| simulation.get_status(state.link));
        statuses.map(|status| status.granted_kbps).sum::<u64>()
    });
    rates_kbps.sum::<u64>() / 10
}

#[test]
fn cpu_time_limits_a_browser_to_about_50_mbps() {
    let [native_kbps, browser_kbps] = [NATIVE, BROWSER].map(measure_granted_kbps);
    assert!(native_kbps > 85_000, "the native relay grants {native_kbps} kbit/s");
    assert!((35_000..60_000).contains(&browser_kbps), "the browser grants {browser_kbps} kbit/s");
}
