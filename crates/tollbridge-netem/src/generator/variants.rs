//! Optional additions to a generated scenario.

use super::classes::{TECHNOLOGY_COUNT, normalize_shares};
use super::derby;
use super::events::{LAST_CHANGE_S, build_selector};
use super::match_faults::replace_faults;
use super::random::{Random, round_decimals};
use super::real_links::add_real_links;
use super::web_audience::WebAudience;
use crate::records::convert_to_payload_kbps;
use crate::scenario::{
    Amount, Event, EventKind, LinkClass, MISBEHAVIOUR_MODES, Operation, Range, Select,
};
use crate::{Fault, Scenario};

const DISTANT_DELAY_MS: [f64; 2] = [100.0, 160.0];
const DISTANT_SHARE: [f64; 2] = [0.05, 0.4];
/// The share of the viewers that one of the two `misbehave` events selects.
const MISBEHAVING_SHARE: [f64; 2] = [0.005, 0.025];
const NON_RELAYING_SHARE: [f64; 2] = [0.1, 0.6];
/// The mean supply per viewer over the base layer's rate.
const NEAR_BASE_SUPPLY_RATIO: [f64; 2] = [1.5, 2.5];
/// The lower limit of the product's range, which holds at a link's lowest capacity factor too.
const MIN_UPLINK_KBPS: f64 = 200.0;
/// The uplinks shrink in steps of this factor.
const UPLINK_STEP_FACTOR: f64 = 0.98;

/// Conditions that the standard distribution lacks. Each draws from its own generator.
#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub struct Variants {
    /// Adds a class with a one-way delay of 100 to 160 ms.
    pub has_distant_viewers: bool,
    /// Makes up to 5 % of the viewers misbehave.
    pub has_misbehaving_peers: bool,
    /// Lowers the uplink supply to little more than everyone's base layer.
    pub has_near_base_scarcity: bool,
    /// Adds cellular traces, buffers of fixed size, burst loss, reordering and cross traffic.
    pub has_real_links: bool,
    /// Replaces the join and the three faults by a rush and the five faults of a match.
    pub has_match_faults: bool,
    /// Has 200,000 viewers, half of whom wait for the first chunk.
    pub is_derby: bool,
    /// Makes most viewers browsers.
    pub web_audience: Option<WebAudience>,
}

impl Variants {
    pub(super) fn apply_to(self, scenario: &mut Scenario, seed: u32) {
        if self.is_derby {
            scenario.viewers = derby::VIEWER_COUNT;
        }
        if self.has_match_faults {
            replace_faults(scenario);
        }
        if let Some(audience) = self.web_audience {
            audience.add_browsers(scenario);
        }
        if self.has_distant_viewers {
            add_distant_class(scenario, &mut Random::new(&[seed, 1]));
        }
        if self.has_misbehaving_peers {
            add_misbehaviour(scenario, &mut Random::new(&[seed, 2]));
        }
        if self.has_near_base_scarcity {
            reduce_supply(scenario, &mut Random::new(&[seed, 3]));
        }
        if let Some(audience) = self.web_audience {
            audience.add_origins(scenario);
        }
        if self.has_real_links {
            add_real_links(scenario, &mut Random::new(&[seed, 4]));
        }
        if self.is_derby {
            derby::reschedule_events(scenario);
        }
    }
}

fn add_distant_class(scenario: &mut Scenario, random: &mut Random) {
    let class = LinkClass {
        name: "distant".into(),
        share: random.draw_uniform(DISTANT_SHARE),
        delay_ms: DISTANT_DELAY_MS.into(),
        ..random.choose_item(&scenario.classes[..TECHNOLOGY_COUNT])
    };
    add_class(scenario, class);
}

/// Gives `class` its share of the audience, and shrinks the other shares in proportion.
fn add_class(scenario: &mut Scenario, class: LinkClass) {
    for other in &mut scenario.classes {
        other.share *= 1.0 - class.share;
    }
    scenario.classes.push(class);
    normalize_shares(&mut scenario.classes);
}

fn add_misbehaviour(scenario: &mut Scenario, random: &mut Random) {
    let mut faults = vec![Fault::Corrupt];
    faults.extend(MISBEHAVIOUR_MODES.map(|(_, fault)| fault));
    for _ in 0..2 {
        let at_s = f64::from(random.draw_integer(30..=80));
        let duration_s = f64::from(random.draw_integer(10..=40)).min(LAST_CHANGE_S - at_s);
        let selector = build_selector(
            random.choose_item([Select::Random, Select::Busiest, Select::MostDescendants]),
            Amount::Fraction(round_decimals(random.draw_uniform(MISBEHAVING_SHARE), 3)),
        );
        let operation = Operation::Misbehave { duration_s, fault: random.choose_item(&faults) };
        // The index of an event seeds its selection, so the standard events keep theirs.
        scenario.events.push(Event { at_s, kind: EventKind::Apply { selector, operation } });
    }
}

/// Adds viewers that do not relay, and shrinks all uplinks by one factor until the supply is at its
/// target or every uplink is at [`MIN_UPLINK_KBPS`].
fn reduce_supply(scenario: &mut Scenario, random: &mut Random) {
    let target_kbps =
        f64::from(scenario.layer_kbps[0]) * random.draw_uniform(NEAR_BASE_SUPPLY_RATIO);
    let class = LinkClass {
        name: "non-relaying".into(),
        share: random.draw_uniform(NON_RELAYING_SHARE),
        relay: false,
        ..random.choose_item(&scenario.classes[..TECHNOLOGY_COUNT])
    };
    add_class(scenario, class);
    let mut has_shrunk = true;
    while has_shrunk && compute_mean_supply_kbps(scenario) > target_kbps {
        has_shrunk = false;
        for class in &mut scenario.classes {
            let floor_kbps = (MIN_UPLINK_KBPS / get_change_factor(class).minimum).ceil();
            let shrink_rate = |kbps: f64| (kbps * UPLINK_STEP_FACTOR).floor().max(floor_kbps);
            let uplink_kbps = <[f64; 2]>::from(class.uplink_kbps).map(shrink_rate).into();
            has_shrunk |= std::mem::replace(&mut class.uplink_kbps, uplink_kbps) != uplink_kbps;
        }
    }
}

/// Returns the expected payload rate that the origins and relays can send, per viewer.
pub(super) fn compute_mean_supply_kbps(scenario: &Scenario) -> f64 {
    let relay_supplies = scenario.classes.iter().filter(|class| class.relay).map(|class| {
        let Range { minimum, maximum } = class.uplink_kbps;
        let mean_kbps = match maximum - minimum {
            0.0 => minimum,
            width => width / (maximum / minimum).ln(),
        };
        let factor = get_change_factor(class);
        class.share * convert_to_payload_kbps(mean_kbps * factor.minimum.midpoint(factor.maximum))
    });
    let origins_per_viewer = f64::from(scenario.origins.count) / f64::from(scenario.viewers);
    origins_per_viewer * convert_to_payload_kbps(scenario.origins.uplink_kbps)
        + relay_supplies.sum::<f64>()
}

fn get_change_factor(class: &LinkClass) -> Range {
    class.change_factor.unwrap_or([1.0, 1.0].into())
}
