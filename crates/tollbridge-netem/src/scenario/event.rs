//! The `[[event]]` table.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Scenario;
use super::relays::MAX_RELAY_COUNT;
use super::validation::{
    FACTOR_BOUNDS, KeyError, MAX_KBPS, MAX_SECONDS, MIN_SECONDS, check_between, check_condition,
};
use crate::Fault;

/// The values of the key `mode` of a `misbehave` event.
pub const MISBEHAVIOUR_MODES: [(&str, Fault); 6] = [
    ("withhold", Fault::Withhold),
    ("replay", Fault::Replay),
    ("false_capacity", Fault::FalseCapacity),
    ("false_subtree", Fault::FalseSubtree),
    ("false_feedback", Fault::FalseFeedback),
    ("false_clock", Fault::FalseClock),
];

/// Something that happens at one time.
#[derive(Debug, Clone, PartialEq, Deserialize)]
#[serde(try_from = "toml::Table")]
pub struct Event {
    /// The start, from the publication of chunk 0. A negative one starts the run that much earlier.
    pub at_s: f64,
    /// What happens.
    pub kind: EventKind,
}

/// What an event does.
#[derive(Debug, Clone, PartialEq)]
pub enum EventKind {
    /// Starts viewers.
    Join {
        /// The share of the audience.
        fraction: f64,
        /// The time over which the starts are spread evenly.
        over_s: f64,
    },
    /// Replaces random viewers, as a Poisson process.
    Churn {
        /// How long it lasts.
        duration_s: f64,
        /// The share of the running viewers that exit per minute.
        fraction_per_minute: f64,
        /// The share of exits without notice.
        crash_share: f64,
    },
    /// Suspends capacity redraws and churn.
    Steady {
        /// How long it lasts.
        duration_s: f64,
    },
    /// Crashes every viewer on some hosts.
    CrashHost {
        /// Number of hosts.
        count: u32,
    },
    /// Crashes the publisher, so that a standby takes over.
    CrashPublisher,
    /// Starts relay servers.
    AddRelays {
        /// Number of servers.
        count: u32,
        /// Uplink capacity of each, if it differs from an origin's.
        uplink_kbps: Option<f64>,
    },
    /// Applies an operation to selected peers.
    Apply {
        /// Picks the peers.
        selector: Selector,
        /// What happens to each.
        operation: Operation,
    },
}

/// What happens to one selected peer. Each `duration_s` runs from the peer's own start.
#[derive(Debug, Clone, Copy, PartialEq)]
#[expect(missing_docs, reason = "the fields are the keys of the same name in docs/scenarios.md")]
pub enum Operation {
    /// Exits gracefully.
    Leave,
    /// Exits without notice.
    Crash,
    /// Crashes, then starts at the same address under a new peer number.
    Restart { duration_s: f64 },
    /// Stops running, then continues.
    Pause { duration_s: f64 },
    /// Exchanges packets only with the other selected peers and `origin_count` origins.
    Partition { duration_s: f64, origin_count: u32 },
    /// Multiplies the capacities.
    ScaleLink { duration_s: f64, uplink_factor: f64, downlink_factor: f64 },
    /// Pins the capacities that are given.
    SetLink { duration_s: f64, uplink_kbps: Option<f64>, downlink_kbps: Option<f64> },
    /// Changes the public address and drops all NAT mappings.
    Rebind,
    /// Misbehaves inside valid sessions.
    Misbehave { duration_s: f64, fault: Fault },
    /// Shares one queue with a loss-based bulk flow.
    CrossTraffic { duration_s: f64, direction: Direction },
}

/// A direction of an access link. It indexes the pairs of values that a link has for both.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// From the peer.
    Up = 0,
    /// To the peer.
    Down = 1,
}

/// Picks peers from those that run.
#[derive(Debug, Clone, PartialEq)]
pub struct Selector {
    /// The order of preference.
    pub select: Select,
    /// How many to pick.
    pub amount: Amount,
    /// Restricts the selection to the class of this name.
    pub class: Option<String>,
    /// The time over which the starts are spread evenly.
    pub over_s: f64,
}

/// The order in which a selector picks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Select {
    /// Viewers, uniformly.
    Random,
    /// Viewers by current uplink capacity.
    LargestUplink,
    /// Viewers by bytes sent in the last 5 s.
    Busiest,
    /// Viewers by base-layer subtree size.
    MostDescendants,
    /// Origins, uniformly.
    Origins,
    /// Relay servers, uniformly.
    Relays,
}

impl Select {
    /// Returns whether the candidates are servers, and not viewers.
    pub fn picks_servers(self) -> bool {
        matches!(self, Self::Origins | Self::Relays)
    }
}

/// The size of a selection.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Amount {
    /// A share of the candidates.
    Fraction(f64),
    /// A number of peers.
    Count(u32),
}

/// The keys of one event that have not been read yet.
struct EventKeys(toml::Table);

impl TryFrom<toml::Table> for Event {
    type Error = String;

    fn try_from(table: toml::Table) -> Result<Self, String> {
        let mut keys = EventKeys(table);
        let action: String = keys.take_required("action")?;
        let event = Self { at_s: keys.take_required("at_s")?, kind: keys.take_kind(&action)? };
        match keys.0.keys().next() {
            Some(key) => Err(format!("unknown key `{key}` for action `{action}`")),
            None => Ok(event),
        }
    }
}

impl EventKeys {
    fn take_optional<T: DeserializeOwned>(&mut self, key: &str) -> Result<Option<T>, String> {
        let value = self.0.remove(key).map(toml::Value::try_into).transpose();
        value.map_err(|error| format!("key `{key}`: {}", error.message()))
    }

    fn take_required<T: DeserializeOwned>(&mut self, key: &str) -> Result<T, String> {
        self.take_optional(key)?.ok_or_else(|| {
            let other_keys: Vec<_> = self.0.keys().collect();
            format!("missing key `{key}`; the remaining keys are {other_keys:?}")
        })
    }

    fn take_duration(&mut self) -> Result<f64, String> {
        self.take_required("duration_s")
    }

    fn take_kind(&mut self, action: &str) -> Result<EventKind, String> {
        Ok(match action {
            "join" => EventKind::Join {
                fraction: self.take_required("fraction")?,
                over_s: self.take_optional("over_s")?.unwrap_or(0.0),
            },
            "churn" => EventKind::Churn {
                duration_s: self.take_duration()?,
                fraction_per_minute: self.take_required("fraction_per_minute")?,
                crash_share: self.take_required("crash_share")?,
            },
            "steady" => EventKind::Steady { duration_s: self.take_duration()? },
            "crash_host" => EventKind::CrashHost { count: self.take_required("count")? },
            "crash_publisher" => EventKind::CrashPublisher,
            "add_relays" => EventKind::AddRelays {
                count: self.take_required("count")?,
                uplink_kbps: self.take_optional("uplink_kbps")?,
            },
            _ => EventKind::Apply {
                operation: self.take_operation(action)?,
                selector: self.take_selector()?,
            },
        })
    }

    fn take_operation(&mut self, action: &str) -> Result<Operation, String> {
        Ok(match action {
            "leave" => Operation::Leave,
            "crash" => Operation::Crash,
            "rebind" => Operation::Rebind,
            "restart" => Operation::Restart { duration_s: self.take_duration()? },
            "pause" => Operation::Pause { duration_s: self.take_duration()? },
            "partition" => Operation::Partition {
                duration_s: self.take_duration()?,
                origin_count: self.take_optional("origin_count")?.unwrap_or(0),
            },
            "scale_link" => Operation::ScaleLink {
                duration_s: self.take_duration()?,
                uplink_factor: self.take_optional("uplink_factor")?.unwrap_or(1.0),
                downlink_factor: self.take_optional("downlink_factor")?.unwrap_or(1.0),
            },
            "set_link" => Operation::SetLink {
                duration_s: self.take_duration()?,
                uplink_kbps: self.take_optional("uplink_kbps")?,
                downlink_kbps: self.take_optional("downlink_kbps")?,
            },
            "corrupt" => {
                Operation::Misbehave { duration_s: self.take_duration()?, fault: Fault::Corrupt }
            }
            "misbehave" => {
                Operation::Misbehave { duration_s: self.take_duration()?, fault: self.take_mode()? }
            }
            "cross_traffic" => Operation::CrossTraffic {
                duration_s: self.take_duration()?,
                direction: self.take_required("direction")?,
            },
            _ => {
                return Err(format!(
                    "key `action`: unknown value `{action}`, expected join, churn, leave, crash, \
                     restart, pause, partition, scale_link, set_link, steady, rebind, corrupt, \
                     misbehave, cross_traffic, crash_host, crash_publisher or add_relays"
                ));
            }
        })
    }

    fn take_mode(&mut self) -> Result<Fault, String> {
        let mode: String = self.take_required("mode")?;
        let entry = MISBEHAVIOUR_MODES.into_iter().find(|&(name, _)| name == mode);
        entry.map(|(_, fault)| fault).ok_or_else(|| {
            let names = MISBEHAVIOUR_MODES.map(|(name, _)| name).join(", ");
            format!("key `mode`: unknown value `{mode}`, expected one of {names}")
        })
    }

    fn take_selector(&mut self) -> Result<Selector, String> {
        let amount = match (self.take_optional("fraction")?, self.take_optional("count")?) {
            (Some(fraction), None) => Amount::Fraction(fraction),
            (None, Some(count)) => Amount::Count(count),
            _ => return Err("expected exactly one of the keys `fraction` and `count`".to_owned()),
        };
        Ok(Selector {
            select: self.take_required("select")?,
            amount,
            class: self.take_optional("class")?,
            over_s: self.take_optional("over_s")?.unwrap_or(0.0),
        })
    }
}

impl Event {
    pub(super) fn validate_values(&self, scenario: &Scenario) -> Result<(), KeyError> {
        let min_s = if self.kind == EventKind::CrashPublisher { 0.0 } else { -MAX_SECONDS };
        check_between("at_s", self.at_s, min_s, scenario.duration_s)?;
        match &self.kind {
            EventKind::Join { fraction, over_s } => {
                check_between("fraction", *fraction, 0.0, 1.0)?;
                check_between("over_s", *over_s, 0.0, MAX_SECONDS)
            }
            EventKind::Churn { duration_s, fraction_per_minute, crash_share } => {
                check_duration(*duration_s)?;
                check_between("fraction_per_minute", *fraction_per_minute, 0.0, 1.0)?;
                check_between("crash_share", *crash_share, 0.0, 1.0)
            }
            EventKind::Steady { duration_s } => check_duration(*duration_s),
            EventKind::CrashHost { count } => check_between("count", (*count).into(), 1.0, 1e4),
            EventKind::CrashPublisher => {
                let count = scenario.events.iter().filter(|event| event.kind == self.kind).count();
                check_condition("action", count == 1, || {
                    format!("`crash_publisher` needs the only standby, but occurs {count} times")
                })
            }
            EventKind::AddRelays { count, uplink_kbps } => {
                check_between("count", (*count).into(), 1.0, MAX_RELAY_COUNT.into())?;
                let total = scenario.get_relay_links().len();
                check_condition("count", total <= MAX_RELAY_COUNT as usize, || {
                    format!(
                        "of all `add_relays` events is {total}, expected at most {MAX_RELAY_COUNT}"
                    )
                })?;
                check_between("uplink_kbps", uplink_kbps.unwrap_or(1.0), 1.0, MAX_KBPS)
            }
            EventKind::Apply { selector, operation } => {
                selector.validate_values(scenario)?;
                let is_valid = !selector.select.picks_servers() || *operation != Operation::Rebind;
                check_condition("select", is_valid, || {
                    "must pick viewers for `rebind`: an origin's address is fixed".to_owned()
                })?;
                let is_valid = !selector.select.picks_servers()
                    || !matches!(operation, Operation::CrossTraffic { .. });
                check_condition("select", is_valid, || {
                    "must pick viewers for `cross_traffic`: an origin has its link to itself"
                        .to_owned()
                })?;
                operation.validate_values(scenario)
            }
        }
    }
}

impl Selector {
    fn validate_values(&self, scenario: &Scenario) -> Result<(), KeyError> {
        let picks_origins = self.select.picks_servers();
        let max_count = match self.select {
            Select::Origins => scenario.origins.count,
            Select::Relays => scenario.get_relay_links().len() as u32,
            _ => scenario.viewers,
        };
        check_condition("select", max_count > 0, || "needs an `add_relays` event".to_owned())?;
        match self.amount {
            Amount::Fraction(fraction) => check_between("fraction", fraction, 1e-9, 1.0)?,
            Amount::Count(count) => check_between("count", count.into(), 1.0, max_count.into())?,
        }
        if let Some(name) = &self.class {
            check_condition("class", !picks_origins, || "does not apply to origins".to_owned())?;
            let is_defined = scenario.classes.iter().any(|class| class.name == *name);
            check_condition("class", is_defined, || format!("{name:?} is not defined"))?;
        }
        check_between("over_s", self.over_s, 0.0, MAX_SECONDS)
    }
}

impl Operation {
    fn validate_values(self, scenario: &Scenario) -> Result<(), KeyError> {
        match self {
            Self::Leave | Self::Crash | Self::Rebind => Ok(()),
            Self::Restart { duration_s }
            | Self::Pause { duration_s }
            | Self::CrossTraffic { duration_s, .. }
            | Self::Misbehave { duration_s, .. } => check_duration(duration_s),
            Self::Partition { duration_s, origin_count } => {
                let max_count = scenario.origins.count.into();
                check_between("origin_count", origin_count.into(), 0.0, max_count)?;
                check_duration(duration_s)
            }
            Self::ScaleLink { duration_s, uplink_factor, downlink_factor } => {
                let (lower, upper) = FACTOR_BOUNDS;
                check_between("uplink_factor", uplink_factor, lower, upper)?;
                check_between("downlink_factor", downlink_factor, lower, upper)?;
                check_duration(duration_s)
            }
            Self::SetLink { duration_s, uplink_kbps, downlink_kbps } => {
                check_condition("uplink_kbps", uplink_kbps.or(downlink_kbps).is_some(), || {
                    "or downlink_kbps is required".to_owned()
                })?;
                check_between("uplink_kbps", uplink_kbps.unwrap_or(1.0), 1.0, MAX_KBPS)?;
                check_between("downlink_kbps", downlink_kbps.unwrap_or(1.0), 1.0, MAX_KBPS)?;
                check_duration(duration_s)
            }
        }
    }
}

fn check_duration(duration_s: f64) -> Result<(), KeyError> {
    check_between("duration_s", duration_s, MIN_SECONDS, MAX_SECONDS)
}
