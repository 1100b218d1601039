//! The user's limit on the send rate, which applies to every byte.

use crate::{Bitrate, Duration, Instant};

/// Packets may run this far ahead of the rate.
const BURST: Duration = Duration::from_millis(50);
/// The share of the limit that is sustained, so that a burst on top stays within it over 2.5 s.
const SUSTAINED_SHARE: f64 = 0.97;
/// One packet in 5 s, by which a sender overshoots any rate.
const PACKET_RESERVE: Bitrate = Bitrate::from_kbps(2);

/// A token bucket, kept as the time at which all sent bytes are paid for.
#[derive(Debug, Default)]
pub struct SendLimit {
    rate: Option<Bitrate>,
    /// The rate that `rate` has replaced, and until when it applies if it is higher.
    previous_rate: (Option<Bitrate>, Instant),
    external_rate: Bitrate,
    paid_at: Instant,
}

impl SendLimit {
    /// Sets the limit. If it is lower than before, it is enforced only after `delay`.
    pub fn set_limit(&mut self, now: Instant, limit: Option<Bitrate>, delay: Duration) {
        let rate =
            limit.map(|limit| (limit.scale_by(SUSTAINED_SHARE) - PACKET_RESERVE).max(limit / 2));
        let previous = std::mem::replace(&mut self.rate, rate);
        if rate != previous {
            self.previous_rate = (previous, now + delay);
        }
        self.paid_at = self.paid_at.min(now + BURST);
    }

    /// Deducts `rate`, which the node sends outside the overlay, from the limit, up to three quarters of it.
    pub fn set_external_rate(&mut self, rate: Bitrate) {
        self.external_rate = rate;
    }

    /// Returns the rate that can be sustained.
    pub fn get_rate(&self) -> Option<Bitrate> {
        self.rate
    }

    /// Returns the earliest time for the next packet.
    pub fn get_send_time(&self) -> Instant {
        self.paid_at - BURST
    }

    /// Returns when the burst is available again. Waiting longer to send loses some of the rate.
    pub fn get_refill_time(&self) -> Instant {
        self.paid_at
    }

    pub fn record_packet(&mut self, now: Instant, wire_bytes: usize) {
        let (previous, expires_at) = self.previous_rate;
        let previous = if now < expires_at { previous } else { self.rate };
        if let Some(rate) = self.rate.zip(previous).map(|(rate, previous)| rate.max(previous)) {
            let rate = rate - self.external_rate.min(rate * 3 / 4);
            self.paid_at = self.paid_at.max(now) + rate.get_transfer_time(wire_bytes as u64);
        }
    }
}
