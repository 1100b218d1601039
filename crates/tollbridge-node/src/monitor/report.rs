//! What an origin or a publisher tells the others about itself.

use serde::{Deserialize, Serialize};
use tollbridge_media::IngestStatus;
use tollbridge_proto::Phase;
use tollbridge_proto::audience::ViewerCounts;

/// One server's state. `docs/http-api.md` describes the fields.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct ServerReport {
    pub uptime_ms: u64,
    pub phase: Phase,
    /// The reason for which its `/health` fails.
    pub health_error: Option<String>,
    pub priority: u8,
    pub budget_kbps: u64,
    pub granted_kbps: u64,
    pub viewer_counts: ViewerCounts,
    /// The relay servers whose primary origin this is.
    pub relay_count: u32,
    pub hls_viewer_count: u32,
    pub hls_kbps: u64,
    pub http_client_count: u32,
    pub http_kbps: u64,
    pub ingest: Option<IngestStatus>,
}

/// Identifies a server in reports.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum ServerId {
    Origin(tollbridge_proto::session::PublicKey),
    /// Publishers share one key, so each process draws a random `run_id`.
    Publisher {
        name: String,
        run_id: u64,
    },
}

impl ServerId {
    pub fn is_origin(&self) -> bool {
        matches!(self, Self::Origin(_))
    }
}
