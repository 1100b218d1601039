//! Decides from when the output of a new decoder counts. A feed can start anywhere, and until its
//! next keyframe a decoder returns errors, or pictures that it has predicted from gray.

use ffmpeg_next::codec::Id;
use ffmpeg_next::{Frame, Packet};
use tollbridge_media::ingest_protocol::TrackKind;

use super::StreamFormat;
use crate::libav;

/// How long the errors of an audio decoder are expected. Video with intra refresh has no keyframes,
/// and counts as whole this long after its first frame, which in MPEG-TS starts a refresh.
const JOIN_TIMEOUT_MS: i64 = 5000;
/// The same for RTMP video, whose decoder has its configuration and so returns frames from any point.
const KEYFRAME_TIMEOUT_MS: i64 = 60_000;
/// The same for other HEVC, in which parameter sets between keyframes look like the start of a
/// refresh. It exceeds x265's default keyframe interval of 250 frames.
const HEVC_TIMEOUT_MS: i64 = 11_000;
/// Until [`KEYFRAME_TIMEOUT_MS`], an HEVC picture with more gray than this has not been refreshed.
const MAX_GRAY_SHARE: f64 = 0.02;

pub(super) struct Join {
    kind: TrackKind,
    timeout_ms: i64,
    is_hevc: bool,
    /// The time of the last packet, and that from which `timeout_ms` counts.
    packet_ms: Option<i64>,
    start_ms: Option<i64>,
    /// Whether the next frame is whole, even if it is no keyframe.
    has_references: bool,
    is_complete: bool,
}

impl Join {
    pub(super) fn new(format: &StreamFormat, is_live: bool) -> Self {
        let is_video = format.kind == TrackKind::Video;
        let is_rtmp = is_live && format.is_framed;
        let is_hevc = format.parameters.id() == Id::HEVC;
        Self {
            kind: format.kind,
            timeout_ms: match (is_video && is_rtmp, is_hevc) {
                (true, _) => KEYFRAME_TIMEOUT_MS,
                (false, true) => HEVC_TIMEOUT_MS,
                (false, false) => JOIN_TIMEOUT_MS,
            },
            is_hevc,
            packet_ms: None,
            start_ms: None,
            // The H.264 decoder itself waits for a recovery point.
            has_references: !is_video || format.parameters.id() == Id::H264,
            is_complete: false,
        }
    }

    pub(super) fn record_packet(&mut self, packet: &Packet) {
        // A keyframe before the start of an edit list is decoded, but not returned.
        self.has_references |= packet.is_key() && libav::is_before_edit(packet);
        self.packet_ms = packet.dts().or(self.packet_ms);
    }

    /// Records a frame, or `None` for an error. Returns whether to discard it.
    pub(super) fn record_result(&mut self, frame: Option<&Frame>) -> bool {
        if self.is_complete {
            return false;
        }
        if frame.is_some() || self.kind == TrackKind::Audio {
            self.start_ms = self.start_ms.or(self.packet_ms);
        }
        let elapsed_ms =
            self.packet_ms.zip(self.start_ms).map(|(now_ms, start_ms)| now_ms - start_ms);
        let has_little_gray = |frame| libav::measure_gray_share(frame) <= MAX_GRAY_SHARE;
        self.is_complete = elapsed_ms >= Some(KEYFRAME_TIMEOUT_MS)
            || (elapsed_ms >= Some(self.timeout_ms)
                && (!self.is_hevc || frame.is_some_and(has_little_gray)))
            || frame.is_some_and(|frame| self.has_references || frame.is_key());
        !self.is_complete
    }
}
