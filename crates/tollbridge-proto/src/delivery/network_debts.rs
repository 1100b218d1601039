//! The base segments that each client network has been sent outside its subscriptions.
//!
//! A session's own debt starts at zero with each new key, and this one does not.

use std::collections::BTreeMap;
use std::net::IpAddr;

use crate::transport::get_client_network;
use crate::{Duration, Instant};

/// When each network's transfers will be paid for.
#[derive(Debug, Default)]
pub struct NetworkDebts {
    repaid_at: BTreeMap<IpAddr, Instant>,
    /// The number of entries after the last removal of the repaid ones.
    retained_count: usize,
}

impl NetworkDebts {
    pub fn get_debt(&self, now: Instant, address: IpAddr) -> Duration {
        let repaid_at = self.repaid_at.get(&get_client_network(address));
        repaid_at.map_or(Duration::ZERO, |&repaid_at| repaid_at - now)
    }

    /// Adds `duration` to the debt of the network of `address`, up to `max_debt`.
    pub fn add_debt(
        &mut self,
        now: Instant,
        address: IpAddr,
        duration: Duration,
        max_debt: Duration,
    ) {
        let repaid_at = self.repaid_at.entry(get_client_network(address)).or_default();
        *repaid_at = now + (*repaid_at - now + duration).min(max_debt);
        if self.repaid_at.len() > 2 * self.retained_count {
            self.repaid_at.retain(|_, repaid_at| *repaid_at > now);
            self.retained_count = self.repaid_at.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::net::Ipv4Addr;

    use super::*;

    #[test]
    fn repaid_networks_are_removed() {
        let (mut debts, duration) = (NetworkDebts::default(), Duration::from_millis(100));
        for number in 0..10_000 {
            let now = Instant::from_test_millis(number.into());
            debts.add_debt(now, Ipv4Addr::from_bits(number).into(), duration, duration);
        }
        assert!((100..=200).contains(&debts.repaid_at.len()));
    }
}
