//! The periodic packets that keep a viewer's credit, subscriptions and sessions alive.

use super::Viewer;
use crate::connection::{DORMANT_INTERVAL, Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::receive::Commands;
use crate::role::relay::{
    ACKNOWLEDGEMENT_INTERVAL, ADVERTISEMENT_INTERVAL, HEARTBEAT_INTERVAL, PIGGYBACK_DELAY,
};
use crate::{Duration, Instant, Suite};

/// The interval between the bids that renew a viewer's subscriptions at a parent.
const RENEWAL_INTERVAL: Duration = Duration::from_millis(700);

impl Viewer {
    /// Probes a base parent that has missed a heartbeat, so that the answer clock stops before its
    /// silence counts.
    pub(super) fn probe_base_parent<S: Suite>(&self, endpoint: &mut Endpoint<S>, now: Instant) {
        let parent = self.receiver.get_parent(0);
        if let Some(parent) = parent.and_then(|id| endpoint.get_connections().get(id))
            && parent.get_feedback_age(now) > HEARTBEAT_INTERVAL
        {
            endpoint.send_probe(now, parent.get_id());
        }
    }

    /// Keeps the parents' credit, the subscriptions and the standby sessions alive, and advertises
    /// to every neighbour.
    pub(super) fn send_periodic_messages<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) {
        let (deadline, parents) = (now + PIGGYBACK_DELAY, self.receiver.list_parents());
        let mut receivers = self.relay.neighbours.take_due_neighbours(now);
        receivers.extend_from_slice(&parents);
        receivers.sort_unstable();
        receivers.dedup();
        let queue_delay = self.receiver.get_state().queue_delay;
        let (capacity, commands) =
            (endpoint.get_downlink_estimate(now).capacity, &mut Commands::new());
        for id in receivers {
            let is_parent = parents.contains(&id);
            let Some(connection) = endpoint.get_connections().get(id).filter(|other| {
                other.is_established() && (is_parent || other.get_kind() == PeerKind::Viewer)
            }) else {
                continue;
            };
            let is_live_parent =
                is_parent && has_recent_heartbeat(connection.get_feedback_age(now), queue_delay);
            if !is_live_parent && !connection.is_responsive() {
                continue;
            }
            let is_dormant = connection.is_dormant();
            if is_live_parent && connection.get_idle_time(now) >= ACKNOWLEDGEMENT_INTERVAL {
                endpoint.send_acknowledgement(now, id);
            }
            let interval = match is_live_parent {
                _ if is_dormant => DORMANT_INTERVAL,
                true => RENEWAL_INTERVAL,
                false => ADVERTISEMENT_INTERVAL,
            };
            if self.relay.neighbours.take_advertisement_turn(now, id, interval) {
                if is_parent || self.membership.is_standby(id) {
                    self.receiver.send_bids(deadline, id, capacity, commands);
                    self.execute_commands(endpoint, now, commands);
                } else if is_dormant && !self.relay.allocator.get_stripes(id).is_empty() {
                    // The answer to each renewal has the advertisement, and carries the summary.
                    self.send_origin_summary(endpoint, now + DORMANT_INTERVAL, id);
                    continue;
                }
                self.relay.send_advertisement(endpoint, stream, deadline, id);
                self.send_origin_summary(endpoint, deadline, id);
            }
        }
    }
}

/// Returns whether a parent's last heartbeat is on time, apart from the viewer's own `queue_delay`.
/// Otherwise its links may have collapsed, and its children's packets would fill its downlink.
fn has_recent_heartbeat(feedback_age: Duration, queue_delay: Duration) -> bool {
    feedback_age <= HEARTBEAT_INTERVAL * 3 / 2 + queue_delay
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn own_queue_does_not_count_as_a_missed_heartbeat() {
        assert!(has_recent_heartbeat(HEARTBEAT_INTERVAL, Duration::ZERO));
        assert!(!has_recent_heartbeat(HEARTBEAT_INTERVAL * 2, Duration::ZERO));
        assert!(has_recent_heartbeat(HEARTBEAT_INTERVAL * 2, HEARTBEAT_INTERVAL));
    }
}
