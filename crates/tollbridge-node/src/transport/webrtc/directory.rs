//! The keys by which packets find a node's connections, and the limits on their number.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard};

use foldhash::HashMap;
use tollbridge_proto::Locator;
use tollbridge_proto::transport::get_client_network;
use tollbridge_webrtc::IceCredentials;
use tollbridge_webrtc::stun::Message;

use crate::transport::demultiplexer::is_stun;

/// A client address gets a further connection only while this many are free for each that it holds.
/// A large NAT can then fill a fifth of an idle origin, and a new address gets the last connection.
const FREE_COUNT_PER_HELD_CONNECTION: usize = 4;
/// In a full table, an address below this number of connections replaces one of an address above it.
pub(super) const GUARANTEED_CONNECTION_COUNT: usize = 4;
/// The source addresses that one connection may use.
const MAX_ADDRESS_COUNT: usize = 16;

/// Tells a connection from earlier ones to the same locator.
pub(super) type ConnectionId = u64;

/// Only the event loop inserts and removes connections. A connection's shard adds its addresses, and
/// the thread that reads the socket looks them up.
#[derive(Clone)]
pub(super) struct SharedDirectory(Arc<Mutex<Directory>>);

#[derive(Default)]
pub(super) struct Directory {
    capacity: usize,
    last_id: ConnectionId,
    entries: HashMap<Locator, Box<Entry>>,
    /// The remote end chooses the keys, so they have the standard library's stronger hash.
    locators_by_ufrag: std::collections::HashMap<String, Locator>,
    locators_by_address: HashMap<SocketAddr, Locator>,
    locators_by_client: HashMap<IpAddr, BTreeSet<Locator>>,
    /// The clients above [`GUARANTEED_CONNECTION_COUNT`], by their number of connections.
    large_clients: BTreeSet<(usize, IpAddr)>,
}

pub(super) struct Entry {
    pub id: ConnectionId,
    pub local: IceCredentials,
    pub remote_ufrag: String,
    addresses: Vec<SocketAddr>,
}

/// Where a new connection finds room.
pub(super) enum Vacancy {
    Free,
    Evicting(Locator),
}

impl SharedDirectory {
    pub fn new(capacity: usize) -> Self {
        Self(Arc::new(Mutex::new(Directory { capacity, ..Directory::default() })))
    }

    pub fn lock(&self) -> MutexGuard<'_, Directory> {
        self.0.lock().expect("no code panics while it holds the lock")
    }
}

impl Directory {
    pub fn get_capacity(&self) -> usize {
        self.capacity
    }

    #[cfg(test)]
    pub fn get_connection_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_entry(&self, locator: Locator) -> Option<&Entry> {
        self.entries.get(&locator).map(Box::as_ref)
    }

    pub fn find_by_ufrag(&self, local_ufrag: &str) -> Option<Locator> {
        self.locators_by_ufrag.get(local_ufrag).copied()
    }

    pub fn find_by_address(&self, source: SocketAddr) -> Option<Locator> {
        self.locators_by_address.get(&source).copied()
    }

    /// Returns the connection of `packet`: by the name in a check, and otherwise by its `source`.
    pub fn find_by_packet(&self, source: SocketAddr, packet: &[u8]) -> Option<Locator> {
        if !is_stun(packet) {
            return self.find_by_address(source);
        }
        match Message::parse(packet)? {
            Message { is_request: false, .. } => self.find_by_address(source),
            Message { ufrags, .. } => self.find_by_ufrag(ufrags?.0),
        }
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
    pub fn insert_connection(
        &mut self,
        locator: Locator,
        local: IceCredentials,
        remote_ufrag: String,
    ) -> ConnectionId {
        self.last_id += 1;
        let entry = Entry { id: self.last_id, local, remote_ufrag, addresses: Vec::new() };
        self.insert_entry(locator, Box::new(entry));
        self.last_id
    }

    pub fn remove_connection(&mut self, locator: Locator) -> Option<Box<Entry>> {
        let entry = self.entries.remove(&locator)?;
        self.locators_by_ufrag.remove(&entry.local.ufrag);
        for address in &entry.addresses {
            self.locators_by_address.remove(address);
        }
        self.update_client(locator, |locators| _ = locators.remove(&locator));
        Some(entry)
    }

    /// Gives the connection to `old` the locator `new`, which must have none.
    pub fn rename_connection(&mut self, old: Locator, new: Locator) {
        if let Some(entry) = self.remove_connection(old) {
            self.insert_entry(new, entry);
        }
    }

    /// Returns the number of connections of each client.
    #[cfg(test)]
    pub fn list_client_counts(&self) -> Vec<usize> {
        self.locators_by_client.values().map(BTreeSet::len).collect()
    }

    fn insert_entry(&mut self, locator: Locator, entry: Box<Entry>) {
        self.locators_by_ufrag.insert(entry.local.ufrag.clone(), locator);
        self.locators_by_address.extend(entry.addresses.iter().map(|&address| (address, locator)));
        self.update_client(locator, |locators| _ = locators.insert(locator));
        self.entries.insert(locator, entry);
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
