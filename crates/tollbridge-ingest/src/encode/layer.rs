//! Encodes the pictures of one layer within its rate and its deadline.

use std::mem;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tollbridge_media::encoder::codec_parts::{CoreLimit, ScaledPictures, list_layer_heights};
use tollbridge_media::h264::FrameKind;

use super::ladder;
use super::rate_control::{Attempt, ChunkContext, RateControl, RatePolicy};
use super::scene::Scene;
use super::slices::CodedFrame;
use super::structure::{FrameSlot, list_slots};
use super::x264::{FrameRequest, X264Encoder};

/// An upper bound of the bytes that a payload adds to the data of a frame.
const FRAME_OVERHEAD_BYTES: usize = 6;

/// How to encode one layer of one chunk.
#[derive(Debug, Clone, Copy)]
pub(super) struct LayerPlan {
    /// The nominal bytes of video.
    pub(super) budget_bytes: usize,
    pub(super) is_keyframe: bool,
    /// The chunks from one keyframe to the next, and from this chunk to the next keyframe.
    pub(super) keyframe_interval: usize,
    pub(super) keyframe_distance: usize,
    pub(super) scene: Scene,
    /// The layer has `picture_count` pictures, which are `picture_step` apart in the chunk.
    pub(super) picture_count: usize,
    pub(super) picture_step: usize,
    /// The largest height. It is read only at a keyframe.
    pub(super) max_height: u32,
    pub(super) speed_level: usize,
    /// Pictures that cannot be finished by this time are left out.
    pub(super) deadline: Option<Instant>,
}

/// The video of one layer of one chunk.
#[derive(Default)]
pub(super) struct EncodedLayer {
    /// In decoding order.
    pub(super) frames: Vec<CodedFrame>,
    pub(super) late_picture_count: usize,
    pub(super) rate_limited_picture_count: usize,
}

pub(super) struct LayerEncoder {
    core_count: usize,
    core_limit: Arc<CoreLimit>,
    codec: Option<X264Encoder>,
    height: u32,
    /// Whether the rate has kept the layer below its largest height.
    is_scaled_down: bool,
    rate_control: RateControl,
    /// The published anchors since the last keyframe. Without any, the layer needs a keyframe.
    anchors: Vec<(FrameRequest, CodedFrame)>,
    /// The time per frame of the last attempt.
    frame_time: Duration,
}

impl LayerEncoder {
    pub(super) fn new(policy: RatePolicy, core_count: usize, core_limit: Arc<CoreLimit>) -> Self {
        Self {
            core_count,
            core_limit,
            codec: None,
            height: u32::MAX,
            is_scaled_down: false,
            rate_control: RateControl::new(policy),
            anchors: Vec::new(),
            frame_time: Duration::ZERO,
        }
    }

    /// Returns whether no anchor has been discarded since the last keyframe.
    pub(super) fn is_intact(&self) -> bool {
        !self.anchors.is_empty()
    }

    pub(super) fn get_height(&self) -> u32 {
        self.height
    }

    /// At a keyframe, gives the layer the largest height that its rate sustains.
    pub(super) fn start_chunk(&mut self, plan: &LayerPlan) {
        self.rate_control.start_chunk(plan.budget_bytes, plan.scene);
        if !plan.is_keyframe {
            return;
        }
        self.anchors.clear();
        let current_height = self.height;
        // Scaling removes noise, so the sizes at a low height say little about a much larger one.
        let next_height =
            list_layer_heights(plan.max_height).filter(|&own| own > current_height).last();
        let max_height = next_height.filter(|_| self.is_scaled_down).unwrap_or(plan.max_height);
        for height in list_layer_heights(max_height) {
            self.set_height(height, plan);
            if self.rate_control.can_sustain_height(&self.build_context(plan), current_height) {
                break;
            }
        }
    }

    /// Encodes the started chunk. Only the budget of `plan` may have changed since its start.
    ///
    /// A chunk that is too large is encoded again, more coarsely, and a keyframe chunk also at lower
    /// heights. If it is still beyond the rate limit, it loses its B frames, or else the layer loses all
    /// frames until the next keyframe.
    pub(super) fn encode_chunk(
        &mut self,
        pictures: &ScaledPictures,
        plan: &LayerPlan,
    ) -> Result<EncodedLayer, String> {
        self.rate_control.set_budget(plan.budget_bytes);
        let mut qp = self.rate_control.choose_qp(&self.build_context(plan));
        let mut layer = EncodedLayer::default();
        if plan.is_keyframe || self.is_intact() {
            let core_limit = Arc::clone(&self.core_limit);
            let _permit = core_limit.acquire_cores(self.get_thread_count());
            let frame_count = self.count_timely_frames(plan).max(plan.is_keyframe.into());
            let is_last = plan.keyframe_distance == 1;
            let slots = list_slots(plan.picture_count, frame_count, plan.is_keyframe, is_last);
            let mut is_retry = false;
            loop {
                let requests = build_requests(&slots, qp, pictures, plan, self.height);
                layer.frames = self.encode_frames(&requests, mem::replace(&mut is_retry, true))?;
                let keyframe_count = usize::from(plan.is_keyframe);
                let attempt = Attempt {
                    height: self.height,
                    qp,
                    intra_bytes: count_bytes(&layer.frames[..keyframe_count]),
                    inter_bytes: count_bytes(&layer.frames[keyframe_count..]),
                    is_complete: frame_count == plan.picture_count,
                };
                self.rate_control.record_attempt(&self.build_context(plan), attempt);
                let has_time = self.count_timely_frames(plan) >= frame_count;
                match has_time.then(|| self.prepare_retry(plan, qp, count_bytes(&layer.frames))) {
                    Some(Some(retry_qp)) => qp = retry_qp,
                    _ => break self.accept_frames(&mut layer.frames, &requests),
                }
            }
            layer.late_picture_count = plan.picture_count - frame_count;
        }
        layer.rate_limited_picture_count =
            plan.picture_count - layer.late_picture_count - layer.frames.len();
        self.rate_control.finish_chunk(&self.build_context(plan), qp, count_bytes(&layer.frames));
        Ok(layer)
    }

    /// Returns the QP of another attempt after one of `byte_count` at `qp`, if that is too large. It
    /// lowers the height of a keyframe chunk that cannot be coarser.
    fn prepare_retry(&mut self, plan: &LayerPlan, qp: f64, byte_count: usize) -> Option<f64> {
        let retry_qp = self.rate_control.choose_retry_qp();
        if retry_qp.is_some()
            || !plan.is_keyframe
            || byte_count <= self.rate_control.get_allowance()
        {
            return retry_qp;
        }
        self.set_height(list_layer_heights(self.height - 1).next()?, plan);
        Some(qp)
    }

    fn set_height(&mut self, height: u32, plan: &LayerPlan) {
        (self.height, self.is_scaled_down) = (height, height < plan.max_height);
    }

    /// Returns the number of the chunk's pictures that can be encoded by the deadline.
    fn count_timely_frames(&self, plan: &LayerPlan) -> usize {
        let Some(deadline) = plan.deadline else { return plan.picture_count };
        let timeout = deadline.saturating_duration_since(Instant::now());
        (timeout.div_duration_f64(self.frame_time) as usize).min(plan.picture_count)
    }

    /// Encodes `requests` from the published anchors. `is_retry` says that the codec has encoded
    /// further ones, which are discarded.
    ///
    /// x264 can neither undo a frame nor take a reference picture. It gets back to the last published
    /// anchor by encoding all since the keyframe again, which gives the same bytes.
    fn encode_frames(
        &mut self,
        requests: &[FrameRequest],
        is_retry: bool,
    ) -> Result<Vec<CodedFrame>, String> {
        let codec = match self.codec.take().filter(|codec| codec.get_height() == self.height) {
            Some(codec) => codec,
            None => X264Encoder::open(self.height, self.get_thread_count())?,
        };
        let codec = self.codec.insert(codec);
        if is_retry {
            let (anchor_requests, anchors): (Vec<_>, Vec<_>) = self.anchors.iter().cloned().unzip();
            let mut pairs = codec.encode_frames(&anchor_requests)?.into_iter().zip(anchors);
            if !pairs.all(|(new, old)| new.as_frame().is_equivalent(&old.as_frame())) {
                return Err("x264 has not reproduced an anchor".into());
            }
        }
        let start_time = Instant::now();
        let frames = codec.encode_frames(requests)?;
        self.frame_time =
            (start_time.elapsed().checked_div(frames.len() as u32)).unwrap_or(self.frame_time);
        Ok(frames)
    }

    /// Discards `frames` until they fit the rate limit, and stores the remaining anchors.
    fn accept_frames(&mut self, frames: &mut Vec<CodedFrame>, requests: &[FrameRequest]) {
        let allowance = self.rate_control.get_allowance();
        for kind in [FrameKind::B, FrameKind::ReferenceB] {
            while count_bytes(frames) > allowance
                && let Some(position) = frames.iter().rposition(|frame| frame.kind == kind)
            {
                frames.remove(position);
            }
        }
        if count_bytes(frames) > allowance {
            frames.clear();
            self.anchors.clear();
        }
        let anchor_requests = requests.iter().filter(|request| request.kind.is_anchor());
        let anchors = frames.iter().filter(|frame| frame.kind.is_anchor());
        self.anchors.extend(anchor_requests.cloned().zip(anchors.cloned()));
    }

    fn get_thread_count(&self) -> usize {
        ladder::get_thread_count(self.height, self.core_count)
    }

    fn build_context(&self, plan: &LayerPlan) -> ChunkContext {
        ChunkContext {
            scene: plan.scene,
            height: self.height,
            is_keyframe: plan.is_keyframe,
            keyframe_interval: plan.keyframe_interval,
            keyframe_distance: plan.keyframe_distance,
        }
    }
}

fn build_requests(
    slots: &[FrameSlot],
    qp: f64,
    pictures: &ScaledPictures,
    plan: &LayerPlan,
    height: u32,
) -> Vec<FrameRequest> {
    let build_request = |slot: &FrameSlot| FrameRequest {
        picture: Arc::clone(pictures.get_picture(slot.picture_index * plan.picture_step, height)),
        picture_index: slot.picture_index as u8,
        kind: slot.kind,
        qp: slot.get_qp(qp),
        speed_level: plan.speed_level,
    };
    slots.iter().map(build_request).collect()
}

fn count_bytes(frames: &[CodedFrame]) -> usize {
    frames.iter().map(|frame| frame.data.len() + FRAME_OVERHEAD_BYTES).sum()
}
