//! Notices the receivers that have stopped acknowledging, without visiting the others at each tick.

use crate::connection::{Connection, DueSessions, SessionTimers};
use crate::link::Link;
use crate::session::SessionId;
use crate::wire::StripeSet;
use crate::{CHUNK_DURATION, Duration, Instant};

/// A viewer acknowledges a parent's pushes once per chunk.
pub const ACKNOWLEDGEMENT_INTERVAL: Duration = CHUNK_DURATION;
/// A neighbour gets no enhancement while its newest packet is this old: two acknowledgement
/// intervals, since one packet may be lost, and the tick by which the first is delayed.
const MAX_FEEDBACK_AGE: Duration = Duration::from_micros(
    2 * ACKNOWLEDGEMENT_INTERVAL.as_micros() + Link::UPDATE_INTERVAL.as_micros(),
);
/// The relay's own downlink extends `MAX_FEEDBACK_AGE` by at most this.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(300);
/// A base subscription loses value after this much silence, which outlasts a lost renewal.
const MAX_BASE_SILENCE: Duration = Duration::from_millis(1_200);

/// Decides for which stripes a neighbour's last packet is too old to count as credit.
#[derive(Debug, Default)]
pub struct FeedbackMonitor {
    checks: SessionTimers,
    queue_delay: Duration,
    delay_tolerance: Duration,
}

impl FeedbackMonitor {
    /// Sets the delay that the relay's own downlink adds to acknowledgements.
    pub fn set_queue_delay(&mut self, queue_delay: Duration) {
        self.queue_delay = queue_delay.min(MAX_QUEUE_DELAY);
    }

    /// Sets the [`delay_tolerance`](crate::link::DownlinkEstimate::delay_tolerance) of the downlink.
    pub fn set_delay_tolerance(&mut self, delay_tolerance: Duration) {
        self.delay_tolerance = delay_tolerance;
    }

    /// Returns the stripes for which `receiver` is silent. Its downlink may have collapsed since
    /// its last packet, and then has room for the base layer only.
    pub fn get_silent_stripes(&self, now: Instant, receiver: &Connection) -> StripeSet {
        let all = StripeSet::from_count(StripeSet::CAPACITY);
        // Behind another flow's queue, feedback is never recent, and that flow's bursts space it.
        let (age, queue_delay) = match receiver.has_standing_queue(now) {
            true => (receiver.get_silence(now), MAX_QUEUE_DELAY),
            false => (receiver.get_feedback_age(now), self.queue_delay),
        };
        if receiver.get_silence(now) > MAX_BASE_SILENCE {
            all
        } else if age > MAX_FEEDBACK_AGE + queue_delay.max(self.delay_tolerance) {
            all - StripeSet::from_count(1)
        } else {
            StripeSet::EMPTY
        }
    }

    /// Makes `receiver` due when it may first be silent, or at once if it may be silent already.
    pub fn watch_receiver(&mut self, now: Instant, receiver: &Connection) {
        let deadline = now + (MAX_FEEDBACK_AGE - receiver.get_feedback_age(now));
        self.checks.schedule_session(receiver.get_id(), deadline);
    }

    pub fn remove_receiver(&mut self, id: SessionId) {
        self.checks.remove_session(id);
    }

    /// Returns the watched receivers that may be silent, and stops watching them.
    pub fn take_due_receivers(&mut self, now: Instant) -> DueSessions {
        self.checks.take_due_sessions(now)
    }
}
