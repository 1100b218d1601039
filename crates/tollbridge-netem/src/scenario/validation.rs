//! Range checks whose errors name the key.

/// The shortest positive time in a scenario.
pub const MIN_SECONDS: f64 = 0.001;
/// The longest time in a scenario: one day.
pub const MAX_SECONDS: f64 = 86_400.0;
/// The highest rate in a scenario: 100 Gbit/s.
pub const MAX_KBPS: f64 = 1e8;
/// The smallest and the largest capacity factor.
pub const FACTOR_BOUNDS: (f64, f64) = (1e-6, 1000.0);
/// Accepts shares that were rounded to three decimals, such as three times 0.333.
const SUM_TOLERANCE: f64 = 0.002;

/// A key whose value breaks a rule.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{key} {cause}")]
pub struct KeyError {
    /// The path of the key, such as `class[2].loss`. Tables are numbered from 0.
    pub key: String,
    /// The rule and the value.
    pub cause: String,
}

impl KeyError {
    pub(super) fn prepend_table(self, table: &str, index: usize) -> Self {
        Self { key: format!("{table}[{index}].{}", self.key), ..self }
    }
}

pub fn check_condition(
    key: &str,
    is_valid: bool,
    format_cause: impl FnOnce() -> String,
) -> Result<(), KeyError> {
    if is_valid { Ok(()) } else { Err(KeyError { key: key.to_owned(), cause: format_cause() }) }
}

pub fn check_between(key: &str, value: f64, minimum: f64, maximum: f64) -> Result<(), KeyError> {
    check_condition(key, (minimum..=maximum).contains(&value), || {
        format!("must be from {minimum} to {maximum}, but is {value}")
    })
}

pub fn check_unit_sum(key: &str, values: impl IntoIterator<Item = f64>) -> Result<(), KeyError> {
    let sum = values.into_iter().fold(0.0, |sum, value| sum + value);
    check_condition(key, (sum - 1.0).abs() <= SUM_TOLERANCE, || {
        format!("must sum to 1, but the sum is {sum:.4}")
    })
}
