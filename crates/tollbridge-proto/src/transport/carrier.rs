//! The choice between RTP and the data channel, for each direction of a WebRTC connection.

use super::rtp_loss::{LEVEL_COUNT, LossMonitor, find_level, get_level_bytes};
use crate::{Duration, Instant, MAX_DATAGRAM_BYTES};

/// The first bytes 20 to 63 belong to DTLS (RFC 7983), so no datagram starts with one of them.
const PROBE_BYTE: u8 = 62;
/// A confirmation is this byte plus the level of the RTP bytes that it confirms.
const FIRST_CONFIRMATION_BYTE: u8 = 30;
static CONFIRMATION_BYTES: [u8; LEVEL_COUNT as usize] = {
    let (mut bytes, mut level) = ([0; _], 0);
    while level < LEVEL_COUNT {
        bytes[level as usize] = FIRST_CONFIRMATION_BYTE + level;
        level += 1;
    }
    bytes
};
const MIN_CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);
/// A sender returns to the channel when this many RTP packets are unconfirmed for this long. The
/// count lets an idle connection lose a keepalive.
const MAX_UNCONFIRMED_COUNT: u32 = 4;
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(1);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_secs(16);

/// What carries the datagrams of one direction of a WebRTC connection.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Carrier {
    /// The data channel, which every connection has.
    #[default]
    Channel,
    /// The payloads of an RTP audio stream, without a congestion window or acknowledgements.
    Rtp,
}

/// How to send one datagram.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct SendPlan {
    /// The carrier of the datagram.
    pub carrier: Carrier,
    /// The bytes that precede the datagram in the payload, which stays within [`MAX_DATAGRAM_BYTES`].
    pub prefix: &'static [u8],
    /// Whether to send [`CarrierSelector::PROBE`] over RTP before the datagram.
    pub sends_probe: bool,
}

/// One end's choice of a carrier: RTP while the remote end confirms that most of it arrives.
///
/// Pass each outgoing datagram to [`plan_datagram`](Self::plan_datagram), and each incoming payload
/// to [`handle_payload`](Self::handle_payload). A confirmation is one byte before a datagram, so the
/// selector has no timer. A remote end without RTP receives only plain datagrams on the channel.
#[derive(Debug, Clone, Default)]
pub struct CarrierSelector {
    send_state: SendState,
    receive_carrier: Carrier,
    /// Whether RTP has arrived since this end's last confirmation.
    needs_confirmation: bool,
    /// The RTP bytes that have arrived, and that no confirmation has counted.
    uncounted_bytes: u64,
    next_confirmation_at: Instant,
    loss: LossMonitor,
}

#[derive(Debug, Clone, Copy, Default)]
enum SendState {
    /// This end cannot send RTP.
    #[default]
    Disabled,
    /// Most RTP bytes were lost. Probing resumes at `ends_at`.
    Suspended { ends_at: Instant },
    /// The next probe waits for `due_at` and for an arrival, so an outage does not raise `interval`.
    Probing { due_at: Instant, interval: Duration, has_arrival: bool },
    /// `unconfirmed_since` is the send time of the first packet since the last confirmation.
    Confirmed { unconfirmed_since: Instant, unconfirmed_count: u32 },
}

impl SendState {
    const FIRST_PROBE: Self =
        Self::Probing { due_at: Instant::ZERO, interval: MIN_PROBE_INTERVAL, has_arrival: true };
}

impl CarrierSelector {
    /// The RTP payload that asks for a confirmation.
    pub const PROBE: [u8; 4] = [PROBE_BYTE; _];

    /// Records that this end can send RTP. The caller sends [`Self::PROBE`] at once, so that it
    /// arrives while the channel opens.
    pub fn enable_rtp(&mut self) {
        if matches!(self.send_state, SendState::Disabled) {
            self.send_state = SendState::FIRST_PROBE;
        }
    }

    /// Returns the carrier of this end's datagrams.
    pub fn get_send_carrier(&self) -> Carrier {
        match self.send_state {
            SendState::Confirmed { .. } => Carrier::Rtp,
            SendState::Disabled | SendState::Suspended { .. } | SendState::Probing { .. } => {
                Carrier::Channel
            }
        }
    }

    /// Returns the carrier of the remote end's latest datagram.
    pub fn get_receive_carrier(&self) -> Carrier {
        self.receive_carrier
    }

    /// Returns how to send a datagram of `datagram_bytes`, and records that it is sent.
    pub fn plan_datagram(&mut self, now: Instant, datagram_bytes: usize) -> SendPlan {
        self.count_unconfirmed_packet(now);
        self.update_suspension(now, datagram_bytes);
        let sends_probe = self.poll_probe(now);
        let prefix =
            if datagram_bytes < MAX_DATAGRAM_BYTES { self.poll_confirmation(now) } else { &[] };
        SendPlan { carrier: self.get_send_carrier(), prefix, sends_probe }
    }

    /// Handles a `payload` that has arrived over `carrier`. Returns the offset of its datagram, or
    /// `None` if it has none.
    pub fn handle_payload(&mut self, carrier: Carrier, payload: &[u8]) -> Option<usize> {
        if carrier == Carrier::Rtp {
            self.needs_confirmation = true;
            self.uncounted_bytes += payload.len() as u64;
        }
        let level = (payload.first()?.checked_sub(FIRST_CONFIRMATION_BYTE))
            .filter(|&own| own < LEVEL_COUNT);
        match (&mut self.send_state, level) {
            (SendState::Disabled | SendState::Suspended { .. }, _) => {}
            (state, Some(level)) => {
                self.loss.record_confirmation(level);
                *state =
                    SendState::Confirmed { unconfirmed_since: Instant::ZERO, unconfirmed_count: 0 };
            }
            (SendState::Probing { has_arrival, .. }, None) => *has_arrival = true,
            (SendState::Confirmed { .. }, None) => {}
        }
        let offset = usize::from(level.is_some());
        payload.get(offset).filter(|&&byte| byte != PROBE_BYTE)?;
        self.receive_carrier = carrier;
        Some(offset)
    }

    fn count_unconfirmed_packet(&mut self, now: Instant) {
        let SendState::Confirmed { unconfirmed_since, unconfirmed_count } = &mut self.send_state
        else {
            return;
        };
        if *unconfirmed_count == 0 {
            *unconfirmed_since = now;
        }
        if *unconfirmed_count < MAX_UNCONFIRMED_COUNT {
            *unconfirmed_count += 1;
        } else if now - *unconfirmed_since >= CONFIRMATION_TIMEOUT {
            self.send_state = SendState::FIRST_PROBE;
            self.loss.discard_window();
        }
    }

    fn update_suspension(&mut self, now: Instant, datagram_bytes: usize) {
        match self.send_state {
            SendState::Confirmed { .. } => {
                if let Some(duration) = self.loss.record_payload(now, datagram_bytes) {
                    self.send_state = SendState::Suspended { ends_at: now + duration };
                }
            }
            SendState::Suspended { ends_at } if now >= ends_at => {
                self.send_state = SendState::FIRST_PROBE;
            }
            _ => {}
        }
    }

    fn poll_probe(&mut self, now: Instant) -> bool {
        match self.send_state {
            SendState::Probing { due_at, interval, has_arrival: true } if now >= due_at => {
                self.send_state = SendState::Probing {
                    due_at: now + interval,
                    interval: (interval * 2).min(MAX_PROBE_INTERVAL),
                    has_arrival: false,
                };
                true
            }
            _ => false,
        }
    }

    /// Returns the confirmation, if one is due. The bytes that its level omits count in the next.
    fn poll_confirmation(&mut self, now: Instant) -> &'static [u8] {
        if !self.needs_confirmation || now < self.next_confirmation_at {
            return &[];
        }
        let level = find_level(self.uncounted_bytes);
        self.uncounted_bytes = self.uncounted_bytes.saturating_sub(get_level_bytes(level));
        self.needs_confirmation = false;
        self.next_confirmation_at = now + MIN_CONFIRMATION_INTERVAL;
        std::slice::from_ref(&CONFIRMATION_BYTES[usize::from(level)])
    }
}
