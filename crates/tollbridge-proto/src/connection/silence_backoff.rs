//! Limits the control packets to a viewer that has stopped answering.
//!
//! Its links may have collapsed. One small packet per chunk from each of 50 neighbours then takes half
//! of its downlink. See `journal/collapsed-relays.md`.

use crate::wire::Message;
use crate::{Duration, Instant};

/// A parent's heartbeat interval, and the tick by which it may be late.
const MAX_SILENCE: Duration = Duration::from_millis(400);
/// The interval between control packets during the backoff.
const BACKOFF_INTERVAL: Duration = Duration::from_millis(1_200);

/// What has been sent to one neighbour since its last packet.
#[derive(Debug, Default)]
pub struct SilenceBackoff {
    has_queued_question: bool,
    has_unanswered_question: bool,
    is_active: bool,
}

impl SilenceBackoff {
    /// Records a message for the next packet. Heartbeats answer the renewal of a bid.
    pub fn record_message(&mut self, message: &Message<'_>) {
        self.has_queued_question |= match message {
            Message::Request { .. } | Message::Query(_) => true,
            Message::Bids(bids) => !bids.is_empty(),
            _ => false,
        };
    }

    /// Records that the next packet asks for a report.
    pub fn record_probe(&mut self) {
        self.has_queued_question = true;
    }

    /// Records that the queued messages have left.
    pub fn record_flush(&mut self) {
        self.has_unanswered_question |= std::mem::take(&mut self.has_queued_question);
        self.is_active = false;
    }

    /// Records a packet from the neighbour, and returns whether that ends the wait of a packet to it.
    pub fn record_arrival(&mut self) -> bool {
        self.has_unanswered_question = false;
        std::mem::take(&mut self.is_active)
    }

    /// Returns until when the next packet must wait, if at all. The last one left at `sent_at`, when
    /// the neighbour had been silent for `silence`.
    pub fn delay_packet(
        &mut self,
        now: Instant,
        sent_at: Instant,
        silence: Duration,
    ) -> Option<Instant> {
        let end = sent_at + BACKOFF_INTERVAL;
        self.is_active = self.has_unanswered_question && silence > MAX_SILENCE && now < end;
        self.is_active.then_some(end)
    }
}
