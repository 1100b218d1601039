//! What a peer tells its neighbours about its uplink. It is a hint: only a grant is binding.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Demand, StripeSet};
use crate::Duration;
use crate::stream::EpochTag;
use crate::transport::{Reachability, TransportSet};

/// Resolution of a lag on the wire.
const LAG_UNIT: Duration = Duration::from_millis(20);
/// The lag of a stripe that the peer does not hold.
const UNAVAILABLE: u8 = u8::MAX;

/// A peer's spare uplink, its price, and how soon it holds the segments of each stripe.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advertisement {
    /// The uplink that the peer may grant in all.
    pub budget_kbps: u32,
    /// The part of it that is not granted.
    pub spare_kbps: u32,
    pub price: u16,
    /// The value of the child that a bid would have to outbid.
    pub lowest_value: Option<u16>,
    /// The time that the uplink owes to requests which it has accepted.
    pub debt_ms: u16,
    /// The most valuable stripe for which the peer finds no parent.
    pub unmet: Option<Demand>,
    pub reachability: Reachability,
    pub transports: TransportSet,
    /// Whether the peer is a relay server, which is dialled like an origin: without a signal.
    pub is_relay_server: bool,
    /// The stripes for which the peer takes bids.
    pub subscribable: StripeSet,
    /// At an origin, the stripes that no child relays.
    pub unseeded: StripeSet,
    /// The epoch of the peer's base layer.
    pub epoch: EpochTag,
    /// Whether the peer has no feed, so that its stripes and lags are those that it expects.
    pub is_dormant: bool,
    lags: SmallVec<[u8; 16]>,
}

impl Advertisement {
    pub(super) fn is_valid(&self) -> bool {
        self.lags.len() <= StripeSet::CAPACITY && self.unmet.is_none_or(Demand::is_valid)
    }

    /// Returns the age by which the peer usually holds a segment of `stripe`.
    pub fn get_lag(&self, stripe: usize) -> Option<Duration> {
        let units = self.lags.get(stripe).filter(|&&units| units != UNAVAILABLE)?;
        Some(LAG_UNIT * u64::from(*units))
    }

    /// Removes every stripe.
    pub fn withdraw_stripes(&mut self) {
        self.subscribable = StripeSet::EMPTY;
        self.lags.clear();
    }

    /// Offers the segments of `stripe` from the age `lag` on, which saturates at about 5 s.
    pub fn set_lag(&mut self, stripe: usize, lag: Duration) {
        if self.lags.len() <= stripe {
            self.lags.resize(stripe + 1, UNAVAILABLE);
        }
        let units = lag.as_micros().div_ceil(LAG_UNIT.as_micros());
        self.lags[stripe] = units.min((UNAVAILABLE - 1).into()) as u8;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stripe_that_has_stalled_for_seconds_is_still_offered() {
        let mut advertisement = Advertisement::default();
        advertisement.set_lag(0, Duration::from_secs(8));
        assert!(advertisement.get_lag(0) >= Some(Duration::from_secs(5)));
    }
}
