//! Makes room in a full table for a new address, at the cost of an address with many sessions.

use super::table::Phase;
use super::{CloseReason, Contact, SessionEvent, SessionId, Sessions};
use crate::{Locator, Suite};

/// The sessions that are compared. It bounds the work for one initiation or probe.
const SAMPLE_COUNT: usize = 32;
/// An address with fewer sessions loses none, and one with this many evicts none.
const MIN_EVICTED_CLIENT_COUNT: usize = 4;

impl<S: Suite> Sessions<S> {
    /// If the table is full, returns the session that a new one from `source` may replace. It is
    /// neither a server's nor one that this node has dialled, such as a parent's.
    pub(super) fn find_evicted_session(&mut self, source: Locator) -> Option<SessionId> {
        if self.get_session_count() < self.get_inbound_capacity() {
            return None;
        }
        let own_count = self.table.get_client_count(source);
        let slot_count = self.table.get_slot_count();
        let ids = (self.eviction_index..)
            .take(SAMPLE_COUNT)
            .map(|index| SessionId((index % slot_count) as u32));
        let candidates = ids.filter_map(|id| {
            let state = &self.table.get(id)?.state;
            let is_evictable = matches!(state.phase, Phase::Accepting | Phase::Established)
                && !state.is_local_epoch
                && !self.access.is_exempt(&state.remote_key);
            is_evictable.then(|| (self.table.count_sessions_of_client(id), id))
        });
        let Some((count, id)) =
            candidates.max().filter(|&(count, _)| count >= MIN_EVICTED_CLIENT_COUNT)
        else {
            self.eviction_index = (self.eviction_index + SAMPLE_COUNT) % slot_count;
            return None;
        };
        // An exchange that only reverses the counts would repeat without end.
        (own_count < MIN_EVICTED_CLIENT_COUNT && own_count + 1 < count).then_some(id)
    }

    /// Ends a session in favour of `contact` if that needs one, and returns whether it did. An
    /// established one keeps its slot until the caller closes it.
    pub(super) fn evict_session_for(&mut self, contact: Contact) -> bool {
        let is_new = !self.table.ids_by_key.contains_key(&(contact.key, 0));
        let has_slot = self.get_session_count() < self.limits.capacity;
        let evicted = (is_new && has_slot).then(|| self.find_evicted_session(contact.locator));
        let Some(id) = evicted.flatten() else { return false };
        match self.table[id].state.phase {
            Phase::Accepting => self.close(id),
            _ => self.terminate_session(SessionEvent::Closed { id, reason: CloseReason::Evicted }),
        }
        true
    }
}
