//! The variant in which most viewers are browsers.

use super::variants::compute_mean_supply_kbps;
use crate::Scenario;
use crate::records::convert_to_payload_kbps;
use crate::scenario::ClientShares;

const BROWSER_SHARE: f64 = 0.9;
/// A browser's ephemeral ports cannot use a port forward, and most hosts have a firewall.
const OPEN_BROWSER_SHARE: f64 = 0.2;

/// The browsers of a web audience.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct WebAudience {
    /// The share of the browsers that use only the data channel.
    pub sctp_share: f64,
    /// The share of the browsers whose users decline to share.
    pub declining_share: f64,
}

impl WebAudience {
    /// The audience that `--web-audience` generates.
    pub const STANDARD: Self = Self { sctp_share: 0.3, declining_share: 0.0 };

    /// Changes every class. Call it before a variant copies a class or computes the supply.
    pub(super) fn add_browsers(self, scenario: &mut Scenario) {
        for class in &mut scenario.classes {
            class.client = ClientShares::with_browser_share(BROWSER_SHARE, self.sctp_share);
            class.open_browser_share = OPEN_BROWSER_SHARE;
            class.declining_share = self.declining_share;
            class.relay &= class.name != "4g";
        }
    }

    /// Adds the origins that give the declining viewers the mean supply, up to the top layer.
    pub(super) fn add_origins(self, scenario: &mut Scenario) {
        let [.., top_kbps] = scenario.layer_kbps;
        let viewer_kbps = compute_mean_supply_kbps(scenario).min(top_kbps.into());
        let viewer_count = f64::from(scenario.viewers) * BROWSER_SHARE * self.declining_share;
        let origin_kbps = convert_to_payload_kbps(scenario.origins.uplink_kbps);
        scenario.origins.count += (viewer_count * viewer_kbps / origin_kbps).ceil() as u32;
    }
}
