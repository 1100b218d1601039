//! The neighbours that a viewer considers as suppliers.

use crate::session::SessionId;

/// A bounded set of sessions, so that a round of decisions does not visit all children of a relay.
/// Every neighbour advertises periodically, so each one is in the set for some of the time.
#[derive(Debug, Default)]
pub struct CandidateSet {
    /// Each session and the number of its last insertion, ordered by session.
    entries: Vec<(SessionId, u64)>,
    insertion_count: u64,
}

impl CandidateSet {
    /// The size to which [`Self::evict_excess`] reduces the set.
    pub const CAPACITY: usize = 128;

    /// Returns the sessions in the order of their indices.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = SessionId> {
        self.entries.iter().map(|&(id, _)| id)
    }

    /// Adds `id`, or makes it the newest.
    pub fn insert(&mut self, id: SessionId) {
        self.insertion_count += 1;
        match self.find_index(id) {
            Ok(index) => self.entries[index].1 = self.insertion_count,
            Err(index) => self.entries.insert(index, (id, self.insertion_count)),
        }
    }

    pub fn remove(&mut self, id: SessionId) {
        if let Ok(index) = self.find_index(id) {
            self.entries.remove(index);
        }
    }

    /// Removes the oldest sessions beyond the capacity, except those for which `is_needed` holds.
    pub fn evict_excess(&mut self, is_needed: impl Fn(SessionId) -> bool) {
        if self.entries.len() > Self::CAPACITY {
            let get_age = |&(_, number): &(_, u64)| self.insertion_count - number;
            self.entries.select_nth_unstable_by_key(Self::CAPACITY, get_age);
            self.entries.extract_if(Self::CAPACITY.., |(id, _)| !is_needed(*id)).for_each(drop);
            self.entries.sort_unstable();
        }
    }

    fn find_index(&self, id: SessionId) -> Result<usize, usize> {
        self.entries.binary_search_by_key(&id, |&(other, _)| other)
    }
}
