//! Compares the values of one run with their limits.

use std::fmt::{Debug, Display};
use std::ops::{Bound, RangeBounds};

use num_traits::AsPrimitive;

use crate::observation::Observation;

/// The violators that one check lists. It counts all of them.
const MAX_LISTED_VIOLATOR_COUNT: usize = 12;

/// The results of one run. A violated check does not stop the later ones.
pub struct Checks {
    seed: Option<u64>,
    replicate: u16,
    pub(crate) observations: Vec<Observation>,
}

impl Checks {
    pub(crate) fn new(seed: Option<u64>, replicate: u16) -> Self {
        Self { seed, replicate, observations: Vec::new() }
    }

    /// Counts a violation unless `value` is within `limits`.
    pub fn check_value<T>(&mut self, name: &str, value: T, limits: impl RangeBounds<T> + Debug)
    where
        T: PartialOrd + Debug + AsPrimitive<f64>,
    {
        self.check_each(name, [("the run", value)], limits);
    }

    /// Counts each subject whose value is outside `limits`, or one violation if there is no subject.
    pub fn check_each<T: PartialOrd + Debug + AsPrimitive<f64>>(
        &mut self,
        name: &str,
        values: impl IntoIterator<Item = (impl Display, T)>,
        limits: impl RangeBounds<T> + Debug,
    ) {
        let (mut worst, mut violators) = (None::<(f64, f64)>, Vec::new());
        for (subject, value) in values {
            let excess = compute_excess(value.as_(), &limits);
            if worst.is_none_or(|(worst_excess, _)| excess > worst_excess) {
                worst = Some((excess, value.as_()));
            }
            if !limits.contains(&value) {
                violators.push(format!("{subject}: {value:.4?}"));
            }
        }
        let (excess, worst_value) = worst.unwrap_or_else(|| {
            violators.push("no value".into());
            (f64::INFINITY, f64::NAN)
        });
        let violator_count = violators.len() as u64;
        violators.truncate(MAX_LISTED_VIOLATOR_COUNT);
        let details = format!("expected {limits:?}; {}", violators.join("; "));
        self.add_result(name, violator_count, excess, worst_value, details);
    }

    /// Records violators that another program has counted. Their number is also the worst value.
    pub fn add_violators(&mut self, name: &str, violator_count: u64, details: &str) {
        let value = violator_count as f64;
        self.add_result(name, violator_count, value, value, details.into());
    }

    /// Panics if the latest new check has a violator, which no baseline can then allow. It follows
    /// each check of promise 1 or 2.
    #[track_caller]
    pub fn require_latest_check(&self) {
        let latest = self.observations.last().expect("a check precedes require_latest_check");
        assert!(latest.violator_count == 0, "{latest}");
    }

    /// A second result of the same `name` extends the first.
    fn add_result(
        &mut self,
        name: &str,
        violator_count: u64,
        excess: f64,
        worst_value: f64,
        details: String,
    ) {
        let Self { seed, replicate, .. } = *self;
        let check = name.into();
        let new =
            Observation { check, seed, replicate, violator_count, excess, worst_value, details };
        match self.observations.iter_mut().find(|old| old.check == name) {
            Some(old) => {
                let violator_count = old.violator_count + violator_count;
                if new.excess > old.excess {
                    *old = new;
                }
                old.violator_count = violator_count;
            }
            None => self.observations.push(new),
        }
    }
}

fn compute_excess<T: AsPrimitive<f64>>(value: f64, limits: &impl RangeBounds<T>) -> f64 {
    if value.is_nan() {
        return f64::INFINITY;
    }
    let get_limit = |bound: Bound<&T>| match bound {
        Bound::Included(limit) | Bound::Excluded(limit) => Some(limit.as_()),
        Bound::Unbounded => None,
    };
    let shortfall = get_limit(limits.start_bound()).map(|minimum| minimum - value);
    let surplus = get_limit(limits.end_bound()).map(|maximum| value - maximum);
    shortfall.into_iter().chain(surplus).fold(f64::NEG_INFINITY, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn check_counts_violators_and_measures_the_worst_value_from_the_nearer_limit() {
        let mut checks = Checks::new(Some(1), 0);
        checks.check_each("within", [("a", 4), ("b", 9)], 2..=10);
        checks.check_each("outside", [("a", 0), ("b", 5), ("c", 11)], 2..=10);
        checks.check_value("outside", 13, 2..=10);
        checks.check_value("open limit", 1.0, ..1.0);
        checks.check_value("missing", f64::NAN, ..1.0);
        checks.check_each("empty", [("a", 0); 0], 0..);
        let results = checks.observations.iter().map(|o| (o.violator_count, o.excess));
        let infinite = (1, f64::INFINITY);
        assert_eq!(Vec::from_iter(results), [(0, -1.0), (3, 3.0), (1, 0.0), infinite, infinite]);
    }
}
