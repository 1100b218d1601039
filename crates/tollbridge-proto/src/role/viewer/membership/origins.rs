//! Keeps a session with an origin that answers and has the feed.

use super::Membership;
use crate::allocation::value;
use crate::connection::Endpoint;
use crate::delivery::{RecoveryState, StreamState};
use crate::membership::{Attempt, Detachment, Urgency};
use crate::parameters::BASE_SILENCE_TIMEOUT;
use crate::receive::Receiver;
use crate::role::relay::{HEARTBEAT_INTERVAL, Relay};
use crate::session::{ProbeAnswer, PublicKey, SessionId};
use crate::wire::{Demand, Message};
use crate::{Duration, Instant, Suite};

impl Membership {
    pub(super) fn maintain_origins<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        relay: &Relay,
        receiver: &Receiver,
        now: Instant,
    ) {
        let state = stream.get_base_layer(now).state;
        // If an origin with the feed has no uplink for the viewer, frequent pings add nothing.
        let is_shortage = receiver.get_state().is_refused
            && self.origins.get_primary().is_some()
            && !self.origins.is_feed_stalled();
        // A queue in the viewer's own link still delivers packets; a partition may deliver none.
        let is_receiving = endpoint.get_silence(now) <= HEARTBEAT_INTERVAL;
        let is_isolated = !is_receiving && state != RecoveryState::Joining;
        let is_base_silent =
            stream.is_dormant() || ((is_isolated || state >= RecoveryState::Late) && !is_shortage);
        // A viewer that nobody serves receives few packets, so its silence shows no partition.
        if is_isolated && !is_shortage {
            self.origins.suspect_primary();
        }
        let primary = self.origins.get_primary().and_then(|id| endpoint.get_connections().get(id));
        let timeout =
            primary.map_or(Duration::from_secs(1), |origin| origin.get_round_trip().get_timeout());
        let answer_lag = if is_receiving { endpoint.get_answer_lag(now) } else { Duration::ZERO };
        let queue_delay =
            receiver.get_state().queue_delay + endpoint.get_link().get_uplink_queue_delay();
        if let Some(id) =
            self.origins.poll_ping(now, is_base_silent, timeout + queue_delay.max(answer_lag))
        {
            send_ping(endpoint, stream, relay, now, id);
        }
        // Behind a full downlink, the primary origin's silence says nothing, and answers add to it.
        if receiver.get_state().is_window_closed {
            return;
        }
        if let Some(id) = self.candidate.take().and_then(|key| endpoint.find_connection(&key)) {
            self.send_initial_requests(endpoint, stream, relay, now, id);
        }
        let origin_count = endpoint.get_directory().get_origins().len();
        for attempt in self.origins.poll_attempts(now, is_base_silent, origin_count) {
            let (Attempt::Probe(index) | Attempt::Dial(index)) = attempt;
            let origin = endpoint.get_directory().get_origins()[index];
            // In an outage, pings in place of probes would keep sessions to all origins open.
            let session =
                endpoint.find_connection(&origin.key).filter(|_| !self.origins.is_feed_stalled());
            // Without a primary origin, any working session is better than a handshake.
            let session = session
                .filter(|&id| self.origins.get_primary().is_none() || !is_outdated(endpoint, id));
            match session.filter(|&id| self.is_working_session(endpoint, now, id)) {
                Some(id) => self.send_initial_requests(endpoint, stream, relay, now, id),
                None if attempt == Attempt::Dial(index) => {
                    self.origins.allow_setup(now, endpoint.get_setup_time(origin.locator));
                    self.connect(endpoint, now, origin);
                }
                None => {
                    self.tester.record_contact(now, origin.locator);
                    endpoint.probe_origin(now, origin);
                }
            }
        }
    }

    /// Follows the viewer's `detachment`. `has_relayed_stall` says that its neighbours report a stall.
    pub fn apply_detachment(&mut self, detachment: &Detachment, has_relayed_stall: bool) {
        self.origins.set_detached(detachment.is_detached(), detachment.is_isolated());
        self.origins.set_relayed_stall(has_relayed_stall);
        self.tester.allow_test_gap(detachment.get_max_absence());
    }

    /// Dials the origin that has answered a probe, if the viewer still needs one.
    pub fn handle_probe_answer<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        ProbeAnswer { contact, retry_after, has_feed, .. }: ProbeAnswer,
    ) {
        if let Some(retry_after) = retry_after {
            return self.record_refusal(endpoint, contact.key, now + retry_after);
        }
        let session = endpoint.find_connection(&contact.key);
        let is_dialled = |id| {
            !endpoint.get_connections()[id].is_established()
                && endpoint.get_contact(id) == Some(contact)
        };
        let has_moved = |id| has_feed && is_outdated(endpoint, id);
        if session.is_some_and(|id| self.is_working_session(endpoint, now, id) && !has_moved(id)) {
            let is_useful =
                has_feed || (self.candidate.is_none() && session != self.origins.get_primary());
            if is_useful
                && self.origins.is_feed_stalled()
                && self.origins.is_replaceable(now, has_feed)
            {
                self.candidate = Some(contact.key);
            }
            return;
        }
        if session.is_some_and(is_dialled) || !self.origins.take_dial(now, has_feed) {
            return;
        }
        // A key has one session at a time, and this one has not answered where the probe has.
        if let Some(id) = session {
            endpoint.remove_connection(id);
        }
        self.connect(endpoint, now, contact);
    }

    pub(super) fn record_refusal<S: Suite>(
        &mut self,
        endpoint: &Endpoint<S>,
        key: PublicKey,
        retry_at: Instant,
    ) {
        let origins = endpoint.get_directory().get_origins().iter().enumerate();
        for (index, _) in origins.filter(|(_, origin)| origin.key == key) {
            self.origins.record_refusal(index, retry_at);
        }
    }

    /// Asks an origin for the clock, and while the base layer is silent, also for relays.
    pub(super) fn send_initial_requests<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        relay: &Relay,
        now: Instant,
        id: SessionId,
    ) {
        send_ping(endpoint, stream, relay, now, id);
        let base = stream.get_base_layer(now);
        if base.state >= RecoveryState::Late && self.discovery.take_origin_query(now, Urgency::Base)
        {
            let demand = Demand { stripe: 0, value: value::compute_value(0, 0.0, 1.0) };
            self.send_query(endpoint, now, id, (demand, 1), Urgency::Base, base);
        }
    }

    /// Returns whether to rely on the session `id` to an origin. One that has ended it cannot tell a
    /// viewer whose address has changed since.
    fn is_working_session<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        now: Instant,
        id: SessionId,
    ) -> bool {
        let connection = &endpoint.get_connections()[id];
        // A new session is silent until the answer to its first ping.
        let mut max_silence = BASE_SILENCE_TIMEOUT.max(connection.get_round_trip().get_timeout());
        // Behind a known queue in the uplink, a session's round trip omits that queue.
        if endpoint.get_uplink_delay() > Duration::ZERO {
            let handshake_time = endpoint.get_sessions().get_handshake_round_trip(id);
            max_silence += endpoint.get_uplink_delay().max(handshake_time.unwrap_or_default());
        }
        let is_suspect =
            self.origins.get_primary().is_none() && connection.get_silence(now) > max_silence;
        connection.is_established() && !is_suspect
    }
}

/// Returns whether the session `id` has an address that a DNS record no longer lists. The process
/// there may still answer.
fn is_outdated<S: Suite>(endpoint: &Endpoint<S>, id: SessionId) -> bool {
    let origins = endpoint.get_directory().get_origins();
    endpoint.get_contact(id).is_some_and(|own| !origins.contains(&own))
}

fn send_ping<S: Suite>(
    endpoint: &mut Endpoint<S>,
    stream: &StreamState<S>,
    relay: &Relay,
    now: Instant,
    id: SessionId,
) {
    endpoint.renew_lease(now, id);
    endpoint.send_message(now, id, &Message::Ping { sent_at: now - Instant::ZERO });
    endpoint.expect_answer(now, id);
    relay.send_advertisement(endpoint, stream, now, id);
}
