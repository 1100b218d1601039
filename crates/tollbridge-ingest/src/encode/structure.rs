//! The kind and the quantizer of each frame of a chunk.
//!
//! A chunk ends with an anchor, so it needs no later picture, and a keyframe is the first picture
//! of its chunk, so no frame predicts across it. The pictures between two anchors are B frames.

use tollbridge_media::h264::{FrameKind, MAX_QP};

/// The most pictures from one anchor to the next. x264 keeps only one B frame among them as a
/// reference, so a chunk of 50 or 60 frames/s has two such groups.
pub(super) const MAX_GROUP_LENGTH: usize = 6;
/// Below it, x264 turns off the deblocking filter, which the viewer's slice headers leave on.
const MIN_QP: u8 = 16;
/// A frame's QP over that of its chunk. It is the lower, the more pictures inherit its detail.
pub(super) const KEYFRAME_QP_OFFSET: f64 = -4.0;
const REFERENCE_B_QP_OFFSET: f64 = 4.0;
const B_QP_OFFSET: f64 = 7.0;
/// The offset of a P frame that no later chunk inherits, or that shares a keyframe's chunk.
const COARSE_P_QP_OFFSET: f64 = 3.0;

/// How to encode one picture.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct FrameSlot {
    pub(super) picture_index: usize,
    pub(super) kind: FrameKind,
    qp_offset: f64,
}

impl FrameSlot {
    pub(super) fn get_qp(&self, chunk_qp: f64) -> u8 {
        ((chunk_qp + self.qp_offset).round() as u8).clamp(MIN_QP, MAX_QP)
    }
}

/// Returns `frame_count` frames that are spread over `picture_count` pictures, in display order.
/// `is_last` says that the next chunk is expected to start with a keyframe.
pub(super) fn list_slots(
    picture_count: usize,
    frame_count: usize,
    is_keyframe: bool,
    is_last: bool,
) -> Vec<FrameSlot> {
    let group_length = picture_count.div_ceil(picture_count.div_ceil(MAX_GROUP_LENGTH).max(1));
    let build_slot = |position: usize| {
        // Groups are counted from the end, so only the first one may be shorter.
        let later_count = frame_count - 1 - position;
        let anchor_position = position + later_count % group_length;
        let first_position =
            (anchor_position + 1).saturating_sub(group_length).max(is_keyframe.into());
        let b_frame_count = anchor_position.saturating_sub(first_position);
        let (kind, qp_offset) = if is_keyframe && position == 0 {
            (FrameKind::Keyframe, KEYFRAME_QP_OFFSET)
        } else if position == anchor_position {
            let is_coarse = is_keyframe || (is_last && later_count == 0);
            (FrameKind::P, if is_coarse { COARSE_P_QP_OFFSET } else { 0.0 })
        } else if b_frame_count > 1 && position == first_position + (b_frame_count - 1) / 2 {
            (FrameKind::ReferenceB, REFERENCE_B_QP_OFFSET)
        } else {
            (FrameKind::B, B_QP_OFFSET)
        };
        let picture_index = match kind {
            FrameKind::Keyframe => 0,
            _ => (position + 1) * picture_count / frame_count - 1,
        };
        FrameSlot { picture_index, kind, qp_offset }
    };
    (0..frame_count).map(build_slot).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn format_slots(picture_count: usize, frame_count: usize, is_keyframe: bool) -> String {
        let mut letters = vec!['.'; picture_count];
        for slot in list_slots(picture_count, frame_count, is_keyframe, false) {
            letters[slot.picture_index] = ['I', 'P', 'B', 'b'][slot.kind as usize];
        }
        letters.into_iter().collect()
    }

    #[test]
    fn chunk_ends_with_an_anchor_and_has_one_reference_b_frame_in_each_group() {
        for (frame_count, is_keyframe, expected) in [
            (5, false, "bBbbP"),
            (5, true, "IbBbP"),
            (6, false, "bbBbbP"),
            (10, false, "bBbbPbBbbP"),
            (12, true, "IbBbbPbbBbbP"),
            (2, false, ".b..P"),
            (3, true, "I....b...P"),
            (1, true, "I...."),
            (0, false, "....."),
        ] {
            assert_eq!(format_slots(expected.len(), frame_count, is_keyframe), expected);
        }
    }
}
