//! A key that answers at a new address, where the same process or a second one may hold it.

use rand_chacha::rand_core::RngCore;

use super::packet::Control;
use super::{SessionId, Sessions};
use crate::{Locator, Suite};

impl<S: Suite> Sessions<S> {
    /// Sends `locator` a challenge that only the remote process of the session `id` can answer.
    pub fn send_challenge(&mut self, id: SessionId, locator: Locator) {
        let challenge = &mut self.table[id].state.pending_challenge;
        let value = *challenge.get_or_insert_with(|| self.random.next_u64());
        self.send_control_to(id, locator, Control::EchoRequest(value));
    }

    /// Returns whether the last [challenge](Self::send_challenge) of `id` has no answer.
    pub fn has_pending_challenge(&self, id: SessionId) -> bool {
        self.table[id].state.pending_challenge.is_some()
    }

    /// Hides the established session `id` from [`find`](Self::find), so that its key can get a
    /// second one. The session keeps working.
    pub fn detach_session(&mut self, id: SessionId) {
        let state = &mut self.table[id].state;
        let (key, instance) = (state.remote_key, state.local_incarnation);
        let old_instance = std::mem::replace(&mut state.instance, instance);
        self.table.ids_by_key.remove(&(key, old_instance));
        self.table.ids_by_key.insert((key, instance), id);
    }
}
