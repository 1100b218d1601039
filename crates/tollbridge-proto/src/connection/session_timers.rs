//! One deadline per session, so that a tick visits only the sessions that are due.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use smallvec::SmallVec;

use super::SessionMap;
use crate::Instant;
use crate::session::SessionId;

/// The sessions that are due at one tick.
pub type DueSessions = SmallVec<[SessionId; 16]>;

/// At most one deadline of type `T` for each session.
///
/// Scheduling never postpones a deadline. If packets postpone a timeout, its owner checks the
/// session at the old deadline and schedules the new one, so a packet costs nothing.
#[derive(Debug, Default)]
pub struct SessionTimers<T = Instant> {
    deadlines: SessionMap<Option<T>>,
    /// An entry is stale if `deadlines` differs from it.
    queue: BinaryHeap<Reverse<(T, SessionId)>>,
}

impl<T: Copy + Ord> SessionTimers<T> {
    /// Makes `id` due at `deadline`, unless it is due earlier.
    pub fn schedule_session(&mut self, id: SessionId, deadline: T) {
        let scheduled = self.deadlines.get_mut(id);
        if scheduled.is_none_or(|scheduled| deadline < scheduled) {
            *scheduled = Some(deadline);
            self.queue.push(Reverse((deadline, id)));
        }
    }

    pub fn remove_session(&mut self, id: SessionId) {
        self.deadlines.remove(id);
    }

    /// Removes and returns the sessions whose deadline is at most `now`, the earliest first.
    pub fn take_due_sessions(&mut self, now: T) -> DueSessions {
        let mut due = DueSessions::new();
        while let Some(&Reverse((deadline, id))) = self.queue.peek()
            && deadline <= now
        {
            self.queue.pop();
            if self.deadlines.get_mut(id).take_if(|scheduled| *scheduled == deadline).is_some() {
                due.push(id);
            }
        }
        due
    }
}
