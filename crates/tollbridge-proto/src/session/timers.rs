//! All timers. Each session has one entry in the queue, and data packets never move it.

use std::collections::BTreeSet;

use super::packet::Control;
use super::table::Phase;
use super::{CloseReason, SessionEvent, SessionId, Sessions, ViewerToken};
use crate::{Duration, Instant, Suite};

/// Times after the first initiation at which it is sent again.
const RETRANSMIT_OFFSETS: [Duration; 3] =
    [Duration::from_millis(150), Duration::from_millis(400), Duration::from_millis(800)];
/// A viewer's retransmissions to all origins together: their sustained interval and burst. The whole audience
/// retransmits when the origins are overloaded.
pub(super) const ORIGIN_RETRANSMIT_INTERVAL: Duration = Duration::from_secs(1);
const ORIGIN_RETRANSMIT_BURST_COUNT: usize = 6;
/// Time for which a responder waits for the first transport packet.
pub(super) const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The same for a rekey. The initiator already sends with the new keys, so discarding them during
/// an outage would reset the session. This covers the remaining life of the old keys.
pub(super) const REKEY_CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(60);
/// Key age at which the last initiator rekeys (WireGuard's `REKEY_AFTER_TIME`), before jitter.
pub(super) const INITIATOR_REKEY_AGE: Duration = Duration::from_secs(120);
/// Key age at which the last responder rekeys if the initiator has not, before jitter.
pub(super) const RESPONDER_REKEY_AGE: Duration = Duration::from_secs(150);
/// Spreads the rekeys of viewers that joined together.
pub(super) const REKEY_JITTER: Duration = Duration::from_secs(20);
/// Time from a failed rekey to the next attempt.
const REKEY_RETRY_DELAY: Duration = Duration::from_secs(3);
/// Key age at which a session ends (WireGuard's `REJECT_AFTER_TIME`).
const MAX_KEY_AGE: Duration = Duration::from_secs(180);
/// Least time for which the previous epoch receives packets that were in flight during a rekey.
pub(super) const PREVIOUS_EPOCH_RETENTION: Duration = Duration::from_secs(2);
/// Interval of the echo requests that check whether the remote peer uses the current epoch.
const EPOCH_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Sessions in order of their next deadline.
pub(super) struct TimerQueue {
    entries: BTreeSet<(Instant, SessionId)>,
    /// The first deadline in `entries`, which the caller polls after every packet.
    next_deadline: Instant,
}

impl TimerQueue {
    pub fn new() -> Self {
        Self { entries: BTreeSet::new(), next_deadline: Instant::NEVER }
    }

    fn move_entry(&mut self, id: SessionId, old_deadline: Instant, new_deadline: Instant) {
        self.entries.remove(&(old_deadline, id));
        if new_deadline != Instant::NEVER {
            self.entries.insert((new_deadline, id));
        }
        self.next_deadline = self.entries.first().map_or(Instant::NEVER, |entry| entry.0);
    }

    #[inline]
    fn find_due_id(&self, now: Instant) -> Option<SessionId> {
        if now < self.next_deadline {
            return None;
        }
        self.entries.first().map(|entry| entry.1)
    }
}

/// Returns the first retransmission time after `now`.
pub(super) fn find_retransmit_time(started_at: Instant, now: Instant) -> Option<Instant> {
    RETRANSMIT_OFFSETS.into_iter().map(|offset| started_at + offset).find(|&time| time > now)
}

impl<S: Suite> Sessions<S> {
    /// Returns when [`handle_timeout`](Self::handle_timeout) is next due, or [`Instant::NEVER`].
    #[inline]
    pub fn poll_timeout(&self) -> Instant {
        self.timers.next_deadline
    }

    /// Runs the timers that are due at `now`.
    #[inline]
    pub fn handle_timeout(&mut self, now: Instant) {
        while let Some(id) = self.timers.find_due_id(now) {
            self.run_timers(now, id);
        }
    }

    /// On a stream with tokens, presents `token` in later handshakes, and rekeys every session.
    pub fn set_token(&mut self, now: Instant, token: &ViewerToken) {
        self.access.set_token::<S>(token, &self.local_key);
        for id in self.table.list_ids() {
            let state = &mut self.table[id].state;
            state.is_token_outdated = true;
            if state.phase == Phase::Established {
                state.rekey_at = now;
            }
            self.schedule_timer(id);
        }
    }

    /// Moves `id` in the timer queue to its earliest deadline.
    pub(super) fn schedule_timer(&mut self, id: SessionId) {
        let state = &mut self.table[id].state;
        let is_established = state.phase == Phase::Established;
        let deadlines = [
            state.outgoing.as_ref().map(|handshake| handshake.deadline),
            state.incoming.iter().map(|handshake| handshake.expires_at).min(),
            state.previous.as_ref().map(|previous| previous.next_check_at),
            (is_established && state.outgoing.is_none()).then_some(state.rekey_at),
            is_established.then_some(state.installed_at + MAX_KEY_AGE),
            is_established.then(|| self.access.get_deadline(state.authorization.expiry)),
        ];
        let deadline = deadlines.into_iter().flatten().min().unwrap_or(Instant::NEVER);
        let old_deadline = std::mem::replace(&mut state.scheduled_at, deadline);
        if old_deadline != deadline {
            self.timers.move_entry(id, old_deadline, deadline);
        }
    }

    fn run_timers(&mut self, now: Instant, id: SessionId) {
        if let Some(handshake) = &self.table[id].state.outgoing
            && now >= handshake.expires_at
        {
            self.handshake_timeout.record_expiry(handshake.reference, handshake.started_at);
        }
        if let Some(event) = self.find_terminal_timeout(now, id) {
            return self.terminate_session(event);
        }
        self.table.remove_incoming(id, |handshake| now >= handshake.expires_at);
        let state = &self.table[id].state;
        if state.phase == Phase::Accepting && state.incoming.is_empty() {
            return self.close(id);
        }
        self.run_handshake_timer(now, id);
        if let Some(previous) = &mut self.table[id].state.previous
            && now >= previous.next_check_at
        {
            previous.next_check_at = now + EPOCH_CHECK_INTERVAL;
            self.send_control(id, Control::EchoRequest(0));
        }
        self.schedule_timer(id);
    }

    fn find_terminal_timeout(&self, now: Instant, id: SessionId) -> Option<SessionEvent> {
        let state = &self.table[id].state;
        match state.phase {
            Phase::Connecting if now >= state.outgoing.as_ref()?.expires_at => {
                Some(SessionEvent::ConnectFailed { id })
            }
            Phase::Established if now >= self.access.get_deadline(state.authorization.expiry) => {
                Some(SessionEvent::Closed { id, reason: CloseReason::TokenExpired })
            }
            Phase::Established if now >= state.installed_at + MAX_KEY_AGE => {
                Some(SessionEvent::Closed { id, reason: CloseReason::RekeyFailed })
            }
            _ => None,
        }
    }

    fn retransmit_initiation(&mut self, now: Instant, id: SessionId, is_last: bool) {
        let Some(contact) = self.get_contact(id) else { return };
        let is_origin_dial =
            self.table[id].state.phase == Phase::Connecting && self.access.is_exempt(&contact.key);
        if is_origin_dial && is_last {
            self.send_version_probe(now, contact);
        }
        if !is_origin_dial
            || self.guard.is_publisher()
            || self.origin_retransmissions.take_token(now, ORIGIN_RETRANSMIT_BURST_COUNT)
        {
            self.send_initiation(now, id);
        }
    }

    fn run_handshake_timer(&mut self, now: Instant, id: SessionId) {
        let state = &mut self.table[id].state;
        match &mut state.outgoing {
            Some(handshake) if now >= handshake.expires_at => {
                state.outgoing = None;
                state.rekey_at = now + REKEY_RETRY_DELAY;
            }
            Some(handshake) if now >= handshake.deadline => {
                handshake.deadline =
                    find_retransmit_time(handshake.started_at, now).unwrap_or(handshake.expires_at);
                let is_last = handshake.deadline == handshake.expires_at;
                if handshake.is_retransmitted {
                    self.retransmit_initiation(now, id, is_last);
                }
            }
            None if now >= state.rekey_at => {
                state.rekey_at = now + REKEY_RETRY_DELAY;
                self.start_handshake(now, id, Duration::ZERO);
            }
            _ => {}
        }
    }
}
