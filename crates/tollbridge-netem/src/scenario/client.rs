//! The `client` key of a class.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::validation::{KeyError, check_between, check_unit_sum};

/// The shares of the programs that a class's viewers run. A program's name stands for a share of 1.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientShares {
    /// `tollbridge view`.
    #[serde(default)]
    pub native: f64,
    /// The `/watch` page.
    #[serde(default)]
    pub browser: f64,
}

impl Default for ClientShares {
    fn default() -> Self {
        Self::with_browser_share(0.0)
    }
}

impl ClientShares {
    /// Returns the shares in which the rest is native.
    pub fn with_browser_share(browser: f64) -> Self {
        // The rounding keeps 0.19999999999999996 out of a printed scenario.
        Self { native: ((1.0 - browser) * 1e9).round() / 1e9, browser }
    }

    /// Checks that the shares are from 0 to 1, and sum to 1.
    pub fn validate_values(self) -> Result<(), KeyError> {
        check_between("client.browser", self.browser, 0.0, 1.0)?;
        check_between("client.native", self.native, 0.0, 1.0)?;
        check_unit_sum("client", [self.native, self.browser])
    }
}

pub(super) fn deserialize_client<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<ClientShares, D::Error> {
    deserializer.deserialize_any(ClientVisitor)
}

struct ClientVisitor;

impl<'de> Visitor<'de> for ClientVisitor {
    type Value = ClientShares;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("`native`, `browser`, or a table of their shares")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<ClientShares, E> {
        match name {
            "native" => Ok(ClientShares::with_browser_share(0.0)),
            "browser" => Ok(ClientShares::with_browser_share(1.0)),
            _ => Err(E::unknown_variant(name, &["native", "browser"])),
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<ClientShares, A::Error> {
        ClientShares::deserialize(MapAccessDeserializer::new(map))
    }
}
