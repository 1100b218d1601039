//! Detects the overflow of a downlink whose queue is too short to show as delay.

use smallvec::SmallVec;

use super::super::path::Arrival;
use crate::{Bitrate, Duration, Instant};

/// The number of counters that paths share.
const BUCKET_COUNT: usize = 16;
/// The loss of a path counts from this number of packets on.
const MIN_PACKET_COUNT: u16 = 12;

/// The losses of the current window.
#[derive(Debug, Clone)]
pub struct LossDetector {
    window_start: Instant,
    bytes: u64,
    /// The numbers of all and of lost media packets, by path identifier.
    counts: [(u16, u16); BUCKET_COUNT],
}

/// What a downlink delivered and lost in one window.
#[derive(Debug, Clone, Copy)]
pub struct LossSample {
    pub received_rate: Bitrate,
    /// The loss that more than half of the paths had. One parent's own overflow does not raise it.
    pub lost_share: f64,
    /// The received and the lost packets of those paths.
    pub packet_count: u32,
}

impl LossDetector {
    pub fn new(window_start: Instant) -> Self {
        Self { window_start, bytes: 0, counts: Default::default() }
    }

    pub fn handle_arrival(&mut self, now: Instant, arrival: &Arrival) {
        if now < self.window_start {
            return;
        }
        self.bytes += u64::from(arrival.wire_bytes);
        if arrival.is_media {
            let (total, lost) = &mut self.counts[usize::from(arrival.path_id) % BUCKET_COUNT];
            *total = total.saturating_add(1 + u16::from(arrival.lost_count));
            *lost = lost
                .saturating_add(arrival.lost_count.into())
                .saturating_sub(arrival.is_reordered.into());
        }
    }

    /// At the end of a window of `duration`, returns its sample if it had media.
    pub fn take_sample(&mut self, now: Instant, duration: Duration) -> Option<LossSample> {
        if now < self.window_start + duration {
            return None;
        }
        let window = std::mem::replace(self, Self::new(now));
        let counts = window.counts.iter().filter(|&&(total, _)| total >= MIN_PACKET_COUNT);
        let mut shares: SmallVec<[f64; BUCKET_COUNT]> =
            counts.clone().map(|&(total, lost)| f64::from(lost) / f64::from(total)).collect();
        shares.sort_unstable_by(f64::total_cmp);
        (!shares.is_empty()).then(|| LossSample {
            received_rate: Bitrate::from_transfer(window.bytes, now - window.window_start),
            lost_share: shares[(shares.len() - 1) / 2],
            packet_count: counts.map(|&(total, _)| u32::from(total)).sum(),
        })
    }
}
