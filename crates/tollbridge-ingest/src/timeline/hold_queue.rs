//! Holds a track that resumes earlier than its pause explains, until the other track shows why.
//!
//! Either the track is now sent later, or the sender's clock has jumped back during the pause. If the
//! track is sent ahead of the other, that one has yet to reach such a jump.

use std::mem;

use tollbridge_media::ingest_protocol::TrackKind;

use super::{JITTER_MS, LIVE_TOLERANCE_MS, MAX_REORDER_MS, MAX_SKEW_MS, Timeline};

/// Ends the hold of a track whose timestamps do not advance.
const MAX_PACKET_COUNT: usize = 256;

pub(crate) struct HoldQueue<P> {
    /// The held track, and the sender's decode time of its first held packet.
    start: Option<(TrackKind, i64)>,
    packets: Vec<P>,
    is_expired: bool,
}

impl<P> Default for HoldQueue<P> {
    fn default() -> Self {
        Self { start: None, packets: Vec::new(), is_expired: false }
    }
}

impl<P> HoldQueue<P> {
    /// Returns `packet` unless it is held. Call [`Self::take_released_packets`] after mapping it.
    pub(crate) fn admit_packet(
        &mut self,
        timeline: &mut Timeline,
        (kind, decode_ms, arrival_ms): (TrackKind, Option<i64>, i64),
        packet: P,
    ) -> Option<P> {
        if let (None, Some(decode_ms)) = (self.start, decode_ms)
            && let Some(resume_ms) = find_unconfirmed_resume(timeline, kind, decode_ms, arrival_ms)
        {
            timeline.resume_times_ms[kind as usize] = Some(resume_ms);
            self.start = Some((kind, decode_ms));
        }
        let Some((_, start_ms)) = self.start.filter(|start| start.0 == kind) else {
            return Some(packet);
        };
        self.packets.push(packet);
        self.is_expired = self.packets.len() >= MAX_PACKET_COUNT
            || decode_ms.is_some_and(|decode_ms| decode_ms - start_ms > MAX_SKEW_MS);
        None
    }

    /// Returns the held packets once the other track has jumped or has reached their time.
    pub(crate) fn take_released_packets(&mut self, timeline: &Timeline) -> Vec<P> {
        let is_released = self.start.is_some_and(|(kind, _)| {
            let other_ms = timeline.tracks[1 - kind as usize].map(|other| other.time_ms);
            self.is_expired
                || !timeline.pending_splices[kind as usize].is_empty()
                || other_ms >= timeline.resume_times_ms[kind as usize]
        });
        if is_released { self.take_packets() } else { Vec::new() }
    }

    pub(crate) fn take_packets(&mut self) -> Vec<P> {
        mem::take(self).packets
    }
}

/// Returns the expected time of a packet that follows a pause, is well before that time, and is ahead of
/// the other track.
fn find_unconfirmed_resume(
    timeline: &Timeline,
    kind: TrackKind,
    decode_ms: i64,
    arrival_ms: i64,
) -> Option<i64> {
    let (own, other) = (timeline.tracks[kind as usize]?, timeline.tracks[1 - kind as usize]?);
    let is_contiguous = own.is_contiguous(decode_ms);
    // A contiguous track is more often late than in a pause that a jump has cancelled.
    let min_pause_ms = if is_contiguous { LIVE_TOLERANCE_MS } else { JITTER_MS };
    if (is_contiguous && own.measure_progress(Some(other.time_ms)) <= min_pause_ms)
        || timeline.is_delayed_picture(kind, decode_ms, arrival_ms)
        || !timeline.pending_splices[kind as usize].is_empty()
    {
        return None;
    }
    let usual_ms = timeline.compute_usual_time(kind, arrival_ms)?;
    let has_paused = usual_ms - own.time_ms - own.interval_ms > min_pause_ms;
    // An earlier packet is spliced at once, and a later one follows a jump that no track splices.
    let early_ms = own.time_ms - own.interval_ms - MAX_REORDER_MS..usual_ms - MAX_REORDER_MS / 2;
    let is_early = early_ms.contains(&(decode_ms + own.offset_ms));
    (has_paused && is_early && other.time_ms < usual_ms).then_some(usual_ms)
}
