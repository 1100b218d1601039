//! Turns an event's selector into links.

use std::cmp::Reverse;

use fastrand::Rng;

use super::{Driver, TrueState};
use crate::records::{PeerRole, PeerState};
use crate::scenario::{Amount, Select, Selector};
use crate::{LinkId, SeedPurpose, derive_seed};

/// `crash_host` divides the viewers of a single machine among this many hosts.
const HOSTS_PER_MACHINE: u32 = 100;

/// A measurement that only the runner can make.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Ranking {
    /// Bytes that the link emulator counted for the peer in the last 5 s.
    RecentSentBytes,
    /// The peer's base-layer subtree size.
    BaseSubtreeSize,
}

impl Ranking {
    pub(super) fn for_select(select: Select) -> Option<Self> {
        match select {
            Select::Busiest => Some(Self::RecentSentBytes),
            Select::MostDescendants => Some(Self::BaseSubtreeSize),
            Select::Random | Select::LargestUplink | Select::Origins | Select::Relays => None,
        }
    }
}

impl Driver {
    /// Returns a generator that is the same on every host if `host_index` is `None`.
    pub(super) fn create_event_rng(&self, event_index: usize, host_index: Option<u32>) -> Rng {
        let index = (event_index as u64) << 32 | u64::from(host_index.unwrap_or(u32::MAX));
        Rng::with_seed(derive_seed(self.scenario.seed, SeedPurpose::Event, index))
    }

    /// Returns this host's share of the selected viewers, or all selected servers.
    pub(super) fn select_peers(
        &self,
        event_index: usize,
        selector: &Selector,
        measure_peer: &mut dyn FnMut(Ranking, &TrueState) -> u64,
    ) -> Vec<TrueState> {
        if selector.select.picks_servers() {
            let mut servers = self.shuffle_running_servers(event_index, selector.select);
            servers.truncate(get_share(selector.amount, servers.len(), 0, 1));
            return servers;
        }
        let classes = &self.scenario.classes;
        let mut viewers: Vec<TrueState> = (self.endpoints.values())
            .filter(|endpoint| {
                endpoint.profile.class_index.is_some_and(|index| {
                    selector.class.as_ref().is_none_or(|name| *name == classes[index].name)
                })
            })
            .map(|endpoint| endpoint.get_state())
            .filter(TrueState::is_running)
            .collect();
        // The sorts are stable, so the shuffle also breaks their ties.
        self.create_event_rng(event_index, Some(self.host.index)).shuffle(&mut viewers);
        if let Some(ranking) = Ranking::for_select(selector.select) {
            viewers.sort_by_cached_key(|viewer| Reverse(measure_peer(ranking, viewer)));
        } else if selector.select == Select::LargestUplink {
            viewers.sort_by_key(|viewer| Reverse(viewer.uplink));
        }
        viewers.truncate(get_share(
            selector.amount,
            viewers.len(),
            self.host.index,
            self.placement.get_viewer_host_count(),
        ));
        viewers
    }

    /// Returns the running origins or relay servers of all hosts, in the same order on every host.
    pub(super) fn shuffle_running_servers(
        &self,
        event_index: usize,
        select: Select,
    ) -> Vec<TrueState> {
        let links = match select {
            Select::Relays => self.scenario.get_relay_links(),
            _ => 0..self.scenario.origins.count,
        };
        let mut servers: Vec<TrueState> =
            (self.endpoints.range(LinkId(links.start)..LinkId(links.end)))
                .map(|(_, endpoint)| endpoint.get_state())
                .filter(TrueState::is_running)
                .collect();
        self.create_event_rng(event_index, None).shuffle(&mut servers);
        servers
    }

    /// Picks `count` hosts that have not crashed yet, and returns this host's viewers on them.
    pub(super) fn select_host_viewers(&mut self, event_index: usize, count: u32) -> Vec<TrueState> {
        let is_single = self.host.count == 1;
        let host_count =
            if is_single { HOSTS_PER_MACHINE } else { self.placement.get_viewer_host_count() };
        let get_host = |link: LinkId| if is_single { link.0 % host_count } else { self.host.index };
        let mut viewers: Vec<TrueState> = (self.list_states())
            .filter(|state| state.role == PeerRole::Viewer && state.process != PeerState::Stopped)
            .collect();
        let is_candidate = |host: &u32| {
            if is_single {
                viewers.iter().any(|viewer| get_host(viewer.link) == *host)
            } else {
                !self.crashed_hosts.contains(host)
            }
        };
        let mut hosts: Vec<u32> = (0..host_count).filter(is_candidate).collect();
        self.create_event_rng(event_index, None).shuffle(&mut hosts);
        hosts.truncate(count as usize);
        viewers.retain(|viewer| hosts.contains(&get_host(viewer.link)));
        self.crashed_hosts.extend(hosts);
        viewers
    }
}

/// Returns how many of its `candidate_count` candidates one host selects.
///
/// Each host rounds with a different offset, so that the shares sum to the rounded total. The last
/// host selects at least one.
fn get_share(amount: Amount, candidate_count: usize, host_index: u32, host_count: u32) -> usize {
    let exact_share = match amount {
        Amount::Fraction(fraction) => fraction * candidate_count as f64,
        Amount::Count(count) => f64::from(count) / f64::from(host_count),
    };
    let offset = (f64::from(host_index) + 0.5) / f64::from(host_count);
    ((exact_share + offset) as usize).max(usize::from(host_index + 1 == host_count))
}
