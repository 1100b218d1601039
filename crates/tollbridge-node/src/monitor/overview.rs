//! The state of the whole broadcast at one time.

use serde::Serialize;
use tollbridge_proto::audience::AudienceSummary;
use tollbridge_proto::{LAYER_COUNT, Phase, RelayStatus, Status};

use super::history::Figures;
use super::incidents::Incident;
use super::report::ServerReport;
use super::server_table::Server;

/// Chunks in the 10 s of [`AudienceSummary::recent_skip_count`].
const SKIP_WINDOW_CHUNK_COUNT: u64 = 50;

/// The body of `GET /overview`. `docs/http-api.md` describes the fields.
#[derive(Debug, Clone, Default, Serialize)]
pub(crate) struct Overview {
    pub unix_ms: u64,
    pub phase: Phase,
    pub alarms: Vec<Incident>,
    pub origins: Vec<Server>,
    pub publishers: Vec<Server>,
    /// The relay servers that report to this origin. A publisher knows only their number.
    pub relays: Vec<RelayStatus>,
    pub relay_count: u64,
    pub viewers: ViewerTotals,
    pub figures: Option<Figures>,
    pub audience: AudienceSummary,
    pub layer_kbps: [u32; LAYER_COUNT],
    /// The number of the latest end that this origin knows, or 0.
    #[serde(skip)]
    pub end_number: u64,
}

/// Sums over the origins that are up.
#[derive(Debug, Clone, Copy, Default, Serialize)]
pub(crate) struct ViewerTotals {
    pub native: u64,
    pub webrtc: u64,
    pub http: u64,
    pub hls: u64,
    pub unserved: u64,
}

impl ViewerTotals {
    pub fn get_peer_count(&self) -> u64 {
        self.native + self.webrtc
    }
}

impl Overview {
    /// Creates an overview without alarms. `status` is this node's.
    pub fn new(
        unix_ms: u64,
        status: &Status,
        origins: Vec<Server>,
        publishers: Vec<Server>,
    ) -> Self {
        let reports = origins.iter().filter_map(Server::get_current_report);
        let sum_counts = |get_count: fn(&ServerReport) -> u32| {
            reports.clone().map(|report| u64::from(get_count(report))).sum()
        };
        let viewers = ViewerTotals {
            native: sum_counts(|report| report.viewer_counts.native),
            webrtc: sum_counts(|report| report.viewer_counts.webrtc),
            http: sum_counts(|report| report.http_client_count),
            hls: sum_counts(|report| report.hls_viewer_count),
            unserved: sum_counts(|report| report.viewer_counts.unserved),
        };
        let relay_count = sum_counts(|report| report.relay_count).max(status.relays.len() as u64);
        let listener_kbps = reports.clone().map(|report| report.hls_kbps + report.http_kbps).sum();
        let phases = reports.map(|report| report.phase).chain([status.phase]);
        // Origins that have restarted since their last chunk do not know that a broadcast has begun.
        // A publisher knows, and so does an audience that skips most chunks.
        let has_begun = compute_figures(&status.audience, 0, 0).skip_ratio > 0.5
            || (publishers.iter().filter_map(Server::get_current_report))
                .any(|report| report.phase == Phase::Stalled);
        let phase = [Phase::Live, Phase::Stalled, Phase::Ended, Phase::Unreachable]
            .into_iter()
            .find(|&phase| phases.clone().any(|other| other == phase))
            .unwrap_or(if has_begun { Phase::Stalled } else { Phase::Waiting });
        let Status { audience, layer_kbps, .. } = *status;
        let figures = (audience.origin_count > 0)
            .then(|| compute_figures(&audience, viewers.hls + viewers.http, listener_kbps));
        let alarms = Vec::new();
        Self {
            unix_ms,
            phase,
            alarms,
            origins,
            publishers,
            relays: status.relays.clone(),
            relay_count,
            viewers,
            figures,
            audience,
            layer_kbps,
            end_number: 0,
        }
    }

    /// Returns the live publisher, if there is exactly one.
    pub fn find_live_publisher(&self) -> Option<&Server> {
        let mut live = self.publishers.iter().filter(|publisher| {
            publisher.get_current_report().is_some_and(|report| report.phase == Phase::Live)
        });
        live.next().filter(|_| live.next().is_none())
    }
}

/// `client_count` and `listener_kbps` are those of HLS and HTTP.
fn compute_figures(audience: &AudienceSummary, client_count: u64, listener_kbps: u64) -> Figures {
    let compute_ratio = |part: u64, total: u64| part as f64 / total.max(1) as f64;
    let (peer_count, relayed_kbps) = (audience.get_viewer_count(), audience.viewer_media_kbps);
    let chunk_count = peer_count * SKIP_WINDOW_CHUNK_COUNT;
    let media_kbps = relayed_kbps + audience.origin_media_kbps + listener_kbps;
    Figures {
        viewer_count: peer_count + client_count,
        no_picture_count: audience.layer_counts[0].into(),
        skip_ratio: compute_ratio(audience.recent_skip_count.into(), chunk_count),
        origin_kbps: audience.origin_sent_kbps + listener_kbps,
        offload_ratio: compute_ratio(relayed_kbps, media_kbps),
        spare_kbps: audience.viewer_budget_kbps.saturating_sub(audience.viewer_granted_kbps)
            + audience.origin_budget_kbps.saturating_sub(audience.origin_granted_kbps),
    }
}
