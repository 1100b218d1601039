//! A viewer's report about itself.

use smallvec::SmallVec;

use super::UplinkSample;
use super::counter_history::{CounterHistory, MAX_WINDOW, RATE_WINDOW};
use super::viewer_report::MAX_SKIP_COUNT;
use crate::audience::{AudienceSummary, get_bucket};
use crate::session::SessionId;
use crate::{Bitrate, Counters, Duration, Instant, LAYER_COUNT};

/// After this time, a report joins a packet that is about to leave for the origin.
pub(super) const MIN_REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// After this time, a report takes a packet of its own. Pings are more frequent.
pub(super) const MAX_REPORT_INTERVAL: Duration = Duration::from_secs(5);
/// A viewer that has played no chunk for this long has no picture.
const PLAYOUT_TIMEOUT: Duration = Duration::from_secs(1);
/// A first chunk is overdue this long after the playout delay.
const FIRST_CHUNK_MARGIN: Duration = Duration::from_secs(7);
/// The share of a downlink that is left for payload.
const PAYLOAD_SHARE: f64 = 0.9;

/// The state of a viewer at one moment.
#[derive(Debug, Clone, Copy, Default)]
pub struct ViewerSample {
    /// Layers of the last chunk that a decoder can show: 0 from a skip to the next keyframe.
    pub decodable_layer_count: usize,
    /// The measured downlink capacity, in whole IP packets.
    pub downlink_capacity: Bitrate,
    /// The payload rate of the highest layer that the user allows, unless that is the top layer.
    pub max_payload_rate: Option<Bitrate>,
    /// Whether the viewer waits for a broadcast to start.
    pub is_waiting: bool,
    /// The time from a chunk's publication to its playout.
    pub playout_delay: Duration,
    /// The viewer's uplink.
    pub uplink: UplinkSample,
}

/// Decides what a viewer reports, to which origin, and when.
#[derive(Debug, Default)]
pub struct ViewerReporter {
    history: CounterHistory,
    summary: AudienceSummary,
    /// The origin that counts this viewer.
    origin: Option<SessionId>,
    reported_at: Instant,
    /// When the viewer started or last waited for a broadcast, and so had nothing to skip.
    waited_at: Option<Instant>,
}

impl ViewerReporter {
    /// Refreshes the summary once a second. Call it at every tick.
    pub fn update_summary(&mut self, now: Instant, sample: &ViewerSample, counters: &Counters) {
        if !self.history.record_if_due(now, counters) {
            return;
        }
        let recent = self.history.get_increase(MAX_WINDOW);
        if sample.is_waiting {
            self.waited_at = Some(now);
        }
        let broadcast_duration = now - *self.waited_at.get_or_insert(now);
        let timeout = MAX_WINDOW.max(sample.playout_delay + FIRST_CHUNK_MARGIN);
        // The playout reports no skips before its first chunk.
        let skip_count = if counters.played_chunk_count == 0 && broadcast_duration >= timeout {
            MAX_SKIP_COUNT
        } else {
            recent.skipped_chunk_count.min(MAX_SKIP_COUNT.into()) as u32
        };
        self.summary = AudienceSummary {
            recent_skip_count: skip_count,
            viewer_budget_kbps: sample.uplink.budget.as_kbps(),
            viewer_granted_kbps: sample.uplink.granted.as_kbps(),
            viewer_media_kbps: self.history.get_increase(RATE_WINDOW).get_media_rate().as_kbps(),
            ..AudienceSummary::default()
        };
        let is_playing = self.history.get_increase(PLAYOUT_TIMEOUT).played_chunk_count > 0;
        let layer_count = if is_playing { sample.decodable_layer_count } else { 0 };
        self.summary.layer_counts[layer_count.min(LAYER_COUNT)] = 1;
        let payload_rate = (sample.downlink_capacity.scale_by(PAYLOAD_SHARE))
            .min(sample.max_payload_rate.unwrap_or(Bitrate::MAX));
        self.summary.downlink_counts[get_bucket(payload_rate.as_kbps())] = 1;
    }

    /// Returns the messages to send now. Call it at every tick at which the viewer has a primary
    /// origin. `has_pending_packet` says whether a packet is about to leave for `primary_origin`.
    /// The session of a previous origin may have closed; its message is then dropped.
    pub fn poll_reports(
        &mut self,
        now: Instant,
        primary_origin: SessionId,
        has_pending_packet: bool,
    ) -> SmallVec<[(SessionId, Box<AudienceSummary>); 2]> {
        let interval = if has_pending_packet { MIN_REPORT_INTERVAL } else { MAX_REPORT_INTERVAL };
        if self.origin == Some(primary_origin) && now - self.reported_at < interval {
            return SmallVec::new();
        }
        self.reported_at = now;
        let previous = self.origin.replace(primary_origin).filter(|&id| id != primary_origin);
        let withdrawal = previous.map(|id| (id, Box::default()));
        withdrawal.into_iter().chain([(primary_origin, Box::new(self.summary))]).collect()
    }

    /// Returns the summary of this viewer alone.
    pub fn get_summary(&self) -> &AudienceSummary {
        &self.summary
    }
}
