//! Relay servers that join a web audience which is short of uplink, and then exit or crash.

use tollbridge_gate::{SEEDS, check_seeds};
use tollbridge_netem::records::NatKind;
use tollbridge_netem::scenario::{Event, EventKind, Operation};
use tollbridge_netem::{LinkId, LinkProfile, Scenario, convert_seconds};
use tollbridge_sim::Simulation;

use crate::harness::{PROMISED_GAP_S, PROMISED_SKIP_COUNT, build_options, load_audience};
use crate::logged_peer::get_link;

const VIEWER_COUNT: u32 = 120;
/// The uplink of all relays together, which is a fifth of the audience's.
const RELAY_KBPS: f64 = 60_000.0;
const ADDED_AT_S: f64 = 10.0;

/// Returns the scenario with `count` relays, and their links.
fn build_scenario(seed: u64, count: u32) -> (Scenario, Vec<LinkId>) {
    let text = include_str!("../../../../scenarios/added-relay.toml");
    let mut scenario = load_audience(text, seed, VIEWER_COUNT, 33.0);
    let uplink_kbps = Some(RELAY_KBPS / f64::from(count));
    scenario
        .events
        .push(Event { at_s: ADDED_AT_S, kind: EventKind::AddRelays { count, uplink_kbps } });
    let links = scenario.get_relay_links().map(LinkId).collect();
    (scenario, links)
}

#[test]
fn added_relay_is_80_percent_used_within_12_s_mostly_by_viewers_with_few_suppliers() {
    check_seeds(&SEEDS, |seed, checks| {
        let (scenario, relays) = build_scenario(seed, 1);
        let mut simulation = Simulation::new(&scenario, build_options()).unwrap();
        let [first_bytes, last_bytes] = [10.0, 12.0].map(|delay_s| {
            simulation.run_until(convert_seconds(ADDED_AT_S + delay_s)).unwrap();
            let sent = simulation.get_status(relays[0]).unwrap().counters.sent;
            sent.media + sent.repair
        });
        let media_kbps = (last_bytes - first_bytes) as f64 * 8.0 / 2_000.0;
        checks.check_value("used share of the uplink", media_kbps / RELAY_KBPS, 0.8..);

        // Those behind symmetric NATs and those that decline to share are 27 % of the audience.
        let [mut confined_count, mut total_count, mut declining_count] = [0; 3];
        for link in (scenario.origins.count..relays[0].0).map(LinkId) {
            let profile = LinkProfile::derive_for_link(&scenario, link);
            let stripes = simulation.get_status(link).unwrap().stripes;
            let count = stripes.iter().filter(|own| get_link(own.parent) == relays[0]).count();
            total_count += count;
            confined_count +=
                count * usize::from(profile.is_declining || profile.nat_kind == NatKind::Symmetric);
            declining_count += count * usize::from(profile.is_declining);
        }
        let share = confined_count as f64 / total_count as f64;
        checks.check_value("share of the subscriptions that have few suppliers", share, 0.5..);
        checks.check_value("subscriptions of viewers that decline to share", declining_count, 1..);
    });
}

#[test]
fn exit_of_a_relay_costs_no_chunk_and_its_crash_keeps_promise_3() {
    check_seeds(&SEEDS, |seed, checks| {
        let (scenario, relays) = build_scenario(seed, 2);
        let mut simulation = Simulation::new(&scenario, build_options()).unwrap();
        for (time_s, link, operation) in
            [(18.0, relays[0], Operation::Leave), (24.0, relays[1], Operation::Crash)]
        {
            simulation.run_until(convert_seconds(time_s)).unwrap();
            let child_count = simulation.get_status(link).unwrap().child_count;
            checks.check_value(&format!("children at {time_s} s"), child_count, 50..);
            simulation.apply_operation(&[link], operation);
        }
        let records = simulation.run_to_end().unwrap();
        for (name, chunks, max_count) in
            [("exit", 85..115, 0), ("crash", 115..150, PROMISED_SKIP_COUNT)]
        {
            let counts = records.playback.iter().map(|row| {
                let played = (row.first_chunk..).zip(row.layers.chars());
                let played =
                    played.filter(|(chunk, layers)| chunks.contains(chunk) && *layers != '0');
                (format!("peer {}", row.peer), chunks.len() - played.count())
            });
            checks.check_each(&format!("unplayed chunks after the {name}"), counts, ..=max_count);
        }
        // The last chunk is published at 30 s, and every viewer has a gap from then on.
        let gaps = records.base_gaps.iter().filter(|gap| gap.end_s > 18.0 && gap.start_s < 29.0);
        let longest_gap_s = gaps.map(|gap| gap.end_s - gap.start_s).fold(0.0, f64::max);
        checks.check_value("longest gap in s", longest_gap_s, ..=PROMISED_GAP_S);
    });
}
