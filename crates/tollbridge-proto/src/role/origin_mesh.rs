//! An origin's sessions with the other origins, over which it catches up on what it has missed.

use std::collections::BTreeSet;

use crate::connection::{ConnectionEvent, Endpoint, PeerKind};
use crate::membership::FeedDialer;
use crate::session::SessionId;
use crate::wire::Message;
use crate::{CHUNK_DURATION, Duration, Instant, Suite};

/// The interval between dials and pings. It is well below the timeout of a session.
const PING_INTERVAL: Duration = Duration::from_secs(1);

/// Dials and pings every other origin. Their pongs carry the ends that they know.
#[derive(Debug, Default)]
pub struct OriginMesh {
    pub dialer: FeedDialer,
    sessions: BTreeSet<SessionId>,
    pinged_at: Option<Instant>,
}

impl OriginMesh {
    pub fn get_session_count(&self) -> usize {
        self.sessions.len()
    }

    pub fn iter_sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.iter().copied()
    }

    /// Dials and pings if that is due, which is once per chunk if `is_urgent`: while a last chunk
    /// can change, or the origin lacks the feed.
    pub fn run_tick<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        is_urgent: bool,
    ) {
        let interval = if is_urgent { CHUNK_DURATION } else { PING_INTERVAL };
        if self.pinged_at.is_none_or(|pinged_at| now - pinged_at >= interval) {
            self.pinged_at = Some(now);
            self.sessions.iter().for_each(|&id| send_ping(endpoint, now, id));
            self.dialer.maintain_sessions(endpoint, now);
        }
    }

    pub fn handle_connection_event<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        now: Instant,
        event: ConnectionEvent,
    ) {
        match event {
            ConnectionEvent::Established { id, .. } => {
                let connection = endpoint.get_connections().get(id);
                if connection.is_some_and(|other| other.get_kind() == PeerKind::Origin) {
                    self.sessions.insert(id);
                    send_ping(endpoint, now, id);
                }
            }
            ConnectionEvent::Removed { id, .. } => _ = self.sessions.remove(&id),
        }
    }
}

fn send_ping<S: Suite>(endpoint: &mut Endpoint<S>, now: Instant, id: SessionId) {
    endpoint.send_message(now, id, &Message::Ping { sent_at: now - Instant::ZERO });
}
