//! The `[cdn]` table: a cache that viewers reach over HTTP, and its faults.

use serde::{Deserialize, Serialize};
use tollbridge_proto::LAYER_COUNT;
use tollbridge_proto::http::HttpTerms;

use super::class::is_default;
use super::validation::{KeyError, MAX_SECONDS, MIN_SECONDS, check_between, check_condition};
use super::{LinkClass, get_one};

/// A CDN in front of the origins. Only the simulator applies it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default)]
pub struct Cdn {
    /// The paid quality, as a number of layers.
    pub layers: u8,
    /// The mean rate of enhancements that one viewer may fetch.
    pub budget_kbps: Option<u16>,
    /// One-way delay between an access link and the CDN's edge.
    pub delay_ms: f64,
    /// The viewers that have only HTTP.
    pub http_only: Option<HttpOnly>,
    /// The times at which the CDN fails.
    #[serde(rename = "fault", skip_serializing_if = "Vec::is_empty")]
    pub faults: Vec<CdnFault>,
}

/// A class whose network drops all UDP.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpOnly {
    /// The name of the class.
    pub class: String,
    /// When UDP starts to work, if it does.
    pub until_s: Option<f64>,
}

/// One `[[cdn.fault]]` table.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CdnFault {
    /// The start.
    pub at_s: f64,
    /// The length.
    pub duration_s: f64,
    /// What happens to a request.
    pub mode: CdnFaultMode,
    /// The share of the requests to which it happens.
    #[serde(default = "get_one")]
    pub share: f64,
    /// For `slow`, the added delay. For `stale`, the age of the answers.
    #[serde(default, skip_serializing_if = "is_default")]
    pub delay_ms: f64,
}

/// How the CDN fails a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CdnFaultMode {
    /// It never answers.
    Silent,
    /// It answers with an error.
    Error,
    /// It answers late.
    Slow,
    /// It changes one byte of the body.
    Corrupt,
    /// It answers with the authentic body of an earlier name.
    Stale,
}

impl Default for Cdn {
    fn default() -> Self {
        let layers = LAYER_COUNT as u8;
        Self { layers, budget_kbps: None, delay_ms: 5.0, http_only: None, faults: Vec::new() }
    }
}

impl Cdn {
    /// The greatest `delay_ms` of a fault.
    pub const MAX_FAULT_DELAY_MS: f64 = 10_000.0;

    /// Returns the terms that the origins state.
    pub fn get_terms(&self) -> HttpTerms {
        let cdn_budget_kbps = self.budget_kbps.unwrap_or(u16::MAX);
        HttpTerms { cdn_layer_count: self.layers, cdn_budget_kbps, ..HttpTerms::default() }
    }

    /// Returns the time until which the viewers of `class` have only HTTP.
    pub fn get_http_only_end_s(&self, class: &str) -> Option<f64> {
        let http_only = self.http_only.as_ref().filter(|http_only| http_only.class == class)?;
        Some(http_only.until_s.unwrap_or(MAX_SECONDS))
    }

    pub(super) fn validate_values(&self, classes: &[LinkClass]) -> Result<(), KeyError> {
        check_between("cdn.layers", self.layers.into(), 1.0, LAYER_COUNT as f64)?;
        check_between("cdn.delay_ms", self.delay_ms, 0.1, 1_000.0)?;
        if let Some(HttpOnly { class, until_s }) = &self.http_only {
            let is_leaf_class = classes.iter().any(|other| other.name == *class && !other.relay);
            check_condition("cdn.http_only.class", is_leaf_class, || {
                format!("must name a class with relay = false, but is {class:?}")
            })?;
            check_between("cdn.http_only.until_s", until_s.unwrap_or(0.0), 0.0, MAX_SECONDS)?;
        }
        self.faults.iter().enumerate().try_for_each(|(index, fault)| {
            fault.validate_values().map_err(|error| error.prepend_table("cdn.fault", index))
        })
    }
}

impl CdnFault {
    fn validate_values(&self) -> Result<(), KeyError> {
        check_between("at_s", self.at_s, 0.0, MAX_SECONDS)?;
        check_between("duration_s", self.duration_s, MIN_SECONDS, MAX_SECONDS)?;
        check_between("share", self.share, 0.0, 1.0)?;
        let (min_ms, max_ms) = match self.mode {
            CdnFaultMode::Slow | CdnFaultMode::Stale => (1.0, Cdn::MAX_FAULT_DELAY_MS),
            CdnFaultMode::Silent | CdnFaultMode::Error | CdnFaultMode::Corrupt => (0.0, 0.0),
        };
        check_between("delay_ms", self.delay_ms, min_ms, max_ms)
    }
}
