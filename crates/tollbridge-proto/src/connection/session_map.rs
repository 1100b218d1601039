//! A value for each session, in a vector that the session's index addresses.

use crate::session::SessionId;

/// Maps every session to a `T`, which is the default until it is changed.
#[derive(Debug, Default)]
pub struct SessionMap<T>(Vec<T>);

impl<T: Default> SessionMap<T> {
    /// Returns the value of `id`. `None` stands for the default.
    pub fn get(&self, id: SessionId) -> Option<&T> {
        self.0.get(id.get_index())
    }

    pub fn get_mut(&mut self, id: SessionId) -> &mut T {
        if self.0.len() <= id.get_index() {
            self.0.resize_with(id.get_index() + 1, T::default);
        }
        &mut self.0[id.get_index()]
    }

    /// Resets `id` to the default, and returns its previous value.
    pub fn remove(&mut self, id: SessionId) -> T {
        self.0.get_mut(id.get_index()).map(std::mem::take).unwrap_or_default()
    }
}
