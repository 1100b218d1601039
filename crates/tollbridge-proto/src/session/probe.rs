//! Probes, by which a viewer finds an origin that accepts handshakes before either pays for one.
//!
//! The responder keeps no state. Its answer repeats the probe's random nonce, which an off-path
//! sender cannot do.

use std::collections::VecDeque;

use rand_chacha::rand_core::RngCore;

use super::guard::COOKIE_EPOCH;
use super::packet::{self, ProbeReply};
use super::timers::CONFIRMATION_TIMEOUT;
use super::version::WIRE_VERSION;
use super::{Contact, DropReason, FeedTime, Mac, Sessions};
use crate::{Duration, Instant, Locator, Suite};

/// A later answer is ignored.
const PROBE_TIMEOUT: Duration = CONFIRMATION_TIMEOUT;
/// A contact that has not answered a probe for this long may speak an earlier wire version.
const SILENCE_TIMEOUT: Duration = Duration::from_millis(800);
/// Probes that are remembered, and answers that wait for the caller. The oldest is dropped.
const MAX_PROBE_COUNT: usize = 64;

/// The answer to [`Sessions::send_probe`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ProbeAnswer {
    /// The probed node.
    pub contact: Contact,
    /// The time from the probe to the answer.
    pub round_trip: Duration,
    /// When to return, or `None` if the node accepts handshakes now.
    pub retry_after: Option<Duration>,
    /// Whether the node is an origin that receives chunks from a publisher.
    pub has_feed: bool,
}

struct SentProbe {
    contact: Contact,
    nonce: u64,
    sent_at: Instant,
    is_answered: bool,
    /// Present if the answer was no refusal.
    cookie: Option<Mac>,
}

/// The recent probes, oldest first.
#[derive(Default)]
pub(super) struct Prober {
    probes: VecDeque<SentProbe>,
    answers: VecDeque<ProbeAnswer>,
    /// What the local node's own answers say.
    has_feed: bool,
}

impl Prober {
    /// Returns the cookie of a recent answer from `contact`, which saves a round trip under load.
    pub fn find_cookie(&self, now: Instant, contact: Contact) -> Option<Mac> {
        let recent = self.probes.iter().rev().take_while(|own| now - own.sent_at < COOKIE_EPOCH);
        recent.filter(|probe| probe.contact == contact).find_map(|probe| probe.cookie)
    }

    fn is_silent(&self, now: Instant, contact: Contact) -> bool {
        let own_probes = self.probes.iter().rev().filter(|probe| probe.contact == contact);
        let mut unanswered = own_probes.take_while(|probe| !probe.is_answered);
        unanswered.any(|probe| now - probe.sent_at >= SILENCE_TIMEOUT)
    }
}

impl<S: Suite> Sessions<S> {
    /// Asks `contact`, with one datagram, whether it accepts handshakes.
    pub fn send_probe(&mut self, now: Instant, contact: Contact) {
        if self.prober.is_silent(now, contact) {
            self.send_version_probe(now, contact);
        }
        let nonce = self.random.next_u64();
        push_bounded(
            &mut self.prober.probes,
            SentProbe { contact, nonce, sent_at: now, is_answered: false, cookie: None },
        );
        let mut datagram = packet::encode_probe_prefix(WIRE_VERSION, nonce);
        datagram.extend(self.guard.compute_mac1(&contact.key, &datagram));
        self.queue_transmit(contact.locator, datagram);
    }

    /// Sets [`ProbeAnswer::has_feed`] for the answers of this node.
    pub fn set_has_feed(&mut self, has_feed: bool) {
        self.prober.has_feed = has_feed;
    }

    /// Returns the next answer to a probe. Each probe has at most one.
    pub fn poll_probe_answer(&mut self) -> Option<ProbeAnswer> {
        self.prober.answers.pop_front()
    }

    pub(super) fn answer_probe(
        &mut self,
        now: Instant,
        source: Locator,
        version: u8,
        nonce: u64,
    ) -> Result<(), DropReason> {
        let is_full = self.get_session_count() >= self.get_inbound_capacity();
        let retry_after = if is_full && self.find_evicted_session(source).is_none() {
            self.budget.assign_full_table_delay(now)
        } else if self.budget.has_capacity(now) {
            Duration::ZERO
        } else {
            self.budget.assign_retry_delay(now)
        };
        self.counters.refused_count += u64::from(retry_after != Duration::ZERO);
        let cookie = match retry_after {
            Duration::ZERO => self.guard.compute_cookie(now, source),
            _ => FeedTime::encode(self.refusals.get_own_time(now)),
        };
        let has_feed = self.prober.has_feed;
        let reply = ProbeReply { version: WIRE_VERSION, nonce, retry_after, has_feed, cookie };
        self.queue_reply(now, source, reply.encode());
        self.version_detector.check_version(now, source, version)
    }

    pub(super) fn handle_probe_reply(
        &mut self,
        now: Instant,
        reply: ProbeReply,
    ) -> Result<(), DropReason> {
        let probe = (self.prober.probes.iter_mut().rev())
            .take_while(|probe| now - probe.sent_at <= PROBE_TIMEOUT)
            .find(|probe| probe.nonce == reply.nonce && !probe.is_answered)
            .ok_or(DropReason::UnknownSession)?;
        let is_refusal = reply.retry_after != Duration::ZERO;
        (probe.is_answered, probe.cookie) = (true, (!is_refusal).then_some(reply.cookie));
        let SentProbe { contact, sent_at, .. } = *probe;
        self.version_detector.check_version(now, contact.locator, reply.version)?;
        self.handshake_timeout.record_answer(now, sent_at);
        let retry_after = is_refusal.then(|| {
            self.record_refusal(
                now,
                &contact.key,
                reply.retry_after,
                FeedTime::decode(reply.cookie),
            )
        });
        let answer = ProbeAnswer {
            contact,
            round_trip: now - sent_at,
            retry_after,
            has_feed: reply.has_feed,
        };
        push_bounded(&mut self.prober.answers, answer);
        Ok(())
    }
}

fn push_bounded<T>(queue: &mut VecDeque<T>, item: T) {
    if queue.len() == MAX_PROBE_COUNT {
        queue.pop_front();
    }
    queue.push_back(item);
}
