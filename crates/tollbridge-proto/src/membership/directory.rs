//! The neighbours that a peer considers when it answers a query.

use std::collections::VecDeque;

use crate::session::SessionId;

const CAPACITY: usize = 96;

/// The neighbours that last advertised spare uplink. It bounds an origin's work per query.
#[derive(Debug, Default)]
pub struct Directory(VecDeque<SessionId>);

impl Directory {
    /// Records that `id` has just advertised spare uplink.
    pub fn insert_supplier(&mut self, id: SessionId) {
        if self.0.contains(&id) {
            return;
        }
        if self.0.len() == CAPACITY {
            self.0.pop_front();
        }
        self.0.push_back(id);
    }

    pub fn remove_supplier(&mut self, id: SessionId) {
        self.0.retain(|&other| other != id);
    }

    /// Returns the suppliers. An entry may outlive its session, so the caller looks each one up.
    pub fn iter_suppliers(&self) -> impl Iterator<Item = SessionId> {
        self.0.iter().copied()
    }
}
