//! The distribution of generated scenarios.

use std::collections::BTreeMap;

use tollbridge_netem::generator::{Variants, WebAudience, generate_scenario};
use tollbridge_netem::records::{NatKind, PeerRole, Runner, convert_to_payload_kbps};
use tollbridge_netem::scenario::{Amount, Client, Event, EventKind, LinkClass, Operation};
use tollbridge_netem::{Driver, Host, LinkId, LinkProfile, Scenario, convert_seconds};
use tollbridge_proto::Instant;

const SAMPLE_COUNT: u32 = 4000;
/// Four standard deviations of a share of one half in `SAMPLE_COUNT` samples.
const SHARE_TOLERANCE: f64 = 0.032;
const STANDARD: Variants = Variants {
    has_distant_viewers: false,
    has_misbehaving_peers: false,
    has_near_base_scarcity: false,
    has_real_links: false,
    has_match_faults: false,
    is_derby: false,
    web_audience: None,
};
const ALL_VARIANTS: Variants = Variants {
    has_distant_viewers: true,
    has_misbehaving_peers: true,
    has_near_base_scarcity: true,
    has_real_links: false,
    has_match_faults: false,
    is_derby: false,
    web_audience: None,
};

fn generate_samples(variants: Variants) -> Vec<Scenario> {
    (0..SAMPLE_COUNT).map(|seed| generate_scenario(seed, variants)).collect()
}

/// Checks that `values` reach both ends of `expected`, within 2 % of its width, and are centred.
#[track_caller]
fn assert_uniform(values: impl Iterator<Item = f64>, expected: [f64; 2]) {
    let mut values: Vec<_> = values.collect();
    values.sort_by(f64::total_cmp);
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    let ([minimum, maximum], [lowest, highest]) = (expected, [values[0], values[values.len() - 1]]);
    let tolerance = 0.02 * (maximum - minimum);
    let errors = [lowest - minimum, highest - maximum, mean - minimum.midpoint(maximum)];
    assert!(
        errors.iter().all(|error| error.abs() <= tolerance),
        "values span {lowest} to {highest} with mean {mean}, expected uniform in {expected:?}"
    );
}

#[track_caller]
fn assert_share(samples: &[Scenario], is_counted: impl Fn(&Scenario) -> bool, expected: f64) {
    let share = samples.iter().filter(|s| is_counted(s)).count() as f64 / samples.len() as f64;
    assert!((share - expected).abs() < SHARE_TOLERANCE, "share is {share}, expected {expected}");
}

/// Published figures name their seeds.
#[test]
fn seed_keeps_its_scenario() {
    let expected = Scenario::parse_text(include_str!("generated-13.toml")).unwrap();
    assert_eq!(generate_scenario(13, STANDARD), expected);
}

#[test]
fn scenarios_are_valid_and_run_at_a_small_size() {
    for (seed, variants) in (0..200).zip([STANDARD, ALL_VARIANTS].into_iter().cycle()) {
        let mut scenario = generate_scenario(seed, variants);
        assert_eq!(Scenario::parse_text(&scenario.format_text().unwrap()).unwrap(), scenario);
        scenario.rescale_without_origin_floor(200).unwrap();
        let result = Driver::new(&scenario, Host::SINGLE).advance_to(Instant::NEVER, |_, _| 0);
        let last_change = result.unwrap().last().unwrap().time;
        assert!(last_change <= convert_seconds(100.0), "seed {seed} changes in its steady period");
    }
}

#[test]
fn stream_settings_follow_their_distribution() {
    let samples = generate_samples(STANDARD);
    assert_share(&samples, |s| s.layer_kbps == [300, 700, 1400, 2600, 4500], 0.4);
    assert_share(&samples, |s| s.keyframe_interval_s == 2.0, 0.5);
    assert_uniform(samples.iter().map(|s| s.keyframe_factor), [1.3, 3.0]);
    assert_uniform(samples.iter().map(|s| s.core_delay_ms.maximum), [10.0, 30.0]);
    assert!(samples.iter().all(|s| matches!(s.layer_kbps, [300, .., 4500])));
    let steps = samples.iter().flat_map(|s| s.layer_kbps.windows(2));
    let ratios = steps.map(|pair| f64::from(pair[1]) / f64::from(pair[0]));
    let extremes = [ratios.clone().fold(f64::MAX, f64::min), ratios.fold(0.0, f64::max)];
    assert_eq!(extremes, [1.2, 3.0]);
}

#[test]
fn classes_follow_their_distribution() {
    let samples = generate_samples(STANDARD);
    assert_share(&samples, |s| s.classes.iter().any(|class| !class.relay), 0.5);
    assert_share(&samples, |s| s.classes[1].burst_bytes == 0, 1.0 / 3.0);
    // The upper uplink, loss, queue, lowest capacity factor, open share and symmetric share.
    let expected_ranges = [
        [[25e3, 50e3], [1e-4, 5e-4], [20.0, 60.0], [0.8, 0.95], [0.1, 0.3], [0.03, 0.25]],
        [[5e3, 10e3], [4e-4, 2e-3], [100.0, 300.0], [0.5, 0.8], [0.1, 0.3], [0.05, 0.15]],
        [[1250.0, 2500.0], [1e-3, 5e-3], [150.0, 600.0], [0.7, 0.9], [0.1, 0.3], [0.05, 0.15]],
        [[3e3, 6e3], [2e-3, 1e-2], [200.0, 400.0], [0.25, 0.5], [0.0, 0.0], [0.3, 0.6]],
    ];
    let getters: [fn(&LinkClass) -> f64; 6] = [
        |class| class.uplink_kbps.maximum,
        |class| class.loss,
        |class| class.queue_ms.unwrap(),
        |class| class.change_factor.map_or(1.0, |factor| factor.minimum),
        |class| class.nat.open,
        |class| class.nat.symmetric,
    ];
    for (index, ranges) in expected_ranges.into_iter().enumerate() {
        for (get_value, expected) in getters.into_iter().zip(ranges) {
            assert_uniform(samples.iter().map(|s| get_value(&s.classes[index])), expected);
        }
    }
}

#[test]
fn nine_kinds_of_fault_are_equally_likely() {
    let mut counts = BTreeMap::new();
    for event in generate_samples(STANDARD).into_iter().flat_map(|scenario| scenario.events) {
        if let EventKind::Apply { selector, operation } = event.kind {
            let kind = format!("{:?} {:?}", std::mem::discriminant(&operation), selector.select);
            *counts.entry(kind).or_insert(0.0) += 1.0 / f64::from(3 * SAMPLE_COUNT);
        }
    }
    let is_uniform = counts.values().all(|share| (share - 1.0 / 9.0).abs() < 0.012);
    assert!(counts.len() == 9 && is_uniform, "the shares are {counts:?}");
}

#[test]
fn distant_variant_adds_one_class_and_keeps_the_events() {
    let samples = generate_samples(Variants { has_distant_viewers: true, ..STANDARD });
    let classes = samples.iter().map(|scenario| scenario.classes.last().unwrap());
    assert!(classes.clone().all(|class| class.delay_ms == [100.0, 160.0].into()));
    assert_uniform(classes.map(|class| class.share), [0.05, 0.4]);
    for (scenario, standard) in samples.iter().zip(generate_samples(STANDARD)) {
        assert_eq!(scenario.classes.len(), standard.classes.len() + 1);
        assert_eq!(scenario.events, standard.events);
    }
}

#[test]
fn misbehaving_variant_uses_every_mode_on_at_most_five_percent() {
    let samples = generate_samples(Variants { has_misbehaving_peers: true, ..STANDARD });
    let mut faults = Vec::new();
    for (scenario, standard) in samples.iter().zip(generate_samples(STANDARD)) {
        assert_eq!(scenario.classes, standard.classes);
        let mut share = 0.0;
        for event in scenario.events.strip_prefix(&standard.events[..]).unwrap() {
            if let EventKind::Apply { selector, operation: Operation::Misbehave { fault, .. } } =
                &event.kind
                && let Amount::Fraction(fraction) = selector.amount
            {
                share += fraction;
                faults.extend((!faults.contains(fault)).then_some(*fault));
            }
        }
        assert!((0.01..=0.05).contains(&share), "{}: share is {share}", scenario.name);
    }
    assert_eq!(faults.len(), 7, "{faults:?}");
}

#[test]
fn near_base_variant_leaves_between_one_and_three_base_layers_per_viewer() {
    for seed in 0..40 {
        let mut scenario =
            generate_scenario(seed, Variants { has_near_base_scarcity: true, ..STANDARD });
        scenario.rescale_viewers(4000).unwrap();
        let mut driver = Driver::new(&scenario, Host::SINGLE);
        driver.advance_to(convert_seconds(34.0), |_, _| 0).unwrap();
        let states: Vec<_> = driver.list_states().collect();
        assert!(states.iter().all(|state| state.uplink.as_kbps() >= 200), "seed {seed}");
        let relays =
            states.iter().filter(|state| LinkProfile::derive_for_link(&scenario, state.link).relay);
        let supplies = relays.map(|state| convert_to_payload_kbps(state.uplink.as_kbps() as f64));
        let viewer_count = states.iter().filter(|state| state.role == PeerRole::Viewer).count();
        let ratio = supplies.sum::<f64>() / viewer_count as f64 / 300.0;
        assert!((1.35..2.7).contains(&ratio), "seed {seed}: supply is {ratio} base layers");
    }
}

#[test]
fn match_variant_keeps_the_audience_and_has_each_fault_before_the_steady_period() {
    let variants = Variants { has_real_links: true, ..STANDARD };
    let mut scenario = generate_scenario(16, Variants { has_match_faults: true, ..variants });
    assert_eq!(scenario.classes, generate_scenario(16, variants).classes);
    let shipped = Scenario::parse_text(include_str!("../../../scenarios/match.toml")).unwrap();
    assert_eq!((&shipped.classes, &shipped.events), (&scenario.classes, &scenario.events));
    let run = scenario.build_run_info(Runner::Simulator, 1);
    let actions: Vec<_> = run.events.iter().map(|event| event.action.as_str()).collect();
    let expected = "join churn join crash crash_host partition crash crash_publisher steady \
                    cross_traffic cross_traffic";
    assert_eq!(actions.join(" "), expected);

    scenario.events.push(Event { at_s: 95.0, kind: EventKind::CrashPublisher });
    assert!(scenario.validate_values().unwrap_err().to_string().contains("occurs 2 times"));
}

fn list_profiles(scenario: &Scenario) -> Vec<LinkProfile> {
    let links = (0..scenario.viewers).map(|index| LinkId(scenario.origins.count + index));
    links.map(|link| LinkProfile::derive_for_link(scenario, link)).collect()
}

#[track_caller]
fn assert_ratio(count: usize, total_count: usize, expected: f64) {
    let ratio = count as f64 / total_count as f64;
    assert!((ratio - expected).abs() < 0.02, "{count} of {total_count}, expected {expected}");
}

#[test]
fn web_variant_changes_only_the_programs_their_nats_and_the_cellular_relays() {
    let standard = generate_scenario(13, STANDARD);
    let web =
        generate_scenario(13, Variants { web_audience: Some(WebAudience::STANDARD), ..STANDARD });
    assert_eq!(Scenario::parse_text(&web.format_text().unwrap()).unwrap(), web);
    assert_eq!((&web.events, &web.origins), (&standard.events, &standard.origins));
    let pairs: Vec<_> = list_profiles(&standard).into_iter().zip(list_profiles(&web)).collect();
    for &(before, after) in &pairs {
        let is_cellular = web.classes[after.class_index.unwrap()].name == "4g";
        let may_have_firewall = before.nat_kind == NatKind::Open && after.client.is_browser();
        let nat_kind = if may_have_firewall && after.nat_kind == NatKind::Cone {
            NatKind::Cone
        } else {
            before.nat_kind
        };
        let relay = before.relay && !is_cellular;
        assert_eq!(after, LinkProfile { client: after.client, nat_kind, relay, ..before });
    }
    for (client, expected) in
        [(Client::Native, 0.1), (Client::Browser, 0.63), (Client::BrowserSctp, 0.27)]
    {
        let count = pairs.iter().filter(|(_, after)| after.client == client).count();
        assert_ratio(count, pairs.len(), expected);
    }
    let candidates = pairs
        .iter()
        .filter(|(before, after)| before.nat_kind == NatKind::Open && after.client.is_browser());
    let open_count =
        candidates.clone().filter(|(_, after)| after.nat_kind == NatKind::Open).count();
    assert_ratio(open_count, candidates.count(), 0.2);
}

#[test]
fn declining_browsers_do_not_relay_and_get_more_origins() {
    let audience = WebAudience { sctp_share: 0.7, declining_share: 0.1 };
    let scenario = generate_scenario(13, Variants { web_audience: Some(audience), ..STANDARD });
    assert_eq!(Scenario::parse_text(&scenario.format_text().unwrap()).unwrap(), scenario);
    assert!((12..=28).contains(&scenario.origins.count), "{:?}", scenario.origins);
    let profiles = list_profiles(&scenario);
    let declining = profiles.iter().filter(|profile| profile.is_declining);
    assert!(declining.clone().all(|profile| profile.client.is_browser() && !profile.relay));
    assert_ratio(declining.count(), profiles.len(), 0.09);
    let sctp_count = profiles.iter().filter(|own| own.client == Client::BrowserSctp).count();
    assert_ratio(sctp_count, profiles.len(), 0.63);
}

#[test]
fn derby_variant_replaces_the_joins_and_delays_the_faults_by_55_s() {
    let web_audience = Some(WebAudience::STANDARD);
    let variants = Variants { has_match_faults: true, web_audience, ..STANDARD };
    let mut derby = generate_scenario(13, Variants { is_derby: true, ..variants });
    let other = generate_scenario(13, variants);
    assert_eq!(Scenario::parse_text(&derby.format_text().unwrap()).unwrap(), derby);
    assert_eq!((&derby.classes, &derby.origins), (&other.classes, &other.origins));
    assert_eq!((derby.viewers, derby.duration_s), (200_000, 205.0));
    let list_faults = |scenario: &Scenario, delay_s: f64| {
        let is_fault = |event: &&Event| {
            !matches!(event.kind, EventKind::Join { .. } | EventKind::Churn { .. })
        };
        let faults = scenario.events.iter().filter(is_fault);
        faults.map(|event| (event.at_s + delay_s, event.kind.clone())).collect::<Vec<_>>()
    };
    assert_eq!(list_faults(&derby, 0.0), list_faults(&other, 55.0));

    derby.rescale_viewers(2_000).unwrap();
    assert_eq!(derby.origins.uplink_kbps, 10_000.0);
    let actions = Driver::new(&derby, Host::SINGLE).advance_to(Instant::NEVER, |_, _| 0).unwrap();
    let starts_s: Vec<_> = (10..2_010)
        .map(|peer| actions.iter().find(|action| action.row.peer == peer).unwrap().row.time_s)
        .collect();
    let count_starts = |times_s: std::ops::Range<f64>| {
        starts_s.iter().filter(|time_s| times_s.contains(time_s)).count()
    };
    assert_eq!([-50.0..-20.0, 20.0..53.4, 30.01..31.01].map(count_starts), [1_000, 1_000, 30]);
}
