//! Summaries of measured values.

/// A collection of measured values.
#[derive(Debug, Clone, Default)]
pub struct Samples(pub Vec<f64>);

impl Samples {
    /// Returns NaN if there is no value.
    pub fn get_quantile(&self, share: f64) -> f64 {
        let mut values = self.0.clone();
        values.sort_by(f64::total_cmp);
        values.get((values.len() as f64 * share) as usize).copied().unwrap_or(f64::NAN)
    }

    pub fn get_mean(&self) -> f64 {
        self.0.iter().sum::<f64>() / self.0.len() as f64
    }

    /// Returns the share of the values that lie within `tolerance` of 1.
    pub fn get_share_near_one(&self, tolerance: f64) -> f64 {
        self.0.iter().filter(|value| (*value - 1.0).abs() <= tolerance).count() as f64
            / self.0.len() as f64
    }
}
