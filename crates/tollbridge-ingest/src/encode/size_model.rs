//! Predicts the size of frames as `bytes * (height / 360)^1.5 * 2^(-QP / doubling)`.

const HEIGHT_EXPONENT: f64 = 1.5;
const INITIAL_QP: f64 = 35.0;
/// The weight of the newest size.
const SMOOTHING: f64 = 0.6;
/// The steepest slope. Sizes rise that fast where the quantizer begins to keep a camera's noise.
const MIN_QP_PER_DOUBLING: f64 = 2.5;
/// The share by which each size returns a measured slope to the initial one.
const SLOPE_DECAY: f64 = 0.02;

/// The size of encoded frames.
#[derive(Debug, Clone, Copy)]
pub(super) struct Observation {
    pub(super) height: u32,
    pub(super) qp: f64,
    pub(super) bytes: f64,
}

#[derive(Debug, Clone, Copy)]
pub(super) struct SizeModel {
    /// A point of the curve, at the last observed QP.
    point: Observation,
    qp_per_doubling: f64,
    initial_qp_per_doubling: f64,
}

impl SizeModel {
    /// Returns a model with `bytes` at 360 rows and QP 35.
    pub(super) const fn new(bytes: f64, qp_per_doubling: f64) -> Self {
        let point = Observation { height: 360, qp: INITIAL_QP, bytes };
        Self { point, qp_per_doubling, initial_qp_per_doubling: qp_per_doubling }
    }

    pub(super) const fn get_qp_per_doubling(&self) -> f64 {
        self.qp_per_doubling
    }

    pub(super) fn predict_bytes(&self, height: u32, qp: f64) -> f64 {
        let size_factor = (f64::from(height) / f64::from(self.point.height)).powf(HEIGHT_EXPONENT);
        self.point.bytes * size_factor * ((self.point.qp - qp) / self.qp_per_doubling).exp2()
    }

    /// Corrects the model by `new`. A finer attempt at the same pictures also gives the slope.
    pub(super) fn record_size(&mut self, new: Observation, earlier_attempt: Option<Observation>) {
        let is_comparable = |old: &Observation| {
            old.height == new.height && old.qp < new.qp && old.bytes > new.bytes
        };
        if let Some(old) = earlier_attempt.filter(is_comparable) {
            let slope = (new.qp - old.qp) / (old.bytes / new.bytes).log2();
            self.qp_per_doubling = slope.clamp(MIN_QP_PER_DOUBLING, self.initial_qp_per_doubling);
            self.point = new;
            return;
        }
        let predicted_bytes = self.predict_bytes(new.height, new.qp);
        let bytes = predicted_bytes * (new.bytes / predicted_bytes).powf(SMOOTHING);
        self.point = Observation { bytes, ..new };
        self.qp_per_doubling += SLOPE_DECAY * (self.initial_qp_per_doubling - self.qp_per_doubling);
    }

    /// Takes the slope of `other`, and at least half of its sizes.
    pub(super) fn raise_to_half(&mut self, other: Self) {
        let min_bytes = other.predict_bytes(self.point.height, self.point.qp) / 2.0;
        self.point.bytes = self.point.bytes.max(min_bytes);
        self.qp_per_doubling = other.qp_per_doubling;
    }
}
