//! The loss and the delivered rate on the path from a publisher to one origin.

use std::collections::VecDeque;

use super::FeedAnswer;
use crate::{Bitrate, Duration, Instant};

/// A status is forgotten after this long.
const STATUS_LIFETIME: Duration = Duration::from_secs(4);

/// What became of the blocks between two statuses.
#[derive(Debug, Clone, Copy, Default)]
pub struct PathSample {
    pub lost_share: f64,
    pub delivered_rate: Bitrate,
}

#[derive(Debug, Clone, Copy)]
struct Status {
    sent_at: Instant,
    sent_bytes: u64,
    /// The origin's clock and its received bytes, from the answer.
    arrival: Option<(Duration, u64)>,
}

/// Compares the bytes that were sent before each status with those that arrived before it.
#[derive(Debug, Default)]
pub struct PathMeter {
    statuses: VecDeque<Status>,
}

impl PathMeter {
    /// Records a status that follows `sent_bytes` of blocks.
    pub fn record_status(&mut self, now: Instant, sent_bytes: u64) {
        while self.statuses.pop_front_if(|old| now - old.sent_at > STATUS_LIFETIME).is_some() {}
        self.statuses.push_back(Status { sent_at: now, sent_bytes, arrival: None });
    }

    pub fn record_answer(&mut self, answer: &FeedAnswer) {
        let sent_at = Instant::ZERO + answer.echo;
        if let Some(status) = self.statuses.iter_mut().rfind(|status| status.sent_at == sent_at) {
            status.arrival = Some((answer.sent_at, answer.received_block_bytes));
        }
    }

    /// Returns the measurements of consecutive windows of at least `min_window`, the newest first.
    pub fn iter_samples(&self, min_window: Duration) -> impl Iterator<Item = PathSample> {
        let mut answered = self.statuses.iter().rev().filter_map(|s| Some((s, s.arrival?)));
        let mut end = answered.next();
        std::iter::from_fn(move || {
            let (last, (last_time, last_bytes)) = end?;
            end = answered.find(|(status, _)| last.sent_at - status.sent_at >= min_window);
            let (first, (first_time, first_bytes)) = end?;
            let sent_bytes = last.sent_bytes - first.sent_bytes;
            let received_bytes = last_bytes.saturating_sub(first_bytes);
            let duration = (last_time - first_time).max(min_window);
            Some(PathSample {
                lost_share: sent_bytes.saturating_sub(received_bytes) as f64
                    / sent_bytes.max(1) as f64,
                delivered_rate: Bitrate::from_transfer(received_bytes, duration),
            })
        })
    }
}
