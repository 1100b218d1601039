//! The scenario parser and the driver.

use std::collections::BTreeSet;
use std::path::Path;

use tollbridge_netem::records::{PeerRole, PeerState};
use tollbridge_netem::scenario::{Amount, EventKind};
use tollbridge_netem::{
    Action, ActionKind, Driver, Fault, Host, LinkId, LinkProfile, Scenario, convert_seconds,
};
use tollbridge_proto::Instant;

const AUDIENCE: &str = r#"
name = "test"
seed = 1
duration_s = 100
viewers = 1000
layer_kbps = [300, 700, 1400, 2600, 4500]
core_delay_ms = [2, 15]

[origins]
count = 10
uplink_kbps = 100000

[[class]]
name = "fixed"
share = 0.25
downlink_kbps = [8000, 8000]
uplink_kbps = [1000, 1000]
delay_ms = [5, 15]
jitter_ms = 3
loss = 0.001
queue_ms = 150

[[class]]
name = "changing"
share = 0.75
downlink_kbps = [20000, 200000]
uplink_kbps = [2000, 10000]
delay_ms = [5, 15]
jitter_ms = 3
loss = 0.002
queue_ms = 150
change_interval_s = [5, 10]
change_factor = [0.6, 1.0]
nat = { cone = 0.9, symmetric = 0.1 }

[[event]]
at_s = 0
action = "join"
fraction = 1.0
over_s = 10
"#;

/// Appends one event per element of `events`, whose keys are separated by commas.
fn build_text(events: &[&str]) -> String {
    let tables = events.iter().map(|keys| format!("[[event]]\n{}\n", keys.replace(", ", "\n")));
    AUDIENCE.to_owned() + &tables.collect::<String>()
}

/// Ranks viewers by their number.
fn run_host(events: &[&str], host: Host) -> Vec<Action> {
    let scenario = Scenario::parse_text(&build_text(events)).expect("the scenario is valid");
    let actions =
        Driver::new(&scenario, host).advance_to(Instant::NEVER, |_, state| state.peer.into());
    actions.expect("no selection is empty")
}

fn filter_kind(actions: &[Action], kind: ActionKind) -> Vec<&Action> {
    actions.iter().filter(|action| action.kind == kind).collect()
}

#[test]
fn every_committed_scenario_runs_at_a_small_size() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
    let entries = [directory.join("regressions"), directory].map(std::fs::read_dir);
    let paths = entries.into_iter().flat_map(Result::unwrap).map(|entry| entry.unwrap().path());
    for path in paths.filter(|path| path.is_file()) {
        let mut scenario = Scenario::load_file(&path).unwrap();
        assert_eq!(Scenario::parse_text(&scenario.format_text().unwrap()).unwrap(), scenario);
        scenario.rescale_viewers(100).unwrap();
        scenario.validate_values().unwrap();
        let mut driver = Driver::new(&scenario, Host::SINGLE);
        let actions = driver.advance_to(Instant::NEVER, |_, _| 0).unwrap();
        assert!(actions.is_sorted_by_key(|action| action.time), "{}", scenario.name);
        assert!(filter_kind(&actions, ActionKind::Start).len() > 100, "{}", scenario.name);
    }
}

#[test]
fn errors_name_the_key() {
    let replacements = [
        ("seed = 1", "sed = 1", "sed"),
        ("viewers = 1000", "viewers = -1", "viewers"),
        ("viewers = 1000", "viewers = 1000\nkeyframe_interval_s = 0.5", "keyframe_interval_s"),
        ("700, 1400", "1400, 700", "layer_kbps"),
        ("2600, 4500", "2600", "layer_kbps"),
        ("2600, 4500", "2600, 4500, 9000", "layer_kbps"),
        ("[2, 15]", "[15, 2]", "core_delay_ms"),
        ("[2, 15]", "[2, 15, 30]", "core_delay_ms"),
        ("count = 10", "count = 0", "origins.count"),
        ("loss = 0.002", "loss = nan", "class[1].loss"),
        ("loss = 0.002", "loss = \"low\"", "class[1].loss"),
        ("share = 0.75", "share = 0.7", "class.share"),
        ("cone = 0.9", "cone = 0.5", "class[1].nat"),
        ("loss = 0.002", "loss = 0.002\nclient = 'tv'", "class[1].client"),
        ("loss = 0.002", "loss = 0.002\nclient = 1", "class[1].client"),
        ("loss = 0.002", "loss = 0.002\nclient = { browser = 0.5 }", "class[1].client"),
        ("loss = 0.002", "loss = 0.002\nclient = { tv = 1 }", "class[1].client"),
        ("change_factor = [0.6, 1.0]", "", "class[1].change_factor"),
        ("fraction = 1.0", "fraction = 0.5", "fraction"),
        ("over_s = 10", "over_s = 10\ncount = 1", "`count`"),
    ];
    let events = [
        ("at_s = 101, action = 'steady', duration_s = 1", "event[1].at_s"),
        ("at_s = 1, action = 'explode'", "`action`"),
        ("at_s = 1, action = 'pause', select = 'random', count = 1", "`duration_s`"),
        ("at_s = 1, action = 'crash', select = 'tallest', count = 1", "`select`"),
        ("at_s = 1, action = 'crash', select = 'random', count = 1, fraction = 1", "`fraction`"),
        ("at_s = 1, action = 'crash', select = 'origins', count = 11", "event[1].count"),
        ("at_s = 1, action = 'crash', select = 'random', count = 1, class = 'x'", "event[1].class"),
        ("at_s = 1, action = 'misbehave', duration_s = 1, mode = 'x'", "`mode`"),
    ];
    let texts = (replacements.map(|(old, new, key)| (AUDIENCE.replace(old, new), key)).into_iter())
        .chain(events.map(|(event, key)| (build_text(&[event]), key)));
    for (text, key) in texts {
        let message = Scenario::parse_text(&text).expect_err(key).to_string();
        assert!(message.contains(key), "expected {key} in: {message}");
    }
}

#[test]
fn client_selects_the_browsers_and_changes_no_link() {
    let native = Scenario::parse_text(AUDIENCE).unwrap();
    for (client, expected_count) in [
        ("'native'", 0),
        ("'browser'", 750),
        ("{ native = 0.2, browser = 0.8 }", 600),
        ("'browser-sctp'", 750),
        ("{ native = 0.2, browser = 0.4, browser-sctp = 0.4 }", 600),
    ] {
        let text = AUDIENCE.replace("loss = 0.002", &format!("loss = 0.002\nclient = {client}"));
        let scenario = Scenario::parse_text(&text).unwrap();
        assert_eq!(Scenario::parse_text(&scenario.format_text().unwrap()).unwrap(), scenario);
        let mut browser_count = 0u32;
        for link in (0..1010).map(LinkId) {
            let profile = LinkProfile::derive_for_link(&scenario, link);
            assert!(!profile.client.is_browser() || profile.class_index == Some(1));
            browser_count += u32::from(profile.client.is_browser());
            let expected = LinkProfile::derive_for_link(&native, link);
            assert_eq!(LinkProfile { client: expected.client, ..profile }, expected);
        }
        assert!(
            browser_count.abs_diff(expected_count) <= expected_count / 20,
            "{client}: {browser_count}"
        );
    }
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = format!("\u{feff}{}", AUDIENCE.replace('\n', "  \r\n"));
    assert_eq!(Scenario::parse_text(&text).unwrap(), Scenario::parse_text(AUDIENCE).unwrap());
}

#[test]
fn rescaling_changes_viewer_counts_and_never_grows_origins() {
    let text = build_text(&[
        "at_s = 20, action = 'crash', select = 'busiest', count = 20",
        "at_s = 20, action = 'crash', select = 'origins', count = 5",
    ]);
    for (viewers, count, origin_kbps) in [(5000, 100, 1e5), (500, 10, 5e4), (10, 1, 1e4)] {
        let mut scenario = Scenario::parse_text(&text).unwrap();
        scenario.rescale_viewers(viewers).unwrap();
        let amounts: Vec<_> = (scenario.events.iter())
            .filter_map(|event| match &event.kind {
                EventKind::Apply { selector, .. } => Some(selector.amount),
                _ => None,
            })
            .collect();
        assert_eq!(amounts, [Amount::Count(count), Amount::Count(5)]);
        assert_eq!(scenario.origins.uplink_kbps, origin_kbps);
    }
}

/// Known issue: by default a small run has spare origin uplink, so it predicts too low a load.
#[test]
#[should_panic(expected = "origin uplink per viewer")]
fn default_rescaling_keeps_the_load_of_the_origins() {
    let mut scenario = Scenario::parse_text(AUDIENCE).unwrap();
    let expected_kbps = scenario.origins.uplink_kbps / f64::from(scenario.viewers);
    scenario.rescale_viewers(10).unwrap();
    assert_eq!(scenario.origins.uplink_kbps / 10.0, expected_kbps, "origin uplink per viewer");
}

#[test]
fn rescaling_without_the_floor_keeps_the_origin_uplink_per_viewer() {
    for (viewers, origin_kbps) in [(5000, 1e5), (500, 5e4), (10, 1e3)] {
        let mut scenario = Scenario::parse_text(AUDIENCE).unwrap();
        scenario.rescale_without_origin_floor(viewers).unwrap();
        assert_eq!((scenario.viewers, scenario.origins.uplink_kbps), (viewers, origin_kbps));
    }
}

#[test]
fn churn_replaces_viewers_at_its_rate_except_when_steady() {
    let events = [
        "at_s = 10, action = 'churn', duration_s = 90, fraction_per_minute = 0.5, crash_share = 0.2",
        "at_s = 40, action = 'steady', duration_s = 30",
    ];
    let actions = run_host(&events, Host::SINGLE);
    assert!(!actions.iter().any(|action| (40.0..70.0).contains(&action.row.time_s)));
    assert!(filter_kind(&actions, ActionKind::SetCapacity).last().unwrap().row.time_s > 70.0);
    let [start_count, leave_count, crash_count] =
        [ActionKind::Start, ActionKind::Leave, ActionKind::Crash]
            .map(|kind| filter_kind(&actions, kind).len());
    assert_eq!(start_count, 1010 + leave_count + crash_count);
    assert!((340..460).contains(&leave_count), "{leave_count} leaves");
    assert!((70..130).contains(&crash_count), "{crash_count} crashes");
}

#[test]
fn overlapping_effects_end_one_by_one() {
    let selector = "select = 'most_descendants', class = 'fixed', count = 1";
    let events = [
        format!("at_s = 20, action = 'set_link', {selector}, duration_s = 20, uplink_kbps = 400"),
        format!(
            "at_s = 30, action = 'scale_link', {selector}, duration_s = 20, uplink_factor = 0.5"
        ),
        format!("at_s = 55, action = 'misbehave', {selector}, duration_s = 10, mode = 'replay'"),
        format!("at_s = 56, action = 'pause', {selector}, duration_s = 2"),
        format!("at_s = 70, action = 'rebind', {selector}"),
        format!("at_s = 80, action = 'restart', {selector}, duration_s = 5"),
    ];
    let actions = run_host(&events.each_ref().map(String::as_str), Host::SINGLE);
    let changes: Vec<_> = actions
        .iter()
        .filter(|action| action.row.class == "fixed" && action.row.time_s > 10.0)
        .collect();
    let rows: Vec<_> =
        changes.iter().map(|a| (a.row.time_s, a.row.state, a.row.uplink_kbps)).collect();
    let expected_rows = [
        (20.0, PeerState::Running, 400.0),
        (30.0, PeerState::Running, 200.0),
        (40.0, PeerState::Running, 500.0),
        (50.0, PeerState::Running, 1000.0),
        (55.0, PeerState::Corrupt, 1000.0),
        (56.0, PeerState::Paused, 1000.0),
        (58.0, PeerState::Corrupt, 1000.0),
        (65.0, PeerState::Running, 1000.0),
        (70.0, PeerState::Running, 1000.0),
        (80.0, PeerState::Stopped, 1000.0),
        (85.0, PeerState::Running, 1000.0),
    ];
    assert_eq!(rows, expected_rows);
    assert_eq!(changes[4].state.fault, Some(Fault::Replay));
    assert_ne!(changes[8].state.address, changes[7].state.address);
    assert_eq!(
        (changes[10].state.address, changes[10].state.peer),
        (changes[8].state.address, 1010)
    );
    assert!(changes[0].state.peer > 1000, "the highest rank is selected");
}

#[test]
fn hosts_derive_disjoint_shares_of_the_same_run() {
    let events = [
        "at_s = 20, action = 'partition', select = 'random', count = 100, origin_count = 3, duration_s = 5",
        "at_s = 30, action = 'restart', select = 'origins', count = 5, duration_s = 5",
        "at_s = 40, action = 'churn', duration_s = 20, fraction_per_minute = 0.5, crash_share = 0",
        "at_s = 70, action = 'crash_host', count = 2",
    ];
    let single = run_host(&events, Host::SINGLE);
    let mut merged: Vec<_> =
        (0..7).flat_map(|index| run_host(&events, Host { index, count: 7 })).collect();
    merged.sort_by_key(|action| action.time);
    let list_early_rows = |actions: &[Action]| {
        let rows = actions.iter().filter(|action| action.time < convert_seconds(20.0));
        rows.map(|action| format!("{:?}", action.row)).collect::<BTreeSet<_>>()
    };
    assert_eq!(list_early_rows(&merged), list_early_rows(&single));

    let starts = filter_kind(&merged, ActionKind::Start);
    assert_eq!(starts.iter().map(|a| a.state.peer).collect::<BTreeSet<_>>().len(), starts.len());
    let count_role = |kind, time_s, role| {
        let actions = filter_kind(&merged, kind).into_iter();
        actions.filter(|action| action.row.time_s == time_s && action.row.role == role).count()
    };
    assert_eq!(count_role(ActionKind::SetSide, 20.0, PeerRole::Viewer), 100);
    assert_eq!(count_role(ActionKind::SetSide, 20.0, PeerRole::Origin), 3);
    assert_eq!(count_role(ActionKind::Start, 35.0, PeerRole::Origin), 5);
    assert!((284..=286).contains(&count_role(ActionKind::Crash, 70.0, PeerRole::Viewer)));
    let crashes =
        filter_kind(&single, ActionKind::Crash).into_iter().filter(|a| a.row.time_s == 70.0);
    let get_host = |LinkId(number)| number % 100;
    assert_eq!(crashes.map(|action| get_host(action.state.link)).collect::<BTreeSet<_>>().len(), 2);
}

#[test]
fn empty_selection_is_an_error() {
    let text = build_text(&[
        "at_s = 20, action = 'crash', select = 'random', fraction = 1.0, class = 'fixed'",
        "at_s = 30, action = 'leave', select = 'random', count = 1, class = 'fixed'",
    ]);
    let mut driver = Driver::new(&Scenario::parse_text(&text).unwrap(), Host::SINGLE);
    assert_eq!(driver.advance_to(Instant::NEVER, |_, _| 0).unwrap_err().event_index, 2);
}
