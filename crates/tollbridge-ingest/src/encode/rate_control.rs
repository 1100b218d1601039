//! Chooses one QP for each chunk of a layer, so that its bytes fit its rate in every second.
//!
//! Two models predict the size of a keyframe and of a chunk's other frames.
//! The *steady QP* is the lowest at which a keyframe interval meets the target. A chunk is coarser if
//! it, or a window that holds it, would be too large. See journal/h264-layers.md.

use std::collections::VecDeque;

use tollbridge_media::h264::MAX_QP;

use super::scene::Scene;
use super::size_model::{Observation, SizeModel};
use super::structure::KEYFRAME_QP_OFFSET;

/// Number of chunks in the window over which a rate is held.
const WINDOW_CHUNK_COUNT: usize = 5;
const MIN_CHUNK_QP: f64 = 18.0;
/// At this QP, every frame of a chunk has the coarsest quantizer.
const MAX_CHUNK_QP: f64 = MAX_QP as f64 - KEYFRAME_QP_OFFSET;
const QP_STEP: f64 = 0.125;
/// The fall per chunk of the steady QP, and of a chunk's QP below its references. A frame that is much finer than its
/// reference costs more than the model predicts.
const MAX_QP_FALLS: (f64, f64) = (1.5, 3.0);
/// The largest share of a window that one chunk aims at, which is 1.8 times the mean size.
const MAX_CHUNK_SHARE: f64 = 0.36;
/// A chunk that exceeds that aim by this factor is encoded again.
const RETRY_RATIO: f64 = 1.2;
/// The size of the other frames of a keyframe chunk over that of a chunk without a keyframe.
const KEYFRAME_CHUNK_INTER_SHARE: f64 = 0.7;
/// Another attempt must have reduced the size to this share, or else a coarser QP does not help. At
/// high QPs, the motion vectors take most bytes.
const MAX_RETRY_SHARE: f64 = 0.9;
/// A chunk counts with at least this share of its budget against the limit. The one that replaces it
/// in the window has a smaller budget if its sound is larger.
const MIN_SPENT_SHARE: f64 = 0.25;
/// The models of broadcast football: a keyframe per unit of detail, and the other frames of a chunk.
const INITIAL_INTRA_MODEL: SizeModel = SizeModel::new(1_400.0, 6.5);
const INITIAL_INTER_MODEL: SizeModel = SizeModel::new(7_300.0, 5.5);
/// A layer's resolution falls if it needs a QP above the first value, and rises if it would then
/// need less than the second.
const RESIZE_QPS: (f64, f64) = (51.0, 47.0);

/// Shares of a window's nominal bytes.
#[derive(Debug, Clone, Copy)]
pub(super) struct RatePolicy {
    /// The aim for the whole stream. Relays reserve the nominal rate, so the rest is idle uplink.
    target: f64,
    /// The aim for any one window.
    peak_target: f64,
    /// Frames beyond this share are discarded.
    limit: f64,
    /// The most bytes below the target that later chunks may spend.
    max_credit: f64,
}

impl RatePolicy {
    pub(super) const BASE: Self =
        Self { target: 0.94, peak_target: 0.97, limit: 1.0, max_credit: 0.03 };
    pub(super) const ENHANCEMENT: Self =
        Self { target: 0.975, peak_target: 1.15, limit: 1.25, max_credit: 0.2 };
}

/// A chunk that is about to be encoded.
#[derive(Debug, Clone, Copy)]
pub(super) struct ChunkContext {
    pub(super) scene: Scene,
    pub(super) height: u32,
    pub(super) is_keyframe: bool,
    /// The chunks from one keyframe to the next, and from this chunk to the next keyframe.
    pub(super) keyframe_interval: usize,
    pub(super) keyframe_distance: usize,
}

/// The bytes of video that a chunk may nominally take, and those that it took.
#[derive(Debug, Clone, Copy)]
struct ChunkUsage {
    budget: f64,
    spent: f64,
}

/// One encoding of a chunk.
#[derive(Debug, Clone, Copy)]
pub(super) struct Attempt {
    pub(super) height: u32,
    pub(super) qp: f64,
    /// The size of the keyframe, if any, and of the other frames.
    pub(super) intra_bytes: usize,
    pub(super) inter_bytes: usize,
    /// Whether it has a frame for every picture.
    pub(super) is_complete: bool,
}

impl Attempt {
    fn get_bytes(&self) -> f64 {
        (self.intra_bytes + self.inter_bytes) as f64
    }
}

pub(super) struct RateControl {
    policy: RatePolicy,
    intra_model: SizeModel,
    inter_model: SizeModel,
    /// The nominal bytes of the current chunk.
    budget: f64,
    /// The earlier chunks of its window.
    earlier_chunks: VecDeque<ChunkUsage>,
    /// The attempts at the current chunk.
    attempts: Vec<Attempt>,
    steady_qp: f64,
    /// The finest QP among the anchors of the previous chunk.
    reference_qp: f64,
    /// Bytes above the target so far, which later chunks must save. It is negative for a credit.
    debt: f64,
}

impl RateControl {
    pub(super) fn new(policy: RatePolicy) -> Self {
        Self {
            policy,
            intra_model: INITIAL_INTRA_MODEL,
            inter_model: INITIAL_INTER_MODEL,
            budget: 0.0,
            earlier_chunks: VecDeque::new(),
            attempts: Vec::new(),
            steady_qp: MIN_CHUNK_QP,
            reference_qp: MIN_CHUNK_QP,
            debt: 0.0,
        }
    }

    pub(super) fn start_chunk(&mut self, budget_bytes: usize, scene: Scene) {
        self.set_budget(budget_bytes);
        self.attempts.clear();
        while self.earlier_chunks.len() < WINDOW_CHUNK_COUNT - 1 {
            self.earlier_chunks.push_back(ChunkUsage { budget: self.budget, spent: 0.0 });
        }
        if scene.has_cut {
            // A model that was fitted to a flat or still scene underestimates any other.
            self.intra_model.raise_to_half(INITIAL_INTRA_MODEL);
            self.inter_model.raise_to_half(INITIAL_INTER_MODEL);
        }
    }

    pub(super) fn set_budget(&mut self, budget_bytes: usize) {
        self.budget = budget_bytes.max(1) as f64;
    }

    /// Returns the bytes that the current chunk can take within the limit.
    pub(super) fn get_allowance(&self) -> usize {
        let get_balance = |usage: &ChunkUsage| {
            usage.budget * self.policy.limit - usage.spent.max(MIN_SPENT_SHARE * usage.budget)
        };
        (self.earlier_chunks.iter().map(get_balance).sum::<f64>() + self.budget * self.policy.limit)
            as usize
    }

    /// Returns whether the layer, now at `current_height`, can be encoded well at the context's.
    pub(super) fn can_sustain_height(&self, context: &ChunkContext, current_height: u32) -> bool {
        let qp = if context.height > current_height { RESIZE_QPS.1 } else { RESIZE_QPS.0 };
        self.predict_window_bytes(context, qp) <= self.policy.target * self.get_window_bytes()
            && self.predict_chunk_bytes(context, true, MAX_CHUNK_QP) <= self.get_max_chunk_bytes()
    }

    pub(super) fn choose_qp(&mut self, context: &ChunkContext) -> f64 {
        // The plan covers the chunks before the next keyframe, and one window from there.
        let inter_count = if context.is_keyframe { 0.0 } else { context.keyframe_distance as f64 };
        let nominal_bytes = inter_count * self.budget + self.get_window_bytes();
        let target_bytes = self.policy.target * nominal_bytes - self.debt;
        // A keyframe has no reference to refine.
        let (steady_fall, chunk_fall) =
            if context.is_keyframe { (2.0 * MAX_QP_FALLS.0, f64::INFINITY) } else { MAX_QP_FALLS };
        self.steady_qp = find_qp(self.steady_qp - steady_fall, |qp| {
            let inter_bytes = inter_count * self.predict_planned_bytes(context, false, qp);
            inter_bytes + self.predict_window_bytes(context, qp) <= target_bytes
        });
        find_qp(self.steady_qp.max(self.reference_qp - chunk_fall), |qp| {
            self.predict_current_bytes(context, qp) <= self.get_max_chunk_bytes()
                && self.is_within_peak_target(context, qp)
        })
    }

    /// Returns the QP for another attempt, if the last one is too large and a coarser one would help.
    pub(super) fn choose_retry_qp(&self) -> Option<f64> {
        let (last, earlier) = self.attempts.split_last()?;
        let is_futile = earlier.last().is_some_and(|previous| {
            previous.height == last.height
                && last.get_bytes() > MAX_RETRY_SHARE * previous.get_bytes()
        });
        let max_bytes = (self.get_allowance() as f64).min(RETRY_RATIO * self.get_max_chunk_bytes());
        let excess = last.get_bytes() / max_bytes.max(1.0);
        // The aim is well below the maximum, since each attempt delays the chunk.
        let step = self.intra_model.get_qp_per_doubling() * (excess / 0.8).log2();
        (excess > 1.0 && last.qp < MAX_CHUNK_QP && !is_futile)
            .then(|| (last.qp + step).min(MAX_CHUNK_QP))
    }

    /// Corrects the models by `attempt`, whether or not it is published.
    pub(super) fn record_attempt(&mut self, context: &ChunkContext, attempt: Attempt) {
        let previous = self.attempts.last().copied();
        self.attempts.push(attempt);
        let Attempt { height, qp, .. } = attempt;
        let mut inter_bytes = attempt.inter_bytes as f64;
        if context.is_keyframe {
            let observe_keyframe = |Attempt { height, qp, intra_bytes, .. }| Observation {
                height,
                qp,
                bytes: intra_bytes as f64 / context.scene.detail,
            };
            self.intra_model.record_size(observe_keyframe(attempt), previous.map(observe_keyframe));
            inter_bytes /= KEYFRAME_CHUNK_INTER_SHARE;
        }
        if context.scene.has_cut {
            // The anchor after a cut consists of intra macroblocks, which say little about later ones.
            let other_bytes = inter_bytes - self.predict_intra_bytes(context, qp);
            inter_bytes = other_bytes.max(self.predict_inter_bytes(context, qp));
        }
        let is_first = previous.is_none_or(|previous| previous.height != height);
        if is_first && attempt.is_complete && inter_bytes > 0.0 {
            let qp = qp.min(MAX_QP.into());
            self.inter_model.record_size(Observation { height, qp, bytes: inter_bytes }, None);
        }
    }

    /// Ends the current chunk, which has taken `byte_count` at `qp`.
    pub(super) fn finish_chunk(&mut self, context: &ChunkContext, qp: f64, byte_count: usize) {
        let byte_count = byte_count as f64;
        self.reference_qp = if context.is_keyframe { qp + KEYFRAME_QP_OFFSET } else { qp };
        let excess = byte_count - self.policy.target * self.budget;
        self.debt = (self.debt + excess).max(-self.policy.max_credit * self.get_window_bytes());
        self.earlier_chunks.pop_front();
        self.earlier_chunks.push_back(ChunkUsage { budget: self.budget, spent: byte_count });
    }

    fn get_window_bytes(&self) -> f64 {
        self.budget * WINDOW_CHUNK_COUNT as f64
    }

    fn get_max_chunk_bytes(&self) -> f64 {
        MAX_CHUNK_SHARE * self.get_window_bytes()
    }

    /// Checks each window that holds the current chunk.
    fn is_within_peak_target(&self, context: &ChunkContext, qp: f64) -> bool {
        let peak_target = self.policy.peak_target;
        let predict_bytes = |offset: usize| match offset.checked_sub(context.keyframe_distance) {
            _ if offset == 0 => self.predict_current_bytes(context, qp),
            distance => {
                let is_keyframe =
                    distance.is_some_and(|count| count % context.keyframe_interval == 0);
                self.predict_planned_bytes(context, is_keyframe, qp)
            }
        };
        let balances: Vec<_> =
            (self.earlier_chunks.iter().map(|usage| usage.budget * peak_target - usage.spent))
                .chain(
                    (0..WINDOW_CHUNK_COUNT)
                        .map(|offset| self.budget * peak_target - predict_bytes(offset)),
                )
                .collect();
        balances.windows(WINDOW_CHUNK_COUNT).all(|window| window.iter().sum::<f64>() >= 0.0)
    }

    /// Predicts the mean size of a window.
    fn predict_window_bytes(&self, context: &ChunkContext, qp: f64) -> f64 {
        let [keyframe_bytes, other_bytes] =
            [true, false].map(|is_keyframe| self.predict_planned_bytes(context, is_keyframe, qp));
        let interval = context.keyframe_interval as f64;
        (keyframe_bytes + other_bytes * (interval - 1.0)) / interval * WINDOW_CHUNK_COUNT as f64
    }

    /// Predicts a chunk that is made coarser if it exceeds its share.
    fn predict_planned_bytes(&self, context: &ChunkContext, is_keyframe: bool, qp: f64) -> f64 {
        self.predict_chunk_bytes(context, is_keyframe, qp).min(self.get_max_chunk_bytes())
    }

    fn predict_current_bytes(&self, context: &ChunkContext, qp: f64) -> f64 {
        self.predict_chunk_bytes(context, context.is_keyframe || context.scene.has_cut, qp)
    }

    fn predict_chunk_bytes(&self, context: &ChunkContext, is_keyframe: bool, qp: f64) -> f64 {
        let inter_bytes = self.predict_inter_bytes(context, qp);
        match is_keyframe {
            true => {
                self.predict_intra_bytes(context, qp) + KEYFRAME_CHUNK_INTER_SHARE * inter_bytes
            }
            false => inter_bytes,
        }
    }

    fn predict_intra_bytes(&self, context: &ChunkContext, qp: f64) -> f64 {
        context.scene.detail * self.intra_model.predict_bytes(context.height, qp)
    }

    fn predict_inter_bytes(&self, context: &ChunkContext, qp: f64) -> f64 {
        self.inter_model.predict_bytes(context.height, qp.min(MAX_QP.into()))
    }
}

/// Returns the first QP from `lowest` on that satisfies `is_acceptable`, or else the largest.
fn find_qp(lowest: f64, is_acceptable: impl Fn(f64) -> bool) -> f64 {
    let mut qp = lowest.max(MIN_CHUNK_QP);
    while qp < MAX_CHUNK_QP && !is_acceptable(qp) {
        qp += QP_STEP;
    }
    qp.min(MAX_CHUNK_QP)
}
