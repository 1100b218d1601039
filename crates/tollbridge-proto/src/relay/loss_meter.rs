//! Notices loss that a viewer can end by taking fewer layers.

/// Weight that the counts keep per tick: a memory of about one second.
const RETAINED_SHARE: f32 = 0.9;
/// Random loss is a few percent at worst, so this much comes from a full queue.
const MAX_LOST_SHARE: f32 = 0.15;
/// Behind a long downlink queue, this much is already its overflow.
const MAX_CONGESTED_LOST_SHARE: f32 = 0.04;
/// Fewer lost blocks are no evidence, whatever their share.
const MIN_LOST_COUNT: f32 = 5.0;
/// A smaller count becomes zero, so that it does not decay into subnormal numbers.
const MIN_RETAINED_COUNT: f32 = 0.1;

/// Recent blocks that arrived and that had to be requested again, on the base layer and above.
///
/// The downlink estimator needs several parents and a clear deficit. This meter covers a viewer
/// with one main parent, and a downlink that is within a percent or two of the subscribed rate.
#[derive(Debug, Default)]
pub struct LossMeter {
    received_counts: [f32; 2],
    lost_counts: [f32; 2],
    /// Losses that were found while the downlink was congested.
    congested_lost_count: f32,
}

impl LossMeter {
    pub fn record_received_block(&mut self, is_base: bool) {
        self.received_counts[usize::from(is_base)] += 1.0;
    }

    pub fn record_lost_blocks(&mut self, is_base: bool, count: u32, is_congested: bool) {
        self.lost_counts[usize::from(is_base)] += count as f32;
        self.congested_lost_count += if is_congested { count as f32 } else { 0.0 };
    }

    /// Ages the counts by one tick. Returns whether a queue that the layers share overflows, and
    /// then starts afresh.
    pub fn detect_overflow(&mut self) -> bool {
        let exceeds = |lost: f32, received: f32, share: f32| {
            lost >= MIN_LOST_COUNT && lost > share * (lost + received)
        };
        let is_shared = (0..2).all(|index| {
            exceeds(self.lost_counts[index], self.received_counts[index], MAX_LOST_SHARE)
        });
        let received_count = self.received_counts.iter().sum();
        if is_shared || exceeds(self.congested_lost_count, received_count, MAX_CONGESTED_LOST_SHARE)
        {
            *self = Self::default();
            return true;
        }
        let counts = self.lost_counts.iter_mut().chain(&mut self.received_counts);
        for count in counts.chain([&mut self.congested_lost_count]) {
            *count = if *count < MIN_RETAINED_COUNT { 0.0 } else { *count * RETAINED_SHARE };
        }
        false
    }
}
