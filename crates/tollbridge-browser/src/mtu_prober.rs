//! Detects a WebRTC path that carries control messages, but drops the datagrams of full blocks.

use tollbridge_proto::session::MTU_ANSWER;
use tollbridge_proto::stream::MAX_BLOCK_BYTES;
use tollbridge_proto::{Duration, Instant};

/// Probing starts when no full block has arrived for this long.
const MAX_BLOCK_AGE: Duration = Duration::from_secs(1);
/// The interval between answered probes, as before the broadcast.
const ANSWERED_INTERVAL: Duration = Duration::from_secs(15);
const UNANSWERED_INTERVAL: Duration = Duration::from_millis(600);
const MAX_UNANSWERED_COUNT: u32 = 5;

#[derive(Debug, Default)]
pub struct MtuProber {
    /// `None` until an origin has answered.
    probe_at: Option<Instant>,
    /// The probes that have been due since the last large datagram.
    probe_count: u32,
}

impl MtuProber {
    /// Returns whether large datagrams are lost while an origin's small ones arrive.
    pub fn is_path_too_small(&self) -> bool {
        self.probe_count > MAX_UNANSWERED_COUNT
    }

    /// Records a datagram of any WebRTC connection.
    pub fn record_datagram(&mut self, now: Instant, datagram: &[u8]) {
        // A session that is bound to its connection adds no header and no tag to a block.
        if datagram.len() > MAX_BLOCK_BYTES {
            let delay = if datagram == MTU_ANSWER { ANSWERED_INTERVAL } else { MAX_BLOCK_AGE };
            *self = Self { probe_at: Some(now + delay), probe_count: 0 };
        }
    }

    /// Returns whether to send a probe. Call it only at an arrival from an origin, so that an outage
    /// counts no probes.
    pub fn poll_probe(&mut self, now: Instant) -> bool {
        let is_due = now >= *self.probe_at.get_or_insert(now + MAX_BLOCK_AGE);
        if is_due {
            self.probe_at = Some(now + UNANSWERED_INTERVAL);
            self.probe_count += 1;
        }
        is_due
    }
}
