//! Notices when the base layer suffers from the same heavy loss as the layers above it.

/// Weight that the counts keep per tick: a memory of about one second.
const RETAINED_SHARE: f32 = 0.9;
/// Loss on an access link is a few percent at worst. This much comes from a full queue.
const MAX_LOST_SHARE: f32 = 0.15;
const MIN_LOST_COUNT: f32 = 6.0;

/// Recent blocks that arrived and that had to be requested again, on the base layer and above.
///
/// The downlink estimator needs several parents to tell whose queue is full. This meter does not
/// ask: whichever queue the layers share, fewer layers protect the base.
#[derive(Debug, Default)]
pub struct LossMeter {
    received_counts: [f32; 2],
    lost_counts: [f32; 2],
}

impl LossMeter {
    pub fn record_received_block(&mut self, is_base: bool) {
        self.received_counts[usize::from(is_base)] += 1.0;
    }

    pub fn record_lost_blocks(&mut self, is_base: bool, count: u32) {
        self.lost_counts[usize::from(is_base)] += count as f32;
    }

    /// Ages the counts by one tick. Returns whether all layers are lossy, and then starts afresh.
    pub fn detect_shared_loss(&mut self) -> bool {
        let is_lossy = |(&lost, &received): (&f32, &f32)| {
            lost >= MIN_LOST_COUNT && lost > MAX_LOST_SHARE * (lost + received)
        };
        let is_shared = self.lost_counts.iter().zip(&self.received_counts).all(is_lossy);
        for count in self.lost_counts.iter_mut().chain(&mut self.received_counts) {
            *count = if is_shared || *count < 0.1 { 0.0 } else { *count * RETAINED_SHARE };
        }
        is_shared
    }
}
