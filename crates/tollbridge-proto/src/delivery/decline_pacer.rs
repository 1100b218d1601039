//! Bounds the packets that declined requests cost, so that they cannot displace media.

use crate::connection::SessionMap;
use crate::session::SessionId;
use crate::{Bitrate, Duration, Instant};

/// The size on the wire of a packet with a few declines and an advertisement.
const PACKET_BYTES: u64 = 130;
/// Such packets take at most one part in this many of the uplink.
const UPLINK_SHARE_DIVISOR: u64 = 20;
/// The least interval between them, which bounds their processor time on a fast uplink.
const MIN_INTERVAL: Duration = Duration::from_micros(500);
/// The greatest interval, which applies on a slow or unmeasured uplink.
const MAX_INTERVAL: Duration = Duration::from_millis(50);
/// The packets of this duration may leave at once after an idle period, so only a lasting excess waits.
const BURST_DURATION: Duration = Duration::from_secs(2);
/// A decline that would wait longer is not sent: its request times out first.
const MAX_DELAY: Duration = Duration::from_millis(300);

/// The packet in which a decline leaves.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DeclinePacket {
    pub deadline: Instant,
    /// Whether this is the packet's first decline.
    pub is_new: bool,
}

/// Gives each declined neighbour the next free send time. Its further declines share that packet,
/// so a neighbour that floods requests holds one position in the queue, like any other.
#[derive(Debug, Default)]
pub struct DeclinePacer {
    next_send_at: Instant,
    /// The deadline of each neighbour's latest packet.
    deadlines: SessionMap<Option<Instant>>,
}

impl DeclinePacer {
    /// Returns the packet for a decline to `id` on an uplink of `capacity`, or `None` to drop it.
    pub fn schedule_decline(
        &mut self,
        now: Instant,
        id: SessionId,
        capacity: Bitrate,
    ) -> Option<DeclinePacket> {
        let latest = self.deadlines.get_mut(id);
        if let Some(deadline) = latest.filter(|deadline| *deadline >= now) {
            return Some(DeclinePacket { deadline, is_new: false });
        }
        let send_at = self.next_send_at.max(now - BURST_DURATION);
        if send_at - now > MAX_DELAY {
            return None;
        }
        let interval = (capacity / UPLINK_SHARE_DIVISOR).get_transfer_time(PACKET_BYTES);
        self.next_send_at = send_at + interval.clamp(MIN_INTERVAL, MAX_INTERVAL);
        Some(DeclinePacket { deadline: *latest.insert(send_at.max(now)), is_new: true })
    }

    pub fn remove_requester(&mut self, id: SessionId) {
        self.deadlines.remove(id);
    }
}
