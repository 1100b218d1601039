//! What follows from a scenario's seed alone, so that every host derives it without communication.

use fastrand::Rng;
use serde::{Deserialize, Serialize};
use tollbridge_proto::{Bitrate, Duration, Instant};

use crate::address::LinkId;
use crate::link::{LinkSettings, UNLIMITED_RATE};
use crate::records::NatKind;
use crate::scenario::{Client, Direction, Range, Scenario};
use crate::trace::{Trace, TraceCursor, TracePair};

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
    /// The noise of a peer's arrival timestamps.
    Timestamps,
    /// A link's trace and its offset.
    Trace,
    /// The identifiers of a peer's WebRTC connections.
    Connections,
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
    /// The program that the peer runs.
    pub client: Client,
    /// Whether the peer's user declines to share, so that it connects only to origins.
    pub is_declining: bool,
    /// Whether the peer is a relay server.
    pub is_relay_server: bool,
    /// The direction from the peer.
    pub uplink: LinkSettings,
    /// The direction to the peer.
    pub downlink: LinkSettings,
}

impl LinkProfile {
    /// Returns the profile of `link`. The first [`count`](crate::scenario::Origins::count) links
    /// belong to the origins.
    pub fn derive_for_link(scenario: &Scenario, link: LinkId) -> Self {
        if link.is_publisher() {
            return Self::build_server(UNLIMITED_RATE);
        }
        if link.0 < scenario.origins.count {
            return Self::build_server(convert_kbps(scenario.origins.uplink_kbps));
        }
        if let Some((_, _, kbps)) = scenario.iter_relays().find(|(other, ..)| *other == link) {
            return Self { is_relay_server: true, ..Self::build_server(convert_kbps(kbps)) };
        }
        let class_index = get_class_index(scenario, link);
        let class = &scenario.classes[class_index];
        let mut rng =
            Rng::with_seed(derive_seed(scenario.seed, SeedPurpose::Profile, link.0.into()));
        let trace = TraceChoice::derive_for_link(scenario, link);
        let draw_rate = |rng: &mut Rng, direction: Direction, kbps: Range| {
            // The draw keeps the link's other values the same with and without traces.
            let kbps = kbps.draw_log_uniform(rng);
            let get_mean_kbps = |choice: &TraceChoice<'_>| {
                choice.pair.get_traces()[direction as usize].get_mean_rate().as_kbps() as f64
            };
            convert_kbps(trace.as_ref().map_or(kbps, get_mean_kbps))
        };
        let uplink = LinkSettings {
            nominal_rate: draw_rate(&mut rng, Direction::Up, class.uplink_kbps),
            queue_time: convert_millis(class.queue_ms.unwrap_or_default()),
            buffer_bytes: class.buffer_bytes,
            burst_bytes: class.burst_bytes,
            delay: convert_millis(class.delay_ms.draw_uniform(&mut rng)),
            jitter: convert_millis(class.jitter_ms),
            loss: class.loss,
            loss_burst_packets: class.loss_burst_packets,
            reorder: class.reorder,
        };
        let nominal_rate = draw_rate(&mut rng, Direction::Down, class.downlink_kbps);
        let nat_shares = [class.nat.open, class.nat.cone, class.nat.symmetric];
        let nat_index = find_share_index(nat_shares.into_iter(), rng.f64());
        let client = class.client.find_client(rng.f64());
        let has_firewall = rng.f64() >= class.open_browser_share && client.is_browser();
        let is_declining = rng.f64() < class.declining_share && client.is_browser();
        let open_kind = if has_firewall { NatKind::Cone } else { NatKind::Open };
        Self {
            class_index: Some(class_index),
            nat_kind: [open_kind, NatKind::Cone, NatKind::Symmetric][nat_index],
            relay: class.relay && !is_declining,
            client,
            is_declining,
            is_relay_server: false,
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
            delay: ORIGIN_DELAY,
            ..LinkSettings::default()
        };
        let downlink = LinkSettings { nominal_rate: UNLIMITED_RATE, ..uplink };
        let nat_kind = NatKind::Open;
        Self {
            class_index: None,
            nat_kind,
            relay: true,
            client: Client::Native,
            is_declining: false,
            is_relay_server: false,
            uplink,
            downlink,
        }
    }
}

/// The traces that one link follows.
#[derive(Debug, Clone, Copy)]
pub struct TraceChoice<'a> {
    /// One of the `traces` of the link's class.
    pub pair: &'a TracePair,
    /// The time in both traces at the start of the run.
    pub offset: Duration,
}

impl<'a> TraceChoice<'a> {
    /// Returns the choice of `link`, if its class has traces.
    pub fn derive_for_link(scenario: &'a Scenario, link: LinkId) -> Option<Self> {
        if link.is_publisher()
            || link.0 < scenario.origins.count
            || scenario.get_relay_links().contains(&link.0)
        {
            return None;
        }
        let mut rng = Rng::with_seed(derive_seed(scenario.seed, SeedPurpose::Trace, link.0.into()));
        let pair = rng.choice(&scenario.classes[get_class_index(scenario, link)].traces)?;
        let [uplink_period, downlink_period] = pair.get_traces().each_ref().map(Trace::get_period);
        let offset_micros = rng.u64(..uplink_period.max(downlink_period).as_micros());
        Some(Self { pair, offset: Duration::from_micros(offset_micros) })
    }

    /// Returns the cursors of the uplink and the downlink, for a clock that starts with the run.
    pub fn create_cursors(self) -> [TraceCursor; 2] {
        let create_cursor = |trace: &Trace| trace.create_cursor(Instant::ZERO, self.offset);
        self.pair.get_traces().each_ref().map(create_cursor)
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
