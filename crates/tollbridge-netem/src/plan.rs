//! What follows from a scenario's seed alone, so that every host derives it without communication.

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tollbridge_proto::{Bitrate, Duration};

use crate::address::LinkId;
use crate::link::{LinkSettings, UNLIMITED_RATE};
use crate::records::NatKind;
use crate::scenario::Scenario;

const ORIGIN_QUEUE_TIME: Duration = Duration::from_millis(50);
const ORIGIN_DELAY: Duration = Duration::from_millis(1);
/// The fractional part of the golden ratio, in units of 2^-64.
const GOLDEN_STEP: u64 = 0x9E37_79B9_7F4A_7C15;

/// The use of a derived seed. Draws for different purposes are independent.
#[derive(Debug, Clone, Copy)]
pub enum SeedPurpose {
    /// The class sequence.
    Class,
    /// A link's rates, delay and NAT type.
    Profile,
    /// A link's capacity factors.
    Capacity,
    /// Loss and jitter on an uplink.
    Uplink,
    /// Loss and jitter on a downlink.
    Downlink,
    /// The delay between two links.
    CoreDelay,
    /// The draws of one event.
    Event,
    /// A peer's keys and random generator.
    Peer,
    /// A peer's clock error.
    Clock,
}

/// Returns a seed that depends on `seed`, `purpose` and `index`.
pub fn derive_seed(seed: u64, purpose: SeedPurpose, index: u64) -> u64 {
    let mix_bits = |value: u64| Rng::with_seed(value).u64(..);
    mix_bits(mix_bits(mix_bits(seed) ^ purpose as u64) ^ index)
}

/// The fixed properties of one access link.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct LinkProfile {
    /// Index into [`Scenario::classes`], or `None` for an origin or the publisher.
    pub class_index: Option<usize>,
    /// The NAT in front of the peer.
    pub nat_kind: NatKind,
    /// Whether the peer relays.
    pub relay: bool,
    /// The direction from the peer.
    pub uplink: LinkSettings,
    /// The direction to the peer.
    pub downlink: LinkSettings,
}

impl LinkProfile {
    /// Returns the profile of `link`. The first [`count`](crate::scenario::Origins::count) links
    /// belong to the origins.
    pub fn derive_for_link(scenario: &Scenario, link: LinkId) -> Self {
        if link == LinkId::PUBLISHER {
            return Self::build_server(UNLIMITED_RATE);
        }
        if link.0 < scenario.origins.count {
            return Self::build_server(convert_kbps(scenario.origins.uplink_kbps));
        }
        let class_index = get_class_index(scenario, link);
        let class = &scenario.classes[class_index];
        let mut rng =
            Rng::with_seed(derive_seed(scenario.seed, SeedPurpose::Profile, link.0.into()));
        let uplink = LinkSettings {
            nominal_rate: convert_kbps(class.uplink_kbps.draw_log_uniform(&mut rng)),
            queue_time: convert_millis(class.queue_ms),
            burst_bytes: class.burst_bytes,
            delay: convert_millis(class.delay_ms.draw_uniform(&mut rng)),
            jitter: convert_millis(class.jitter_ms),
            loss: class.loss,
        };
        let nominal_rate = convert_kbps(class.downlink_kbps.draw_log_uniform(&mut rng));
        let nat_shares = [class.nat.open, class.nat.cone, class.nat.symmetric];
        let nat_index = find_share_index(nat_shares.into_iter(), rng.f64());
        Self {
            class_index: Some(class_index),
            nat_kind: [NatKind::Open, NatKind::Cone, NatKind::Symmetric][nat_index],
            relay: class.relay,
            uplink,
            downlink: LinkSettings { nominal_rate, ..uplink },
        }
    }

    /// Returns a lower bound of the fixed delay of every link in `scenario`.
    pub fn get_min_delay(scenario: &Scenario) -> Duration {
        let class_delays =
            scenario.classes.iter().map(|class| convert_millis(class.delay_ms.minimum));
        class_delays.fold(ORIGIN_DELAY, Duration::min)
    }

    fn build_server(uplink_rate: Bitrate) -> Self {
        let uplink = LinkSettings {
            nominal_rate: uplink_rate,
            queue_time: ORIGIN_QUEUE_TIME,
            burst_bytes: 0,
            delay: ORIGIN_DELAY,
            jitter: Duration::ZERO,
            loss: 0.0,
        };
        let downlink = LinkSettings { nominal_rate: UNLIMITED_RATE, ..uplink };
        Self { class_index: None, nat_kind: NatKind::Open, relay: true, uplink, downlink }
    }
}

/// The core of the network: uncongested, with a fixed delay for each pair of links.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct CoreNetwork {
    seed: u64,
    min_delay: Duration,
    spread_micros: u64,
}

impl CoreNetwork {
    /// Creates the core of `scenario`.
    pub fn new(scenario: &Scenario) -> Self {
        let min_delay = convert_millis(scenario.core_delay_ms.minimum);
        Self {
            seed: derive_seed(scenario.seed, SeedPurpose::CoreDelay, 0),
            min_delay,
            spread_micros: (convert_millis(scenario.core_delay_ms.maximum) - min_delay).as_micros(),
        }
    }

    /// Returns the one-way delay between two links, which is the same in both directions.
    #[inline]
    pub fn get_delay(&self, first: LinkId, second: LinkId) -> Duration {
        let pair = u64::from(first.min(second).0) << 32 | u64::from(first.max(second).0);
        let random_bits = Rng::with_seed(self.seed ^ pair).u64(..) >> 32;
        self.min_delay + Duration::from_micros((random_bits * self.spread_micros) >> 32)
    }

    /// Returns a lower bound of [`get_delay`](Self::get_delay).
    pub fn get_min_delay(&self) -> Duration {
        self.min_delay
    }
}

/// Classes follow a low-discrepancy sequence, so a small audience also has the stated shares.
fn get_class_index(scenario: &Scenario, link: LinkId) -> usize {
    let offset = derive_seed(scenario.seed, SeedPurpose::Class, 0);
    let position = offset.wrapping_add(GOLDEN_STEP.wrapping_mul(link.0.into())) >> 11;
    let shares = scenario.classes.iter().map(|class| class.share);
    find_share_index(shares, position as f64 / (1u64 << 53) as f64)
}

/// Returns the index of the share that contains `position`, from 0 to 1, of the sum of `shares`.
fn find_share_index(mut shares: impl Iterator<Item = f64> + Clone, position: f64) -> usize {
    let mut remainder = position * shares.clone().sum::<f64>();
    let index = shares.position(|share| {
        remainder -= share;
        remainder < 0.0
    });
    index.unwrap_or(0)
}

/// Rounds to whole kbit/s, so that the timeline states the exact capacity.
pub(crate) fn convert_kbps(kbps: f64) -> Bitrate {
    Bitrate::from_kbps((kbps.round() as u64).max(1)).min(UNLIMITED_RATE)
}

fn convert_millis(millis: f64) -> Duration {
    Duration::from_secs_f64(millis / 1000.0)
}
