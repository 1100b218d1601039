//! An exact permutation test of ranks, stratified by seed (van Elteren's statistic).

use crate::baseline::Sample;

/// Returns the probability that the second samples of each pair of `strata` rank at least as badly
/// as they do, if all samples of a stratum come from one distribution.
///
/// Samples without a violator tie. The others rank by their violators, and then by their excess.
pub fn compute_p_value<'a>(strata: impl Iterator<Item = (&'a [Sample], &'a [Sample])>) -> f64 {
    let (mut distribution, mut observed_sum) = (vec![1.0], 0);
    for (old, new) in strata {
        let scores = compute_scores(&[old, new].concat());
        observed_sum += scores[old.len()..].iter().sum::<usize>();
        distribution = convolve(&distribution, &compute_subset_sums(&scores, new.len()));
    }
    distribution[observed_sum..].iter().sum()
}

/// Returns twice each sample's mid-rank, less that of the lowest.
fn compute_scores(samples: &[Sample]) -> Vec<usize> {
    let get_key = |s: &Sample| (s.violator_count > 0).then_some((s.violator_count, s.excess));
    let keys: Vec<_> = samples.iter().map(get_key).collect();
    let compute_rank = |key| {
        keys.iter().map(|other| usize::from(other < key) + usize::from(other <= key)).sum::<usize>()
    };
    let ranks: Vec<_> = keys.iter().map(compute_rank).collect();
    let lowest_rank = ranks.iter().copied().min().unwrap_or(0);
    ranks.into_iter().map(|rank| rank - lowest_rank).collect()
}

/// Returns the distribution of the sum of `subset_size` of `scores`, drawn without replacement.
fn compute_subset_sums(scores: &[usize], subset_size: usize) -> Vec<f64> {
    let max_sum = subset_size * scores.iter().max().unwrap_or(&0);
    let mut counts = vec![vec![0.0; max_sum + 1]; subset_size + 1];
    counts[0][0] = 1.0;
    for &score in scores {
        for size in (0..subset_size).rev() {
            for sum in score..=max_sum {
                counts[size + 1][sum] += counts[size][sum - score];
            }
        }
    }
    let subset_count: f64 = counts[subset_size].iter().sum();
    counts[subset_size].iter().map(|count| count / subset_count).collect()
}

fn convolve(first: &[f64], second: &[f64]) -> Vec<f64> {
    let mut result = vec![0.0; first.len() + second.len() - 1];
    for (offset, factor) in second.iter().enumerate() {
        result[offset..].iter_mut().zip(first).for_each(|(sum, value)| *sum += value * factor);
    }
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_for_counts(old: &[u64], new: &[u64], stratum_count: usize) -> f64 {
        let [old, new] = [old, new].map(|counts| {
            Vec::from_iter(
                counts.iter().map(|&violator_count| Sample { violator_count, excess: 0.0 }),
            )
        });
        compute_p_value(std::iter::repeat_n((&old[..], &new[..]), stratum_count))
    }

    #[test]
    fn p_value_is_the_share_of_assignments_that_rank_as_badly() {
        for (old, new, stratum_count, expected) in [
            (&[0, 0, 0][..], &[0][..], 8, 1.0),
            (&[0, 0, 0], &[1], 3, 1.0 / 64.0),
            (&[0, 2, 5], &[3], 1, 2.0 / 4.0),
            (&[0, 0, 1], &[1, 1], 1, 3.0 / 10.0),
            (&[1, 2, 3], &[4, 5], 2, 1.0 / 100.0),
            (&[4, 5, 6], &[0], 2, 1.0),
        ] {
            let p_value = compute_for_counts(old, new, stratum_count);
            assert!((p_value - expected).abs() < 1e-12, "{old:?}, {new:?}: {p_value}");
        }
    }
}
