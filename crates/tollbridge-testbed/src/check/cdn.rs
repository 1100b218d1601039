//! What a run has taken from its CDN, against what the overlay could not have supplied.

use serde::Serialize;
use tollbridge_netem::records::{RunRecords, count_layers_within};

use super::fair_share::{Network, get_rates};
use super::metrics::divide;
use super::replay::Replay;
use super::roster::Roster;

const BYTES_PER_KBIT: f64 = 125.0;
/// Quality counts from this long after a viewer's start.
const QUALITY_GRACE_S: f64 = 10.0;

/// The use of the CDN in a run that has one.
#[derive(Debug, Clone, PartialEq, Serialize)]
pub struct CdnMetrics {
    /// The bytes of all responses, with their headers, and those of cancelled ones too.
    pub cdn_bytes: u64,
    /// Those over all bytes that the CDN, the origins and the viewers sent.
    pub cdn_share: Option<f64>,
    /// The payload by which the fair rates fall short of the paid quality that each downlink holds.
    pub shortfall_bytes: u64,
    /// One playout delay of the base layer for each viewer's start.
    pub join_bytes: u64,
    /// `cdn_bytes` without `join_bytes`, over `shortfall_bytes`.
    pub cdn_over_shortfall: Option<f64>,
    /// The played rate over the paid quality that each downlink holds, and capped at it.
    pub paid_efficiency: Option<f64>,
    /// Requests per second of a viewer's running time.
    pub requests_per_s: Option<f64>,
}

impl CdnMetrics {
    pub(super) fn compute(records: &RunRecords, roster: &Roster, replay: &Replay) -> Option<Self> {
        let (run, cdn) = (&records.run, records.run.cdn.as_ref()?);
        let chunk_s = run.get_chunk_s();
        let mut network = Network::new(roster);
        let (mut shortfall_kbit, mut paid_kbps, mut played_kbps) = (0.0, 0.0, 0.0);
        for chunk in 0..run.get_chunk_count() {
            let (now_s, rates) = (chunk as f64 * chunk_s, get_rates(records, chunk));
            let [_, layer_kbps @ ..] = &rates;
            network.advance_to(now_s);
            let has_udp = |index: usize| {
                let class = &roster.classes[roster.peers[index].class_index];
                cdn.get_http_only_end_s(class).is_none_or(|end_s| now_s >= end_s)
            };
            let overlay_rates = network.compute_supplied_rates(&rates, has_udp);
            for (index, (peer, state)) in roster.peers.iter().zip(&network.states).enumerate() {
                if !peer.is_viewer || !state.is_running {
                    continue;
                }
                let paid_count =
                    count_layers_within(layer_kbps, state.downlink_kbps).min(cdn.layers.into());
                shortfall_kbit += (rates[paid_count] - overlay_rates[index]).max(0.0) * chunk_s;
                if let Some(count) = replay.get_decodable_count(chunk, index)
                    && now_s - peer.start_s > QUALITY_GRACE_S
                {
                    paid_kbps += rates[paid_count];
                    played_kbps += rates[count.min(paid_count)];
                }
            }
        }
        let cdn_bytes: u64 = records.cdn_traffic.iter().map(|row| row.received_bytes).sum();
        let request_count: u64 = records.cdn_traffic.iter().map(|row| row.request_count).sum();
        let sent_bytes: u64 = records.traffic.iter().map(|row| row.sent_bytes).sum();
        let viewer_count = roster.peers.iter().filter(|peer| peer.is_viewer).count();
        let join_kbit =
            viewer_count as f64 * run.layer_kbps[0] * f64::from(run.playout_delay_ms) / 1e3;
        let [shortfall_bytes, join_bytes] =
            [shortfall_kbit, join_kbit].map(|kbit| (kbit * BYTES_PER_KBIT) as u64);
        Some(Self {
            cdn_bytes,
            cdn_share: divide(cdn_bytes as f64, (cdn_bytes + sent_bytes) as f64),
            shortfall_bytes,
            join_bytes,
            cdn_over_shortfall: divide(
                cdn_bytes.saturating_sub(join_bytes) as f64,
                shortfall_bytes as f64,
            ),
            paid_efficiency: divide(played_kbps, paid_kbps),
            requests_per_s: divide(
                request_count as f64,
                replay.running_viewer_count as f64 * chunk_s,
            ),
        })
    }
}
