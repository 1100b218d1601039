//! The table of open connections, which decides whose slot a new client takes.
//!
//! Readers of a stream and other connections have separate limits, so neither kind can exclude the
//! other. See `journal/reachability.md`.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use tokio::sync::Notify;
use tokio::time::Instant;

/// Connections that read `/chunks` or `/live.webm`.
pub(super) const MAX_READER_COUNT: usize = 128;
/// Connections that are idle or in any other request.
const MAX_OTHER_COUNT: usize = 128;
/// A connection keeps its slot for this long after it opened, began a request or fell behind.
const GRACE_PERIOD: Duration = Duration::from_millis(250);

#[derive(Debug, Default)]
pub(super) struct ConnectionTable(Mutex<Vec<Arc<Connection>>>);

#[derive(Debug)]
pub(super) struct Connection {
    activity: Mutex<Activity>,
    eviction: Notify,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Activity {
    /// The connection opened, or its latest request began, at this time.
    Requested(Instant),
    /// A reader has taken all that the node has played.
    Reading,
    /// Data has been waiting for a reader ever since this time.
    Lagging(Instant),
}

impl ConnectionTable {
    /// Adds a connection, if a slot is free or another connection can be evicted.
    pub fn insert_connection(&self, now: Instant) -> Option<Arc<Connection>> {
        self.free_slot(now, false, MAX_OTHER_COUNT).then(|| {
            let activity = Mutex::new(Activity::Requested(now));
            let connection = Arc::new(Connection { activity, eviction: Notify::new() });
            lock_mutex(&self.0).push(connection.clone());
            connection
        })
    }

    /// Makes `connection` a reader, if a slot is free or a lagging reader can be evicted.
    pub fn admit_reader(&self, now: Instant, connection: &Connection) -> bool {
        let is_admitted = self.free_slot(now, true, MAX_READER_COUNT);
        if is_admitted {
            connection.set_activity(Activity::Reading);
        }
        is_admitted
    }

    pub fn remove_connection(&self, connection: &Arc<Connection>) {
        lock_mutex(&self.0).retain(|other| !Arc::ptr_eq(other, connection));
    }

    /// Brings the readers, or the other connections, below `limit`, by evicting the one that has
    /// made no progress for the longest time. Returns whether that succeeded.
    fn free_slot(&self, now: Instant, is_for_reader: bool, limit: usize) -> bool {
        let mut connections = lock_mutex(&self.0);
        let stalled_since: Vec<_> = (connections.iter().enumerate())
            .filter_map(|(index, connection)| match (connection.get_activity(), is_for_reader) {
                (Activity::Requested(since), false) | (Activity::Lagging(since), true) => {
                    Some((since, index))
                }
                (Activity::Reading, true) => Some((now, index)),
                _ => None,
            })
            .collect();
        match stalled_since.iter().min() {
            _ if stalled_since.len() < limit => true,
            Some(&(since, index)) if now - since >= GRACE_PERIOD => {
                connections.swap_remove(index).eviction.notify_one();
                true
            }
            _ => false,
        }
    }
}

impl Connection {
    pub fn get_activity(&self) -> Activity {
        *lock_mutex(&self.activity)
    }

    pub fn set_activity(&self, activity: Activity) {
        *lock_mutex(&self.activity) = activity;
    }

    /// Completes when another client has taken this connection's slot.
    pub async fn wait_for_eviction(&self) {
        self.eviction.notified().await;
    }
}

fn lock_mutex<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn new_connection_evicts_the_longest_idle_one_and_never_a_reader() {
        let (table, start) = (ConnectionTable::default(), Instant::now());
        let readers = insert_readers(&table, start);
        readers[0].set_activity(Activity::Lagging(start));
        let others: Vec<_> =
            (0..MAX_OTHER_COUNT).map(|_| table.insert_connection(start).unwrap()).collect();
        assert!(table.insert_connection(start).is_none());
        others[0].set_activity(Activity::Requested(start + GRACE_PERIOD));
        assert!(table.insert_connection(start + GRACE_PERIOD * 4).is_some());
        assert_eq!(list_evicted(&others), [1]);
        assert!(list_evicted(&readers).is_empty());
    }

    #[test]
    fn new_reader_evicts_the_longest_lagging_one_and_never_one_that_keeps_up() {
        let (table, start) = (ConnectionTable::default(), Instant::now());
        let readers = insert_readers(&table, start);
        let now = start + GRACE_PERIOD * 4;
        let admit_reader = || table.admit_reader(now, &table.insert_connection(now).unwrap());
        assert!(!admit_reader());
        readers[3].set_activity(Activity::Lagging(start + GRACE_PERIOD));
        readers[5].set_activity(Activity::Lagging(start));
        assert!(admit_reader());
        assert_eq!(list_evicted(&readers), [5]);
        assert!(admit_reader() && !admit_reader());
        table.remove_connection(&readers[0]);
        assert!(admit_reader());
    }

    fn insert_readers(table: &ConnectionTable, now: Instant) -> Vec<Arc<Connection>> {
        (0..MAX_READER_COUNT)
            .map(|_| table.insert_connection(now).unwrap())
            .inspect(|connection| assert!(table.admit_reader(now, connection)))
            .collect()
    }

    fn list_evicted(connections: &[Arc<Connection>]) -> Vec<usize> {
        let is_evicted =
            |index: &usize| connections[*index].wait_for_eviction().now_or_never().is_some();
        (0..connections.len()).filter(is_evicted).collect()
    }
}
