//! Connects a scenario's CDN to its origins and viewers.

use std::any::Any;
use std::cmp::Reverse;
use std::sync::Arc;

use tollbridge_netem::records::{PeerRole, TimelineRow};
use tollbridge_netem::{LinkId, LinkProfile, SeedPurpose, derive_seed};
use tollbridge_proto::{Duration, Instant, Peer};

use super::Simulation;
use crate::cdn::{ClientSetup, SNAPSHOT_INTERVAL};
use crate::engine::Command;
use crate::{SimulatedPeer, SimulatedSuite};

impl<P: SimulatedPeer> Simulation<P> {
    /// Returns the time of the edge's next snapshot.
    pub(super) fn get_next_snapshot_time(&self) -> Instant {
        let micros = (self.now.as_micros() + 1).next_multiple_of(SNAPSHOT_INTERVAL.as_micros());
        self.edge.as_ref().map_or(Instant::NEVER, |_| Instant::from_micros(micros))
    }

    /// Lets the edge copy a running origin: as behind a load balancer, the first that has the feed.
    pub(super) fn feed_edge(&self) {
        let is_due = self.now.as_micros().is_multiple_of(SNAPSHOT_INTERVAL.as_micros());
        let Some(edge) = self.edge.as_ref().filter(|_| is_due) else { return };
        let links = (0..self.scenario.origins.count).map(LinkId);
        let running = links.filter(|&link| self.get_state(link).is_some_and(|s| s.is_running()));
        let has_feed = |link| {
            let base_age_ms = self.get_status(link).and_then(|status| status.base_age_ms);
            base_age_ms.is_some_and(|age_ms| age_ms < 500)
        };
        let Some(link) = running.min_by_key(|&link| Reverse(has_feed(link))) else { return };
        self.engine.inspect_node(link, |node| {
            if let Some(process) = &node.process
                && let Some(peer) =
                    (&process.peer as &dyn Any).downcast_ref::<Peer<SimulatedSuite>>()
            {
                edge.take_snapshot(self.now, peer, process.clock);
            }
        });
    }

    /// Returns the command that follows the start of the peer in `row`, in a run with a CDN.
    pub(super) fn build_cdn_command(
        &self,
        row: &TimelineRow,
        profile: &LinkProfile,
    ) -> Option<Command> {
        let (cdn, edge) = self.scenario.cdn.as_ref().zip(self.edge.as_ref())?;
        if row.role != PeerRole::Viewer {
            return Some(Command::SetHttpTerms(cdn.get_terms()));
        }
        let convert_time = |time_s| self.scenario.get_clock().convert_to_instant(time_s);
        Some(Command::ConnectCdn(Box::new(ClientSetup {
            edge: Arc::clone(edge),
            peer_number: row.peer,
            is_browser: profile.client.is_browser(),
            edge_delay: Duration::from_secs_f64(cdn.delay_ms / 1e3),
            udp_start: cdn.get_http_only_end_s(&row.class).map_or(Instant::ZERO, convert_time),
            seed: derive_seed(self.scenario.seed, SeedPurpose::Connections, !u64::from(row.peer)),
        })))
    }
}
