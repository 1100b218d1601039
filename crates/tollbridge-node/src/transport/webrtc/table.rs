//! The connections of a node, the keys by which packets find them, and the limits on their number.

use std::collections::{BTreeSet, HashMap};
use std::net::{IpAddr, SocketAddr};

use tollbridge_proto::transport::get_client_network;
use tollbridge_proto::{Instant, Locator};

use super::connection::Connection;

/// A client address gets a further connection only while this many are free for each that it holds.
/// A large NAT can then fill a fifth of an idle origin, and a new address gets the last connection.
const FREE_COUNT_PER_HELD_CONNECTION: usize = 4;
/// In a full table, an address below this number of connections replaces one of an address above it.
pub(super) const GUARANTEED_CONNECTION_COUNT: usize = 4;
/// The source addresses that one connection may use.
const MAX_ADDRESS_COUNT: usize = 16;

pub(super) struct ConnectionTable {
    capacity: usize,
    entries: HashMap<Locator, Box<Entry>>,
    locators_by_ufrag: HashMap<String, Locator>,
    locators_by_address: HashMap<SocketAddr, Locator>,
    locators_by_client: HashMap<IpAddr, BTreeSet<Locator>>,
    /// The clients above [`GUARANTEED_CONNECTION_COUNT`], by their number of connections.
    large_clients: BTreeSet<(usize, IpAddr)>,
    deadlines: BTreeSet<(Instant, Locator)>,
}

struct Entry {
    connection: Connection,
    addresses: Vec<SocketAddr>,
    /// The entry in `deadlines`. It is postponed only when it is due, so that a datagram,
    /// which postpones the expiry, does not touch that set.
    scheduled_at: Instant,
}

/// Where a new connection finds room.
pub(super) enum Vacancy {
    Free,
    Evicting(Locator),
}

impl ConnectionTable {
    pub fn new(capacity: usize) -> Self {
        Self {
            capacity,
            entries: HashMap::new(),
            locators_by_ufrag: HashMap::new(),
            locators_by_address: HashMap::new(),
            locators_by_client: HashMap::new(),
            large_clients: BTreeSet::new(),
            deadlines: BTreeSet::new(),
        }
    }

    pub fn get_connection_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_connection(&self, locator: Locator) -> Option<&Connection> {
        self.entries.get(&locator).map(|entry| &entry.connection)
    }

    pub fn find_by_ufrag(&self, local_ufrag: &str) -> Option<Locator> {
        self.locators_by_ufrag.get(local_ufrag).copied()
    }

    pub fn find_by_address(&self, source: SocketAddr) -> Option<Locator> {
        self.locators_by_address.get(&source).copied()
    }

    /// Calls `update` with the connection to `locator`, if there is one, and arms its timer.
    pub fn update_connection<T>(
        &mut self,
        locator: Locator,
        update: impl FnOnce(&mut Connection) -> T,
    ) -> Option<T> {
        let entry = self.entries.get_mut(&locator)?;
        let result = update(&mut entry.connection);
        let deadline = entry.connection.poll_timeout();
        if deadline < entry.scheduled_at {
            self.deadlines.remove(&(std::mem::replace(&mut entry.scheduled_at, deadline), locator));
            self.deadlines.insert((deadline, locator));
        }
        Some(result)
    }

    pub fn poll_timeout(&self) -> Instant {
        self.deadlines.first().map_or(Instant::NEVER, |(deadline, _)| *deadline)
    }

    /// Disarms the timers that are due, and returns their connections, which the caller must update.
    pub fn take_due_locators(&mut self, now: Instant) -> Vec<Locator> {
        let mut locators = Vec::new();
        while self.poll_timeout() <= now
            && let Some((_, locator)) = self.deadlines.pop_first()
        {
            self.entries.entry(locator).and_modify(|entry| entry.scheduled_at = Instant::NEVER);
            locators.push(locator);
        }
        locators
    }

    /// Routes the packets from `address` to `locator`. A check may have a forged source, so it takes
    /// no address from another connection.
    pub fn add_address(&mut self, locator: Locator, address: SocketAddr) {
        if !self.locators_by_address.contains_key(&address)
            && let Some(entry) = self.entries.get_mut(&locator)
            && entry.addresses.len() < MAX_ADDRESS_COUNT
        {
            entry.addresses.push(address);
            self.locators_by_address.insert(address, locator);
        }
    }

    /// Returns `None` if the client of `locator` has its share of the connections.
    pub fn find_vacancy(&self, locator: Locator) -> Option<Vacancy> {
        let held_count = self.locators_by_client.get(&get_client(locator)).map_or(0, BTreeSet::len);
        if self.entries.len() + held_count * FREE_COUNT_PER_HELD_CONNECTION < self.capacity {
            return Some(Vacancy::Free);
        }
        let (_, largest) =
            self.large_clients.last().filter(|_| held_count < GUARANTEED_CONNECTION_COUNT)?;
        self.locators_by_client[largest].first().copied().map(Vacancy::Evicting)
    }

    /// There must be no connection to `locator`.
    pub fn insert_connection(&mut self, locator: Locator, connection: Connection) {
        let scheduled_at = connection.poll_timeout();
        self.deadlines.insert((scheduled_at, locator));
        self.locators_by_ufrag.insert(connection.local.ufrag.clone(), locator);
        self.update_client(locator, |locators| _ = locators.insert(locator));
        let entry = Entry { connection, addresses: Vec::new(), scheduled_at };
        self.entries.insert(locator, Box::new(entry));
    }

    pub fn remove_connection(&mut self, locator: Locator) -> Option<Connection> {
        let entry = self.entries.remove(&locator)?;
        self.deadlines.remove(&(entry.scheduled_at, locator));
        self.locators_by_ufrag.remove(&entry.connection.local.ufrag);
        for address in &entry.addresses {
            self.locators_by_address.remove(address);
        }
        self.update_client(locator, |locators| _ = locators.remove(&locator));
        Some(entry.connection)
    }

    /// Gives the connection to `old` the locator `new`, which must have none.
    pub fn rename_connection(&mut self, old: Locator, new: Locator) {
        let addresses = self.entries.get(&old).map(|entry| entry.addresses.clone());
        let Some(mut connection) = self.remove_connection(old) else { return };
        connection.reset_report();
        self.insert_connection(new, connection);
        addresses.into_iter().flatten().for_each(|address| self.add_address(new, address));
    }

    /// Returns the number of connections of each client.
    #[cfg(test)]
    pub fn list_client_counts(&self) -> Vec<usize> {
        self.locators_by_client.values().map(BTreeSet::len).collect()
    }

    fn update_client(&mut self, locator: Locator, update: impl FnOnce(&mut BTreeSet<Locator>)) {
        let client = get_client(locator);
        let locators = self.locators_by_client.entry(client).or_default();
        self.large_clients.remove(&(locators.len(), client));
        update(locators);
        match locators.len() {
            0 => _ = self.locators_by_client.remove(&client),
            1..=GUARANTEED_CONNECTION_COUNT => {}
            count => _ = self.large_clients.insert((count, client)),
        }
    }
}

fn get_client(locator: Locator) -> IpAddr {
    get_client_network(locator.get_address().ip())
}
