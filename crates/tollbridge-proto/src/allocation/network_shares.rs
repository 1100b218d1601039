//! Limits the base subscriptions that one client network holds at their full value.
//!
//! Keys cost nothing and values are only stated, so one host could otherwise outbid every viewer.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::net::IpAddr;

use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::transport::get_client_network;

/// A network's share is one in this many of the relay's base slots, and at least one slot.
const SHARE_DIVISOR: u64 = 32;

/// Counts the base subscriptions within each network's share.
#[derive(Debug, Default)]
pub struct NetworkShares {
    /// The network that each session's subscription counts toward, if it is within a share.
    networks: SessionMap<Option<IpAddr>>,
    counts: BTreeMap<IpAddr, u64>,
}

impl NetworkShares {
    /// Returns whether the network of `address` holds less than its share of `slot_count` slots.
    pub fn has_room(&self, address: IpAddr, slot_count: u64) -> bool {
        let share = (slot_count / SHARE_DIVISOR).max(1);
        self.counts.get(&get_client_network(address)).is_none_or(|&count| count < share)
    }

    /// Counts the subscription of `id` toward the network of `address` alone, if that has room.
    /// Returns whether it does.
    pub fn acquire_slot(&mut self, id: SessionId, address: IpAddr, slot_count: u64) -> bool {
        self.release_slot(id);
        let has_room = self.has_room(address, slot_count);
        if has_room {
            let network = *self.networks.get_mut(id).insert(get_client_network(address));
            *self.counts.entry(network).or_default() += 1;
        }
        has_room
    }

    pub fn release_slot(&mut self, id: SessionId) {
        let entry = self.networks.remove(id).map(|network| self.counts.entry(network));
        if let Some(Entry::Occupied(mut entry)) = entry {
            *entry.get_mut() -= 1;
            if *entry.get() == 0 {
                entry.remove();
            }
        }
    }
}
