//! What a driver needs to monitor a broadcast. A peer whose driver calls none of it sends nothing more.

use std::collections::VecDeque;

use super::{Peer, RoleState};
use crate::audience::ViewerCounts;
use crate::connection::PeerKind;
use crate::wire::Message;
use crate::{EndNumbers, Instant, Suite};

/// The largest payload of [`Peer::send_server_reports`], which leaves room for the feed's messages.
pub const MAX_SERVER_REPORTS_BYTES: usize = 800;
const MAX_QUEUED_COUNT: usize = 256;

/// The newest payloads from origins and publishers, each with its arrival time.
#[derive(Debug, Default)]
pub(super) struct ServerReportQueue(VecDeque<(Instant, Vec<u8>)>);

impl ServerReportQueue {
    pub fn push_payload(&mut self, now: Instant, sender: PeerKind, payload: &[u8]) {
        if sender == PeerKind::Viewer {
            return;
        }
        if self.0.len() == MAX_QUEUED_COUNT {
            self.0.pop_front();
        }
        self.0.push_back((now, payload.to_vec()));
    }
}

impl<S: Suite> Peer<S> {
    /// Sends `payload`, unreliably, from a publisher to its origins or from an origin to all
    /// servers. It is dropped at a viewer, and if it exceeds [`MAX_SERVER_REPORTS_BYTES`].
    pub fn send_server_reports(&mut self, now: Instant, payload: &[u8]) {
        let connections = self.endpoint.get_connections();
        let receivers: Vec<_> = match &self.role {
            _ if payload.len() > MAX_SERVER_REPORTS_BYTES => return,
            RoleState::Publisher(_) => {
                connections.iter().filter(|other| other.get_kind() == PeerKind::Origin).collect()
            }
            RoleState::Origin(origin) => {
                let ids = origin.iter_publishers().chain(origin.mesh.iter_sessions());
                ids.filter_map(|id| connections.get(id)).collect()
            }
            RoleState::Viewer(_) => return,
        };
        let established = receivers.into_iter().filter(|other| other.is_established());
        let ids: Vec<_> = established.map(|other| other.get_id()).collect();
        for id in ids {
            self.endpoint.send_message(now, id, &Message::ServerReports(payload));
        }
    }

    /// Removes and returns the payloads that other servers have sent, each with its arrival time.
    pub fn take_server_reports(&mut self) -> VecDeque<(Instant, Vec<u8>)> {
        std::mem::take(&mut self.server_reports.0)
    }

    /// Returns the numbers of the ends that this origin or publisher knows.
    pub fn get_end_numbers(&mut self) -> EndNumbers {
        match &mut self.role {
            RoleState::Publisher(publisher) => publisher.election.get_end_numbers(),
            RoleState::Origin(origin) => {
                EndNumbers { latest: origin.get_end_ledger_mut().get_max_number(), previous: 0 }
            }
            RoleState::Viewer(_) => EndNumbers::default(),
        }
    }

    /// At an origin, counts the viewers that report to it. It visits every session.
    pub fn count_viewers(&self, now: Instant) -> ViewerCounts {
        match &self.role {
            RoleState::Origin(origin) => origin.count_viewers(&self.endpoint, &self.stream, now),
            RoleState::Publisher(_) | RoleState::Viewer(_) => ViewerCounts::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queue_ignores_viewers_and_keeps_the_newest_payloads() {
        let mut queue = ServerReportQueue::default();
        for number in 0..=MAX_QUEUED_COUNT {
            queue.push_payload(Instant::ZERO, PeerKind::Origin, &number.to_le_bytes());
            queue.push_payload(Instant::ZERO, PeerKind::Viewer, b"forged");
        }
        let expected = (1..=MAX_QUEUED_COUNT).map(|number| number.to_le_bytes().to_vec());
        assert!(queue.0.into_iter().map(|(_, payload)| payload).eq(expected));
    }
}
