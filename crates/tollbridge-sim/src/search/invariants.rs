//! Conditions that an asynchronous overlay may violate for a moment, but not for long.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;

use tollbridge_netem::LinkId;
use tollbridge_proto::{Duration, Instant, Status};

/// A violation that lasts this long is a breach. It equals the recovery time of promise 3.
pub const MAX_BREACH_TIME: Duration = Duration::from_secs(3);

/// A condition on one peer.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Invariant {
    /// The peer is not its own ancestor.
    NoLoop {
        /// The stripe whose tree is followed.
        stripe: usize,
    },
    /// The peer has granted no more than its measured uplink. `Status::budget_kbps` is not the
    /// bound: it limits new grants, and existing ones are shed only above a higher limit.
    GrantWithinUplink,
}

/// An invariant that a peer has violated for [`MAX_BREACH_TIME`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Breach {
    /// The peer's link.
    pub link: LinkId,
    /// What it violates.
    pub invariant: Invariant,
    /// The start of the violation.
    pub start: Instant,
}

impl fmt::Display for Breach {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let start_s = (self.start - Instant::ZERO).as_secs_f64();
        write!(formatter, "from {start_s} s, the peer on link {} ", self.link.0)?;
        match self.invariant {
            Invariant::NoLoop { stripe } => {
                write!(formatter, "is its own ancestor on stripe {stripe}")
            }
            Invariant::GrantWithinUplink => {
                formatter.write_str("grants more than its measured uplink")
            }
        }
    }
}

/// Tracks for how long each peer has violated each invariant.
#[derive(Debug, Default)]
pub struct InvariantMonitor {
    /// The start of each violation that held at the last check.
    violation_starts: BTreeMap<(LinkId, Invariant), Instant>,
    last_check: Instant,
}

impl InvariantMonitor {
    /// Returns the violations that have become breaches since the last call.
    pub fn check_statuses(
        &mut self,
        now: Instant,
        statuses: &BTreeMap<LinkId, Status>,
    ) -> Vec<Breach> {
        self.violation_starts = list_violations(statuses)
            .map(|key| (key, self.violation_starts.get(&key).copied().unwrap_or(now)))
            .collect();
        let last_check = std::mem::replace(&mut self.last_check, now);
        (self.violation_starts.iter())
            .filter(|&(_, &start)| {
                last_check - start < MAX_BREACH_TIME && now - start >= MAX_BREACH_TIME
            })
            .map(|(&(link, invariant), &start)| Breach { link, invariant, start })
            .collect()
    }
}

fn list_violations(
    statuses: &BTreeMap<LinkId, Status>,
) -> impl Iterator<Item = (LinkId, Invariant)> {
    statuses.iter().flat_map(move |(&link, status)| {
        let loops = (status.stripes.iter())
            .filter(move |stripe| is_own_ancestor(statuses, link, stripe.stripe))
            .map(|stripe| Invariant::NoLoop { stripe: stripe.stripe });
        let excess = (status.granted_kbps > status.uplink_estimate_kbps)
            .then_some(Invariant::GrantWithinUplink);
        loops.chain(excess).map(move |invariant| (link, invariant))
    })
}

fn is_own_ancestor(statuses: &BTreeMap<LinkId, Status>, link: LinkId, stripe: usize) -> bool {
    let find_parent = |child: &LinkId| {
        let entry = statuses.get(child)?.stripes.iter().find(|entry| entry.stripe == stripe)?;
        let IpAddr::V4(ip) = entry.parent.ip() else { return None };
        LinkId::from_ip(ip)
    };
    let ancestors = std::iter::successors(find_parent(&link), find_parent);
    ancestors.take(statuses.len()).any(|ancestor| ancestor == link)
}

#[cfg(test)]
mod tests {
    use tollbridge_netem::convert_seconds;
    use tollbridge_proto::StripeStatus;

    use super::*;

    fn build_status(parent: u32, granted_kbps: u64) -> Status {
        let parent = LinkId(parent).get_address(0).into();
        let stripe =
            StripeStatus { stripe: 2, layer: 1, parent, depth: 1, subtree_size: 1, lag_ms: 0 };
        Status {
            stripes: vec![stripe],
            uplink_estimate_kbps: 1000,
            granted_kbps,
            ..Status::default()
        }
    }

    #[test]
    fn only_lasting_violations_are_reported_and_each_once() {
        let mut monitor = InvariantMonitor::default();
        let mut breaches = Vec::new();
        for second in 1..20 {
            let statuses = BTreeMap::from([
                (LinkId(1), build_status(2, 1000)),
                (LinkId(2), build_status(1, if second % 3 == 0 { 0 } else { 1001 })),
                (LinkId(3), build_status(1, 1001)),
            ]);
            breaches.extend(monitor.check_statuses(convert_seconds(second.into()), &statuses));
        }
        let found: Vec<_> =
            breaches.iter().map(|breach| (breach.link.0, breach.invariant)).collect();
        let no_loop = Invariant::NoLoop { stripe: 2 };
        assert_eq!(found, [(1, no_loop), (2, no_loop), (3, Invariant::GrantWithinUplink)]);
    }
}
