//! Holds the packets that WebRTC sends on its own to shares of the node's upload limit.
//!
//! The peer's packets yield what they take. The shares keep a flood of checks, or the
//! acknowledgements of a fast download, from taking the peer's whole limit.

use tollbridge_proto::{Bitrate, Duration, Instant};

/// The inverse shares of the limit for [`PacketClass::Maintenance`] and [`PacketClass::Setup`].
const SHARE_DIVISORS: [u64; 2] = [3, 8];
/// A share may run ahead by this time, and at least by the bytes of a handshake.
const BURST: Duration = Duration::from_millis(200);
const MIN_BURST_BYTES: u64 = 2_000;

/// What a packet is for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum PacketClass {
    /// It carries a datagram, which the peer has counted.
    Datagram,
    /// An acknowledgement or the answer to a check, on an open channel, or a probe of RTP.
    Maintenance,
    /// Any other, which anybody can provoke.
    Setup,
}

#[derive(Default)]
pub(super) struct ControlLimiter {
    max_upload: Option<Bitrate>,
    /// For each share, when its packets are paid for.
    paid_at: [Instant; 2],
    unreported_bytes: usize,
}

impl ControlLimiter {
    pub fn set_max_upload(&mut self, max_upload: Option<Bitrate>) {
        self.max_upload = max_upload;
    }

    /// Returns whether a packet of `wire_bytes` may leave. A dropped one is a loss to its protocol.
    pub fn admit_packet(&mut self, now: Instant, class: PacketClass, wire_bytes: usize) -> bool {
        let share = match class {
            PacketClass::Datagram => return true,
            PacketClass::Maintenance => 0,
            PacketClass::Setup => 1,
        };
        if let Some(rate) = self.max_upload.map(|limit| limit / SHARE_DIVISORS[share]) {
            let paid_at = &mut self.paid_at[share];
            if *paid_at - now > BURST.max(rate.get_transfer_time(MIN_BURST_BYTES)) {
                return false;
            }
            *paid_at = now.max(*paid_at) + rate.get_transfer_time(wire_bytes as u64);
        }
        self.unreported_bytes += wire_bytes;
        true
    }

    /// Returns the admitted bytes since the last call that the peer has not counted.
    pub fn take_unreported_bytes(&mut self) -> usize {
        std::mem::take(&mut self.unreported_bytes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn floods_take_under_half_of_the_limit_and_displace_no_other_class() {
        let (mut limiter, limit) = (ControlLimiter::default(), Bitrate::from_kbps(240));
        limiter.set_max_upload(Some(limit));
        let classes = [PacketClass::Setup, PacketClass::Maintenance, PacketClass::Datagram];
        let mut kilobytes = [0; 3];
        for millis in 0..100_000 {
            let now = Instant::ZERO + Duration::from_millis(millis);
            for (count, class) in kilobytes.iter_mut().zip(classes) {
                *count += usize::from(limiter.admit_packet(now, class, 1_000));
            }
        }
        assert_eq!(kilobytes, [375 + 2, 1_000 + 2, 100_000]);
        assert_eq!(limiter.take_unreported_bytes(), 1_379_000);
    }
}
