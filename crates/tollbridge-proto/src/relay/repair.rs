//! The segments that a peer is receiving in part, or has asked for.

use smallvec::{Array, SmallVec};

use crate::session::SessionId;
use crate::{Duration, Instant};

/// Segments that are tracked at once: two for each possible stripe.
const CAPACITY: usize = 64;

/// One incomplete segment.
#[derive(Debug, Clone)]
pub struct Repair {
    pub stripe: usize,
    pub chunk: u32,
    /// When to ask, or ask again, if no further block arrives.
    pub deadline: Instant,
    /// The neighbour that sent the last block or got the last request.
    pub source: Option<SessionId>,
    pub source_changed_at: Instant,
    /// The last neighbours that sent blocks, each with the time of its first block.
    senders: SmallVec<[(SessionId, Instant); 4]>,
    /// Whether `source` has sent a block since it was last asked.
    pub has_progress: bool,
    /// Whether a request for the whole segment is unanswered.
    pub is_fetching: bool,
    /// Whether the whole segment was ever requested.
    pub was_fetched: bool,
    /// Requests so far to neighbours other than the parent.
    pub non_parent_request_count: u8,
    /// The last neighbours that were asked without success.
    pub failed_sources: SmallVec<[SessionId; 4]>,
}

impl Repair {
    pub fn set_source(&mut self, now: Instant, source: Option<SessionId>) {
        if std::mem::replace(&mut self.source, source) != source {
            self.source_changed_at = now;
        }
    }

    /// Records a block from `id`, and returns the time since its first block of this segment.
    pub fn record_block(&mut self, now: Instant, id: SessionId) -> Duration {
        if let Some(&(_, started_at)) = self.senders.iter().find(|(other, _)| *other == id) {
            return now - started_at;
        }
        push_evicting_oldest(&mut self.senders, (id, now));
        Duration::ZERO
    }

    /// Records that `id` did not deliver, and forgets the oldest such neighbour if necessary.
    pub fn record_failure(&mut self, id: SessionId) {
        push_evicting_oldest(&mut self.failed_sources, id);
    }
}

fn push_evicting_oldest<A: Array>(items: &mut SmallVec<A>, item: A::Item) {
    if items.len() == items.inline_size() {
        items.remove(0);
    }
    items.push(item);
}

/// The incomplete segments. There are few, so a linear search is fastest.
#[derive(Debug, Default)]
pub struct Repairs(Vec<Repair>);

impl Repairs {
    pub fn get_repair(&mut self, stripe: usize, chunk: u32) -> Option<&mut Repair> {
        self.0.iter_mut().find(|repair| repair.stripe == stripe && repair.chunk == chunk)
    }

    /// Returns the entry of a segment, which is due at `now` if it is new, or `None` if full.
    pub fn track_segment(
        &mut self,
        now: Instant,
        stripe: usize,
        chunk: u32,
    ) -> Option<&mut Repair> {
        let index = self.0.iter().position(|r| r.stripe == stripe && r.chunk == chunk);
        // The base layer may exceed the capacity, by no more than the chunks in the window.
        if index.is_none() && (self.0.len() < CAPACITY || stripe == 0) {
            self.0.push(Repair {
                stripe,
                chunk,
                deadline: now,
                source: None,
                source_changed_at: now,
                senders: SmallVec::new(),
                has_progress: false,
                is_fetching: false,
                was_fetched: false,
                non_parent_request_count: 0,
                failed_sources: SmallVec::new(),
            });
            return self.0.last_mut();
        }
        self.0.get_mut(index?)
    }

    pub fn iter_repairs(&self) -> impl Iterator<Item = &Repair> {
        self.0.iter()
    }

    pub fn get_next_deadline(&self) -> Instant {
        self.0.iter().map(|repair| repair.deadline).min().unwrap_or(Instant::NEVER)
    }

    /// Removes and returns the due entry of the lowest stripe and the oldest chunk.
    pub fn pop_due_repair(&mut self, now: Instant) -> Option<Repair> {
        let due = self.0.iter().enumerate().filter(|(_, repair)| repair.deadline <= now);
        let (index, _) = due.min_by_key(|(_, repair)| (repair.stripe, repair.chunk))?;
        Some(self.0.swap_remove(index))
    }

    /// Puts back an entry that [`Self::pop_due_repair`] returned.
    pub fn restore_repair(&mut self, repair: Repair) {
        self.0.push(repair);
    }

    pub fn remove_repair(&mut self, stripe: usize, chunk: u32) -> Option<Repair> {
        let index = self.0.iter().position(|r| r.stripe == stripe && r.chunk == chunk)?;
        Some(self.0.swap_remove(index))
    }

    /// Makes the entries due that are `selected` and whose source has sent nothing.
    pub fn expire_requests(&mut self, now: Instant, is_selected: impl Fn(&Repair) -> bool) {
        for repair in self.0.iter_mut().filter(|r| !r.has_progress && is_selected(r)) {
            repair.deadline = now;
        }
    }

    /// Makes the entries that wait for `id` due, so that they go to another source.
    pub fn remove_source(&mut self, now: Instant, id: SessionId) {
        for repair in self.0.iter_mut().filter(|repair| repair.source == Some(id)) {
            repair.source = None;
            repair.deadline = now;
        }
    }
}
