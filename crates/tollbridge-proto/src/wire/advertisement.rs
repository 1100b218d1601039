//! What a peer tells its neighbours about its uplink. It is a hint: only a grant is binding.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{PeerTag, StripeSet};
use crate::{Bitrate, Duration};

/// Resolution of a distance on the wire.
const DISTANCE_UNIT: Duration = Duration::from_millis(20);
/// The distance of a stripe that the peer does not offer.
const NOT_OFFERED: u8 = u8::MAX;

/// A peer's spare uplink, its price, and its distance from the origins on each stripe.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Advertisement {
    /// The uplink that the peer may grant in all.
    pub budget_kbps: u32,
    /// The part of it that is not granted.
    pub spare_kbps: u32,
    pub price: u16,
    /// The rank of the child that a bid would have to outbid.
    pub lowest_rank: Option<u16>,
    /// The layer that the peer needs and finds no uplink for.
    pub unmet_layer: Option<u8>,
    /// The stripes on which the peer concentrates its uplink.
    pub preferred: StripeSet,
    /// The first relay on the peer's base path; peers with different roots fail independently.
    pub base_root: PeerTag,
    pub reachability: Reachability,
    distances: SmallVec<[u8; 16]>,
}

impl Advertisement {
    pub(super) fn is_valid(&self) -> bool {
        self.distances.len() <= StripeSet::CAPACITY
    }

    /// Returns the peer's distance from the origins on `stripe`, if it offers that stripe.
    pub fn get_distance(&self, stripe: usize) -> Option<Duration> {
        let units = self.distances.get(stripe).filter(|&&units| units != NOT_OFFERED)?;
        Some(DISTANCE_UNIT * u64::from(*units))
    }

    /// Offers `stripe` at `distance`.
    pub fn set_distance(&mut self, stripe: usize, distance: Duration) {
        if self.distances.len() <= stripe {
            self.distances.resize(stripe + 1, NOT_OFFERED);
        }
        let units = distance.as_micros() / DISTANCE_UNIT.as_micros();
        self.distances[stripe] = units.min(u64::from(NOT_OFFERED - 1)) as u8;
    }

    /// Assumes that a bid for `rate` has been granted.
    pub fn take_slot(&mut self, rate: Bitrate) {
        self.spare_kbps = self.spare_kbps.saturating_sub(rate.as_kbps() as u32);
    }
}

/// What a peer has learned about its NAT.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reachability {
    /// Accepts connections without hole punching.
    Open,
    /// Has one public address, and may need hole punching.
    #[default]
    Cone,
    /// Has another public port for each destination, so it reaches only open peers.
    Symmetric,
}

impl Reachability {
    /// Returns whether two such peers can open a session.
    pub fn can_reach(self, other: Self) -> bool {
        self == Self::Open || other == Self::Open || (self, other) == (Self::Cone, Self::Cone)
    }
}
