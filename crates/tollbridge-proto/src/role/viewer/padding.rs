//! Chooses the receivers of the padding that measures a viewer's uplink.

use smallvec::SmallVec;

use super::Viewer;
use crate::connection::{Connection, Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::parameters::{BASE_SILENCE_TIMEOUT, HEARTBEAT_INTERVAL};
use crate::session::SessionId;
use crate::throttle::Throttle;
use crate::transport::TransportId;
use crate::{Duration, Instant, Suite};

/// A browser without any other neighbour sends padding to an origin whose session has this age.
const ORIGIN_FALLBACK_AGE: Duration = Duration::from_secs(3);
/// A viewer that has been silent for this long has missed an advertisement, and gets no padding.
const MAX_SILENCE: Duration = Duration::from_millis(1_500);

/// A dormant viewer starts no train once it has sent this much padding.
const MAX_DORMANT_PROBE_BYTES: u64 = 100_000;

type Receivers = SmallVec<[SessionId; 16]>;

impl Viewer {
    /// Returns the parents, or else the origin. A browser prefers any viewer to an origin.
    pub(super) fn list_padding_receivers<S: Suite>(
        &self,
        endpoint: &Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) -> Receivers {
        let probe_bytes = self.relay.count_dormant_probe_bytes(endpoint);
        if stream.is_dormant() && probe_bytes >= MAX_DORMANT_PROBE_BYTES {
            return Receivers::new();
        }
        let primary = self.membership.get_primary_origin();
        let mut receivers = self.receiver.list_parents();
        // The link of a parent that has missed a heartbeat may have collapsed.
        receivers.retain(|id| {
            endpoint.get_connections()[*id].get_feedback_age(now) < HEARTBEAT_INTERVAL
        });
        if receivers.is_empty() && self.receiver.lacks_base_parent(now) {
            receivers.extend(primary);
        }
        if endpoint.get_viewer_transports().contains(TransportId::UDP) {
            // A train costs a busy origin as much as the rest of a join.
            if self.membership.get_throttle() > Throttle::NONE {
                receivers
                    .retain(|id| endpoint.get_connections()[*id].get_kind() != PeerKind::Origin);
            }
            return receivers;
        }
        // In a shortage, only a measured uplink wins a parent, so no receiver is spared.
        let spared_origin = primary.filter(|_| !self.receiver.get_state().is_refused);
        // On a slow uplink, a train delays the set-ups and requests that the base layer waits for.
        if spared_origin.is_some() && !stream.is_dormant() && is_base_late(stream, now) {
            return Receivers::new();
        }
        // A waiting viewer that does not relay may pay for its bytes.
        let is_eligible = |id| !stream.is_dormant() || self.relay.neighbours.is_relaying(id);
        select_browser_receivers(endpoint, now, spared_origin, receivers, is_eligible)
    }
}

/// With a `spared_origin`, replaces the origins among `receivers` by viewers: while many browsers join,
/// the wait in an origin's event loop resembles a slow uplink. Under a congestion window, it adds
/// every other viewer, since one window holds only a part of a train.
fn select_browser_receivers<S: Suite>(
    endpoint: &Endpoint<S>,
    now: Instant,
    spared_origin: Option<SessionId>,
    mut receivers: Receivers,
    is_eligible: impl Fn(SessionId) -> bool,
) -> Receivers {
    let Some(&first_id) = receivers.first() else { return receivers };
    let connections = endpoint.get_connections();
    if spared_origin.is_some() {
        receivers.retain(|id| connections[*id].get_kind() == PeerKind::Viewer);
    }
    if receivers.is_empty() || endpoint.may_stall(first_id) {
        let viewers = connections.iter().filter(|other| {
            other.get_kind() == PeerKind::Viewer
                && is_eligible(other.get_id())
                && other.is_responsive()
                && other.get_silence(now) < MAX_SILENCE
        });
        for id in viewers.map(Connection::get_id) {
            if !receivers.contains(&id) {
                receivers.push(id);
            }
        }
    }
    if receivers.is_empty() {
        let origin = spared_origin.and_then(|id| connections.get(id));
        let origin = origin.filter(|own| now - own.get_opened_at() > ORIGIN_FALLBACK_AGE);
        receivers.extend(origin.map(Connection::get_id));
    }
    receivers
}

fn is_base_late<S: Suite>(stream: &StreamState<S>, now: Instant) -> bool {
    stream.get_deadlines(now).is_none_or(|deadlines| {
        let chunk = deadlines.get_first_chunk_within(BASE_SILENCE_TIMEOUT).saturating_sub(1);
        !stream.get_store().has_segment(chunk, 0)
    })
}
