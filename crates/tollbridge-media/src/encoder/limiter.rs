//! Bounds the bytes of one layer in every second.

/// Number of chunks in the window.
pub(super) const WINDOW_CHUNK_COUNT: usize = 5;

/// The byte budgets and the bytes spent in the last [`WINDOW_CHUNK_COUNT`] chunks.
#[derive(Debug, Default)]
pub(super) struct RateWindow {
    /// Budget minus spending for each chunk; the last entry is the current chunk.
    balances: [i64; WINDOW_CHUNK_COUNT],
}

impl RateWindow {
    /// Returns a window of unused chunks.
    pub(super) fn new(chunk_budget: usize) -> Self {
        Self { balances: [chunk_budget as i64; WINDOW_CHUNK_COUNT] }
    }

    pub(super) fn start_chunk(&mut self, chunk_budget: usize) {
        self.balances[0] = chunk_budget as i64;
        self.balances.rotate_left(1);
    }

    /// Returns the bytes that the current chunk may still take.
    pub(super) fn get_allowance(&self) -> usize {
        self.balances.iter().sum::<i64>().max(0) as usize
    }

    pub(super) fn spend_bytes(&mut self, byte_count: usize) {
        self.balances[WINDOW_CHUNK_COUNT - 1] -= byte_count as i64;
    }
}
