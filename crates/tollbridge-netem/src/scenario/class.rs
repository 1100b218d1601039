//! The `[[class]]` table.

use fastrand::Rng;
use serde::{Deserialize, Serialize};

use super::client::{ClientShares, deserialize_client};
use super::validation::{
    FACTOR_BOUNDS, KeyError, MAX_KBPS, MAX_SECONDS, check_between, check_condition, check_unit_sum,
};
use super::{get_one, is_one};
use crate::trace::TracePair;

/// A kind of access link, and its share of the audience.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkClass {
    /// The name in selectors and records.
    pub name: String,
    /// The share of viewers.
    pub share: f64,
    /// Nominal downlink rate, drawn log-uniformly per viewer. Required without `traces`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub downlink_kbps: Range,
    /// Nominal uplink rate, drawn log-uniformly per viewer. Required without `traces`.
    #[serde(default, skip_serializing_if = "is_default")]
    pub uplink_kbps: Range,
    /// Each viewer follows one of these, in place of the rates and the `change_` keys.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub traces: Vec<TracePair>,
    /// One-way delay of each direction, drawn uniformly per viewer.
    pub delay_ms: Range,
    /// The largest extra delay of a packet.
    pub jitter_ms: f64,
    /// Probability that a packet is lost, in each direction.
    pub loss: f64,
    /// Mean length of a run of lost packets. With 1, losses are independent.
    #[serde(default = "get_one", skip_serializing_if = "is_one")]
    pub loss_burst_packets: f64,
    /// Probability that a packet is held for up to 10 ms, during which later ones pass it.
    #[serde(default, skip_serializing_if = "is_default")]
    pub reorder: f64,
    /// Size of the drop-tail queue at the nominal rate. Required without `buffer_bytes`.
    pub queue_ms: Option<f64>,
    /// Size of the queue at any rate, in place of `queue_ms`.
    pub buffer_bytes: Option<u32>,
    /// Depth of the token bucket; 0 serializes every packet.
    #[serde(default)]
    pub burst_bytes: u32,
    /// Time between two redraws of a direction's capacity factor.
    pub change_interval_s: Option<Range>,
    /// Capacity over the nominal rate, drawn uniformly. Absent, it is 1.
    pub change_factor: Option<Range>,
    /// The shares of the NAT types.
    #[serde(default = "get_open_shares")]
    pub nat: NatShares,
    /// Whether the viewers relay.
    #[serde(default = "get_true")]
    pub relay: bool,
    /// The programs that the viewers run. Only the simulator runs browsers.
    #[serde(default, deserialize_with = "deserialize_client", skip_serializing_if = "is_default")]
    pub client: ClientShares,
    /// Of the browsers that `nat` makes open, the share that is. The others are behind a cone NAT.
    #[serde(default = "get_one", skip_serializing_if = "is_one")]
    pub open_browser_share: f64,
    /// The share of the browsers whose users decline to share. They connect only to origins.
    #[serde(default, skip_serializing_if = "is_default")]
    pub declining_share: f64,
}

/// The shares of the NAT types in a class.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NatShares {
    /// No NAT.
    pub open: f64,
    /// Endpoint-independent mapping.
    pub cone: f64,
    /// Address-and-port-dependent mapping.
    pub symmetric: f64,
}

/// A closed interval, written `[minimum, maximum]`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Vec<f64>", into = "[f64; 2]")]
pub struct Range {
    /// The lower bound.
    pub minimum: f64,
    /// The upper bound.
    pub maximum: f64,
}

impl TryFrom<Vec<f64>> for Range {
    type Error = String;

    fn try_from(values: Vec<f64>) -> Result<Self, String> {
        match values[..] {
            [minimum, maximum] => Ok(Self { minimum, maximum }),
            _ => Err(format!("expected [minimum, maximum], but found {values:?}")),
        }
    }
}

impl From<[f64; 2]> for Range {
    fn from([minimum, maximum]: [f64; 2]) -> Self {
        Self { minimum, maximum }
    }
}

impl From<Range> for [f64; 2] {
    fn from(range: Range) -> Self {
        [range.minimum, range.maximum]
    }
}

impl Range {
    pub(crate) fn draw_uniform(self, rng: &mut Rng) -> f64 {
        self.minimum + (self.maximum - self.minimum) * rng.f64()
    }

    pub(crate) fn draw_log_uniform(self, rng: &mut Rng) -> f64 {
        self.minimum * (self.maximum / self.minimum).powf(rng.f64())
    }

    pub(super) fn check_bounds(self, key: &str, lower: f64, upper: f64) -> Result<(), KeyError> {
        check_between(key, self.minimum, lower, upper)?;
        check_between(key, self.maximum, lower, upper)?;
        check_condition(key, self.minimum <= self.maximum, || {
            format!("must be [minimum, maximum], but is [{}, {}]", self.minimum, self.maximum)
        })
    }
}

impl LinkClass {
    pub(super) fn validate_values(&self) -> Result<(), KeyError> {
        check_condition("name", !self.name.is_empty(), || "must not be empty".to_owned())?;
        check_between("share", self.share, 0.0, 1.0)?;
        for (key, kbps) in
            [("downlink_kbps", self.downlink_kbps), ("uplink_kbps", self.uplink_kbps)]
        {
            if is_default(&kbps) {
                check_condition(key, !self.traces.is_empty(), || {
                    "is required without traces, and must be positive".to_owned()
                })?;
            } else {
                kbps.check_bounds(key, 1.0, MAX_KBPS)?;
            }
        }
        self.delay_ms.check_bounds("delay_ms", 0.0, 10_000.0)?;
        check_between("jitter_ms", self.jitter_ms, 0.0, 10_000.0)?;
        check_between("loss", self.loss, 0.0, 1.0)?;
        check_between("loss_burst_packets", self.loss_burst_packets, 1.0, 10_000.0)?;
        check_between("reorder", self.reorder, 0.0, 1.0)?;
        check_condition(
            "queue_ms",
            self.queue_ms.is_some() || self.buffer_bytes.is_some(),
            || "is required without buffer_bytes".to_owned(),
        )?;
        check_between("queue_ms", self.queue_ms.unwrap_or(0.0), 0.0, 60_000.0)?;
        check_between("buffer_bytes", self.buffer_bytes.unwrap_or(1).into(), 1.0, 1e9)?;
        if let Some(interval) = self.change_interval_s {
            interval.check_bounds("change_interval_s", 0.01, MAX_SECONDS)?;
            check_condition("change_factor", self.change_factor.is_some(), || {
                "is required with change_interval_s".to_owned()
            })?;
        }
        if let Some(factor) = self.change_factor {
            factor.check_bounds("change_factor", FACTOR_BOUNDS.0, FACTOR_BOUNDS.1)?;
        }
        self.client.validate_values()?;
        check_between("open_browser_share", self.open_browser_share, 0.0, 1.0)?;
        check_between("declining_share", self.declining_share, 0.0, 1.0)?;
        let NatShares { open, cone, symmetric } = self.nat;
        check_between("nat.open", open, 0.0, 1.0)?;
        check_between("nat.cone", cone, 0.0, 1.0)?;
        check_between("nat.symmetric", symmetric, 0.0, 1.0)?;
        check_unit_sum("nat", [open, cone, symmetric])
    }
}

fn get_open_shares() -> NatShares {
    NatShares { open: 1.0, ..NatShares::default() }
}

pub(super) fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

fn get_true() -> bool {
    true
}
