//! The `client` key of a class.

use std::fmt;

use serde::de::value::MapAccessDeserializer;
use serde::de::{Error, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use super::class::is_default;
use super::validation::{KeyError, check_between, check_unit_sum};

/// The program that a peer runs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Client {
    /// The `tollbridge` executable.
    Native,
    /// The `/watch` page in a desktop Chromium, which sends and receives RTP.
    Browser,
    /// The `/watch` page in a browser that uses only the data channel.
    BrowserSctp,
}

impl Client {
    /// Returns whether the program is the `/watch` page.
    pub fn is_browser(self) -> bool {
        self != Self::Native
    }
}

/// The shares of the programs that a class's viewers run. A program's name stands for a share of 1.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientShares {
    /// The share of [`Client::Native`].
    #[serde(default)]
    pub native: f64,
    /// The share of [`Client::Browser`].
    #[serde(default)]
    pub browser: f64,
    /// The share of [`Client::BrowserSctp`].
    #[serde(default, rename = "browser-sctp", skip_serializing_if = "is_default")]
    pub browser_sctp: f64,
}

impl Default for ClientShares {
    fn default() -> Self {
        Self::with_browser_share(0.0, 0.0)
    }
}

impl ClientShares {
    /// Returns the shares in which `browser_share` are browsers, `sctp_share` of those use only the
    /// data channel, and the rest is native.
    pub fn with_browser_share(browser_share: f64, sctp_share: f64) -> Self {
        // The rounding keeps 0.19999999999999996 out of a printed scenario.
        let round_share = |share: f64| (share * 1e9).round() / 1e9;
        Self {
            native: round_share(1.0 - browser_share),
            browser: round_share(browser_share * (1.0 - sctp_share)),
            browser_sctp: round_share(browser_share * sctp_share),
        }
    }

    /// Returns the share of both kinds of browser.
    pub fn get_browser_share(self) -> f64 {
        self.browser + self.browser_sctp
    }

    /// Returns the share of the browsers that use only the data channel, or 0 without browsers.
    pub fn get_sctp_share(self) -> f64 {
        if self.browser_sctp > 0.0 { self.browser_sctp / self.get_browser_share() } else { 0.0 }
    }

    /// Returns the program whose share contains `position`, from 0 to 1.
    pub fn find_client(self, position: f64) -> Client {
        if position < self.browser {
            Client::Browser
        } else if position < self.get_browser_share() {
            Client::BrowserSctp
        } else {
            Client::Native
        }
    }

    /// Checks that the shares are from 0 to 1, and sum to 1.
    pub fn validate_values(self) -> Result<(), KeyError> {
        check_between("client.browser", self.browser, 0.0, 1.0)?;
        check_between("client.browser-sctp", self.browser_sctp, 0.0, 1.0)?;
        check_between("client.native", self.native, 0.0, 1.0)?;
        check_unit_sum("client", [self.native, self.browser, self.browser_sctp])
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
        formatter.write_str("`native`, `browser`, `browser-sctp`, or a table of their shares")
    }

    fn visit_str<E: Error>(self, name: &str) -> Result<ClientShares, E> {
        match name {
            "native" => Ok(ClientShares::default()),
            "browser" => Ok(ClientShares::with_browser_share(1.0, 0.0)),
            "browser-sctp" => Ok(ClientShares::with_browser_share(1.0, 1.0)),
            _ => Err(E::unknown_variant(name, &["native", "browser", "browser-sctp"])),
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<ClientShares, A::Error> {
        ClientShares::deserialize(MapAccessDeserializer::new(map))
    }
}
