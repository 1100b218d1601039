//! Chooses the quantizers of one layer so that its bytes fit its rate in every second.
//!
//! libvpx's own control starves keyframes, which is where layers predict best from each other, and
//! knows nothing of a window. This one predicts frame sizes as
//! `complexity * activity * height^1.7 * exp(-slope * quantizer)`, and takes the lowest quantizer
//! at which every window that holds the current chunk fits. See journal/video-layers.md.

use super::activity::Activity;

/// Number of chunks in the window over which a rate is held.
pub(super) const WINDOW_CHUNK_COUNT: usize = 5;

const MIN_QUANTIZER: f64 = 4.0;
const MAX_QUANTIZER: f64 = 63.0;
/// Planning continues past the largest quantizer, which tells how far the resolution must fall.
const MAX_PLANNED_QUANTIZER: f64 = 100.0;
const QUANTIZER_STEP: f64 = 0.25;
/// A frame that is much finer than its reference costs more than the model predicts.
const MAX_QUANTIZER_FALL: f64 = 1.5;
/// Keyframes are this much finer than inter frames, which inherit their detail.
const KEYFRAME_QUANTIZER_OFFSET: f64 = 10.0;
/// The largest share of a window for one keyframe. Its chunk is then about twice the mean size.
const MAX_KEYFRAME_SHARE: f64 = 0.28;
/// A larger frame would leave too little for the rest of its window, and is encoded again.
const MAX_FRAME_SHARE: f64 = 0.6;
/// An upper bound of the size of a frame that changes nothing.
const EMPTY_FRAME_BYTES: usize = 128;
/// The first frame of a new scene is predicted by models that were fitted to the old one.
const CUT_MARGIN: f64 = 1.5;
/// A model that underestimates sizes leaves a standing debt of its error divided by this value.
const DEBT_GAIN: f64 = 2.0;
const HEIGHT_EXPONENT: f64 = 1.7;
/// A layer's resolution falls if it needs a quantizer above the first value, and rises if it would
/// then need less than the second.
const RESIZE_QUANTIZERS: (f64, f64) = (63.0, 59.0);

/// Shares of a window's nominal bytes.
#[derive(Debug, Clone, Copy)]
pub(super) struct RatePolicy {
    /// The aim for a window that is still to be encoded.
    target: f64,
    /// The aim for a window that holds earlier chunks, which may have been too large.
    peak_target: f64,
    /// A frame that exceeds this share is discarded.
    limit: f64,
    /// The aim for the whole stream. Relays reserve the nominal rate, so the rest is idle uplink.
    mean_target: f64,
    /// The most bytes below that aim that later windows may spend.
    max_credit: f64,
}

impl RatePolicy {
    pub(super) const BASE: Self =
        Self { target: 0.94, peak_target: 0.96, limit: 1.0, mean_target: 1.0, max_credit: 0.0 };
    pub(super) const ENHANCEMENT: Self =
        Self { target: 0.97, peak_target: 1.10, limit: 1.25, mean_target: 0.975, max_credit: 0.08 };
}

/// A picture that is about to be encoded, and what follows it.
#[derive(Debug, Clone, Copy)]
pub(super) struct PictureContext {
    pub(super) activity: Activity,
    pub(super) is_keyframe: bool,
    /// Number of pictures in a chunk, and of those after this one in the current chunk.
    pub(super) picture_count: usize,
    pub(super) remaining_picture_count: usize,
    /// Which of the next chunks start with a keyframe.
    pub(super) upcoming_keyframes: [bool; WINDOW_CHUNK_COUNT - 1],
}

/// The size of one kind of frame.
#[derive(Debug, Clone, Copy)]
struct SizeModel {
    complexity: f64,
    slope: f64,
    /// The weight of the newest frame in `complexity`.
    smoothing: f64,
}

impl SizeModel {
    fn predict_bytes(self, activity: f64, height: u32, quantizer: f64) -> f64 {
        let size_factor = (f64::from(height) / 360.0).powf(HEIGHT_EXPONENT);
        self.complexity * activity * size_factor * (-self.slope * quantizer).exp()
    }

    fn record_error(&mut self, actual_over_predicted: f64) {
        self.complexity *= 1.0 + self.smoothing * (actual_over_predicted - 1.0);
    }
}

/// The bytes that a chunk may nominally take, and those that it took.
#[derive(Debug, Clone, Copy, Default)]
struct ChunkUsage {
    budget: f64,
    spent: f64,
}

pub(super) struct RateControl {
    policy: RatePolicy,
    keyframe_model: SizeModel,
    inter_model: SizeModel,
    /// The current chunk is the last entry.
    window: [ChunkUsage; WINDOW_CHUNK_COUNT],
    /// The quantizer of inter frames at which the rate meets its target.
    steady_quantizer: f64,
    /// The quantizer of the last frame if that was a keyframe, which its size limit may make coarse.
    keyframe_quantizer: Option<f64>,
    /// Bytes above the mean target in past windows, which later chunks must save. It is negative for
    /// a credit.
    debt: f64,
    chunk_count: usize,
}

impl RateControl {
    pub(super) fn new(policy: RatePolicy) -> Self {
        Self {
            policy,
            keyframe_model: SizeModel { complexity: 9000.0, slope: 0.055, smoothing: 0.8 },
            inter_model: SizeModel { complexity: 3000.0, slope: 0.08, smoothing: 0.25 },
            window: Default::default(),
            steady_quantizer: 0.0,
            keyframe_quantizer: None,
            debt: 0.0,
            chunk_count: 0,
        }
    }

    pub(super) fn start_chunk(&mut self, budget_bytes: usize) {
        let usage = ChunkUsage { budget: budget_bytes as f64, spent: 0.0 };
        if self.chunk_count == 0 {
            self.window.fill(usage);
        }
        let get_excess = |usage: &ChunkUsage| usage.spent - usage.budget * self.policy.mean_target;
        // Each chunk counts in five windows. The first chunks are in three full ones on average.
        let window_count = match self.chunk_count {
            ..WINDOW_CHUNK_COUNT => 0.0,
            WINDOW_CHUNK_COUNT => 3.0,
            _ => 1.0,
        };
        let excess = window_count * self.window.iter().map(get_excess).sum::<f64>();
        let max_credit = self.policy.max_credit * usage.budget * WINDOW_CHUNK_COUNT as f64;
        self.debt = (self.debt + excess / WINDOW_CHUNK_COUNT as f64).max(-max_credit);
        self.chunk_count += 1;
        self.window[0] = usage;
        self.window.rotate_left(1);
    }

    /// Returns the bytes that the current chunk can still take within the limit.
    pub(super) fn get_allowance(&self) -> usize {
        let balances =
            self.window.iter().map(|usage| usage.budget * self.policy.limit - usage.spent);
        (balances.sum::<f64>() - self.debt.max(0.0) / 2.0) as usize
    }

    /// Returns whether the layer, now at `current_height`, can be encoded well at `height`.
    pub(super) fn can_sustain_height(
        &self,
        context: &PictureContext,
        height: u32,
        current_height: u32,
    ) -> bool {
        let (to_keep, to_rise) = RESIZE_QUANTIZERS;
        let quantizer = if height > current_height { to_rise } else { to_keep };
        self.is_within_target(context, height, quantizer)
            && self.predict_keyframe_bytes(context, height, MAX_QUANTIZER)
                < 1.5 * self.get_max_keyframe_bytes()
    }

    pub(super) fn choose_quantizer(&mut self, context: &PictureContext, height: u32) -> u8 {
        let lowest =
            (self.steady_quantizer.min(MAX_QUANTIZER) - MAX_QUANTIZER_FALL).max(MIN_QUANTIZER);
        self.steady_quantizer =
            find_quantizer(lowest, |quantizer| self.is_within_target(context, height, quantizer));
        let quantizer = find_quantizer(self.steady_quantizer, |quantizer| {
            self.is_within_peak_target(context, height, quantizer)
        });
        let quantizer = match context.is_keyframe {
            true => self.get_keyframe_quantizer(context, height, quantizer),
            false => quantizer.max(self.keyframe_quantizer.unwrap_or(0.0) - MAX_QUANTIZER_FALL),
        };
        self.keyframe_quantizer = context.is_keyframe.then_some(quantizer.min(MAX_QUANTIZER));
        quantizer.min(MAX_QUANTIZER).round() as u8
    }

    /// Returns the quantizer for another attempt, if a frame of `byte_count` at `quantizer` is too
    /// large and can be coarser. The following frames continue from that quantizer.
    ///
    /// The models miss the cost of refining a still picture or a lower layer, and of a cut from a
    /// flat picture, by a factor of ten or more.
    pub(super) fn choose_retry_quantizer(
        &mut self,
        context: &PictureContext,
        quantizer: u8,
        byte_count: usize,
    ) -> Option<u8> {
        let reserve = context.remaining_picture_count * EMPTY_FRAME_BYTES;
        let max_bytes = (self.get_allowance().saturating_sub(reserve) as f64)
            .min(MAX_FRAME_SHARE * self.get_current_usage().budget * WINDOW_CHUNK_COUNT as f64);
        if byte_count as f64 <= max_bytes || f64::from(quantizer) >= MAX_QUANTIZER {
            return None;
        }
        let step = (byte_count as f64 / (max_bytes / 2.0)).ln() / self.keyframe_model.slope;
        let quantizer = f64::from(quantizer) + step;
        // Such a scene would exhaust the window, and needs a lower height at the next switch point.
        if quantizer > MAX_QUANTIZER && (context.activity.is_cut || context.is_keyframe) {
            return None;
        }
        let quantizer = quantizer.min(MAX_QUANTIZER);
        self.steady_quantizer = self.steady_quantizer.max(quantizer);
        Some(quantizer.round() as u8)
    }

    /// Corrects the model by the size of a frame, whether or not the frame is published.
    pub(super) fn record_frame(
        &mut self,
        context: &PictureContext,
        height: u32,
        quantizer: u8,
        byte_count: usize,
    ) {
        let (model, activity) = match context.is_keyframe {
            true => (&mut self.keyframe_model, context.activity.spatial),
            false if context.activity.is_cut => return,
            false => (&mut self.inter_model, context.activity.temporal),
        };
        model.record_error(
            byte_count as f64 / model.predict_bytes(activity, height, quantizer.into()),
        );
    }

    pub(super) fn spend_bytes(&mut self, byte_count: usize) {
        self.window[WINDOW_CHUNK_COUNT - 1].spent += byte_count as f64;
    }

    fn get_current_usage(&self) -> ChunkUsage {
        self.window[WINDOW_CHUNK_COUNT - 1]
    }

    fn get_max_keyframe_bytes(&self) -> f64 {
        MAX_KEYFRAME_SHARE * self.get_current_usage().budget * WINDOW_CHUNK_COUNT as f64
    }

    /// Checks the window that starts with the current chunk.
    fn is_within_target(&self, context: &PictureContext, height: u32, quantizer: f64) -> bool {
        let ChunkUsage { budget, spent } = self.get_current_usage();
        let predicted: f64 = self.predict_chunk_bytes(context, height, quantizer).iter().sum();
        let repayment = self.debt.max(DEBT_GAIN * self.debt);
        repayment + spent + predicted <= self.policy.target * budget * WINDOW_CHUNK_COUNT as f64
    }

    /// Checks each window that holds the current chunk.
    fn is_within_peak_target(&self, context: &PictureContext, height: u32, quantizer: f64) -> bool {
        let get_balance = |usage: &ChunkUsage| usage.budget * self.policy.peak_target - usage.spent;
        let mut balance: f64 = self.window.iter().map(get_balance).sum();
        let budget = self.get_current_usage().budget * self.policy.peak_target;
        let predictions = self.predict_chunk_bytes(context, height, quantizer);
        predictions.iter().zip(&self.window).all(|(predicted, oldest)| {
            let remainder = balance - predicted;
            balance = remainder - get_balance(oldest) + budget;
            remainder >= 0.0
        })
    }

    /// Predicts the rest of the current chunk and each following chunk, at one inter `quantizer`.
    fn predict_chunk_bytes(
        &self,
        context: &PictureContext,
        height: u32,
        quantizer: f64,
    ) -> [f64; WINDOW_CHUNK_COUNT] {
        let activity = context.activity;
        let keyframe_quantizer = self.get_keyframe_quantizer(context, height, quantizer);
        let keyframe = self.predict_keyframe_bytes(context, height, keyframe_quantizer);
        let inter = self.inter_model.predict_bytes(activity.expected_temporal, height, quantizer);
        let current = match (context.is_keyframe, activity.is_cut) {
            (true, _) => keyframe,
            (false, true) => {
                CUT_MARGIN * self.predict_keyframe_bytes(context, height, quantizer).max(inter)
            }
            (false, false) => inter,
        };
        let mut predictions = [current + inter * context.remaining_picture_count as f64; _];
        for (predicted, has_keyframe) in predictions[1..].iter_mut().zip(context.upcoming_keyframes)
        {
            let first = if has_keyframe { keyframe } else { inter };
            *predicted = first + inter * (context.picture_count - 1) as f64;
        }
        predictions
    }

    fn predict_keyframe_bytes(&self, context: &PictureContext, height: u32, quantizer: f64) -> f64 {
        self.keyframe_model.predict_bytes(context.activity.spatial, height, quantizer)
    }

    fn get_keyframe_quantizer(
        &self,
        context: &PictureContext,
        height: u32,
        inter_quantizer: f64,
    ) -> f64 {
        let excess =
            self.predict_keyframe_bytes(context, height, 0.0) / self.get_max_keyframe_bytes();
        let lowest = (excess.ln() / self.keyframe_model.slope).max(MIN_QUANTIZER);
        lowest.max(inter_quantizer - KEYFRAME_QUANTIZER_OFFSET)
    }
}

/// Returns the first quantizer from `lowest` on that satisfies `is_acceptable`.
fn find_quantizer(lowest: f64, is_acceptable: impl Fn(f64) -> bool) -> f64 {
    let mut quantizer = lowest;
    while quantizer < MAX_PLANNED_QUANTIZER && !is_acceptable(quantizer) {
        quantizer += QUANTIZER_STEP;
    }
    quantizer
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frame_after_a_coarse_keyframe_is_hardly_finer() {
        let mut rate_control = RateControl::new(RatePolicy::BASE);
        rate_control.start_chunk(6_850);
        // A detailed scene that stands still.
        let activity =
            Activity { spatial: 10.0, temporal: 1.0, expected_temporal: 1.0, is_cut: false };
        let [keyframe, first, second] = [0, 1, 2].map(|index| {
            let context = PictureContext {
                activity,
                is_keyframe: index == 0,
                picture_count: 5,
                remaining_picture_count: 4 - index,
                upcoming_keyframes: [false; _],
            };
            rate_control.choose_quantizer(&context, 540)
        });
        assert!(second + 10 < keyframe && first + 2 >= keyframe, "{keyframe}, {first}, {second}");
    }
}
