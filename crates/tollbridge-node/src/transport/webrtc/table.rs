//! The connections of one thread, and their timers.

use std::collections::BTreeSet;

use foldhash::HashMap;
use tollbridge_proto::{Instant, Locator};

use super::connection::Connection;

#[derive(Default)]
pub(super) struct ConnectionTable {
    entries: HashMap<Locator, Box<Entry>>,
    deadlines: BTreeSet<(Instant, Locator)>,
}

struct Entry {
    connection: Connection,
    /// The entry in `deadlines`. It is postponed only when it is due, so that a datagram,
    /// which postpones the expiry, does not touch that set.
    scheduled_at: Instant,
}

impl ConnectionTable {
    pub fn get_connection_count(&self) -> usize {
        self.entries.len()
    }

    pub fn get_connection(&self, locator: Locator) -> Option<&Connection> {
        self.entries.get(&locator).map(|entry| &entry.connection)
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

    /// There must be no connection to `locator`.
    pub fn insert_connection(&mut self, locator: Locator, connection: Connection) {
        let scheduled_at = connection.poll_timeout();
        self.deadlines.insert((scheduled_at, locator));
        self.entries.insert(locator, Box::new(Entry { connection, scheduled_at }));
    }

    pub fn remove_connection(&mut self, locator: Locator) -> Option<Connection> {
        let entry = self.entries.remove(&locator)?;
        self.deadlines.remove(&(entry.scheduled_at, locator));
        Some(entry.connection)
    }
}
