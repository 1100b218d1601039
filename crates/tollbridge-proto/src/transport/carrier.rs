//! The choice between RTP and the data channel, for each direction of a WebRTC connection.

use crate::{Duration, Instant, MAX_DATAGRAM_BYTES};

/// The first bytes 20 to 63 belong to DTLS (RFC 7983), so no datagram starts with these two.
const PROBE_BYTE: u8 = 62;
const CONFIRMATION_BYTE: u8 = 63;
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

/// One end's choice of a carrier: RTP while the remote end confirms that it arrives.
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
    next_confirmation_at: Instant,
}

#[derive(Debug, Clone, Copy, Default)]
enum SendState {
    /// This end cannot send RTP.
    #[default]
    Disabled,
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
            SendState::Disabled | SendState::Probing { .. } => Carrier::Channel,
        }
    }

    /// Returns the carrier of the remote end's latest datagram.
    pub fn get_receive_carrier(&self) -> Carrier {
        self.receive_carrier
    }

    /// Returns how to send a datagram of `datagram_bytes`, and records that it is sent.
    pub fn plan_datagram(&mut self, now: Instant, datagram_bytes: usize) -> SendPlan {
        self.count_unconfirmed_packet(now);
        let sends_probe = self.poll_probe(now);
        let confirms = datagram_bytes < MAX_DATAGRAM_BYTES && self.poll_confirmation(now);
        let prefix: &[u8] = if confirms { &[CONFIRMATION_BYTE] } else { &[] };
        SendPlan { carrier: self.get_send_carrier(), prefix, sends_probe }
    }

    /// Handles a `payload` that has arrived over `carrier`. Returns the offset of its datagram, or
    /// `None` if it has none.
    pub fn handle_payload(&mut self, carrier: Carrier, payload: &[u8]) -> Option<usize> {
        self.needs_confirmation |= carrier == Carrier::Rtp;
        let is_confirmation = payload.first() == Some(&CONFIRMATION_BYTE);
        match &mut self.send_state {
            SendState::Disabled => {}
            state if is_confirmation => {
                *state =
                    SendState::Confirmed { unconfirmed_since: Instant::ZERO, unconfirmed_count: 0 };
            }
            SendState::Probing { has_arrival, .. } => *has_arrival = true,
            SendState::Confirmed { .. } => {}
        }
        let offset = usize::from(is_confirmation);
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

    fn poll_confirmation(&mut self, now: Instant) -> bool {
        let is_due = self.needs_confirmation && now >= self.next_confirmation_at;
        if is_due {
            self.needs_confirmation = false;
            self.next_confirmation_at = now + MIN_CONFIRMATION_INTERVAL;
        }
        is_due
    }
}
