//! What a relay server does beyond a viewer: it keeps a session with every origin, and reports there.
//! See `journal/added-servers.md`.

use super::Viewer;
use super::playback::Playback;
use crate::connection::{Endpoint, PeerKind};
use crate::delivery::StreamState;
use crate::membership::FeedDialer;
use crate::role::HAS_SERVER_ROLES;
use crate::role::origin::MIN_REPORTING_CHILD_COUNT;
use crate::session::{PublicKey, SessionId};
use crate::wire::{Message, RelayLoad, RelayReport};
use crate::{Bitrate, Duration, Instant, PeerConfig, Role, Suite, TrafficBytes};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);

pub struct RelayServer {
    pub dialer: FeedDialer,
    config: PeerConfig,
    proof: Vec<u8>,
    /// The time of the last periodic report, and the bytes that had been sent then.
    last_report: Option<(Instant, TrafficBytes)>,
    load: RelayLoad,
    /// Whether an origin has refused the credential since one last accepted it.
    pub is_refused: bool,
}

impl RelayServer {
    /// Returns `None` unless the role is [`Role::Relay`].
    pub fn new<S: Suite>(config: &PeerConfig, local_key: &PublicKey) -> Option<Box<Self>> {
        let proof = config.token.as_ref();
        (HAS_SERVER_ROLES && config.role == Role::Relay).then(|| {
            Box::new(Self {
                dialer: FeedDialer::default(),
                config: config.clone(),
                proof: proof.map(|own| own.create_credential::<S>(local_key)).unwrap_or_default(),
                last_report: None,
                load: RelayLoad::default(),
                is_refused: false,
            })
        })
    }
}

impl Viewer {
    /// At a relay server, lowers the budget while the driver is behind. All its load is its children's.
    pub fn set_overloaded(&mut self, is_overloaded: bool) {
        self.relay.set_overloaded(is_overloaded && self.server.is_some());
    }

    pub(super) fn run_server_tick<S: Suite>(
        &mut self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
    ) {
        let Some(server) = self.server.as_mut().filter(|_| HAS_SERVER_ROLES) else { return };
        // Playout tells the receiver which layers arrive in time. Nothing reads its output.
        while self.playback.poll_event().is_some() {}
        if self.playback.is_ended() {
            self.playback = Playback::new(&server.config, now);
        }
        let viewer_count = self.relay.allocator.get_session_count();
        endpoint.set_viewer_delay_ambiguous(viewer_count < MIN_REPORTING_CHILD_COUNT);
        let is_draining = self.relay.is_draining();
        let is_due = server.last_report.is_none_or(|(time, _)| now - time >= REPORT_INTERVAL);
        if !is_due && is_draining == server.load.is_draining {
            return;
        }
        let (sent, uplink) = (endpoint.get_counters().sent, self.relay.get_uplink_sample());
        let (reported_at, previous) =
            server.last_report.replace((now, sent)).unwrap_or((now, sent));
        let compute_kbps = |byte_count| {
            Bitrate::from_transfer(byte_count, (now - reported_at).max(REPORT_INTERVAL)).as_kbps()
                as u32
        };
        server.load = RelayLoad {
            layer_count: self.receiver.get_state().layer_count as u8,
            viewer_count: viewer_count as u32,
            budget_kbps: uplink.budget.as_kbps() as u32,
            granted_kbps: uplink.granted.as_kbps() as u32,
            media_kbps: compute_kbps(sent.media + sent.repair - previous.media - previous.repair),
            sent_kbps: compute_kbps(sent.get_total() - previous.get_total()),
            is_draining,
        };
        if !is_draining {
            server.dialer.maintain_sessions(endpoint, now);
        }
        let origins = (endpoint.get_connections().iter())
            .filter(|other| other.get_kind() == PeerKind::Origin && other.is_established());
        for id in origins.map(|origin| origin.get_id()).collect::<Vec<_>>() {
            self.send_relay_report(endpoint, stream, now, id);
        }
    }

    /// At a relay server, sends the origin `id` a report and the advertisement that it offers.
    fn send_relay_report<S: Suite>(
        &self,
        endpoint: &mut Endpoint<S>,
        stream: &StreamState<S>,
        now: Instant,
        id: SessionId,
    ) {
        let Some(server) = &self.server else { return };
        let is_primary = self.membership.get_primary_origin() == Some(id);
        let has_been_dialled =
            endpoint.get_sessions().get_handshake_counters().key_exchange_count > 0;
        let report = RelayReport {
            proof: server.proof.clone(),
            is_primary,
            has_been_dialled,
            load: server.load,
        };
        self.relay.send_advertisement(endpoint, stream, now, id);
        endpoint.send_message(now, id, &Message::RelayReport(Box::new(report)));
    }
}
